package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;

/**
 * Reads the batches of a {@link RedoFile} in order. A file from a release before 0.3.0 starts with
 * its first sequence number alone, has no padding, and ends in zeros.
 */
final class RedoFileReader {
  private static final int SEARCH_WINDOW_BYTES = 256 * 1024;

  private final RandomAccessFile file;
  private final long fileSize;
  private final long firstSequence;
  private final boolean isFilled;
  private final long fillWord;
  private long offset;

  RedoFileReader(RandomAccessFile file) throws IOException {
    this.file = file;
    fileSize = file.length();
    ByteBuffer header = readBytes(0, RedoFile.HEADER_BYTES);
    long firstWord = header.getLong(0);
    isFilled = firstWord < 0;
    firstSequence = isFilled ? ~firstWord : firstWord;
    fillWord = header.getLong(Long.BYTES);
    offset = isFilled ? RedoFile.HEADER_BYTES : Long.BYTES;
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
    offset += isFilled ? RedoFile.computePaddedSize(size) : size;
    return true;
  }

  /** Returns whether the file shows that batch {@code sequence}, which is not intact, once was. */
  boolean hasLostBatch(long sequence) throws IOException {
    return (isFilled && !hasFillWord(readBatchSize(sequence))) || hasHeaderAfter(sequence);
  }

  /** Returns the size of the next batch, or that of a header if its header is not intact. */
  private int readBatchSize(long sequence) throws IOException {
    ByteBuffer header = readBytes(offset, BatchCodec.HEADER_BYTES);
    return BatchCodec.HEADER_BYTES
        + (BatchCodec.hasHeader(header, 0, sequence, sequence) ? header.getInt(0) : 0);
  }

  private boolean hasFillWord(int batchSize) throws IOException {
    ByteBuffer batch = readBytes(offset, RedoFile.computePaddedSize(batchSize));
    while (batch.hasRemaining()) {
      // A fill word of 0 was itself zeroed or truncated.
      if (batch.getLong() == fillWord && fillWord != 0) {
        return true;
      }
    }
    return false;
  }

  /** A power loss can tear only the last batch, because the next is written after its sync. */
  private boolean hasHeaderAfter(long sequence) throws IOException {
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
