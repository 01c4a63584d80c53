package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.TransactionIdTag;

/** The IDs that an import expires whatever their time. See {@link RestoreMark}. */
public final class ForeignIds {
  private final TransactionIdTag boundTag;
  private final TransactionIdTag portableTag;

  /** Creates the set of IDs that are foreign to the network {@code networkId}. */
  public ForeignIds(String networkId) {
    boundTag = TransactionIdTag.createBoundTag(networkId);
    portableTag = TransactionIdTag.createPortableTag(networkId);
  }

  /** Returns whether the ID was dated by a local clock, or {@link #lacksNetworkTag}. */
  public boolean containsId(ByteString transactionId) {
    TransactionId id = TransactionId.fromByteArray(transactionId.toByteArray());
    return TransactionIdTag.hasLocalTime(id.uuid()) || lacksNetworkTag(transactionId);
  }

  /** Returns whether the ID lacks the network's tag, and is neither a member's nor the mark's. */
  boolean lacksNetworkTag(ByteString transactionId) {
    TransactionId id = TransactionId.fromByteArray(transactionId.toByteArray());
    return !id.belongsToMember()
        && !id.equals(RestoreMark.MARK_ID)
        && !boundTag.matchesUuid(id.uuid())
        && !portableTag.matchesUuid(id.uuid());
  }

  /** Returns whether an import that began at {@code watermarkMillis}, unless 0, expires the ID. */
  public boolean isExpiredByImport(ByteString transactionId, long watermarkMillis) {
    return watermarkMillis > 0
        && (Keys.getCreationMillis(transactionId) < watermarkMillis || containsId(transactionId));
  }
}
