package org.quorate.node.replica.retention;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.restore.RecordArchive;
import org.quorate.node.restore.UnverifiedRows;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RoleState;

/**
 * Deletes rows that no replica or copy needs, and decision records below the second watermark. It
 * first archives the records that the chosen owners are not known to have.
 */
public final class RowCollector {
  private static final int PAGE_ROW_COUNT = 512;
  private static final long PAGE_INTERVAL_MILLIS = 20;
  private static final long PAGE_BYTES = 192 * 1024;

  /** Paces range deletes, because a checkpoint erases their pages in one transaction. */
  private static final int MAX_ROWS_PER_MILLISECOND = 100;

  /** A shard that has just left often returns, and then only the differences have to move. */
  private static final long START_DELAY_MILLIS = 5_000;

  /** How long the handoff back to a node may take to start, once that node is eligible again. */
  private static final long RETURN_MILLIS = 60_000;

  /** A copy of more rows than this takes seconds. */
  private static final int LARGE_ROW_COUNT = 100_000;

  private final ShardContext context;
  private final Supplier<Iterable<Long>> copiedShards;

  /** The second watermark up to which each range has been purged. */
  private final Map<Region, Long> purgedWatermarks = new BoundedMap<>(4_096);

  /** The shards that this node has lost and expects back, whose records are not deleted yet. */
  private final Multiset<Long> retainedShards = TreeMultiset.create();

  private final RecordArchive archive;
  private final UnverifiedRows unverifiedRows;

  /** The shards that the current pass keeps, because no other owner of their rows is known. */
  private List<Long> keptShards = ImmutableList.of();

  /** The orphaned shards whose unneeded rows the current pass archives. */
  private List<Long> collectedShards = ImmutableList.of();

  /** The size of the rows that the current page has read. */
  private long pageBytes;

  /** True if the current pass has left rows in the store that it could not archive. */
  private boolean hasArchiveFailed;

  private boolean isRunning;
  private boolean isRequested;

  public RowCollector(
      ShardContext context, Supplier<Iterable<Long>> copiedShards, RecordArchive archive) {
    this.context = context;
    this.copiedShards = copiedShards;
    this.archive = archive;
    unverifiedRows = new UnverifiedRows(context);
  }

  /** Protects the rows that no replica covers, after damage that may have removed replicas. */
  public void markOrphanedRows() {
    unverifiedRows.markOrphanedRows();
  }

  /** Returns the prefixes with rows that have lost their replica, and have no other known owner. */
  public List<Long> listOrphanedShards() {
    List<Long> shards = new ArrayList<>(unverifiedRows.listOrphanedShards());
    shards.retainAll(unverifiedRows.listKeptShards());
    return shards;
  }

  /** See {@link UnverifiedRows#listFormerCopies}. */
  public List<Configuration> listFormerCopies() {
    return unverifiedRows.listFormerCopies();
  }

  /** Returns whether the store may be deleted, and otherwise requests the archiving of its rows. */
  public boolean pollArchiving() {
    boolean isFinished = !unverifiedRows.hasRowsToArchive();
    if (!isFinished) {
      requestCollection();
    }
    return isFinished;
  }

  /**
   * Keeps the shards that an earlier incarnation handed off, as when it quit, and deletes others.
   */
  public void start() {
    for (RoleState state : context.replicas().listStates()) {
      if (state.getRetired()) {
        retainRecords(state.getConfiguration().getRoute().getShard());
      }
    }
    requestCollection();
  }

  public void requestCollection() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      unverifiedRows.requestConfirmations();
      unverifiedRows.lookUpRoutes(unverifiedRows.listKeptShards());
      context.peer().schedule(START_DELAY_MILLIS, this::startPass);
    }
  }

  /**
   * Protects the rows of a replica of {@code shard} that has retired, from the current pass too.
   */
  public void handleRetirement(long shard) {
    unverifiedRows.requestConfirmations();
    keptShards =
        ImmutableSet.copyOf(Iterables.concat(keptShards, unverifiedRows.listUnconfirmedShards()))
            .asList();
    retainRecords(shard);
  }

  /**
   * Keeps the records of {@code shard} for a while if this node was replaced by a more distant
   * peer, as during an outage, if it is quitting, or if the shard is large. The handoff back then
   * moves only the differences, and a backup of the stopped node has the records.
   */
  private void retainRecords(long shard) {
    long point = Shards.computePoint(shard);
    long distance = context.replicas().getSelf().computePosition() ^ point;
    ShardRoute route = context.peer().routes().findRoute(point);
    boolean isLarge =
        context.rows().getTable().sumRegion(Region.coverShard(shard)).getRowCount()
            > LARGE_ROW_COUNT;
    if (isLarge
        || context.availability().isQuitting()
        || (route != null
            && route.getShard() == shard
            && Iterables.any(
                route.owners(), owner -> (owner.computePosition() ^ point) >= distance))) {
      retainedShards.add(shard);
      context
          .peer()
          .schedule(
              context.genesis().getEligibilityMillis() + RETURN_MILLIS,
              () -> {
                retainedShards.remove(shard);
                requestCollection();
              });
    }
  }

  /** Requests a collection that includes any retained records of {@code shard}. */
  public void releaseRecords(long shard) {
    retainedShards.removeIf(retained -> Shards.overlaps(retained, shard));
    unverifiedRows.releaseShard(shard);
    requestCollection();
  }

  private void startPass() {
    isRequested = false;
    if (context.availability().isLeaving() || context.store().exceedsDiskLimit()) {
      retainedShards.clear();
    }
    keptShards = unverifiedRows.listKeptShards();
    unverifiedRows.clearReleasedShards();
    collectedShards = new ArrayList<>(unverifiedRows.listOrphanedShards());
    collectedShards.removeIf(
        shard ->
            Iterables.any(
                Iterables.concat(keptShards, retainedShards),
                skipped -> Shards.overlaps(skipped, shard)));
    List<LiveRow> garbage = context.rows().getPendingRows(0, Shards.POSITION_LIMIT);
    garbage.removeIf(row -> !isGarbage(row.getKey(), row.getPosition()));
    hasArchiveFailed = !archivePendingRows(garbage);
    garbage.removeIf(row -> isAwaitingArchive(row.getPosition()));
    garbage.forEach(row -> context.rows().deleteRow(row.getKey()));
    collectFrom(0);
  }

  private void finishPass() {
    isRunning = false;
    if (isRequested || hasArchiveFailed || !keptShards.isEmpty()) {
      requestCollection();
    }
  }

  /** Returns whether the unneeded rows at {@code position} have to stay until a later pass. */
  private boolean isAwaitingArchive(long position) {
    return hasArchiveFailed && unverifiedRows.requiresArchive(position);
  }

  /** Returns whether those of {@code rows} that need it are archived, with their write locks. */
  private boolean archivePendingRows(List<LiveRow> rows) {
    List<Record> records = new ArrayList<>();
    List<Record> writes = new ArrayList<>();
    for (LiveRow row : rows) {
      if (!Keys.isReceiptKey(row.getKey()) && unverifiedRows.requiresArchive(row.getPosition())) {
        Record record = row.getRecord();
        if (!Records.isUnwritten(record)) {
          records.add(record);
        }
        for (RecordLock lock : row.getLocks()) {
          Change change = lock.getChange();
          if (Records.isShared(change)
              || (Records.writesValue(change) && lock.canApplyTo(record))) {
            writes.add(Records.applyLock(record, lock, lock.getCommitTimestamp()));
          }
        }
      }
    }
    return archiveRecords(RecordArchive.Kind.RECORDS, records)
        && archiveRecords(RecordArchive.Kind.LOCKS, writes);
  }

  /** Archives {@code records} in pages, and returns whether all of them are durable. */
  private boolean archiveRecords(RecordArchive.Kind kind, List<Record> records) {
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= records.size(); end++) {
      byteCount += records.get(end - 1).getSerializedSize();
      if (byteCount >= PAGE_BYTES || end == records.size()) {
        if (!archive.archiveRecords(kind, records.subList(start, end))) {
          return false;
        }
        context.rows().getLatestCommits().clearTimestamps();
        context.peer().environment().counters().add("records_archived", end - start);
        start = end;
        byteCount = 0;
      }
    }
    return true;
  }

  /** Collects the positions from {@code start} on, one needed or unneeded range at a time. */
  private void collectFrom(long start) {
    if (start == Shards.POSITION_LIMIT) {
      if (!hasArchiveFailed) {
        unverifiedRows.unmarkShards(collectedShards);
      }
      finishPass();
      return;
    }
    Region range =
        new Region(Region.RECORD_PERIOD, Region.PERIOD_LIMIT, start, findBoundaryAbove(start));
    long watermark = findDeleteWatermark(start);
    RecordTable table = context.rows().getTable();
    Deque<Region> periods = new ArrayDeque<>();
    if (!isNeeded(start)) {
      periods.addAll(table.listPeriods(range));
    } else if (watermark > purgedWatermarks.getOrDefault(range, 0L)) {
      purgedWatermarks.put(range, watermark);
      periods.addAll(table.listPeriods(range.withOutcomesUpTo(watermark)));
    }
    submitPage(periods, range.end());
  }

  private void submitPage(Deque<Region> periods, long end) {
    if (periods.isEmpty()) {
      collectFrom(end);
      return;
    }
    Iterable<Region> scanned =
        Iterables.filter(Iterables.limit(periods, 1), period -> !canDeleteRange(period));
    context
        .budget()
        .submitTask(
            BackgroundBudget.MAINTENANCE,
            task -> context.rows().getTable().preloadRegions(scanned, PAGE_BYTES, task),
            () -> collectPage(periods, end));
  }

  private void collectPage(Deque<Region> periods, long end) {
    int rowCount = 0;
    pageBytes = 0;
    while (!periods.isEmpty()
        && rowCount < PAGE_ROW_COUNT
        && pageBytes < PAGE_BYTES
        && !context.store().isBacklogged()) {
      rowCount +=
          1
              + (canDeleteRange(periods.element())
                  ? deleteRange(periods.remove())
                  : deleteGarbage(periods));
    }
    context
        .peer()
        .schedule(
            PAGE_INTERVAL_MILLIS + rowCount / MAX_ROWS_PER_MILLISECOND,
            () -> submitPage(periods, end));
  }

  /** Returns whether {@code period} has only outcomes, which are all expired or all unneeded. */
  private boolean canDeleteRange(Region period) {
    if (period.startPeriod() == Region.RECORD_PERIOD
        || findBoundaryAbove(period.start()) < period.end()) {
      return false;
    }
    return (!isNeeded(period.start()) && !hasArchiveFailed)
        || period.endPeriod() <= Region.computePeriod(findDeleteWatermark(period.start()));
  }

  private long findDeleteWatermark(long position) {
    Replica active = context.replicas().findActiveReplica(position);
    return active == null ? 0 : active.getConfiguration().getDeleteWatermarkMillis();
  }

  private int deleteRange(Region period) {
    int rowCount = context.rows().getTable().sumRegion(period).getRowCount();
    if (rowCount > 0) {
      countDeletedRows(isNeeded(period.start()), rowCount);
      context.rows().deleteOutcomes(period);
    }
    return rowCount;
  }

  private void countDeletedRows(boolean isExpired, int rowCount) {
    context
        .peer()
        .environment()
        .counters()
        .add(isExpired ? "decision_records_deleted" : "rows_collected", rowCount);
  }

  /** Takes one page off the first of {@code periods}, and returns its number of rows. */
  private int deleteGarbage(Deque<Region> periods) {
    Region region = periods.element();
    List<StoredRecord> page = new ArrayList<>();
    long pageEnd =
        context
            .rows()
            .getTable()
            .scanPage(
                region,
                () -> page.size() >= PAGE_ROW_COUNT || pageBytes >= PAGE_BYTES,
                stored -> {
                  page.add(stored);
                  pageBytes += stored.getByteCount();
                });
    List<Long> neededShards = ImmutableList.copyOf(getNeededShards());
    List<Record> unverified = new ArrayList<>();
    for (StoredRecord stored : page) {
      if (stored.getPeriod() == Region.RECORD_PERIOD
          && !containsPosition(neededShards, stored.getPosition())
          && unverifiedRows.requiresArchive(stored.getPosition())) {
        unverified.add(stored.parseRecord());
      }
    }
    hasArchiveFailed = hasArchiveFailed || !archiveRecords(RecordArchive.Kind.RECORDS, unverified);
    periods.remove();
    if (pageEnd < region.end()) {
      periods.addFirst(new Region(region.startPeriod(), region.endPeriod(), pageEnd, region.end()));
    }
    for (StoredRecord stored : page) {
      ByteString key = stored.parseRecord().getKey();
      boolean isNeeded = containsPosition(neededShards, stored.getPosition());
      if (isNeeded ? context.isDeletedReceipt(key) : !isAwaitingArchive(stored.getPosition())) {
        countDeletedRows(isNeeded, 1);
        context.rows().deleteRow(key);
      }
    }
    return page.size();
  }

  /** Locks and registers are not retained, because nothing would settle them. */
  private boolean isGarbage(ByteString key, long position) {
    return !containsPosition(getUsedShards(), position) || context.isDeletedReceipt(key);
  }

  private boolean isNeeded(long position) {
    return containsPosition(getNeededShards(), position);
  }

  private static boolean containsPosition(Iterable<Long> shards, long position) {
    return Iterables.any(shards, shard -> Shards.containsPosition(shard, position));
  }

  /** Returns the next position at which a needed shard starts or ends. */
  private long findBoundaryAbove(long position) {
    long boundary = Shards.POSITION_LIMIT;
    for (long shard : getNeededShards()) {
      long edge = Shards.getStart(shard) > position ? Shards.getStart(shard) : Shards.getEnd(shard);
      if (edge > position) {
        boundary = Math.min(boundary, edge);
      }
    }
    return boundary;
  }

  private Iterable<Long> getNeededShards() {
    return Iterables.concat(
        getUsedShards(),
        Iterables.filter(
            retainedShards, shard -> !context.replicas().getForks().isDiscarded(shard)));
  }

  private Iterable<Long> getUsedShards() {
    Iterable<Replica> replicas =
        Iterables.filter(
            context.replicas().getReplicas(),
            replica ->
                replica.getStored().getActivated()
                    || !context.replicas().getForks().isDiscarded(replica.getShard()));
    return Iterables.concat(
        Iterables.transform(replicas, Replica::getShard), copiedShards.get(), keptShards);
  }
}
