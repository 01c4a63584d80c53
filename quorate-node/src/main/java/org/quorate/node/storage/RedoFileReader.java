package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;

/** Reads the batches of a {@link RedoFile} in order, with one of them in memory at a time. */
final class RedoFileReader {
  private static final int SEARCH_WINDOW_BYTES = 256 * 1024;

  private final RandomAccessFile file;
  private final long fileSize;
  private final long firstSequence;
  private long offset = RedoFile.HEADER_BYTES;

  RedoFileReader(RandomAccessFile file) throws IOException {
    this.file = file;
    fileSize = file.length();
    firstSequence = readBytes(0, RedoFile.HEADER_BYTES).getLong();
  }

  /** Returns the sequence number in the file's header; 0 if the file is empty. */
  long getFirstSequence() {
    return firstSequence;
  }

  /**
   * Passes the next batch to {@code sink}; returns false unless it is an intact {@code sequence}.
   */
  boolean replayBatch(long sequence, EntrySink sink) throws IOException {
    int size = readBatchSize(sequence);
    if (size > fileSize - offset) {
      return false;
    }
    ByteBuffer batch = readBytes(offset, size);
    if (!BatchCodec.isIntact(batch, sequence)) {
      return false;
    }
    BatchCodec.decodeEntries(
        CodedInputStream.newInstance(
            batch.array(), BatchCodec.HEADER_BYTES, size - BatchCodec.HEADER_BYTES),
        sink);
    offset += size;
    return true;
  }

  /** Returns the size of the next batch, or that of a header if its header is not intact. */
  private int readBatchSize(long sequence) throws IOException {
    ByteBuffer header = readBytes(offset, BatchCodec.HEADER_BYTES);
    return BatchCodec.HEADER_BYTES
        + (BatchCodec.hasHeader(header, 0, sequence, sequence) ? header.getInt(0) : 0);
  }

  /**
   * Returns whether a later header shows that batch {@code sequence}, which is not intact, once
   * was. A power loss can tear only the last batch, because the next is written after its sync.
   */
  boolean hasLostBatch(long sequence) throws IOException {
    for (long start = offset; start < fileSize; start += SEARCH_WINDOW_BYTES) {
      int length = (int) Math.min(SEARCH_WINDOW_BYTES, fileSize - start);
      ByteBuffer window = readBytes(start, length + BatchCodec.HEADER_BYTES);
      for (int index = 0; index < length; index++) {
        if (BatchCodec.hasHeader(window, index, sequence + 1, sequence + fileSize)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns {@code length} bytes, of which those beyond the end of the file are zeros. */
  private ByteBuffer readBytes(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(position);
    file.readFully(bytes, 0, (int) Longs.constrainToRange(fileSize - position, 0, length));
    return ByteBuffer.wrap(bytes);
  }
}
