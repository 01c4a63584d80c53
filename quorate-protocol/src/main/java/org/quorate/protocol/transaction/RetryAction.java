package org.quorate.protocol.transaction;

/** What a {@link TransactionCall} does after a failed attempt. {@link RetryPlan} chooses it. */
enum RetryAction {
  /** Repeats the pending step at once. */
  RETRY_STEP,
  /** Repeats it once the owners, which have shed its first round, admit the call. */
  RETRY_AFTER_ADMISSION,
  /** Repeats it after telling the call's admission that the owners are full. */
  RETRY_AFTER_OVERLOAD,
  /** Repeats it after a random delay. */
  RETRY_AFTER_BACKOFF,
  /** Repeats it with an attempt that first waits for the failure's key. */
  RETRY_IN_QUEUE,
  /** Repeats it once a quorum of the key's owners answers a read. */
  RETRY_AFTER_QUORUM,
  /** Repeats it if the reads and the request hold on a snapshot with the key. */
  RETRY_AFTER_SNAPSHOT,
  /** Starts a new execution of the body. */
  RERUN_BODY,
  /** Leaves the next attempt to the body's next request, or to the end of an upload. */
  AWAIT_REQUEST,
  /** Leaves the next step to the validation in progress. */
  AWAIT_VALIDATION,
  /** Repeats the commit of the aborted receipt after a random delay. */
  RETRY_ABORT,
  /** Refuses the call as {@link RetryPlan#createTimeoutRefusal} says. */
  REFUSE_TIMED_OUT,
  /** Refuses the call, because the key's queue is too long. */
  REFUSE_CONTENDED,
  /** Refuses the call, because no quorum has granted a lock. */
  REFUSE_UNGRANTED,
  /** Refuses a delegate's call, because its member's ID has a receipt. */
  REFUSE_MEMBER_RECEIPT;

  /** Returns whether the failed attempt starts a new interval of the {@link IdRenewal}. */
  boolean restartsIdRenewal() {
    return switch (this) {
      case RETRY_AFTER_ADMISSION, AWAIT_VALIDATION, RETRY_ABORT, REFUSE_TIMED_OUT -> false;
      default -> true;
    };
  }
}
