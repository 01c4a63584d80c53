package org.quorate.node.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.OutcomeBlocks;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.node.state.StoredRecord;
import org.quorate.node.sync.PendingRanges.Range;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.Record;

/**
 * Merges the committed records that one peer has, and this node lacks, in some regions. It descends
 * into the regions whose digests differ, so its cost follows the differences.
 *
 * <p>One page is always in flight. Each further one takes a permit that the node's pulls share.
 */
final class RangePull {

  private static final int INITIAL_WINDOW_PAGE_COUNT = 4;

  /** These pages fit the half of the transport's memory that one peer may use. */
  static final int MAX_WINDOW_PAGE_COUNT = 22;

  /** A page that is merged later than this halves the window, which keeps the queues short. */
  private static final long SLOW_PAGE_MILLIS = 5_000;

  /** A page that waits this long for its merge shows that this node is the limit, not the path. */
  private static final long MAX_MERGE_WAIT_MILLIS = 500;

  /** The most records that one task merges. */
  private static final int TASK_RECORD_COUNT = 64;

  private final ShardContext context;
  private final Peer source;
  private final RangeRequest template;
  private final PendingRanges ranges;
  private final Semaphore pagePermits;

  private final Map<List<Range>, Timer> callsByPage = new LinkedHashMap<>();

  /** When each page that has not arrived was requested, oldest first. */
  private final Deque<Long> requestMillis = new ArrayDeque<>();

  private Consumer<Boolean> callback = isFinished -> {};

  private int windowPageCount = INITIAL_WINDOW_PAGE_COUNT;

  private @Nullable ChangeCursor cursor;
  private @Nullable ChangeCursor latestCursor;
  private boolean isRepair;
  private boolean isClosed;
  private long fullPageMillis = Long.MAX_VALUE;

  /**
   * Creates a pull that takes from {@code ranges}, which must have a queued range.
   *
   * @param template each request without its probes
   */
  RangePull(
      ShardContext context,
      Peer source,
      RangeRequest.Builder template,
      PendingRanges ranges,
      Semaphore pagePermits) {
    this.context = context;
    this.source = source;
    this.template = template.build();
    this.ranges = ranges;
    this.pagePermits = pagePermits;
  }

  /** Starts the pull; {@code onEnd} gets whether it covered every range that it could take. */
  void start(Consumer<Boolean> onEnd) {
    callback = onEnd;
    requestPages();
  }

  /** Supplies a cursor that the source sent earlier, so that no page has to be requested alone. */
  void setCursor(ChangeCursor earlierCursor) {
    cursor = earlierCursor;
  }

  /** Returns the source's cursor from before it sent anything of a finished pull. */
  ChangeCursor getCursor() {
    return requireNonNull(cursor);
  }

  /** Returns the cursor in the last reply of a finished pull. */
  ChangeCursor getLatestCursor() {
    return requireNonNull(latestCursor);
  }

  /** Returns how long the last large page took to arrive; the maximum value if none has. */
  long getFullPageMillis() {
    return fullPageMillis;
  }

  /** Returns the age of the oldest request that is unanswered, or 0. */
  long getWaitMillis() {
    return isClosed || requestMillis.isEmpty()
        ? 0
        : context.getMonotonicMillis() - requestMillis.element();
  }

  /** Ends the pull as failed, and queues its ranges again. */
  void abort() {
    List<Range> takenRanges = ImmutableList.copyOf(Iterables.concat(callsByPage.keySet()));
    close();
    ranges.finishRanges(takenRanges, takenRanges);
    callback.accept(false);
  }

  void close() {
    isClosed = true;
    callsByPage.values().forEach(Timer::cancel);
    pagePermits.release(Math.max(0, callsByPage.size() - 1));
    callsByPage.clear();
  }

  private void requestPages() {
    int scaledCount =
        Math.max(
            context.peer().environment().load().scaleBudget(windowPageCount),
            isRepair ? Math.min(windowPageCount, INITIAL_WINDOW_PAGE_COUNT) : 1);
    // The cursor must precede every page, so the page that fetches it is requested alone.
    int maxPageCount = cursor == null ? 1 : scaledCount;
    while (ranges.hasQueuedRange()
        && callsByPage.size() < maxPageCount
        && (callsByPage.isEmpty() || pagePermits.tryAcquire())) {
      requestPage(ranges.takePage());
    }
    if (callsByPage.isEmpty()) {
      callback.accept(true);
    }
  }

  private RangeRequest.Probe createProbe(Range range) {
    RecordTable table = context.rows().getTable();
    RowTotals totals = table.sumRegion(range.region());
    RangeRequest.Probe.Builder probe =
        RangeRequest.Probe.newBuilder()
            .setRegion(range.region().encode())
            .setDigest(totals.getDigest());
    // A region that no source has named is usually equal, and then its digest is enough.
    boolean isSingleLargeRow =
        totals.getRowCount() == 1 && range.byteCount() > RecordTable.MAX_LEAF_BYTES;
    if (totals.getRowCount() <= (range.byteCount() == 0 ? 0 : RecordTable.MAX_LEAF_ROW_COUNT)
        && (totals.getByteCount() <= CopyServer.PAGE_BYTES || isSingleLargeRow)) {
      table.scanRegion(range.region(), row -> listRow(row, probe));
      probe.setListsRows(true);
    }
    return probe.build();
  }

  /** A recovery waits for its stalest source, so it lists the versions that it does not need. */
  private void listRow(StoredRecord row, RangeRequest.Probe.Builder probe) {
    probe.addRowDigests(row.computeDigest());
    if (template.getIsRecovery() && row.getPeriod() == Region.RECORD_PERIOD) {
      probe.addVersions(
          RangeRequest.KnownVersion.newBuilder()
              .setStorageKey(row.storageKey())
              .setVersion(row.parseRecord().getVersion()));
    }
  }

  private void preloadRanges(Iterable<Range> preloaded, Runnable task) {
    RangeComparison.preloadSmallRegions(
        context.rows().getTable(), Iterables.transform(preloaded, Range::region), task);
  }

  private void requestPage(List<Range> page) {
    callsByPage.put(page, Timer.NONE);
    preloadRanges(Iterables.filter(page, range -> range.byteCount() > 0), () -> sendRequest(page));
  }

  private void sendRequest(List<Range> page) {
    if (isClosed) {
      return;
    }
    RangeRequest.Builder request =
        template.toBuilder()
            .addAllProbes(ImmutableList.copyOf(Lists.transform(page, this::createProbe)));
    long sentMillis = context.getMonotonicMillis();
    requestMillis.add(sentMillis);
    callsByPage.put(
        page,
        PageCall.requestRange(
            context, source, request, reply -> handleReply(page, sentMillis, reply)));
  }

  private void handleReply(List<Range> page, long sentMillis, @Nullable RangeReply reply) {
    if (reply == null) {
      abort();
      return;
    }
    requestMillis.remove(sentMillis);
    if (reply.getPartsCount() == 0
        && page.stream().mapToLong(Range::byteCount).sum() > CopyServer.PAGE_BYTES / 2) {
      fullPageMillis = context.getMonotonicMillis() - sentMillis;
    }
    long arrivalMillis = context.getMonotonicMillis();
    isRepair = BackgroundBudget.isRepair(reply.getPriority());
    latestCursor = reply.getCursor();
    if (cursor == null) {
      cursor = latestCursor;
    }

    reply.getPartsList().forEach(part -> Region.decode(part.getRegion()));
    List<Runnable> steps = new ArrayList<>();
    Lists.partition(reply.getRecordsList(), TASK_RECORD_COUNT)
        .forEach(records -> steps.add(() -> mergeRecords(records)));
    reply.getOutcomeBlocksList().forEach(block -> steps.add(() -> mergeOutcomes(block)));
    steps.add(
        () -> {
          resizeWindow(sentMillis, arrivalMillis);
          compareParts(page, reply);
        });
    for (Runnable step : steps) {
      if (reply.getSerializedSize() <= CopyServer.SMALL_REPLY_BYTES) {
        runUnlessClosed(step);
      } else {
        context.budget().submitTask(reply.getPriority(), () -> runUnlessClosed(step));
      }
    }
  }

  private void runUnlessClosed(Runnable step) {
    if (!isClosed) {
      step.run();
    }
  }

  private void mergeRecords(List<Record> records) {
    for (Record record : records) {
      if (!context.isDeletedReceipt(record.getKey()) && context.rows().mergeRecord(record)) {
        context.peer().countEvent("records_copied");
      }
    }
  }

  private void mergeOutcomes(ByteString encoded) {
    List<StoredRecord> block = OutcomeBlocks.decodeBlock(encoded);
    int period = block.get(0).getPeriod();
    if (Iterables.any(
        context.replicas().getReplicas(), replica -> period <= replica.getExpiringPeriod())) {
      mergeRecords(Lists.transform(block, StoredRecord::parseRecord));
    } else {
      context
          .peer()
          .environment()
          .counters()
          .add("records_copied", context.rows().mergeOutcomes(block));
    }
  }

  private void resizeWindow(long sentMillis, long arrivalMillis) {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis - sentMillis > SLOW_PAGE_MILLIS) {
      windowPageCount = Math.max(1, windowPageCount / 2);
    } else if (nowMillis - arrivalMillis > MAX_MERGE_WAIT_MILLIS) {
      windowPageCount = Math.max(1, windowPageCount - 1);
    } else {
      windowPageCount = Math.min(MAX_WINDOW_PAGE_COUNT, windowPageCount + 2);
    }
  }

  private void compareParts(List<Range> page, RangeReply reply) {
    boolean hasRows = reply.getRecordsCount() + reply.getOutcomeBlocksCount() > 0;
    if (hasRows && template.getIsRecovery()) {
      // Recoveries share no permits, so only those whose pages are empty get a large window.
      windowPageCount = Math.min(windowPageCount, INITIAL_WINDOW_PAGE_COUNT);
    }

    List<Range> differing = new ArrayList<>();
    for (RangeReply.Part part : reply.getPartsList()) {
      Region region = Region.decode(part.getRegion());
      RowTotals local = context.rows().getTable().sumRegion(region);
      if (local.getDigest() != part.getDigest()) {
        // The source divides a region whose rows this node does not list, which reads at most a
        // leaf.
        long readBytes =
            local.getRowCount() > RecordTable.MAX_LEAF_ROW_COUNT
                ? Math.min(part.getByteCount(), RecordTable.MAX_LEAF_BYTES)
                : part.getByteCount();
        differing.add(new Range(region, readBytes, part.getByteCount() - local.getByteCount()));
      }
    }
    Runnable finish = () -> runUnlessClosed(() -> finishPage(page, differing));
    if (!hasRows) {
      finish.run();
    } else {
      // Waiting for the disk bounds the unsynced data of a large copy.
      context.store().sync(finish);
    }
  }

  private void finishPage(List<Range> page, List<Range> differing) {
    callsByPage.remove(page);
    if (!callsByPage.isEmpty()) {
      pagePermits.release();
    }
    ranges.finishRanges(page, differing);
    requestPages();
  }
}
