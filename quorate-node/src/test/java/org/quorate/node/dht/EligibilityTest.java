package org.quorate.node.dht;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReachabilityRequest;

@Tag("slow")
class EligibilityTest {
  private final FakeOverlay overlay = FakeOverlay.createWideArea(/* seed= */ 2);

  @Test
  void requiresUptimeOfAllButTheFounder() {
    overlay.eligibilityMillis = 60_000;
    FakeNode founder = overlay.startNetwork(60, 1_000);
    overlay.runFor(20_000);
    assertThat(overlay.getExpectedPeers(0))
        .containsExactly(FakeOverlay.omitUptime(founder.getDht().getSelf()));
    assertThat(overlay.countExactLookups(50)).isEqualTo(50);

    overlay.runFor(63_000 - overlay.getNowMillis());

    assertThat(overlay.getExpectedPeers(0)).hasSize(PeerDirectory.LOOKUP_SIZE);
    assertThat(overlay.countExactNeighborhoods()).isEqualTo(60);
  }

  @Test
  void findsEligiblePeersAmongManyIneligibleOnes() {
    overlay.startNetwork(60, 1_000);
    overlay.eligibilityMillis = 3_600_000;
    for (int index = 0; index < 180; index++) {
      overlay.runFor(100);
      overlay.startNode(overlay.createNode(), overlay.chooseNode());
    }
    overlay.runFor(20_000);

    assertThat(overlay.countExactLookups(100)).isEqualTo(100);
  }

  @Test
  void keepsNodeBehindNatOutOfTables() {
    FakeNode founder = overlay.startNetwork(5, 1_000);
    FakeNode node = overlay.createNode();
    node.behindNat = true;
    overlay.startNode(node, founder);
    overlay.runFor(120_000);

    assertThat(node.getDht().getSelf().getEligible()).isFalse();
    assertThat(node.getDht().getWarnings()).singleElement().asString().contains("NAT");
    assertThat(overlay.countExactNeighborhoods()).isEqualTo(6);
    List<Peer> foundPeers = new ArrayList<>();
    Peer oldAddress = new Peer(node.peer.publicKey(), overlay.createAddress());
    founder.getDht().findPeer(oldAddress, foundPeers::add);
    overlay.runFor(10_000);
    assertThat(foundPeers).isEmpty();

    node.behindNat = false;
    overlay.runFor(130_000);
    assertThat(node.getDht().getWarnings()).isEmpty();
    assertThat(founder.getDht().getClosestEligiblePeers(0, PeerDirectory.LOOKUP_SIZE)).hasSize(6);
  }

  @Test
  void sendsFewProbesToMistakenAdvertisedAddress() {
    FakeNode founder = overlay.startNetwork(3, 1_000);
    overlay.runFor(10_000);
    FakeNode node = overlay.createNode();
    node.address = overlay.createAddress();
    overlay.startNode(node, founder);
    overlay.runFor(100_000);
    assertThat(countProbesTo(node.peer.address())).isBetween(1L, 12L);
    long firstProbeCount = countProbesTo(node.peer.address());
    overlay.runFor(600_000);

    assertThat(countProbesTo(node.peer.address()) - firstProbeCount).isLessThanOrEqualTo(11);
    assertThat(node.getDht().getSelf().getEligible()).isFalse();
    assertThat(node.getDht().getWarnings())
        .singleElement()
        .asString()
        .contains(
            "--advertise",
            node.peer.formatAddress(),
            new Peer(node.peer.publicKey(), node.address).formatAddress());
  }

  @ParameterizedTest
  @CsvSource({"198.51.100.2, true", "192.168.1.2, false", "127.0.0.1, false"})
  void sendsNoProbeToAddressThatIsGuessedOrLocal(String host, boolean learnsAddress) {
    FakeNode founder = overlay.startNetwork(3, 1_000);
    Peer configured =
        new Peer(overlay.createNode().peer.publicKey(), new InetSocketAddress(host, 7_400));
    FakeNode node = new FakeNode(overlay, configured);
    node.address = new InetSocketAddress("198.51.100.1", 7_400);
    overlay.startNode(node, founder);
    node.getDht().setAddressPolicy(new AddressPolicy(configured, learnsAddress, 0));

    overlay.runFor(100_000);

    assertThat(node.getDht().countRoutingEntries()).isEqualTo(3);
    assertThat(countProbesTo(configured.address())).isZero();
  }

  @Test
  void reachesNodeThatSendsFromAnotherAddressThanItAdvertises() {
    FakeNode founder = overlay.startNetwork(3, 1_000);
    FakeNode node = overlay.createNode();
    node.address = overlay.createAddress();
    overlay.forwardAddress(node.peer.address(), node);
    overlay.startNode(node, founder);

    overlay.runFor(300_000);

    assertThat(node.getDht().countRoutingEntries()).isEqualTo(3);
    assertThat(node.getDht().getSelf().getEligible()).isTrue();
  }

  @Test
  void reachabilityLapsesBehindNewFirewallButNotInPartition() {
    overlay.startNetwork(8, 1_000);
    overlay.runFor(20_000);
    FakeNode firewalled = overlay.liveNodes.get(1);
    FakeNode partitioned = overlay.liveNodes.get(2);

    firewalled.behindNat = true;
    partitioned.side = 1;
    overlay.runFor(400_000);

    assertThat(firewalled.getDht().getSelf().getEligible()).isFalse();
    assertThat(partitioned.getDht().getWarnings()).noneMatch(warning -> warning.contains("NAT"));
    assertThat(listReportedPeers()).containsOnly(firewalled.peer);
    firewalled.behindNat = false;
    overlay.runFor(300_000);
    assertThat(firewalled.getDht().getSelf().getEligible()).isTrue();
    assertThat(listReportedPeers()).isEmpty();
  }

  @Test
  void learnsAddressFromPeers() {
    FakeNode founder = overlay.startNetwork(3, 1_000);
    FakeNode node = overlay.createNode();
    node.address =
        new InetSocketAddress(overlay.createAddress().getAddress(), node.address.getPort());
    overlay.startNode(node, founder);

    node.getDht().setAddressPolicy(new AddressPolicy(node.peer, /* learnsAddress= */ true, 0));
    overlay.runFor(30_000);

    assertThat(Peer.decode(node.getDht().getSelf().getPeer()).address()).isEqualTo(node.address);
    assertThat(node.getDht().getSelf().getEligible()).isTrue();
  }

  @Test
  void probesPublishedPortOfContainerOnOwnHost() {
    FakeNode founder = overlay.startNetwork(1, 1_000);
    Peer container = overlay.createNode().peer;
    Peer published =
        new Peer(container.publicKey(), new InetSocketAddress(founder.address.getAddress(), 7_001));

    founder.receiveMessage(
        container,
        Message.newBuilder()
            .setReachabilityRequest(ReachabilityRequest.newBuilder().setTarget(published.encode()))
            .build());

    assertThat(founder.probedAddresses).containsExactly(published.address());
  }

  private long countProbesTo(InetSocketAddress address) {
    return overlay.liveNodes.stream()
        .flatMap(node -> node.probedAddresses.stream())
        .filter(address::equals)
        .count();
  }

  private List<Peer> listReportedPeers() {
    return overlay.liveNodes.stream()
        .flatMap(node -> node.getDht().listUnreachableNodes().stream())
        .map(report -> Peer.decode(report.getPeer()))
        .toList();
  }

  @Test
  void announcesDrainingToNeighbors() {
    overlay.startNetwork(100, 1_000);
    overlay.runFor(60_000);
    Dht dht = overlay.chooseNode().getDht();
    for (boolean draining : List.of(true, false)) {
      dht.setDraining(draining);
      overlay.runFor(1_500);

      assertThat(dht.getSelf().getEligible()).isEqualTo(!draining);
      assertThat(overlay.countExactNeighborhoods()).isEqualTo(100);
    }
  }
}
