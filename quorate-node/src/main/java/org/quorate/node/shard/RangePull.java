package org.quorate.node.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.PendingRanges.Range;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RoleId;

/**
 * Merges the committed records that one peer has, and this node lacks, in some regions. It descends
 * into the regions whose digests differ, so its cost follows the differences.
 *
 * <p>One page is always in flight. Each further one takes a permit that the node's pulls share.
 */
final class RangePull {

  private static final int INITIAL_WINDOW_PAGE_COUNT = 4;
  private static final int MAX_WINDOW_PAGE_COUNT = 16;

  /** A page that is merged later than this halves the window, which keeps the queues short. */
  private static final long SLOW_PAGE_MILLIS = 5_000;

  private final ShardContext context;
  private final Peer source;
  private final RoleId sourceRole;
  private final PendingRanges ranges;
  private final Semaphore pagePermits;
  private final boolean tracksChanges;
  private final Map<List<Range>, Timer> callsByPage = new LinkedHashMap<>();
  private Consumer<Boolean> callback = isFinished -> {};

  private boolean isRecovery;
  private int windowPageCount = INITIAL_WINDOW_PAGE_COUNT;

  private @Nullable ChangeCursor cursor;
  private @Nullable ChangeCursor latestCursor;
  private boolean isClosed;

  /** Creates a pull of [{@code start}, {@code end}) with one page in flight. */
  RangePull(
      ShardContext context,
      Peer source,
      RoleId sourceRole,
      long start,
      long end,
      boolean tracksChanges) {
    this(
        context,
        source,
        sourceRole,
        new PendingRanges(
            ImmutableList.of(new Region(Region.RECORD_PERIOD, Region.PERIOD_LIMIT, start, end))),
        new Semaphore(0),
        tracksChanges);
  }

  /** Creates a pull that takes from {@code ranges}, which must have a queued range. */
  RangePull(
      ShardContext context,
      Peer source,
      RoleId sourceRole,
      PendingRanges ranges,
      Semaphore pagePermits,
      boolean tracksChanges) {
    this.context = context;
    this.source = source;
    this.sourceRole = sourceRole;
    this.ranges = ranges;
    this.pagePermits = pagePermits;
    this.tracksChanges = tracksChanges;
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

  /** Lets the source answer from a role in any phase. */
  void setRecovery() {
    isRecovery = true;
  }

  /** Returns the source's cursor from before it sent anything of a finished pull. */
  ChangeCursor getCursor() {
    return requireNonNull(cursor);
  }

  /** Returns the cursor in the last reply of a finished pull. */
  ChangeCursor getLatestCursor() {
    return requireNonNull(latestCursor);
  }

  void close() {
    isClosed = true;
    callsByPage.values().forEach(Timer::cancel);
    pagePermits.release(Math.max(0, callsByPage.size() - 1));
    callsByPage.clear();
  }

  private void requestPages() {
    // The cursor must precede every page, so the page that fetches it is requested alone.
    int maxPageCount =
        cursor == null ? 1 : context.peer().environment().load().scaleBudget(windowPageCount);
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
    if (totals.getRowCount() <= (range.byteCount() == 0 ? 0 : RecordTable.MAX_LEAF_ROW_COUNT)
        && totals.getByteCount() <= CopyServer.PAGE_BYTES) {
      table.scanRegion(range.region(), row -> probe.addRowDigests(row.computeDigest()));
      probe.setListsRows(true);
    }
    return probe.build();
  }

  private void requestPage(List<Range> page) {
    RangeRequest.Builder request =
        RangeRequest.newBuilder()
            .setRole(sourceRole)
            .setIsRecovery(isRecovery)
            .addAllProbes(ImmutableList.copyOf(Lists.transform(page, this::createProbe)))
            .setTrackChanges(tracksChanges);
    long sentMillis = context.getMonotonicMillis();
    callsByPage.put(
        page,
        PageCall.requestRange(
            context, source, request, reply -> handleReply(page, sentMillis, reply)));
  }

  private void handleReply(List<Range> page, long sentMillis, @Nullable RangeReply reply) {
    if (reply == null) {
      List<Range> takenRanges = ImmutableList.copyOf(Iterables.concat(callsByPage.keySet()));
      close();
      ranges.finishRanges(takenRanges, takenRanges);
      callback.accept(false);
      return;
    }
    latestCursor = reply.getCursor();
    if (cursor == null) {
      cursor = latestCursor;
    }

    reply.getPartsList().forEach(part -> Region.decode(part.getRegion()));
    if (reply.getSerializedSize() <= CopyServer.SMALL_REPLY_BYTES) {
      mergePage(page, sentMillis, reply);
    } else {
      context.budget().submitTask(reply.getPriority(), () -> mergePage(page, sentMillis, reply));
    }
  }

  private void mergePage(List<Range> page, long sentMillis, RangeReply reply) {
    if (isClosed) {
      return;
    }
    windowPageCount =
        context.getMonotonicMillis() - sentMillis > SLOW_PAGE_MILLIS
            ? Math.max(1, windowPageCount / 2)
            : Math.min(MAX_WINDOW_PAGE_COUNT, windowPageCount + 2);
    int mergedCount = 0;
    for (Record record : reply.getRecordsList()) {
      if (!context.isDeletedReceipt(record.getKey()) && context.rows().mergeRecord(record)) {
        mergedCount++;
      }
    }
    context.peer().environment().counters().add("records_copied", mergedCount);
    List<Range> differing = new ArrayList<>();
    for (RangeReply.Part part : reply.getPartsList()) {
      Region region = Region.decode(part.getRegion());
      if (context.rows().getTable().sumRegion(region).getDigest() != part.getDigest()) {
        differing.add(new Range(region, part.getByteCount()));
      }
    }
    Runnable finish = () -> finishPage(page, differing);
    if (mergedCount == 0) {
      finish.run();
    } else {
      // Waiting for the disk bounds the unsynced data of a large copy.
      context.store().sync(finish);
    }
  }

  private void finishPage(List<Range> page, List<Range> differing) {
    if (isClosed) {
      return;
    }
    callsByPage.remove(page);
    if (!callsByPage.isEmpty()) {
      pagePermits.release();
    }
    ranges.finishRanges(page, differing);
    requestPages();
  }
}
