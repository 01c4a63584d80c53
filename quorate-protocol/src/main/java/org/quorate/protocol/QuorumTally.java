package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Voter;

/**
 * The replies of one shard's owners to one request. A quorum is a majority that replies with one
 * {@link ConfigurationId} (R3). A reply with another ID may discard the earlier ones, unless they
 * already form a quorum.
 */
public final class QuorumTally<T> {
  private final Predicate<T> isPositive;
  private final List<@Nullable T> replies = new ArrayList<>(Shards.OWNER_COUNT);
  private ConfigurationId configuration = ConfigurationId.NONE;
  private int positiveCount;

  /** Creates a tally in which the replies that satisfy {@code isPositive} form the quorum. */
  public QuorumTally(Predicate<T> isPositive) {
    this.isPositive = isPositive;
  }

  /**
   * Records a reply. An owner's first positive reply is final.
   *
   * @return whether the tally changed
   * @throws IllegalArgumentException if {@code voter} is malformed
   */
  public boolean addReply(Voter voter, T reply) {
    int ownerCount = voter.getCount();
    checkArgument(
        voter.getIndex() >= 0 && voter.getIndex() < ownerCount && ownerCount <= Shards.OWNER_COUNT,
        "invalid voter index %s of %s",
        voter.getIndex(),
        ownerCount);
    ConfigurationId id = ConfigurationId.fromVoter(voter);
    if (id.discardsVotesOf(configuration) && !hasQuorum()) {
      configuration = id;
      positiveCount = 0;
      replies.clear();
      replies.addAll(Collections.nCopies(ownerCount, null));
    }
    if (!id.sharesQuorumWith(configuration)
        || ownerCount != replies.size()
        || hasPositiveReply(id.epoch(), voter.getIndex())) {
      return false;
    }
    T previous = replies.set(voter.getIndex(), reply);
    if (isPositive.test(reply)) {
      positiveCount++;
    }
    return !reply.equals(previous);
  }

  /** Returns the epoch of the recorded replies, or -1 if there is none. */
  public long getEpoch() {
    return configuration.epoch();
  }

  /** Returns the configuration of the recorded replies, which is unset if there is none. */
  public QuorumOrigin getOrigin() {
    return configuration.toOrigin();
  }

  /** Returns whether {@code voter} belongs to the configuration of the recorded replies. */
  public boolean matchesConfiguration(Voter voter) {
    return configuration.hasSameOwners(ConfigurationId.fromVoter(voter));
  }

  /** Returns whether a majority has replied positively. */
  public boolean hasQuorum() {
    return positiveCount >= Shards.getQuorumSize(replies.size());
  }

  /** Returns whether a majority has sent a reply that satisfies {@code predicate}. */
  public boolean hasQuorum(Predicate<T> predicate) {
    return countReplies(predicate) >= Shards.getQuorumSize(replies.size());
  }

  /** Returns whether so many replies are negative that the other owners are no majority. */
  public boolean excludesQuorum() {
    return !replies.isEmpty()
        && replies.size() - countReplies(isPositive.negate())
            < Shards.getQuorumSize(replies.size());
  }

  /** Returns whether a majority has replied, but not positively. */
  public boolean hasOnlyMixedQuorum() {
    return !hasQuorum() && hasQuorum(reply -> true);
  }

  /** Returns how many replies satisfy {@code predicate}. */
  public int countReplies(Predicate<T> predicate) {
    int count = 0;
    for (T reply : replies) {
      if (reply != null && predicate.test(reply)) {
        count++;
      }
    }
    return count;
  }

  /** Returns the reply of the owner at {@code ownerIndex} in {@code ownerEpoch}, or null. */
  public @Nullable T getReply(long ownerEpoch, int ownerIndex) {
    return ownerEpoch == getEpoch() && ownerIndex < replies.size() ? replies.get(ownerIndex) : null;
  }

  /** Returns whether the owner at {@code ownerIndex} in {@code ownerEpoch} replied positively. */
  public boolean hasPositiveReply(long ownerEpoch, int ownerIndex) {
    T reply = getReply(ownerEpoch, ownerIndex);
    return reply != null && isPositive.test(reply);
  }

  /** Returns the replies that satisfy {@code predicate}. */
  public List<T> getReplies(Predicate<T> predicate) {
    List<T> matches = new ArrayList<>(replies.size());
    for (T reply : replies) {
      if (reply != null && predicate.test(reply)) {
        matches.add(reply);
      }
    }
    return matches;
  }

  /** Returns the positive replies. */
  public List<T> getPositiveReplies() {
    return getReplies(isPositive);
  }
}
