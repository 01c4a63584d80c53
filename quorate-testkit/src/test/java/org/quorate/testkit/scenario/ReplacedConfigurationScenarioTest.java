package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getPhase;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Lineage;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Restored nodes hold a configuration that the network has replaced (R3 and R7). */
class ReplacedConfigurationScenarioTest extends ForkScenario {
  @Test
  void forkWithoutElectionServesNothingAndSetsNothingAside() {
    commitAndRollBackTwoOwners();
    SimulatedClient client = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, client));
    dropMessages(ELECTION.and(matchSenders(nodeA, nodeB)));
    nodeA.start();
    nodeB.start();
    runSeconds(20);
    assertThat(List.of(nodeA, nodeB))
        .allMatch(node -> node.getStatus().getRoles(0).getPhase() == RolePhase.ROLE_ELECTING);

    assertUnreadable(client);
    assertRefused(startCommit(client, createCheckedPut("bob")), RefusalReason.UNAVAILABLE);

    List.of(nodeA, nodeB).forEach(SimulatedNode::restart);
    removeNetworkFaults();
    runSeconds(60);
    cluster.waitUntilSettled();
    assertThat(List.of(nodeA, nodeB)).allMatch(node -> node.getArchivedRecords().isEmpty());
    verifyRecord(2, "ada");
  }

  /** With one handoff the fork's epoch is below the network's, and with 12 it is above. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void clientWithLaterRouteGetsNoAnswerFromFork(int forkHandoffCount) {
    SimulatedClient client = commitAndRollBackTwoOwners();
    cluster.isolatePeers(List.of(nodeA, nodeB, client));
    startFork(forkHandoffCount);

    List<Envelope> answers =
        watchMessages(READ_REPLY.or(Messages.VOTES).and(matchRecipients(client)));

    // The second read follows a route lookup, which only the fork answers.
    assertUnreadable(client);
    assertUnreadable(client);
    assertRefused(startCommit(client, createCheckedPut("bob")), RefusalReason.UNAVAILABLE);

    assertThat(answers).isEmpty();
    removeNetworkFaults();
    runSeconds(60);
    assertThat(client.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void clientThatReachesBothChainsWaitsForChosenOne(int forkHandoffCount) {
    SimulatedClient client = commitAndRollBackTwoOwners();
    List<SimulatedNode> fork = List.of(nodeA, nodeB);
    List<SimulatedNode> others = cluster.getRunningNodes();
    cluster.blockLinks(fork, others);
    cluster.blockLinks(others, fork);
    startFork(forkHandoffCount);
    MessageRule delay = dropMessages(READ_REPLY.and(matchSenders(nodeA, nodeB).negate()));

    var snapshot = client.startSnapshot(List.of(KEY));
    runSeconds(1);
    delay.remove();

    assertThat(snapshot.awaitResult()).contains(Map.of(KEY, createValue(2, "ada")));
  }

  /** The client knows one shard, which holds neither end of the fork's shard nor the key. */
  @Test
  void clientWithRouteInsideShardOfForkGetsNoAnswer() {
    SimulatedClient informedClient = commitAndRollBackTwoOwners(30);
    long keyPosition = Keys.computePosition(ByteString.copyFromUtf8(KEY));
    ShardRoute interior =
        Iterables.find(
            informedClient.getSession().getRouteCache().getRoutes(),
            route ->
                LongStream.of(0, keyPosition, Shards.POSITION_LIMIT - 1)
                    .noneMatch(position -> Shards.containsPosition(route.getShard(), position)));
    SimulatedClient client = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, client));
    startFork(/* handoffCount= */ 1);

    client.getSession().getRouteCache().addRoute(interior.wire());

    assertUnreadable(client);
  }

  /** The fork answers while the client knows no better, and its replies arrive afterwards. */
  @Test
  void delayedRepliesOfEarlierEpochDoNotCount() {
    SimulatedClient informedClient = commitAndRollBackTwoOwners();
    SimulatedClient client = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, client));
    startFork(/* handoffCount= */ 1);
    client.readSnapshot(List.of(KEY));
    MessageRule delay = holdMessages(READ_REPLY.and(matchRecipients(client)));
    var snapshot = client.startSnapshot(List.of(KEY));
    awaitMatches(delay, 2);

    informedClient
        .getSession()
        .getRouteCache()
        .getRoutes()
        .forEach(route -> client.getSession().getRouteCache().addRoute(route.wire()));
    delay.release();

    assertThat(snapshot.awaitResult()).isEmpty();
    // A read that had counted the replies would be repeated because of their origin.
    assertThat(client.getCounters().getCounts()).doesNotContainKey("read_retries");
  }

  @Test
  void founderRestoredToImageBeforeFirstStartWaitsForProbe() {
    cluster = new SimulatedCluster(createSingleNodeSettings());
    nodeA = cluster.addNode();
    DiskImage image = createFounderImage();
    cluster.addNodes(4);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "ada"));
    cluster.setBootstrapNodes(List.of(nodeA));
    long resumptionCount = getCount(nodeA, "roles_resumed");

    nodeA.rollBackDisk(image);
    MessageRule delay = holdMessages(Messages.FROM_NODE.and(matchRecipients(nodeA)));
    nodeA.start();
    Call call =
        startCommit(
            cluster.addClient(),
            TransactionRequest.newBuilder().expect(KEY, 0).put(KEY, "bob").build());
    runSeconds(1);
    delay.remove();

    assertRefused(call, RefusalReason.CONFLICT);
    assertThat(getCount(nodeA, "roles_resumed")).isLessThanOrEqualTo(resumptionCount);
    cluster.waitUntilSettled();
    verifyRecord(1, "ada");
  }

  @Test
  void founderThatKnowsNextEpochDoesNotResume() {
    long imageEpoch = commitAndRollBackFounder();
    SimulatedNode nonOwner = cluster.addNode();
    runSeconds(10);
    assertThat(getRoute().getEpoch()).isEqualTo(imageEpoch + 1);
    cluster.setBootstrapNodes(List.of(nonOwner));
    addClient();
    cluster.isolatePeers(List.of(nodeB, nodeC));
    nodeA.start();

    assertSuspendedForSeconds(imageEpoch, 40);

    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "ada");
  }

  /** No probe arrives, and the route that the lookup finds contains neither end of the shard. */
  @Test
  void founderThatFindsRouteInsideItsShardDoesNotResume() {
    cluster = SimulatedCluster.startNodes(1, createSingleNodeSettings());
    nodeA = cluster.getNodes().get(0);
    writeRecords(Map.of(KEY, "10"));
    long imageEpoch = getRoute().getEpoch();
    DiskImage image = nodeA.captureDisk();
    nodeB = cluster.addNode();
    cluster.addNodes(40);
    cluster.waitUntilSettled();
    cluster.setBootstrapNodes(List.of(nodeB));
    nodeA.rollBackDisk(image);
    dropMessages(matchRecipients(nodeA).and(matchKind(Message.BodyCase.EPOCH_PROBE)));
    runSeconds(30);
    dropMessages(ELECTION);
    long resumptionCount = NodeState.getCount(nodeA, "roles_resumed");
    nodeA.start();

    assertSuspendedForSeconds(imageEpoch, 1);
    runSeconds(5);

    assertThat(NodeState.getCount(nodeA, "roles_resumed")).isEqualTo(resumptionCount);
  }

  @Test
  void founderDoesNotResumeWhileClientReportsNextEpoch() {
    long imageEpoch = commitAndRollBackFounder();
    cluster.setBootstrapNodes(List.of(nodeB));
    SimulatedClient client = addClient();
    cluster.isolatePeers(List.of(nodeB, nodeC));
    client.startSnapshot(List.of(KEY));
    // Only a route request reports the epoch, and the client draws its recipients at random.
    awaitMessage(
        matchKind(Message.BodyCase.ROUTE_REQUEST)
            .and(matchSenders(client))
            .and(matchRecipients(nodeA)));
    nodeA.start();

    assertSuspendedForSeconds(imageEpoch, 20);
  }

  /** The owners know only the route of the next epoch, and their majority has accepted it. */
  @Test
  void resumesToChooseKnownSuccessorAgainAndServesNothingMeanwhile() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(matchKind(Message.BodyCase.HANDOFF).or(Messages.FINAL_MERGE));
    nodeC.restart();
    waitUntil(
        () ->
            getPhase(nodeA, epoch) == RolePhase.ROLE_SEALED
                || getPhase(nodeB, epoch) == RolePhase.ROLE_SEALED);
    SimulatedNode proposer = getPhase(nodeA, epoch) == RolePhase.ROLE_SEALED ? nodeA : nodeB;
    SimulatedNode acceptor = proposer.equals(nodeA) ? nodeB : nodeA;
    dropMessages(ELECTION);
    dropMessages(Messages.DELTA_REPLY.and(matchSenders(proposer)));
    acceptor.restart();
    runSeconds(8);
    proposer.crash();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, acceptor, nodeC);
    List<Envelope> replies = watchMessages(READ_REPLY);

    assertUnreadable(client);

    assertThat(replies).isEmpty();
    removeNetworkFaults();
    waitUntil(() -> getRoute().getEpoch() > epoch && cluster.getOwners(KEY).size() == 2);
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 300})
  void forkWithManyResumptionsRetires(int resumptionCount) {
    SimulatedClient client = commitAndRollBackTwoOwners();
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    startFork(resumptionCount);
    for (int commitCount = 0; commitCount < 3; commitCount++) {
      assertCommitted(startCommit(forkClient, createBlindPut("fork")));
    }

    removeNetworkFaults();
    runSeconds(60);
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY))
        .allMatch(owner -> getStoredRecord(owner, KEY).getVersion() == 2);
    assertThat(client.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void forkSetsItsCommitsAside(int forkHandoffCount) {
    commitAndRollBackTwoOwners();
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    startFork(forkHandoffCount);
    assertCommitted(
        startCommit(
            forkClient,
            TransactionRequest.newBuilder()
                .expect(KEY, 1)
                .put(KEY, "bob")
                .put("payment", "paid")
                .build()));

    removeNetworkFaults();
    runSeconds(60);
    cluster.waitUntilSettled();

    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      assertThat(node.getArchivedRecords())
          .extracting(
              record -> record.getKey().toStringUtf8() + "=" + record.getValue().toStringUtf8())
          .contains(KEY + "=bob", "payment=paid");
    }
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }

  /** The restored nodes and the new client see what they would after a power cut. */
  @Test
  @ExpectedToFail(value = "fork-deletes-commits", withExceptions = KnownBugError.class)
  void forkAcknowledgesNoRivalToNewClient() {
    commitAndRollBackTwoOwners();
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    startFork(/* handoffCount= */ 1);

    KnownBugError.throwIf(
        startCommit(forkClient, createCheckedPut("bob")).awaitResult().isCommitted());
  }

  private static ClusterSettings createSingleNodeSettings() {
    return createSettings()
        .withGenesis(genesis -> genesis.setSingleNode(true))
        .withoutInvariantChecks();
  }

  /** Returns the disk of A, which has just been added, as it was before its first start. */
  private DiskImage createFounderImage() {
    NodeStore store = new NodeStore(nodeA.getStorage(), () -> 0);
    ByteString key = NodeStore.createMetadataKey("lineage");
    store.putMessage(
        key, store.getMessage(key, Lineage.parser()).toBuilder().removeStarts(1).build());
    store.sync(() -> {});
    DiskImage image = nodeA.getStorage().captureSyncedImage();
    nodeA.rollBackDisk(image);
    nodeA.start();
    return image;
  }

  private void assertSuspendedForSeconds(long epoch, int seconds) {
    for (int second = 0; second < seconds; second++) {
      runSeconds(1);
      assertThat(getPhase(nodeA, epoch)).isEqualTo(RolePhase.ROLE_SUSPENDED);
    }
  }

  /** Commits "ada" at version 2 in the epoch after that of A's image, and returns the latter. */
  private long commitAndRollBackFounder() {
    cluster = SimulatedCluster.startNodes(1, createSingleNodeSettings());
    nodeA = cluster.getNodes().get(0);
    writeRecords(Map.of(KEY, "10"));
    long imageEpoch = getRoute().getEpoch();
    DiskImage image = nodeA.captureDisk();
    nodeB = cluster.addNode();
    nodeC = cluster.addNode();
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("ada")));
    assertThat(getRoute().getEpoch()).isEqualTo(imageEpoch + 1);
    nodeA.rollBackDisk(image);
    dropMessages(ELECTION.and(matchSenders(nodeA).negate()));
    return imageEpoch;
  }
}
