package org.quorate.client.revival;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

class DivergedCopiesTest {
  private static final long LOST_EPOCH = 3;

  @Test
  void omitsSourceOfUnrelatedRevival() {
    Route keptRoute = createRevivedRoute(-11);
    Fence.Builder fence = Fence.newBuilder().setMerged(true).setRoute(createRevivedRoute(-13));
    NodeStatus owner = createHolder(1, createRole(keptRoute));
    NodeStatus source = createHolder(2, createRole(createRoute(LOST_EPOCH)).addFences(fence));

    assertThat(
            DivergedCopies.findDivergedHolders(
                List.of(owner, source), Shards.ROOT, ShardRoute.decode(keptRoute)))
        .containsExactly(source);
  }

  @Test
  void keepsSourceThatHasRejoinedLostChain() {
    Route keptRoute = createRoute(LOST_EPOCH + 2);
    Route unopened = createRevivedRoute(-13).toBuilder().setLostEpoch(LOST_EPOCH).build();
    Fence.Builder fence = Fence.newBuilder().setMerged(true).setRoute(unopened);
    NodeStatus owner = createHolder(1, createRole(keptRoute));
    NodeStatus source =
        new NodeStatus(
            createPeer(2),
            StatusReply.newBuilder()
                .addRoles(createRole(createRoute(LOST_EPOCH)).addFences(fence))
                .addRoles(createRole(keptRoute))
                .build());

    assertThat(
            DivergedCopies.findDivergedHolders(
                List.of(owner, source), Shards.ROOT, ShardRoute.decode(keptRoute)))
        .isEmpty();
  }

  private static Route createRoute(long epoch) {
    return Route.newBuilder()
        .setShard(Shards.ROOT)
        .setEpoch(epoch)
        .addOwners(createPeer(1).encode())
        .build();
  }

  private static Route createRevivedRoute(long revivalId) {
    return createRoute(Epochs.computeRevivalEpoch(LOST_EPOCH)).toBuilder()
        .addRevivalIds(revivalId)
        .build();
  }

  private static StatusReply.Role.Builder createRole(Route route) {
    return StatusReply.Role.newBuilder()
        .setActivated(true)
        .setConfiguration(Configuration.newBuilder().setRoute(route));
  }

  private static NodeStatus createHolder(int port, StatusReply.Role.Builder role) {
    return new NodeStatus(createPeer(port), StatusReply.newBuilder().addRoles(role).build());
  }

  private static Peer createPeer(int port) {
    return new Peer(
        ByteString.copyFrom(new byte[32]),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
  }
}
