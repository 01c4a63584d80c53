package org.quorate.node.replica;

import java.util.EnumSet;
import java.util.Set;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.runtime.Scheduler;

/** Whether this node is willing and able to own shards. */
public final class Availability {
  private static final long MAX_SYNC_DELAY_MILLIS = 4_000;

  /** A disk that has stalled recovers only once no sync takes this long. */
  private static final long SLOW_SYNC_MILLIS = 1_000;

  private static final long RECOVERY_MILLIS = 3_000;

  /** A node takes new shards only after its disk has kept up for this long. */
  private static final long PROBATION_MILLIS = 20_000;

  /** Without this delay, a node that has just freed space would get the same shard back at once. */
  private static final long DISK_LIMIT_COOLDOWN_MILLIS = 600_000;

  private final NodeStore store;
  private final Scheduler scheduler;
  private long cooldownEndMillis = Long.MIN_VALUE;
  private long slowSyncMillis = Long.MIN_VALUE / 2;
  private long declinedMillis = Long.MIN_VALUE / 2;
  private final Set<DrainMode> drainModes = EnumSet.noneOf(DrainMode.class);
  private long drainStartMillis;
  private boolean isUnreachable;
  private boolean hasShrunkShard;

  /** Creates the state of a node that is willing. */
  public Availability(NodeStore store, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /** Asks to be replaced. */
  public void requestDrain(DrainMode mode) {
    drainModes.add(mode);
    drainStartMillis = scheduler.getMonotonicMillis();
  }

  /** Stops offering to own more shards for a while, because one did not fit the disk limit. */
  public void declineShards() {
    declinedMillis = scheduler.getMonotonicMillis();
  }

  public boolean isQuitting() {
    return drainModes.size() == 1 && drainModes.contains(DrainMode.QUIT);
  }

  public long getDrainingMillis() {
    return scheduler.getMonotonicMillis() - drainStartMillis;
  }

  /** Asks to be replaced while only the peers that this node contacts can reach it. */
  public void setUnreachable(boolean value) {
    isUnreachable = value;
  }

  /** While {@code value}, a {@link DrainMode#LEAVE} has no effect. */
  public void setLeavePostponed(boolean value) {
    hasShrunkShard = value;
  }

  public boolean isLeavePostponed() {
    return hasShrunkShard && drainModes.contains(DrainMode.LEAVE) && !isLeavingUnconditionally();
  }

  public boolean isUnreachable() {
    return isUnreachable;
  }

  /** Returns whether the store cannot grow by a quarter within its disk limit. */
  public boolean isNearDiskLimit() {
    return !store.hasRoomFor(store.getUsedBytes() / 4);
  }

  /** Returns whether the disk has stopped completing syncs. */
  public boolean isDiskStalled() {
    return store.getSyncDelayMillis() > MAX_SYNC_DELAY_MILLIS;
  }

  /** Returns whether the disk is stalled, or has been and has not kept up since. */
  public boolean isDiskFailing() {
    return isDiskStalled() || scheduler.getMonotonicMillis() - slowSyncMillis < RECOVERY_MILLIS;
  }

  /** Returns whether this node can store new data. */
  public boolean isWritable() {
    return !isDiskStalled() && !store.exceedsDiskLimit();
  }

  /** Returns whether this node offers to own more shards. */
  public boolean acceptsShards() {
    return !isDraining() && !isOnProbation() && !hasDeclinedShard();
  }

  /** Returns whether a shard has recently been refused because of the disk limit. */
  public boolean hasDeclinedShard() {
    return scheduler.getMonotonicMillis() - declinedMillis < DISK_LIMIT_COOLDOWN_MILLIS;
  }

  /** Tests a disk that has stalled, because a node without shards has nothing else to sync. */
  public void handleTick() {
    if (isDiskStalled() || (isOnProbation() && store.getSyncDelayMillis() > SLOW_SYNC_MILLIS)) {
      slowSyncMillis = scheduler.getMonotonicMillis();
    } else if (isOnProbation() && store.getSyncDelayMillis() == 0) {
      store.sync(() -> {});
    }
  }

  private boolean isOnProbation() {
    return scheduler.getMonotonicMillis() - slowSyncMillis < PROBATION_MILLIS;
  }

  /** Returns whether this node asks to be replaced. */
  public boolean isDraining() {
    long nowMillis = scheduler.getMonotonicMillis();
    if (store.exceedsDiskLimit()) {
      cooldownEndMillis = nowMillis + DISK_LIMIT_COOLDOWN_MILLIS;
    }
    return drainModes.size() > (isLeavePostponed() ? 1 : 0)
        || isUnreachable
        || isDiskFailing()
        || nowMillis < cooldownEndMillis;
  }

  /** Returns the rest of the cooldown that follows an exceeded disk limit, or 0. */
  public long getRemainingCooldownMillis() {
    long nowMillis = scheduler.getMonotonicMillis();
    return nowMillis < cooldownEndMillis ? cooldownEndMillis - nowMillis : 0;
  }

  /** Returns whether this node retires once it holds no shard. */
  public boolean isLeaving() {
    return isLeavingUnconditionally()
        || (drainModes.contains(DrainMode.LEAVE) && !isLeavePostponed());
  }

  /** Returns whether a configuration shrinks if no peer can replace this node (R4). */
  public boolean isLeavingUnconditionally() {
    return drainModes.contains(DrainMode.LEAVE_UNCONDITIONALLY);
  }
}
