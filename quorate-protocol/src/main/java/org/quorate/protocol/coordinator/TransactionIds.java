package org.quorate.protocol.coordinator;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.routing.ShardRoute;

/**
 * Draws transaction IDs whose decision shard is reachable whenever the transaction's records are,
 * as far as this peer can tell.
 */
final class TransactionIds {
  /** Usually finds one of 2 shards among the 8,000 of a network of 40,000 nodes. */
  private static final int MAX_DRAW_COUNT = 16_384;

  /** The depth that {@link #MAX_DRAW_COUNT} draws still reach. */
  private static final int MAX_GUESSED_DEPTH = 13;

  private TransactionIds() {}

  /**
   * Returns an ID in network time whose decision record is in a shard of {@code keys}, so that it
   * adds no owners to the transaction. With no keys, it is in a shard that answered last.
   */
  static TransactionId drawId(PeerContext context, TransactionIdTag tag, Collection<String> keys) {
    Set<Long> shards = keys.isEmpty() ? findLiveShards(context) : findShards(context, keys);
    Set<Integer> depths = ImmutableSet.copyOf(Collections2.transform(shards, Shards::getDepth));
    long nowMillis = context.clock().getIdMillis();
    for (int drawCount = 1; ; drawCount++) {
      TransactionId id = new TransactionId(tag.drawUuid(nowMillis, context.environment().random()));
      long position =
          Keys.computePosition(Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())));
      if (shards.isEmpty()
          || drawCount == MAX_DRAW_COUNT
          || Iterables.any(depths, depth -> shards.contains(Shards.getShardAt(position, depth)))) {
        return id;
      }
    }
  }

  /** A key with no route probably lies in a shard that is little deeper than the known ones. */
  private static Set<Long> findShards(PeerContext context, Collection<String> keys) {
    int guessedDepth = Math.min(context.routes().getMaxDepth() + 2, MAX_GUESSED_DEPTH);
    Set<Long> shards = new HashSet<>();
    for (String key : keys) {
      long position = Keys.computePosition(ByteString.copyFromUtf8(key));
      ShardRoute route = context.routes().findRoute(position);
      shards.add(route == null ? Shards.getShardAt(position, guessedDepth) : route.getShard());
    }
    return shards;
  }

  private static Set<Long> findLiveShards(PeerContext context) {
    return context.requester().getShardLatencies().selectLiveShards();
  }
}
