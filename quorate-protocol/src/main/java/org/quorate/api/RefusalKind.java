package org.quorate.api;

/** The condition on one record, or on one part of a procedure call, that caused a refusal. */
public enum RefusalKind {
  /** An {@code add} would have left a number below its minimum. */
  BELOW_MINIMUM(RefusalReason.GUARD),
  /** An {@code add} would have left a number above its maximum. */
  ABOVE_MAXIMUM(RefusalReason.GUARD),
  /** The value under an {@code add} is not a decimal 64-bit integer. */
  NOT_A_NUMBER(RefusalReason.GUARD),
  /** The version of the record is near 2^63, which only release 0.1.0 permitted. */
  VERSION_EXHAUSTED(RefusalReason.GUARD),
  /**
   * An {@code append} would have exceeded {@link Limits#MAX_VALUE_BYTES} or {@link
   * Limits#MAX_CHECKED_APPEND_BYTES}.
   */
  VALUE_TOO_LARGE(RefusalReason.GUARD),
  /** The record does not have the version that the request expects. */
  VERSION_MISMATCH(RefusalReason.CONFLICT),
  /** More transactions wait for the record than it can commit within the timeout. */
  CONTENDED(RefusalReason.CONFLICT),
  /** A read, an expected version or a bound of an {@code add} lacks {@link Right#READ}. */
  READ_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** A put or a delete lacks {@link Right#WRITE}. */
  WRITE_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** An {@code append} lacks {@link Right#APPEND}. */
  APPEND_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** A negative {@code add} lacks {@link Right#DEBIT}, or would have left a number below 0. */
  DEBIT_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** A positive {@code add} lacks {@link Right#CREDIT}, or exceeds the transaction's debits. */
  CREDIT_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** A record under {@link Right#OWN} has an unexpired value that does not name the member. */
  OWNED_BY_OTHER(RefusalReason.FORBIDDEN),
  /** A new value under {@link Right#OWN} does not name the member in its first line. */
  INVALID_OWNER_LINE(RefusalReason.FORBIDDEN),
  /** The call of the procedure that the key names lacks {@link Right#CALL}. */
  CALL_FORBIDDEN(RefusalReason.FORBIDDEN),
  /** The procedure that the key names is not published. */
  UNKNOWN_PROCEDURE(RefusalReason.DECLINED),
  /** The argument that the key names is missing, unknown, or outside its parameter's limits. */
  INVALID_ARGUMENT(RefusalReason.DECLINED),
  /** The field of the procedure that the key names has no valid value, as after an overflow. */
  FAILED_EXPRESSION(RefusalReason.DECLINED);

  private final RefusalReason reason;

  RefusalKind(RefusalReason reason) {
    this.reason = reason;
  }

  /** Returns the reason of every refusal of this kind. */
  public RefusalReason getReason() {
    return reason;
  }
}
