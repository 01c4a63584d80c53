package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.ReadPlan;
import org.quorate.protocol.transaction.commit.ReadValidator;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;

/** One run of a call's body. All of its reads belong to one snapshot. */
final class BodyExecution implements TransactionContext {
  private final TransactionCall call;
  private final PeerContext context;
  private final CallAttempts attempts;
  private final RetryPlan retryPlan;
  private final Delegation delegation;
  private final Principal principal;
  private final Map<ByteString, Record> readRecords = new LinkedHashMap<>();
  private final Set<ByteString> declaredKeys = new LinkedHashSet<>();

  /** The amounts of the credits. Only those of {@link #declaredKeys} count. */
  private final Map<ByteString, Long> credits = new LinkedHashMap<>();

  private Runnable onDiscarded = () -> {};

  /** That of the attempt which has supplied the latest records. Null if a snapshot has. */
  private @Nullable ReadValidator validator;

  /** The latest read, unless this client has made it without a delegate. */
  private @Nullable DelegatedRead delegatedRead;

  /** The latest read, if it is a snapshot that may contradict real time. */
  private @Nullable UnvalidatedSnapshot unvalidatedSnapshot;

  private @Nullable OrderedRead snapshotRead;

  /** Null until the body has submitted its request. */
  private @Nullable RequestCommit commit;

  BodyExecution(
      TransactionCall call, PeerContext context, CallAttempts attempts, Delegation delegation) {
    this.call = call;
    this.context = context;
    this.attempts = attempts;
    this.retryPlan = call.getRetryPlan();
    this.delegation = delegation;
    this.principal = context.environment().network().getLocalPrincipal();
    delegation.setHoldMillis(call.getFunctionTimer().getHoldMillis());
    Attempt attempt = attempts.getOpenAttempt();
    if (attempt != null) {
      validator = attempt.getValidator();
      validator.startExecution();
    }
  }

  // The body's requests.

  @Override
  public void declareWrites(List<String> keys) {
    declaredKeys.addAll(Coordinator.encodeKeys(keys));
  }

  @Override
  public void declareCredit(String key, long amount) {
    declareWrites(ImmutableList.of(key));
    if (Credits.isValidAmount(amount)) {
      credits.put(Keys.encodeKey(key), amount);
    }
  }

  @Override
  public void read(
      List<String> keys, Consumer<Map<String, VersionedValue>> onRecords, Runnable onDiscarded) {
    if (!acceptsRequests()) {
      onDiscarded.run();
      return;
    }
    Set<ByteString> allKeys = addReadKeys(Coordinator.encodeKeys(keys));
    if (allKeys.size() == readRecords.size()) {
      onRecords.accept(Coordinator.decodeRecords(keys, readRecords));
      return;
    }
    call.getFunctionTimer().endInterval();
    this.onDiscarded = onDiscarded;
    if (refuseIfForbidden(MemberRights.findUnreadableKey(principal, keys))) {
      return;
    }
    if (!canLock(allKeys)) {
      attempts.stopLocking();
      attempts.getRenewal().resumeTimer();
    }
    Consumer<Map<ByteString, Record>> deliverRecords =
        records -> {
          call.endStep(CallState.EXECUTING);

          this.onDiscarded = () -> {};
          allKeys.forEach(key -> readRecords.put(key, requireNonNull(records.get(key))));
          context.clock().getObserved().observeRecords(readRecords.values());
          call.getListener().handleEvent(new CallEvent.ReadOrder(findValidator(allKeys) == null));
          call.getFunctionTimer().startInterval();
          onRecords.accept(Coordinator.decodeRecords(keys, readRecords));
        };
    call.runAdmittedStep(
        CallState.READING,
        Sets.union(allKeys, declaredKeys),
        () -> readKeys(allKeys, deliverRecords));
  }

  @Override
  public void commit(TransactionRequest request) {
    if (!acceptsRequests()) {
      return;
    }
    call.getFunctionTimer().endInterval();
    commit = new RequestCommit(call, context, attempts, this, request);

    declaredKeys.retainAll(RequestPlanner.findGuardedKeys(request));
    credits.clear();
    Credits.findAmounts(request.getWrites())
        .forEach((key, amount) -> credits.put(Keys.encodeKey(key), amount));
    credits.keySet().removeAll(RequestPlanner.findExpectedKeys(request));
    retryPlan.recordRequest();
    if (!refuseIfForbidden(MemberRights.findViolation(principal, request))) {
      commit.start();
    }
  }

  @Override
  public void callProcedure() {
    ProcedureCall procedureCall = requireNonNull(call.getOptions().procedureCall());
    if (acceptsRequests()
        && !refuseIfForbidden(MemberRights.findForbiddenCall(principal, procedureCall))) {
      boolean locksEarly = retryPlan.getReadMode() != ReadMode.OPTIMISTIC;
      call.runAdmittedStep(
          CallState.DELEGATING,
          ImmutableSet.of(delegation.getReceiptKey()),
          () ->
              delegation.callProcedure(
                  locksEarly,
                  attempts.getAdmission(),
                  result -> call.handleDelegated(result, ImmutableSet.of())));
    }
  }

  @Override
  public void limitTimeout(long timeoutMillis) {
    if (call.isCurrentExecution(this)) {
      call.limitTimeout(timeoutMillis);
    }
  }

  @Override
  public void cancel() {
    if (acceptsRequests()) {
      call.getFunctionTimer().endInterval();
      call.cancelCall();
    }
  }

  @Override
  public void releaseLocks() {
    if (acceptsRequests()) {
      call.releaseAndFinish();
    }
  }

  private boolean acceptsRequests() {
    return call.isCurrentExecution(this)
        && commit == null
        && call.getState() != CallState.VALIDATING;
  }

  private boolean refuseIfForbidden(@Nullable FailedCondition violation) {
    if (violation != null) {
      call.refuseAfterValidation(violation, ImmutableSet.of(), /* isDeclined= */ false);
    }
    return violation != null;
  }

  // Reads, for the body and for its commit.

  private void readKeys(Set<ByteString> keys, Consumer<Map<ByteString, Record>> next) {
    if (retryPlan.getReadMode() == ReadMode.DELEGATED) {
      delegatedRead = new DelegatedRead(call, context, attempts, delegation, this);
      delegatedRead.start(keys, records -> compareReads(records, keys, next));
      return;
    }
    delegatedRead = null;
    if (MemberRights.hasPartialRights(principal)) {
      delegation.selectDelegate();
    }
    Set<ByteString> staleKeys = retryPlan.selectStaleKeys(keys);
    if (!staleKeys.isEmpty()) {
      // The locks also have to outlast the downloads of the snapshot. The delegate limits them.
      delegation.setHoldMillis(FunctionTimer.MAX_HOLD_MILLIS);
      delegation.readRecords(
          staleKeys,
          /* declaredKeys= */ ImmutableSet.of(),
          /* credits= */ ImmutableMap.of(),
          attempts.getKnownRecords(),
          attempts.getAdmission(),
          unused -> readSnapshot(keys, next),
          result -> call.handleDelegated(result, ImmutableSet.of()));
    } else if (retryPlan.getReadMode() != ReadMode.LOCKING) {
      if (retryPlan.getReadMode() == ReadMode.OPTIMISTIC) {
        attempts.lockReceipt();
      }
      readSnapshot(keys, next);
    } else if (!readRecords.isEmpty() && attempts.holdsRecords(keys, keys)) {
      next.accept(requireNonNull(attempts.getOpenAttempt()).getRecords());
    } else {
      lockRecords(keys, keys, next);
    }
  }

  /** Returns whether this client may itself lock {@code keys} and the declared keys. */
  boolean canLock(Set<ByteString> keys) {
    return Iterables.all(
        Sets.union(keys, declaredKeys), key -> MemberRights.canLock(principal, key));
  }

  /** Reads under locks, and continues unless an earlier read is stale. */
  void lockRecords(
      Set<ByteString> keys, Set<ByteString> valueKeys, Consumer<Map<ByteString, Record>> next) {
    Set<ByteString> lockedKeys = Sets.union(keys, declaredKeys);
    Attempt openAttempt = attempts.getOpenAttempt();
    // With the locks of an earlier execution, its outcome could exceed the owners' limit.
    if (openAttempt != null
        && (Sets.union(lockedKeys, openAttempt.getReadKeys()).size() > Limits.MAX_RECORD_COUNT
            || !Collections.disjoint(keys, openAttempt.getCredits().keySet()))) {
      attempts.releaseAttempt(/* isDeclined= */ false);
    }
    attempts.acquireAttempt(
        /* changedKeys= */ ImmutableSet.of(),
        key -> findQueueEntry(key, keys),
        attempt ->
            attempt.readRecords(
                new ReadPlan(
                    keys,
                    valueKeys,
                    declaredKeys,
                    credits,
                    attempts.getKnownRecords(),
                    /* isForFunction= */ commit == null,
                    call.getFunctionTimer().getHoldMillis()),
                records -> {
                  validator = attempt.getValidator();
                  unvalidatedSnapshot = null;
                  compareReads(records, valueKeys, next);
                }));
  }

  /** Reads without locks, and continues unless an earlier read is stale. */
  void readSnapshot(Set<ByteString> keys, Consumer<Map<ByteString, Record>> next) {
    OrderedRead read =
        new OrderedRead(
            context,
            keys,
            records -> {
              if (records == null) {
                call.refuseUnread();
                return;
              }
              if (records.isEmpty() && commit != null) {
                call.refuseCall(
                    RefusalReason.UNAVAILABLE,
                    "the delegate has too little memory for the values that the request reads");
                return;
              }
              if (records.isEmpty()) {
                var unused = call.admitValue(keys.iterator().next(), Integer.MAX_VALUE);
                return;
              }
              attempts.setSnapshotTimestamp(Records.findNewestTimestamp(records.values()) + 1);
              validator = null;
              unvalidatedSnapshot =
                  requireNonNull(snapshotRead).isValidated()
                      ? null
                      : new UnvalidatedSnapshot(context, records);
              compareReads(records, keys, next);
            });
    if (commit != null || call.getOptions().procedureCall() != null) {
      read.setValueAdmission(call::admitValue);
    } else if (call.getOptions().remoteFunction().keepsIdOpen()
        || call.getOptions().hasDelegator()) {
      // A snapshot cannot charge its downloads to the quota of a remote function.
      read.limitValueBytes(LargeValues.MAX_PIECE_BYTES);
    }
    if (commit == null
        && retryPlan.getReadMode() == ReadMode.OPTIMISTIC
        && !delegation.hasDiscardedExecution()) {
      // The votes of the commit check these versions.
      read.deferValidation();
    }
    snapshotRead = read;
    call.setOperation(read::cancel);
    read.start(attempts.getAdmission());
  }

  private void compareReads(
      Map<ByteString, Record> records,
      Set<ByteString> valueKeys,
      Consumer<Map<ByteString, Record>> next) {
    attempts.getAdmission().exemptCall();
    attempts.getKnownRecords().putAll(Maps.filterKeys(records, valueKeys::contains));
    if (records.entrySet().containsAll(readRecords.entrySet())) {
      next.accept(records);
      return;
    }
    context.countEvent("executions_revalidated_stale");
    if (commit == null) {
      retryPlan.recordStaleExecution();
    }
    Attempt attempt = attempts.getOpenAttempt();
    if (attempt != null && attempt.hasQueuedChange()) {
      attempts.releaseAttempt(/* isDeclined= */ false);
    }
    call.executeBody();
  }

  /** Returns the lock that this execution needs on {@code key}, or null if it may need none. */
  LockRequest.@Nullable Entry findQueueEntry(ByteString key, Set<ByteString> keysToRead) {
    if (keysToRead.contains(key) || Keys.isReceiptKey(key)) {
      return LockRequest.Entry.newBuilder().setKey(key).build();
    }
    return commit == null ? null : commit.findVotedEntry(key);
  }

  /** Returns the keys that the body has read, followed by {@code keys}. */
  Set<ByteString> addReadKeys(Collection<ByteString> keys) {
    return ImmutableSet.<ByteString>builder().addAll(readRecords.keySet()).addAll(keys).build();
  }

  /** Returns the validator that a result which rests on {@code keys} needs, or null. */
  @Nullable ResultValidator findValidator(Set<ByteString> keys) {
    if (delegatedRead != null) {
      return delegatedRead.isValidated() ? null : delegatedRead;
    }
    if (unvalidatedSnapshot != null) {
      return unvalidatedSnapshot;
    }
    return validator == null || validator.permitsResult(keys) ? null : validator::validateResult;
  }

  /** Returns whether a delegate may hold locks for this call, and so has to commit its request. */
  boolean hasDelegate() {
    return delegatedRead != null
        || delegation.mayHoldLocks()
        || (retryPlan.getReadMode() == ReadMode.DELEGATED && delegation.hasSentStep());
  }

  boolean hasRequest() {
    return commit != null;
  }

  Map<ByteString, Record> getReadRecords() {
    return readRecords;
  }

  Set<ByteString> getDeclaredKeys() {
    return declaredKeys;
  }

  Map<ByteString, Long> getCredits() {
    return credits;
  }

  // The call's events.

  /** Checks the reads and the request on a snapshot with {@code key}, before any new lock. */
  void retryAfterSnapshot(ByteString key) {
    requireNonNull(commit)
        .retryAfterSnapshot(
            key,
            () -> {
              retryPlan.recordPassedCheck();
              call.retryStep();
            });
  }

  /** Tells a read in progress that it gets no records. */
  void discardRead() {
    onDiscarded.run();
  }
}
