package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * Unless a test says otherwise, all three owners stop. C is lost, B restarts at a new address, and
 * a fourth node joins.
 */
class InterruptedHandoffScenarioTest extends Scenario {
  @Test
  void resumesWithinBoundWithoutPendingHandoff() {
    startClusterWithSlowLinks();

    restartWithoutNodeC();

    assertCommitWithinBound();
  }

  /** The accepted successor names incarnations that have ended, so it has to resume too. */
  @Test
  void resumesWithinBoundWithAcceptedSuccessor() {
    startClusterWithSlowLinks();

    interruptHandoff();

    assertCommitWithinBound();
  }

  @Test
  void resumesWithinBoundWithAcceptedSuccessorOnSlowestLinks() {
    Duration delay = Duration.ofMillis(300);
    startCluster(3, createSettings().withLinks(LinkModel.createUniform(delay, delay)));

    interruptHandoff();

    assertCommitWithinBound();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 25_000})
  void abortsVanishedIdWithinBoundOfRestartOnSlowestLinks(long idLeadMillis) {
    Duration delay = Duration.ofMillis(300);
    startCluster(3, createSettings().withLinks(LinkModel.createUniform(delay, delay)));
    SimulatedClient client = addClient();
    NetworkClock clock = client.getSession().getContext().clock();
    clock.raiseIdFloor(clock.getMillis() + idLeadMillis);
    TransactionId id =
        startTransaction(
                client, transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}))
            .id();
    runSeconds(1);
    client.crash();

    interruptHandoff();
    cluster.runFor(SETTLE_BOUND);

    assertThat(cluster.getRunningNodes())
        .anyMatch(node -> NodeState.getStoredRecord(node, getReceiptKey(id)).getVersion() > 0);
  }

  /**
   * The successor names C at another address, which the wait for the predecessor has to ask too.
   */
  @Test
  void resumesWithinBoundIfAcceptedSuccessorHasMovedLostOwner() {
    startClusterWithSlowLinks();
    MessageRule accepts = dropAccepts();
    nodeC.changeAddress();
    nodeC.start();
    awaitMatches(accepts, 2);

    restartWithoutNodeC();

    assertCommitWithinBound();
  }

  @Test
  void waitForPredecessorAsksAddressInAcceptedSuccessor() {
    startCluster(3);
    MessageRule accepts = dropAccepts();
    nodeC.changeAddress();
    nodeC.start();
    awaitMatches(accepts, 2);
    cluster.getNodes().forEach(SimulatedNode::crash);
    runSeconds(1);
    dropMessages(
        Messages.matchSenders(nodeC)
            .and(matchMessage(message -> !message.getHeartbeat().getIsReply())));
    List<Envelope> replies =
        watchMessages(
            Messages.matchSenders(nodeC)
                .and(matchMessage(message -> message.getHeartbeat().getIsReply())));

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(2);

    assertThat(replies).isNotEmpty();
  }

  /**
   * The new owners fetch 11 pages of locks three times: to resume, to join and for the next epoch.
   */
  @Test
  void resumesWithinBoundIfGrowthWithManyLocksIsInterrupted() {
    interruptGrowthWithManyLocks(Duration.ofMillis(150));

    assertCommitWithinBound();
  }

  @Test
  void resumesWithinBoundIfGrowthWithManyLocksIsInterruptedOnSlowestLinks() {
    interruptGrowthWithManyLocks(Duration.ofMillis(300));

    assertCommitWithinBound();
  }

  /**
   * Of seven owners, one is lost and two lose their disks while they accept a successor. The last
   * one of the majority restarts, and has to resume both epochs. The first call in the next epoch
   * leaves its locks behind.
   */
  @Test
  void resumesWithinBoundIfOwnersLoseDisksDuringElection() {
    startCluster(
        7,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300))));
    List<SimulatedNode> owners = new ArrayList<>(cluster.getOwners(KEY));
    owners.remove(6).crash();
    SimulatedNode restarted = owners.remove(5);
    restarted.restart();
    cluster.addNode();
    owners.remove(
        findNode(
            awaitMessage(matchMessage(message -> message.getSuccessorRequest().hasSuccessors()))
                .sender()));
    for (SimulatedNode node : owners.subList(2, 4)) {
      node.crash();
      node.wipeDisk();
      node.start();
    }
    runSeconds(2);
    restarted.restart();
    cluster.setBootstrapNodes(owners);
    SimulatedClient orphan = cluster.addClient();
    orphan.setTimeout(SETTLE_BOUND);
    MessageRule writes = dropMessages(Messages.CHANGE.and(Messages.matchSenders(orphan)));
    long startMillis = cluster.getQueue().getMillis();
    runSeconds(8);
    startCommit(orphan, createBlindPut("0"));
    awaitMatches(writes, 1);
    orphan.crash();

    Duration orphanDelay = Duration.ofMillis(cluster.getQueue().getMillis() - startMillis);
    assertThat(measureFirstCommitDelay().plus(orphanDelay)).isLessThanOrEqualTo(SETTLE_BOUND);
  }

  private void interruptGrowthWithManyLocks(Duration minDelay) {
    cluster =
        SimulatedCluster.startNodes(
            1,
            createSettings()
                .withGenesis(genesis -> genesis.setSingleNode(true))
                .withLinks(LinkModel.createUniform(minDelay, Duration.ofMillis(300))));
    writeRecords(Map.of(KEY, "10"));
    SimulatedClient client = addClient();
    dropMessages(Messages.REGISTER_REQUEST.or(Messages.RECOVERY));
    for (int index = 0; index < 22; index++) {
      String key = "photo/" + index;
      startCommit(client, TransactionRequest.newBuilder().put(key, "v".repeat(132_000)).build());
    }
    runSeconds(5);
    client.crash();
    MessageRule accepts =
        dropMessages(matchMessage(message -> message.getSuccessorReply().getIsAccept()));
    cluster.addNodes(2);
    awaitMatches(accepts, 1);
    assertThat(cluster.countLocks()).isGreaterThanOrEqualTo(22);

    cluster.getNodes().forEach(SimulatedNode::restart);
    removeNetworkFaults();
  }

  @Test
  void acceptedSuccessorDoesNotWaitAgainForOwnerThatHasLostItsDisk() {
    startCluster(3);
    long successorEpoch = getRoute().getEpoch() + 1;
    MessageRule accepts = dropAccepts();
    nodeB.restart();
    awaitMatches(accepts, 2);
    cluster.getNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    nodeC.wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntil(
        () -> NodeState.getPhase(nodeA, successorEpoch) == RolePhase.ROLE_SUSPENDED, SETTLE_BOUND);

    // Half of the wait for a silent owner.
    runSeconds(5);

    assertThat(NodeState.getPhase(nodeA, successorEpoch)).isNotEqualTo(RolePhase.ROLE_SUSPENDED);
    verifyRecord(1, "10");
  }

  /** C answers every probe, so it never counts as failed. */
  @Test
  void resumesWithinBoundIfOwnerOfAcceptedSuccessorHasLostItsDisk() {
    startClusterWithSlowLinks();
    MessageRule accepts = dropAccepts();
    nodeB.restart();
    awaitMatches(accepts, 2);
    cluster.getNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    nodeC.wipeDisk();
    nodeB.changeAddress();
    cluster.getNodes().forEach(SimulatedNode::start);

    assertCommitWithinBound();
  }

  /** The wait for the predecessor has not asked that owner, which may contradict a rollback. */
  @Test
  void successorWaitsForItsSilentNewOwner() {
    startCluster(4);
    long successorEpoch = getRoute().getEpoch() + 1;
    MessageRule accepts = dropAccepts();
    nodeC.crash();
    awaitMatches(accepts, 1);
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    nodeA.start();
    nodeB.start();
    awaitPhase(successorEpoch, RolePhase.ROLE_SUSPENDED, nodeA, nodeB);

    runSeconds(9);

    assertThat(List.of(nodeA, nodeB))
        .allMatch(node -> NodeState.getPhase(node, successorEpoch) == RolePhase.ROLE_SUSPENDED);
    awaitPhase(successorEpoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
    verifyRecord(1, "10");
  }

  private void interruptHandoff() {
    MessageRule accepts = dropAccepts();
    nodeB.restart();
    awaitMatches(accepts, 2);
    restartWithoutNodeC();
  }

  private MessageRule dropAccepts() {
    return dropMessages(
        matchMessage(message -> message.getSuccessorReply().getIsAccept())
            .and(envelope -> !envelope.sender().equals(envelope.recipient())));
  }

  private void startClusterWithSlowLinks() {
    startCluster(
        3,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(150), Duration.ofMillis(300))));
  }

  private void restartWithoutNodeC() {
    cluster.getNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    nodeB.changeAddress();
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    nodeA.start();
    nodeB.start();
    cluster.addNode();
  }

  private void assertCommitWithinBound() {
    assertThat(measureFirstCommitDelay())
        .as("the simulated time until the first commit")
        .isLessThanOrEqualTo(SETTLE_BOUND);
  }

  /** Returns the simulated time until the first commit, and ends the scenario. */
  private Duration measureFirstCommitDelay() {
    long startMillis = cluster.getQueue().getMillis();
    SimulatedClient client = cluster.addClient();
    cluster.pollUntil(() -> tryCommit(client), Duration.ofSeconds(1), SETTLE_BOUND.multipliedBy(2));
    Duration delay = Duration.ofMillis(cluster.getQueue().getMillis() - startMillis);
    verifyRecord(2, "11");
    return delay;
  }

  private static boolean tryCommit(SimulatedClient client) {
    return client
        .startCreateTransactionId()
        .awaitResult()
        .map(id -> startCommit(client, id, createBlindPut("11")).awaitResult())
        .filter(TransactionResult.Committed.class::isInstance)
        .isPresent();
  }
}
