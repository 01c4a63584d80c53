package org.quorate.protocol.transaction;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.TransactionIdTag.TimeSource;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.ShardLatencies;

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
   * Returns an ID in network time whose decision record is in the nearest shard of {@code keys}, so
   * that it adds no owners to the transaction. With no keys, it is in a shard that answered last.
   * If no node has told the time yet, the ID is marked as dated by the local clock.
   */
  static TransactionId drawId(PeerContext context, TransactionIdTag tag, Collection<String> keys) {
    Set<Long> shards = keys.isEmpty() ? findLiveShards(context) : findShards(context, keys);
    return drawIdInShards(
        context,
        tag,
        shards,
        context.clock().getIdMillis(),
        context.clock().getSampledPeers().isEmpty() ? TimeSource.LOCAL : TimeSource.NETWORK);
  }

  /**
   * Returns a delegate's ID. It has the time of {@code memberId}, so both expire together (R10).
   */
  static TransactionId drawDelegateId(
      PeerContext context, TransactionIdTag tag, TransactionId memberId) {
    ByteString receiptKey = Keys.getReceiptKey(ByteString.copyFrom(memberId.toByteArray()));
    long position = Keys.computePosition(receiptKey);
    // The cached route of the position may be missing, or that of a shard which has split.
    int depth = Math.min(context.routes().getMaxDepth(), MAX_GUESSED_DEPTH);
    return drawIdInShards(
        context,
        tag,
        ImmutableSet.of(Shards.getShardAt(position, depth)),
        memberId.getCreationMillis(),
        TransactionIdTag.getTimeSource(memberId.uuid()));
  }

  private static TransactionId drawIdInShards(
      PeerContext context,
      TransactionIdTag tag,
      Set<Long> shards,
      long epochMillis,
      TimeSource timeSource) {
    Set<Integer> depths = ImmutableSet.copyOf(Collections2.transform(shards, Shards::getDepth));
    for (int drawCount = 1; ; drawCount++) {
      TransactionId id =
          new TransactionId(tag.drawUuid(epochMillis, timeSource, context.environment().random()));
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
    long meanMillis = context.requester().getRoundTrip().getMeanMillis();
    ShardLatencies latencies = context.requester().getShardLatencies();
    Map<Long, Long> millisByShard = new HashMap<>();
    for (String key : keys) {
      long position = context.routes().computePosition(ByteString.copyFromUtf8(key));
      ShardRoute route = context.routes().findRoute(position);
      if (route == null) {
        millisByShard.put(Shards.getShardAt(position, guessedDepth), Long.MAX_VALUE);
      } else {
        millisByShard.put(
            route.getShard(),
            context.isWideArea() ? latencies.estimateQuorumMillis(route.owners(), meanMillis) : 0);
      }
    }
    long minMillis = Collections.min(millisByShard.values());
    return ImmutableSet.copyOf(
        Maps.filterValues(millisByShard, millis -> millis == minMillis).keySet());
  }

  private static Set<Long> findLiveShards(PeerContext context) {
    return context.requester().getShardLatencies().selectLiveShards();
  }
}
