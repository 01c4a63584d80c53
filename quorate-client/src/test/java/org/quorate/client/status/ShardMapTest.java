package org.quorate.client.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.protocol.wire.RolePhase.ROLE_ACTIVE;
import static org.quorate.protocol.wire.RolePhase.ROLE_JOINING;
import static org.quorate.protocol.wire.RolePhase.ROLE_SEALED;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

class ShardMapTest {
  private static final List<Peer> OWNERS = List.of(createPeer(1), createPeer(2), createPeer(3));
  private static final ShardRoute ROOT_ROUTE = createRoute(Shards.ROOT, 5);

  private final Map<ByteString, NodeStatus> nodes = new HashMap<>();

  @Test
  void reportsWholeKeySpaceUnavailableWithoutRoutes() {
    assertThat(computeStatus().findShardsWithoutQuorum()).containsExactly(Shards.ROOT);
    assertThat(computeStatus().isAtTarget()).isFalse();
  }

  @Test
  void reportsMissingSiblingOfKnownChild() {
    ShardRoute child = createRoute(0b10, 6);
    OWNERS.forEach(owner -> addRole(owner, child, ROLE_ACTIVE));

    NetworkStatus status = computeStatus(ROOT_ROUTE, child);

    assertThat(status.shards()).extracting(ShardStatus::route).containsExactly(child);
    assertThat(status.findShardsWithoutQuorum()).containsExactly(0b11L);
    assertThat(status.isAtTarget()).isFalse();
  }

  @Test
  void hasQuorumWithMajorityAndIsAtTargetOnlyWithAll() {
    addRole(OWNERS.get(0), ROOT_ROUTE, ROLE_ACTIVE);
    addRole(OWNERS.get(1), ROOT_ROUTE, ROLE_ACTIVE);

    NetworkStatus status = computeStatus(ROOT_ROUTE);
    assertThat(status.isAvailable()).isTrue();
    assertThat(status.isAtTarget()).isFalse();
    assertThat(status.nodes()).hasSize(3);
    assertThat(status.countReachableNodes()).isEqualTo(2);

    addRole(OWNERS.get(2), ROOT_ROUTE, ROLE_ACTIVE);
    assertThat(computeStatus(ROOT_ROUTE).isAtTarget()).isTrue();
  }

  @Test
  void countsOnlyOwnersThatAreActiveInLatestEpoch() {
    addRole(OWNERS.get(0), ROOT_ROUTE, ROLE_ACTIVE);
    addRole(OWNERS.get(1), createRoute(Shards.ROOT, 4), ROLE_ACTIVE);
    addRole(OWNERS.get(2), ROOT_ROUTE, ROLE_SEALED);

    assertThat(computeStatus(ROOT_ROUTE).isAvailable()).isFalse();
    assertThat(computeStatus(ROOT_ROUTE).shards().get(0).isActivating()).isFalse();

    addRole(OWNERS.get(1), ROOT_ROUTE, ROLE_JOINING);
    assertThat(computeStatus(ROOT_ROUTE).shards().get(0).isActivating()).isTrue();
  }

  @Test
  void shardWhoseOwnersWereNotAskedIsUnknown() {
    NetworkStatus status = computeSample();

    assertThat(status.findShardsWithoutQuorum()).isEmpty();
    assertThat(status.findUnknownShards()).containsExactly(Shards.ROOT);
    assertThat(status.isAvailable()).isFalse();
    assertThat(status.nodes()).isEmpty();
  }

  @Test
  void oneOwnerSpeaksForTheOthersOnlyIfItFindsAllActive() {
    addRole(OWNERS.get(0), ROOT_ROUTE, ROLE_ACTIVE, /* activeOwnerCount= */ 2);
    assertThat(computeSample().findUnknownShards()).containsExactly(Shards.ROOT);

    addRole(OWNERS.get(0), ROOT_ROUTE, ROLE_ACTIVE, /* activeOwnerCount= */ 3);
    assertThat(computeSample().isAtTarget()).isTrue();
    assertThat(computeSample().getFaultTolerance()).isEqualTo(1);
    assertThat(computeStatus(ROOT_ROUTE).findShardsWithoutQuorum()).containsExactly(Shards.ROOT);
  }

  private NetworkStatus computeSample() {
    return new ShardMap(List.of(ROOT_ROUTE)).computeStatus(nodes, List.of(), owner -> true);
  }

  private NetworkStatus computeStatus(ShardRoute... routes) {
    return new ShardMap(List.of(routes)).computeStatus(nodes, List.of());
  }

  private void addRole(Peer owner, ShardRoute route, RolePhase phase) {
    addRole(owner, route, phase, /* activeOwnerCount= */ 0);
  }

  private void addRole(Peer owner, ShardRoute route, RolePhase phase, int activeOwnerCount) {
    StatusReply.Role.Builder role =
        StatusReply.Role.newBuilder()
            .setConfiguration(Configuration.newBuilder().setRoute(route.wire()))
            .setPhase(phase)
            .setActiveOwnerCount(activeOwnerCount)
            .setAtTarget(true);
    nodes.put(
        owner.publicKey(), new NodeStatus(owner, StatusReply.newBuilder().addRoles(role).build()));
  }

  private static ShardRoute createRoute(long shard, long epoch) {
    Route.Builder route = Route.newBuilder().setShard(shard).setEpoch(epoch);
    OWNERS.forEach(owner -> route.addOwners(owner.encode()));
    return ShardRoute.decode(route.build());
  }

  private static Peer createPeer(int index) {
    return new Peer(
        ByteString.copyFromUtf8(Integer.toString(index).repeat(Peer.KEY_BYTES)),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000 + index));
  }
}
