package org.quorate.node.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.RoleId;

/**
 * Keeps this node's rows of a shard up with one peer's: a full comparison, then the peer's changes
 * since it began, and at last its locks and registers too.
 *
 * <p>Invariant: while {@link #cursor} is set, this node holds every record that the source has not
 * changed since that cursor.
 */
final class SourceCopy {
  private static final long RETRY_MILLIS = 500;
  private static final long DELTA_INTERVAL_MILLIS = 1_500;

  /** A final delta that is incomplete after this long leaves its backlog to a comparison. */
  private static final long MAX_FINAL_DELTA_MILLIS = 2_000;

  /** A new owner lacks every changed row, so a comparison saves it nothing on a short delta. */
  private static final int MIN_LONG_DELTA_PAGE_COUNT = 4;

  private final ShardContext context;
  private final ShardCopy parent;
  private final Peer source;
  private final RoleId sourceReplica;
  private final long shard;
  private @Nullable ChangeCursor cursor;

  /** The cursor of the last finished pull, which precedes every page of the next. */
  private @Nullable ChangeCursor latestCursor;

  /** This node's own cursor from when it requested {@link #cursor}. */
  private ChangeCursor ownCursor = ChangeCursor.getDefaultInstance();

  private Timer timer = Timer.NONE;

  private @Nullable RangePull latestPull;
  private long fullPageMillis = Long.MAX_VALUE;
  private boolean isResponsive;
  private boolean isIdle;
  private int deltaPageCount;

  /**
   * True once a background delta has outlasted its interval. Comparisons then replace those deltas,
   * which repeat the rows that this node gets as an active owner.
   */
  private boolean hasSlowDeltas;

  /** The cursor after the final delta; null before it. */
  private @Nullable ChangeCursor mergedCursor;

  SourceCopy(
      ShardContext context, ShardCopy parent, Peer source, RoleId sourceReplica, long shard) {
    this.context = context;
    this.parent = parent;
    this.source = source;
    this.sourceReplica = sourceReplica;
    this.shard = shard;
  }

  /** Returns whether the source has answered and the full comparison is still under way. */
  boolean isComparing() {
    return isResponsive && cursor == null;
  }

  /** Returns whether this node has the source's rows, and the source has all that it needs. */
  boolean isCaughtUp() {
    return cursor != null && parent.isServedBy(cursor);
  }

  /** Returns whether the source's final state is merged. */
  boolean isMerged() {
    return mergedCursor != null;
  }

  /** Returns the end of the periods whose outcomes that final state lacks, or 0. */
  int getMissingEndPeriod() {
    return mergedCursor == null ? 0 : mergedCursor.getMissing().getEndPeriod();
  }

  /** Looks for a source that does not answer at its address, or whose final delta is pending. */
  void lookUpIfSilent() {
    if (cursor == null ? !isResponsive : parent.isJoining() && !isMerged()) {
      context.lookUpAddress(source);
    }
  }

  /** Starts with an empty region, to find out whether the source serves the shard. */
  void start() {
    latestCursor = null;
    cursor = null;
    isResponsive = false;
    ownCursor = renewOwnCursor();
    probeSource(pull -> continueCopy());
  }

  private void probeSource(Consumer<RangePull> onSuccess) {
    pullRanges(
        new PendingRanges(ImmutableList.of(Region.coverShard(shard).withPeriods(0, 0))), onSuccess);
  }

  void close() {
    timer.cancel();
  }

  /**
   * Returns how long this source would take for a page now; the maximum value if busy or unknown.
   */
  long getIdlePageMillis() {
    return isIdle && isComparing() ? fullPageMillis : Long.MAX_VALUE;
  }

  /** Leaves this source's pages to the others if one of them is more than {@code maxMillis} old. */
  void abortIfSlow(long maxMillis) {
    if (latestPull != null && latestPull.getWaitMillis() > maxMillis) {
      latestPull.abort();
      fullPageMillis = Long.MAX_VALUE;
    }
  }

  /** Takes the next step now if this copy is waiting. */
  void wakeUp() {
    if (isIdle) {
      timer.cancel();
      continueCopy();
    }
  }

  private void continueCopy() {
    isIdle = false;
    isResponsive = true;
    if (cursor != null) {
      boolean isFinal = parent.getHandoff() != null;
      // A background delta is given up as soon as the final one is possible.
      isIdle = !isFinal;
      if (!isFinal && hasSlowDeltas) {
        // Without an earlier cursor, the comparison starts with a current one.
        latestCursor = null;
        ownCursor = renewOwnCursor();
        compareAll();
        return;
      }
      long startMillis = context.getMonotonicMillis();
      deltaPageCount = 0;
      pullDelta(
          cursor,
          reply -> {
            parent.mergeDelta(reply);
            long elapsedMillis = context.getMonotonicMillis() - startMillis;
            boolean isLong = ++deltaPageCount >= MIN_LONG_DELTA_PAGE_COUNT || parent.isCoOwner();
            if (isFinal
                && isLong
                && reply.hasNextStart()
                && elapsedMillis > MAX_FINAL_DELTA_MILLIS) {
              skipBacklog(reply.getCursor());
            } else if (!isFinal
                && elapsedMillis > DELTA_INTERVAL_MILLIS
                && parent.isActiveOwner()) {
              hasSlowDeltas = true;
              if (reply.hasNextStart()) {
                timer.cancel();
                continueCopy();
              }
            }
          },
          next -> finishDelta(next, isFinal));
      return;
    }
    PendingRanges firstCopy = parent.getFirstCopy();
    if (firstCopy != null && !parent.isServedBy(requireNonNull(latestCursor))) {
      retryLater();
    } else if (firstCopy != null && firstCopy.hasQueuedRange()) {
      pullRanges(firstCopy, pull -> continueCopy());
    } else if (firstCopy != null) {
      isIdle = true;
      timer = context.peer().schedule(DELTA_INTERVAL_MILLIS, this::probeIdleSource);
    } else {
      compareAll();
    }
  }

  /** A source that has failed while it waits would hold the next free range for a whole timeout. */
  private void probeIdleSource() {
    isIdle = false;
    probeSource(pull -> continueCopy());
  }

  private void pullDelta(
      ChangeCursor since, Consumer<DeltaReply> onPage, Consumer<ChangeCursor> onSuccess) {
    DeltaRequest.Builder request =
        DeltaRequest.newBuilder()
            .setRole(sourceReplica)
            .setShard(shard)
            .setCursor(since)
            .setStart(Shards.getStart(shard));
    Handoff handoff = parent.getHandoff();
    if (handoff != null) {
      request.setHandoff(handoff);
    }
    if (parent.isCoOwner()) {
      DeltaPages.listHeldRows(context.rows(), ownCursor, request);
    }
    ChangeCursor nextOwnCursor = renewOwnCursor();
    timer =
        new DeltaPull(
                context,
                source,
                onPage,
                next -> {
                  if (next == null) {
                    retryLater();
                  } else {
                    ownCursor = nextOwnCursor;
                    onSuccess.accept(next);
                  }
                })
            .start(request);
  }

  private ChangeCursor renewOwnCursor() {
    return parent.isCoOwner() ? context.rows().getChangeLog().renewCursor() : ownCursor;
  }

  /**
   * Restarts the final delta at {@code recentCursor}, and then compares the records. A delta
   * repeats every changed row, whereas a comparison moves only those that this node lacks. It comes
   * last, so that a lock that ends meanwhile arrives as its result.
   */
  private void skipBacklog(ChangeCursor recentCursor) {
    timer.cancel();
    context.peer().countEvent("delta_backlogs_skipped");
    ownCursor = renewOwnCursor();
    pullDelta(
        recentCursor,
        parent::mergeDelta,
        next -> pullRanges(parent.createRanges(), pull -> finishIfSourceIsUnchanged(next)));
  }

  /** A source that has restarted or lost rows since {@code deltaCursor} may have omitted some. */
  private void finishIfSourceIsUnchanged(ChangeCursor deltaCursor) {
    probeSource(
        pull -> {
          ChangeCursor current = pull.getLatestCursor();
          if (current.getLogId() == deltaCursor.getLogId()
              && current.getMissing().equals(deltaCursor.getMissing())) {
            finishDelta(deltaCursor, /* isFinal= */ true);
          } else {
            retryLater();
          }
        });
  }

  private void compareAll() {
    long startMillis = context.getMonotonicMillis();
    pullRanges(
        parent.createRanges(),
        pull -> {
          cursor = pull.getCursor();
          // The backlog of a new owner's long comparison then moves during the election.
          boolean hasBacklog =
              !parent.isCoOwner()
                  && context.getMonotonicMillis() - startMillis > DELTA_INTERVAL_MILLIS;
          waitForNextDelta(/* isDue= */ hasBacklog || parent.getHandoff() != null);
          parent.handleProgress();
        });
  }

  private void pullRanges(PendingRanges ranges, Consumer<RangePull> onSuccess) {
    RangePull pull =
        new RangePull(
            context,
            source,
            RangeRequest.newBuilder()
                .setRole(sourceReplica)
                .setTrackChanges(true)
                .setIsBackfill(parent.isBackfill()),
            ranges,
            parent.getPagePermits());
    if (latestCursor != null) {
      pull.setCursor(latestCursor);
    }

    timer = pull::close;
    latestPull = pull;
    pull.start(
        isFinished -> {
          if (pull.getFullPageMillis() < Long.MAX_VALUE) {
            fullPageMillis = pull.getFullPageMillis();
          }
          if (isFinished) {
            latestCursor = pull.getLatestCursor();
            onSuccess.accept(pull);
          } else {
            retryLater();
          }
        });
  }

  private void retryLater() {
    isIdle = false;
    cursor = null;
    isResponsive = false;
    timer = context.peer().schedule(RETRY_MILLIS, this::start);
    parent.handleProgress();
  }

  private void waitForNextDelta(boolean isDue) {
    isIdle = true;
    timer = context.peer().schedule(isDue ? 0 : DELTA_INTERVAL_MILLIS, this::continueCopy);
  }

  private void finishDelta(ChangeCursor nextCursor, boolean isFinal) {
    cursor = nextCursor;
    // A source that lacks outcomes refuses a delta once it has them, which restarts this copy.
    if (!isFinal || nextCursor.hasMissing()) {
      waitForNextDelta(/* isDue= */ false);
    }
    if (isFinal) {
      mergedCursor = nextCursor;
      parent.handleProgress();
    }
  }
}
