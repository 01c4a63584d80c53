package org.quorate.node.storage;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.quorate.protocol.files.DurableFiles;
import org.slf4j.LoggerFactory;

/**
 * An empty file that is renamed after each batch, which tells a restore in place from a {@code
 * chown} (R7). A restore of an earlier state leaves the later name behind, or else creates the file
 * again, with another birth time. No program can set that time on Linux.
 */
final class BatchFile {
  private static final String NAME_PREFIX = "batch-";

  private final Path storeDirectory;

  /** The files that the directory had when the store opened. */
  private final List<Path> foundFiles;

  private Path file;

  BatchFile(Path storeDirectory) throws IOException {
    this.storeDirectory = storeDirectory;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(storeDirectory, NAME_PREFIX + "[0-9]*")) {
      foundFiles = ImmutableList.copyOf(files);
    }
    file = foundFiles.isEmpty() ? storeDirectory.resolve(NAME_PREFIX + 0) : foundFiles.get(0);
  }

  boolean isMissing() {
    return foundFiles.isEmpty();
  }

  /**
   * Returns whether a file is left from another state than that of batch {@code lastSequence}. An
   * earlier name alone is no evidence, because a crash can precede or undo a rename.
   */
  boolean showsOtherState(long lastSequence) {
    Long sequence =
        Longs.tryParse(String.valueOf(file.getFileName()).substring(NAME_PREFIX.length()));
    return foundFiles.size() > 1 || sequence == null || sequence > lastSequence;
  }

  /** Durably replaces the files that were found with a new one. */
  void replaceFiles(long lastSequence) throws IOException {
    for (Path found : foundFiles) {
      Files.delete(found);
    }
    file = Files.createFile(storeDirectory.resolve(NAME_PREFIX + lastSequence));
    DurableFiles.syncFile(file);
    DurableFiles.syncFile(storeDirectory);
  }

  /** Names the file after the durable batch {@code sequence}. Safe to retry. */
  void recordBatch(long sequence) throws IOException {
    Path target = storeDirectory.resolve(NAME_PREFIX + sequence);
    try {
      file = Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException exception) {
      LoggerFactory.getLogger(BatchFile.class)
          .debug("{} was deleted, so the next start counts the store as restored", file);
    }
    // No power cut then brings back the name that a backup has.
    DurableFiles.syncFile(storeDirectory);
  }

  long readBirthNanos() {
    return BirthTimes.readNanos(file, storeDirectory);
  }
}
