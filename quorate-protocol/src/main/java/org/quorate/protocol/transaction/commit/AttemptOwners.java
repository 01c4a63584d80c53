package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Vote;

/** Which owners have answered an attempt, and which of them are its learner and backups. */
final class AttemptOwners {
  private final PeerContext context;
  private final ByteString receiptKey;
  private final SetMultimap<ByteString, Peer> grantorsByKey = LinkedHashMultimap.create();
  private final Set<Peer> voters = new HashSet<>();

  /** The decision owners that have granted the receipt's lock, the first to answer first. */
  private final Set<Peer> liveDecisionOwners = new LinkedHashSet<>();

  /** Empty before round 2, and if that round names no learner. */
  private ByteString fixedLearner = ByteString.EMPTY;

  AttemptOwners(PeerContext context, ByteString receiptKey) {
    this.context = context;
    this.receiptKey = receiptKey;
  }

  void addVote(Peer sender, Vote vote) {
    voters.add(sender);
    if (LockRound.isGrant(vote) && vote.getKey().equals(receiptKey)) {
      liveDecisionOwners.add(sender);
    } else if (LockRound.isGrant(vote)) {
      grantorsByKey.put(vote.getKey(), sender);
    }
  }

  boolean hasVoter() {
    return !voters.isEmpty();
  }

  boolean hasVoted(Peer owner) {
    return voters.contains(owner);
  }

  /** Returns whether some owner has granted a lock on a record other than {@code key}. */
  boolean hasGrantedOtherRecord(ByteString key) {
    return grantorsByKey.keySet().size() > (grantorsByKey.containsKey(key) ? 1 : 0);
  }

  /**
   * Returns whether {@code owner} has to report an ID that no decision quorum knows. The owners of
   * one record with a quorum of grants suffice, and each further one would repeat their work (R11).
   */
  boolean isReporter(Peer owner) {
    for (ByteString key : grantorsByKey.keySet()) {
      List<Peer> keyOwners = context.routes().findOwners(key);
      if (Collections2.filter(keyOwners, grantorsByKey.get(key)::contains).size()
          >= Shards.getQuorumSize(keyOwners.size())) {
        return keyOwners.contains(owner);
      }
    }
    return true;
  }

  /** Returns whether a quorum of the decision owners has granted the receipt's lock. */
  boolean hasDecisionQuorum() {
    return liveDecisionOwners.size()
        >= Shards.getQuorumSize(context.routes().findOwners(receiptKey).size());
  }

  /** Returns whether a quorum of them has granted that lock or shed {@code latestRound}. */
  boolean hasDecisionQuorumAnswered(LockRound latestRound) {
    List<Peer> owners = context.routes().findOwners(receiptKey);
    int rejectionCount = Iterables.size(Iterables.filter(owners, latestRound::isRejectedBy));
    return liveDecisionOwners.size() + rejectionCount >= Shards.getQuorumSize(owners.size());
  }

  /** Omits the owners that have shed this attempt, so that it costs them nothing more (R11). */
  Iterable<Peer> findLockOwners(ByteString key, LockRound latestRound) {
    return Iterables.filter(
        context.routes().findOwners(key),
        owner -> voters.contains(owner) || !latestRound.isRejectedBy(owner));
  }

  /** The record owners send their acknowledgements to the learner of round 2, so that one stays. */
  void fixLearner(ByteString learner) {
    fixedLearner = learner;
  }

  /** Returns the encoded learner; empty while the route of the decision owners is unknown. */
  ByteString getLearner() {
    return fixedLearner.isEmpty()
        ? requireNonNull(Iterables.getFirst(selectDecisionOwners(1), ByteString.EMPTY))
        : fixedLearner;
  }

  /** Returns the nearest decision owners, encoded; none while their route is unknown. */
  List<ByteString> selectDecisionOwners(int count) {
    List<Peer> owners = context.routes().findOwners(receiptKey);
    Set<Peer> ranked = new LinkedHashSet<>(Sets.filter(liveDecisionOwners, owners::contains));
    ranked.addAll(context.requester().getShardLatencies().selectNearestOwners(owners, count));
    return FluentIterable.from(ranked).limit(count).transform(Peer::encode).toList();
  }
}
