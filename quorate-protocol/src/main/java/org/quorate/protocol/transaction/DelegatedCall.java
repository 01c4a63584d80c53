package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationReply.State;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.protocol.wire.Record;

/**
 * A delegate's call, whose function runs at a member. It commits under an ID of its own, together
 * with the receipt of the member's ID. No message of the member reaches its attempts, so the member
 * cannot keep a credit and drop its debit. See model/Delegation.tla.
 *
 * <p>Invariant: once a step has a reply other than UNKNOWN or COMMITTED, it never commits (R9).
 */
public final class DelegatedCall implements DelegatedSteps, RemoteFunction, Delegator {
  /** Connects the call to its member. */
  public interface Listener {
    /** The latest step has ended with {@code reply}. */
    void handleReply(DelegationReply.Builder reply);

    /** Returns whether the call may keep values of {@code byteCount} bytes in memory. */
    boolean admitValueBytes(int byteCount);

    /** Like {@link #admitValueBytes}, for the further values that a submitted request reads. */
    boolean admitSubmittedBytes(int addedByteCount);

    /** The call has ended, and takes no further step. */
    void handleEnd();
  }

  /** How long a member's function may delay other writers at a time, whatever it reads. */
  private static final long MAX_HOLD_MILLIS = 5_000;

  /**
   * The limit with a key that the member may only read. Rivals keep their other locks this long.
   */
  private static final long READ_ONLY_HOLD_MILLIS = 1_000;

  private static final int QUEUED_SILENCE_FACTOR = 2;

  private final PeerContext context;
  private final Coordinator coordinator;
  private final Listener listener;
  private final DelegatedValues values;

  private @Nullable TransactionCall call;
  private @Nullable BodyExecution execution;
  private DelegatedStep step;
  private long stepStartMillis;
  private Phase phase = Phase.QUEUED;

  /**
   * The network time minus the monotonic clock when {@link #step} arrived. A node accepts a step
   * only while a majority supports its time, which a jump of its wall clock may end at any moment.
   */
  private long clockOffsetMillis;

  /** The member's number of the execution that {@link #execution} serves. */
  private int executionNumber;

  /** The monotonic time from which the member's silence counts. */
  private long lastHeardMillis;

  private boolean isReading;
  private boolean hasValidatedReads;
  private final ResultDetails details = new ResultDetails();

  /** Ends the call after a read that exceeds the quota. */
  private Timer endTimer = Timer.NONE;

  private Timer silenceTimer = Timer.NONE;

  /** The attempt that {@link #holdTimer} abandons. */
  private @Nullable Attempt holdingAttempt;

  private long holdStartMillis;
  private Timer holdTimer = Timer.NONE;

  /** How far {@link #step} is. */
  private enum Phase {
    /** It waits for its records. A later step may replace it, if it is a READ. */
    QUEUED,
    /** The execution has its request or its cancellation. */
    SUBMITTED,
    ANSWERED
  }

  /** Creates a call that {@link #start} begins with {@code firstStep}. */
  public DelegatedCall(
      PeerContext context, Coordinator coordinator, DelegatedStep firstStep, Listener listener) {
    this.context = context;
    this.coordinator = coordinator;
    this.listener = listener;
    this.values = new DelegatedValues(listener);
    this.step = firstStep;
    this.stepStartMillis = context.getMonotonicMillis();
    this.clockOffsetMillis = computeClockOffsetMillis();
    this.executionNumber = firstStep.getExecutionNumber();
    this.lastHeardMillis = context.getMonotonicMillis();
  }

  @Override
  public void start() {
    Admission admission = Admission.createDelegated(context, step.getSheddingRank());
    call =
        step.createCall(
            context,
            coordinator,
            new CallSpec(
                this::executeStep,
                CallOptions.DEFAULT.withRemoteFunction(this).withDelegator(this),
                this::handleEvent),
            result -> handleResult(result, admission.findRejection()));
    call.setAdmission(admission);
    restartSilenceTimer();
    call.start(/* isConnected= */ true);
  }

  @Override
  public boolean acceptsStep() {
    return phase == Phase.ANSWERED || step.getKind() == Kind.READ;
  }

  @Override
  public boolean matchesStep(DelegatedStep next) {
    return next.getProcedureCall() == null;
  }

  @Override
  public void startStep(DelegatedStep next) {
    endTimer.cancel();
    step = next;
    stepStartMillis = context.getMonotonicMillis();
    clockOffsetMillis = computeClockOffsetMillis();
    lastHeardMillis = context.getMonotonicMillis();
    phase = Phase.QUEUED;
    requireNonNull(call).restartTimeout(next.getTimeoutMillis(/* elapsedMillis= */ 0));
    restartSilenceTimer();
    runStep();
  }

  @Override
  public void extendTransfer() {
    TransactionCall current = requireNonNull(call);
    if (phase == Phase.SUBMITTED
        && (current.getState() == CallState.UPLOADING
            || values.sumBytes() > Limits.MAX_TRANSACTION_BYTES)) {
      current.extendTimeout(step.getTimeoutMillis(context.getMonotonicMillis() - stepStartMillis));
    }
  }

  @Override
  public void releaseLocks(boolean isDeclined) {
    requireNonNull(call).releaseAndRefuse(isDeclined && phase == Phase.ANSWERED);
  }

  private void executeStep(TransactionContext started) {
    // A request without earlier reads may be open at another delegate too. A failed validation does
    // not prove that it is stale, so it is submitted again.
    boolean hadReads = execution != null && !execution.getReadRecords().isEmpty();
    execution = (BodyExecution) started;
    hasValidatedReads = false;
    if (phase == Phase.SUBMITTED && hadReads) {
      reportStaleRead(step.getReadKeys().get(0));
    } else if (phase != Phase.ANSWERED) {
      runStep();
    }
  }

  private void runStep() {
    BodyExecution current = requireNonNull(execution);
    if (isReading) {
      return;
    }
    if (executionNumber != step.getExecutionNumber()
        || !step.coversKeys(current.getReadRecords().keySet())) {
      executionNumber = step.getExecutionNumber();
      requireNonNull(call).executeBody();
    } else if (step.getKind() == Kind.COMMIT && !hasAllRecords()) {
      // Without read locks, the owners' votes check the member's versions in the commit's round.
      submitRequest();
    } else if (!hasAllRecords()) {
      isReading = true;
      current.getDeclaredKeys().clear();
      current.getCredits().clear();
      current.declareWrites(step.getDeclaredKeys());
      step.getDeclaredCredits().forEach(current::declareCredit);
      current.read(
          step.getReadKeys(),
          records -> {
            isReading = false;
            runStep();
          },
          () -> isReading = false);
    } else {
      finishRead(current.getReadRecords());
    }
  }

  /** Returns whether the step has reads, and the execution has the records of all of them. */
  private boolean hasAllRecords() {
    int recordCount = requireNonNull(execution).getReadRecords().size();
    return recordCount > 0 && recordCount == step.getReadKeys().size();
  }

  private void finishRead(Map<ByteString, Record> records) {
    Map<String, Record> changed = step.selectChangedRecords(records);
    if (step.getKind() == Kind.READ) {
      if (records.values().stream()
          .allMatch(record -> admitValue(record.getKey(), record.getValue().size()))) {
        awaitNextStep(
            DelegationReply.newBuilder()
                .setState(State.READ)
                .addAllRecords(changed.values())
                .setHasValidatedReads(hasValidatedReads));
      }
    } else if (!changed.isEmpty()) {
      reportStaleRead(changed.keySet().iterator().next());
    } else if (step.getKind() == Kind.COMMIT) {
      context.countEvent("delegations_under_early_locks");
      submitRequest();
    } else {
      phase = Phase.SUBMITTED;
      requireNonNull(execution).cancel();
    }
  }

  private void submitRequest() {
    phase = Phase.SUBMITTED;
    requireNonNull(execution).commit(step.getRequest());
  }

  /** The locks stay, so the member's rerun keeps its position in the keys' queues. */
  private void reportStaleRead(String key) {
    context.countEvent("delegated_reads_stale");
    FailedCondition mismatch =
        new FailedCondition(
            RefusalKind.VERSION_MISMATCH, key, "a record that the function has read has changed");
    awaitNextStep(
        DelegationCodec.encodeResult(
            mismatch.createRefusal(step.getMemberId()), /* limit= */ null));
  }

  private void awaitNextStep(DelegationReply.Builder reply) {
    phase = Phase.ANSWERED;
    if (step.getKind() != Kind.READ) {
      // The keepalives pause during such a step, and resume once the member has this reply.
      lastHeardMillis = context.getMonotonicMillis() + context.getSlowRoundTripMillis();
    }
    restartSilenceTimer();
    limitHoldTime();
    listener.handleReply(reply.setHoldsLocks(true));
  }

  private void limitHoldTime() {
    Attempt attempt = requireNonNull(call).getOpenAttempt();
    if (attempt == null) {
      return;
    }
    if (attempt != holdingAttempt) {
      holdingAttempt = attempt;
      holdStartMillis = context.getMonotonicMillis();
    }
    // A writer's rerun gets the full limit, or its slow function would starve on a busy key.
    boolean isRerun = executionNumber > 1 || step.getHoldMillis() > 0;
    boolean isShort = step.hasReadOnlyKey() && (!isRerun || step.hasReadOnlyMember());
    long endMillis = holdStartMillis + (isShort ? READ_ONLY_HOLD_MILLIS : MAX_HOLD_MILLIS);
    holdTimer.cancel();
    holdTimer =
        context.schedule(
            Math.max(endMillis - context.getMonotonicMillis(), 0),
            () -> {
              if (phase != Phase.SUBMITTED) {
                attempt.abandon(new AttemptFailure(AttemptFailure.Kind.CONFLICT));
              }
            });
  }

  @Override
  public void postponeRelease() {
    lastHeardMillis = Math.max(lastHeardMillis, context.getMonotonicMillis());
    restartSilenceTimer();
  }

  /**
   * The silence may have begun during round 1, so that the locks end as soon as they are held. A
   * queued READ gets longer, because it delays nobody before its turn.
   */
  private void restartSilenceTimer() {
    silenceTimer.cancel();
    if (phase != Phase.ANSWERED && step.getKind() != Kind.READ) {
      return;
    }
    long maxSilenceMillis =
        step.getMaxSilenceMillis() * (phase == Phase.QUEUED ? QUEUED_SILENCE_FACTOR : 1);
    long remainingMillis = lastHeardMillis + maxSilenceMillis - context.getMonotonicMillis();
    silenceTimer =
        context.schedule(
            Math.max(remainingMillis, 0) + context.environment().load().getDelayMillis(),
            this::handleSilence);
  }

  private void handleSilence() {
    context.countEvent("delegated_locks_released_after_silence");
    releaseLocks(/* isDeclined= */ false);
  }

  private void handleResult(TransactionResult result, @Nullable AdmissionLimit limit) {
    endTimer.cancel();
    silenceTimer.cancel();
    holdTimer.cancel();
    listener.handleEnd();
    if (phase == Phase.ANSWERED) {
      return;
    }
    boolean isAborted =
        result instanceof TransactionResult.Refused refused
            && refused.reason() == RefusalReason.ABORTED;
    // The abort of the delegate's own ID says nothing about the member's.
    DelegationReply.Builder reply =
        isAborted && (step.getKind() != Kind.DECLINE || phase != Phase.SUBMITTED)
            ? DelegationReply.newBuilder()
            : DelegationCodec.encodeResult(step.explainResult(result), limit);
    boolean hasComparedReads = phase == Phase.SUBMITTED && hasAllRecords();
    phase = Phase.ANSWERED;
    listener.handleReply(
        details.completeReply(reply).setHasValidatedReads(hasComparedReads && hasValidatedReads));
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    if (phase == Phase.SUBMITTED) {
      return values.admitSubmittedValue(key, byteCount);
    }
    if (values.admitReadValue(key, byteCount)) {
      return true;
    }
    // The round that asks is still handling a reply.
    endTimer.cancel();
    endTimer = context.schedule(0, this::refuseLargeRead);
    return false;
  }

  private void refuseLargeRead() {
    if (phase == Phase.QUEUED) {
      context.countEvent("delegated_reads_too_large");
      phase = Phase.ANSWERED;
      releaseLocks(/* isDeclined= */ false);
      listener.handleReply(DelegationReply.newBuilder().setState(State.TOO_LARGE));
    }
  }

  private void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.ReadOrder order) {
      hasValidatedReads = order.isValidated();
    }
    details.handleEvent(event);
  }

  /** A mismatch refuses the delegate's own ID, and the member decides whether to rerun. */
  @Override
  public boolean hasRead(String key) {
    return false;
  }

  @Override
  public boolean keepsIdOpen() {
    return false;
  }

  @Override
  public Map<ByteString, Long> getValueHashes() {
    return step.getValueHashes();
  }

  @Override
  public long getHoldMillis() {
    return step.getHoldMillis();
  }

  @Override
  public boolean permitsStagedCommit() {
    return step.permitsStagedCommit();
  }

  @Override
  public Principal getPrincipal() {
    return step.getMember();
  }

  @Override
  public long getHoldCutoffMillis() {
    return context.getMonotonicMillis() + clockOffsetMillis;
  }

  private long computeClockOffsetMillis() {
    return context.clock().getMillis() - context.getMonotonicMillis();
  }

  @Override
  public ByteString getTransactionId() {
    return step.encodeMemberId();
  }

  @Override
  public Map<ByteString, Change> createReceipt(TransactionRequest request) {
    return step.createReceipt(request, context.routes(), /* result= */ null);
  }
}
