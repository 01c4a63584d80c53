package org.quorate.protocol;

import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Voter;

/**
 * Names the configuration in which an owner votes. Only votes with one ID form a quorum (R3).
 *
 * @param epoch rises with each handoff; its high bits are the generation, which a revival raises
 * @param branch separates a configuration from a fork with the same epoch
 * @param term rises when an owner resumes; 0 in the ID of a route
 */
public record ConfigurationId(long shard, long epoch, int branch, long term) {
  /** Precedes every configuration. */
  public static final ConfigurationId NONE = new ConfigurationId(0, -1, 0, 0);

  public static ConfigurationId fromVoter(Voter voter) {
    return new ConfigurationId(
        voter.getShard(), voter.getEpoch(), voter.getBranch(), voter.getTerm());
  }

  public long getGeneration() {
    return Epochs.getGeneration(epoch);
  }

  public boolean hasSameBranch(ConfigurationId other) {
    return branch == other.branch;
  }

  /** Returns whether two IDs for one key differ at most in their terms. */
  public boolean hasSameOwners(ConfigurationId other) {
    return epoch == other.epoch && hasSameBranch(other);
  }

  /** Returns whether votes on one key with this ID and with {@code other} may form a quorum. */
  boolean sharesQuorumWith(ConfigurationId other) {
    return hasSameOwners(other) && term == other.term;
  }

  /**
   * Returns whether a vote with this ID discards those with {@code other}. Another branch always
   * does, because a fork's epoch may be above that of the chosen chain.
   */
  boolean discardsVotesOf(ConfigurationId other) {
    boolean isLater = epoch > other.epoch || (epoch == other.epoch && term > other.term);
    return isLater || !hasSameBranch(other);
  }

  /** Records in {@code request} that it takes the route of this configuration. */
  public Message.Builder addressRequest(Message.Builder request) {
    return request.getRouteBranchesList().contains(branch)
        ? request
        : request.addRouteBranches(branch);
  }

  /** Returns whether {@code request} took a route of this branch, or names no route. */
  public boolean isAddressedBy(Message request) {
    return request.getRouteBranchesCount() == 0 || request.getRouteBranchesList().contains(branch);
  }

  /** Returns the wire form, which has no term. It is unset for {@link #NONE}. */
  public QuorumOrigin toOrigin() {
    return epoch == NONE.epoch && shard == NONE.shard
        ? QuorumOrigin.getDefaultInstance()
        : QuorumOrigin.newBuilder().setShard(shard).setEpoch(epoch).setBranch(branch).build();
  }
}
