package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.commit.AttemptPlan;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.ReadPlan;
import org.quorate.protocol.transaction.commit.ReceiptAbort;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.transaction.commit.WriteSet;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.transaction.value.ValueUpload;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ValueReference;

/**
 * One call that runs a transaction, in the order of its steps: execute the body, read for it,
 * commit its request, retry after a failed attempt, and report the result.
 *
 * <p>A failed attempt does not rerun the body. The next one locks the same keys, and the body runs
 * again only if a record that it has read has changed.
 */
final class TransactionCall implements Attempt.Listener {
  private static final int MAX_BACKOFF_FACTOR = 4;

  /** Rivals would wait for seconds behind the read locks of a client with a longer round trip. */
  private static final long MAX_LOCKING_ROUND_TRIP_MILLIS = 800;

  private final PeerContext context;
  private final TransactionId id;
  private final TransactionBody body;
  private final Principal principal;
  private final Delegation delegation;
  private final IdRenewal renewal;
  private final RecoveryDelay recoveryDelay;
  private final Consumer<TransactionResult> callback;
  private final long deadlineMillis;

  /** In network time. A suspend stops {@link #deadlineMillis}, but must not extend a delegation. */
  private final long maxExpiryMillis;

  /** The latest version read of each key whose value was needed. It spares a second download. */
  private final Map<ByteString, Record> knownRecords = new HashMap<>();

  /** R9: true while this client created the ID and no other call of it has used the ID. */
  private boolean isOnlyUse;

  private Admission admission;

  private long priority;
  private int conflictCount;
  private long abandonedAttemptNonce;

  private long snapshotTimestamp;

  /** The latest failure that makes the next attempts wait for one key first. */
  private @Nullable AttemptFailure contention;

  /** True while the body reads snapshots, and locks its keys only when it commits. */
  private boolean readsWithoutLocks;

  /** True while the keys read that way are committed as voted keys, with no read lock at all. */
  private boolean isOptimistic;

  private boolean hasUploaded;
  private boolean isOutOfTime;
  private boolean isFinished;

  /** Set once the call only seeks an aborted receipt. It is refused or expired. */
  private @Nullable TransactionResult refusal;

  private @Nullable BodyExecution execution;
  private @Nullable Attempt attempt;

  /** The read or commit that a failed attempt interrupts; null while the body or an upload runs. */
  private @Nullable Runnable pendingStep;

  /** Stops the snapshot, upload or backoff in progress. */
  private Timer operation = Timer.NONE;

  private Timer deadlineTimer = Timer.NONE;

  TransactionCall(
      PeerContext context,
      TransactionId id,
      boolean isOnlyUse,
      long timeoutMillis,
      TransactionBody body,
      Consumer<TransactionResult> callback) {
    this.id = id;
    this.isOnlyUse = isOnlyUse;
    this.body = body;
    this.callback = callback;
    this.deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    this.maxExpiryMillis =
        body.getMemberReceipt().isEmpty()
            ? Long.MAX_VALUE
            : context.clock().getMillis() + timeoutMillis;
    this.context = context.withEpochObserver(new EpochSpanObserver(body)::observeEpoch);
    this.principal = context.environment().network().getLocalPrincipal();
    this.delegation = new Delegation(context, id, body);
    this.renewal = new IdRenewal(context, this::lockReceipt);
    this.recoveryDelay = new RecoveryDelay(context);
    this.admission = Admission.createExempt(context);
  }

  /** Lets overloaded owners reject the first requests of this call. */
  void setSheddingRank(int rank) {
    admission =
        new Admission(
            context, rank, deadlineMillis - context.getMonotonicMillis(), this::refuseOverloaded);
  }

  /** Records that another call of this client uses the same ID. */
  void markShared() {
    isOnlyUse = false;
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
    priority = context.clock().getTimestamp();
    isOptimistic =
        context.requester().getRoundTrip().getMeanMillis() > MAX_LOCKING_ROUND_TRIP_MILLIS
            && !context.requester().hasRecentOverload();
    readsWithoutLocks = isOptimistic;
    long remainingMillis = Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
    // The end of the timeout is kept for turning an open attempt into a definite refusal.
    long reserveMillis = Math.min(remainingMillis / 4, 3 * context.getSlowRoundTripMillis());
    deadlineTimer =
        context.schedule(remainingMillis - reserveMillis, () -> enterReserve(reserveMillis));
    executeBody();
  }

  private void executeBody() {
    discardExecution();
    execution = new BodyExecution();
    body.execute(execution);
  }

  /** One run of the body. All of its reads belong to one snapshot. */
  private final class BodyExecution implements TransactionContext {
    private final Map<ByteString, Record> readRecords = new LinkedHashMap<>();
    private final Set<ByteString> declaredKeys = new LinkedHashSet<>();
    private Runnable onDiscarded = () -> {};
    private @Nullable TransactionRequest request;

    // The latest upload, which a retry with the same values reuses if no attempt has used it.
    private Map<ByteString, ByteString> uploadedValues = ImmutableMap.of();
    private Map<ByteString, ValueReference> references = ImmutableMap.of();

    @Override
    public void declareWrites(List<String> keys) {
      declaredKeys.addAll(Coordinator.encodeKeys(keys));
    }

    @Override
    public void read(
        List<String> keys, Consumer<Map<String, VersionedValue>> onRecords, Runnable onDiscarded) {
      if (execution != this || request != null) {
        onDiscarded.run();
        return;
      }
      Set<ByteString> allKeys = addReadKeys(Coordinator.encodeKeys(keys));
      if (allKeys.size() == readRecords.size()) {
        onRecords.accept(Coordinator.decodeRecords(keys, readRecords));
        return;
      }
      this.onDiscarded = onDiscarded;
      if (refuseIfForbidden(MemberRights.findUnreadableKey(principal, keys))) {
        return;
      }
      if (MemberRights.hasPartialRights(principal)) {
        delegation.selectDelegate();
      }
      if (!Iterables.all(
          Sets.union(allKeys, declaredKeys), key -> MemberRights.canLock(principal, key))) {
        stopLocking();
        renewal.resumeTimer();
      }
      Consumer<Map<ByteString, Record>> deliverRecords =
          records -> {
            pendingStep = null;
            delegation.startFunctionTimer(readRecords.isEmpty());
            this.onDiscarded = () -> {};
            allKeys.forEach(key -> readRecords.put(key, requireNonNull(records.get(key))));
            onRecords.accept(Coordinator.decodeRecords(keys, readRecords));
          };
      runStep(
          allKeys,
          () -> {
            if (readsWithoutLocks) {
              if (isOptimistic) {
                lockReceipt();
              }
              readSnapshot(allKeys, deliverRecords);
            } else if (!readRecords.isEmpty() && holdsRecords(allKeys, allKeys)) {
              deliverRecords.accept(requireNonNull(attempt).getRecords());
            } else {
              lockRecords(allKeys, allKeys, deliverRecords);
            }
          });
    }

    @Override
    public void commit(TransactionRequest submitted) {
      if (execution == this && request == null) {
        request = submitted;
        delegation.stopFunctionTimer();
        declaredKeys.retainAll(RequestPlanner.findGuardedKeys(submitted));
        readsWithoutLocks = false;
        if (!refuseIfForbidden(MemberRights.findViolation(principal, submitted))) {
          startCommit(submitted);
        }
      }
    }

    private void startCommit(TransactionRequest request) {
      if (!delegateIfRestricted(request, readRecords)) {
        Set<String> keys =
            Sets.union(request.getWrites().keySet(), request.getExpectedVersions().keySet());
        runStep(
            addReadKeys(Collections2.transform(keys, Keys::encodeKey)), () -> lockRequest(request));
      }
    }

    @Override
    public void cancel() {
      if (execution == this && request == null) {
        releaseAttempt(/* isDeclined= */ pendingStep == null);
        refuse(RefusalReason.ABORTED, "the application cancelled the transaction");
      }
    }

    /** Passes {@code request} to a node, and returns true, unless this client may coordinate it. */
    private boolean delegateIfRestricted(
        TransactionRequest request, Map<ByteString, Record> records) {
      if (MemberRights.canCoordinate(principal, request, records.values())) {
        return false;
      }
      if (!refuseIfCheckFails(request, readRecords)) {
        stopLocking();
        runStep(
            () ->
                delegation.submitRequest(
                    request, readRecords, deadlineMillis, this::handleDelegated));
      }
      return true;
    }

    private void handleDelegated(TransactionResult result) {
      boolean isUnknown = result instanceof TransactionResult.Unknown;
      boolean hasStaleRead =
          result instanceof TransactionResult.Refused refused
              && refused.kind() == RefusalKind.VERSION_MISMATCH
              && readRecords.containsKey(Keys.encodeKey(requireNonNull(refused.key())));
      if (isOutOfTime && (isUnknown || hasStaleRead)) {
        refuseOutOfTime();
      } else if (isUnknown) {
        retryStep();
      } else if (hasStaleRead) {
        conflictCount++;
        renewal.restartInterval();
        long delayMillis = delegation.requestBarrier(readRecords.keySet(), deadlineMillis);
        operation = context.schedule(delayMillis, TransactionCall.this::executeBody);
      } else if (result instanceof TransactionResult.Committed) {
        finish(result);
      } else {
        refuse(result);
      }
    }

    private boolean holdsRecords(Set<ByteString> keys, Set<ByteString> valueKeys) {
      return Iterables.all(keys, key -> attempt != null && attempt.hasRecord(key, valueKeys));
    }

    /** Makes the attempt hold the read locks that {@code request} needs, and no others. */
    private void lockRequest(TransactionRequest request) {
      Set<ByteString> keys = addReadKeys(RequestPlanner.findKeysToRead(request));
      Set<ByteString> valueKeys = addReadKeys(RequestPlanner.findKeysToUpdateLocally(request));
      Attempt open = attempt;
      if (isOptimistic && readRecords.keySet().containsAll(keys)) {
        uploadValues(request, readRecords);
      } else if (isOptimistic || (open != null && !canReuseLocks(open, request, keys))) {
        isOptimistic = false;
        releaseAttempt(/* isDeclined= */ false);
        lockRequest(request);
      } else if (holdsRecords(keys, valueKeys)) {
        uploadValues(request, open == null ? ImmutableMap.of() : open.getRecords());
      } else {
        lockRecords(keys, valueKeys, records -> uploadValues(request, records));
      }
    }

    /**
     * Returns whether {@code request} has a use for each read lock of {@code open}. An earlier
     * execution may have locked a large record for a put, without the value that an update needs.
     */
    private boolean canReuseLocks(Attempt open, TransactionRequest request, Set<ByteString> keys) {
      Set<ByteString> updatedKeys =
          Sets.intersection(RequestPlanner.findGuardedKeys(request), open.getRecords().keySet());
      return Sets.union(keys, declaredKeys).containsAll(open.getReadKeys())
          && holdsRecords(updatedKeys, updatedKeys);
    }

    private void uploadValues(TransactionRequest request, Map<ByteString, Record> records) {
      if (refuseIfCheckFails(request, records) || delegateIfRestricted(request, records)) {
        return;
      }
      Map<ByteString, Change> changes =
          RequestPlanner.createChanges(request, readRecords.keySet(), records);
      changes.putAll(body.getMemberReceipt());
      Map<ByteString, ByteString> values = ValueUpload.selectValues(changes);
      if (values.isEmpty() || values.equals(uploadedValues)) {
        commitChanges(changes, Maps.filterKeys(references, values::containsKey));
        return;
      }
      hasUploaded = true;
      admission.exemptCall();
      pendingStep = null;
      ValueUpload upload =
          new ValueUpload(
              context,
              values,
              uploaded -> {
                if (uploaded == null) {
                  refuse(
                      RefusalReason.UNAVAILABLE, "a quorum of owners did not take a value in time");
                  return;
                }
                uploadedValues = values;
                references = uploaded;
                runStep(values.keySet(), () -> lockRequest(request));
              });
      // Under read locks, round 2 overlaps with the forwarding between the owners.
      Attempt holder = attempt;
      upload.setEarlyCallbackCondition(
          () -> holder != null && attempt == holder && context.isWideArea());
      operation = upload::close;
      upload.start();
    }

    private void commitChanges(
        Map<ByteString, Change> changes, Map<ByteString, ValueReference> valueReferences) {
      uploadedValues = ImmutableMap.of();
      Receipt.Builder receipt =
          Receipt.newBuilder()
              .setRequestFingerprint(
                  RequestFingerprint.markFixedRequest(
                      RequestFingerprint.computeFingerprint(requireNonNull(request)), body));
      Map<ByteString, Long> hashes =
          readRecords.isEmpty() ? body.getValueHashes() : Records.hashValues(readRecords);
      openAttempt(
          changes.keySet(),
          ImmutableSet.of(),
          open -> open.commit(receipt, changes, valueReferences, hashes));
    }

    /** Reads under locks, and continues unless an earlier read is stale. */
    private void lockRecords(
        Set<ByteString> keys, Set<ByteString> valueKeys, Consumer<Map<ByteString, Record>> next) {
      openAttempt(
          Sets.union(keys, declaredKeys),
          keys,
          open ->
              open.readRecords(
                  new ReadPlan(
                      // A rerun under the locks of an earlier execution checks that they still
                      // hold.
                      readRecords.isEmpty()
                          ? Sets.union(keys, ImmutableSet.of(open.getReceiptKey()))
                          : keys,
                      valueKeys,
                      declaredKeys,
                      knownRecords,
                      /* isForFunction= */ request == null),
                  records -> validateReads(records, valueKeys, next)));
    }

    /** Reads without locks, and continues unless an earlier read is stale. */
    private void readSnapshot(Set<ByteString> keys, Consumer<Map<ByteString, Record>> next) {
      OrderedRead read =
          new OrderedRead(
              context,
              keys,
              delegation.getBarrier(),
              records -> {
                if (records == null) {
                  refuse(
                      RefusalReason.UNAVAILABLE,
                      "a quorum of owners did not answer a read in time");
                  return;
                }
                snapshotTimestamp = Records.findNewestTimestamp(records.values()) + 1;
                validateReads(records, keys, next);
              });
      operation = read::cancel;
      read.start(admission);
    }

    private void validateReads(
        Map<ByteString, Record> records,
        Set<ByteString> valueKeys,
        Consumer<Map<ByteString, Record>> next) {
      admission.exemptCall();
      knownRecords.putAll(Maps.filterKeys(records, valueKeys::contains));
      if (records.entrySet().containsAll(readRecords.entrySet())) {
        next.accept(records);
      } else {
        context.countEvent("executions_revalidated_stale");
        if (attempt != null && attempt.hasQueuedChange()) {
          releaseAttempt(/* isDeclined= */ false);
        }
        executeBody();
      }
    }

    /** Checks the reads and the request on a snapshot with {@code key}, before any new lock. */
    private void retryAfterSnapshot(ByteString key) {
      TransactionRequest submitted = request;
      if (submitted == null) {
        readsWithoutLocks = true;
        retryStep();
        return;
      }
      readSnapshot(
          addReadKeys(ImmutableList.of(key)),
          records -> {
            if (!refuseIfCheckFails(submitted, records)) {
              retryStep();
            }
          });
    }

    /**
     * Returns whether {@code records} fail a check. A guard is final, so it is reported only from
     * records that also have every expected version; otherwise a snapshot of those decides.
     */
    private boolean refuseIfCheckFails(
        TransactionRequest request, Map<ByteString, Record> records) {
      FailedCondition mismatch =
          RequestPlanner.findVersionMismatch(request, body.getValueHashes(), records);
      FailedCondition failed =
          mismatch != null ? mismatch : RequestPlanner.findBrokenGuard(request, records);
      if (failed == null) {
        return false;
      }
      Set<ByteString> keys = new LinkedHashSet<>(records.keySet());
      keys.addAll(Collections2.transform(request.getExpectedVersions().keySet(), Keys::encodeKey));
      boolean isFinal = mismatch != null || keys.size() == records.size();
      releaseAttempt(/* isDeclined= */ true);
      if (isFinal) {
        refuse(failed.createRefusal(id));
      } else {
        runStep(
            () ->
                readSnapshot(
                    addReadKeys(keys),
                    snapshot -> {
                      if (!refuseIfCheckFails(request, snapshot)) {
                        startCommit(request);
                      }
                    }));
      }
      return true;
    }

    /**
     * Passes the open attempt, or a new one that is about to lock {@code keys} and read {@code
     * keysToRead}. A new one first waits for the key that stopped an earlier one.
     */
    private void openAttempt(
        Set<ByteString> keys, Set<ByteString> keysToRead, Consumer<Attempt> next) {
      if (attempt != null) {
        next.accept(attempt);
        return;
      }
      Attempt created = createAttempt();
      attempt = created;
      LockRequest.Entry entry =
          contention == null ? null : findQueueEntry(contention.key(), keysToRead);
      boolean isBlocked = contention != null && contention.kind() == Kind.BLOCKED;
      Runnable step = () -> next.accept(created);
      created.lockReceiptBefore(
          keys, entry == null ? step : () -> created.waitForKey(entry, isBlocked, step));
    }

    /** Returns the lock that this execution needs on {@code key}, or null if it may need none. */
    private LockRequest.@Nullable Entry findQueueEntry(ByteString key, Set<ByteString> keysToRead) {
      if (keysToRead.contains(key) || Keys.isReceiptKey(key)) {
        return LockRequest.Entry.newBuilder().setKey(key).build();
      }
      Change change = request == null ? null : RequestPlanner.findVotedChange(request, key);
      return change == null ? null : WriteSet.createQueueEntry(key, change, references.get(key));
    }

    private Set<ByteString> addReadKeys(Collection<ByteString> keys) {
      return ImmutableSet.<ByteString>builder().addAll(readRecords.keySet()).addAll(keys).build();
    }
  }

  /** Leaves the locks to a delegate, for which those of this client would be in the way. */
  private void stopLocking() {
    if (attempt != null) {
      renewal.restartInterval();
    }
    releaseAttempt(/* isDeclined= */ false);
    renewal.cancelTimer();
    readsWithoutLocks = true;
    isOptimistic = false;
  }

  private boolean refuseIfForbidden(@Nullable FailedCondition violation) {
    if (violation != null) {
      refuse(violation.createRefusal(id));
    }
    return violation != null;
  }

  /** Lets the proposal go out with the changes, and shows the decision owners a live ID. */
  private void lockReceipt() {
    if (attempt == null && refusal == null) {
      attempt = createAttempt();
      attempt.readRecords(ReadPlan.RECEIPT, records -> {});
    }
  }

  private Attempt createAttempt() {
    AttemptPlan plan =
        new AttemptPlan(
            ByteString.copyFrom(id.toByteArray()),
            priority,
            Math.min(
                maxExpiryMillis,
                context.clock().getMillis() + deadlineMillis - context.getMonotonicMillis()),
            recoveryDelay.getMillis(),
            abandonedAttemptNonce,
            snapshotTimestamp,
            admission,
            /* isUnprompted= */ false,
            body.getMemberTransactionId());
    return new Attempt(context, plan, this);
  }

  @Override
  public void handleStep(CommitStep step) {
    body.observeStep(step);
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome, AttemptFailure failure) {
    abandonedAttemptNonce = requireNonNull(attempt).getNonce();
    attempt = null;
    if (Records.isCommit(outcome.getDecision())) {
      body.observeCommitTimestamp(outcome.getDecision().getCommitTimestamp());
      finish(refusal != null ? refusal : new TransactionResult.Committed(id));
    } else if (outcome.hasReceiptAborted()) {
      body.observeCommitTimestamp(outcome.getReceiptTimestamp());
      finishWithReceipt(outcome.getReceiptAborted(), outcome.getReceiptFingerprint());
    } else if (outcome.getExpired()) {
      finish(new TransactionResult.Expired(id));
    } else if (failure.kind() != Kind.EXPIRED) {
      retryAfterFailure(failure);
    } else if (refusal == null) {
      // The vote may be from a record's owner, which does not know whether the ID has committed.
      refuse(new TransactionResult.Expired(id));
    } else {
      operation =
          FinalReceiptRead.startRead(context, id, body, this::finishWithReceipt, this::finish);
    }
  }

  private void retryAfterFailure(AttemptFailure failure) {
    recoveryDelay.recordFailure(failure.kind());
    if (refusal != null) {
      retryAfterBackoff();
      return;
    }
    if (isOutOfTime) {
      refuseOutOfTime();
      return;
    }
    if (failure.kind() == Kind.SHED) {
      retryStep();
      return;
    }
    renewal.restartInterval();
    // Only locks guarantee progress against rivals.
    if (failure.kind() != Kind.IDLE && isOptimistic) {
      isOptimistic = false;
      readsWithoutLocks = false;
    }
    switch (failure.kind()) {
      case DENIED, BLOCKED -> {
        contention = failure;
        requireNonNull(execution).declaredKeys.remove(failure.key());
        retryStep();
      }
      case CHECK_FAILED, NEEDS_SNAPSHOT ->
          requireNonNull(execution).retryAfterSnapshot(failure.key());
      case CONFLICT -> retryAfterBackoff();
      case IDLE -> {}
      case QUEUE_TOO_LONG -> refuseContended(failure.key());
      case UNAVAILABLE ->
          refuse(RefusalReason.UNAVAILABLE, "a quorum of owners did not grant a lock in time");
      case OVERLOADED -> {
        admission.recordFullOwners();
        retryStep();
      }
      default -> retryStep();
    }
  }

  /** The first retry is immediate, because it queues behind whichever attempt has won. */
  private void retryAfterBackoff() {
    if (pendingStep == null) {
      return;
    }
    operation.cancel();
    long maxMillis =
        context.getSlowRoundTripMillis() * Math.min(conflictCount++, MAX_BACKOFF_FACTOR) / 2;
    operation = context.schedule(context.drawDelayMillis(maxMillis), this::retryStep);
  }

  private void runStep(Set<ByteString> keys, Runnable step) {
    runStep(() -> admission.runWhenAdmitted(keys, step));
  }

  private void runStep(Runnable step) {
    pendingStep = step;
    step.run();
  }

  private void retryStep() {
    if (pendingStep != null) {
      operation.cancel();
      pendingStep.run();
    }
  }

  /** A call that has uploaded large values may use half of the reserve to finish its commit. */
  private void enterReserve(long reserveMillis) {
    if (hasUploaded) {
      deadlineTimer = context.schedule(reserveMillis / 2, () -> stopRetrying(reserveMillis / 2));
    } else {
      stopRetrying(reserveMillis);
    }
  }

  private void stopRetrying(long reserveMillis) {
    isOutOfTime = true;
    deadlineTimer =
        context.schedule(reserveMillis, () -> finish(new TransactionResult.Unknown(id)));
    if (refusal != null || delegation.awaitsResult()) {
      return;
    }
    if (attempt != null) {
      conflictCount += attempt.isBlocked() ? 1 : 0;
      attempt.abandon(new AttemptFailure(Kind.UNAVAILABLE));
    } else {
      refuseOutOfTime();
    }
  }

  private void refuseOutOfTime() {
    if (contention != null && contention.kind() == Kind.DENIED) {
      refuseContended(contention.key());
    } else if (conflictCount > 0) {
      refuse(RefusalReason.CONFLICT, "timeout after " + conflictCount + " contended attempts");
    } else {
      refuse(RefusalReason.UNAVAILABLE, "timeout before the transaction could commit");
    }
  }

  private void refuseOverloaded() {
    refuse(RefusalReason.UNAVAILABLE, "the owners are overloaded or cannot write to disk");
  }

  private void refuseContended(ByteString key) {
    refuse(FailedCondition.createContended(key.toStringUtf8()).createRefusal(id));
  }

  private void refuse(RefusalReason reason, String detail) {
    refuse(new TransactionResult.Refused(id, reason, detail));
  }

  /** Ends the call as refused or expired, after seeking an aborted receipt if R9 requires one. */
  private void refuse(TransactionResult refused) {
    releaseAttempt(/* isDeclined= */ false);
    if (refused instanceof TransactionResult.Refused mismatch
        && mismatch.kind() == RefusalKind.VERSION_MISMATCH
        && body.acceptStaleRead(mismatch)) {
      finish(new TransactionResult.Unknown(id));
      return;
    }
    if (isOnlyUse && !delegation.hasUnansweredRequest()) {
      // R11: owners that are overloaded or unreachable get no more work.
      if (abandonedAttemptNonce != 0
          && refused instanceof TransactionResult.Refused result
          && result.reason() != RefusalReason.UNAVAILABLE) {
        ReceiptAbort.abortRefusedId(context, id, RecoveryDelay.MIN_MILLIS, abandonedAttemptNonce);
      }
      finish(refused);
      return;
    }
    refusal = refused;
    admission.exemptCall();
    discardExecution();
    runStep(this::commitAbortedReceipt);
  }

  private void commitAbortedReceipt() {
    context.countEvent("abort_attempts");
    attempt = createAttempt();
    attempt.commitAbort(AbortedReceipts.createReceipt(refusal));
  }

  private void releaseAttempt(boolean isDeclined) {
    if (attempt != null) {
      attempt.release(isDeclined);
      abandonedAttemptNonce = attempt.getNonce();
      attempt = null;
    }
  }

  private void discardExecution() {
    delegation.close();
    admission.cancelStep();
    operation.cancel();
    pendingStep = null;
    BodyExecution discarded = execution;
    execution = null;
    if (discarded != null) {
      discarded.onDiscarded.run();
    }
  }

  /** Ends the call with a receipt that another call has written. */
  private void finishWithReceipt(boolean aborted, long fingerprint) {
    if (!aborted && delegation.hasSubmitted(fingerprint)) {
      finish(new TransactionResult.Committed(id));
    } else if (!aborted) {
      body.observeEarlierCommit(fingerprint);
      finish(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    } else {
      finish(AbortedReceipts.createResult(id, fingerprint, refusal));
    }
  }

  private void finish(TransactionResult result) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    if (result instanceof TransactionResult.Expired) {
      // The ID may be new, and dated by a network time that the nodes have since corrected.
      context.resolver().invalidateClock();
    }
    admission.close();
    delegation.releaseBarrier();
    deadlineTimer.cancel();
    renewal.cancelTimer();
    if (attempt != null) {
      attempt.close();
    }
    discardExecution();
    callback.accept(result);
  }
}
