package org.quorate.node.storage;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest entry of each key, in key order: a two-level B-tree of addresses in an {@link
 * EntryArena}. Reads may run concurrently with each other.
 */
final class SortedEntries {
  private static final int LEAF_CAPACITY = 128;

  /** The heap that a half-full leaf uses for an entry. */
  private static final int INDEX_ENTRY_BYTES = 2 * (Long.BYTES + Integer.BYTES);

  private final EntryArena arena = new EntryArena();

  /** Invariant: they tile the key space, and only the first may be empty. */
  private final List<Leaf> leaves = new ArrayList<>(List.of(new Leaf(new byte[0])));

  private long[] lowKeyPrefixes = {KeyPrefixes.computePrefix(new byte[0])};
  private long entryCount;

  private static final class Leaf {
    final byte[] lowKey;
    final long[] prefixes = new long[LEAF_CAPACITY];
    final int[] addresses = new int[LEAF_CAPACITY];
    int size;

    Leaf(byte[] lowKey) {
      this.lowKey = lowKey;
    }

    /** Moves the entries from {@code index} on, which become the last ones of {@code target}. */
    void moveTail(int index, Leaf target, int targetIndex) {
      int count = size - index;
      System.arraycopy(prefixes, index, target.prefixes, targetIndex, count);
      System.arraycopy(addresses, index, target.addresses, targetIndex, count);
      size = index;
      target.size = targetIndex + count;
    }
  }

  long getHeapBytes() {
    return arena.getHeapBytes() + entryCount * INDEX_ENTRY_BYTES;
  }

  @Nullable Entry getEntry(byte[] key) {
    Leaf leaf = leaves.get(findLeafIndex(key));
    int index = searchLeaf(leaf, key);
    return index < 0 ? null : arena.readEntry(leaf.addresses[index]);
  }

  /** A key keeps the insertion flag of its first entry. A deleted insertion leaves no entry. */
  void putEntry(Entry entry) {
    byte[] key = entry.key().toByteArray();
    int leafIndex = findLeafIndex(key);
    Leaf leaf = leaves.get(leafIndex);
    int index = searchLeaf(leaf, key);
    if (index < 0) {
      insertAddress(leafIndex, ~index, key, arena.addEntry(entry, entry.isInsertion()));
      return;
    }
    boolean isInsertion = arena.isInsertion(leaf.addresses[index]);
    if (isInsertion && entry.value() == null) {
      removeEntry(leafIndex, index);
    } else {
      arena.removeEntry(leaf.addresses[index]);
      leaf.addresses[index] = arena.addEntry(entry, isInsertion);
    }
  }

  /** Removes the entry of {@code key}, which must exist. */
  void removeKey(byte[] key) {
    int leafIndex = findLeafIndex(key);
    removeEntry(leafIndex, searchLeaf(leaves.get(leafIndex), key));
  }

  /** Returns the entries in [{@code start}, {@code end}). Valid until the next change. */
  Iterator<Entry> scanEntries(ByteString start, ByteString end) {
    byte[] startKey = start.toByteArray();
    byte[] endKey = end.toByteArray();
    return new AbstractIterator<>() {
      private int leafIndex = findLeafIndex(startKey);
      private Leaf leaf = leaves.get(leafIndex);
      private int index = countKeysBelow(leaf, startKey);

      @Override
      protected @Nullable Entry computeNext() {
        if (index == leaf.size && ++leafIndex < leaves.size()) {
          leaf = leaves.get(leafIndex);
          index = 0;
        }
        return index < leaf.size && arena.compareKey(leaf.addresses[index], endKey) < 0
            ? arena.readEntry(leaf.addresses[index++])
            : endOfData();
      }
    };
  }

  private int findLeafIndex(byte[] key) {
    return KeyPrefixes.findFloorIndex(
        lowKeyPrefixes, leaves.size(), key, index -> leaves.get(index).lowKey);
  }

  private int searchLeaf(Leaf leaf, byte[] key) {
    return KeyPrefixes.searchKey(
        leaf.prefixes, leaf.size, key, index -> arena.compareKey(leaf.addresses[index], key));
  }

  private int countKeysBelow(Leaf leaf, byte[] key) {
    int index = searchLeaf(leaf, key);
    return index < 0 ? ~index : index;
  }

  private void insertAddress(int leafIndex, int index, byte[] key, int address) {
    Leaf leaf = leaves.get(leafIndex);
    leaf.moveTail(index, leaf, index + 1);
    leaf.prefixes[index] = KeyPrefixes.computePrefix(key);
    leaf.addresses[index] = address;
    entryCount++;
    if (leaf.size == LEAF_CAPACITY) {
      int middleIndex = LEAF_CAPACITY / 2;
      Leaf upper = new Leaf(arena.readEntry(leaf.addresses[middleIndex]).key().toByteArray());
      leaf.moveTail(middleIndex, upper, 0);
      insertLeaf(leafIndex + 1, upper);
    }
  }

  private void insertLeaf(int index, Leaf leaf) {
    lowKeyPrefixes = Longs.ensureCapacity(lowKeyPrefixes, leaves.size() + 1, leaves.size());
    System.arraycopy(lowKeyPrefixes, index, lowKeyPrefixes, index + 1, leaves.size() - index);
    lowKeyPrefixes[index] = leaf.prefixes[0];
    leaves.add(index, leaf);
  }

  private void removeEntry(int leafIndex, int index) {
    Leaf leaf = leaves.get(leafIndex);
    arena.removeEntry(leaf.addresses[index]);
    leaf.moveTail(index + 1, leaf, index);
    entryCount--;
    if (leaf.size == 0 && leafIndex > 0) {
      leaves.remove(leafIndex);
      System.arraycopy(
          lowKeyPrefixes, leafIndex + 1, lowKeyPrefixes, leafIndex, leaves.size() - leafIndex);
    }
  }
}
