package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** All three owners stop. C is lost, B restarts at a new address, and a fourth node joins. */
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

  /**
   * The successor names C at another address, which the wait for the predecessor has to ask too.
   */
  @Test
  void resumesWithinBoundIfAcceptedSuccessorHasMovedLostOwner() {
    startClusterWithSlowLinks();
    long epoch = getRoute().getEpoch();
    MessageRule accepts = dropAccepts();
    nodeC.changeAddress();
    nodeC.start();
    awaitMatches(accepts, 2);

    restartWithoutNodeC();
    List<Envelope> probes =
        watchMessages(
            matchMessage(message -> message.getHeartbeat().getReplyRequested())
                .and(Messages.matchRecipients(nodeC)));

    assertCommitWithinBound();
    assertThat(probes.get(0).message().getHeartbeat().getEntries(0).getRole().getEpoch())
        .isEqualTo(epoch);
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
    long startMillis = cluster.getQueue().getMillis();
    SimulatedClient client = cluster.addClient();
    cluster.pollUntil(() -> tryCommit(client), Duration.ofSeconds(1), SETTLE_BOUND.multipliedBy(2));

    assertThat(Duration.ofMillis(cluster.getQueue().getMillis() - startMillis))
        .as("the simulated time until the first commit")
        .isLessThanOrEqualTo(SETTLE_BOUND);
    verifyRecord(2, "11");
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
