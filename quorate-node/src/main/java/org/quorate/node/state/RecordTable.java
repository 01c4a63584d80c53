package org.quorate.node.state;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.StoredRows;

/**
 * The committed records and outcomes in the store, and their digests. Only {@link RowStore} writes.
 */
public final class RecordTable {
  /** The most rows in a region that {@link #splitRegion} does not divide. */
  public static final int MAX_LEAF_ROW_COUNT = 256;

  /** The most bytes in such a region, unless it has only one row. */
  public static final int MAX_LEAF_BYTES = 16 * 1024;

  private static final int SPLIT_PART_COUNT = 16;
  private static final int LOAD_PAGE_BYTES = 256 * 1024;

  private final NodeStore store;
  private final NavigableMap<Integer, DigestTree> treesByPeriod = new TreeMap<>();

  private final OutcomeFilter outcomeFilter = new OutcomeFilter();

  RecordTable(NodeStore store) {
    this.store = store;
  }

  /** Computes the digests from the store's contents. Reads every row. */
  public void loadDigests() {
    treesByPeriod.clear();
    for (int period = Region.RECORD_PERIOD;
        period < Region.PERIOD_LIMIT;
        period = findStoredPeriod(period + 1)) {
      DigestTree tree = createTree(period);
      tree.loadRows(Iterators.concat(new PageIterator(period)));
      if (!tree.isEmpty()) {
        treesByPeriod.put(period, tree);
        outcomeFilter.addPeriod(period);
      }
    }
  }

  /** Returns the totals of {@code region}, from memory except at its edges. */
  public RowTotals sumRegion(Region region) {
    RowTotals totals = new RowTotals();
    getTrees(region).values().forEach(tree -> tree.sumRows(region.start(), region.end(), totals));
    return totals;
  }

  /**
   * Returns the share of {@code shard} in the size that the disk limit applies to. Partly filled
   * pages make that up to twice the size of its rows.
   */
  public long estimateDiskBytes(long shard) {
    long shardBytes = sumRegion(Region.coverShard(shard)).getByteCount();
    long totalBytes = sumRegion(Region.coverShard(Shards.ROOT)).getByteCount();
    return store.getUsedBytes() <= totalBytes || shardBytes == 0
        ? shardBytes
        : Math.round((double) shardBytes / totalBytes * store.getUsedBytes());
  }

  /**
   * Returns parts that together have the rows of {@code region}: at least two unless it is small.
   */
  public List<Region> splitRegion(Region region) {
    List<Region> periods = listPeriods(region);
    if (periods.size() == 1) {
      return getTrees(region)
          .values()
          .iterator()
          .next()
          .splitRegion(periods.get(0), SPLIT_PART_COUNT);
    }
    List<Region> parts = new ArrayList<>();
    for (List<Region> group : Lists.partition(periods, 1 + periods.size() / SPLIT_PART_COUNT)) {
      parts.add(
          region.withPeriods(group.get(0).startPeriod(), group.get(group.size() - 1).endPeriod()));
    }
    return parts;
  }

  /**
   * Visits the ascending parts of {@code region} that may have a user's record above {@code
   * timestamp}, without reading the store. Stops once they have {@code maxBytes}, and returns the
   * end of the positions that it covered.
   */
  public long visitChangedRegions(
      Region region, long timestamp, long maxBytes, Consumer<Region> visitor) {
    DigestTree tree = treesByPeriod.get(Region.RECORD_PERIOD);
    return tree == null
        ? region.end()
        : tree.visitChangedLeaves(region, timestamp, maxBytes, visitor);
  }

  /** Returns one part of {@code region} for each of its periods that the store has rows of. */
  public List<Region> listPeriods(Region region) {
    return ImmutableList.copyOf(Iterables.transform(getTrees(region).keySet(), region::withPeriod));
  }

  /** Visits {@code region} by period and position. The visitor does not call the store. */
  public void scanRegion(Region region, Consumer<StoredRecord> visitor) {
    listPeriods(region).forEach(part -> scanPage(part, () -> false, visitor));
  }

  /**
   * Visits the first period of {@code region} until {@code isFull}, and returns the end of the
   * positions that it covered. A page never ends between two rows of one position.
   */
  public long scanPage(Region region, BooleanSupplier isFull, Consumer<StoredRecord> visitor) {
    PageBoundary boundary = new PageBoundary(region.end(), isFull);
    KeyRange range = createKeyRange(region);
    store.scanKeys(
        range.start(),
        range.end(),
        (key, value) -> {
          StoredRecord row = new StoredRecord(key, value);
          boolean isAdmitted = boundary.admitRow(row.getPosition());
          if (isAdmitted) {
            visitor.accept(row);
          }
          return isAdmitted;
        });
    return boundary.getEnd();
  }

  /**
   * Runs {@code task} once a worker has read about the first {@code maxBytes} of {@code regions}.
   */
  public void preloadRegions(Iterable<Region> regions, long maxBytes, Runnable task) {
    List<KeyRange> ranges = new ArrayList<>();
    for (Region region : regions) {
      listPeriods(region).forEach(period -> ranges.add(createKeyRange(period)));
    }
    store.preloadRanges(ranges, maxBytes, task);
  }

  /** Deletes the first period of {@code region}, and reads at most the leaves at its edges. */
  void deletePeriod(Region region) {
    replacePeriod(region, StoredRows.getDefaultInstance());
  }

  /** Makes {@code rows} the only ones in the first period of {@code region}. */
  void replacePeriod(Region region, StoredRows rows) {
    store.replaceRange(createKeyRange(region), rows);
    outcomeFilter.addPeriod(region.startPeriod());
    DigestTree tree = treesByPeriod.computeIfAbsent(region.startPeriod(), this::createTree);
    tree.reloadRows(region.start(), region.end());
    if (tree.isEmpty()) {
      treesByPeriod.remove(region.startPeriod());
    }
  }

  /** Returns the record under {@code storageKey}; the default instance if there is none. */
  Record readRecord(ByteString storageKey) {
    ByteString value = readValue(storageKey);
    return value == null
        ? Record.getDefaultInstance()
        : RecordCodec.decodeRecord(storageKey, value);
  }

  /** Stores {@code record} under {@code storageKey}, or deletes the row if it is null. */
  void writeRecord(ByteString storageKey, @Nullable Record record) {
    RowTotals change = new RowTotals();
    ByteString previous = readValue(storageKey);
    if (previous != null) {
      change.addRow(new StoredRecord(storageKey, previous), -1);
    }
    if (record == null) {
      store.delete(storageKey);
    } else {
      ByteString value = RecordCodec.encodeValue(record);

      store.putValue(storageKey, value);
      outcomeFilter.addKey(storageKey);
      change.addRow(new StoredRecord(storageKey, value), 1);
    }
    int period = RecordCodec.decodePeriod(storageKey);
    DigestTree tree = treesByPeriod.computeIfAbsent(period, this::createTree);
    tree.applyChange(RecordCodec.decodePosition(storageKey), change);
    if (tree.isEmpty()) {
      treesByPeriod.remove(period);
    }
  }

  private @Nullable ByteString readValue(ByteString storageKey) {
    return outcomeFilter.mayContainKey(storageKey) ? store.getValue(storageKey) : null;
  }

  private static KeyRange createKeyRange(Region region) {
    return new KeyRange(
        RecordCodec.createBoundKey(region.startPeriod(), region.start()),
        RecordCodec.createBoundKey(region.startPeriod(), region.end()));
  }

  private SortedMap<Integer, DigestTree> getTrees(Region region) {
    return treesByPeriod.subMap(region.startPeriod(), region.endPeriod());
  }

  private DigestTree createTree(int period) {
    return new DigestTree(
        (start, end, visitor) ->
            scanPage(new Region(period, period + 1, start, end), () -> false, visitor));
  }

  /** Returns the first period from {@code minPeriod} on that has an outcome, or the limit. */
  private int findStoredPeriod(int minPeriod) {
    int[] period = {Region.PERIOD_LIMIT};
    store.scanKeys(
        RecordCodec.createBoundKey(minPeriod, 0),
        RecordCodec.createBoundKey(Region.PERIOD_LIMIT, 0),
        (key, value) -> {
          period[0] = RecordCodec.decodePeriod(key);
          return false;
        });
    return period[0];
  }

  /** Reads one period in pages. */
  private final class PageIterator extends AbstractIterator<Iterator<StoredRecord>> {
    private final int period;
    private long start;
    private int pageBytes;

    PageIterator(int period) {
      this.period = period;
    }

    @Override
    protected @Nullable Iterator<StoredRecord> computeNext() {
      if (start == Shards.POSITION_LIMIT) {
        return endOfData();
      }
      List<StoredRecord> page = new ArrayList<>();
      pageBytes = 0;
      start =
          scanPage(
              new Region(period, period + 1, start, Shards.POSITION_LIMIT),
              () -> pageBytes >= LOAD_PAGE_BYTES,
              row -> {
                page.add(row);
                pageBytes += row.getByteCount();
              });
      return page.iterator();
    }
  }
}
