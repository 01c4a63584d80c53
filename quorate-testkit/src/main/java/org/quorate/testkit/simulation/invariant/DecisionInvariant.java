package org.quorate.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Each attempt has one decision, whether it is announced or only accepted by a quorum, and each
 * transaction has at most one committed attempt.
 */
public final class DecisionInvariant implements MessageObserver {
  private record Ballot(Attempt attempt, long ballot) {}

  private final WriteOnceMap<Attempt, Long> commitTimestamps = new WriteOnceMap<>("two_decisions");
  private final WriteOnceMap<Ballot, Long> proposals = new WriteOnceMap<>("two_proposals");
  private final WriteOnceMap<ByteString, Attempt> winners = new WriteOnceMap<>("two_commits");
  private final QuorumCounter<Ballot> accepts = new QuorumCounter<>();

  /** Those that stand for a stored proposal of an earlier release, which a break can overturn. */
  private final Set<Ballot> revocableBallots = new HashSet<>();

  /** The COMMIT that a quorum has accepted at such a ballot. */
  private final Map<Attempt, Decision> revocableCommits = new HashMap<>();

  private final Set<Long> brokenAttemptIds = new HashSet<>();

  private final Predicate<ByteString> isExempt;

  /** Creates a check of the transactions whose receipt key fails {@code isExempt}. */
  public DecisionInvariant(Predicate<ByteString> isExempt) {
    this.isExempt = isExempt;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {

    AttemptOutcome outcome =
        message.hasOutcomeReply() ? message.getOutcomeReply() : message.getOutcomeAnnouncement();
    if (outcome.hasDecision()) {
      checkDecision(
          new Attempt(outcome.getTransactionId(), outcome.getAttemptId()),
          outcome.getDecision(),
          sender);
    } else if (message.getRegisterRequest().hasProposal()
        && !isExempt.test(Keys.getReceiptKey(message.getRegisterRequest().getTransactionId()))) {
      RegisterRequest request = message.getRegisterRequest();
      Attempt attempt = new Attempt(request.getTransactionId(), request.getAttemptId());
      proposals.checkValue(
          new Ballot(attempt, request.getBallot()),
          Proposals.getTimestamp(request.getProposal().getDecision()),
          sender);
      if (request.getBallot() == Ballots.FIRST_RECOVERY
          && request.getProposal().getWritesCount() > 1
          && !request.getProposal().getWrites(0).getIrrevocable()) {
        revocableBallots.add(new Ballot(attempt, request.getBallot()));
      }
    } else if (message.hasRegisterReply()) {
      checkReply(message.getRegisterReply(), sender);
    } else if (message.hasRegisterCopy()) {
      checkReply(message.getRegisterCopy(), sender);
    } else if (message.hasBreakRequest()) {
      Register register = message.getBreakRequest().getRegister();
      if (register.getLockBreak().getChosen() && register.getLockBreak().hasBrokenVersion()) {
        brokenAttemptIds.add(register.getAttemptId());
      }
    }
  }

  private void checkReply(RegisterReply reply, SimulatedHost sender) {
    Attempt attempt = new Attempt(reply.getTransactionId(), reply.getAttemptId());
    Register register = reply.getRegister();
    if (register.hasChosen()) {
      checkDecision(attempt, register.getChosen(), sender);
    } else if (reply.getKind() == RegisterReply.Kind.ACCEPTED
        && !StagedProof.isStagedAccept(reply)
        && accepts.addVote(new Ballot(attempt, reply.getBallot()), reply.getVoter())) {
      if (revocableBallots.contains(new Ballot(attempt, reply.getBallot()))) {
        revocableCommits.put(attempt, register.getAccepted());
      } else {
        checkDecision(attempt, register.getAccepted(), sender);
      }
    }
  }

  private void checkDecision(Attempt attempt, Decision decision, SimulatedHost sender) {
    if (isExempt.test(Keys.getReceiptKey(attempt.transactionId()))) {
      return;
    }
    Decision revocableCommit = revocableCommits.remove(attempt);
    if (revocableCommit != null
        && (decision.getCommitTimestamp() != 0
            || !brokenAttemptIds.contains(attempt.attemptId()))) {
      checkDecision(attempt, revocableCommit, sender);
    }
    commitTimestamps.checkValue(attempt, decision.getCommitTimestamp(), sender);
    if (decision.getCommitTimestamp() != 0) {
      winners.checkValue(attempt.transactionId(), attempt, sender);
    }
  }
}
