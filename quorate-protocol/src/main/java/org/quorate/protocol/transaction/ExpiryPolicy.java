package org.quorate.protocol.transaction;

import com.google.common.collect.Iterables;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.rpc.PeerContext;

/**
 * Chooses the result of a call whose ID cannot lock. That is expired, unless the ID is new: the
 * import of an export that is dated ahead expires IDs which a client would still create, and such
 * an ID has not committed anywhere.
 */
final class ExpiryPolicy {
  private final PeerContext context;
  private final TransactionId id;
  private final CallSpec spec;
  private final Delegation delegation;

  ExpiryPolicy(PeerContext context, TransactionId id, CallSpec spec, Delegation delegation) {
    this.context = context;
    this.id = id;
    this.spec = spec;
    this.delegation = delegation;
  }

  /**
   * Returns the result after an owner's vote that the ID has expired.
   *
   * @param isOnlyCoordinator whether no other call, and no delegate of this one, can commit the ID
   */
  TransactionResult judgeExpiredVote(boolean isOnlyCoordinator) {
    return isOnlyCoordinator && (delegation.isBelowFutureWatermark() || hasFutureWatermark())
        ? reportFutureWatermark()
        : new TransactionResult.Expired(id);
  }

  /** Like {@link #judgeExpiredVote}, after a delegate's refused or expired {@code result}. */
  TransactionResult judgeDelegatedResult(TransactionResult result, boolean isOnlyCoordinator) {
    return isOnlyCoordinator && delegation.isBelowFutureWatermark()
        ? reportFutureWatermark()
        : result;
  }

  private boolean hasFutureWatermark() {
    return Iterables.any(
        context.routes().getRoutes(),
        route -> route.wire().getImportWatermarkMillis() > context.clock().getMillis());
  }

  private TransactionResult reportFutureWatermark() {
    if (spec.options().hasDelegator()) {
      // Only the member knows whether another call has used its ID.
      spec.listener().handleEvent(new CallEvent.FutureWatermark());
      return new TransactionResult.Expired(id);
    }
    context.resolver().invalidateClock();
    return new TransactionResult.Refused(
        id,
        RefusalReason.UNAVAILABLE,
        "the import of an export that is dated ahead has made the ID too old; retry with a new ID");
  }
}
