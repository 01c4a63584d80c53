package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.KeyRange;

/** The latest write of each key since a checkpoint began, deletions included. */
final class Overlay {
  /** The heap that a replaced range uses beyond its bounds and its rows. */
  private static final int RANGE_OVERHEAD_BYTES = 200;

  /**
   * Later writes rarely replace the rows of a range, so an early checkpoint of them costs nothing.
   */
  private static final long RANGE_WEIGHT = 8;

  private final SortedEntries entries = new SortedEntries();

  /** Older than all of {@link #entries}. */
  private final ReplacedRanges replacedRanges = new ReplacedRanges();

  private long rangeBytes;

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
    } else {
      entries.putEntry(entry);
    }
  }

  @Nullable Entry getEntry(ByteString key) {
    Entry entry = entries.getEntry(key.toByteArray());
    return entry == null ? replacedRanges.findEntry(key) : entry;
  }

  ReplacedRanges getReplacedRanges() {
    return replacedRanges;
  }

  /** Returns the entries in key order. May run concurrently with every method but putEntry. */
  PeekingIterator<Entry> sortEntries() {
    return Iterators.peekingIterator(scanEntries(ByteString.EMPTY, BlockPage.KEY_LIMIT));
  }

  long getHeapBytes() {
    return entries.getHeapBytes() + rangeBytes;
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
    Merge merge = new Merge(scanEntries(start, end), visitor);
    for (KeyRange gap : replacedRanges.listGaps(start, end)) {
      if (merge.continuing) {
        scanBase.accept(gap, merge::visitBaseEntry);
      }
    }
    merge.visitRemainingEntries();
  }

  /** Merges the rows of the replaced ranges with the entries, which hide those with their keys. */
  private Iterator<Entry> scanEntries(ByteString start, ByteString end) {
    if (replacedRanges.isEmpty()) {
      return entries.scanEntries(start, end);
    }
    PeekingIterator<Entry> newer = Iterators.peekingIterator(entries.scanEntries(start, end));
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
    ImmutableList.copyOf(Iterators.transform(entries.scanEntries(start, end), Entry::key))
        .forEach(key -> entries.removeKey(key.toByteArray()));
    replacedRanges.addRange(start, end, encodedRows);
    rangeBytes +=
        RANGE_OVERHEAD_BYTES + start.size() + end.size() + RANGE_WEIGHT * encodedRows.size();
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
