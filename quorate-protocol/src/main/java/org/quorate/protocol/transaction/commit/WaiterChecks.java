package org.quorate.protocol.transaction.commit;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.api.Limits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.LockCheckRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.WaitNotice;

/**
 * Starts the {@link LockCheck} of each attempt that waits for this one, so that it ends before the
 * waiter has the proof of this commit. A waiter whose route is not cached checks by itself.
 */
final class WaiterChecks {
  private final PeerContext context;
  private final LockCheckRequest request;
  private final Set<Long> waiterIds = new HashSet<>();
  private final Map<Long, Long> pendingPositionsByWaiter = new LinkedHashMap<>();

  /** Creates the checks of the attempt that {@code request} names. */
  WaiterChecks(PeerContext context, LockCheckRequest request) {
    this.context = context;
    this.request = request;
  }

  void addNotice(WaitNotice notice) {
    if (notice.hasReceiptPosition()
        && waiterIds.size() < Limits.MAX_RECORD_COUNT
        && waiterIds.add(notice.getWaiterAttemptId())) {
      pendingPositionsByWaiter.put(notice.getWaiterAttemptId(), notice.getReceiptPosition());
    }
  }

  /** Sends the requests that are still due. The attempt must have all its locks. */
  void sendRequests() {
    pendingPositionsByWaiter.forEach(
        (waiterId, position) -> {
          ShardRoute route = context.routes().findRoute(position);
          if (route == null || !context.isWideArea()) {
            return;
          }
          for (Peer owner : route.owners()) {
            context.send(
                owner,
                Message.newBuilder()
                    .setLockCheckRequest(request.toBuilder().setWaiterAttemptId(waiterId)));
          }
        });
    pendingPositionsByWaiter.clear();
  }
}
