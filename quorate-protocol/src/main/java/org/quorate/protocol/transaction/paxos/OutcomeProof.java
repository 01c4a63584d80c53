package org.quorate.protocol.transaction.paxos;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RegisterReply;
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
  private final QuorumTally<Boolean> emptyPromises = createTally();
  private boolean isUnanimouslyEmpty;
  private @Nullable RegisterReply chosen;
  private final BiPredicate<Long, Voter> admitsVoter;
  private final long receiptPosition;

  /**
   * Creates the proof of an attempt of {@code transactionId}.
   *
   * @param admitsVoter tells whether a voter's reply about a position may count
   */
  public OutcomeProof(ByteString transactionId, BiPredicate<Long, Voter> admitsVoter) {
    this.admitsVoter = admitsVoter;
    this.receiptPosition = Keys.computePosition(Keys.getReceiptKey(transactionId));
  }

  /** Returns whether {@code reply} can be part of a proof. */
  public static boolean isEvidence(RegisterReply reply) {
    return isOutcomeAccept(reply) || isEmptyPromise(reply);
  }

  /** Counts a decision owner's reply. */
  public void addRegisterReply(RegisterReply reply) {
    Voter voter = reply.getVoter();
    if (!admitsVoter.test(receiptPosition, voter)) {
      return;
    }
    if (isOutcomeAccept(reply)) {
      QuorumTally<Boolean> accepts =
          acceptsByBallot.computeIfAbsent(reply.getBallot(), ballot -> createTally());
      if (accepts.addReply(voter, true) && accepts.hasQuorum()) {
        chosen = reply;
      }
    } else if (isEmptyPromise(reply) && emptyPromises.addReply(voter, true)) {
      isUnanimouslyEmpty = emptyPromises.countReplies(promise -> true) == voter.getCount();
    }
  }

  /** Returns the decision of a quorum of accepts, ABANDON if all promises are empty, or null. */
  public @Nullable Decision findDecision() {
    if (chosen == null) {
      return isUnanimouslyEmpty ? Records.ABANDON : null;
    }
    return chosen.getRegister().getAccepted();
  }

  /** Returns the configuration whose replies prove {@link #findDecision}, or null. */
  public @Nullable QuorumOrigin findDecisionOrigin() {
    if (chosen == null) {
      return isUnanimouslyEmpty ? getPromiseOrigin() : null;
    }
    return ConfigurationId.fromVoter(chosen.getVoter()).toOrigin();
  }

  /** Returns the epoch in which a quorum has promised recovery with nothing accepted, or null. */
  public @Nullable Long findEmptyQuorumEpoch() {
    return emptyPromises.hasQuorum() ? emptyPromises.getEpoch() : null;
  }

  /** Returns the configuration whose empty promises are counted. */
  public QuorumOrigin getPromiseOrigin() {
    return emptyPromises.getOrigin();
  }

  /** STAGED is no outcome, and only a {@link StagedProof} counts its accepts. */
  private static boolean isOutcomeAccept(RegisterReply reply) {
    return reply.getKind() == RegisterReply.Kind.ACCEPTED && !StagedProof.isStagedAccept(reply);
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
