package org.quorate.protocol.transaction.paxos;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;

/**
 * Counts the replies that prove one attempt's outcome. The coordinator, the learner and each waiter
 * count for themselves, so that none of them waits for another's announcement.
 *
 * <p>Invariant: only replies count, never stored or merged state (R6).
 */
public final class OutcomeProof {
  private static final int MAX_BALLOT_COUNT = 8;

  private final Map<Long, QuorumTally<Boolean>> acceptsByBallot =
      new BoundedMap<>(MAX_BALLOT_COUNT);
  private final Map<Long, QuorumTally<Boolean>> acknowledgementsByWriteId =
      new BoundedMap<>(Records.MAX_KEY_COUNT);
  private final QuorumTally<Boolean> emptyPromises = createTally();
  private boolean isUnanimouslyEmpty;
  private boolean isRenounced;
  private @Nullable RegisterReply chosen;
  private final BiPredicate<Long, Voter> admitsVoter;
  private final long receiptPosition;
  private final long attemptId;
  private final KeyLayout layout;

  /**
   * Creates the proof of an attempt of {@code transactionId}.
   *
   * @param admitsVoter tells whether a voter's reply about a position may count
   */
  public OutcomeProof(
      ByteString transactionId,
      long attemptId,
      KeyLayout layout,
      BiPredicate<Long, Voter> admitsVoter) {
    this.layout = layout;
    this.attemptId = attemptId;
    this.admitsVoter = admitsVoter;
    this.receiptPosition = Keys.computePosition(Keys.getReceiptKey(transactionId));
  }

  /**
   * Returns a short name of an attempt's write of {@code key}. The random {@code attemptId} keys
   * the hash, so unlike with positions, no pair of keys collides predictably.
   */
  public static long computeWriteId(long attemptId, ByteString key) {
    return Hashing.sipHash24(attemptId, 0).hashBytes(key.toByteArray()).asLong();
  }

  /** Returns whether {@code reply} can be part of a proof. */
  public static boolean isEvidence(RegisterReply reply) {
    return reply.getKind() == RegisterReply.Kind.ACCEPTED || isEmptyPromise(reply);
  }

  /** Returns whether {@code reply} accepts a COMMIT that a recovery may still replace. */
  public static boolean isRevocableAccept(RegisterReply reply) {
    return reply.getWriteIdsCount() > 0 && !Ballots.isRecovery(reply.getBallot());
  }

  public boolean hasAcceptQuorum() {
    return chosen != null;
  }

  /** Makes revocable accepts prove nothing from now on, unless the outcome is proven already. */
  public void renounceProof() {
    isRenounced |= findDecision() == null;
  }

  /** Returns whether revocable accepts have proven nothing, and never will. */
  public boolean isRenounced() {
    return isRenounced;
  }

  /** Counts a decision owner's reply. */
  public void addRegisterReply(RegisterReply reply) {
    Voter voter = reply.getVoter();
    if (!admitsVoter.test(receiptPosition, voter)) {
      return;
    }
    if (reply.getKind() == RegisterReply.Kind.ACCEPTED) {
      QuorumTally<Boolean> accepts =
          acceptsByBallot.computeIfAbsent(reply.getBallot(), ballot -> createTally());
      if (accepts.addReply(voter, true) && accepts.hasQuorum()) {
        chosen = reply;
      }
    } else if (isEmptyPromise(reply) && emptyPromises.addReply(voter, true)) {
      isUnanimouslyEmpty = emptyPromises.countReplies(promise -> true) == voter.getCount();
    }
  }

  /** Counts {@code vote} if it is an acknowledgement. */
  public void addVote(Vote vote) {
    if (vote.getKind() != Vote.Kind.ACKNOWLEDGED || vote.getMayLackBreak()) {
      return;
    }
    long position = layout.computePosition(vote.getKey());
    if (admitsVoter.test(position, vote.getVoter())) {
      long writeId =
          vote.hasWriteId() ? vote.getWriteId() : computeWriteId(attemptId, vote.getKey());
      acknowledgementsByWriteId
          .computeIfAbsent(writeId, unused -> createTally())
          .addReply(vote.getVoter(), true);
    }
  }

  /**
   * Returns the proven decision, or null. COMMIT takes a quorum of accepts and of acknowledgements
   * of each write. ABANDON takes a quorum of accepts, or empty promises from all owners.
   */
  public @Nullable Decision findDecision() {
    if (chosen == null || (isRenounced && isRevocableAccept(chosen))) {
      return isUnanimouslyEmpty ? Records.ABANDON : null;
    }
    for (long writeId : chosen.getWriteIdsList()) {
      QuorumTally<Boolean> acknowledgements = acknowledgementsByWriteId.get(writeId);
      if (acknowledgements == null || !acknowledgements.hasQuorum()) {
        return null;
      }
    }
    return chosen.getRegister().getAccepted();
  }

  /** Returns the epoch in which a quorum has promised recovery with nothing accepted, or null. */
  public @Nullable Long findEmptyQuorumEpoch() {
    return emptyPromises.hasQuorum() ? emptyPromises.getEpoch() : null;
  }

  /** Returns the configuration whose empty promises are counted. */
  public QuorumOrigin getPromiseOrigin() {
    return emptyPromises.getOrigin();
  }

  private static boolean isEmptyPromise(RegisterReply reply) {
    return reply.getKind() == RegisterReply.Kind.PROMISED
        && Ballots.isRecovery(reply.getBallot())
        && !reply.getRegister().hasAccepted();
  }

  private static QuorumTally<Boolean> createTally() {
    return new QuorumTally<>(reply -> true);
  }
}
