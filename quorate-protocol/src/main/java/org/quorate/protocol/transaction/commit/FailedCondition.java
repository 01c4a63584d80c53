package org.quorate.protocol.transaction.commit;

import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;

/** A condition of a request that the record {@code key} does not meet. */
public record FailedCondition(RefusalKind kind, String key, String detail) {
  /** Returns the result of a call of {@code id} that this condition has ended. */
  public TransactionResult.Refused createRefusal(TransactionId id) {
    return new TransactionResult.Refused(id, kind.getReason(), detail, kind, key);
  }
}
