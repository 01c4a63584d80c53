package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.KeyRange;

/** The latest write of each key since a checkpoint began, deletions included. */
final class Overlay {
  /** Heap used by an entry beyond its payload: map nodes, the entry and its byte strings. */
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private static final int PREFIX_BYTES = 2;
  private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;

  /**
   * Later writes rarely replace the rows of a range, so an early checkpoint of them costs nothing.
   */
  private static final long RANGE_WEIGHT = 8;

  /** Partitioned by key prefix, so that a scan sorts only the keys near those that it visits. */
  private final NavigableMap<Integer, Partition> partitions = new TreeMap<>();

  /** The same partitions by the two bytes of their prefix, which saves a search on each access. */
  private final @Nullable Partition[] @Nullable [] partitionIndex =
      new Partition[BYTE_VALUE_COUNT][];

  /** Older than all entries of {@link #partitions}. */
  private final ReplacedRanges replacedRanges = new ReplacedRanges();

  private long heapBytes;

  /** Unsigned lexicographic order. The protobuf comparator allocates two iterators per call. */
  static int compareKeys(ByteString left, ByteString right) {
    int commonSize = Math.min(left.size(), right.size());
    for (int index = 0; index < commonSize; index++) {
      int difference = (left.byteAt(index) & 0xff) - (right.byteAt(index) & 0xff);
      if (difference != 0) {
        return difference;
      }
    }
    return left.size() - right.size();
  }

  /** Invariant: an entry is marked as an insertion only if nothing older holds its key. */
  void putEntry(Entry entry) {
    ByteString rangeEnd = entry.rangeEnd();
    if (rangeEnd != null) {
      replaceRange(entry.key(), rangeEnd, requireNonNull(entry.value()));
      return;
    }
    Partition partition = getPartition(getPrefix(entry.key()));
    Entry previous = partition.entries.get(entry.key());
    if (previous == null) {
      partition.addEntry(entry);
    } else if (previous.isInsertion() && entry.value() == null) {
      partition.removeKey(entry.key());
      heapBytes -= ENTRY_OVERHEAD_BYTES + previous.getPayloadBytes();
      return;
    } else {
      partition.entries.put(
          previous.key(), new Entry(previous.key(), entry.value(), previous.isInsertion()));
    }
    heapBytes +=
        entry.getPayloadBytes()
            + (previous == null ? ENTRY_OVERHEAD_BYTES : -previous.getPayloadBytes());
  }

  @Nullable Entry getEntry(ByteString key) {
    Partition partition = findPartition(getPrefix(key));
    Entry entry = partition == null ? null : partition.entries.get(key);
    return entry == null ? replacedRanges.findEntry(key) : entry;
  }

  ReplacedRanges getReplacedRanges() {
    return replacedRanges;
  }

  /** Returns the entries in key order. May run concurrently with every method but putEntry. */
  PeekingIterator<Entry> sortEntries() {
    List<Entry> sortedEntries = new ArrayList<>();
    partitions.values().forEach(partition -> sortedEntries.addAll(partition.entries.values()));
    sortedEntries.sort((left, right) -> compareKeys(left.key(), right.key()));
    return Iterators.peekingIterator(
        addRangeRows(sortedEntries.iterator(), ByteString.EMPTY, BlockPage.KEY_LIMIT));
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Visits, in key order and until {@code visitor} returns false, this overlay's entries in [{@code
   * start}, {@code end}) merged with the older entries that {@code scanBase} produces for each part
   * of that range.
   */
  void scanMerged(
      ByteString start,
      ByteString end,
      BiConsumer<KeyRange, Predicate<Entry>> scanBase,
      Predicate<Entry> visitor) {
    Merge merge = new Merge(addRangeRows(scanEntries(start, end), start, end), visitor);
    for (KeyRange gap : replacedRanges.listGaps(start, end)) {
      if (merge.continuing) {
        scanBase.accept(gap, merge::visitBaseEntry);
      }
    }
    merge.visitRemainingEntries();
  }

  private @Nullable Partition findPartition(int prefix) {
    @Nullable Partition[] table = partitionIndex[prefix / BYTE_VALUE_COUNT];
    return table == null ? null : table[prefix % BYTE_VALUE_COUNT];
  }

  private Partition getPartition(int prefix) {
    Partition partition = findPartition(prefix);
    if (partition == null) {
      partition = new Partition();
      partitions.put(prefix, partition);
      if (partitionIndex[prefix / BYTE_VALUE_COUNT] == null) {
        partitionIndex[prefix / BYTE_VALUE_COUNT] = new Partition[BYTE_VALUE_COUNT];
      }
      partitionIndex[prefix / BYTE_VALUE_COUNT][prefix % BYTE_VALUE_COUNT] = partition;
    }
    return partition;
  }

  private Iterator<Entry> scanEntries(ByteString start, ByteString end) {
    Iterator<Partition> overlapping =
        partitions.subMap(getPrefix(start), true, getPrefix(end), true).values().iterator();
    return Iterators.concat(
        Iterators.transform(overlapping, partition -> partition.scanEntries(start, end)));
  }

  /**
   * Merges the rows of the replaced ranges into {@code entries}, which hide those with their keys.
   */
  private Iterator<Entry> addRangeRows(Iterator<Entry> entries, ByteString start, ByteString end) {
    if (replacedRanges.isEmpty()) {
      return entries;
    }
    PeekingIterator<Entry> newer = Iterators.peekingIterator(entries);
    PeekingIterator<Entry> older =
        Iterators.peekingIterator(replacedRanges.scanEntries(start, end));
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Entry computeNext() {
        if (!newer.hasNext()) {
          return older.hasNext() ? older.next() : endOfData();
        }
        int order =
            older.hasNext()
                ? compareKeys(
                    requireNonNull(newer.peek()).key(), requireNonNull(older.peek()).key())
                : -1;
        if (order == 0) {
          older.next();
        }
        return order > 0 ? older.next() : newer.next();
      }
    };
  }

  private void replaceRange(ByteString start, ByteString end, ByteString encodedRows) {
    for (Entry entry : ImmutableList.copyOf(scanEntries(start, end))) {
      requireNonNull(partitions.get(getPrefix(entry.key()))).removeKey(entry.key());
      heapBytes -= ENTRY_OVERHEAD_BYTES + entry.getPayloadBytes();
    }
    replacedRanges.addRange(start, end, encodedRows);
    heapBytes +=
        ENTRY_OVERHEAD_BYTES + start.size() + end.size() + RANGE_WEIGHT * encodedRows.size();
  }

  /** Returns the first bytes of {@code key}, padded with zeros, which preserves the key order. */
  private static int getPrefix(ByteString key) {
    int prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = prefix << Byte.SIZE | (index < key.size() ? key.byteAt(index) & 0xff : 0);
    }
    return prefix;
  }

  private static final class Partition {
    final Map<ByteString, Entry> entries = new HashMap<>();

    /** The keys of {@link #entries}; null until the first scan. */
    private @Nullable NavigableSet<ByteString> sortedKeys;

    void addEntry(Entry entry) {
      entries.put(entry.key(), entry);
      if (sortedKeys != null) {
        sortedKeys.add(entry.key());
      }
    }

    void removeKey(ByteString key) {
      entries.remove(key);
      if (sortedKeys != null) {
        sortedKeys.remove(key);
      }
    }

    Iterator<Entry> scanEntries(ByteString start, ByteString end) {
      if (sortedKeys == null) {
        sortedKeys = new TreeSet<>(Overlay::compareKeys);
        sortedKeys.addAll(entries.keySet());
      }
      return Iterators.transform(
          sortedKeys.subSet(start, end).iterator(), key -> requireNonNull(entries.get(key)));
    }
  }

  private static final class Merge {
    private final Iterator<Entry> newerEntries;
    private final Predicate<Entry> visitor;
    private @Nullable Entry nextEntry;
    private boolean continuing = true;

    Merge(Iterator<Entry> newerEntries, Predicate<Entry> visitor) {
      this.newerEntries = newerEntries;
      this.visitor = visitor;
      nextEntry = newerEntries.hasNext() ? newerEntries.next() : null;
    }

    boolean visitBaseEntry(Entry baseEntry) {
      while (continuing && nextEntry != null) {
        int order = compareKeys(nextEntry.key(), baseEntry.key());
        if (order > 0) {
          break;
        }
        visitNewerEntry(nextEntry);
        if (order == 0) {
          return continuing;
        }
      }
      continuing = continuing && visitor.test(baseEntry);
      return continuing;
    }

    void visitRemainingEntries() {
      while (continuing && nextEntry != null) {
        visitNewerEntry(nextEntry);
      }
    }

    private void visitNewerEntry(Entry entry) {
      continuing = visitor.test(entry);
      nextEntry = newerEntries.hasNext() ? newerEntries.next() : null;
    }
  }
}
