package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.commit.FailedCondition;

/**
 * The retry rules of one call, and what its failures change for later attempts. The other classes
 * of the call report events to it and act on its answers. It sends no message and sets no timer.
 */
final class RetryPlan {
  /** Rivals would wait for seconds behind the read locks of a client with a longer round trip. */
  private static final long MAX_LOCKING_ROUND_TRIP_MILLIS = 800;

  private static final int MAX_BACKOFF_FACTOR = 4;

  /**
   * How far a call is when one of its attempts fails.
   *
   * @param readKeys the keys whose records the current execution has received
   * @param hasRequest whether that execution has submitted its request
   */
  record Progress(CallState state, Set<ByteString> readKeys, boolean hasRequest) {}

  private final LongSupplier slowRoundTripMillis;
  private final RecoveryDelay recoveryDelay;

  /**
   * The keys whose failed check has ended in a rerun. Later executions lock them, because a check
   * without a lock may never find the reads of a busy key current.
   */
  private final Set<ByteString> failedKeys = new HashSet<>();

  /** The key that the latest failed check has added to {@link #failedKeys}, or null. */
  private @Nullable ByteString unconfirmedKey;

  /** The latest failure that makes the next attempts wait for one key first. */
  private @Nullable AttemptFailure contention;

  private ReadMode readMode = ReadMode.LOCKING;

  /** The backoffs, stale reads, failed validations and blocked attempts of the whole call. */
  private int conflictCount;

  private boolean hasLargeReads;
  private boolean hasAwaitedQuorum;
  private boolean hasFailedValidation;

  /** True in the last part of the timeout, in which only an abort is retried. */
  private boolean isDeadlineExceeded;

  RetryPlan(LongSupplier slowRoundTripMillis) {
    this.slowRoundTripMillis = slowRoundTripMillis;
    this.recoveryDelay = new RecoveryDelay(slowRoundTripMillis);
  }

  // Failures.

  /** Returns what follows an attempt that has ended with {@code failure}. */
  RetryAction recordFailure(AttemptFailure failure, Progress progress) {
    recoveryDelay.recordFailure(failure.kind());
    if (progress.state() == CallState.ABORTING) {
      return RetryAction.RETRY_ABORT;
    }
    if (isDeadlineExceeded) {
      return RetryAction.REFUSE_TIMED_OUT;
    }
    if (progress.state() == CallState.VALIDATING) {
      return RetryAction.AWAIT_VALIDATION;
    }
    // Only locks guarantee progress against rivals.
    if (readMode == ReadMode.OPTIMISTIC
        && failure.kind() != Kind.IDLE
        && failure.kind() != Kind.SHED) {
      readMode = ReadMode.LOCKING;
      if (failure.kind() == Kind.CHECK_FAILED && progress.readKeys().contains(failure.key())) {
        // A snapshot would only confirm that the read is stale.
        return RetryAction.RERUN_BODY;
      }
    }
    return switch (failure.kind()) {
      case DENIED, BLOCKED -> recordContention(failure);
      case SILENT -> recordSilence(failure.key());
      case CHECK_FAILED, NEEDS_SNAPSHOT -> recordFailedCheck(failure.key(), progress);
      case CONFLICT -> RetryAction.RETRY_AFTER_BACKOFF;
      case IDLE -> RetryAction.AWAIT_REQUEST;
      case QUEUE_TOO_LONG -> RetryAction.REFUSE_CONTENDED;
      case UNAVAILABLE -> RetryAction.REFUSE_UNGRANTED;
      case SHED -> RetryAction.RETRY_AFTER_ADMISSION;
      case OVERLOADED -> RetryAction.RETRY_AFTER_OVERLOAD;
      case RECOVERED -> RetryAction.RETRY_STEP;
      case EXPIRED -> throw new IllegalArgumentException("an expired ID has no retry: " + failure);
    };
  }

  private RetryAction recordContention(AttemptFailure failure) {
    contention = failure;
    return RetryAction.RETRY_IN_QUEUE;
  }

  /**
   * Owners that answer a read may still be slow to grant a lock, so after a second silence the next
   * attempt waits for the lock itself.
   */
  private RetryAction recordSilence(ByteString key) {
    if (hasAwaitedQuorum) {
      return recordContention(new AttemptFailure(Kind.BLOCKED, key));
    }
    hasAwaitedQuorum = true;
    return RetryAction.RETRY_AFTER_QUORUM;
  }

  private RetryAction recordFailedCheck(ByteString key, Progress progress) {
    if (progress.hasRequest()) {
      unconfirmedKey = !progress.readKeys().isEmpty() && failedKeys.add(key) ? key : null;
      return RetryAction.RETRY_AFTER_SNAPSHOT;
    }
    if (Keys.isReceiptKey(key)) {
      return RetryAction.REFUSE_MEMBER_RECEIPT;
    }
    readMode = ReadMode.SNAPSHOT;
    return RetryAction.RETRY_STEP;
  }

  /** Records that the snapshot of {@link RetryAction#RETRY_AFTER_SNAPSHOT} has caused no rerun. */
  void recordPassedCheck() {
    failedKeys.remove(unconfirmedKey);
  }

  /**
   * Counts a conflict, and returns the longest delay of its retry. The first retry is immediate,
   * because it queues behind whichever attempt has won.
   */
  long recordBackoff() {
    return slowRoundTripMillis.getAsLong() * Math.min(conflictCount++, MAX_BACKOFF_FACTOR) / 2;
  }

  /** Makes a delegate lock {@code key} for the rerun, with all other reads if they fit. */
  void recordStaleRead(ByteString key) {
    conflictCount++;
    failedKeys.add(key);
    readMode = hasLargeReads ? ReadMode.SNAPSHOT : ReadMode.DELEGATED;
  }

  /** Records that a later read has shown an earlier one to be stale. Only locks prevent another. */
  void recordStaleExecution() {
    if (readMode == ReadMode.OPTIMISTIC) {
      readMode = ReadMode.LOCKING;
    }
  }

  /** Records that a rival has overtaken the validation of a refusal. */
  void recordFailedValidation() {
    hasFailedValidation = true;
    conflictCount++;
  }

  /** Records that the deadline has ended an attempt which was waiting for a rival. */
  void recordBlockedAttempt() {
    conflictCount++;
  }

  /** Ends all retries except those of an abort. */
  void recordDeadline() {
    isDeadlineExceeded = true;
  }

  // Other changes of how the call reads and locks.

  /** Selects the mode of the first execution of a connected client. */
  void selectReadMode(Principal principal, double meanRoundTripMillis, boolean hasRecentOverload) {
    if (meanRoundTripMillis > MAX_LOCKING_ROUND_TRIP_MILLIS && !hasRecentOverload) {
      readMode = ReadMode.OPTIMISTIC;
    } else if (MemberRights.hasPartialRights(principal)) {
      readMode = ReadMode.DELEGATED;
    }
  }

  /** Records that the body has submitted its request, which locks what snapshots have read. */
  void recordRequest() {
    if (readMode == ReadMode.SNAPSHOT) {
      readMode = ReadMode.LOCKING;
    }
  }

  /** Records that the request needs other read locks than those that the call holds. */
  void recordMissingLocks() {
    readMode = ReadMode.LOCKING;
  }

  /** Records that this client leaves the locks to a delegate. */
  void recordDelegation() {
    if (readMode != ReadMode.DELEGATED) {
      readMode = ReadMode.SNAPSHOT;
    }
  }

  /** Makes this client read for itself, because the records are too large for a delegate. */
  void recordLargeRead(boolean canLock) {
    hasLargeReads = true;
    readMode = canLock ? ReadMode.LOCKING : ReadMode.SNAPSHOT;
  }

  /**
   * Records that a delegate holds only the stale keys of a large read. A failed vote would unlock
   * them, so the commit locks its {@code guardedKeys} too.
   */
  void recordPartialLocks(Set<ByteString> guardedKeys) {
    failedKeys.addAll(guardedKeys);
  }

  // What the next attempt does.

  ReadMode getReadMode() {
    return readMode;
  }

  Set<ByteString> getFailedKeys() {
    return Collections.unmodifiableSet(failedKeys);
  }

  /** Returns the {@code keys} of this client's snapshot that a delegate has to lock first. */
  Set<ByteString> selectStaleKeys(Set<ByteString> keys) {
    return hasLargeReads && readMode == ReadMode.SNAPSHOT
        ? Sets.intersection(keys, failedKeys).immutableCopy()
        : ImmutableSet.of();
  }

  @Nullable AttemptFailure getContention() {
    return contention;
  }

  int getRecoveryDelayMillis() {
    return recoveryDelay.getMillis();
  }

  /** Rivals need not wait for a validation, unless they have overtaken one. */
  boolean keepsLocksDuringValidation(CallState state) {
    return hasFailedValidation && state != CallState.READING;
  }

  /** Rivals need not wait for the snapshot of a refusal, unless they have made one stale. */
  boolean keepsLocksDuringSnapshot() {
    return !failedKeys.isEmpty();
  }

  boolean isDeadlineExceeded() {
    return isDeadlineExceeded;
  }

  /** Returns the refusal of a call that has run out of time, which names the likely cause. */
  TransactionResult createTimeoutRefusal(TransactionId id) {
    if (contention != null && contention.kind() == Kind.DENIED) {
      return FailedCondition.createContended(contention.key().toStringUtf8()).createRefusal(id);
    }
    return conflictCount > 0
        ? new TransactionResult.Refused(
            id, RefusalReason.CONFLICT, "timeout after " + conflictCount + " contended attempts")
        : new TransactionResult.Refused(
            id, RefusalReason.UNAVAILABLE, "timeout before the transaction could commit");
  }
}
