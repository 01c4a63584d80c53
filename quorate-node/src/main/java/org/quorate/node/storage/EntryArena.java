package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds entries in a few byte arrays, which the garbage collector does not have to trace.
 *
 * <p>A slot is the key's length, the inline value's length, the flags, the key and the value. A
 * free slot has the address of the next free one of its size.
 */
final class EntryArena {
  private static final int SEGMENT_BYTES = 64 * 1024;
  private static final int SLOT_ALIGNMENT_BYTES = 32;

  /** Larger values stay objects, which their writers usually share. */
  private static final int MAX_INLINE_BYTES = 1024;

  /** The heap that a larger value uses beyond its content. */
  private static final int LARGE_VALUE_OVERHEAD_BYTES = 100;

  private static final int VALUE_LENGTH_OFFSET = 2;
  private static final int FLAGS_OFFSET = 4;
  private static final int KEY_OFFSET = 5;

  private static final int INSERTION_FLAG = 1;
  private static final int DELETION_FLAG = 2;
  private static final int LARGE_VALUE_FLAG = 4;
  private static final int NO_ADDRESS = -1;

  private final List<ByteBuffer> segments = new ArrayList<>();
  private final Map<Integer, ByteString> largeValuesByAddress = new HashMap<>();

  /** The first free slot of each size class. */
  private final int[] freeAddresses =
      new int[computeSizeClass(BlockPage.MAX_KEY_BYTES + MAX_INLINE_BYTES) + 1];

  private int endAddress;
  private long largeValueBytes;
  private int entryCount;

  EntryArena() {
    Arrays.fill(freeAddresses, NO_ADDRESS);
  }

  /** Returns the size of all slots, free ones included, and of the large values. */
  long getHeapBytes() {
    return endAddress + largeValueBytes;
  }

  /** Copies the key and the value of {@code entry}, and returns their address. */
  int addEntry(Entry entry, boolean isInsertion) {
    ByteString key = entry.key();
    ByteString value = entry.value();
    boolean isLarge = value != null && value.size() > MAX_INLINE_BYTES;
    ByteString inlineValue = value == null || isLarge ? ByteString.EMPTY : value;
    int address = allocateSlot(computeSizeClass(key.size() + inlineValue.size()));
    int flags =
        (isInsertion ? INSERTION_FLAG : 0)
            | (value == null ? DELETION_FLAG : 0)
            | (isLarge ? LARGE_VALUE_FLAG : 0);
    ByteBuffer segment = getSegment(address);
    int offset = address % SEGMENT_BYTES;
    segment
        .putShort(offset, (short) key.size())
        .putShort(offset + VALUE_LENGTH_OFFSET, (short) inlineValue.size())
        .put(offset + FLAGS_OFFSET, (byte) flags);
    key.copyTo(segment.array(), offset + KEY_OFFSET);
    inlineValue.copyTo(segment.array(), offset + KEY_OFFSET + key.size());
    if (value != null && isLarge) {
      largeValuesByAddress.put(address, value);
      largeValueBytes += LARGE_VALUE_OVERHEAD_BYTES + value.size();
    }
    entryCount++;
    return address;
  }

  void removeEntry(int address) {
    if (hasFlag(address, LARGE_VALUE_FLAG)) {
      largeValueBytes -=
          LARGE_VALUE_OVERHEAD_BYTES + requireNonNull(largeValuesByAddress.remove(address)).size();
    }
    ByteBuffer segment = getSegment(address);
    int offset = address % SEGMENT_BYTES;
    int sizeClass =
        computeSizeClass(segment.getShort(offset) + segment.getShort(offset + VALUE_LENGTH_OFFSET));
    segment.putInt(offset, freeAddresses[sizeClass]);
    freeAddresses[sizeClass] = address;
    if (--entryCount == 0) {
      clear();
    }
  }

  /** Removes all entries, and keeps the segments for reuse. */
  void clear() {
    Arrays.fill(freeAddresses, NO_ADDRESS);
    largeValuesByAddress.clear();
    endAddress = 0;
    largeValueBytes = 0;
    entryCount = 0;
  }

  Entry readEntry(int address) {
    ByteBuffer segment = getSegment(address);
    int offset = address % SEGMENT_BYTES;
    ByteString key =
        ByteString.copyFrom(segment.array(), offset + KEY_OFFSET, segment.getShort(offset));
    ByteString value = null;
    if (hasFlag(address, LARGE_VALUE_FLAG)) {
      value = largeValuesByAddress.get(address);
    } else if (!hasFlag(address, DELETION_FLAG)) {
      value =
          ByteString.copyFrom(
              segment.array(),
              offset + KEY_OFFSET + key.size(),
              segment.getShort(offset + VALUE_LENGTH_OFFSET));
    }
    return new Entry(key, value, isInsertion(address));
  }

  boolean isInsertion(int address) {
    return hasFlag(address, INSERTION_FLAG);
  }

  /** Compares the key at {@code address} with {@code key}, in unsigned lexicographic order. */
  int compareKey(int address, byte[] key) {
    ByteBuffer segment = getSegment(address);
    int offset = address % SEGMENT_BYTES;
    int keyLength = segment.getShort(offset);
    byte[] bytes = segment.array();
    for (int index = 0; index < Math.min(keyLength, key.length); index++) {
      int difference = (bytes[offset + KEY_OFFSET + index] & 0xff) - (key[index] & 0xff);
      if (difference != 0) {
        return difference;
      }
    }
    return keyLength - key.length;
  }

  private boolean hasFlag(int address, int flag) {
    return (getSegment(address).get(address % SEGMENT_BYTES + FLAGS_OFFSET) & flag) != 0;
  }

  private ByteBuffer getSegment(int address) {
    return segments.get(address / SEGMENT_BYTES);
  }

  private int allocateSlot(int sizeClass) {
    int address = freeAddresses[sizeClass];
    if (address != NO_ADDRESS) {
      freeAddresses[sizeClass] = getSegment(address).getInt(address % SEGMENT_BYTES);
      return address;
    }
    int slotBytes = sizeClass * SLOT_ALIGNMENT_BYTES;
    if (endAddress % SEGMENT_BYTES + slotBytes > SEGMENT_BYTES) {
      endAddress += SEGMENT_BYTES - endAddress % SEGMENT_BYTES;
    }
    if (endAddress / SEGMENT_BYTES == segments.size()) {
      segments.add(ByteBuffer.allocate(SEGMENT_BYTES));
    }
    endAddress += slotBytes;
    return endAddress - slotBytes;
  }

  private static int computeSizeClass(int payloadBytes) {
    return (KEY_OFFSET + payloadBytes + SLOT_ALIGNMENT_BYTES - 1) / SLOT_ALIGNMENT_BYTES;
  }
}
