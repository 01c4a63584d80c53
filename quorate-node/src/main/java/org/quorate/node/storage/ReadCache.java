package org.quorate.node.storage;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The latest small results of reads from the row table, one for each hash slot. It spares a commit
 * the second read of a row; the operating system caches the pages.
 */
final class ReadCache {
  private static final int MAX_PAYLOAD_BYTES = 512;
  private static final int MAX_ENTRY_COUNT = 4_096;
  private static final int SLOT_COUNT = 8 * MAX_ENTRY_COUNT;

  private final EntryArena arena = new EntryArena();

  /** A ring of the entries, whose oldest is replaced next. */
  private final int[] addresses = new int[MAX_ENTRY_COUNT];

  /** The index in {@link #addresses} that was last used for a key of each slot. */
  private final short[] indexesBySlot = new short[SLOT_COUNT];

  private long additionCount;

  @Nullable Entry getEntry(ByteString key) {
    int index = indexesBySlot[computeSlot(key)];
    return index < additionCount && arena.compareKey(addresses[index], key.toByteArray()) == 0
        ? arena.readEntry(addresses[index])
        : null;
  }

  void addEntry(Entry entry) {
    if (entry.getPayloadBytes() > MAX_PAYLOAD_BYTES) {
      return;
    }
    int index = (int) (additionCount % MAX_ENTRY_COUNT);
    if (additionCount++ >= MAX_ENTRY_COUNT) {
      arena.removeEntry(addresses[index]);
    }
    addresses[index] = arena.addEntry(entry, /* isInsertion= */ false);
    indexesBySlot[computeSlot(entry.key())] = (short) index;
  }

  void clear() {
    arena.clear();
    additionCount = 0;
  }

  private static int computeSlot(ByteString key) {
    return Math.floorMod(key.hashCode(), SLOT_COUNT);
  }
}
