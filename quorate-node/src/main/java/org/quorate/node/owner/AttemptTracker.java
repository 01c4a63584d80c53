package org.quorate.node.owner;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Records;
import org.quorate.protocol.coordinator.PeerContext;
import org.quorate.protocol.coordinator.Proposer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;

/** Tracks a decision owner's undecided attempts, and recovers those that make no progress. */
final class AttemptTracker {
  private static final int MAX_OPEN_ATTEMPT_COUNT = 16_384;
  private static final int MAX_RECOVERY_COUNT = 32;
  private static final long RECOVERY_TURN_MILLIS = 10_000;

  private final OwnerContext context;
  private final JobWindow recoveries;
  private final PeerContext peer;
  private final Consumer<AttemptOutcome> onOutcome;
  private final Map<Long, OpenAttempt> attemptsById = new HashMap<>();

  /** Creates a tracker that passes the outcome of each recovery to {@code onOutcome}. */
  AttemptTracker(OwnerContext context, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.recoveries = new JobWindow(context.peer(), MAX_RECOVERY_COUNT, RECOVERY_TURN_MILLIS);
    this.peer = context.peer();
    this.onOutcome = onOutcome;
  }

  boolean isTracking(long attemptId) {
    return attemptsById.containsKey(attemptId);
  }

  @Nullable OpenAttempt findAttempt(long attemptId) {
    return attemptsById.get(attemptId);
  }

  /** Returns the attempt's state, or null if it is decided, not this node's, or past the limit. */
  @Nullable OpenAttempt trackAttempt(ByteString transactionId, long attemptId) {
    OpenAttempt attempt = attemptsById.get(attemptId);
    if (attempt != null
        || context.recentDecisions().containsKey(attemptId)
        || attemptsById.size() >= MAX_OPEN_ATTEMPT_COUNT) {
      return attempt;
    }
    ByteString receiptKey = OwnerContext.toReceiptKey(transactionId);
    long position = context.rows().getPosition(receiptKey);
    if (context.roles().findLatestRole(position) == null) {
      return null;
    }
    attempt = new OpenAttempt(transactionId, attemptId, receiptKey, position);
    attemptsById.put(attemptId, attempt);
    return attempt;
  }

  void postponeRecovery(OpenAttempt attempt) {
    scheduleRecovery(attempt, attempt.recoveryDelayMillis);
  }

  /** Staggers the owners by a rank that differs between attempts, so that ballots rarely duel. */
  void scheduleRecovery(OpenAttempt attempt, long delayMillis) {
    Role role = context.roles().findLatestRole(attempt.position);
    int rank =
        role == null
            ? 0
            : LongMath.mod(
                (attempt.attemptId >>> 8) + role.getOwnerIndex(), role.getOwners().size());
    long totalMillis = delayMillis + rank * Math.min(attempt.recoveryDelayMillis * 2L / 5, 500);
    attempt.recoveryTimer.cancel();
    attempt.recoveryTimer = peer.schedule(totalMillis, () -> recoverAttempt(attempt));
  }

  /** Ends the work on an attempt, and tells the peers that depend on this node for its outcome. */
  void finishAttempt(AttemptOutcome outcome) {
    OpenAttempt attempt = attemptsById.get(outcome.getAttemptId());
    if (attempt == null) {
      return;
    }
    forgetAttempt(attempt);
    AttemptOutcome bare = outcome.toBuilder().clearEntries().build();
    attempt.askers.forEach(
        (asker, requestId) ->
            peer.send(asker, Message.newBuilder().setRequestId(requestId).setAttemptOutcome(bare)));
    attempt.voters.forEach(
        (owner, voter) -> {
          if (attempt.notifiesAllVoters || (attempt.notifiesAssignedVoters && voter.isAssigned)) {
            peer.send(
                owner,
                Message.newBuilder().setAttemptOutcome(attempt.addressOutcome(bare, voter.keys)));
          }
        });
  }

  /** A backup that learns the outcome before it has accepted still owes the coordinator a reply. */
  void tellCoordinator(OpenAttempt attempt, Decision decision) {
    if (attempt.coordinator != null && attempt.coordinatorRequestId != 0) {
      peer.send(
          attempt.coordinator,
          Message.newBuilder()
              .setRequestId(attempt.coordinatorRequestId)
              .setAttemptOutcome(
                  Records.createOutcome(attempt.transactionId, attempt.attemptId, decision)));
    }
  }

  private void recoverAttempt(OpenAttempt attempt) {
    Role role = context.roles().findVotingRole(attempt.receiptKey, attempt.position);
    if (role == null) {
      // The holders of its locks ask the new owners.
      forgetAttempt(attempt);
      return;
    }
    LiveRow row = context.rows().getRow(attempt.receiptKey);
    AttemptOutcome known = context.findOutcome(role, row, attempt.attemptId);
    if (known != null) {
      onOutcome.accept(known);
      return;
    }
    postponeRecovery(attempt);
    if (attempt.recovery == Timer.NONE && !context.store().isBacklogged()) {
      attempt.recovery = recoveries.submitJob(attempt.position, () -> startProposer(role, attempt));
    }
  }

  private Timer startProposer(Role role, OpenAttempt attempt) {
    LiveRow row = context.rows().getRow(attempt.receiptKey);
    peer.countEvent("recoveries");
    Proposer proposer =
        new Proposer(
            peer,
            attempt.transactionId,
            attempt.attemptId,
            row.getRegister(attempt.attemptId).getPromisedBallot(),
            outcome -> announceRecovered(role, attempt, outcome));
    Decision commit = attempt.findDelegatedCommit();
    proposer.propose(commit == null ? Records.ABANDON : commit);
    return proposer::close;
  }

  private void announceRecovered(Role role, OpenAttempt attempt, AttemptOutcome outcome) {
    attempt.notifiesAllVoters = true;
    onOutcome.accept(outcome);
    if (outcome.hasDecision()) {
      tellCoordinator(attempt, outcome.getDecision());
    }
    AttemptOutcome.Builder addressed =
        attempt.addressOutcome(outcome, ImmutableList.of(attempt.receiptKey));
    role.getOwners()
        .forEach(owner -> peer.send(owner, Message.newBuilder().setAttemptOutcome(addressed)));
  }

  private void forgetAttempt(OpenAttempt attempt) {
    attemptsById.remove(attempt.attemptId);
    attempt.recoveryTimer.cancel();
    attempt.recovery.cancel();
  }
}
