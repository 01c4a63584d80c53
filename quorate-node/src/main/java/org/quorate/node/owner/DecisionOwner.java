package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.api.Limits;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;

/** The owner of decision records. It passes each message to its attempt's {@link OpenAttempt}. */
final class DecisionOwner {
  private static final int MAX_OPEN_ATTEMPT_COUNT = 16_384;
  private static final int MAX_RECOVERY_COUNT = 32;
  private static final long RECOVERY_SLICE_MILLIS = 10_000;

  private final OwnerContext context;
  private final Consumer<AttemptOutcome> onOutcome;
  private final ReceiptTimers receiptTimers;
  private final RegisterAcceptor acceptor;
  private final JobWindow recoveries;
  private final Map<Long, OpenAttempt> attemptsById = new HashMap<>();

  /** Creates a decision owner that passes each outcome it learns to {@code onOutcome}. */
  DecisionOwner(OwnerContext context, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.onOutcome = onOutcome;
    this.receiptTimers = new ReceiptTimers(context);
    this.acceptor = new RegisterAcceptor(context, receiptTimers);
    this.recoveries = new JobWindow(context.peer(), MAX_RECOVERY_COUNT, RECOVERY_SLICE_MILLIS);
  }

  /** Notes that {@code request} holds the receipt's lock. */
  void handleReceiptLock(Peer sender, LockRequest request, Role role) {
    ByteString receiptKey = Keys.getReceiptKey(request.getTransactionId());
    // A resolver that can send but not receive must not postpone the next one.
    if (!request.getAbortsTransaction()) {
      receiptTimers.restartTimer(role, receiptKey);
    } else if (isTracking(request.getAttemptId())) {
      return;
    } else {
      receiptTimers.ensureTimer(role, receiptKey);
    }
    int delayMillis = (request.getAbortsTransaction() ? 2 : 1) * request.getRecoveryDelayMillis();
    trackAttempt(
        request.getTransactionId(),
        request.getAttemptId(),
        attempt -> attempt.handleProgress(sender, delayMillis, request.getLearner()));
  }

  void handleProgress(Peer sender, Message message) {
    Progress progress = message.getProgress();
    OpenAttempt attempt = attemptsById.get(progress.getAttemptId());
    if (attempt != null) {
      attempt.handleProgress(sender, progress.getRecoveryDelayMillis(), progress.getLearner());
    }
  }

  void handleVoteCopy(Peer sender, Message message) {
    Votes votes = message.getVoteCopy();
    Decision known = context.recentDecisions().get(votes.getAttemptId());
    if (known == null) {
      trackAttempt(
          votes.getTransactionId(),
          votes.getAttemptId(),
          attempt -> attempt.handleVoteCopy(sender, votes));
    } else if (votes.getNotify()) {
      AttemptOutcome.Builder outcome =
          Records.createOutcome(votes.getTransactionId(), votes.getAttemptId(), known).toBuilder();
      for (Vote vote : votes.getVotesList()) {
        outcome.addEntries(AttemptOutcome.Entry.newBuilder().setKey(vote.getKey()));
      }
      context.peer().send(sender, Message.newBuilder().setOutcomeAnnouncement(outcome));
    }
  }

  void handleRegisterCopy(Peer sender, Message message) {
    RegisterReply reply = message.getRegisterCopy();
    trackAttempt(
        reply.getTransactionId(),
        reply.getAttemptId(),
        attempt -> attempt.handleRegisterCopy(reply));
  }

  void handleRegisterRequest(Peer sender, Message message) {
    RegisterRequest request = message.getRegisterRequest();
    checkRequest(request);
    long attemptId = request.getAttemptId();
    if (!isOpen(sender, message, request.getTransactionId(), attemptId, request.getEpoch())) {
      return;
    }
    if (isTracking(attemptId) || attemptsById.size() < MAX_OPEN_ATTEMPT_COUNT) {
      trackAttempt(
          request.getTransactionId(),
          attemptId,
          attempt -> attempt.handleRegisterRequest(sender, message));
      return;
    }
    // Co-owners' recoveries need this acceptor even if its own table is full.
    OpenAttempt untracked =
        new OpenAttempt(context, this, Keys.getReceiptKey(request.getTransactionId()), attemptId);
    untracked.handleRegisterRequest(sender, message);
    untracked.close();
  }

  void handleOutcomeRequest(Peer sender, Message message) {
    OutcomeRequest request = message.getOutcomeRequest();
    if (isOpen(
        sender, message, request.getTransactionId(), request.getAttemptId(), request.getEpoch())) {
      trackAttempt(
          request.getTransactionId(),
          request.getAttemptId(),
          attempt -> attempt.handleOutcomeRequest(sender, message));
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

  /** Like {@link #recordDecision}, but forgets an ID whose only trace here is a shed attempt. */
  void recordOutcome(LiveRow row, AttemptOutcome outcome) {
    if (outcome.getShed() && !row.isPending()) {
      receiptTimers.cancelTimer(row.getKey());
    } else {
      recordDecision(row, outcome.getAttemptId(), outcome.getDecision());
    }
  }

  /** Keeps {@code decision} in the register until the receipt answers for it. */
  private void recordDecision(LiveRow row, long attemptId, Decision decision) {
    Register register = row.getRegister(attemptId);
    if (row.getRecord().getVersion() == 0 && !register.hasChosen()) {
      context.rows().putRegister(row, register.toBuilder().setChosen(decision).build());
    }
    adoptRow(row);
  }

  boolean isTracking(long attemptId) {
    return attemptsById.containsKey(attemptId);
  }

  /** Ends the work on an attempt, and tells the peers that depend on this node for its outcome. */
  void finishAttempt(AttemptOutcome outcome) {
    OpenAttempt attempt = attemptsById.get(outcome.getAttemptId());
    if (attempt != null) {
      forgetAttempt(outcome.getAttemptId());
      attempt.announceOutcome(outcome);
    }
  }

  void forgetAttempt(long attemptId) {
    requireNonNull(attemptsById.remove(attemptId)).close();
  }

  void applyOutcome(AttemptOutcome outcome) {
    onOutcome.accept(outcome);
  }

  RegisterAcceptor getAcceptor() {
    return acceptor;
  }

  Timer submitRecovery(long position, Supplier<Timer> starter) {
    return recoveries.submitJob(position, starter);
  }

  private static void checkRequest(RegisterRequest request) {
    Proposal proposal = request.getProposal();
    checkArgument(
        request.getBallot() > 0 || (request.getBallot() == 0 && request.hasProposal()),
        "invalid ballot %s",
        request.getBallot());
    checkArgument(
        proposal.getWritesCount() + proposal.getConditionsCount() <= Limits.MAX_RECORD_COUNT + 1
            && proposal.getBackupsCount() <= Shards.OWNER_COUNT,
        "proposal exceeds a limit");
    proposal.getBackupsList().forEach(Peer::checkEncoding);
    ByteString receiptKey = OwnerContext.toReceiptKey(request.getTransactionId());
    for (KeyChange write : proposal.getWritesList()) {
      Change.Replace replace = write.getChange().getReplace();
      checkArgument(
          write.getKey().size() <= Limits.MAX_KEY_BYTES
              && replace.getValue().size() <= Limits.MAX_VALUE_BYTES
              && Records.isSelfContained(write.getChange()),
          "proposal has an invalid write");
      if (Keys.isReceiptKey(write.getKey())) {
        checkArgument(
            write.getKey().equals(receiptKey) && replace.getExpectedVersion() == 0,
            "invalid change of a receipt");
        Records.parseReceipt(replace.getValue());
      }
    }
  }

  /** Runs {@code action} unless the attempt is decided, not this node's, or past the limit. */
  private void trackAttempt(
      ByteString transactionId, long attemptId, Consumer<OpenAttempt> action) {
    OpenAttempt attempt = attemptsById.get(attemptId);
    if (attempt == null) {
      ByteString receiptKey = OwnerContext.toReceiptKey(transactionId);
      if (context.recentDecisions().containsKey(attemptId)
          || attemptsById.size() >= MAX_OPEN_ATTEMPT_COUNT
          || context.roles().findLatestRole(context.rows().getPosition(receiptKey)) == null) {
        return;
      }
      attempt = new OpenAttempt(context, this, receiptKey, attemptId);
      attemptsById.put(attemptId, attempt);
    }
    action.accept(attempt);
  }

  /** Returns false after answering that the attempt's register is elsewhere or decided. */
  private boolean isOpen(
      Peer sender, Message message, ByteString transactionId, long attemptId, long epoch) {
    ByteString receiptKey = OwnerContext.toReceiptKey(transactionId);
    Role role =
        context
            .gate()
            .admitRequest(
                sender, message, receiptKey, context.rows().getPosition(receiptKey), epoch);
    if (role == null) {
      return false;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    AttemptOutcome outcome = context.findOutcome(role, row, attemptId);
    Decision recent = context.recentDecisions().get(attemptId);
    if (outcome == null && recent != null) {
      outcome = Records.createOutcome(transactionId, attemptId, recent);
      recordDecision(row, attemptId, recent);
    }
    if (outcome != null) {
      context.peer().sendReply(sender, message, Message.newBuilder().setOutcomeReply(outcome));
    }
    return outcome == null;
  }
}
