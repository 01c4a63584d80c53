package org.quorate.api;

import org.jspecify.annotations.Nullable;

/** The result of one call that runs a transaction. */
public sealed interface TransactionResult {
  /** Returns the transaction's ID. */
  TransactionId id();

  /** Returns whether this is {@link Committed}. False is final only for {@link Refused}. */
  default boolean isCommitted() {
    return this instanceof Committed;
  }

  /**
   * The transaction is applied exactly once and is durable at a quorum of every record.
   *
   * @param byEarlierCall whether another call with this ID committed it. If so, nothing that this
   *     call's function computed was written. If not, its last execution is the stored one.
   * @param result what a procedure has returned, a String, Long or Boolean; otherwise null
   */
  record Committed(TransactionId id, boolean byEarlierCall, @Nullable Object result)
      implements TransactionResult {
    /** Creates a commit without a procedure's result. */
    public Committed(TransactionId id, boolean byEarlierCall) {
      this(id, byEarlierCall, /* result= */ null);
    }

    /** Creates the result of the call that committed. */
    public Committed(TransactionId id) {
      this(id, /* byEarlierCall= */ false);
    }
  }

  /**
   * This ID has not committed and never will.
   *
   * @param detail an explanation for people; for {@code DECLINED}, the function's own text
   * @param kind the condition that failed on {@code key}, or null if no single record is the cause
   * @param key null exactly if {@code kind} is. In place of a key that the caller may not read, a
   *     procedure gives its field, such as {@code writes[1]}.
   * @param requirement the name of the procedure's {@code require} that has failed, or null
   */
  record Refused(
      TransactionId id,
      RefusalReason reason,
      String detail,
      @Nullable RefusalKind kind,
      @Nullable String key,
      @Nullable String requirement)
      implements TransactionResult {
    /** Creates a refusal that no requirement has caused. */
    public Refused(
        TransactionId id,
        RefusalReason reason,
        String detail,
        @Nullable RefusalKind kind,
        @Nullable String key) {
      this(id, reason, detail, kind, key, /* requirement= */ null);
    }

    /** Creates a refusal that no single record has caused. */
    public Refused(TransactionId id, RefusalReason reason, String detail) {
      this(id, reason, detail, null, null);
    }

    /**
     * Returns whether the same transaction may commit under a new ID. If false, it is refused again
     * until the records or the request change.
     */
    public boolean isRetryable() {
      return switch (reason) {
        case UNAVAILABLE, ABORTED -> true;
        case CONFLICT -> kind != RefusalKind.VERSION_MISMATCH;
        case GUARD, DECLINED, FORBIDDEN -> false;
      };
    }
  }

  /** The transaction may or may not commit. Resolve the ID, or retry with the same ID. */
  record Unknown(TransactionId id) implements TransactionResult {}

  /**
   * This network cannot tell the outcome, and never commits the ID: it is older than the retention
   * period, or may belong to the network whose export was imported here. A request also gets this
   * if its ID has committed and the receipt identifies no request, as in release 0.1.0.
   */
  record Expired(TransactionId id) implements TransactionResult {}
}
