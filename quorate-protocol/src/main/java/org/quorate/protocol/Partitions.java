package org.quorate.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.ListedRecord;

/**
 * A key's partition is its text through the first {@link #SEPARATOR}. The partition's hash selects
 * one of 2^24 ranges of positions, which other partitions and keys may share.
 */
public final class Partitions {
  /** Ends a partition. */
  public static final String SEPARATOR = "/~/";

  /** The size of a partition's range. */
  public static final long POSITION_COUNT = 1L << 38;

  private Partitions() {}

  /** Returns the partition in the text of {@code key}, or null if it has none or no text. */
  public static @Nullable ByteString findPartition(ByteString key) {
    if (Keys.isReceiptKey(key) || Keys.isHashedKey(key)) {
      return null;
    }
    int index = key.toString(StandardCharsets.ISO_8859_1).indexOf(SEPARATOR);
    return index < 0 ? null : key.substring(0, index + SEPARATOR.length());
  }

  /** Returns the first position of {@code partition}. */
  public static long computeStart(ByteString partition) {
    return getRangeStart(Keys.computeUnpartitionedPosition(partition));
  }

  /** Returns the first position of the range that contains {@code position}. */
  public static long getRangeStart(long position) {
    return position & -POSITION_COUNT;
  }

  /**
   * Returns {@code record} with a hash in place of its value, which a fork's version may differ in.
   */
  public static ListedRecord outlineRecord(ListedRecord record) {
    return record.toBuilder()
        .clearValue()
        .setValueHash(Hashing.sipHash24().hashBytes(record.getValue().toByteArray()).asLong())
        .build();
  }
}
