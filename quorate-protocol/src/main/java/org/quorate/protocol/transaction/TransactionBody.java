package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.Change;

/** The application's part of a transaction, in callback form. Runs on the event loop. */
public interface TransactionBody {
  /**
   * Starts one execution, which ends with {@code commit} or {@code cancel} on {@code context}, now
   * or in a later task. Called again, with a new context, after each conflict.
   */
  void execute(TransactionContext context);

  /** Returns whether every execution, in every call of the ID, submits the same request. */
  default boolean hasFixedRequest() {
    return false;
  }

  /**
   * Returns the number by which a caller that repeats one call at several coordinators recognizes
   * its commit, up to {@link RequestFingerprint#MAX_CALL_TAG}. The receipt stores it.
   */
  default int getCallTag() {
    return RequestFingerprint.NO_CALL_TAG;
  }

  /** Returns whether the expected version of {@code key} is a read of a remote function. */
  default boolean isFunctionRead(String key) {
    return false;
  }

  /**
   * Reports, before an unknown result, that no copy of the request has committed or can commit,
   * because {@code key} has changed. The ID stays open for the function's rerun.
   */
  default void observeStaleRead(String key) {}

  /**
   * Reports, before the result, that another call has committed the ID.
   *
   * @param fingerprint the {@link RequestFingerprint} in the receipt
   */
  default void observeEarlierCommit(long fingerprint) {}

  /**
   * Reports whether the reads of the latest execution are known to agree with real time. If its
   * last report is false, nothing that the execution has computed may reach the caller.
   */
  default void observeReadOrder(boolean isValidated) {}

  /**
   * Reports to a delegate, before an expired result, that its call never commits, because the
   * watermark of an import is ahead of network time.
   */
  default void observeFutureWatermark() {}

  /** Reports, before the result, the timestamp at which the ID has committed, if it is known. */
  default void observeCommitTimestamp(long timestamp) {}

  /** Returns, for a delegate, the member's ID. It is empty for any other coordinator. */
  default ByteString getMemberTransactionId() {
    return ByteString.EMPTY;
  }

  /** Returns, for a delegate, the member's receipt, which it commits like a record. */
  default Map<ByteString, Change> getMemberReceipt(TransactionRequest request) {
    return ImmutableMap.of();
  }

  /** Returns, for a delegate, the hash of each value that the member's function has read. */
  default Map<ByteString, Long> getValueHashes() {
    return ImmutableMap.of();
  }

  /** Returns whether the call's attempts, and those of its delegate, may be staged commits. */
  default boolean permitsStagedCommit() {
    return true;
  }

  default PhaseObserver getPhaseObserver() {
    return PhaseObserver.NONE;
  }

  /**
   * Returns whether a read may keep {@code byteCount} bytes of the value of {@code key} in memory.
   * A body that returns false ends the call in a later task.
   */
  default boolean admitValue(ByteString key, int byteCount) {
    return true;
  }

  /** Reports a step of the commit protocol, for measurement and fault injection. */
  default void observeStep(CommitStep step) {}

  /** Returns the member for whom this node commits; an administrator unless it is a delegate. */
  default Principal getDelegator() {
    return Principal.ADMINISTRATOR;
  }

  /** Returns the network time up to which holds have expired for {@link #getDelegator}. */
  default long getHoldCutoffMillis() {
    return Long.MIN_VALUE;
  }

  /** Returns whether a refusal should now end the call as unknown, without an aborted receipt. */
  default boolean keepsIdOpen() {
    return false;
  }

  /** Returns how long the body expects to take between a read and its next request, or 0. */
  default long getHoldMillis() {
    return 0;
  }
}
