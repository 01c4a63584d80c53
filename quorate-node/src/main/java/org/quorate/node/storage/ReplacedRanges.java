package org.quorate.node.storage;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.wire.StoredRows;

/**
 * The ranges in which an overlay hides all older entries, and the rows that replace those. The rows
 * stay encoded, which takes a sixth of the memory of entries.
 */
final class ReplacedRanges {
  private record Key(ByteString bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return Overlay.compareKeys(bytes, other.bytes);
    }
  }

  private final RangeMap<Key, ByteString> rowsByRange = TreeRangeMap.create();

  void addRange(ByteString start, ByteString end, ByteString encodedRows) {
    rowsByRange.put(createRange(start, end), encodedRows);
  }

  boolean isEmpty() {
    return rowsByRange.asMapOfRanges().isEmpty();
  }

  boolean containsKey(ByteString key) {
    return !isEmpty() && rowsByRange.get(new Key(key)) != null;
  }

  Iterable<KeyRange> listRanges() {
    return Iterables.transform(
        rowsByRange.asMapOfRanges().keySet(),
        range -> new KeyRange(range.lowerEndpoint().bytes(), range.upperEndpoint().bytes()));
  }

  /** Returns the state of {@code key}, or null if it is in no range. */
  @Nullable Entry findEntry(ByteString key) {
    return containsKey(key)
        ? Iterators.getNext(
            scanEntries(key, key.concat(ByteString.copyFrom(new byte[1]))), new Entry(key, null))
        : null;
  }

  /** Returns the rows in [{@code start}, {@code end}) in order, and decodes one range at a time. */
  Iterator<Entry> scanEntries(ByteString start, ByteString end) {
    return Iterators.concat(
        Iterators.transform(
            findParts(start, end).entrySet().iterator(),
            part -> decodeRows(part.getKey(), part.getValue())));
  }

  /** Returns the parts of [{@code start}, {@code end}) that are not replaced, in order. */
  List<KeyRange> listGaps(ByteString start, ByteString end) {
    List<KeyRange> gaps = new ArrayList<>();
    ByteString gapStart = start;
    for (Range<Key> part : findParts(start, end).keySet()) {
      gaps.add(new KeyRange(gapStart, part.lowerEndpoint().bytes()));
      gapStart = part.upperEndpoint().bytes();
    }
    gaps.add(new KeyRange(gapStart, end));
    gaps.removeIf(gap -> gap.start().equals(gap.end()));
    return gaps;
  }

  private Map<Range<Key>, ByteString> findParts(ByteString start, ByteString end) {
    return isEmpty()
        ? ImmutableMap.of()
        : rowsByRange.subRangeMap(createRange(start, end)).asMapOfRanges();
  }

  private static Iterator<Entry> decodeRows(Range<Key> part, ByteString encodedRows) {
    StoredRows rows;
    try {
      rows = StoredRows.parseFrom(encodedRows);
    } catch (InvalidProtocolBufferException exception) {
      throw new CorruptStoreException("the rows of a replaced range do not parse", exception);
    }
    List<Entry> entries = new ArrayList<>();
    int endIndex = countRowsBelow(rows, part.upperEndpoint());
    for (int index = countRowsBelow(rows, part.lowerEndpoint()); index < endIndex; index++) {
      entries.add(new Entry(rows.getKeys(index), rows.getValues(index)));
    }
    return entries.iterator();
  }

  private static int countRowsBelow(StoredRows rows, Key key) {
    int index = Collections.binarySearch(rows.getKeysList(), key.bytes(), Overlay::compareKeys);
    return index < 0 ? -index - 1 : index;
  }

  private static Range<Key> createRange(ByteString start, ByteString end) {
    return Range.closedOpen(new Key(start), new Key(end));
  }
}
