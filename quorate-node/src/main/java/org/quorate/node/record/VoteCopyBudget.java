package org.quorate.node.record;

import com.google.protobuf.ByteString;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Votes;

/**
 * Limits the vote copies that one lock request of a member causes. Its learner and backups may be
 * any addresses, and in a large network a record owner has no route with which to validate them. A
 * dropped copy has the effect of a lost datagram.
 */
final class VoteCopyBudget {
  /** An honest request has 4 backups, and a key that waits is voted on twice. */
  private static final int MAX_AMPLIFICATION_FACTOR = 8;

  private static final int DATAGRAM_OVERHEAD_BYTES = 64;

  private final RouteCache routes;
  private long remainingBytes = Long.MAX_VALUE;

  VoteCopyBudget(RouteCache routes, Peer sender, LockRequest request) {
    this.routes = routes;
    if (sender.principal().isMember()) {
      long requestBytes = request.getSerializedSize();
      for (LockRequest.Entry entry : request.getEntriesList()) {
        // The member may have sent only a reference to the value.
        requestBytes -= LargeValues.getValue(entry.getChange()).size();
      }
      remainingBytes = MAX_AMPLIFICATION_FACTOR * requestBytes;
    }
  }

  /** Charges {@code copy}, and returns whether it may go to the encoded peer {@code recipient}. */
  boolean admitCopy(ByteString recipient, Votes copy) {
    remainingBytes -= DATAGRAM_OVERHEAD_BYTES + copy.getSerializedSize();
    if (remainingBytes >= 0) {
      return true;
    }
    ShardRoute route =
        routes.findRoute(Keys.computePosition(Keys.getReceiptKey(copy.getTransactionId())));
    return route != null && route.wire().getOwnersList().contains(recipient);
  }
}
