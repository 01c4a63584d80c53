package org.quorate.node.record;

import com.google.protobuf.ByteString;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Votes;

/**
 * Limits the vote copies that one lock request of a member causes. Its learner and backups may be
 * any addresses, so those that no local route lists get no more bytes than the request has. A
 * dropped copy has the effect of a lost datagram, and starts a lookup of the route.
 */
final class VoteCopyBudget {
  private static final int DATAGRAM_OVERHEAD_BYTES = 64;

  private final PeerContext context;
  private long remainingBytes = Long.MAX_VALUE;

  VoteCopyBudget(PeerContext context, Peer sender, LockRequest request) {
    this.context = context;
    if (sender.principal().isMember()) {
      long requestBytes = request.getSerializedSize();
      for (LockRequest.Entry entry : request.getEntriesList()) {
        // The member may have sent only a reference to the value.
        requestBytes -= LargeValues.getValue(entry.getChange()).size();
      }
      remainingBytes = requestBytes;
    }
  }

  /** Charges {@code copy}, and returns whether it may go to the encoded peer {@code recipient}. */
  boolean admitCopy(ByteString recipient, Votes copy) {
    remainingBytes -= DATAGRAM_OVERHEAD_BYTES + copy.getSerializedSize();
    if (remainingBytes >= 0) {
      return true;
    }
    long position = Keys.computePosition(Keys.getReceiptKey(copy.getTransactionId()));
    ShardRoute route = context.routes().findRoute(position);
    if (route != null && route.wire().getOwnersList().contains(recipient)) {
      return true;
    }
    context.resolver().resolveRoute(position, route == null ? 0 : route.getEpoch(), () -> {});
    return false;
  }
}
