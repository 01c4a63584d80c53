package org.quorate.api;

/** Why a transaction was refused. */
public enum RefusalReason {
  /** An expected version is not the current one, or the records are too contended. */
  CONFLICT,
  /** A quorum of some shard did not answer in time. */
  UNAVAILABLE,
  /** A guarded update would have broken its guard. */
  GUARD,
  /** The transaction ID was already aborted or refused, or is bound to another client. */
  ABORTED,
  /** The transaction function or the procedure declined to commit. */
  DECLINED,
  /** The member's credential does not allow the transaction. */
  FORBIDDEN
}
