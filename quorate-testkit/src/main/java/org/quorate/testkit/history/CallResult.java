package org.quorate.testkit.history;

import org.quorate.api.TransactionResult;

/** How a transaction call ended. */
public enum CallResult {
  COMMITTED,
  REFUSED_CONFLICT,
  REFUSED_UNAVAILABLE,
  REFUSED_GUARD,
  REFUSED_ABORTED,
  UNKNOWN,
  EXPIRED,
  /** The call never returned, because its coordinator vanished. */
  NONE;

  /** Returns the recorded form of {@code result}. */
  public static CallResult fromResult(TransactionResult result) {
    if (result instanceof TransactionResult.Refused refused) {
      return switch (refused.reason()) {
        case CONFLICT -> REFUSED_CONFLICT;
        case UNAVAILABLE -> REFUSED_UNAVAILABLE;
        case GUARD -> REFUSED_GUARD;
        case ABORTED, DECLINED, FORBIDDEN -> REFUSED_ABORTED;
      };
    }
    if (result instanceof TransactionResult.Committed) {
      return COMMITTED;
    }
    return result instanceof TransactionResult.Unknown ? UNKNOWN : EXPIRED;
  }

  /** Returns whether the call was refused, for any reason. */
  public boolean isRefused() {
    return this != COMMITTED && this != UNKNOWN && this != EXPIRED && this != NONE;
  }
}
