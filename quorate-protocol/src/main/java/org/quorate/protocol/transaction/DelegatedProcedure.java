package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.Right;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureStep;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.ProcedureCache.Definition;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest.Kind;

/**
 * A delegate's call of a published procedure, which runs here as an ordinary function. The member's
 * READ step only starts the reads, while the nonce travels. See model/Delegation.tla.
 *
 * <p>Invariants: nothing is submitted before a COMMIT step, which has the nonce and a start
 * deadline. No reply has a record, or a key that the member may not read.
 */
public final class DelegatedProcedure implements DelegatedSteps, RemoteFunction, Delegator {
  /** How long the locks wait for the COMMIT step. A later one starts another call. */
  private static final long MAX_EARLY_MILLIS = 1_000;

  private static final String QUOTA_DETAIL =
      "the values of the caller's recent calls exceed the delegate's memory for them";

  private final PeerContext context;
  private final Coordinator coordinator;
  private final ProcedureCache cache;
  private final DelegatedCall.Listener listener;
  private final ProcedureCall procedureCall;
  private final DelegatedValues values;
  private final long clockOffsetMillis;

  private DelegatedStep step;
  private @Nullable TransactionCall call;
  private @Nullable Execution execution;

  /** The definition that was current at some moment of this call, or null until the cache says. */
  private @Nullable Definition confirmed;

  /** The refusal of a call that this class has ended for another cause than its procedure's. */
  private @Nullable TransactionResult failure;

  /** Whether a read has returned under locks, so that the decision owners store the member's ID. */
  private boolean hasLockedReceipt;

  private final ResultDetails details = new ResultDetails();
  private Timer earlyTimer = Timer.NONE;
  private Timer failureTimer = Timer.NONE;
  private Timer cacheRequest = Timer.NONE;

  /** Creates a call that {@link #start} begins with {@code firstStep}. */
  public DelegatedProcedure(
      PeerContext context,
      Coordinator coordinator,
      ProcedureCache cache,
      DelegatedStep firstStep,
      DelegatedCall.Listener listener) {
    this.context = context;
    this.coordinator = coordinator;
    this.cache = cache;
    this.listener = listener;
    this.step = firstStep;
    this.procedureCall = requireNonNull(firstStep.getProcedureCall());
    this.values = new DelegatedValues(listener);
    this.clockOffsetMillis = context.clock().getMillis() - context.getMonotonicMillis();
  }

  @Override
  public void start() {
    context.countEvent("procedure_calls");
    Admission admission = Admission.createDelegated(context, step.getSheddingRank());
    call =
        step.createCall(
            context,
            coordinator,
            new CallSpec(
                this::startExecution,
                CallOptions.DEFAULT
                    .withRemoteFunction(this)
                    .withDelegator(this)
                    .withProcedureCall(procedureCall),
                this::handleEvent),
            result -> handleResult(result, admission.findRejection()));
    call.setAdmission(admission);
    if (step.getKind() == Kind.READ) {
      earlyTimer =
          context.schedule(
              MAX_EARLY_MILLIS + context.environment().load().getDelayMillis(),
              () -> {
                context.countEvent("procedure_locks_released_after_silence");
                releaseLocks(/* isDeclined= */ false);
              });
    }
    call.start(/* isConnected= */ true);
  }

  @Override
  public boolean acceptsStep() {
    return step.getKind() == Kind.READ;
  }

  @Override
  public boolean matchesStep(DelegatedStep next) {
    return next.getKind() == Kind.COMMIT
        && procedureCall.equals(next.getProcedureCall())
        && next.getMember().subject().equals(step.getMember().subject());
  }

  @Override
  public void startStep(DelegatedStep next) {
    context.countEvent("procedure_calls_under_early_locks");
    earlyTimer.cancel();
    step = next;
    requireNonNull(call).restartTimeout(next.getTimeoutMillis(/* elapsedMillis= */ 0));
    requireNonNull(execution).confirmDefinition();
  }

  @Override
  public boolean hasRequestedLocks() {
    Attempt attempt = requireNonNull(call).getOpenAttempt();
    return attempt != null
        && attempt.hasRequestedRecord()
        && !context.routes().findOwners(Keys.getReceiptKey(getTransactionId())).isEmpty();
  }

  @Override
  public void releaseLocks(boolean isDeclined) {
    requireNonNull(call).releaseAndRefuse(/* isDeclined= */ false);
  }

  private void startExecution(TransactionContext transaction) {
    cacheRequest.cancel();
    Execution started = new Execution(transaction, /* isFirst= */ execution == null);
    execution = started;
    Definition known = confirmed != null ? confirmed : cache.findLatest(procedureCall.name());
    if (known != null) {
      started.start(known);
    } else {
      fetchDefinition(started::start);
    }
  }

  private void fetchDefinition(Consumer<Definition> callback) {
    if (confirmed != null) {
      callback.accept(confirmed);
      return;
    }
    cacheRequest =
        cache.fetchCurrent(
            procedureCall.name(),
            definition -> {
              confirmed = definition;
              if (definition == null) {
                failCall("no quorum of owners answered the read of the procedure in time");
              } else {
                callback.accept(definition);
              }
            });
  }

  /** Ends the call in a later task, unless it has submitted its writes by then. */
  private void failCall(String detail) {
    failCall(new TransactionResult.Refused(step.getMemberId(), RefusalReason.UNAVAILABLE, detail));
  }

  private void failCall(TransactionResult refusal) {
    if (failure != null) {
      return;
    }
    failure = refusal;
    failureTimer =
        context.schedule(
            0,
            () -> {
              if (!requireNonNull(execution).isSubmitted) {
                releaseLocks(/* isDeclined= */ false);
              } else {
                failure = null;
              }
            });
  }

  private void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.ReadOrder order) {
      requireNonNull(execution).hasValidatedReads = order.isValidated();
      hasLockedReceipt |= execution.isReading && requireNonNull(call).getOpenAttempt() != null;
    }
    details.handleEvent(event);
  }

  private void handleResult(TransactionResult result, @Nullable AdmissionLimit limit) {
    earlyTimer.cancel();
    failureTimer.cancel();
    cacheRequest.cancel();
    listener.handleEnd();
    TransactionResult reported = requireNonNull(execution).explainResult(result);
    DelegationReply.Builder reply = DelegationCodec.encodeResult(reported, limit);
    listener.handleReply(details.completeReply(reply).setHasLockedReceipt(hasLockedReceipt));
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    if (requireNonNull(execution).isSubmitted) {
      return values.admitSubmittedValue(key, byteCount);
    }
    boolean isAdmitted = values.admitReadValue(key, byteCount);
    if (values.sumBytes() > Limits.MAX_TRANSACTION_BYTES) {
      execution.refuseLargeReads();
    } else if (!isAdmitted) {
      failCall(QUOTA_DETAIL);
    }
    return isAdmitted;
  }

  @Override
  public boolean hasRead(String key) {
    return false;
  }

  @Override
  public boolean keepsIdOpen() {
    return false;
  }

  @Override
  public long getHoldMillis() {
    return 0;
  }

  /** The member's rights on keys do not apply, but the owners still count its locks. */
  @Override
  public Principal getPrincipal() {
    Principal caller = step.getMember();
    return caller.isMember()
        ? Principal.createMember(caller.subject(), ImmutableList.of())
        : caller;
  }

  @Override
  public ByteString getTransactionId() {
    return step.encodeMemberId();
  }

  @Override
  public Map<ByteString, Change> createReceipt(TransactionRequest request) {
    return step.createReceipt(request, context.routes(), requireNonNull(execution).findResult());
  }

  @Override
  public Map<ByteString, Long> getValueHashes() {
    return ImmutableMap.of();
  }

  @Override
  public long getHoldCutoffMillis() {
    return context.getMonotonicMillis() + clockOffsetMillis;
  }

  @Override
  public boolean permitsStagedCommit() {
    return step.permitsStagedCommit();
  }

  /** One run of the procedure. A conflict or a replaced definition starts another. */
  private final class Execution {
    private final TransactionContext transaction;
    private final boolean isFirst;
    private @Nullable Definition definition;
    private Procedure.@Nullable Execution evaluation;

    /** Null until the last read has returned. */
    private @Nullable ProcedureStep lastStep;

    private boolean isReading;
    private boolean isSubmitted;
    private boolean isDeclined;
    private boolean hasValidatedReads;
    private boolean hasLargeReads;

    Execution(TransactionContext transaction, boolean isFirst) {
      this.transaction = transaction;
      this.isFirst = isFirst;
    }

    /**
     * Declines the call if the current definition alone exceeds the limit. Otherwise the member
     * starts another call, which has no values of an earlier execution.
     */
    private void refuseLargeReads() {
      if (hasLargeReads) {
        return;
      }
      hasLargeReads = true;
      String detail = "the reads exceed " + Limits.MAX_TRANSACTION_BYTES + " bytes";
      fetchDefinition(
          current ->
              failCall(
                  isFirst && current.source().equals(requireNonNull(definition).source())
                      ? new FailedCondition(RefusalKind.FAILED_EXPRESSION, "reads", detail)
                          .createRefusal(step.getMemberId())
                      : new TransactionResult.Unknown(step.getMemberId())));
    }

    private void start(Definition started) {
      definition = started;
      Procedure procedure = started.procedure();
      if (procedure == null) {
        lastStep =
            new ProcedureStep.Decline(
                new FailedCondition(
                        RefusalKind.UNKNOWN_PROCEDURE, procedureCall.name(), started.problem())
                    .createRefusal(step.getMemberId()));
        confirmDefinition();
        return;
      }
      evaluation =
          procedure.startExecution(
              procedureCall.arguments(),
              step.getMember(),
              step.getMemberId(),
              getHoldCutoffMillis());
      evaluateStep(ImmutableMap.of());
    }

    private void evaluateStep(Map<String, VersionedValue> records) {
      ProcedureStep next = requireNonNull(evaluation).evaluateStep(records);
      isReading = next instanceof ProcedureStep.Read;
      if (next instanceof ProcedureStep.Read read) {
        transaction.declareWrites(read.declaredKeys());
        Credits.findAmounts(read.knownWrites()).forEach(transaction::declareCredit);
        transaction.read(read.keys(), this::evaluateStep, () -> {});
      } else if (next instanceof ProcedureStep.Commit commit
          && !values.admitWrittenBytes(RequestPlanner.countWrittenBytes(commit.request()))) {
        failCall(QUOTA_DETAIL);
      } else {
        lastStep = next;
        confirmDefinition();
      }
    }

    /** Submits the last step, once it exists, the member has sent COMMIT, and it is current. */
    private void confirmDefinition() {
      if (lastStep == null || step.getKind() != Kind.COMMIT) {
        return;
      }
      fetchDefinition(
          current -> {
            if (current.source().equals(requireNonNull(definition).source())) {
              submitLastStep();
            } else {
              context.countEvent("procedure_calls_outdated");

              requireNonNull(call).executeBody();
            }
          });
    }

    private void submitLastStep() {
      if (lastStep instanceof ProcedureStep.Commit commit) {
        isSubmitted = true;
        transaction.commit(commit.request());
      } else {
        isDeclined = true;
        transaction.cancel();
      }
    }

    private @Nullable Object findResult() {
      return lastStep instanceof ProcedureStep.Commit commit ? commit.result() : null;
    }

    /** Returns what the member may learn of the {@code result} of the delegate's own ID. */
    private TransactionResult explainResult(TransactionResult result) {
      if (result instanceof TransactionResult.Committed committed) {
        // Only the receipt has the result of an earlier execution, and the member then reads that.
        return committed.byEarlierCall()
            ? new TransactionResult.Unknown(step.getMemberId())
            : new TransactionResult.Committed(
                step.getMemberId(), /* byEarlierCall= */ false, findResult());
      }
      if (!(result instanceof TransactionResult.Refused refused)) {
        return result;
      }
      if (refused.reason() != RefusalReason.ABORTED) {
        return hideKey(refused);
      }
      if (failure != null) {
        return failure;
      }
      // The abort of the delegate's own ID says nothing about the member's.
      return isDeclined && hasValidatedReads && lastStep instanceof ProcedureStep.Decline decline
          ? decline.refusal()
          : new TransactionResult.Unknown(step.getMemberId());
    }

    private TransactionResult hideKey(TransactionResult.Refused refused) {
      String key = refused.key();
      if (key == null || key.isEmpty() || step.getMember().hasRight(Right.READ, key)) {
        return refused;
      }
      String field = evaluation == null ? "writes" : evaluation.describeKey(key);
      return new FailedCondition(
              requireNonNull(refused.kind()),
              field,
              refused.reason() == RefusalReason.GUARD
                  ? "the update in " + field + " would break its guard"
                  : "other transactions keep the key of " + field + " busy")
          .createRefusal(step.getMemberId());
    }
  }
}
