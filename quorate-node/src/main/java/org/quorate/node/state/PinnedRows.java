package org.quorate.node.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;

/**
 * Copy-on-write images of ranges for exports. Before a pinned row passes its pin's timestamp or is
 * deleted, its record and locks are copied to the store. Pins do not survive a restart.
 */
public final class PinnedRows {
  private static final int MAX_PIN_COUNT = 1_024;
  private static final int MAX_PAGE_ROW_COUNT = 1_024;
  private static final int MAX_PAGE_BYTES = 192 * 1024;
  private static final int SWEEP_ROW_COUNT = 512;
  private static final long SWEEP_INTERVAL_MILLIS = 20;
  private static final long EXPIRY_INTERVAL_MILLIS = 10_000;

  /** The durable bound runs this far ahead, so that it is rarely written. */
  private static final long BOUND_LEAD_MICROS = 100_000;

  private static final ByteString BOUND_KEY = NodeStore.createMetadataKey("commit-bound");

  /** One range at one timestamp. Its copies are stored under {@code imageId}. */
  public record Pin(long imageId, long range, long timestamp) {}

  /** The rows from a requested position up to {@code end}. */
  public record Page(Collection<Row> rows, long end) {}

  private record Lease(Pin pin, long expiryMillis) {}

  private final Environment environment;
  private final NodeStore store;
  private final RowStore rows;
  private final PinnedRowCipher cipher;
  private final Map<Long, Lease> leasesByPinId = new LinkedHashMap<>();
  private long highestRecordTimestamp;
  private long writtenBound;
  private final CoalescedTask expiry;
  private final CoalescedTask sweep;

  PinnedRows(Environment environment, NodeStore store, RowStore rows) {
    this.environment = environment;
    this.expiry =
        new CoalescedTask(environment.scheduler(), EXPIRY_INTERVAL_MILLIS, this::expirePins);
    this.sweep =
        new CoalescedTask(environment.scheduler(), SWEEP_INTERVAL_MILLIS, this::sweepCopies);
    this.store = store;
    this.rows = rows;
    this.cipher = new PinnedRowCipher(environment.random());
    writtenBound = store.getNumber(BOUND_KEY);
    highestRecordTimestamp = writtenBound;
    if (writtenBound == 0) {
      // The store is empty, or a damaged page has held the bound.
      store.scanTable(
          NodeStore.Table.RECORDS,
          0,
          Shards.POSITION_LIMIT,
          (key, value) -> {
            highestRecordTimestamp =
                Math.max(
                    highestRecordTimestamp, RecordCodec.decodeRecord(key, value).getTimestamp());
            return true;
          });
    }
    sweep.scheduleIf(true);
  }

  /** Returns an upper bound of the timestamps of all records in the store, receipts aside. */
  public long getHighestRecordTimestamp() {
    return highestRecordTimestamp;
  }

  /** Returns the pin {@code pinId}, or null. */
  public @Nullable Pin findPin(long pinId) {
    Lease lease = leasesByPinId.get(pinId);
    return lease == null ? null : lease.pin();
  }

  /** Returns every pin. */
  public Iterable<Pin> getPins() {
    return Iterables.transform(leasesByPinId.values(), Lease::pin);
  }

  /** Returns whether the limit on pins is reached. */
  public boolean isFull() {
    return leasesByPinId.size() >= MAX_PIN_COUNT;
  }

  /** Adds or renews a pin. A new one is at or above {@link #getHighestRecordTimestamp}. */
  public void putPin(long pinId, Pin pin, long leaseMillis) {
    leasesByPinId.put(pinId, new Lease(pin, environment.getMonotonicMillis() + leaseMillis));
    scheduleExpiry();
  }

  /** Removes a pin and, soon, its copies. */
  public void removePin(long pinId) {
    sweep.scheduleIf(leasesByPinId.remove(pinId) != null);
  }

  /** Runs {@code task} once a worker has read the records for {@link #readPage}. */
  public void preloadPage(long start, long end, Runnable task) {
    Region region = new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, start, end);
    rows.getTable().preloadRegions(ImmutableList.of(region), MAX_PAGE_BYTES, task);
  }

  /** Returns the first rows of [{@code start}, {@code end}) as of {@code pin}, by position. */
  public Page readPage(Pin pin, long start, long end) {
    // Keys are those of the record table, so that all owners order a page alike.
    NavigableMap<ByteString, Row> page =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    PageBudget budget = new PageBudget();
    long recordsEnd =
        rows.getTable()
            .scanPage(
                new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, start, end),
                budget::isExhausted,
                stored -> {
                  budget.addRow(stored.getByteCount());
                  Record record = stored.parseRecord();
                  // A later record has a copy, unless its row was empty.
                  if (record.getTimestamp() <= pin.timestamp()) {
                    page.put(stored.storageKey(), Row.newBuilder().setRecord(record).build());
                  }
                });
    for (LiveRow row : rows.getPendingRows(start, recordsEnd)) {
      if (!Keys.isReceiptKey(row.key) && row.getRecord().getTimestamp() <= pin.timestamp()) {
        putRow(page, copyRow(pin, row.getRecord(), row.getLocks()));
      }
    }
    long copiesEnd = overlayCopies(page, pin, start, recordsEnd);
    return cutPage(page, copiesEnd);
  }

  /** Runs before {@code next} replaces {@code record}; {@code next} is null for a deletion. */
  void handleChange(
      long position, Record record, Collection<RecordLock> locks, @Nullable Record next) {
    if (Keys.isReceiptKey(record.getKey())) {
      return;
    }
    long nextTimestamp = next == null ? Long.MAX_VALUE : next.getTimestamp();
    if (next != null && nextTimestamp > highestRecordTimestamp) {
      highestRecordTimestamp = nextTimestamp;
      if (nextTimestamp > writtenBound) {
        writtenBound = nextTimestamp + BOUND_LEAD_MICROS;
        store.putNumber(BOUND_KEY, writtenBound);
      }
    }
    if (leasesByPinId.isEmpty() || (Records.isUnwritten(record) && locks.isEmpty())) {
      return;
    }
    for (Pin pin : getPins()) {
      if (record.getTimestamp() <= pin.timestamp()
          && nextTimestamp > pin.timestamp()
          && Shards.containsPosition(pin.range(), position)) {
        ByteString copyKey =
            createCopyKey(pin, position, rows.getLayout().hashKey(record.getKey()));
        // A row that was deleted and then merged again keeps its first copy.
        if (store.getValue(copyKey) == null) {
          environment.counters().increment("pinned_rows_copied");
          store.putValue(
              copyKey, cipher.applyKeyStream(copyKey, copyRow(pin, record, locks).toByteString()));
        }
      }
    }
  }

  /** Puts one page of copies over {@code page}, and returns the end of what they cover. */
  private long overlayCopies(Map<ByteString, Row> page, Pin pin, long start, long end) {
    PageBudget budget = new PageBudget();
    PageBoundary boundary = new PageBoundary(end, budget::isExhausted);
    store.scanKeys(
        createCopyKey(pin, start, ByteString.EMPTY),
        createCopyKey(pin, end, ByteString.EMPTY),
        (key, value) -> {
          Row copy = NodeStore.parseValue(Row.parser(), cipher.applyKeyStream(key, value));
          if (!boundary.admitRow(rows.getPosition(copy.getRecord().getKey()))) {
            return false;
          }
          budget.addRow(value.size());
          putRow(page, copy);
          return true;
        });
    return boundary.getEnd();
  }

  /** Ends a page at {@code end}, or earlier if its records, locks and copies are too large. */
  private static Page cutPage(Map<ByteString, Row> page, long end) {
    List<Row> kept = new ArrayList<>(page.size());
    long byteCount = 0;
    long lastPosition = -1;
    for (Map.Entry<ByteString, Row> entry : page.entrySet()) {
      long position = NodeStore.getKeyNumber(entry.getKey());
      if (position >= end || (position != lastPosition && byteCount > 2 * MAX_PAGE_BYTES)) {
        return new Page(kept, Math.min(position, end));
      }
      lastPosition = position;
      byteCount += entry.getValue().getSerializedSize();
      kept.add(entry.getValue());
    }
    return new Page(kept, end);
  }

  private void putRow(Map<ByteString, Row> page, Row row) {
    page.put(RecordCodec.createStorageKey(row.getRecord().getKey(), rows.getLayout()), row);
  }

  /** Keeps the locks that can commit at or below the pin, without what differs between owners. */
  private static Row copyRow(Pin pin, Record record, Collection<RecordLock> locks) {
    Row.Builder row = Row.newBuilder().setRecord(record);
    for (RecordLock lock : locks) {
      if (Math.max(lock.getMinTimestamp(), lock.getCommitTimestamp()) <= pin.timestamp()) {
        row.addLocks(lock.encodeForExport());
      }
    }
    return row.build();
  }

  private static ByteString createCopyKey(Pin pin, long position, ByteString key) {
    return NodeStore.Table.PINNED_ROWS.createKey(
        pin.imageId(), ByteString.copyFrom(Longs.toByteArray(position)).concat(key));
  }

  private void scheduleExpiry() {
    expiry.scheduleIf(!leasesByPinId.isEmpty());
  }

  private void expirePins() {
    long nowMillis = environment.getMonotonicMillis();
    sweep.scheduleIf(leasesByPinId.values().removeIf(lease -> lease.expiryMillis() < nowMillis));
    scheduleExpiry();
  }

  /** Deletes one page of the copies that lie between the images of live pins. */
  private void sweepCopies() {
    NavigableSet<Long> boundaries = new TreeSet<>(ImmutableList.of(Long.MAX_VALUE));
    getPins().forEach(pin -> boundaries.add(pin.imageId()));
    List<ByteString> keys = new ArrayList<>();
    long start = 0;
    for (long boundary : boundaries) {
      store.scanTable(
          NodeStore.Table.PINNED_ROWS,
          start,
          boundary,
          (key, value) -> keys.size() < SWEEP_ROW_COUNT && keys.add(key));
      start = boundary + 1;
    }
    if (!store.isBacklogged()) {
      keys.forEach(store::delete);
    }
    sweep.scheduleIf(!keys.isEmpty());
  }

  private static final class PageBudget {
    private int rowCount;
    private long byteCount;

    void addRow(int rowBytes) {
      rowCount++;
      byteCount += rowBytes;
    }

    boolean isExhausted() {
      return rowCount >= MAX_PAGE_ROW_COUNT || byteCount >= MAX_PAGE_BYTES;
    }
  }
}
