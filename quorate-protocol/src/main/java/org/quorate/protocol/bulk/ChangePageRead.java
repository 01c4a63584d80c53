package org.quorate.protocol.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.CursorRanges;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.CursorRange;
import org.quorate.protocol.wire.QuorumOrigin;

/**
 * Reads one page of the change feed: one {@link ChangeCall} for each of the first due ranges of a
 * cursor. A commit has locks at a quorum, so each call hears of it or stays below it. See
 * model/Feed.tla.
 */
public final class ChangePageRead {
  private static final int MAX_CALL_COUNT = 512;

  /**
   * Positions without a route are divided by this many bits, so that a lost shard hides no other.
   */
  private static final int GAP_SPLIT_BITS = 4;

  private final ClientSession session;
  private final PeerContext context;
  private final CursorRanges ranges;
  private final long timeoutMillis;
  private final long deadlineMillis;
  private final Consumer<@Nullable ChangePage> callback;
  private final List<ChangeCall> calls = new ArrayList<>();
  private Timer deadline = Timer.NONE;
  private int endedCallCount;
  private int readIndex;

  /** Creates a read whose {@code callback} gets the page, or null if no node answers. */
  public ChangePageRead(
      ClientSession session,
      CursorRanges ranges,
      long timeoutMillis,
      Consumer<@Nullable ChangePage> callback) {
    this.session = session;
    this.context = session.getContext();
    this.ranges = ranges;
    this.timeoutMillis = timeoutMillis;
    this.deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    this.callback = callback;
  }

  /** Learns the network time and the shard map, and then starts the calls. */
  public void start() {
    session.synchronizeClock(
        timeoutMillis,
        isKnown -> {
          if (!isKnown) {
            callback.accept(null);
          } else if (Iterables.all(
              planRequests(), request -> context.routes().findRoute(request.getStart()) != null)) {
            startCalls();
          } else {
            session.fetchAllRoutes(getRemainingMillis() / 4, isFetched -> startCalls());
          }
        });
  }

  private long getRemainingMillis() {
    return Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
  }

  /** Divides the due ranges at the bounds of the known shards. */
  private List<ChangeRequest.Builder> planRequests() {
    NavigableSet<Long> bounds = new TreeSet<>(ImmutableList.of(0L, Shards.POSITION_LIMIT));
    for (ShardRoute route : context.routes().getRoutes()) {
      bounds.add(Shards.getStart(route.getShard()));
      bounds.add(Shards.getEnd(route.getShard()));
    }
    List<ChangeRequest.Builder> requests = new ArrayList<>();
    for (CursorRange range : ranges.listDueRanges()) {
      long start = range.getStart();
      long rangeEnd = ranges.getEnd(start);
      while (start < rangeEnd && requests.size() < MAX_CALL_COUNT) {
        long end = Math.min(rangeEnd, findNextBound(bounds, start));
        requests.add(
            ChangeRequest.newBuilder()
                .setStart(start)
                .setEnd(end)
                .setCursorTimestamp(range.getTimestamp())
                .setCursorOrigin(range.getOrigin()));
        start = end;
      }
    }
    return requests;
  }

  private long findNextBound(NavigableSet<Long> bounds, long position) {
    long end = requireNonNull(bounds.higher(position));
    if (context.routes().findRoute(position) != null) {
      return end;
    }
    long gapSize = end - requireNonNull(bounds.floor(position));
    int depth = Shards.POSITION_BITS - LongMath.log2(gapSize, RoundingMode.FLOOR) + GAP_SPLIT_BITS;
    return Math.min(
        end, Shards.getEnd(Shards.getShardAt(position, Math.min(depth, Shards.MAX_DEPTH))));
  }

  private void startCalls() {
    readIndex = session.getChangeReadIndexes().nextClearBit(0);
    session.getChangeReadIndexes().set(readIndex);
    List<ChangeRequest.Builder> requests = planRequests();
    for (ChangeRequest.Builder request : requests) {
      request
          .setReadIndex(readIndex)
          .setPrefix(ByteString.copyFromUtf8(ranges.getPrefix()))
          .setMarkTimestamp(context.clock().getTimestamp() - ChangeLimits.MARK_AGE_MICROS)
          .setMaxBytes(
              Math.min(
                  ChangeLimits.MAX_PAGE_BYTES / requests.size(), ChangeLimits.MAX_REPLY_BYTES));
      calls.add(new ChangeCall(context, request.build(), this::handleEndOfCall));
    }
    deadline = context.schedule(getRemainingMillis(), this::finishPage);
    calls.forEach(ChangeCall::start);
  }

  private void handleEndOfCall() {
    if (++endedCallCount == calls.size()) {
      finishPage();
    }
  }

  private void finishPage() {
    deadline.cancel();
    session.getChangeReadIndexes().clear(readIndex);
    Set<ChangeEvent> events = new LinkedHashSet<>();
    List<QuorumOrigin> resetOrigins = new ArrayList<>();
    for (ChangeCall call : calls) {
      call.close();
      if (!call.isComplete()) {
        events.add(skipShard(call.getRequest()));
      } else if (call.isReset()) {
        resetOrigins.add(call.getOrigin());
      } else {
        events.addAll(call.mergeEvents());
        ranges.advanceRange(
            call.getRequest().getStart(),
            call.computeEnd(),
            call.getOrigin(),
            call.computeSettledTimestamp());
      }
    }
    // A consumer discards a shard's keys at its reset, so no part of it may count as read.
    for (QuorumOrigin origin : resetOrigins) {
      ranges.resetShard(origin);
      events.add(new ChangeEvent(ChangeEvent.Kind.RESET, Shards.formatPrefix(origin.getShard())));
    }
    if (!Iterables.all(calls, ChangeCall::isComplete)) {
      // A cached route may have split into the unavailable shard and others.
      session.fetchAllRoutes(timeoutMillis / 4, isFetched -> {});
    }
    callback.accept(
        new ChangePage(
            ImmutableList.copyOf(events),
            new ChangeCursor(ranges.encode()),
            !ranges.listDueRanges().isEmpty()));
  }

  /** Ends this poll for the first shard of the unanswered {@code request}. */
  private ChangeEvent skipShard(ChangeRequest request) {
    long start = request.getStart();
    ShardRoute route = context.routes().findRoute(start);
    long shard = route == null ? findEnclosingShard(start, request.getEnd()) : route.getShard();
    ranges.skipRange(start, Math.min(request.getEnd(), Shards.getEnd(shard)));
    return new ChangeEvent(ChangeEvent.Kind.UNAVAILABLE, Shards.formatPrefix(shard));
  }

  private static long findEnclosingShard(long start, long end) {
    long shard = Shards.getShardAt(start, Shards.MAX_DEPTH);
    while (Shards.getEnd(shard) < end) {
      shard >>>= 1;
    }
    return shard;
  }
}
