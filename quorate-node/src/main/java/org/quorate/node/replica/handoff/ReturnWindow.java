package org.quorate.node.replica.handoff;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RecentRepairs;

/**
 * The time after a repair in which a shard moves only back to its original owners. While nodes
 * return from an outage, their room and the node count are wrong, and any other move would be
 * undone.
 */
record ReturnWindow(ShardContext context, Replica replica) {
  /** In eligibility delays: an outage of two, the doubled delay after it, and the handoffs back. */
  private static final int DELAY_FACTOR = 5;

  /** Later repairs renew no window, so that a flapping owner cannot postpone moves for good. */
  private static final int MAX_REPAIR_COUNT = 8;

  boolean isOpen() {
    return getRemainingMillis() > 0;
  }

  boolean isOriginalOwner(long position) {
    return isOpen() && getRepairs().getOriginalOwnersList().contains(position);
  }

  /** Passes the window on to {@code successor}. A repair opens or renews it. */
  void updateSuccessor(Configuration.Builder successor, boolean isRepair) {
    RecentRepairs.Builder repairs =
        isOpen()
            ? getRepairs().toBuilder().setWindowMillis(getRemainingMillis())
            : RecentRepairs.newBuilder()
                .addAllOriginalOwners(Lists.transform(replica.getOwners(), Peer::computePosition));
    if (isRepair && repairs.getRepairCount() < MAX_REPAIR_COUNT) {
      repairs
          .setRepairCount(repairs.getRepairCount() + 1)
          .setWindowMillis(
              LongMath.saturatedMultiply(context.genesis().getEligibilityMillis(), DELAY_FACTOR));
    }
    // A shard that has shrunk takes any peer.
    if (repairs.getWindowMillis() > 0 && successor.getIncarnationsCount() == Shards.OWNER_COUNT) {
      successor.setRecentRepairs(repairs);
    } else {
      successor.clearRecentRepairs();
    }
  }

  private RecentRepairs getRepairs() {
    return replica.getConfiguration().getRecentRepairs();
  }

  private long getRemainingMillis() {
    return getRepairs().getWindowMillis()
        - (context.getMonotonicMillis() - replica.getCreatedMillis());
  }
}
