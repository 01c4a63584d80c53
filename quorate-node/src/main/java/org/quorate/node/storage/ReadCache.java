package org.quorate.node.storage;

import org.jspecify.annotations.Nullable;

/**
 * The latest small results of reads from the row table, in two generations. It spares a commit the
 * second read of a row; the operating system caches the pages.
 */
final class ReadCache {
  private static final int MAX_PAYLOAD_BYTES = 512;
  private static final long GENERATION_BYTES = 512 * 1024;

  private SortedEntries recent = new SortedEntries();
  private SortedEntries earlier = new SortedEntries();

  @Nullable Entry getEntry(byte[] key) {
    Entry entry = recent.getEntry(key);
    return entry == null ? earlier.getEntry(key) : entry;
  }

  void clear() {
    recent.clear();
    earlier.clear();
  }

  void addEntry(Entry entry) {
    if (recent.getHeapBytes() >= GENERATION_BYTES) {
      SortedEntries reused = earlier;
      reused.clear();
      earlier = recent;
      recent = reused;
    }
    if (entry.getPayloadBytes() <= MAX_PAYLOAD_BYTES) {
      recent.putEntry(entry);
    }
  }
}
