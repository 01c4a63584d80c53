package org.quorate.node.dht;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.FindPeersRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.PeerInfo;

@Tag("slow")
class DiscoveryTest {
  private final FakeOverlay overlay = FakeOverlay.createWideArea(/* seed= */ 1);

  @Test
  void convergesWhenHundredNodesJoinThroughOneAddress() {
    overlay.startNetwork(100, 1_000);
    overlay.runFor(6_000);

    assertThat(overlay.countExactNeighborhoods()).isEqualTo(100);
    assertThat(overlay.countExactLookups(100)).isEqualTo(100);
  }

  @Test
  void staysExactAndWithinTrafficBudgetAtThousandNodes() {
    overlay.startNetwork(1_000, 20_000);
    overlay.runFor(60_000);
    assertThat(overlay.countExactNeighborhoods()).isEqualTo(1_000);

    overlay.sentBytes = 0;
    overlay.liveNodes.forEach(node -> node.writeCount = 0);
    overlay.runFor(120_000);
    assertThat(overlay.sentBytes / 120 / 1_000).isBetween(1L, 200L);
    assertThat(overlay.liveNodes.stream().filter(node -> node.writeCount > 0)).hasSizeLessThan(10);

    for (int index = 0; index < 200; index++) {
      overlay.stopNode(overlay.chooseNode());
    }
    assertThat(overlay.countExactLookups(200)).isEqualTo(200);
    assertThat(overlay.maxReplyBytes).isBetween(1_000, 1_100);
  }

  @Test
  void staysExactAfterChurnReplacesMostNodes() {
    overlay.startNetwork(150, 3_000);
    for (int index = 0; index < 300; index++) {
      overlay.runFor(2_000);
      overlay.stopNode(overlay.chooseNode());
      overlay.startNode(overlay.createNode(), overlay.chooseNode(), overlay.chooseNode());
    }
    overlay.runFor(10_000);

    assertThat(overlay.countExactLookups(100)).isEqualTo(100);
  }

  @Test
  void mergesPartitionThatOutlastedAllTimeouts() {
    FakeNode founder = overlay.startNetwork(100, 1_000);
    overlay.runFor(30_000);
    overlay.stopNode(founder);
    overlay.liveNodes.forEach(node -> node.side = overlay.random.nextInt(2));
    overlay.runFor(1_200_000);
    assertThat(overlay.countExactNeighborhoods()).isZero();

    overlay.liveNodes.forEach(node -> node.side = 0);
    overlay.runFor(90_000);

    assertThat(overlay.countExactNeighborhoods()).isEqualTo(99);
    assertThat(overlay.countExactLookups(100)).isEqualTo(100);
  }

  @Test
  void smallNetworkRetriesBootstrapPeerThatNeverAnswered() {
    FakeNode isolated = overlay.startNetwork(1, 1_000);
    isolated.side = 1;
    FakeNode founder = overlay.startNetwork(1, 1_000);
    overlay.startNode(overlay.createNode(), founder, isolated);
    overlay.runFor(10_000);
    assertThat(overlay.countExactNeighborhoods()).isZero();

    isolated.side = 0;
    overlay.runFor(60_000);

    assertThat(overlay.countExactNeighborhoods()).isEqualTo(3);
  }

  @Test
  void rejoinsAfterIsolationWhenBootstrapPeerIsGone() {
    FakeNode founder = overlay.startNetwork(30, 1_000);
    overlay.runFor(10_000);
    FakeNode node = overlay.liveNodes.get(5);
    node.side = 1;
    overlay.stopNode(founder);
    overlay.runFor(1_800_000);
    assertThat(node.getDht().getClosestEligiblePeers(0, PeerDirectory.LOOKUP_SIZE))
        .map(FakeOverlay::omitUptime)
        .containsExactly(FakeOverlay.omitUptime(node.getDht().getSelf()));

    node.side = 0;
    overlay.runFor(20_000);

    assertThat(overlay.countExactNeighborhoods()).isEqualTo(29);
  }

  @Test
  void rejoinsAtNewAddressThroughRememberedPeers() {
    FakeNode founder = overlay.startNetwork(30, 1_000);
    overlay.runFor(10_000);
    FakeNode stopped = overlay.liveNodes.get(5);
    overlay.stopNode(stopped);
    overlay.stopNode(founder);

    FakeNode moved = overlay.startNode(stopped.createSuccessor(overlay.createAddress()), founder);
    overlay.runFor(10_000);

    Dht observer = overlay.liveNodes.get(0).getDht();
    assertThat(observer.getClosestEligiblePeers(moved.position, PeerDirectory.LOOKUP_SIZE))
        .map(FakeOverlay::omitUptime)
        .startsWith(FakeOverlay.omitUptime(moved.getDht().getSelf()))
        .doesNotContain(FakeOverlay.omitUptime(stopped.getDht().getSelf()));
    Peer found = overlay.awaitResult(callback -> observer.findPeer(stopped.peer, callback));
    assertThat(found).isEqualTo(moved.peer);
    assertThat(moved.getDht().getWarnings()).isEmpty();
  }

  @Test
  void reconnectsAfterEveryNodeRestarts() {
    FakeNode founder = overlay.startNetwork(20, 1_000);
    overlay.runFor(10_000);
    List<FakeNode> stoppedNodes = new ArrayList<>(overlay.liveNodes);
    stoppedNodes.forEach(overlay::stopNode);
    overlay.runFor(1_000);

    stoppedNodes.forEach(node -> overlay.startNode(node.createSuccessor(node.address), founder));
    overlay.runFor(10_000);

    assertThat(overlay.getExpectedPeers(0)).hasSize(PeerDirectory.LOOKUP_SIZE);
    assertThat(overlay.countExactNeighborhoods()).isEqualTo(20);
  }

  @Test
  void replacesOldKeyAtSameAddress() {
    FakeNode founder = overlay.startNetwork(10, 1_000);
    overlay.runFor(10_000);
    FakeNode stopped = overlay.liveNodes.get(5);
    overlay.stopNode(stopped);
    Peer newPeer = new Peer(overlay.createNode().peer.publicKey(), stopped.address);
    overlay.startNode(new FakeNode(overlay, newPeer), founder);
    List<Peer> foundPeers = new ArrayList<>();
    founder.getDht().findPeer(stopped.peer, foundPeers::add);
    overlay.runFor(5_000);

    assertThat(overlay.countExactNeighborhoods()).isEqualTo(10);
    assertThat(foundPeers).isEmpty();
  }

  @Test
  void waitsForBootstrapPeerWithoutBecomingEligible() {
    FakeNode founder = overlay.createNode();
    FakeNode node = overlay.createNode();
    overlay.startNode(node, node, founder);
    overlay.runFor(3_600_000);
    assertThat(node.getDht().getSelf().getEligible()).isFalse();
    assertThat(node.getDht().getWarnings())
        .singleElement()
        .asString()
        .contains("No bootstrap peer", founder.peer.formatAddress());

    overlay.startNode(founder);
    overlay.runFor(15_000);

    assertThat(node.getDht().getWarnings()).isEmpty();
    assertThat(founder.getDht().getClosestEligiblePeers(0, PeerDirectory.LOOKUP_SIZE)).hasSize(2);
  }

  @Test
  void removesReportedPeerAndRestoresItIfAlive() {
    FakeNode founder = overlay.startNetwork(10, 1_000);
    overlay.runFor(10_000);
    FakeNode node = overlay.liveNodes.get(5);

    founder.getDht().reportFailure(node.peer);
    assertThat(founder.getDht().getClosestEligiblePeers(0, PeerDirectory.LOOKUP_SIZE))
        .map(FakeOverlay::omitUptime)
        .doesNotContain(FakeOverlay.omitUptime(node.getDht().getSelf()));

    overlay.runFor(45_000);
    assertThat(founder.getDht().getClosestEligiblePeers(0, PeerDirectory.LOOKUP_SIZE))
        .map(FakeOverlay::omitUptime)
        .contains(FakeOverlay.omitUptime(node.getDht().getSelf()));
  }

  @Test
  void sendsIdenticalTrafficForOneSeed() {
    FakeOverlay replay = FakeOverlay.createWideArea(/* seed= */ 1);
    for (FakeOverlay run : List.of(overlay, replay)) {
      run.startNetwork(50, 1_000);
      run.runFor(60_000);
    }

    assertThat(replay.sentBytes).isEqualTo(overlay.sentBytes);
  }

  @Test
  void rejectsStateOfAnotherKey() {
    FakeNode founder = overlay.startNetwork(1, 0);
    PeerInfo.Builder info = PeerInfo.newBuilder().setPeer(overlay.createNode().peer.encode());
    FindPeersRequest.Builder request =
        FindPeersRequest.newBuilder().setSender(NodeState.newBuilder().setInfo(info));
    Message message = Message.newBuilder().setFindPeersRequest(request).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> founder.receiveMessage(overlay.createNode().peer, message))
        .withMessageContaining("was sent by");
  }
}
