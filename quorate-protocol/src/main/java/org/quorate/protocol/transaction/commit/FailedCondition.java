package org.quorate.protocol.transaction.commit;

import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;

/** A condition of a request that the record {@code key} does not meet. */
public record FailedCondition(RefusalKind kind, String key, String detail) {
  /** A delegate has found a receipt of its member's ID. The member then reads that receipt. */
  public static final FailedCondition MEMBER_RECEIPT =
      new FailedCondition(
          RefusalKind.VERSION_MISMATCH, /* key= */ "", "the member's ID has a receipt");

  /** Returns the condition that the queue of {@code key} is too long. */
  public static FailedCondition createContended(String key) {
    return new FailedCondition(
        RefusalKind.CONTENDED,
        key,
        "more transactions wait for key \"" + key + "\" than it can commit within the timeout");
  }

  /** Returns the result of a call of {@code id} that this condition has ended. */
  public TransactionResult.Refused createRefusal(TransactionId id) {
    return new TransactionResult.Refused(id, kind.getReason(), detail, kind, key);
  }
}
