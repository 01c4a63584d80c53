package org.quorate.node.replica.health;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.dht.PeerDirectory;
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
  /** A node takes shards up to this load, and gives up those beyond it. */
  private static final double MAX_LOAD = 1.2;

  /** The limit rises to the next whole shard if it would otherwise be below this load. */
  private static final double MIN_LIMIT_LOAD = 1.05;

  /** The limit in a network of one or two shards. */
  private static final double SMALL_NETWORK_MAX_LOAD = 1.5;

  /** Several shards of this size make up a node's share. */
  private static final double MIN_SPLIT_NODE_COUNT = 2.5;

  /**
   * Above this count, 4 shards exceed {@link #MAX_LOAD} and 3 are too few. A part of the shards
   * splits then, and their halves fill the difference.
   */
  private static final double EARLY_SPLIT_NODE_COUNT = MAX_LOAD * Shards.OWNER_COUNT / 4;

  private static final double EARLY_SPLIT_FRACTION = 0.25;

  /** If no peer takes the surplus shard, a node offers its next one, at doubling intervals. */
  private static final long FIRST_OFFER_MILLIS = 10_000;

  private static final int MAX_OFFER_DOUBLING_COUNT = 6;

  /** Room is judged by the highest node count of this period, so a flapping peer moves no shard. */
  private static final long PEAK_MILLIS = 300_000;

  /** Several times the interval at which a handoff polls its copies. */
  private static final long RESERVATION_MILLIS = 6_000;

  private static final int MAX_RESERVATION_COUNT = 256;

  private final ShardContext context;
  private final Map<Long, Long> reservedMillisByShard = new BoundedMap<>(MAX_RESERVATION_COUNT);
  private final long ownPosition;
  private final Utilization utilization;
  private Set<Long> ownedShards = ImmutableSet.of();

  /** The deepest shard that this process has owned. */
  private int maxOwnedDepth;

  private long busiestShard;
  private long surplusShard;
  private int offerCount;
  private long offerStartMillis;
  private int peakNodeCount = 1;
  private long peakMillis;

  public Capacity(ShardContext context) {
    this.context = context;
    this.utilization = new Utilization(context.peer().environment().scheduler());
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
    double threshold =
        fraction < EARLY_SPLIT_FRACTION
            ? EARLY_SPLIT_NODE_COUNT
            : MIN_SPLIT_NODE_COUNT * StrictMath.pow(2, fraction);
    return depth < Shards.MAX_GROWTH_DEPTH && nodesPerShard > threshold;
  }

  /**
   * Returns the part of the key space that one of {@code nodeCount} nodes may own. It never rises
   * with {@code nodeCount}.
   *
   * @param maxOwnedDepth the depth of the node's smallest shard, which data or load may have split
   */
  static double computeMaxFraction(int nodeCount, int maxOwnedDepth) {
    double meanFraction = (double) Shards.OWNER_COUNT / Math.max(nodeCount, 1);
    int depth = 0;
    while (isOversized(Shards.ROOT << depth, nodeCount)) {
      depth++;
    }
    if (depth <= 1) {
      return SMALL_NETWORK_MAX_LOAD * meanFraction;
    }
    double shardFraction = Math.scalb(1.0, -Math.max(depth, maxOwnedDepth));
    return Math.max(
        MAX_LOAD * meanFraction,
        Math.ceil(MIN_LIMIT_LOAD * meanFraction / shardFraction) * shardFraction);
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

  /** Returns whether its current shards have recently saturated this node's event loop. */
  public boolean isSaturated() {
    return utilization.isSaturated();
  }

  /** Returns the shard that has had the most requests when this node was last saturated, or 0. */
  public long getBusiestShard() {
    return isSaturated() ? busiestShard : 0;
  }

  /** Chooses the surplus shard, and tells the peers how much room this node has. */
  public void handleTick() {
    long nowMillis = context.getMonotonicMillis();
    Set<Long> shards = listOwnedShards();
    if (!shards.equals(ownedShards)) {
      ownedShards = shards;
      shards.forEach(shard -> maxOwnedDepth = Math.max(maxOwnedDepth, Shards.getDepth(shard)));
      utilization.resetSaturation();
      offerCount = 0;
      offerStartMillis = nowMillis;
    }
    if (utilization.pollSaturation()) {
      busiestShard = findBusiestShard();
    }
    int nodeCount = context.directory().getNodeCount();
    if (nodeCount >= peakNodeCount || nowMillis - peakMillis > PEAK_MILLIS) {
      peakNodeCount = nodeCount;
      peakMillis = nowMillis;
    }
    double fraction = sumFractions(shards);
    if (isExcessive(fraction) || isSaturated()) {
      surplusShard = chooseSurplusShard();
    } else {
      surplusShard = 0;
      offerStartMillis = nowMillis;
    }
    announceLoad(utilization.wasSaturated() ? 1 : fraction);
  }

  private void announceLoad(double fraction) {
    double spare = computeMaxFraction(peakNodeCount, maxOwnedDepth) - fraction;
    float spareFraction = spare <= 0 ? 0 : Math.scalb(1f, Math.min(0, Math.getExponent(spare)));
    context
        .directory()
        .setLoad(new PeerDirectory.Load((float) fraction, spareFraction, utilization.isBusy()));
  }

  private long findBusiestShard() {
    long shard = 0;
    double maxRate = -1;
    for (Replica replica : context.replicas().getReplicas()) {
      double rate =
          replica.getRequestCount()
              / (context.getMonotonicMillis() - replica.getCreatedMillis() + 1.0);
      if (replica.isActive() && rate > maxRate) {
        shard = replica.getShard();
        maxRate = rate;
      }
    }
    return shard;
  }

  /**
   * The most distant shard goes first. The closest owner of a shard cannot give it up, and the
   * busiest shard of a saturated node would saturate its next owner too.
   */
  private long chooseSurplusShard() {
    List<Long> shards = new ArrayList<>(ownedShards);
    for (Replica replica : context.replicas().getReplicas()) {
      if (replica.isActive() && replica.getOwnerIndex() == 0) {
        shards.remove((Long) replica.getShard());
      }
    }
    shards.remove((Long) getBusiestShard());
    shards.sort(Comparator.comparingLong(shard -> -(Shards.computePoint(shard) ^ ownPosition)));
    if (context.getMonotonicMillis() - offerStartMillis
        > FIRST_OFFER_MILLIS << Math.min(offerCount, MAX_OFFER_DOUBLING_COUNT)) {
      offerStartMillis = context.getMonotonicMillis();
      offerCount++;
    }
    return shards.isEmpty() ? 0 : shards.get(offerCount % shards.size());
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
    return fraction > computeMaxFraction(context.directory().getNodeCount(), maxOwnedDepth);
  }

  /** A shard that is about to split counts for nothing, because its children will move. */
  private double getCountedFraction(long shard) {
    // Without the margin, a shard at the threshold would come and go with one flapping peer.
    return isOversized(shard, context.directory().getNodeCount() * 3 / 4)
        ? 0
        : Math.scalb(1.0, -Shards.getDepth(shard));
  }
}
