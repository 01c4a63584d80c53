package org.quorate.protocol.transaction.origin;

import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.TransactionIdTag.TimeSource;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/**
 * The IDs that may have committed in another network or generation. None of them locks in an
 * adopted generation, or after an import. See {@link RestoreMark}.
 */
public final class ForeignIds {
  private final List<TransactionIdTag> ownTags;
  private final boolean isAdopted;

  /** Creates the set of IDs that are foreign to {@code scope}. */
  public ForeignIds(IdScope scope) {
    ownTags = scope.createTags(Principal.ADMINISTRATOR);
    isAdopted = scope.isAdopted();
  }

  /**
   * Returns whether the ID lacks this generation's tag, and is neither the mark's nor a member's.
   * The owners check a member's tag against the sender of each request.
   */
  public boolean containsId(ByteString transactionId) {
    TransactionId id = TransactionId.fromByteArray(transactionId.toByteArray());
    return !id.belongsToMember()
        && !id.equals(RestoreMark.MARK_ID)
        && !TransactionIdTag.matchesAny(ownTags, id.uuid());
  }

  /**
   * Returns whether {@code receipt} gives a foreign ID an outcome that an export could contradict.
   * An abort counts, because the application may have repeated the transaction under a new ID.
   */
  public boolean isForeignOutcome(Record receipt) {
    Receipt content = Records.parseReceipt(receipt);
    return containsId(Keys.getTransactionId(receipt.getKey()))
        && !(content.getAborted() && AbortedReceipts.isExpired(content.getRequestFingerprint()));
  }

  /**
   * Returns whether the ID cannot lock in a shard whose latest import began at {@code
   * watermarkMillis}, which is 0 if there was none.
   */
  public boolean isExpired(ByteString transactionId, long watermarkMillis) {
    if (watermarkMillis == 0) {
      return isAdopted && containsId(transactionId);
    }
    TransactionId id = TransactionId.fromByteArray(transactionId.toByteArray());
    return id.getCreationMillis() < watermarkMillis
        || TransactionIdTag.getTimeSource(id.uuid()) == TimeSource.UNCHECKED_LOCAL
        || containsId(transactionId);
  }
}
