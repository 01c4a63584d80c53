package org.quorate.protocol.transaction;

import org.quorate.protocol.transaction.commit.CommitStep;

/** What a call reports to its {@link CallListener} before its result. */
public sealed interface CallEvent {
  /**
   * No copy of the request has committed or can commit, because {@code key} has changed. The result
   * is unknown, and the ID stays open for the rerun of the {@link RemoteFunction}.
   */
  record StaleRead(String key) implements CallEvent {}

  /**
   * Another call has committed the ID.
   *
   * @param fingerprint the {@link RequestFingerprint} in the receipt
   */
  record EarlierCommit(long fingerprint) implements CallEvent {}

  /**
   * Whether the reads of the latest execution are known to agree with real time. If its last such
   * event says false, nothing that the execution has computed may reach the caller.
   */
  record ReadOrder(boolean isValidated) implements CallEvent {}

  /**
   * A delegate's call never commits, because the watermark of an import is ahead of network time.
   * The result is expired.
   */
  record FutureWatermark() implements CallEvent {}

  /** The timestamp at which the ID has committed. A call may end without knowing it. */
  record CommitTimestamp(long timestamp) implements CallEvent {}

  /** A step of the commit protocol, for measurement and fault injection. */
  record Step(CommitStep step) implements CallEvent {}
}
