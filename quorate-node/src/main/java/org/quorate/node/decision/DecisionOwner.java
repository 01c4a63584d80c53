package org.quorate.node.decision;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.Relays;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;

/** The owner of decision records. It passes each message to its attempt's {@link OpenAttempt}. */
public final class DecisionOwner {
  /** No lock has this attempt ID. Its register records that a delegated ID needs an outcome. */
  public static final long PLACEHOLDER_ATTEMPT_ID = 0;

  private static final int MAX_OPEN_ATTEMPT_COUNT = 16_384;
  private static final int MAX_RECOVERY_COUNT = 32;
  private static final long RECOVERY_SLICE_MILLIS = 10_000;

  /** Each key's read lock, its write, and the lock of the receipt that precedes it. */
  private static final int MAX_ORIGIN_COUNT = 3 * Records.MAX_KEY_COUNT;

  private final OwnerContext context;
  private final Consumer<AttemptOutcome> onOutcome;
  private final ReceiptTimers receiptTimers;
  private final RegisterAcceptor acceptor;
  private final JobWindow recoveries;

  /** For the steps of recoveries that wait for record shards. */
  private final JobWindow recordCalls;

  private final Map<Long, OpenAttempt> attemptsById = new HashMap<>();

  /** Creates a decision owner that passes each outcome it learns to {@code onOutcome}. */
  public DecisionOwner(OwnerContext context, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.onOutcome = onOutcome;
    this.receiptTimers = new ReceiptTimers(context);
    this.acceptor = new RegisterAcceptor(context, receiptTimers);
    this.recoveries = new JobWindow(context.peer(), MAX_RECOVERY_COUNT, RECOVERY_SLICE_MILLIS);
    this.recordCalls = new JobWindow(context.peer(), MAX_RECOVERY_COUNT, RECOVERY_SLICE_MILLIS);
  }

  /** Notes that {@code request} holds the receipt's lock. */
  public void handleReceiptLock(
      Peer sender, LockRequest request, Replica replica, ByteString receiptKey) {
    if (!Keys.isReceiptOf(receiptKey, request.getTransactionId())) {
      // A delegate has locked a member's receipt. Its register is in its own decision record.
      receiptTimers.ensureTimer(replica, receiptKey);
      return;
    }
    if (!request.getMemberTransactionId().isEmpty()) {
      openDelegatedId(request.getMemberTransactionId(), receiptTimers::ensureTimer);
    }
    // A resolver that can send but not receive must not postpone the next one.
    if (!request.getAbortsTransaction()) {
      receiptTimers.restartTimer(replica, receiptKey);
    } else if (isTracking(request.getAttemptId())) {
      return;
    } else {
      receiptTimers.ensureTimer(replica, receiptKey);
    }
    int delayMillis = (request.getAbortsTransaction() ? 2 : 1) * request.getRecoveryDelayMillis();
    trackAttempt(
        request.getTransactionId(),
        request.getAttemptId(),
        attempt -> attempt.handleProgress(sender, delayMillis, request.getLearner()));
  }

  /** Notes that a member waits for its delegate. Only the member postpones the abort of its ID. */
  public void handleDelegationNotice(Peer sender, Message message) {
    openDelegatedId(message.getDelegationNotice().getTransactionId(), receiptTimers::restartTimer);
  }

  /** Stores a register, from which a restart or a handoff restores the timer (promise 4). */
  private void openDelegatedId(
      ByteString transactionId, BiConsumer<Replica, ByteString> startTimer) {
    ByteString receiptKey = OwnerContext.toReceiptKey(transactionId);
    Replica replica =
        context.replicas().findWritableReplica(context.rows().getPosition(receiptKey));
    if (replica == null
        || replica.isReceiptExpired(transactionId)
        || context.store().isBacklogged()) {
      return;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    if (row.getRecord().getVersion() == 0) {
      recordDecision(row, PLACEHOLDER_ATTEMPT_ID, Records.ABANDON);
      startTimer.accept(replica, receiptKey);
    }
  }

  /** Notes that the call of {@code request} still runs, though not by this node's network time. */
  public void handleLateRequest(LockRequest request, Replica replica, ByteString key) {
    if (!request.getAbortsTransaction() && Keys.isReceiptOf(key, request.getTransactionId())) {
      receiptTimers.postponeTimer(replica, key);
    }
  }

  /** Returns whether {@code request} is a timer's abort of an ID whose call still runs. */
  public boolean isPrematureAbort(LockRequest request, ByteString key) {
    return request.getUnprompted() && receiptTimers.hasRecentActivity(key);
  }

  public void handleProgress(Peer sender, Message message) {
    Progress progress = message.getProgress();
    OpenAttempt attempt = attemptsById.get(progress.getAttemptId());
    if (attempt != null) {
      attempt.handleProgress(sender, progress.getRecoveryDelayMillis(), progress.getLearner());
      attempt.publishMinTimestamp(progress.getMinTimestamp());
      ByteString receiptKey = OwnerContext.toReceiptKey(progress.getTransactionId());
      Replica replica =
          context.replicas().findActiveReplica(context.rows().getPosition(receiptKey));
      if (replica != null) {
        receiptTimers.postponeTimer(replica, receiptKey);
      }
    }
  }

  public void handleVoteCopy(Peer sender, Message message) {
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

  public void handleRegisterCopy(Peer sender, Message message) {
    RegisterReply reply = message.getRegisterCopy();
    trackAttempt(
        reply.getTransactionId(),
        reply.getAttemptId(),
        attempt -> attempt.handleRegisterCopy(reply));
  }

  public void handleRegisterRequest(Peer sender, Message message) {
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

  public void handleOutcomeRequest(Peer sender, Message message) {
    OutcomeRequest request = message.getOutcomeRequest();
    if (request.hasRenunciation()) {
      // A member needs its own attempt for starts_recovery.
      checkArgument(request.getStartsRecovery(), "a renunciation needs starts_recovery");
      Peer.checkEncoding(request.getRenunciation().getLearner());
    }
    if (sender.principal().isMember() && !request.getStartsRecovery()) {
      subscribeMember(sender, message);
    } else if (isOpen(
        sender, message, request.getTransactionId(), request.getAttemptId(), request.getEpoch())) {
      trackAttempt(
          request.getTransactionId(),
          request.getAttemptId(),
          attempt -> attempt.handleOutcomeRequest(sender, message));
    }
  }

  /** Creates no state, because a member may name any pair of a transaction and an attempt. */
  private void subscribeMember(Peer member, Message message) {
    OutcomeRequest request = message.getOutcomeRequest();
    long attemptId = request.getAttemptId();
    ByteString receiptKey = OwnerContext.toReceiptKey(request.getTransactionId());
    Replica replica = admitRequest(member, message, receiptKey, request.getEpoch());
    if (replica == null) {
      return;
    }
    AttemptOutcome stored =
        context.findOutcome(replica, context.rows().getRow(receiptKey), attemptId);
    // The cache is keyed by the attempt alone, which may be another principal's.
    Decision cached = context.recentDecisions().get(attemptId);
    Decision decision =
        stored != null && stored.hasDecision()
            ? stored.getDecision()
            : cached == null ? null : Records.redactDecision(cached);
    OpenAttempt attempt = attemptsById.get(attemptId);
    if (decision != null) {
      context
          .peer()
          .sendReply(
              member,
              message,
              Message.newBuilder()
                  .setOutcomeReply(
                      Records.createOutcome(request.getTransactionId(), attemptId, decision)));
    } else if (attempt != null) {
      attempt.addSubscriber(member, message);
    }
  }

  private @Nullable Replica admitRequest(
      Peer sender, Message message, ByteString receiptKey, long epoch) {
    return context
        .gate()
        .admitRequest(sender, message, receiptKey, context.rows().getPosition(receiptKey), epoch);
  }

  /** Takes charge of a receipt's row after a merge or an activation. */
  public void adoptRow(LiveRow row) {
    Replica replica = context.replicas().findActiveReplica(row.getPosition());
    if (replica != null && replica.getConfiguration().hasPendingRevival()) {
      restoreReceipt(row);
    }
    if (row.getRecord().getVersion() > 0) {
      receiptTimers.cancelTimer(row.getKey());
    } else if (replica != null && row.isPending()) {
      receiptTimers.ensureTimer(replica, row.getKey());
    }
  }

  /** Writes the receipt of a chosen COMMIT, which a revived shard cannot fetch from any owner. */
  private void restoreReceipt(LiveRow row) {
    Register register =
        Iterables.find(row.getRegisters(), stored -> Records.isCommit(stored.getChosen()), null);
    if (register == null) {
      return;
    }
    Decision decision = register.getChosen();
    RecordLock lock = row.getLock(register.getAttemptId());
    ByteString value =
        lock != null && lock.hasChange()
            ? lock.getChange().getReplace().getValue()
            : (decision.hasReceipt() ? decision.getReceipt() : AbortedReceipts.EXPIRED)
                .toByteString();
    Record.Builder receipt =
        Record.newBuilder()
            .setKey(row.getKey())
            .setVersion(1)
            .setTimestamp(decision.getCommitTimestamp())
            .setWriter(register.getAttemptId())
            .setValue(value);
    context.rows().installRecord(row, receipt.build());
  }

  /** Keeps {@code decision} in the register until the receipt answers for it. */
  public void recordDecision(LiveRow row, long attemptId, Decision decision) {
    Register register = row.getRegister(attemptId);
    if (row.getRecord().getVersion() == 0 && !register.hasChosen()) {
      Decision chosen =
          Records.commitsTransaction(decision) && isExpiredByRevival(row, attemptId)
              ? decision.toBuilder().setReceipt(AbortedReceipts.EXPIRED).build()
              : decision;
      context.rows().putRegister(row, register.toBuilder().setChosen(chosen).build());
    }
    adoptRow(row);
  }

  /**
   * Returns whether a revival may have passed its check for lost writes without the receipt of
   * {@code row}. That check waits only for the attempts that have locked their receipts.
   */
  private boolean isExpiredByRevival(LiveRow row, long attemptId) {
    Replica replica = context.replicas().findLatestReplica(row.getPosition());
    return replica != null
        && (row.getLock(attemptId) == null
            || !replica.getConfiguration().getPendingRevival().getTakesLostWrites())
        && replica.precedesRevival(Keys.getTransactionId(row.getKey()));
  }

  public boolean isTracking(long attemptId) {
    return attemptsById.containsKey(attemptId);
  }

  /** Ends the work on an attempt, and tells the peers that depend on this node for its outcome. */
  public void finishAttempt(AttemptOutcome outcome) {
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
    onOutcome.accept(
        mayReplaceLostCommit(outcome)
            ? outcome.toBuilder().setDecision(Recovery.EXPIRING_ABANDON).build()
            : outcome);
  }

  /**
   * Returns whether {@code outcome} is an ABANDON of an attempt that lost owners may have
   * committed. The ID of a member whose receipt it has locked in another shard then expires too.
   */
  private boolean mayReplaceLostCommit(AttemptOutcome outcome) {
    if (!outcome.getDecision().getAbandon() || outcome.hasReceiptAborted()) {
      return false;
    }
    long position = context.rows().getPosition(Keys.getReceiptKey(outcome.getTransactionId()));
    Replica replica = context.replicas().findLatestReplica(position);
    return replica != null && replica.precedesRevival(outcome.getTransactionId());
  }

  public RegisterAcceptor getAcceptor() {
    return acceptor;
  }

  Timer submitRecovery(ByteString receiptKey, Supplier<Timer> starter) {
    return recoveries.submitJob(
        context.rows().getPosition(receiptKey), receiptTimers.getPriority(receiptKey), starter);
  }

  Timer submitWrites(ByteString receiptKey, WriteDelivery delivery, List<KeyChange> writes) {
    delivery.submitJobs(recordCalls, receiptTimers.getPriority(receiptKey), writes);
    return delivery::close;
  }

  Timer submitResolution(ByteString receiptKey, StagedResolution resolution, boolean isAwaited) {
    resolution.submitJobs(
        recordCalls,
        isAwaited ? JobWindow.AWAITED_PRIORITY : receiptTimers.getPriority(receiptKey));
    return resolution::close;
  }

  private static void checkRequest(RegisterRequest request) {
    Proposal proposal = request.getProposal();
    List<ByteString> conditionKeys = Proposals.listKeys(proposal);
    checkArgument(
        request.getBallot() > 0 || (request.getBallot() == 0 && request.hasProposal()),
        "invalid ballot %s",
        request.getBallot());
    checkArgument(
        proposal.getWritesCount() + conditionKeys.size() <= Records.MAX_KEY_COUNT
            && Iterables.all(conditionKeys, key -> key.size() <= Limits.MAX_KEY_BYTES)
            && proposal.getBackupsCount() <= Shards.OWNER_COUNT
            && proposal.getOriginsCount() <= MAX_ORIGIN_COUNT,
        "proposal exceeds a limit");
    for (QuorumOrigin origin : proposal.getOriginsList()) {
      checkArgument(
          Shards.isValid(origin.getShard()), "invalid origin shard %s", origin.getShard());
    }
    ByteString receiptKey = OwnerContext.toReceiptKey(request.getTransactionId());
    if (proposal.getDecision().hasStaged()) {
      checkArgument(
          request.getBallot() == Ballots.FIRST_PROPOSAL
              && proposal.getWritesCount() == 1
              && proposal.getConditionsCount() + proposal.getConditionKeysCount() == 0,
          "STAGED needs ballot 0, one receipt and no condition; got ballot %s",
          request.getBallot());
      Proposals.checkStaged(proposal.getDecision(), receiptKey);
    } else if (request.hasProposal()) {
      Records.checkDecision(proposal.getDecision());
    }
    Relays.checkShards(proposal.getRelayShardsList());
    proposal.getBackupsList().forEach(Peer::checkEncoding);
    if (!proposal.getLearner().isEmpty()) {
      Peer.checkEncoding(proposal.getLearner());
    }
    for (KeyChange write : proposal.getWritesList()) {
      checkArgument(
          write.getKey().equals(receiptKey) || Ballots.isRecovery(request.getBallot()),
          "a proposal at the coordinator's ballot %s may write only its own receipt",
          request.getBallot());
      Change.Replace replace = write.getChange().getReplace();
      checkArgument(
          write.getKey().size() <= Limits.MAX_KEY_BYTES
              && replace.getValue().size() <= Limits.MAX_VALUE_BYTES
              && Records.isSelfContained(write.getChange())
              && (!write.getIrrevocable() || Ballots.isRecovery(request.getBallot())),
          "proposal has an invalid write");
      if (Keys.isReceiptKey(write.getKey())) {
        checkArgument(replace.getExpectedVersion() == 0, "invalid change of a receipt");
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
          || context.replicas().findLatestReplica(context.rows().getPosition(receiptKey)) == null) {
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
    Replica replica = admitRequest(sender, message, receiptKey, epoch);
    if (replica == null) {
      return false;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    AttemptOutcome outcome = context.findOutcome(replica, row, attemptId);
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
