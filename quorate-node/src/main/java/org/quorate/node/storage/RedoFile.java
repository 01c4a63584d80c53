package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.quorate.protocol.files.DurableFiles;

/** Writes one file of the redo log: its first sequence number, the batches, and zeros. */
final class RedoFile implements Closeable {
  static final int HEADER_BYTES = Long.BYTES;

  /** A file grows by zeros in steps between these sizes, so that most syncs write no metadata. */
  private static final long MIN_GROWTH_BYTES = 16 * 1024;

  private static final long MAX_GROWTH_BYTES = 256 * 1024;

  /** The JDK keeps a native buffer of the size of a thread's largest write. */
  private static final int MAX_WRITE_BYTES = 128 * 1024;

  private final FileChannel channel;
  private final OpenFileGuard guard;
  private final RedoLog.Syncer syncer;
  private long writtenBytes = HEADER_BYTES;
  private long allocatedBytes = HEADER_BYTES;

  /** Durably creates or replaces {@code file}, for the batches from {@code firstSequence} on. */
  RedoFile(Path file, long firstSequence, RedoLog.Syncer syncer) throws IOException {
    this.syncer = syncer;
    DurableFiles.replaceFile(file, Longs.toByteArray(firstSequence));
    guard = new OpenFileGuard(file);
    channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Durably appends {@code batch}. Safe to retry. */
  void appendBatch(byte[] batch) throws IOException {
    long end = writtenBytes + batch.length;
    long size = allocatedBytes;
    if (end > size) {
      // The new size would hide a truncation.
      guard.verifyFile(size);
      size = writeZeros(end);
    }
    writeBytes(batch, writtenBytes);
    syncer.syncData(channel);
    guard.verifyFile(size);
    allocatedBytes = size;
    writtenBytes = end;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Writes one step of zeros from {@code start}, and returns the new size of the file. */
  private long writeZeros(long start) throws IOException {
    long minSize = start + Longs.constrainToRange(start, MIN_GROWTH_BYTES, MAX_GROWTH_BYTES);
    // One large write would make Linux cache large folios, which each later sync dirties whole.
    byte[] zeros = new byte[PageTable.DISK_PAGE_BYTES];
    long size = start;
    for (; size < minSize; size += zeros.length) {
      writeBytes(zeros, size);
    }
    return size;
  }

  private void writeBytes(byte[] bytes, long position) throws IOException {
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(MAX_WRITE_BYTES, bytes.length - offset);
      offset += channel.write(ByteBuffer.wrap(bytes, offset, length), position + offset);
    }
  }
}
