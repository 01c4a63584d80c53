package org.quorate.protocol.transaction.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.QuorumOrigin;

/**
 * Raises the read marks of all keys to one timestamp. Every lock that is granted afterwards, and
 * every snapshot that starts afterwards, follows it, so an append at that timestamp need not wait
 * for earlier ones. See journal/append-floor.md.
 *
 * <p>It needs every owner: after a mere quorum, an earlier append could still complete its locks
 * behind a read lock that was taken later. The owners of a fork do not count (R7).
 */
final class FloorRound {
  private static final int TIMEOUT_ROUND_TRIP_COUNT = 4;

  private final PeerContext context;
  private final long timestamp;
  private final Consumer<Boolean> callback;
  private final List<Timer> calls = new ArrayList<>();

  /** The configuration of each range's replies. */
  private final Map<Long, QuorumOrigin> originsByRange = new LinkedHashMap<>();

  private int replyCount;

  /** Creates a round whose {@code callback} gets whether every owner has raised its marks. */
  FloorRound(PeerContext context, long timestamp, Consumer<Boolean> callback) {
    this.context = context;
    this.timestamp = timestamp;
    this.callback = callback;
  }

  /** Returns an upper bound of the number of shards, as far as the cached routes show it. */
  static long estimateShardCount(PeerContext context) {
    return 1L << context.routes().getMaxDepth();
  }

  /** Sends the requests. If routes are missing, it looks them up and fails at once. */
  void start() {
    Map<Long, ShardRoute> routesByRange = new LinkedHashMap<>();
    boolean hasAllRoutes = true;
    long position = 0;
    while (position < Shards.POSITION_LIMIT) {
      ShardRoute route = context.routes().findRoute(position);
      if (route == null) {
        hasAllRoutes = false;
        context.resolver().resolveRoute(position, /* knownEpoch= */ 0, () -> {});
        position = Shards.getEnd(Shards.getShardAt(position, context.routes().getMaxDepth()));
      } else {
        // The route of a shard that has split stands only for the rest of its positions.
        int alignedDepth = Math.max(Shards.POSITION_BITS - Long.numberOfTrailingZeros(position), 0);
        long range =
            Shards.getShardAt(position, Math.max(Shards.getDepth(route.getShard()), alignedDepth));
        routesByRange.put(range, route);
        position = Shards.getEnd(range);
      }
    }
    if (hasAllRoutes) {
      context.countEvent("floor_rounds");
      routesByRange.forEach(this::sendRequests);
    } else {
      callback.accept(false);
    }
  }

  /** Ends the round without a callback. */
  void cancel() {
    calls.forEach(Timer::cancel);
  }

  private void sendRequests(long range, ShardRoute route) {
    PinRequest request =
        PinRequest.newBuilder()
            .setStep(PinRequest.Step.FLOOR)
            .setRange(range)
            .setEpoch(route.getEpoch())
            .setTimestamp(timestamp)
            .build();
    originsByRange.put(range, route.getId().toOrigin());
    for (Peer owner : route.owners()) {
      calls.add(
          context
              .requester()
              .call(
                  owner,
                  route.getId().addressRequest(Message.newBuilder().setPinRequest(request)),
                  TIMEOUT_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis(),
                  reply -> handleReply(request, reply)));
    }
  }

  private void handleReply(PinRequest request, @Nullable Message reply) {
    if (reply != null && reply.hasPinReply()) {
      if (++replyCount == calls.size()) {
        finishRound();
      }
      return;
    }
    cancel();
    if (reply == null
        || !Iterables.any(reply.getRouteUpdate().getRoutesList(), context.routes()::addRoute)) {
      // The owner may have been replaced, or have named the route of a fork.
      lookUpRanges(origin -> origin.equals(originsByRange.get(request.getRange())));
    }
    callback.accept(false);
  }

  /** Fails if a cached route contradicts the origin of some range, and looks up that range. */
  private void finishRound() {
    boolean isReplaced = Iterables.any(originsByRange.values(), context.routes()::isReplaced);
    lookUpRanges(context.routes()::isReplaced);
    callback.accept(!isReplaced);
  }

  private void lookUpRanges(Predicate<QuorumOrigin> isStale) {
    Maps.filterValues(originsByRange, isStale::test)
        .forEach(
            (range, origin) ->
                context
                    .resolver()
                    .resolveRoute(Shards.getStart(range), origin.getEpoch(), () -> {}));
  }
}
