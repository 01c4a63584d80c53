package org.quorate.client;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallListener;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.protocol.transaction.RemoteFunction;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;

/**
 * Commits one request or procedure call, and checks that an earlier commit of its ID was the same
 * request.
 */
final class RequestBody implements TransactionBody, RemoteFunction, CallListener {
  private final @Nullable Submission request;
  private final boolean isFromFunction;
  private final int callTag;
  private final TimingRecorder timings;
  private final CommitGate gate = new CommitGate();
  private boolean isResolution;
  private boolean isIdReused;
  private boolean isOwnCommit;
  private boolean hasUnknownFingerprint;
  private @Nullable String staleKey;

  /**
   * If {@code isFromFunction}, the expected versions are the reads of a function elsewhere, and a
   * null {@code request} cancels its call.
   */
  RequestBody(
      @Nullable Submission request, boolean isFromFunction, int callTag, TimingRecorder timings) {
    this.request = request;
    this.isFromFunction = isFromFunction;
    this.callTag = callTag;
    this.timings = timings;
  }

  /** Makes the call abort an ID that has not committed, in place of sending the request. */
  void markResolution() {
    isResolution = true;
  }

  /** Returns a call that commits only this request. */
  CallSpec createSpec() {
    CallOptions options =
        CallOptions.DEFAULT
            .withCallTag(callTag)
            .withFixedRequest(!isFromFunction)
            .withPhaseObserver(timings)
            .withRemoteFunction(this)
            .withProcedureCall(
                request instanceof Submission.Procedure procedure ? procedure.call() : null);
    return new CallSpec(this, options, this);
  }

  PhaseObserver getPhaseObserver() {
    return timings;
  }

  CommitGate getGate() {
    return gate;
  }

  /** Returns the key whose stale read has ended the call, or null. */
  @Nullable String findStaleKey() {
    return staleKey;
  }

  @Override
  public void execute(TransactionContext context) {
    if (request == null || isResolution) {
      context.cancel();
    } else if (gate.tryPass()) {
      request.submitTo(context);
    }
  }

  @Override
  public boolean hasRead(String key) {
    return isFromFunction
        && request instanceof Submission.Request writes
        && writes.request().getExpectedVersions().containsKey(key);
  }

  @Override
  public boolean keepsIdOpen() {
    return false;
  }

  @Override
  public long getHoldMillis() {
    return 0;
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    return true;
  }

  @Override
  public void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.StaleRead read) {
      staleKey = read.key();
    } else if (event instanceof CallEvent.EarlierCommit commit) {
      compareEarlierCommit(commit.fingerprint());
    }
  }

  private void compareEarlierCommit(long fingerprint) {
    isOwnCommit = RequestFingerprint.hasCallTag(fingerprint, callTag);
    hasUnknownFingerprint = !RequestFingerprint.isKnown(fingerprint);
    isIdReused =
        (!isFromFunction || RequestFingerprint.isFixedRequest(fingerprint))
            && (request == null
                || !RequestFingerprint.matchesFingerprint(
                    fingerprint, request.computeFingerprint()));
  }

  /**
   * Returns {@code result}, or throws if it is the commit of a different request. The commit of an
   * unknown request is expired.
   */
  TransactionResult checkResult(TransactionResult result) {
    if (isIdReused) {
      throw new TransactionIdReusedException(result.id());
    }
    if (hasUnknownFingerprint && request != null) {
      return new TransactionResult.Expired(result.id());
    }
    return isOwnCommit && result instanceof TransactionResult.Committed committed
        ? new TransactionResult.Committed(
            result.id(), /* byEarlierCall= */ false, committed.result())
        : result;
  }
}
