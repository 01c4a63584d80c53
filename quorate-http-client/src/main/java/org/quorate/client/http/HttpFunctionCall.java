package org.quorate.client.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallDeadline;
import org.quorate.client.ClientTransport;
import org.quorate.client.RepeatedCalls;
import org.quorate.client.Submission;
import org.quorate.client.UnavailableException;

/**
 * Runs a function whose commit expects the versions of its reads. Those are snapshots at first, and
 * the gateway locks them after a conflict. It answers a stale read without ending the ID, so every
 * execution has the same one. That answer proves that no copy of the request commits, and only it
 * lets a submitted execution rerun.
 */
final class HttpFunctionCall implements ClientTransport.FunctionCall {
  /** The end of the timeout is kept for turning a contended call into a definite refusal. */
  private static final long MAX_RESERVE_MILLIS = 4_000;

  private static final long MAX_BACKOFF_MILLIS = 1_000;

  /** Covers the jitter of a short round trip. */
  private static final long MIN_HOLD_MILLIS = 1_000;

  private static final long MAX_HOLD_MILLIS = 10_000;

  private final TransactionId id;
  private final HttpCommit commit;
  private final CallDeadline deadline;
  private final CallDeadline executionDeadline;
  private Map<String, VersionedValue> reads = ImmutableMap.of();
  private int conflictCount;

  /** For how long the gateway should lock this execution's reads, or 0 for snapshots. */
  private long holdMillis;

  private long readEndNanos;
  private boolean hasValidatedReads = true;

  /** Whether the execution has had a conflict. */
  private boolean isStale;

  private @Nullable TransactionResult result;

  /**
   * What {@link #getResult} throws. It must not pass through the function, which could swallow it.
   */
  private @Nullable RuntimeException failure;

  HttpFunctionCall(TransactionId id, HttpCommit commit, long timeoutMillis) {
    this.id = id;
    this.commit = commit;
    deadline = new CallDeadline(timeoutMillis);
    executionDeadline =
        new CallDeadline(timeoutMillis - Math.min(timeoutMillis / 4, MAX_RESERVE_MILLIS));
  }

  @Override
  public boolean awaitExecution() {
    if (!hasEnded() && conflictCount > 0) {
      long backoffMillis = Gateways.drawBackoffMillis(conflictCount - 1, MAX_BACKOFF_MILLIS);
      Uninterruptibles.sleepUninterruptibly(
          Math.min(backoffMillis, executionDeadline.getRemainingMillis()), TimeUnit.MILLISECONDS);
      if (executionDeadline.isExpired()) {
        runStep(() -> refuseAfterDeadline(""));
      }
    }
    reads = ImmutableMap.of();
    isStale = false;
    hasValidatedReads |= !hasEnded();
    return !hasEnded();
  }

  @Override
  public @Nullable Map<String, VersionedValue> readRecords(
      List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
    runStep(() -> extendSnapshot(keys));
    return hasEnded() || isStale ? null : reads;
  }

  @Override
  public void commitWrites(TransactionRequest writes) {
    TransactionRequest request = RepeatedCalls.createRequest(reads, writes);
    runStep(() -> commitRequest(request));
  }

  @Override
  public boolean hasValidatedReads() {
    return hasValidatedReads;
  }

  @Override
  public void cancelCall() {
    if (!hasValidatedReads && !isStale) {
      runStep(this::validateReads);
    }
    if (!hasValidatedReads) {
      return;
    }
    runStep(
        () ->
            refuseCall(
                new TransactionResult.Refused(
                    id, RefusalReason.ABORTED, "the application cancelled the transaction")));
  }

  @Override
  public TransactionResult getResult() {
    if (failure != null) {
      throw failure;
    }
    return requireNonNull(result);
  }

  /** Reads the earlier keys again, because all reads of an execution belong to one snapshot. */
  private void extendSnapshot(List<String> keys) {
    List<String> allKeys = ImmutableList.copyOf(Iterables.concat(reads.keySet(), keys));
    try {
      Map<String, VersionedValue> snapshot =
          commit.readRecords(allKeys, holdMillis, executionDeadline.getRemainingMillis());
      hasValidatedReads = holdMillis == 0 || snapshot.size() == 1;
      if (!snapshot.entrySet().containsAll(reads.entrySet())) {
        recordConflict();
      }
      readEndNanos = System.nanoTime();
      reads = snapshot;
    } catch (UnavailableException exception) {
      endWithoutRead(exception);
    } catch (ForbiddenException exception) {
      if (exception.getKey() == null) {
        throw exception;
      }
      refuseCall(
          new TransactionResult.Refused(
              id,
              RefusalReason.FORBIDDEN,
              String.valueOf(exception.getMessage()),
              RefusalKind.READ_FORBIDDEN,
              exception.getKey()));
    }
  }

  /** Only a commit proves that the locks were held, so any other ending needs an equal snapshot. */
  private void validateReads() {
    try {
      hasValidatedReads =
          reads.equals(
              commit.fetchRecords(
                  ImmutableList.copyOf(reads.keySet()), executionDeadline.getRemainingMillis()));
      if (!hasValidatedReads) {
        recordConflict();
      }
    } catch (UnavailableException exception) {
      endWithoutRead(exception);
    }
  }

  private void endWithoutRead(UnavailableException exception) {
    if (commit.isReplaced()) {
      // The call continues on the next transport, which an abort would prevent or delay.
      result = new TransactionResult.Unknown(id);
    } else {
      refuseAfterDeadline(String.valueOf(exception.getMessage()));
    }
  }

  private void commitRequest(TransactionRequest request) {
    result =
        commit.sendRequest(
            new Submission.Request(request),
            /* isFromFunction= */ true,
            deadline.getRemainingMillis());
    if (result == null) {
      recordConflict();
    }
  }

  /** Makes the rerun lock its reads, for twice the time that has passed since the latest one. */
  private void recordConflict() {
    conflictCount++;
    isStale = true;
    holdMillis =
        Longs.constrainToRange(
            2 * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readEndNanos),
            MIN_HOLD_MILLIS,
            MAX_HOLD_MILLIS);
  }

  private void refuseAfterDeadline(String readProblem) {
    refuseCall(
        conflictCount > 0
            ? new TransactionResult.Refused(
                id,
                RefusalReason.CONFLICT,
                "timeout after " + conflictCount + " contended attempts")
            : new TransactionResult.Refused(id, RefusalReason.UNAVAILABLE, readProblem));
  }

  /** Any client may commit the ID, so a refusal is final only once the ID is aborted. */
  private void refuseCall(TransactionResult.Refused refusal) {
    result = commit.cancelFunction(refusal, deadline.getRemainingMillis());
  }

  private void runStep(Runnable step) {
    try {
      if (!hasEnded()) {
        step.run();
      }
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }

  private boolean hasEnded() {
    return result != null || failure != null;
  }
}
