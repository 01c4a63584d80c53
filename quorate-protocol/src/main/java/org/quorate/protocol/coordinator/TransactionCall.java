package org.quorate.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ValueReference;

/** One call that runs a transaction: executions of its body, their attempts, and the result. */
final class TransactionCall implements Attempt.Listener {
  private static final int MIN_RECOVERY_DELAY_MILLIS = 400;
  private static final int MAX_RECOVERY_DELAY_MILLIS = 6_000;
  private static final int MAX_BACKOFF_FACTOR = 4;
  private static final int BACKUP_COUNT = 4;

  /** What a turn at a contended record allows for the transaction function itself. */
  private static final int TURN_SLACK_MILLIS = 20;

  private final PeerContext context;
  private final TransactionId id;
  private final ByteString encodedId;
  private final ByteString receiptKey;
  private final TransactionBody body;
  private final Consumer<TransactionResult> callback;
  private final long deadlineMillis;
  private final CallSnapshots snapshots;
  private final Map<ByteString, Long> firstEpochs = new HashMap<>();

  /** R9: true while this client created the ID and no other call of it has used the ID. */
  private boolean isOnlyUse;

  private int sheddingRank = SheddingRanks.EXEMPT;
  private long priority;
  private int attemptCount;
  private int recoveryCount;
  private long abandonedAttemptId;
  private Attempt.@Nullable Failure lastFailure;
  private Set<ByteString> doubtedKeys = ImmutableSet.of();
  private boolean spannedEpochs;
  private boolean hasUploaded;
  private boolean isOutOfTime;
  private boolean finished;

  /** Set once the call only seeks an aborted receipt. */
  private TransactionResult.@Nullable Refused refusal;

  private @Nullable Execution execution;
  private @Nullable Attempt attempt;
  private @Nullable ValueUpload upload;
  private @Nullable EscrowWait escrowWait;
  private Timer deadlineTimer = Timer.NONE;
  private Timer retryTimer = Timer.NONE;

  TransactionCall(
      PeerContext context,
      TransactionId id,
      boolean isOnlyUse,
      long timeoutMillis,
      TransactionBody body,
      Consumer<TransactionResult> callback) {
    this.id = id;
    this.encodedId = ByteString.copyFrom(id.toByteArray());
    this.receiptKey = Keys.getReceiptKey(encodedId);
    this.isOnlyUse = isOnlyUse;
    this.body = body;
    this.callback = callback;
    this.deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    this.context = context.withEpochObserver(this::observeEpoch);
    this.snapshots = new CallSnapshots(this.context, receiptKey, this);
  }

  /** Lets overloaded owners reject the first requests of this call. */
  void setSheddingRank(int rank) {
    sheddingRank = rank;
  }

  /** A call is exempt once owners have worked for it, so that none of that work is wasted. */
  int getSheddingRank() {
    boolean isNew =
        attemptCount == 0 && snapshots.getTimestamp() == 0 && !hasUploaded && refusal == null;
    return isNew ? sheddingRank : SheddingRanks.EXEMPT;
  }

  /** Starts the call; {@code isConnected} is false if no node answered within the timeout. */
  void start(boolean isConnected) {
    if (!isConnected) {
      finish(
          isOnlyUse
              ? new TransactionResult.Refused(
                  id, RefusalReason.UNAVAILABLE, "no node of the network answered")
              : new TransactionResult.Unknown(id));
      return;
    }
    // The random microseconds make a priority identify its transaction in the owners' queues.
    priority = context.clock().getTimestamp() + context.environment().random().nextInt(1_000);
    long remainingMillis = Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
    // The end of the timeout is kept for turning an open attempt into a definite refusal.
    long reserveMillis = Math.min(remainingMillis / 4, 3 * context.getSlowRoundTripMillis());
    deadlineTimer =
        context.schedule(remainingMillis - reserveMillis, () -> enterReserve(reserveMillis));
    executeBody();
  }

  /** A call that has uploaded large values may use half of the reserve to finish its commit. */
  private void enterReserve(long reserveMillis) {
    if (hasUploaded) {
      deadlineTimer = context.schedule(reserveMillis / 2, () -> stopRetrying(reserveMillis / 2));
    } else {
      stopRetrying(reserveMillis);
    }
  }

  /** Records that another call of this client uses the same ID. */
  void markShared() {
    isOnlyUse = false;
  }

  private void stopRetrying(long reserveMillis) {
    isOutOfTime = true;
    deadlineTimer =
        context.schedule(reserveMillis, () -> finish(new TransactionResult.Unknown(id)));
    if (refusal != null) {
      return;
    }
    if (attempt != null) {
      attempt.abandon(Attempt.Failure.UNAVAILABLE);
    } else {
      refuseOutOfTime();
    }
  }

  private void refuseOutOfTime() {
    if (snapshots.isQueued()) {
      snapshots.refuseUnanswered();
    } else if (attemptCount > 1 || lastFailure == Attempt.Failure.CONFLICT || escrowWait != null) {
      refuse(RefusalReason.CONFLICT, "timeout after " + attemptCount + " contended attempts");
    } else {
      refuse(RefusalReason.UNAVAILABLE, "timeout before the transaction could commit");
    }
  }

  private void executeBody() {
    discardExecution();
    execution = new Execution(this);
    body.execute(execution);
  }

  private void discardExecution() {
    if (escrowWait != null) {
      escrowWait.close();
      escrowWait = null;
    }
    if (upload != null) {
      upload.close();
      upload = null;
    }
    Execution discarded = execution;
    execution = null;
    if (discarded != null) {
      discarded.discard();
    }
  }

  boolean isCurrent(Execution candidate) {
    return execution == candidate;
  }

  boolean hasAttempt() {
    return attempt != null;
  }

  @Nullable Attempt getAttempt() {
    return attempt;
  }

  /** Returns the terms on which this call waits for its turn to read a contended record. */
  ReadRequest.Admission createAdmission() {
    long maxWaitMillis = (deadlineMillis - context.getMonotonicMillis()) / 2;
    return ReadRequest.Admission.newBuilder()
        .setPriority(priority)
        .setTurnMillis(computeTurnMillis())
        .setMaxWaitMillis(Ints.saturatedCast(Math.max(maxWaitMillis, 0)))
        .build();
  }

  boolean isUploading() {
    return upload != null;
  }

  /** Runs the body again, because a record that it has read has changed. */
  void restartStaleExecution() {
    context.countEvent("executions_revalidated_stale");
    executeBody();
  }

  /** Returns the keys that the next attempt of {@code request} needs in its snapshot. */
  Collection<ByteString> findKeysToRead(TransactionRequest request) {
    return RequestPlanner.findKeysToRead(request, attemptCount > 0, doubtedKeys);
  }

  /** Passes a snapshot of {@code keys} and the receipt, from the prefetch if it covers them. */
  void fetchRecords(
      Set<ByteString> keys,
      Set<ByteString> updateKeys,
      Consumer<Map<ByteString, Record>> consumer) {
    snapshots.fetchRecords(keys, updateKeys, abandonedAttemptId, consumer);
  }

  /** Starts an attempt of {@code request}, unless {@code records} show that it cannot commit. */
  void lockRequest(
      TransactionRequest request, Set<ByteString> readKeys, Map<ByteString, Record> records) {
    snapshots.cancelFetch();
    FailedCondition mismatch = RequestPlanner.findVersionMismatch(request, records);
    if (mismatch != null) {
      refuse(mismatch);
      return;
    }
    FailedCondition brokenGuard = RequestPlanner.findBrokenGuard(request, records);
    if (brokenGuard != null) {
      refuse(brokenGuard);
      return;
    }
    Map<ByteString, Change> changes = RequestPlanner.createChanges(request, readKeys, records);
    changes.put(
        receiptKey,
        RequestPlanner.createReceiptChange(
            Receipt.newBuilder()
                .setRequestFingerprint(RequestFingerprint.computeFingerprint(request))));

    uploadAndStartAttempt(changes, snapshots.getTimestamp() + 1);
  }

  void refuse(RefusalReason reason, String detail) {
    refuse(new TransactionResult.Refused(id, reason, detail));
  }

  void refuse(FailedCondition condition) {
    refuse(condition.createRefusal(id));
  }

  /** Ends the call as refused, after committing an aborted receipt if R9 requires one. */
  private void refuse(TransactionResult.Refused refused) {
    snapshots.releaseAdmission();
    if (isOnlyUse) {
      finish(refused);
      return;
    }
    refusal = refused;
    retryTimer.cancel();
    snapshots.cancelFetch();
    discardExecution();
    startAbortAttempt();
  }

  private void startAbortAttempt() {
    context.countEvent("abort_attempts");
    Change change = RequestPlanner.createReceiptChange(Receipt.newBuilder().setAborted(true));
    startAttempt(ImmutableMap.of(receiptKey, change), ImmutableMap.of(), 0, 0);
  }

  private void uploadAndStartAttempt(Map<ByteString, Change> changes, long minTimestamp) {
    Map<ByteString, ByteString> values = ValueUpload.selectValues(changes);
    if (values.isEmpty()) {
      startAttempt(changes, ImmutableMap.of(), minTimestamp, BACKUP_COUNT);
      return;
    }
    hasUploaded = true;
    upload =
        new ValueUpload(
            context,
            values,
            references -> {
              upload = null;
              if (references == null) {
                refuse(
                    RefusalReason.UNAVAILABLE, "a quorum of owners did not take a value in time");
              } else {
                startAttempt(changes, references, minTimestamp, BACKUP_COUNT);
              }
            });
    upload.start();
  }

  private void startAttempt(
      Map<ByteString, Change> changes,
      Map<ByteString, ValueReference> valueReferences,
      long minTimestamp,
      int backupCount) {
    int rank = getSheddingRank();
    attemptCount++;
    long baseDelayMillis =
        Math.max(context.getSlowRoundTripMillis() * 9 / 8, MIN_RECOVERY_DELAY_MILLIS);
    long delayMillis = baseDelayMillis << Math.min(recoveryCount, 4);
    attempt =
        new Attempt(
            context,
            new AttemptPlan(
                encodedId,
                changes,
                valueReferences,
                priority,
                minTimestamp,
                context.clock().getMillis() + deadlineMillis - context.getMonotonicMillis(),
                (int) Math.min(delayMillis, MAX_RECOVERY_DELAY_MILLIS),
                backupCount,
                abandonedAttemptId,
                snapshots.isDecisionShardReachable(),
                rank),
            this);
    attempt.start();
  }

  @Override
  public void handleStep(CommitStep step) {
    body.observeStep(step);
  }

  @Override
  public void handleContention() {
    if (attempt == null || snapshots.hasFetch() || refusal != null) {
      return;
    }
    Set<ByteString> keys =
        new LinkedHashSet<>(Maps.filterValues(attempt.getChanges(), Change::hasReplace).keySet());
    keys.addAll(attempt.getGuardFailures().doubtedKeys());
    if (keys.size() > 1) {
      context.countEvent("prefetches");
      snapshots.startFetch(
          keys,
          execution == null ? ImmutableSet.of() : execution.getReadKeys(),
          attempt.getAttemptId());
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome, Attempt.@Nullable Failure failure) {
    GuardFailures guardFailures = requireNonNull(attempt).getGuardFailures();
    doubtedKeys = guardFailures.doubtedKeys();
    attempt = null;
    abandonedAttemptId = outcome.getAttemptId();
    lastFailure = failure;
    if (Records.isCommit(outcome.getDecision())) {
      finish(refusal != null ? refusal : new TransactionResult.Committed(id));
    } else if (outcome.hasReceiptAborted()) {
      finishWithReceipt(outcome.getReceiptAborted(), outcome.getReceiptFingerprint());
    } else if (!outcome.hasDecision() || failure == Attempt.Failure.EXPIRED) {
      finish(new TransactionResult.Expired(id));
    } else {
      retryAfterAbandon(failure, guardFailures.unfitClaims());
    }
  }

  private void retryAfterAbandon(
      Attempt.@Nullable Failure failure, Map<ByteString, Claim> unfitClaims) {
    if (failure == null) {
      recoveryCount++;
    }
    long backoffMillis =
        context.drawDelayMillis(
            context.getSlowRoundTripMillis() * Math.min(attemptCount, MAX_BACKOFF_FACTOR) / 2);
    if (refusal != null) {
      retryTimer = context.schedule(backoffMillis, this::startAbortAttempt);
    } else if (isOutOfTime) {
      refuseOutOfTime();
    } else if (failure == Attempt.Failure.UNAVAILABLE) {
      refuse(RefusalReason.UNAVAILABLE, "a quorum of owners did not grant a lock in time");
    } else if (failure == Attempt.Failure.OVERLOADED) {
      refuse(RefusalReason.UNAVAILABLE, "the owners are overloaded or cannot write to disk");
    } else if (failure == Attempt.Failure.GUARD && doubtedKeys.isEmpty()) {
      waitForEscrow(unfitClaims);
    } else if (attemptCount == 1
        || failure == Attempt.Failure.GUARD
        || (failure == Attempt.Failure.CONFLICT && hasReads())) {
      // A read waits at the owners for whichever attempt won.
      executeBody();
    } else {
      snapshots.cancelFetch();
      retryTimer = context.schedule(backoffMillis, this::executeBody);
    }
  }

  private void waitForEscrow(Map<ByteString, Claim> claims) {
    context.countEvent("escrow_waits");
    snapshots.cancelFetch();
    escrowWait =
        new EscrowWait(
            context,
            claims,
            priority,
            computeTurnMillis(),
            keys -> {
              doubtedKeys = keys;
              executeBody();
            });
    escrowWait.start();
  }

  private int computeTurnMillis() {
    return (int) (4 * context.requester().getRoundTrip().getMeanMillis() + TURN_SLACK_MILLIS);
  }

  private boolean hasReads() {
    return execution != null && !execution.getReadKeys().isEmpty();
  }

  /** Ends the call with a receipt that another call has written. */
  void finishWithReceipt(boolean aborted, long fingerprint) {
    if (!aborted) {
      body.observeEarlierCommit(fingerprint);
      finish(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    } else if (refusal != null) {
      finish(refusal);
    } else {
      finish(
          new TransactionResult.Refused(
              id, RefusalReason.ABORTED, "the transaction ID was resolved as aborted"));
    }
  }

  private void finish(TransactionResult result) {
    if (finished) {
      return;
    }
    finished = true;
    deadlineTimer.cancel();
    retryTimer.cancel();
    snapshots.cancelFetch();
    if (attempt != null) {
      attempt.close();
    }
    discardExecution();
    callback.accept(result);
  }

  private void observeEpoch(ByteString key, long epoch) {
    Long firstEpoch = firstEpochs.putIfAbsent(key, epoch);
    if (firstEpoch != null && firstEpoch != epoch && !spannedEpochs) {
      spannedEpochs = true;
      body.observeStep(CommitStep.SPANNED_EPOCHS);
    }
  }
}
