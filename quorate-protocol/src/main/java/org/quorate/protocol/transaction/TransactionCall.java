package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.transaction.value.ValueUpload;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/**
 * The state machine of one call that runs a transaction; see {@link CallState}. {@link
 * BodyExecution} and {@link RequestCommit} define the steps. This class retries them after a failed
 * attempt, as its {@link RetryPlan} decides, enforces the deadline and reports the result.
 *
 * <p>A failed attempt does not rerun the body. The next one locks the same keys, and the body runs
 * again only if a record that it has read has changed.
 */
final class TransactionCall implements Attempt.Listener {

  /** A read, delegation, commit or abort, and the state in which it runs. */
  private record Step(CallState state, Runnable action) {}

  private final PeerContext context;
  private final TransactionId id;
  private final TransactionBody body;
  private final CallOptions options;
  private final CallListener listener;
  private final PhaseTracker phases;
  private final Delegation delegation;
  private final RetryPlan retryPlan;
  private final ExpiryPolicy expiryPolicy;
  private final CallAttempts attempts;
  private final FunctionTimer functionTimer;
  private final Consumer<TransactionResult> callback;

  private CallState state = CallState.NEW;
  private long deadlineMillis;

  /** Null in NEW, ABORTING and FINISHED. */
  private @Nullable BodyExecution execution;

  /**
   * What a failed attempt repeats. Null in NEW, EXECUTING, UPLOADING, VALIDATING and FINISHED, and
   * before a rerun.
   */
  private @Nullable Step pendingStep;

  /** The result, refused or expired, that an aborted receipt makes final. Null before ABORTING. */
  private @Nullable TransactionResult refusal;

  /** Stops the snapshot, upload, validation or backoff in progress. */
  private Timer operation = Timer.NONE;

  /** R9: true while this client created the ID and no other call of it has used the ID. */
  private boolean isOnlyUse;

  private boolean hasUploaded;
  private Timer deadlineTimer = Timer.NONE;
  private Runnable onUnfinishedAbort = () -> {};

  TransactionCall(
      PeerContext context,
      TransactionId id,
      boolean isOnlyUse,
      long timeoutMillis,
      CallSpec spec,
      Consumer<TransactionResult> callback) {
    this.id = id;
    this.isOnlyUse = isOnlyUse;
    this.body = spec.body();
    this.options = spec.options();
    this.listener = spec.listener();
    this.callback = callback;
    this.deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    this.phases = new PhaseTracker(options.phaseObserver());
    this.context =
        context
            .withEpochObserver(new EpochSpanObserver(listener)::observeEpoch)
            .withLookupObserver(phases::observeLookup);
    this.delegation = new Delegation(context, id, options, listener, deadlineMillis);
    this.expiryPolicy = new ExpiryPolicy(this.context, id, spec, delegation);
    this.functionTimer = new FunctionTimer(context, options.remoteFunction());
    this.retryPlan = new RetryPlan(context::getSlowRoundTripMillis);
    this.attempts =
        new CallAttempts(this.context, id, options, retryPlan, timeoutMillis, this, this::renewId);
  }

  /** Lets overloaded owners reject the first requests of this call. */
  void setAdmission(Admission admission) {
    admission.setRefusalHandler(this::refuseOverloaded);
    attempts.setAdmission(admission);
  }

  /** Records that another call of this client uses the same ID. */
  void markShared() {
    isOnlyUse = false;
  }

  /**
   * Makes {@code listener} run before an unknown result, if the call has failed to abort its ID.
   */
  void setUnfinishedAbortListener(Runnable listener) {
    onUnfinishedAbort = listener;
  }

  CallState getState() {
    return state;
  }

  @Nullable Attempt getOpenAttempt() {
    return attempts.getOpenAttempt();
  }

  CallOptions getOptions() {
    return options;
  }

  CallListener getListener() {
    return listener;
  }

  RetryPlan getRetryPlan() {
    return retryPlan;
  }

  FunctionTimer getFunctionTimer() {
    return functionTimer;
  }

  boolean isCurrentExecution(BodyExecution candidate) {
    return execution == candidate;
  }

  private void setState(CallState next) {
    checkState(
        state.getSuccessors().contains(next),
        "the call of transaction %s cannot change from %s to %s",
        id,
        state,
        next);
    state = next;
    phases.observeState(next);
  }

  // Steps.

  /** Starts the call; {@code isConnected} is false if no node answered within the timeout. */
  void start(boolean isConnected) {
    checkState(state == CallState.NEW, "the call of transaction %s cannot start in %s", id, state);
    if (!isConnected) {
      finishCall(
          isOnlyUse
              ? new TransactionResult.Refused(
                  id, RefusalReason.UNAVAILABLE, "no node of the network answered")
              : new TransactionResult.Unknown(id));
      return;
    }
    attempts.start();
    scheduleDeadline();
    executeBody();
  }

  /** Gives a delegate's call {@code timeoutMillis} for the next step of its member. */
  void restartTimeout(long timeoutMillis) {
    deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    attempts.setTimeout(timeoutMillis);
    deadlineTimer.cancel();
    scheduleDeadline();
  }

  /**
   * Like {@link #restartTimeout}, but only if that postpones a deadline that has not passed, and no
   * record is locked. No lock then outlasts the longest {@code timeoutMillis}.
   */
  void extendTimeout(long timeoutMillis) {
    long remainingMillis = deadlineMillis - context.getMonotonicMillis();
    Attempt attempt = attempts.getOpenAttempt();
    if (remainingMillis > 0
        && timeoutMillis > remainingMillis
        && !retryPlan.isDeadlineExceeded()
        && (attempt == null || !attempt.hasRequestedRecord())) {
      restartTimeout(timeoutMillis);
    }
  }

  void limitTimeout(long timeoutMillis) {
    if (timeoutMillis < deadlineMillis - context.getMonotonicMillis()) {
      delegation.setDeadlineMillis(context.getMonotonicMillis() + timeoutMillis);
      restartTimeout(timeoutMillis);
    }
  }

  private void scheduleDeadline() {
    long remainingMillis = Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
    // The end of the timeout is kept for turning an open attempt into a definite refusal.
    long reserveMillis = Math.min(remainingMillis / 4, 3 * context.getSlowRoundTripMillis());
    deadlineTimer =
        context.schedule(remainingMillis - reserveMillis, () -> enterReserve(reserveMillis));
  }

  void executeBody() {
    setState(CallState.EXECUTING);
    discardExecution();
    execution = new BodyExecution(this, context, attempts, delegation);
    body.execute(execution);
  }

  /** Runs {@code action}, which sends requests for {@code keys}, once the owners admit it. */
  void runAdmittedStep(CallState next, Set<ByteString> keys, Runnable action) {
    runStep(
        next,
        () -> {
          ByteString lostKey = findLostKey(keys);
          if (lostKey != null) {
            retryAfterQuorum(lostKey);
          } else {
            attempts.getAdmission().runWhenAdmitted(keys, phases.startAdmission(next, action));
          }
        });
  }

  /** Returns a key that the first attempt would lock in a lost shard, or null. */
  private @Nullable ByteString findLostKey(Set<ByteString> keys) {
    Principal principal = context.environment().network().getLocalPrincipal();
    return attempts.getOpenAttempt() != null || delegation.hasSentStep()
        ? null
        : Iterables.find(
            Iterables.concat(keys, requireNonNull(execution).getDeclaredKeys()),
            key ->
                context.isShardLost(context.routes().computePosition(key))
                    && !Keys.isReceiptKey(key)
                    && MemberRights.canLock(principal, key),
            null);
  }

  /** Runs {@code action} in the state {@code next}, now and after each failed attempt. */
  void runStep(CallState next, Runnable action) {
    // The owners may still be forwarding an upload's values to each other.
    if (state != CallState.UPLOADING) {
      stopOperation();
    }
    setState(next);
    pendingStep = new Step(next, action);
    action.run();
  }

  /** Enters the state {@code next}, in which a failed attempt has nothing to repeat. */
  void endStep(CallState next) {
    setState(next);
    pendingStep = null;
  }

  /** Replaces the snapshot, upload, backoff or wait for admission in progress. */
  void setOperation(Timer next) {
    stopOperation();
    operation = next;
  }

  private void stopOperation() {
    attempts.getAdmission().cancelStep();
    operation.cancel();
    operation = Timer.NONE;
  }

  void startUpload(ValueUpload upload) {
    endStep(CallState.UPLOADING);
    hasUploaded = true;
    setOperation(upload::close);
    upload.start();
  }

  /** With {@code locksEarly}, the delegate locks {@code keys} before it has {@code request}. */
  void delegateRequest(
      TransactionRequest request,
      Set<ByteString> keys,
      Map<ByteString, Record> readRecords,
      boolean locksEarly) {
    Consumer<TransactionResult> onResult = result -> handleDelegated(result, readRecords.keySet());
    runAdmittedStep(
        CallState.DELEGATING,
        Sets.union(ImmutableSet.of(delegation.getReceiptKey()), keys),
        () -> {
          if (locksEarly) {
            delegation.lockEarly(
                RequestPlanner.findExpectedKeys(request),
                keys,
                requireNonNull(execution).getCredits(),
                attempts.getAdmission());
          }
          delegation.submitRequest(request, readRecords, attempts.getAdmission(), onResult);
        });
  }

  private void renewId() {
    // The notices of a delegation renew the ID, and a lock on its receipt would block the delegate.
    if (state != CallState.ABORTING && !delegation.hasSentStep()) {
      attempts.lockReceipt();
    }
  }

  private void discardExecution() {
    delegation.discardExecution();
    stopOperation();
    pendingStep = null;
    BodyExecution discarded = execution;
    execution = null;
    if (discarded != null) {
      discarded.discardRead();
    }
  }

  // Outcomes and retries.

  void handleDelegated(TransactionResult result, Set<ByteString> readKeys) {
    boolean isUnknown = result instanceof TransactionResult.Unknown;
    ByteString mismatchedKey =
        result instanceof TransactionResult.Refused refused
                && refused.kind() == RefusalKind.VERSION_MISMATCH
            ? Keys.encodeKey(requireNonNull(refused.key()))
            : ByteString.EMPTY;
    boolean hasStaleRead = readKeys.contains(mismatchedKey);
    if (retryPlan.isDeadlineExceeded() && (isUnknown || hasStaleRead)) {
      refuseAfterTimeout();
    } else if (isUnknown) {
      retryStep();
    } else if (hasStaleRead) {
      retryPlan.recordStaleRead(mismatchedKey);
      executeBody();
    } else if (result instanceof TransactionResult.Committed) {
      finishCall(result);
    } else if (result instanceof TransactionResult.Refused refused
        && (refused.kind() == RefusalKind.VERSION_MISMATCH
            || refused.reason() == RefusalReason.FORBIDDEN)) {
      // A delegate compares all reads only before it reports a guard.
      refuseAfterValidation(refused, ImmutableSet.of(), /* isDeclined= */ false);
    } else {
      refuseCall(expiryPolicy.judgeDelegatedResult(result, isOnlyCoordinator()));
    }
  }

  @Override
  public void handleStep(CommitStep step) {
    if (step == CommitStep.SENDING_LOCKS) {
      options.phaseObserver().countAttempt();
    }
    listener.handleEvent(new CallEvent.Step(step));
  }

  @Override
  public void handleLocksGranted() {
    phases.startStep(PhaseObserver.Phase.COMMIT);
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    return options.remoteFunction().admitValue(key, byteCount);
  }

  @Override
  public int computeSubjectHash(ByteString key) {
    Principal member = options.delegator().getPrincipal();
    return !member.isMember() || Keys.isReceiptKey(key) || MemberRights.canLock(member, key)
        ? 0
        : Hashing.sipHash24().hashUnencodedChars(member.subject()).asInt() | 1;
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome, AttemptFailure failure) {
    attempts.removeAttempt();
    // A revival expires a commit whose write is lost, and keeps its attempt's COMMIT.
    if (Records.isCommit(outcome.getDecision())
        && (refusal != null || !outcome.getReceiptAborted())) {
      recordCommitTimestamp(outcome.getDecision().getCommitTimestamp());
      finishCall(refusal != null ? refusal : new TransactionResult.Committed(id));
    } else if (outcome.hasReceiptAborted()) {
      recordCommitTimestamp(outcome.getReceiptTimestamp());
      if (outcome.getReceiptAborted()
          && !delegation.matchesProcedureCall(outcome.getReceiptFingerprint())) {
        finishCall(AbortedReceipts.createResult(id, outcome.getReceiptFingerprint(), refusal));
      } else {
        delegation.close();
        discardExecution();
        endStep(CallState.ABORTING);
        confirmReceipt(outcome);
      }
    } else if (outcome.getExpired()) {
      finishCall(new TransactionResult.Expired(id));
    } else if (failure.kind() != Kind.EXPIRED) {
      retryAfterFailure(failure);
    } else if (state != CallState.ABORTING) {
      // The vote may be from a record's owner, which does not know whether the ID has committed.
      refuseCall(expiryPolicy.judgeExpiredVote(isOnlyCoordinator()));
    } else {
      readFinalReceipt();
    }
  }

  private void readFinalReceipt() {
    setOperation(
        FinalReceiptRead.startRead(
            context, id, listener, this::finishWithReceipt, this::finishCall));
  }

  /** Reads the receipt from a quorum, because one owner may have missed its expiry by a revival. */
  private void confirmReceipt(AttemptOutcome outcome) {
    if (options.procedureCall() != null) {
      // Only a snapshot shows a member the procedure's result or requirement.
      readFinalReceipt();
      return;
    }
    CommittedRead read =
        CommittedRead.fetchRecord(
            context,
            Keys.getReceiptKey(outcome.getTransactionId()),
            record -> {
              if (record == null) {
                confirmReceipt(outcome);
              } else if (record.getVersion() > 1) {
                finishCall(new TransactionResult.Expired(id));
              } else {
                long fingerprint = outcome.getReceiptFingerprint();
                finishWithReceipt(Receipt.newBuilder().setRequestFingerprint(fingerprint).build());
              }
            });
    setOperation(read::close);
  }

  /** R9: returns whether no other call, and no delegate of this one, can commit the ID. */
  private boolean isOnlyCoordinator() {
    return isOnlyUse && !delegation.hasUnansweredRequest();
  }

  private void recordCommitTimestamp(long timestamp) {
    context.clock().raiseCommitFloor(timestamp);
    listener.handleEvent(new CallEvent.CommitTimestamp(timestamp));
  }

  private void retryAfterFailure(AttemptFailure failure) {
    RetryPlan.Progress progress =
        execution == null
            ? new RetryPlan.Progress(state, ImmutableSet.of(), /* hasRequest= */ false)
            : new RetryPlan.Progress(
                state, execution.getReadRecords().keySet(), execution.hasRequest());
    RetryAction action = retryPlan.recordFailure(failure, progress);
    if (action.restartsIdRenewal()) {
      attempts.getRenewal().restartInterval();
    }
    switch (action) {
      case RETRY_STEP, RETRY_AFTER_ADMISSION -> retryStep();
      case RETRY_AFTER_OVERLOAD -> {
        attempts.getAdmission().recordFullOwners();
        retryStep();
      }
      case RETRY_AFTER_BACKOFF, RETRY_ABORT -> retryAfterBackoff();
      case RETRY_IN_QUEUE -> {
        requireNonNull(execution).getDeclaredKeys().remove(failure.key());
        retryStep();
      }
      case RETRY_AFTER_QUORUM -> retryAfterQuorum(failure.key());
      case RETRY_AFTER_SNAPSHOT -> requireNonNull(execution).retryAfterSnapshot(failure.key());
      case RERUN_BODY -> executeBody();
      case AWAIT_REQUEST, AWAIT_VALIDATION -> {}
      case REFUSE_TIMED_OUT -> refuseAfterTimeout();
      case REFUSE_CONTENDED ->
          refuseCall(FailedCondition.createContended(failure.key().toStringUtf8()));
      case REFUSE_UNGRANTED -> refuseUngranted();
      case REFUSE_MEMBER_RECEIPT -> refuseCall(FailedCondition.MEMBER_RECEIPT);
    }
  }

  /**
   * Waits for a quorum of the owners of {@code key} with no open attempt, whose progress messages
   * and overdue locks would load the healthy shards.
   */
  private void retryAfterQuorum(ByteString key) {
    CommittedRead read =
        CommittedRead.verifyApplied(
            context,
            ImmutableMap.of(key, 0L),
            hasQuorum -> {
              if (hasQuorum) {
                retryStep();
              } else {
                refuseUngranted();
              }
            });
    setOperation(read::close);
  }

  private void retryAfterBackoff() {
    if (pendingStep == null) {
      return;
    }
    if (state != CallState.ABORTING) {
      setState(CallState.BACKING_OFF);
    }
    long maxMillis = retryPlan.recordBackoff();
    setOperation(context.schedule(context.drawDelayMillis(maxMillis), this::retryStep));
  }

  void retryStep() {
    if (pendingStep != null) {
      runStep(pendingStep.state(), pendingStep.action());
    }
  }

  // The deadline.

  /** A call that has uploaded large values may use half of the reserve to finish its commit. */
  private void enterReserve(long reserveMillis) {
    if (hasUploaded) {
      deadlineTimer = context.schedule(reserveMillis / 2, () -> stopRetrying(reserveMillis / 2));
    } else {
      stopRetrying(reserveMillis);
    }
  }

  private void stopRetrying(long reserveMillis) {
    retryPlan.recordDeadline();
    deadlineTimer =
        context.schedule(reserveMillis, () -> finishCall(new TransactionResult.Unknown(id)));
    if (state == CallState.ABORTING || delegation.awaitsResult()) {
      return;
    }
    Attempt attempt = attempts.getOpenAttempt();
    if (attempt != null) {
      if (attempt.isBlocked()) {
        retryPlan.recordBlockedAttempt();
      }
      attempt.abandon(new AttemptFailure(Kind.UNAVAILABLE));
    } else {
      refuseAfterTimeout();
    }
  }

  private void refuseAfterTimeout() {
    refuseCall(retryPlan.createTimeoutRefusal(id));
  }

  // The result.

  private void refuseOverloaded() {
    refuseCall(RefusalReason.UNAVAILABLE, "the owners are overloaded or cannot write to disk");
  }

  private void refuseUngranted() {
    refuseCall(RefusalReason.UNAVAILABLE, "a quorum of owners did not grant a lock in time");
  }

  void refuseCall(FailedCondition condition) {
    refuseCall(condition.createRefusal(id));
  }

  /** Ends the call without a write, because its body has declined or failed. */
  void cancelCall() {
    refuseAfterValidation(
        new TransactionResult.Refused(
            id, RefusalReason.ABORTED, "the application cancelled the transaction"),
        ImmutableSet.of(),
        /* isDeclined= */ state == CallState.EXECUTING);
  }

  /**
   * Refuses the call if the execution's reads and the records of {@code checkedKeys} agree with
   * real time, and otherwise reruns the body.
   *
   * @param isDeclined see {@link Attempt#release}
   */
  void refuseAfterValidation(
      FailedCondition condition, Set<ByteString> checkedKeys, boolean isDeclined) {
    refuseAfterValidation(condition.createRefusal(id), checkedKeys, isDeclined);
  }

  private void refuseAfterValidation(
      TransactionResult refused, Set<ByteString> checkedKeys, boolean isDeclined) {
    BodyExecution current = requireNonNull(execution);
    Set<ByteString> keys = current.addReadKeys(checkedKeys);
    ResultValidator validator = current.findValidator(keys);
    Runnable refuse =
        () -> {
          listener.handleEvent(new CallEvent.ReadOrder(/* isValidated= */ true));
          attempts.releaseAttempt(isDeclined);
          refuseCall(refused);
        };
    if (validator == null) {
      refuse.run();
      return;
    }
    boolean keepsLocks = retryPlan.keepsLocksDuringValidation(state);
    endStep(CallState.VALIDATING);
    setOperation(
        validator.validateResult(
            keys,
            failure -> {
              if (failure == null) {
                refuse.run();
              } else {
                rerunAfterValidation(failure);
              }
            }));
    if (!keepsLocks) {
      attempts.releaseAttempt(isDeclined);
    }
  }

  private void rerunAfterValidation(AttemptFailure failure) {
    if (failure.kind() == Kind.UNAVAILABLE) {
      refuseUnread();
      return;
    }
    retryPlan.recordFailedValidation();
    attempts.releaseAttempt(/* isDeclined= */ false);
    if (retryPlan.isDeadlineExceeded()) {
      refuseAfterTimeout();
    } else if (delegation.hasUnansweredRequest() && requireNonNull(execution).hasRequest()) {
      // The reads may still be current, so a silent delegate could commit them during a rerun.
      refuseCall(RefusalReason.CONFLICT, "a record that the function has read may have changed");
    } else {
      attempts.getRenewal().restartInterval();
      executeBody();
    }
  }

  /** Ends a delegate's call, which has no request, because its member has no further step. */
  void releaseAndRefuse(boolean isDeclined) {
    attempts.releaseAttempt(isDeclined);
    refuseCall(RefusalReason.ABORTED, "the member has sent no request");
  }

  /** See {@link TransactionContext#releaseLocks}. */
  void releaseAndFinish() {
    attempts.releaseAttempt(/* isDeclined= */ false);
    finishCall(new TransactionResult.Unknown(id));
  }

  void refuseUnread() {
    refuseCall(RefusalReason.UNAVAILABLE, "a quorum of owners did not answer a read in time");
  }

  void refuseCall(RefusalReason reason, String detail) {
    refuseCall(new TransactionResult.Refused(id, reason, detail));
  }

  /** Ends the call as refused or expired, after seeking an aborted receipt if R9 requires one. */
  private void refuseCall(TransactionResult refused) {
    attempts.releaseAttempt(/* isDeclined= */ false);
    if (options.remoteFunction().keepsIdOpen()) {
      finishCall(new TransactionResult.Unknown(id));
      return;
    }
    if (refused instanceof TransactionResult.Refused mismatch
        && mismatch.kind() == RefusalKind.VERSION_MISMATCH
        && options.remoteFunction().hasRead(requireNonNull(mismatch.key()))) {
      reportStaleRead(mismatch.key());
      return;
    }
    if (isOnlyCoordinator()) {
      // R11: owners that are overloaded or unreachable get no more work.
      if (refused instanceof TransactionResult.Refused result
          && result.reason() != RefusalReason.UNAVAILABLE) {
        attempts.abortRefusedId();
      }
      finishCall(refused);
      return;
    }
    refusal = refused;
    attempts.getAdmission().exemptCall();
    delegation.close();
    discardExecution();
    runStep(CallState.ABORTING, this::commitAbortedReceipt);
  }

  /**
   * Ends the call with its ID open, unless the ID has a receipt: a copy of the request may have
   * changed {@code key} at another coordinator. No copy can commit after the mismatch.
   */
  private void reportStaleRead(String key) {
    delegation.close();
    discardExecution();
    endStep(CallState.ABORTING);
    Consumer<TransactionResult> onNoReceipt =
        result -> {
          if (!(result instanceof TransactionResult.Unknown)) {
            listener.handleEvent(new CallEvent.StaleRead(key));
          }
          finishCall(new TransactionResult.Unknown(id));
        };
    setOperation(
        FinalReceiptRead.startRead(context, id, listener, this::finishWithReceipt, onNoReceipt));
  }

  private void commitAbortedReceipt() {
    context.countEvent("abort_attempts");
    attempts
        .createAttempt()
        .commitAbort(AbortedReceipts.createReceipt(refusal, delegation.getProcedureFingerprint()));
  }

  /** Ends the call with a receipt that another call has written. */
  private void finishWithReceipt(Receipt receipt) {
    finishCall(delegation.interpretReceipt(receipt, refusal));
  }

  private void finishCall(TransactionResult result) {
    if (state == CallState.FINISHED) {
      return;
    }
    if (result instanceof TransactionResult.Unknown
        && (refusal instanceof TransactionResult.Refused
            || delegation.hasUnansweredRequest()
            || (state == CallState.NEW && !options.remoteFunction().keepsIdOpen()))) {
      onUnfinishedAbort.run();
    }
    setState(CallState.FINISHED);
    if (result instanceof TransactionResult.Expired) {
      // The ID may be new, and dated by a network time that the nodes have since corrected.
      context.resolver().invalidateClock();
    }
    attempts.getAdmission().close();
    delegation.close();
    deadlineTimer.cancel();
    attempts.close();
    discardExecution();
    callback.accept(result);
  }
}
