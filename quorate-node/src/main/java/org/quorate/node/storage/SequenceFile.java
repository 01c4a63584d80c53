package org.quorate.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;

/**
 * The number of the last batch that may have been acknowledged, kept outside the redo log.
 *
 * <p>A damaged last batch looks like a torn write, and an older log is valid. Both lose
 * acknowledged batches without an error; both leave the log behind this file. The number is written
 * after the log's sync and is synced before the acknowledgement, so it never leads an intact log.
 *
 * <p>The file also holds the time of its last write, so that its own times show whether another
 * program has changed it since (R7).
 */
final class SequenceFile implements Closeable {
  static final String FILE_NAME = "sequence";

  /** Each field is a number and its checksum. Releases before 0.3.0 wrote only the first. */
  private static final int FIELD_BYTES = 2 * Long.BYTES;

  private static final int SEQUENCE_OFFSET = 0;
  private static final int TIME_OFFSET = FIELD_BYTES;

  /** The times that one write leaves differ by no more than this. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private final Path file;

  private final FileChannel channel;
  private final RedoLog.Syncer syncer;

  SequenceFile(Path storeDirectory, RedoLog.Syncer syncer) throws IOException {
    this.syncer = syncer;
    file = storeDirectory.resolve(FILE_NAME);
    channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Returns the recorded sequence number, or 0 if none reached the disk intact. */
  long readSequence() throws IOException {
    return readField(SEQUENCE_OFFSET);
  }

  /**
   * Returns whether another program has changed the file since the store last wrote it. A restore
   * that keeps the modification time leaves a later change time, as {@code chown} does. Any other
   * leaves a modification time after the recorded one.
   *
   * @param logSequence the number of the last batch in the redo log
   */
  boolean isChangedExternally(long logSequence) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      return false;
    }
    long changeMillis = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
    long recordedMillis = readField(TIME_OFFSET);
    // A power cut can keep the times of a write without its content. The log is then ahead.
    return Math.abs(changeMillis - readModificationMillis()) > TOLERANCE_MILLIS
        || (recordedMillis != 0
            && readSequence() == logSequence
            && isModifiedAfter(recordedMillis));
  }

  /** Durably records {@code sequence}. Safe to retry. */
  void writeSequence(long sequence) throws IOException {
    // The time is the file system's, whose clock may be another machine's. A pause repeats the
    // loop.
    long writeMillis;
    do {
      writeFields(sequence, /* writeMillis= */ 0);
      writeMillis = readModificationMillis();
      writeFields(sequence, writeMillis);
    } while (isModifiedAfter(writeMillis));
    syncer.syncData(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean isModifiedAfter(long timeMillis) {
    return readModificationMillis() - timeMillis > TOLERANCE_MILLIS;
  }

  private long readModificationMillis() {
    return file.toFile().lastModified();
  }

  private long readField(int offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(FIELD_BYTES);
    channel.read(buffer, offset);
    long value = buffer.getLong(0);
    return buffer.getLong(Long.BYTES) == Database.computeChecksum(value) ? value : 0;
  }

  private void writeFields(long sequence, long writeMillis) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(2 * FIELD_BYTES);
    buffer
        .asLongBuffer()
        .put(sequence)
        .put(Database.computeChecksum(sequence))
        .put(writeMillis)
        .put(Database.computeChecksum(writeMillis));
    channel.write(buffer, SEQUENCE_OFFSET);
  }
}
