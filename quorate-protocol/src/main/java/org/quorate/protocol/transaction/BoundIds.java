package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.rpc.PeerContext;

/**
 * The IDs that this client has created and may still commit (R9). No other client commits a bound
 * ID, and this one stops at its first final result, so a refusal is final without a receipt.
 */
final class BoundIds {
  private static final int MAX_OPEN_ID_COUNT = 65_536;
  private static final int MAX_RECENT_MARKED_ID_COUNT = 1_024;
  private static final long MIN_OPEN_MILLIS = 3_600_000;

  private final PeerContext context;
  private final TransactionIdTag boundTag;
  private final TransactionIdTag portableTag;
  private final Map<TransactionId, Boolean> recentMarkedIds =
      new BoundedMap<>(MAX_RECENT_MARKED_ID_COUNT);

  /** Oldest first. The value tells whether the ID is still unused. */
  private final Map<TransactionId, Boolean> openIds = new LinkedHashMap<>();

  BoundIds(PeerContext context, IdScope scope) {
    this.context = context;
    Principal principal = context.environment().network().getLocalPrincipal();
    boundTag =
        TransactionIdTag.createBoundTag(scope.getName())
            .restrictTo(principal)
            .withGenerationMark(scope);
    portableTag =
        TransactionIdTag.createPortableTag(scope.getName())
            .restrictTo(principal)
            .withGenerationMark(scope);
  }

  /** Returns a bound ID, or a portable one while too many recent IDs are open. */
  TransactionId createId(Collection<String> keys) {
    if (openIds.size() >= MAX_OPEN_ID_COUNT) {
      TransactionId oldest = openIds.keySet().iterator().next();
      if (Math.abs(context.clock().getIdMillis() - oldest.getCreationMillis()) < MIN_OPEN_MILLIS) {
        return createPortableId(keys);
      }
      closeId(oldest);
    }
    TransactionId id = drawDistinctId(boundTag, keys);
    openId(id);
    return id;
  }

  TransactionId createPortableId(Collection<String> keys) {
    return drawDistinctId(portableTag, keys);
  }

  /** The random bits of a marked ID are too few for a batch of IDs in one millisecond. */
  private TransactionId drawDistinctId(TransactionIdTag tag, Collection<String> keys) {
    TransactionId id = TransactionIds.drawId(context, tag, keys);
    while (tag.hasGenerationMark() && recentMarkedIds.put(id, true) != null) {
      id = TransactionIds.drawId(context, tag, keys);
    }
    return id;
  }

  TransactionId createDelegateId(TransactionId memberId) {
    return TransactionIds.drawDelegateId(context, boundTag, memberId);
  }

  void openId(TransactionId id) {
    checkArgument(boundTag.matchesUuid(id.uuid()), "transaction ID %s is not a bound ID", id);
    openIds.put(id, true);
  }

  /** Marks {@code id} as used, and returns whether it was open and unused. */
  boolean markUsed(TransactionId id) {
    return openIds.replace(id, true, false);
  }

  void closeId(TransactionId id) {
    openIds.remove(id);
  }

  boolean mayCommit(TransactionId id) {
    return openIds.containsKey(id)
        || (id.belongsToMember()
            ? portableTag.matchesUuid(id.uuid())
            : !boundTag.matchesUuid(id.uuid()));
  }

  /** Returns whether this principal created {@code id} in this generation of the network. */
  boolean hasNetworkTag(TransactionId id) {
    return boundTag.matchesUuid(id.uuid()) || portableTag.matchesUuid(id.uuid());
  }
}
