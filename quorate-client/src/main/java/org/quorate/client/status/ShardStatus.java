package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;

/**
 * The health of one shard in its latest known epoch.
 *
 * @param activeOwnerCount how many owners answered that they are active in that epoch
 * @param writableOwnerCount how many of the active owners have a disk that is neither full nor
 *     stalled
 * @param joiningOwnerCount how many owners answered that they are still copying the shard
 * @param waitReasons why the shard is not at its target, each as a clause
 * @param recordCount the highest of the active owners' estimates
 * @param recordBytes the highest of the active owners' estimates
 */
public record ShardStatus(
    ShardRoute route,
    int activeOwnerCount,
    int writableOwnerCount,
    int joiningOwnerCount,
    List<String> waitReasons,
    long recordCount,
    long recordBytes) {
  /** Copies the list. */
  public ShardStatus {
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
    return writableOwnerCount >= getQuorumSize();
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
