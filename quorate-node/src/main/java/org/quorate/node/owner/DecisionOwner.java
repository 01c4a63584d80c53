package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.coordinator.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;

/** The owner of decision records: tracks their receipts, and answers requests about attempts. */
final class DecisionOwner {
  private final OwnerContext context;
  private final AttemptTracker attempts;
  private final PeerContext peer;
  private final ReceiptTimers receiptTimers;
  private final RegisterAcceptor acceptor;
  private final BackupCoordinator backup;

  /** Creates a decision owner that passes each outcome it learns to {@code onOutcome}. */
  DecisionOwner(OwnerContext context, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.attempts = new AttemptTracker(context, onOutcome);
    this.peer = context.peer();
    this.receiptTimers = new ReceiptTimers(context);
    this.acceptor = new RegisterAcceptor(context, receiptTimers);
    this.backup = new BackupCoordinator(context, attempts, acceptor, onOutcome);
  }

  /** Handles {@code message} and returns true if it is meant for a decision owner. */
  boolean handleMessage(Peer sender, Message message) {
    if (message.hasVotes() && message.getRequestId() == 0) {
      backup.handleVotes(sender, message.getVotes());
    } else if (message.hasRegisterReply() && message.getRequestId() == 0) {
      backup.handleAnnouncedAccept(message.getRegisterReply());
    } else if (message.hasProgress()) {
      backup.handleProgress(sender, message);
    } else if (message.hasRegisterRequest()) {
      handleRegisterRequest(sender, message);
    } else if (message.hasOutcomeRequest()) {
      handleOutcomeRequest(sender, message);
    } else {
      return false;
    }
    return true;
  }

  boolean isTracking(long attemptId) {
    return attempts.isTracking(attemptId);
  }

  /** Notes that the coordinator has asked for the receipt's lock. */
  void handleReceiptLock(LiveRow row, Lock lock, int recoveryDelayMillis) {
    Role role = requireNonNull(context.roles().findActiveRole(row.getPosition()));
    boolean isAbort = Records.parseReceipt(lock.getChange().getReplace().getValue()).getAborted();
    if (isAbort) {
      // A resolver that fails must not postpone the next one.
      receiptTimers.ensureTimer(role, row.getKey());
    } else {
      receiptTimers.restartTimer(role, row.getKey());
    }
    OpenAttempt attempt = attempts.trackAttempt(lock.getTransactionId(), lock.getAttemptId());
    if (attempt != null && !attempt.isAbort) {
      attempt.isAbort = isAbort;
      attempt.recoveryDelayMillis = recoveryDelayMillis;
      attempts.scheduleRecovery(attempt, (isAbort ? 2L : 1L) * recoveryDelayMillis);
    }
  }

  /** See {@link BackupCoordinator#recordBackups}. */
  void recordBackups(LockRequest request) {
    backup.recordBackups(request);
  }

  /** Notes who has announced an outcome. A coordinator tells all voters itself. */
  void handleOutcomeSender(Peer sender, AttemptOutcome outcome) {
    OpenAttempt attempt = attempts.findAttempt(outcome.getAttemptId());
    if (attempt != null && sender.equals(attempt.coordinator)) {
      attempt.notifiesAssignedVoters = false;
    }
  }

  /** Takes charge of a receipt's row after a merge or an activation. */
  void adoptRow(LiveRow row) {
    Role role = context.roles().findActiveRole(row.getPosition());
    if (row.getRecord().getVersion() > 0) {
      receiptTimers.cancelTimer(row.getKey());
    } else if (role != null && row.isPending()) {
      receiptTimers.ensureTimer(role, row.getKey());
    }
  }

  /** Keeps {@code decision} in the register until the receipt answers for it. */
  void recordDecision(LiveRow row, long attemptId, Decision decision) {
    Register register = row.getRegister(attemptId);
    if (row.getRecord().getVersion() == 0 && !register.hasChosen()) {
      context.rows().putRegister(row, register.toBuilder().setChosen(decision).build());
    }
    adoptRow(row);
  }

  /** See {@link AttemptTracker#finishAttempt}. */
  void finishAttempt(AttemptOutcome outcome) {
    attempts.finishAttempt(outcome);
  }

  private void handleRegisterRequest(Peer sender, Message message) {
    RegisterRequest request = message.getRegisterRequest();
    checkArgument(
        request.getBallot() > 0 || (request.getBallot() == 0 && request.hasDecision()),
        "invalid ballot %s",
        request.getBallot());
    OpenRow open =
        findOpenRow(
            sender,
            message,
            request.getTransactionId(),
            request.getAttemptId(),
            request.getEpoch());
    if (open == null || context.store().isBacklogged()) {
      return;
    }
    OpenAttempt attempt = attempts.trackAttempt(request.getTransactionId(), request.getAttemptId());
    if (attempt != null) {
      attempts.postponeRecovery(attempt);
      if (request.getBallot() == 0 && attempt.delegation != null) {
        backup.acceptAtBallotZero(attempt, request.getDecision());
      }
    }
    RegisterReply reply =
        acceptor.updateRegister(
            open.role(),
            open.row(),
            request.getAttemptId(),
            request.getBallot(),
            request.hasDecision() ? request.getDecision() : null);
    context
        .store()
        .sync(() -> peer.sendReply(sender, message, Message.newBuilder().setRegisterReply(reply)));
  }

  private void handleOutcomeRequest(Peer sender, Message message) {
    OutcomeRequest request = message.getOutcomeRequest();
    if (findOpenRow(
            sender, message, request.getTransactionId(), request.getAttemptId(), request.getEpoch())
        == null) {
      return;
    }
    boolean isNew = !isTracking(request.getAttemptId());
    OpenAttempt attempt = attempts.trackAttempt(request.getTransactionId(), request.getAttemptId());
    if (attempt != null) {
      attempt.addAsker(sender, message.getRequestId());
      if (isNew) {
        attempts.scheduleRecovery(attempt, request.getOverdue() ? 0 : attempt.recoveryDelayMillis);
      }
    }
  }

  private record OpenRow(Role role, LiveRow row) {}

  /** Returns the receipt's row, or null after answering that it is elsewhere or decided. */
  private @Nullable OpenRow findOpenRow(
      Peer sender, Message message, ByteString transactionId, long attemptId, long epoch) {
    ByteString receiptKey = OwnerContext.toReceiptKey(transactionId);
    Role role =
        context
            .gate()
            .admitRequest(
                sender, message, receiptKey, context.rows().getPosition(receiptKey), epoch);
    if (role == null) {
      return null;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    AttemptOutcome outcome = context.findOutcome(role, row, attemptId);
    Decision recent = context.recentDecisions().get(attemptId);
    if (outcome == null && recent != null) {
      outcome = Records.createOutcome(transactionId, attemptId, recent);
      recordDecision(row, attemptId, recent);
    }
    if (outcome == null) {
      return new OpenRow(role, row);
    }
    peer.sendReply(sender, message, Message.newBuilder().setAttemptOutcome(outcome));
    return null;
  }
}
