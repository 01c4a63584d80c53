package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Route;

/**
 * A range whose state at one timestamp the owners of one configuration keep. Any majority of them
 * that still has the pin can serve it, whatever handoffs have followed.
 */
final class RangePin {
  static final int LEASE_MILLIS = 90_000;

  private final PeerContext context;
  private final PinRequest request;
  private final int quorumSize;

  /** The owners that may have the pin, the most promising first. */
  private final List<Peer> owners;

  private final Route route;
  private final QuorumOrigin origin;

  RangePin(PeerContext context, long range, ShardRoute route, PinRequest template) {
    this.context = context;
    this.quorumSize = Shards.getQuorumSize(route.owners().size());
    this.owners = new ArrayList<>(route.owners());
    this.route = route.wire();
    this.origin = route.getId().toOrigin();
    this.request =
        template.toBuilder()
            .setPinId(context.environment().createId())
            .setRange(range)
            .setEpoch(route.getEpoch())
            .build();
  }

  PinRequest getRequest() {
    return request;
  }

  Route getRoute() {
    return route;
  }

  QuorumOrigin getOrigin() {
    return origin;
  }

  int getQuorumSize() {
    return quorumSize;
  }

  /** Returns whether the pin's quorum may be a fork's, by the routes known now (R7). */
  boolean isReplaced() {
    return context.routes().isReplaced(origin);
  }

  List<Peer> getOwners() {
    return ImmutableList.copyOf(owners);
  }

  /** Moves {@code owner} to the end of the order, so that it is asked last. */
  void demoteOwner(Peer owner) {
    if (owners.remove(owner)) {
      owners.add(owner);
    }
  }

  void removeOwner(Peer owner) {
    owners.remove(owner);
  }

  /** Sets the lease at every owner, with no reply; 0 releases the pin. */
  void sendLease(int leaseMillis) {
    for (Peer owner : owners) {
      context.send(
          owner,
          Message.newBuilder()
              .setPinRequest(
                  request.toBuilder().setStep(PinRequest.Step.RENEW).setLeaseMillis(leaseMillis)));
    }
  }
}
