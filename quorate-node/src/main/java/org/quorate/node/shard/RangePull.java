package org.quorate.node.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.PendingRanges.Range;
import org.quorate.node.state.BucketDigests;
import org.quorate.node.state.BucketDigests.Buckets;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RoleId;

/**
 * Merges the committed records that one peer has, and this node lacks, in ranges of positions.
 *
 * <p>One page is always in flight. Each further one takes a permit that the node's pulls share.
 */
final class RangePull {
  static final long TIMEOUT_MILLIS = 15_000;

  private static final int PAGE_ROW_COUNT = 4_096;
  private static final int MAX_SCANNED_BYTES = 4 << 20;

  /** A pull that no handoff waits for takes small pages, and pauses after each that is equal. */
  private static final int BACKGROUND_BUCKET_COUNT = 96;

  private static final long BACKGROUND_PAUSE_MILLIS = 2_000;
  private static final int INITIAL_WINDOW_PAGE_COUNT = 4;
  private static final int MAX_WINDOW_PAGE_COUNT = 16;

  /** A page that takes longer than this halves the window, so that none reaches its timeout. */
  private static final long SLOW_PAGE_MILLIS = TIMEOUT_MILLIS / 3;

  private final ShardContext context;
  private final Peer source;
  private final RoleId sourceRole;
  private final PendingRanges ranges;
  private final Semaphore pagePermits;
  private final boolean tracksChanges;
  private final Map<Range, Timer> callsByRange = new LinkedHashMap<>();
  private Consumer<Boolean> callback = isFinished -> {};
  private long timeoutMillis = TIMEOUT_MILLIS;
  private boolean hasTimedOut;
  private boolean isRecovery;
  private int windowPageCount = INITIAL_WINDOW_PAGE_COUNT;
  private int bucketShift = Buckets.MAX_SHIFT;
  private long comparedBucketCount;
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
        new PendingRanges(start, end),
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

  void setTimeout(long pageTimeoutMillis) {
    timeoutMillis = pageTimeoutMillis;
  }

  /** Returns whether the pull has failed for lack of a reply, not by a refusal. */
  boolean hasTimedOut() {
    return hasTimedOut;
  }

  long getComparedBucketCount() {
    return comparedBucketCount;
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
    callsByRange.values().forEach(Timer::cancel);
    pagePermits.release(Math.max(0, callsByRange.size() - 1));
    callsByRange.clear();
  }

  private void requestPages() {
    // The cursor must precede every page, so the page that fetches it is requested alone.
    int maxPageCount = cursor == null ? 1 : windowPageCount;
    for (Range page = ranges.peekPage();
        page != null
            && callsByRange.size() < maxPageCount
            && (callsByRange.isEmpty() || pagePermits.tryAcquire());
        page = ranges.peekPage()) {
      requestPage(page);
    }
    if (callsByRange.isEmpty()) {
      callback.accept(true);
    }
  }

  private void requestPage(Range page) {
    BucketDigests localDigests = context.rows().getDigests();
    // All pages of a pull use one shift, so that they share cached digests with other pulls.
    if (bucketShift == Buckets.MAX_SHIFT) {
      bucketShift = localDigests.chooseShift(page.start(), page.end());
    }
    int maxBucketCount = tracksChanges ? CopyServer.MAX_BUCKET_COUNT : BACKGROUND_BUCKET_COUNT;
    Buckets buckets = new Buckets(page.start(), page.end(), bucketShift).limitCount(maxBucketCount);
    DigestCollector collector = new DigestCollector((int) buckets.countBuckets());
    Range range = ranges.takeUntil(localDigests.visitBuckets(buckets, collector));
    int bucketCount = (int) new Buckets(range.start(), range.end(), bucketShift).countBuckets();
    comparedBucketCount += bucketCount;
    RangeRequest.Builder request =
        RangeRequest.newBuilder()
            .setRole(sourceRole)
            .setStart(range.start())
            .setEnd(range.end())
            .setBucketShift(bucketShift)
            .addAllDigests(Longs.asList(collector.digests).subList(0, bucketCount))
            .setIsRecovery(isRecovery)
            .setTrackChanges(tracksChanges);
    long sentMillis = context.getMonotonicMillis();
    callsByRange.put(
        range,
        context.call(
            source,
            Message.newBuilder().setRangeRequest(request),
            timeoutMillis,
            reply -> handleReply(range, sentMillis, reply)));
  }

  private void handleReply(Range range, long sentMillis, @Nullable Message message) {
    RangeReply reply = message == null ? null : message.getRangeReply();
    if (reply == null
        || reply.getRefused()
        || reply.getCoveredEnd() > range.end()
        || (reply.getCoveredEnd() <= range.start() && range.start() < range.end())) {
      hasTimedOut = reply == null;
      List<Range> takenRanges = new ArrayList<>(callsByRange.keySet());
      close();
      ranges.returnRanges(takenRanges);
      callback.accept(false);
      return;
    }
    latestCursor = reply.getCursor();
    if (cursor == null) {
      cursor = latestCursor;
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
    long coveredEnd = reply.getCoveredEnd();
    boolean isReplySmall = reply.getSerializedSize() < CopyServer.PAGE_BYTES / 3;
    Runnable finish = () -> finishPage(range, coveredEnd, isReplySmall);
    if (mergedCount == 0 && !tracksChanges && ranges.hasQueuedRange()) {
      callsByRange.put(range, context.peer().schedule(BACKGROUND_PAUSE_MILLIS, finish));
    } else if (mergedCount == 0) {
      finish.run();
    } else {
      // Waiting for the disk bounds the unsynced data of a large copy.
      context.store().sync(finish);
    }
  }

  private void finishPage(Range range, long coveredEnd, boolean isReplySmall) {
    if (isClosed) {
      return;
    }
    callsByRange.remove(range);
    if (!callsByRange.isEmpty()) {
      pagePermits.release();
    }
    ranges.finishRange(range, coveredEnd, isReplySmall);
    requestPages();
  }

  /** Collects this node's digests of one page. */
  private static final class DigestCollector implements BucketDigests.Visitor {
    private final long[] digests;
    private long scannedBytes;

    DigestCollector(int bucketCount) {
      digests = new long[bucketCount];
    }

    @Override
    public boolean visitCachedDigest(int index, long digest) {
      digests[index] = digest;
      return false;
    }

    @Override
    public void visitRecords(int index, long digest, List<StoredRecord> records) {
      digests[index] = digest;
      records.forEach(record -> scannedBytes += record.getByteCount());
    }

    @Override
    public boolean isFull(int scannedRowCount, int pendingBytes) {
      return scannedRowCount >= PAGE_ROW_COUNT || scannedBytes + pendingBytes > MAX_SCANNED_BYTES;
    }
  }
}
