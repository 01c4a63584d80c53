package org.quorate.node.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.quorate.protocol.wire.StoredRows;

/**
 * Outcomes as copies move them: in their stored form, of one period, by ascending position. Parsing
 * each one would take ten times the CPU time and memory.
 */
public final class OutcomeBlocks {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private OutcomeBlocks() {}

  /** Returns the block of {@code rows}. */
  public static StoredRows encodeBlock(List<StoredRecord> rows) {
    StoredRows.Builder block = StoredRows.newBuilder();
    rows.forEach(row -> block.addKeys(row.storageKey()).addValues(row.storageValue()));
    return block.build();
  }

  /**
   * Returns the rows of {@code encoded}, of which there is at least one.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static List<StoredRecord> decodeBlock(ByteString encoded) {
    StoredRows block;
    try {
      block = StoredRows.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("a block of outcomes does not parse", exception);
    }
    int rowCount = block.getKeysCount();
    checkArgument(
        rowCount > 0 && rowCount == block.getValuesCount(),
        "a block has %s keys and %s values",
        rowCount,
        block.getValuesCount());
    List<StoredRecord> rows = new ArrayList<>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      StoredRecord row = new StoredRecord(block.getKeys(index), block.getValues(index));
      StoredRecord previous = index == 0 ? row : rows.get(index - 1);
      checkArgument(
          RecordCodec.isOutcomeKey(row.storageKey())
              && !row.storageValue().isEmpty()
              && row.getPeriod() == previous.getPeriod()
              && (index == 0 || KEY_ORDER.compare(previous.storageKey(), row.storageKey()) < 0),
          "row %s of a block is no outcome, or is out of order",
          index);
      rows.add(row);
    }
    return rows;
  }
}
