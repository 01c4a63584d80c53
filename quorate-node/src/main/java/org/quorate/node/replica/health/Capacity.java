package org.quorate.node.replica.health;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.StageRequest;

/**
 * Relates shards and their owners to the size of the network. A <em>load</em> is a part of the key
 * space as a multiple of what the mean node owns.
 */
public final class Capacity {
  /** A node takes a shard up to this load. */
  private static final double MAX_ACCEPTED_LOAD = 1.44;

  /** Above this load, a node gives up its most distant shard if another node can take it. */
  private static final double MAX_KEPT_LOAD = 1.5;

  /** Shards this small fit into the room that is left below {@link #MAX_ACCEPTED_LOAD}. */
  private static final double MIN_SPLIT_NODE_COUNT = 2.5;

  /** Room is judged by the highest node count of this period, so a flapping peer moves no shard. */
  private static final long PEAK_MILLIS = 300_000;

  /** Several times the interval at which a handoff polls its copies. */
  private static final long RESERVATION_MILLIS = 6_000;

  private static final int MAX_RESERVATION_COUNT = 256;

  private final ShardContext context;
  private final Map<Long, Long> reservedMillisByShard = new BoundedMap<>(MAX_RESERVATION_COUNT);
  private final long ownPosition;
  private long surplusShard;
  private int peakNodeCount = 1;
  private long peakMillis;

  public Capacity(ShardContext context) {
    this.context = context;
    this.ownPosition = context.replicas().getSelf().computePosition();
  }

  /**
   * Returns whether {@code shard} is too large for a network of {@code nodeCount} nodes. Local
   * density plays no part, because churn makes every prefix dense at some time and shards never
   * merge. The threshold varies by shard over a factor of 2, so the shard count grows smoothly.
   */
  public static boolean isOversized(long shard, int nodeCount) {
    int depth = Shards.getDepth(shard);
    double nodesPerShard = Math.scalb((double) nodeCount, -depth);
    if (depth <= 1) {
      return nodesPerShard > Shards.OWNER_COUNT;
    }
    // Reversing the prefix spreads the shards that split first evenly over the key space.
    double fraction = Math.scalb((double) (Long.reverse(shard) >>> 1), 1 - Long.SIZE);
    return nodesPerShard > MIN_SPLIT_NODE_COUNT * StrictMath.pow(2, fraction);
  }

  /** Returns whether {@code peer} has room for {@code shard}. */
  public boolean hasRoom(PeerInfo peer, long shard) {
    return getCountedFraction(shard) <= peer.getSpareFraction();
  }

  /** Counts a staged shard, and returns false if it expects room that concurrent moves took. */
  public boolean reserveRoom(StageRequest request) {
    if (context.replicas().findReplica(Configurations.getRoleId(request.getSource())) != null) {
      return true;
    }
    long nowMillis = context.getMonotonicMillis();
    reservedMillisByShard.values().removeIf(millis -> nowMillis - millis > RESERVATION_MILLIS);
    Set<Long> shards = listOwnedShards();
    shards.addAll(reservedMillisByShard.keySet());
    if (shards.add(request.getShard())
        && request.getExpectsRoom()
        && getCountedFraction(request.getShard()) > 0
        && isExcessive(sumFractions(shards))) {
      return false;
    }
    reservedMillisByShard.put(request.getShard(), nowMillis);
    return true;
  }

  /** Returns the shard that this node would give up, or 0. */
  public long getSurplusShard() {
    return surplusShard;
  }

  /**
   * Returns the size of the largest shard that this node has room for, and chooses the surplus
   * shard.
   */
  public float measureSpareFraction() {
    Set<Long> shards = listOwnedShards();
    double fraction = sumFractions(shards);
    int nodeCount = Math.max(context.directory().getNodeCount(), 1);
    if (nodeCount >= peakNodeCount || context.getMonotonicMillis() - peakMillis > PEAK_MILLIS) {
      peakNodeCount = nodeCount;
      peakMillis = context.getMonotonicMillis();
    }
    surplusShard =
        !isExcessive(fraction)
            ? 0
            : Collections.max(
                shards,
                Comparator.comparingLong(shard -> Shards.computePoint(shard) ^ ownPosition));
    double spare = MAX_ACCEPTED_LOAD * Shards.OWNER_COUNT / peakNodeCount - fraction;
    return spare <= 0 ? 0 : Math.scalb(1f, Math.min(0, Math.getExponent(spare)));
  }

  private Set<Long> listOwnedShards() {
    Set<Long> shards = new HashSet<>();
    for (Replica replica : context.replicas().getReplicas()) {
      if (!replica.getStored().hasSuccessors() && getCountedFraction(replica.getShard()) > 0) {
        shards.add(replica.getShard());
      }
    }
    return shards;
  }

  private double sumFractions(Set<Long> shards) {
    double fraction = 0;
    for (long shard : shards) {
      fraction += getCountedFraction(shard);
    }
    return fraction;
  }

  private boolean isExcessive(double fraction) {
    return fraction * context.directory().getNodeCount() / Shards.OWNER_COUNT > MAX_KEPT_LOAD;
  }

  /** A shard that is about to split counts for nothing, because its children will move. */
  private double getCountedFraction(long shard) {
    // Without the margin, a shard at the threshold would come and go with one flapping peer.
    return isOversized(shard, context.directory().getNodeCount() * 3 / 4)
        ? 0
        : Math.scalb(1.0, -Shards.getDepth(shard));
  }
}
