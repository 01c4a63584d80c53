package org.quorate.protocol;

import org.quorate.protocol.wire.AcceptorSet;
import org.quorate.protocol.wire.Voter;

/**
 * The owners of one epoch that are known to have accepted a register's ballot. A restored store has
 * forgotten its later votes, so a revival relies only on the accepts that its sources do have.
 */
public final class Acceptors {
  private Acceptors() {}

  /** Returns the set that contains only {@code voter}. */
  public static AcceptorSet createSet(Voter voter) {
    return AcceptorSet.newBuilder()
        .setEpoch(voter.getEpoch())
        .setOwnerCount(voter.getCount())
        .setOwnerBits(1 << voter.getIndex())
        .build();
  }

  /**
   * Merges two sets of one ballot. Of different epochs, it keeps a quorum or else the later one.
   */
  public static AcceptorSet mergeSets(AcceptorSet first, AcceptorSet second) {
    if (first.getEpoch() == second.getEpoch()) {
      return first.toBuilder().setOwnerBits(first.getOwnerBits() | second.getOwnerBits()).build();
    }
    return isQuorum(first) || (!isQuorum(second) && first.getEpoch() > second.getEpoch())
        ? first
        : second;
  }

  public static boolean isQuorum(AcceptorSet acceptors) {
    return Integer.bitCount(acceptors.getOwnerBits())
        >= Shards.getQuorumSize(acceptors.getOwnerCount());
  }
}
