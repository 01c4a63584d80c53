package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;
import static org.quorate.testkit.simulation.network.MessageFilters.matchSender;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Who may change a configuration, and when it shrinks (R4). */
class MembershipScenarioTest extends Scenario {
  private static final Predicate<Envelope> HANDOFF = matchKind(Message.BodyCase.HANDOFF);

  @Test
  void commitsEachKeyOnOneSideOfPartition() {
    startCluster(20);
    List<String> keys = IntStream.range(0, 24).mapToObj(index -> "item/" + index).toList();
    writeRecords(Maps.toMap(keys.subList(0, 12), key -> "old"));
    Map<String, Long> shardsByKey =
        Maps.toMap(
            keys, key -> getConfiguration(ByteString.copyFromUtf8(key)).getRoute().getShard());
    List<SimulatedNode> minority = cluster.getOwners(keys.get(0)).subList(0, 4);
    List<SimulatedNode> majority = new ArrayList<>(cluster.getNodes());
    majority.removeAll(minority);
    SimulatedClient minorityClient = addClient();
    SimulatedClient majorityClient = addClient();
    List<SimulatedPeer> minoritySide = new ArrayList<>(minority);
    minoritySide.add(minorityClient);
    cluster
        .getNetwork()
        .blockLinks(
            (from, to) -> containsHost(minoritySide, from) != containsHost(minoritySide, to));

    SetMultimap<SimulatedClient, String> committedKeys = HashMultimap.create();
    for (int round = 0; round < 3; round++) {
      cluster.setBootstrapNodes(minority);
      minoritySide.add(cluster.addNode());
      cluster.setBootstrapNodes(majority);
      cluster.addNode();
      runSeconds(30);
      Map<Call, String> keysByCall = new LinkedHashMap<>();
      for (SimulatedClient client : List.of(minorityClient, majorityClient)) {
        for (String key : keys) {
          TransactionId id = ShardedScenario.createIdInShard(client, shardsByKey.get(key));
          TransactionRequest request = TransactionRequest.newBuilder().put(key, "new").build();
          keysByCall.put(startCommit(client, id, request), key);
        }
      }
      keysByCall.forEach(
          (call, key) -> {
            if (call.awaitResult() instanceof TransactionResult.Committed) {
              committedKeys.put(call.client(), key);
            }
          });
    }

    assertThat(committedKeys.get(minorityClient)).contains(keys.get(0));
    assertThat(committedKeys.get(majorityClient))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(committedKeys.get(minorityClient));
    removeNetworkFaults();
    cluster.waitUntilSettled();
    assertThat(auditRecords(committedKeys.values()).values())
        .extracting(VersionedValue::getString)
        .containsOnly("new");
  }

  @Test
  void refusesWithThreeOfSevenOwners() {
    startCluster(7);
    SimulatedClient client = addClient();
    List<SimulatedNode> silentOwners = cluster.getOwners(KEY).subList(0, 4);
    dropMessages(envelope -> containsHost(silentOwners, envelope.sender()));

    assertUnreadable(client);
    assertRefused(startCommit(client, createCheckedPut("9")), RefusalReason.UNAVAILABLE);
    verifyRecord(1, "10");
  }

  @Test
  void choosesNoSuccessorWithoutMajority() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    MessageRule elections =
        dropMessages(ELECTION.and(envelope -> !envelope.sender().equals(envelope.recipient())));
    nodeC.restart();
    awaitMatches(elections, 1);
    runSeconds(30);

    assertThat(getRoute().getEpoch()).isEqualTo(epoch);
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void adoptsSuccessorThatIsolatedProposerHasAnnounced() {
    startCluster(6);
    nodeC.restart();
    Envelope announcement = awaitMessage(HANDOFF);
    Configuration chosen = announcement.message().getHandoff().getSuccessors().getConfigurations(0);
    cluster
        .getNetwork()
        .blockLinks(
            (from, to) -> from.equals(announcement.sender()) || to.equals(announcement.sender()));
    // A second restart makes any new plan differ from the chosen one.
    nodeC.restart();

    Envelope repetition = awaitMessage(HANDOFF.and(matchSender(announcement.sender()).negate()));

    assertThat(repetition.message().getHandoff().getSuccessors().getConfigurations(0))
        .isEqualTo(chosen);
    removeNetworkFaults();
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void rejectsDelayedSuccessorOfLowerBallot() {
    startCluster(3);
    Predicate<Envelope> proposal =
        matchMessage(message -> message.getSuccessorRequest().hasSuccessors());
    MessageRule delayed = holdMessages(proposal);
    nodeC.restart();
    long ballot = awaitMessage(proposal).message().getSuccessorRequest().getBallot();
    awaitMessage(
        proposal.and(matchMessage(message -> message.getSuccessorRequest().getBallot() > ballot)));
    List<Envelope> replies =
        watchMessages(matchMessage(message -> message.getSuccessorReply().getBallot() == ballot));

    delayed.release();
    cluster.waitUntilSettled();

    assertThat(replies)
        .isNotEmpty()
        .noneMatch(reply -> reply.message().getSuccessorReply().getGranted());
    verifyRecord(1, "10");
  }

  @Test
  void shrinksFromSevenOwnersToOneAsNodesLeave() {
    startCluster(7);
    TransferLoad load = new TransferLoad(this, 4);
    load.startWriters(1);
    List<Integer> ownerCounts = new ArrayList<>();

    for (SimulatedNode node : cluster.getNodes().subList(0, 6)) {
      node.drain(/* leaving= */ true);
      waitUntil(() -> !node.isRunning());
      cluster.waitUntilSettled();
      ownerCounts.add(getRoute().getOwnersCount());
      load.awaitCommits(1);
    }

    assertThat(ownerCounts).containsExactly(5, 5, 3, 3, 1, 1);
    load.stopAndVerify();
  }

  @Test
  void shrinksToThreeOwnersAsNodesStopAndGrowsBack() {
    startCluster(7);
    TransferLoad load = new TransferLoad(this, 4);
    load.startWriters(1);
    List<SimulatedNode> laptops = cluster.getNodes().subList(3, 7);

    for (SimulatedNode laptop : laptops) {
      laptop.crash();
      runSeconds(25);
      load.awaitCommits(1);
    }
    assertThat(getRoute().getOwnersCount()).isEqualTo(3);

    laptops.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).hasSize(7);
    load.stopAndVerify();
  }

  @Test
  void keepsSevenOwnersWhileNodesOnlyDrain() {
    startCluster(7);

    nodeA.drain(/* leaving= */ false);
    nodeB.drain(/* leaving= */ false);
    runSeconds(300);

    assertThat(cluster.getOwners(KEY)).hasSize(7);
  }

  @Test
  void keepsThreeOwnersWhenOneCrashes() {
    startCluster(3);

    nodeA.crash();
    runSeconds(300);

    assertThat(getRoute().getOwnersCount()).isEqualTo(3);
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void rejoinsThroughRememberedPeersAfterInviteNodesStop() {
    startCluster(8);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    restartThroughHandoff(nodeC);
    cluster.isolatePeers(List.of(nodeC));
    runSeconds(1_200);
    assertThat(cluster.getOwners(KEY)).hasSize(7).doesNotContain(nodeC);
    nodeA.crash();
    nodeB.crash();

    removeNetworkFaults();

    assertThat(
            cluster.pollUntil(
                () -> cluster.getOwners(KEY).contains(nodeC),
                Duration.ofSeconds(1),
                Duration.ofMinutes(5)))
        .isTrue();
    cluster.setBootstrapNodes(List.of(nodeC));
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void foundsNoNetworkWhileBootstrapPeerIsDown() {
    startCluster(3);
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeA.crash();
    List<SimulatedNode> joiners = cluster.addNodes(2);
    runSeconds(300);
    assertThat(joiners).allMatch(node -> node.getStatus().getRolesCount() == 0);
    cluster.setBootstrapNodes(joiners);
    assertUnreadable(cluster.addClient());

    cluster.setBootstrapNodes(List.of(nodeA));
    nodeA.start();
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY)).containsAll(joiners);
    verifyRecord(1, "10");
  }
}
