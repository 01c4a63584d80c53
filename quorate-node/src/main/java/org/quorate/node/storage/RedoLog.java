package org.quorate.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the last checkpoint, as consecutively numbered batches. Each checkpoint starts a
 * file, named after its first batch, and then deletes the earlier ones. Used by one thread at a
 * time, except for {@link #deleteFilesBefore}.
 */
final class RedoLog implements Closeable {

  /** Makes the data of a file durable. */
  interface Syncer {
    Syncer FDATASYNC = channel -> channel.force(/* metaData= */ false);

    void syncData(FileChannel channel) throws IOException;
  }

  private static final Pattern FILE_NAME = Pattern.compile("redo-(\\d{1,18})\\.log");

  private final Path directory;
  private final Syncer syncer;

  /** The sequence number of the last durable batch; 0 if there has never been one. */
  private long lastSequence;

  /** Null until the first append, so that opening a damaged log erases no evidence. */
  private @Nullable RedoFile current;

  RedoLog(Path directory, Syncer syncer) {
    this.directory = directory;
    this.syncer = syncer;
  }

  /** Durably creates an empty file for the batches from {@code firstSequence} on. */
  static void createFile(Path directory, long firstSequence) throws IOException {
    new RedoFile(getFilePath(directory, firstSequence), firstSequence, Syncer.FDATASYNC).close();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /**
   * Passes the entries after {@code checkpointSequence} to {@code sink}, up to the first batch that
   * is missing or damaged. Returns false if the log shows that a synced batch is lost.
   */
  boolean replayEntries(long checkpointSequence, EntrySink sink) throws IOException {
    lastSequence = checkpointSequence;
    NavigableMap<Long, Path> files = listFiles().tailMap(checkpointSequence, false);
    boolean isComplete = checkpointSequence == 0;
    for (Map.Entry<Long, Path> file : files.entrySet()) {
      if (file.getKey() != lastSequence + 1) {
        return false;
      }
      Long nextFileSequence = files.higherKey(file.getKey());
      isComplete =
          replayFile(
              file.getValue(), nextFileSequence == null ? Long.MAX_VALUE : nextFileSequence, sink);
    }
    return isComplete;
  }

  /** Appends batch {@code sequence} and syncs it, unless it is durable. Safe to retry. */
  void appendBatch(long sequence, List<Entry> entries) throws IOException {
    if (sequence <= lastSequence) {
      return;
    }
    RedoFile file = current == null ? startFile() : current;
    file.appendBatch(BatchCodec.encodeBatch(sequence, entries));
    lastSequence = sequence;
  }

  /** Ends the current file, for a checkpoint of all batches so far. Safe to retry. */
  void rotateFile() throws IOException {
    startFile();
  }

  /** Deletes the files that start before {@code sequence}, at which a file must start. */
  void deleteFilesBefore(long sequence) throws IOException {
    for (Path file : listFiles().headMap(sequence).values()) {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void close() throws IOException {
    RedoFile file = current;
    current = null;
    if (file != null) {
      file.close();
    }
  }

  private RedoFile startFile() throws IOException {
    close();
    // Files beyond a lost batch must not be replayed once the numbers reach them again.
    for (Path file : listFiles().tailMap(lastSequence + 2).values()) {
      Files.delete(file);
    }
    RedoFile file =
        new RedoFile(getFilePath(directory, lastSequence + 1), lastSequence + 1, syncer);
    current = file;
    return file;
  }

  private boolean replayFile(Path file, long endSequence, EntrySink sink) throws IOException {
    Database.rewriteFile(file);
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "r")) {
      RedoFileReader reader = new RedoFileReader(access);
      if (reader.getFirstSequence() != lastSequence + 1) {
        return false;
      }
      while (lastSequence + 1 < endSequence && reader.replayBatch(lastSequence + 1, sink)) {
        lastSequence++;
      }
      return !reader.hasLostBatch(lastSequence + 1);
    }
  }

  private static Path getFilePath(Path directory, long firstSequence) {
    return directory.resolve("redo-" + firstSequence + ".log");
  }

  private NavigableMap<Long, Path> listFiles() throws IOException {
    NavigableMap<Long, Path> files = new TreeMap<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        Matcher matcher = FILE_NAME.matcher(String.valueOf(child.getFileName()));
        if (matcher.matches()) {
          files.put(Long.parseLong(matcher.group(1)), child);
        }
      }
    } catch (NoSuchFileException exception) {
      throw new DamagedFileException(directory + " was deleted while it was open", exception);
    }
    return files;
  }
}
