package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Predicate;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;

/**
 * The health of one shard in its latest known epoch.
 *
 * @param activeOwnerCount how many owners are active in that epoch, by their own answer or, if they
 *     were not asked, that of a co-owner
 * @param writableOwners the active owners whose disk is neither full nor stalled
 * @param joiningOwnerCount how many owners answered that they are still copying the shard
 * @param unknownOwnerCount how many owners were neither asked nor reported as healthy by a co-owner
 * @param waitReasons why the shard is not at its target, each as a clause
 * @param recordCount the highest of the active owners' estimates
 * @param recordBytes the highest of the active owners' estimates
 */
public record ShardStatus(
    ShardRoute route,
    int activeOwnerCount,
    List<NodeStatus> writableOwners,
    int joiningOwnerCount,
    int unknownOwnerCount,
    List<String> waitReasons,
    long recordCount,
    long recordBytes) {
  /** Copies the lists. */
  public ShardStatus {
    writableOwners = ImmutableList.copyOf(writableOwners);
    waitReasons = ImmutableList.copyOf(waitReasons);
  }

  /**
   * Returns whether every owner is active, healthy and has the old outcomes, and no change of
   * owners is due.
   */
  public boolean isAtTarget() {
    return waitReasons.isEmpty();
  }

  /**
   * Returns whether a majority of the owners is active and can write, so that the shard commits.
   */
  public boolean hasQuorum() {
    return writableOwnerCount() >= getQuorumSize();
  }

  /** Returns whether the quorum depends on owners that were not asked. */
  public boolean isUnknown() {
    return !hasQuorum() && writableOwnerCount() + unknownOwnerCount >= getQuorumSize();
  }

  /** Returns the size of {@link #writableOwners}. */
  public int writableOwnerCount() {
    return writableOwners.size();
  }

  /** Returns how many more machines may fail before the shard loses its quorum; 0 without one. */
  public int getFaultTolerance() {
    return Math.max(0, writableOwnerCount() - getQuorumSize());
  }

  /** Returns whether the shard has a quorum, and would have none without the matching nodes. */
  public boolean dependsOnNodes(Predicate<NodeStatus> isLost) {
    return hasQuorum() && writableOwners.stream().filter(isLost).count() > getFaultTolerance();
  }

  /** Returns whether a majority of the owners is active, even if their disks are full. */
  public boolean hasActiveMajority() {
    return activeOwnerCount >= getQuorumSize();
  }

  /** Returns whether the shard has no quorum now, but will once its joining owners are active. */
  public boolean isActivating() {
    return !hasActiveMajority() && activeOwnerCount + joiningOwnerCount >= getQuorumSize();
  }

  private int getQuorumSize() {
    return Shards.getQuorumSize(route.owners().size());
  }
}
