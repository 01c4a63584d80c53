package org.quorate.node.replica.handoff;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.IntPredicate;
import org.quorate.node.replica.PeerHealth;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.handoff.Candidate.Room;
import org.quorate.node.replica.health.Capacity;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.PeerInfo;

/**
 * Which owners of one shard ask to be replaced because of their load, and which peers have room for
 * it. R11: while the shard has no quorum without an overloaded owner, none is replaced for that.
 */
record OwnerLoads(
    ShardContext context, Replica replica, FailureDetector detector, Capacity capacity) {
  Room classifyOwner(int index) {
    boolean isSlow = isSelf(index) ? context.directory().isSelfSlow() : getHealth(index).isSlow();
    if ((!isSlow && !isSurplus(index)) || isShardOverloaded()) {
      return Room.AVAILABLE;
    }
    if (isSlow) {
      return Room.SLOW;
    }
    // The children of an oversized shard will move anyway.
    return Capacity.isOversized(replica.getShard(), context.directory().getNodeCount())
            || (isSaturated(index) && index != findLastSaturatedSurplus())
        ? Room.AVAILABLE
        : Room.FULL;
  }

  /**
   * A busy peer would be saturated too by the shard of a saturated owner.
   *
   * @param acceptsExcess whether searches have found no peer with room. Free parts of shares can be
   *     too small for the shard, and a peer that exceeds its own gives up a smaller shard
   */
  Room classifyOutsider(PeerInfo peer, boolean acceptsExcess) {
    if (peer.getBusy() && findLastSaturatedSurplus() >= 0) {
      return Room.FULL;
    }
    if (capacity.hasRoom(peer, replica.getShard())) {
      return Room.AVAILABLE;
    }
    double fraction =
        peer.getOwnedFraction() + Math.scalb(1.0, -Shards.getDepth(replica.getShard()));
    return acceptsExcess
            && countOwners(this::isFull) > 0
            && countOwners(index -> isFull(index) && getOwnedFraction(index) <= fraction) == 0
        ? Room.LESS_FULL
        : Room.FULL;
  }

  /** Returns whether an owner waits for a peer with room. */
  boolean needsSubstitute() {
    return countOwners(index -> classifyOwner(index) != Room.AVAILABLE) > 0 || isShardSaturated();
  }

  /**
   * Returns whether this shard saturates its quorum, and one of {@code peers} could take a half.
   */
  boolean isSplitDue(List<PeerInfo> peers) {
    return isShardSaturated()
        && Iterables.any(
            peers, peer -> !peer.getBusy() && capacity.hasRoom(peer, 2 * replica.getShard()));
  }

  /** Returns a value that changes with the results of the other methods. */
  long computeHash() {
    long hash = isShardSaturated() ? 1 : 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      hash = 31 * hash + classifyOwner(index).name().hashCode();
    }
    return hash;
  }

  private boolean isShardSaturated() {
    return capacity.getBusiestShard() == replica.getShard()
        && countOwners(this::isSaturated) >= replica.getQuorumSize()
        && !isShardOverloaded();
  }

  private boolean isShardOverloaded() {
    return countOwners(index -> !isOverloaded(index)) < replica.getQuorumSize();
  }

  /** Saturated owners are replaced one at a time. Returns -1 if none offers this shard. */
  private int findLastSaturatedSurplus() {
    int index = replica.getViews().size() - 1;
    while (index >= 0 && !(isSurplus(index) && isSaturated(index))) {
      index--;
    }
    return index;
  }

  private boolean isFull(int index) {
    return classifyOwner(index) == Room.FULL;
  }

  private float getOwnedFraction(int index) {
    return isSelf(index)
        ? context.directory().getSelf().getOwnedFraction()
        : getHealth(index).getOwnedFraction();
  }

  private boolean isSurplus(int index) {
    return isSelf(index)
        ? capacity.getSurplusShard() == replica.getShard()
        : replica.getViews().get(index).isSurplus;
  }

  private boolean isSaturated(int index) {
    return isSelf(index) ? capacity.isSaturated() : getHealth(index).isSaturated();
  }

  private boolean isOverloaded(int index) {
    return isSelf(index) ? detector.isSelfOverloaded() : getHealth(index).isOverloaded();
  }

  private int countOwners(IntPredicate filter) {
    int count = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      count += filter.test(index) ? 1 : 0;
    }
    return count;
  }

  private boolean isSelf(int index) {
    return index == replica.getOwnerIndex();
  }

  private PeerHealth getHealth(int index) {
    return replica.getViews().get(index).health;
  }
}
