package org.quorate.protocol.transaction;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.transaction.commit.WriteSet;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.value.ValueUpload;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ValueReference;

/**
 * The commit of the request of one {@link BodyExecution}, in the order of its steps: delegate it if
 * necessary, lock what it reads, check it, upload its large values, and pass its changes to an
 * attempt.
 */
final class RequestCommit {
  private final TransactionCall call;
  private final PeerContext context;
  private final CallAttempts attempts;
  private final RetryPlan retryPlan;
  private final BodyExecution execution;
  private final TransactionRequest request;
  private final Delegator delegator;
  private final OwnedRecords owned;
  private final Map<ByteString, Record> readRecords;

  /**
   * Whether a request without reads takes read locks in place of votes. Its receipt needs a first
   * round anyway, and the second one can then be staged. A local network gains too little for the
   * values that the grants carry.
   */
  private final boolean locksExpectedKeys;

  /** The same for a request with a credit, if its receipt needs a round of its own. */
  private final boolean locksCredits;

  // The latest upload, which a retry with the same values reuses if no attempt has used it.
  private Map<ByteString, ByteString> uploadedValues = ImmutableMap.of();
  private Map<ByteString, ValueReference> references = ImmutableMap.of();

  RequestCommit(
      TransactionCall call,
      PeerContext context,
      CallAttempts attempts,
      BodyExecution execution,
      TransactionRequest request) {
    this.call = call;
    this.context = context;
    this.attempts = attempts;
    this.retryPlan = call.getRetryPlan();
    this.execution = execution;
    this.request = request;
    this.delegator = call.getOptions().delegator();
    this.owned = new OwnedRecords(delegator.getPrincipal(), request);
    this.readRecords = execution.getReadRecords();
    boolean prefersLocks =
        readRecords.isEmpty()
            && delegator.getValueHashes().isEmpty()
            && call.getOptions().permitsStagedCommit()
            && context.isWideArea()
            && retryPlan.getReadMode() != ReadMode.OPTIMISTIC
            && RequestPlanner.countWrittenBytes(request) <= Proposals.MAX_STAGED_BYTES;
    this.locksExpectedKeys = prefersLocks && !request.getExpectedVersions().isEmpty();
    this.locksCredits =
        prefersLocks
            && Iterables.any(request.getWrites().values(), Credits::isCredit)
            && context.routes().hasKeyOutsideShard(attempts.getReceiptKey(), listKeys());
  }

  void start() {
    if (!readRecords.isEmpty()
        && !readRecords.keySet().containsAll(delegator.getValueHashes().keySet())) {
      retryPlan.recordPartialLocks(RequestPlanner.findGuardedKeys(request));
    }
    if (locksExpectedKeys || locksCredits) {
      execution.getDeclaredKeys().addAll(RequestPlanner.findGuardedKeys(request));
    }
    if (!delegateIfRestricted(readRecords)) {
      call.runAdmittedStep(CallState.COMMITTING, listKeys(), this::lockRequest);
    }
  }

  private Set<ByteString> listKeys() {
    Set<String> keys =
        Sets.union(request.getWrites().keySet(), request.getExpectedVersions().keySet());
    return execution.addReadKeys(Collections2.transform(keys, Keys::encodeKey));
  }

  /** Passes the request to a node, and returns true, unless this client may coordinate it. */
  private boolean delegateIfRestricted(Map<ByteString, Record> records) {
    Principal principal = context.environment().network().getLocalPrincipal();
    if (!execution.hasDelegate()
        && MemberRights.canCoordinate(principal, request, records.values())
        && !(principal.isMember() && mayExceedLockQuota(records))) {
      return false;
    }
    delegateRequest();
    return true;
  }

  private void delegateRequest() {
    if (!refuseIfCheckFails(readRecords)) {
      attempts.stopLocking();
      call.delegateRequest(request, listKeys(), readRecords, locksExpectedKeys);
    }
  }

  /** A member's quota of locks has room for three times the limit of a request's writes. */
  private boolean mayExceedLockQuota(Map<ByteString, Record> records) {
    return new CheckedAppends(request, readRecords.keySet(), records).getByteCount()
        > Limits.MAX_TRANSACTION_BYTES;
  }

  /** Makes the attempt hold the read locks that the request needs, and no others. */
  private void lockRequest() {
    Set<ByteString> checkedKeys =
        Sets.union(
            owned.getKeys(),
            Sets.intersection(RequestPlanner.findGuardedKeys(request), retryPlan.getFailedKeys()));
    Set<ByteString> keys = execution.addReadKeys(Sets.union(findKeysToLock(), checkedKeys));
    Set<ByteString> valueKeys =
        execution.addReadKeys(
            Sets.union(RequestPlanner.findKeysToUpdateLocally(request), checkedKeys));
    Attempt attempt = attempts.getOpenAttempt();
    boolean isOptimistic = retryPlan.getReadMode() == ReadMode.OPTIMISTIC;
    if (isOptimistic && readRecords.keySet().containsAll(keys)) {
      prepareChanges(readRecords);
    } else if (isOptimistic || (attempt != null && !canReuseLocks(attempt, keys))) {
      retryPlan.recordMissingLocks();
      attempts.releaseAttempt(/* isDeclined= */ false);
      lockRequest();
    } else if (attempts.holdsRecords(keys, valueKeys)
        && !(locksCredits && (attempt == null || !attempt.hasRequestedRecord()))) {
      prepareChanges(attempt == null ? ImmutableMap.of() : attempt.getRecords());
    } else {
      execution.lockRecords(keys, valueKeys, this::prepareChanges);
    }
  }

  private Set<ByteString> findKeysToLock() {
    Set<ByteString> keys = RequestPlanner.findKeysToRead(request);
    return locksExpectedKeys ? Sets.union(keys, RequestPlanner.findExpectedKeys(request)) : keys;
  }

  /**
   * Returns whether the request has a use for each read lock of {@code attempt}. An earlier
   * execution may have locked a large record for a put, without the value that an update needs.
   */
  private boolean canReuseLocks(Attempt attempt, Set<ByteString> keys) {
    Set<ByteString> updatedKeys =
        Sets.intersection(RequestPlanner.findGuardedKeys(request), attempt.getRecords().keySet());
    return Sets.union(keys, execution.getDeclaredKeys()).containsAll(attempt.getReadKeys())
        && attempts.holdsRecords(updatedKeys, updatedKeys)
        && execution.getCredits().entrySet().containsAll(attempt.getCredits().entrySet())
        && Collections.disjoint(keys, attempt.getCredits().keySet());
  }

  private void prepareChanges(Map<ByteString, Record> records) {
    if (refuseIfCheckFails(records) || delegateIfRestricted(records)) {
      return;
    }
    Map<ByteString, Change> changes =
        RequestPlanner.createChanges(request, readRecords.keySet(), records);
    changes.putAll(delegator.createReceipt(request));
    Map<ByteString, ByteString> values = ValueUpload.selectValues(changes);
    if (values.isEmpty() || values.equals(uploadedValues)) {
      commitChanges(changes, Maps.filterKeys(references, values::containsKey));
    } else {
      uploadValues(values);
    }
  }

  private void uploadValues(Map<ByteString, ByteString> values) {
    attempts.getAdmission().exemptCall();
    ValueUpload upload =
        new ValueUpload(
            context,
            values,
            uploaded -> {
              if (uploaded == null) {
                call.refuseCall(
                    RefusalReason.UNAVAILABLE, "a quorum of owners did not take a value in time");
                return;
              }
              uploadedValues = values;
              references = uploaded;
              call.runAdmittedStep(CallState.COMMITTING, values.keySet(), this::lockRequest);
            });
    // Under read locks, round 2 overlaps with the forwarding between the owners.
    Attempt holder = attempts.getOpenAttempt();
    if (holder != null) {
      holder.holdLocks(holder.getMaxUploadMillis());
    }
    upload.setEarlyCallbackCondition(
        () -> holder != null && attempts.getOpenAttempt() == holder && context.isWideArea());
    call.startUpload(upload);
  }

  private void commitChanges(
      Map<ByteString, Change> changes, Map<ByteString, ValueReference> valueReferences) {
    uploadedValues = ImmutableMap.of();
    Receipt.Builder receipt = createReceipt();
    Map<ByteString, Long> hashes =
        delegator.getValueHashes().isEmpty()
            ? Records.hashValues(readRecords)
            : delegator.getValueHashes();
    attempts.acquireAttempt(
        changes.keySet(),
        key -> execution.findQueueEntry(key, ImmutableSet.of()),
        attempt -> attempt.commit(receipt, changes, valueReferences, hashes));
  }

  /**
   * A delegate's receipt equals its member's, because a revival restores both from one decision.
   */
  private Receipt.Builder createReceipt() {
    Change memberReceipt =
        Iterables.getOnlyElement(delegator.createReceipt(request).values(), null);
    return memberReceipt != null
        ? Records.parseReceipt(memberReceipt.getReplace().getValue()).toBuilder()
        : RequestPlanner.createReceipt(request, context.routes())
            .setRequestFingerprint(
                RequestFingerprint.markCall(
                    RequestFingerprint.computeFingerprint(request), call.getOptions()));
  }

  /** Returns the lock request for the change of {@code key}, or null unless it is a voted key. */
  LockRequest.@Nullable Entry findVotedEntry(ByteString key) {
    Change change = RequestPlanner.findVotedChange(request, key);
    return change == null ? null : WriteSet.createQueueEntry(key, change, references.get(key));
  }

  /**
   * Runs {@code retry} after a snapshot of {@code failedKey} and of the values that no attempt has
   * downloaded in time. A member delegates instead if those may exceed its quota of locks.
   */
  void retryAfterSnapshot(ByteString failedKey, Runnable retry) {
    Map<ByteString, Record> known = attempts.getKnownRecords();
    Set<ByteString> missingKeys =
        Sets.difference(RequestPlanner.findKeysToUpdateLocally(request), known.keySet());
    if (context.environment().network().getLocalPrincipal().isMember()
        && new CheckedAppends(request, readRecords.keySet(), known).getMaxByteCount()
            > Limits.MAX_TRANSACTION_BYTES) {
      delegateRequest();
    } else {
      checkSnapshot(Sets.union(ImmutableSet.of(failedKey), missingKeys), retry);
    }
  }

  /**
   * Runs {@code next} if the reads and the request hold on a snapshot that includes {@code keys}.
   */
  private void checkSnapshot(Set<ByteString> keys, Runnable next) {
    execution.readSnapshot(
        execution.addReadKeys(keys),
        records -> {
          if (!refuseIfCheckFails(records)) {
            next.run();
          }
        });
  }

  /**
   * Returns whether {@code records} fail a check. A guard is final, so it is reported only from
   * records that also have every expected version; otherwise a snapshot of those decides.
   */
  private boolean refuseIfCheckFails(Map<ByteString, Record> records) {
    FailedCondition mismatch =
        RequestPlanner.findVersionMismatch(request, delegator.getValueHashes(), records);
    FailedCondition failed =
        mismatch != null ? mismatch : RequestPlanner.findBrokenGuard(request, records);
    if (failed == null) {
      failed = owned.findForeignValue(records, delegator.getHoldCutoffMillis());
    }
    if (failed == null) {
      failed = new CheckedAppends(request, readRecords.keySet(), records).findExceededLimit();
    }
    if (failed == null) {
      return false;
    }
    Set<ByteString> expectedKeys =
        mismatch != null ? ImmutableSet.of() : RequestPlanner.findExpectedKeys(request);
    if (records.keySet().containsAll(expectedKeys)) {
      Set<ByteString> checkedKeys =
          Sets.union(expectedKeys, ImmutableSet.of(ByteString.copyFromUtf8(failed.key())));
      call.refuseAfterValidation(
          failed, Sets.intersection(checkedKeys, records.keySet()), /* isDeclined= */ true);
    } else {
      Set<ByteString> keys = Sets.union(records.keySet(), expectedKeys).immutableCopy();
      if (!retryPlan.keepsLocksDuringSnapshot()) {
        attempts.releaseAttempt(/* isDeclined= */ true);
      }
      call.runStep(CallState.COMMITTING, () -> checkSnapshot(keys, this::start));
    }
    return true;
  }
}
