package org.quorate.node.state;

import com.google.protobuf.ByteString;

/**
 * Proves without a disk read that a new transaction ID has no outcome: the ID is younger than all
 * stored ones in its slot.
 */
final class OutcomeFilter {
  private static final int SLOT_COUNT = 4_096;

  /** Invariant: no stored outcome has an ID time above both that of its slot and the floor. */
  private final long[] maxIdMillis = new long[SLOT_COUNT];

  private long floorMillis;

  /** Notes that any outcome of {@code period} may be stored. */
  void addPeriod(int period) {
    floorMillis = Math.max(floorMillis, ((long) period << Region.PERIOD_SHIFT) - 1);
  }

  /** Notes that the record or outcome {@code storageKey} is stored. */
  void addKey(ByteString storageKey) {
    if (!mayContainKey(storageKey)) {
      maxIdMillis[getSlot(storageKey)] = RecordCodec.decodeIdMillis(storageKey);
    }
  }

  /** Returns false only if {@code storageKey} names an outcome that is not stored. */
  boolean mayContainKey(ByteString storageKey) {
    return !NodeStore.Table.OUTCOMES.containsKey(storageKey)
        || RecordCodec.decodeIdMillis(storageKey)
            <= Math.max(floorMillis, maxIdMillis[getSlot(storageKey)]);
  }

  private static int getSlot(ByteString storageKey) {
    return (int) (NodeStore.getKeyNumber(storageKey) % SLOT_COUNT);
  }
}
