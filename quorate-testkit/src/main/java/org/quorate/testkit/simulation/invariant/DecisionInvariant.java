package org.quorate.testkit.simulation.invariant;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.transaction.paxos.OutcomeProof;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.BreakReply;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Each attempt has one decision, whether it is announced or only accepted by a quorum, and each
 * transaction has at most one committed attempt. Only an unannounced COMMIT with writes is
 * overturned: by a chosen break that excludes one, or by its coordinator's renunciation before a
 * recovery chooses it.
 */
public final class DecisionInvariant implements MessageObserver {
  private record Ballot(Attempt attempt, long ballot) {}

  private final WriteOnceMap<Attempt, Long> commitTimestamps = new WriteOnceMap<>("two_decisions");
  private final WriteOnceMap<Ballot, Long> proposals = new WriteOnceMap<>("two_proposals");
  private final WriteOnceMap<ByteString, Attempt> winners = new WriteOnceMap<>("two_commits");
  private final QuorumCounter<Ballot> accepts = new QuorumCounter<>();

  private final QuorumCounter<Ballot> breakAccepts = new QuorumCounter<>();
  private final Map<Ballot, ByteString> breakKeys = new HashMap<>();
  private final Table<Attempt, ByteString, Long> brokenVersions = HashBasedTable.create();
  private final Table<Attempt, ByteString, Long> expectedVersions = HashBasedTable.create();

  /** The attempts whose only decision so far is a COMMIT with writes at a coordinator's ballot. */
  private final Set<Attempt> conditionalCommits = new HashSet<>();

  private final Set<Attempt> renouncedAttempts = new HashSet<>();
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
          request.getProposal().getDecision().getCommitTimestamp(),
          sender);
      for (KeyChange write : request.getProposal().getWritesList()) {
        expectedVersions.put(
            attempt, write.getKey(), write.getChange().getReplace().getExpectedVersion());
      }
    } else if (message.hasRegisterReply()) {
      checkReply(message.getRegisterReply(), sender);
    } else if (message.hasRegisterCopy()) {
      checkReply(message.getRegisterCopy(), sender);
    } else if (message.hasBreakRequest()) {
      BreakRequest request = message.getBreakRequest();
      breakKeys.put(getAcceptedBallot(request.getRegister()), request.getKey());
    } else if (message.hasBreakReply()) {
      countBreak(message.getBreakReply());
    } else if (message.getOutcomeRequest().getStartsRecovery()
        && message.getOutcomeRequest().getRenouncesProof()) {
      OutcomeRequest request = message.getOutcomeRequest();
      Attempt attempt = new Attempt(request.getTransactionId(), request.getAttemptId());
      renouncedAttempts.add(attempt);
      overturnCommit(attempt);
    }
  }

  private void countBreak(BreakReply reply) {
    LockBreak state = reply.getRegister().getLockBreak();
    Ballot ballot = getAcceptedBallot(reply.getRegister());
    Attempt attempt = ballot.attempt();
    if (state.hasBrokenVersion() && breakAccepts.addVote(ballot, reply.getVoter())) {
      brokenVersions.put(
          attempt, breakKeys.getOrDefault(ballot, ByteString.EMPTY), state.getBrokenVersion());
      if (hasExcludedWrite(attempt)) {
        overturnCommit(attempt);
      }
    }
  }

  private void overturnCommit(Attempt attempt) {
    if (conditionalCommits.remove(attempt)) {
      commitTimestamps.removeValue(attempt);
      winners.removeValue(attempt.transactionId());
    }
  }

  private static Ballot getAcceptedBallot(Register register) {
    return new Ballot(
        new Attempt(register.getLockBreak().getTransactionId(), register.getAttemptId()),
        register.getAcceptedBallot());
  }

  private boolean hasExcludedWrite(Attempt attempt) {
    return brokenVersions.row(attempt).entrySet().stream()
        .anyMatch(
            broken ->
                expectedVersions.row(attempt).getOrDefault(broken.getKey(), -1L)
                    >= broken.getValue());
  }

  private void checkReply(RegisterReply reply, SimulatedHost sender) {
    Attempt attempt = new Attempt(reply.getTransactionId(), reply.getAttemptId());
    Register register = reply.getRegister();
    if (register.hasChosen()) {
      checkDecision(attempt, register.getChosen(), sender);
    } else if (reply.getKind() == RegisterReply.Kind.ACCEPTED
        && accepts.addVote(new Ballot(attempt, reply.getBallot()), reply.getVoter())) {
      checkChosenValue(attempt, reply, sender);
    }
  }

  private void checkChosenValue(Attempt attempt, RegisterReply reply, SimulatedHost sender) {
    boolean isRevocable = OutcomeProof.isRevocableAccept(reply);
    if (isRevocable && (hasExcludedWrite(attempt) || renouncedAttempts.contains(attempt))) {
      return;
    }
    boolean isConditional =
        isRevocable
            && (conditionalCommits.contains(attempt) || !commitTimestamps.containsKey(attempt));
    checkDecision(attempt, reply.getRegister().getAccepted(), sender);
    if (isConditional) {
      conditionalCommits.add(attempt);
    }
  }

  private void checkDecision(Attempt attempt, Decision decision, SimulatedHost sender) {
    if (isExempt.test(Keys.getReceiptKey(attempt.transactionId()))) {
      return;
    }
    conditionalCommits.remove(attempt);
    commitTimestamps.checkValue(attempt, decision.getCommitTimestamp(), sender);
    if (decision.getCommitTimestamp() != 0) {
      winners.checkValue(attempt.transactionId(), attempt, sender);
    }
  }
}
