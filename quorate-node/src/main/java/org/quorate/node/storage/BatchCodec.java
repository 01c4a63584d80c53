package org.quorate.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;

/**
 * A batch in the redo log: the length of its entries, its sequence number, a checksum of the
 * entries, a checksum of those three fields, and the entries.
 */
final class BatchCodec {

  static final int HEADER_BYTES = 20;

  private static final int SEQUENCE_OFFSET = 4;
  private static final int CHECKSUM_OFFSET = 12;
  private static final int HEADER_CHECKSUM_OFFSET = 16;

  // The kinds of entries.
  private static final int DELETION = 0;
  private static final int PUT = 1;
  private static final int INSERTION = 2;
  private static final int RANGE_REPLACEMENT = 3;

  private BatchCodec() {}

  static byte[] encodeBatch(long sequence, List<Entry> entries) throws IOException {
    int length = 0;
    for (Entry entry : entries) {
      ByteString value = entry.value();
      ByteString rangeEnd = entry.rangeEnd();
      length += rangeEnd == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(rangeEnd);
      length += CodedOutputStream.computeBytesSizeNoTag(entry.key()) + 1;
      length += value == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(value);
    }
    ByteBuffer batch = ByteBuffer.allocate(HEADER_BYTES + length);
    CodedOutputStream output = CodedOutputStream.newInstance(batch.array(), HEADER_BYTES, length);
    for (Entry entry : entries) {
      ByteString value = entry.value();
      ByteString rangeEnd = entry.rangeEnd();
      output.writeBytesNoTag(entry.key());
      output.writeUInt32NoTag(getKind(entry));
      if (value != null) {
        output.writeBytesNoTag(value);
      }
      if (rangeEnd != null) {
        output.writeBytesNoTag(rangeEnd);
      }
    }
    batch.putInt(length).putLong(sequence).putInt(computeChecksum(batch, HEADER_BYTES, length));
    return batch.putInt(computeChecksum(batch, 0, HEADER_CHECKSUM_OFFSET)).array();
  }

  /** Returns whether all of {@code batch} is the intact batch {@code sequence}. */
  static boolean isIntact(ByteBuffer batch, long sequence) {
    return hasHeader(batch, 0, sequence, sequence)
        && batch.getInt(CHECKSUM_OFFSET)
            == computeChecksum(batch, HEADER_BYTES, batch.capacity() - HEADER_BYTES);
  }

  /** Returns whether a header at {@code offset} has a sequence number in the closed range. */
  static boolean hasHeader(ByteBuffer log, int offset, long minSequence, long maxSequence) {
    if (offset + HEADER_BYTES > log.capacity()) {
      return false;
    }
    long sequence = log.getLong(offset + SEQUENCE_OFFSET);
    return sequence >= minSequence
        && sequence <= maxSequence
        && log.getInt(offset + HEADER_CHECKSUM_OFFSET)
            == computeChecksum(log, offset, HEADER_CHECKSUM_OFFSET);
  }

  static void decodeEntries(CodedInputStream input, EntrySink sink) throws IOException {
    while (!input.isAtEnd()) {
      ByteString key = input.readBytes();
      int kind = input.readUInt32();
      ByteString value = kind == DELETION ? null : input.readBytes();
      sink.addEntry(
          new Entry(
              key, value, kind == INSERTION, kind == RANGE_REPLACEMENT ? input.readBytes() : null));
    }
  }

  private static int getKind(Entry entry) {
    if (entry.value() == null) {
      return DELETION;
    }
    if (entry.rangeEnd() != null) {
      return RANGE_REPLACEMENT;
    }
    return entry.isInsertion() ? INSERTION : PUT;
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(buffer.array(), offset, length);
    return (int) checksum.getValue();
  }
}
