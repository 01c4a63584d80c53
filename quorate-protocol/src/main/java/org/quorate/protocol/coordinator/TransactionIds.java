package org.quorate.protocol.coordinator;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.routing.ShardRoute;

/** Draws transaction IDs whose decision record is quick to reach. */
final class TransactionIds {
  /** Comparing only a few shards keeps well-connected ones from attracting every decision. */
  private static final int MAX_CANDIDATE_COUNT = 16;

  private static final int MAX_DRAW_COUNT = 1_024;

  /** Usually finds one of 2 known shards among the 8,000 of a network of 40,000 nodes. */
  private static final int MAX_ROUTED_DRAW_COUNT = 16_384;

  private TransactionIds() {}

  /**
   * Returns the best of some random IDs, by the measured latency of their decision shards. With no
   * latencies to compare, it prefers a shard of {@code keys}, which adds no owners to the attempt.
   */
  static TransactionId drawNearbyId(PeerContext context, Collection<String> keys) {
    ShardLatencies latencies = context.requester().getShardLatencies();
    if (latencies.getShardCount() < 2) {
      return drawColocatedId(context, keys);
    }
    int candidateCount = Math.min(2 * (latencies.getShardCount() - 1), MAX_CANDIDATE_COUNT);
    TransactionId best = drawId(context);
    long bestMillis = Long.MAX_VALUE;
    for (int drawCount = 0; drawCount < MAX_DRAW_COUNT && candidateCount > 0; drawCount++) {
      TransactionId id = drawId(context);
      ShardRoute route = findRoute(context, id);
      Long millis = route == null ? null : latencies.getMillis(route.getShard());
      if (millis == null) {
        continue;
      }
      candidateCount--;
      if (millis < bestMillis) {
        best = id;
        bestMillis = millis;
      }
    }
    return best;
  }

  private static TransactionId drawColocatedId(PeerContext context, Collection<String> keys) {
    Set<Long> shards = new HashSet<>();
    for (String key : keys) {
      ShardRoute route =
          context.routes().findRoute(Keys.computePosition(ByteString.copyFromUtf8(key)));
      if (route != null) {
        shards.add(route.getShard());
      }
    }
    return shards.isEmpty()
        ? drawId(context)
        : drawMatchingId(context, route -> shards.contains(route.getShard()), MAX_DRAW_COUNT);
  }

  /** Returns a random ID whose decision shard has a known route, unless none is found soon. */
  static TransactionId drawRoutedId(PeerContext context) {
    return drawMatchingId(context, route -> true, MAX_ROUTED_DRAW_COUNT);
  }

  private static TransactionId drawMatchingId(
      PeerContext context, Predicate<ShardRoute> isMatch, int maxDrawCount) {
    TransactionId id = drawId(context);
    for (int drawCount = 1; drawCount < maxDrawCount; drawCount++) {
      ShardRoute route = findRoute(context, id);
      if (route != null && isMatch.test(route)) {
        break;
      }
      id = drawId(context);
    }
    return id;
  }

  private static @Nullable ShardRoute findRoute(PeerContext context, TransactionId id) {
    ByteString receiptKey = Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
    return context.routes().findRoute(Keys.computePosition(receiptKey));
  }

  /** Returns a random ID in network time. */
  static TransactionId drawId(PeerContext context) {
    return TransactionId.create(context.clock().getIdMillis(), context.environment().random());
  }
}
