package org.quorate.protocol.transaction;

import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.Receipt;

/**
 * The receipts of IDs that never commit. An import may have expired an ID in a record's shard and
 * not yet in its decision shard. The export may hold its effects, so it must stay expired.
 */
public final class AbortedReceipts {
  /** Marks the receipt of an expired ID. It is stored, so it must never change. */
  private static final long EXPIRED_FINGERPRINT = 2;

  /** The receipt of an ID that may have committed, and cannot commit now. */
  public static final Receipt EXPIRED =
      Receipt.newBuilder().setAborted(true).setRequestFingerprint(EXPIRED_FINGERPRINT).build();

  private AbortedReceipts() {}

  /** Returns the receipt that makes {@code refusal} of the call with {@code fingerprint} final. */
  static Receipt.Builder createReceipt(@Nullable TransactionResult refusal, long fingerprint) {
    if (refusal instanceof TransactionResult.Refused refused && refused.requirement() != null) {
      return Receipt.newBuilder()
          .setAborted(true)
          .setRequestFingerprint(fingerprint)
          .setRequirement(refused.requirement());
    }
    return refusal instanceof TransactionResult.Expired
        ? EXPIRED.toBuilder()
        : Receipt.newBuilder().setAborted(true);
  }

  /** Returns the refusal of a procedure call whose {@code requirement} is false. */
  public static TransactionResult.Refused createDecline(TransactionId id, String requirement) {
    return new TransactionResult.Refused(
        id,
        RefusalReason.DECLINED,
        "the requirement \"" + requirement + "\" is not met",
        /* kind= */ null,
        /* key= */ null,
        requirement);
  }

  /** Returns whether an aborted receipt with {@code fingerprint} stands for an expired ID. */
  public static boolean isExpired(long fingerprint) {
    return fingerprint == EXPIRED_FINGERPRINT;
  }

  /** Returns the result of a call that finds an aborted receipt, and may have its own refusal. */
  static TransactionResult createResult(
      TransactionId id, long fingerprint, @Nullable TransactionResult refusal) {
    if (isExpired(fingerprint)) {
      return new TransactionResult.Expired(id);
    }
    return refusal instanceof TransactionResult.Refused
        ? refusal
        : new TransactionResult.Refused(
            id, RefusalReason.ABORTED, "the transaction ID was resolved as aborted");
  }
}
