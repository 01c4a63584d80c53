package org.quorate.testkit.simulation.invariant;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.BreakReply;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * A break register has one chosen value, which a quorum has accepted. The write that a break
 * excludes has no announced COMMIT, and no quorum of acknowledgements unless an ABANDON has ended
 * its write locks before the break.
 */
public final class BreakInvariant implements MessageObserver {
  private record LockId(long attemptId, ByteString key) {}

  private record Ballot(long attemptId, long ballot) {}

  private final Predicate<ByteString> isExempt;
  private final WriteOnceMap<LockId, LockBreak> chosenValues =
      new WriteOnceMap<>("two_break_values");
  private final QuorumCounter<Ballot> accepts = new QuorumCounter<>();
  private final Set<Ballot> chosenBallots = new HashSet<>();
  private final QuorumCounter<LockId> acknowledgements = new QuorumCounter<>();
  private final Set<LockId> deliveredWrites = new HashSet<>();
  private final Set<Long> committedAttempts = new HashSet<>();
  private final Set<Long> abandonedAttempts = new HashSet<>();
  private final Set<LockId> breaksBeforeAbandon = new HashSet<>();
  private final Map<LockId, Long> expectedVersions = new HashMap<>();
  private final Map<LockId, Long> creditTimestamps = new HashMap<>();
  private final Table<Long, ByteString, LockBreak> breaks = HashBasedTable.create();

  /** Creates a check of the records whose key fails {@code isExempt}. */
  public BreakInvariant(Predicate<ByteString> isExempt) {
    this.isExempt = isExempt;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    switch (message.getBodyCase()) {
      case LOCK_REQUEST -> addWrites(message.getLockRequest());
      case VOTES -> addVotes(message.getVotes());
      case OUTCOME_REPLY -> addOutcome(message.getOutcomeReply());
      case OUTCOME_ANNOUNCEMENT -> addOutcome(message.getOutcomeAnnouncement());
      case BREAK_REPLY -> addAccept(message.getBreakReply());
      case BREAK_REQUEST -> addChosenValue(message.getBreakRequest(), sender);
      default -> {}
    }
  }

  private void addWrites(LockRequest request) {
    for (LockRequest.Entry entry : request.getEntriesList()) {
      if (entry.getMode() == LockRequest.Mode.WRITE
          || entry.getMode() == LockRequest.Mode.UPGRADE) {
        LockId lock = new LockId(request.getAttemptId(), entry.getKey());
        if (entry.getChange().hasReplace()) {
          expectedVersions.put(lock, entry.getChange().getReplace().getExpectedVersion());
        } else {
          creditTimestamps.merge(lock, request.getTimestamp(), Math::min);
        }
      }
    }
  }

  private void addVotes(Votes votes) {
    for (Vote vote : votes.getVotesList()) {
      LockId lock = new LockId(votes.getAttemptId(), vote.getKey());
      if (vote.getKind() == Vote.Kind.ACKNOWLEDGED
          && acknowledgements.addVote(lock, vote.getVoter())) {
        deliveredWrites.add(lock);
        checkAttempt(lock.attemptId());
      }
    }
  }

  private void addOutcome(AttemptOutcome outcome) {
    if (outcome.getDecision().getAbandon()) {
      abandonedAttempts.add(outcome.getAttemptId());
    } else if (Records.isCommit(outcome.getDecision())
        && committedAttempts.add(outcome.getAttemptId())) {
      checkAttempt(outcome.getAttemptId());
    }
  }

  private void addAccept(BreakReply reply) {
    Ballot ballot = getAcceptedBallot(reply.getRegister());
    if (accepts.addVote(ballot, reply.getVoter())) {
      chosenBallots.add(ballot);
    }
  }

  private void addChosenValue(BreakRequest request, SimulatedHost sender) {
    Register register = request.getRegister();
    LockBreak value = register.getLockBreak().toBuilder().clearSettled().build();
    if (!value.getChosen() || isExempt.test(request.getKey())) {
      return;
    }
    if (!chosenBallots.contains(getAcceptedBallot(register))) {
      throw new SimulationFailure(
          "unchosen_break",
          "%s announces %s, which no quorum has accepted"
              .formatted(sender, getAcceptedBallot(register)));
    }
    chosenValues.checkValue(new LockId(register.getAttemptId(), request.getKey()), value, sender);
    if (value.hasBrokenVersion()) {
      breaks.put(register.getAttemptId(), request.getKey(), value);
      if (!abandonedAttempts.contains(register.getAttemptId())) {
        breaksBeforeAbandon.add(new LockId(register.getAttemptId(), request.getKey()));
      }
      checkAttempt(register.getAttemptId());
    }
  }

  private void checkAttempt(long attemptId) {
    for (Map.Entry<ByteString, LockBreak> broken : breaks.row(attemptId).entrySet()) {
      LockId lock = new LockId(attemptId, broken.getKey());
      LockBreak value = broken.getValue();
      if ((expectedVersions.getOrDefault(lock, -1L) >= value.getBrokenVersion()
              || creditTimestamps.getOrDefault(lock, 0L) > value.getBrokenTimestamp())
          && ((deliveredWrites.contains(lock) && breaksBeforeAbandon.contains(lock))
              || committedAttempts.contains(attemptId))) {
        throw new SimulationFailure(
            "write_under_broken_lock",
            "attempt %d has written %s, whose lock is broken at version %d"
                .formatted(attemptId, lock.key().toStringUtf8(), value.getBrokenVersion()));
      }
    }
  }

  private static Ballot getAcceptedBallot(Register register) {
    return new Ballot(register.getAttemptId(), register.getAcceptedBallot());
  }
}
