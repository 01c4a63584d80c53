package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import org.quorate.protocol.files.DurableFiles;

/**
 * Writes one file of the redo log: the complement of its first sequence number, a random fill word,
 * the batches, and copies of the fill word. Zeros pad each batch to a word, and by one more word.
 *
 * <p>Invariant: a batch's last write includes its header and overwrites only durable fill words,
 * and at least {@link #MIN_FILL_BYTES} of them follow the batch. A torn batch therefore still has a
 * fill word, and a damaged one has none.
 */
final class RedoFile implements Closeable {
  static final int HEADER_BYTES = 2 * Long.BYTES;

  /** The padded size of a batch's header. */
  static final int MIN_FILL_BYTES = computePaddedSize(BatchCodec.HEADER_BYTES);

  /** The file grows in steps between these sizes, each with a sync of its own. */
  private static final long MIN_GROWTH_BYTES = 16 * 1024;

  private static final long MAX_GROWTH_BYTES = 256 * 1024;

  /** The JDK keeps a native buffer of the size of a thread's largest write. */
  private static final int MAX_WRITE_BYTES = 128 * 1024;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final FileChannel channel;
  private final OpenFileGuard guard;
  private final RedoLog.Syncer syncer;
  private final byte[] fillPage = new byte[PageTable.DISK_PAGE_BYTES];
  private long writtenBytes = HEADER_BYTES;
  private long filledBytes = PageTable.DISK_PAGE_BYTES;

  /** Durably creates or replaces {@code file}, for the batches from {@code firstSequence} on. */
  RedoFile(Path file, long firstSequence, RedoLog.Syncer syncer) throws IOException {
    this.syncer = syncer;
    // The word is secret, so that no value contains it.
    long fillWord = RANDOM.nextLong();
    for (ByteBuffer page = ByteBuffer.wrap(fillPage); page.hasRemaining(); ) {
      page.putLong(fillWord);
    }
    DurableFiles.replaceFile(
        file, ByteBuffer.wrap(fillPage.clone()).putLong(~firstSequence).array());
    guard = new OpenFileGuard(file);
    channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Returns the space that a batch of {@code byteCount} takes. */
  static int computePaddedSize(int byteCount) {
    return (byteCount + 2 * Long.BYTES - 1) & -Long.BYTES;
  }

  /** Durably appends {@code batch}. Safe to retry. */
  void appendBatch(byte[] batch) throws IOException {
    byte[] paddedBatch = Arrays.copyOf(batch, computePaddedSize(batch.length));
    long end = writtenBytes + paddedBatch.length;
    int headLength = (int) Math.min(paddedBatch.length, filledBytes - writtenBytes);
    if (end + MIN_FILL_BYTES > filledBytes) {
      extendFile(paddedBatch, headLength);
    }
    writeBytes(paddedBatch, 0, headLength, writtenBytes);
    syncer.syncData(channel);
    guard.verifyFile(filledBytes);
    writtenBytes = end;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Durably appends what follows the first {@code headLength} bytes of {@code batch}, and fill. */
  private void extendFile(byte[] batch, int headLength) throws IOException {
    // The new size would hide a truncation.
    guard.verifyFile(filledBytes);
    writeBytes(batch, headLength, batch.length, writtenBytes);
    long size = Math.max(filledBytes, writtenBytes + batch.length);
    long minSize = size + Longs.constrainToRange(size, MIN_GROWTH_BYTES, MAX_GROWTH_BYTES);
    // One large write would make Linux cache large folios, which each later sync dirties whole.
    while (size < minSize) {
      int pageOffset = (int) (size % fillPage.length);
      writeBytes(fillPage, pageOffset, fillPage.length, size - pageOffset);
      size += fillPage.length - pageOffset;
    }
    syncer.syncData(channel);
    filledBytes = size;
  }

  /** Writes [{@code start}, {@code end}) of {@code bytes}, which begin at {@code position}. */
  private void writeBytes(byte[] bytes, int start, int end, long position) throws IOException {
    for (int offset = start; offset < end; ) {
      int length = Math.min(MAX_WRITE_BYTES, end - offset);
      offset += channel.write(ByteBuffer.wrap(bytes, offset, length), position + offset);
    }
  }
}
