package org.quorate.protocol.rpc;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Scheduler;

/**
 * The shards that this peer has found <em>lost</em>: a call got no quorum of replies, and the
 * surviving owners reported that they reach none either. See journal/lost-shards.md.
 */
public final class LostShards {
  /** Exceeds the longest interval between the retransmissions of a call. */
  private static final long VALIDITY_MILLIS = 6_000;

  private static final long LOOKUP_INTERVAL_MILLIS = 8_000;
  private static final int MAX_SHARD_COUNT = 4_096;

  private static final class Loss {
    private final long epoch;
    private long expiryMillis;
    private long nextLookupMillis;

    Loss(long epoch, long nextLookupMillis) {
      this.epoch = epoch;
      this.nextLookupMillis = nextLookupMillis;
    }
  }

  private final Scheduler scheduler;
  private final Map<Long, Loss> lossesByShard = new BoundedMap<>(MAX_SHARD_COUNT);

  LostShards(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether the shard of {@code route} was recently found lost in that route's epoch. */
  public boolean isLost(@Nullable ShardRoute route) {
    Loss loss = route == null || lossesByShard.isEmpty() ? null : findLoss(route);
    return loss != null && scheduler.getMonotonicMillis() < loss.expiryMillis;
  }

  /**
   * Records that the shard of {@code route} is lost, and returns whether a route lookup is due. The
   * survivors search for a later epoch themselves, and fail only if they are cut off.
   */
  boolean recordLoss(ShardRoute route) {
    long nowMillis = scheduler.getMonotonicMillis();
    Loss loss = findLoss(route);
    if (loss == null) {
      loss = new Loss(route.getEpoch(), nowMillis + LOOKUP_INTERVAL_MILLIS / 2);
      lossesByShard.put(route.getShard(), loss);
    }
    loss.expiryMillis = nowMillis + VALIDITY_MILLIS;
    if (nowMillis < loss.nextLookupMillis) {
      return false;
    }
    loss.nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
    return true;
  }

  /** Records that a majority of the owners of {@code shard} has replied. */
  void recordQuorum(long shard) {
    if (!lossesByShard.isEmpty()) {
      lossesByShard.remove(shard);
    }
  }

  private @Nullable Loss findLoss(ShardRoute route) {
    Loss loss = lossesByShard.get(route.getShard());
    return loss != null && loss.epoch == route.getEpoch() ? loss : null;
  }
}
