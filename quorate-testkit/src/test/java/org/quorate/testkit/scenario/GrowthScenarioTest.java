package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.testkit.simulation.SimulatedNode;

/** A shard that has shrunk regains its owners when they return. */
class GrowthScenarioTest extends Scenario {
  private static final long ELIGIBILITY_SECONDS =
      Invite.DEFAULT_GENESIS.getEligibilityMillis() / 1_000;

  @Test
  void growsAlthoughRestartedOwnerAndReturningNodesAreMajority() {
    startLongRunningCluster(5);
    restartThroughHandoff(nodeA);
    List<SimulatedNode> victims = List.of(nodeB, nodeC);
    victims.forEach(SimulatedNode::crash);
    awaitOwnerCount(3);

    victims.forEach(SimulatedNode::start);
    runSeconds(ELIGIBILITY_SECONDS);

    awaitOwnerCount(5);
    cluster.getOwners(KEY).stream()
        .filter(owner -> !victims.contains(owner))
        .limit(2)
        .forEach(SimulatedNode::crash);
    verifyRecord(1, "10");
  }

  @Test
  void growsAlthoughReturningNodesAreMajority() {
    startLongRunningCluster(7);
    List<SimulatedNode> victims = cluster.getNodes().subList(3, 7);
    victims.subList(0, 2).forEach(SimulatedNode::crash);
    awaitOwnerCount(5);
    victims.subList(2, 4).forEach(SimulatedNode::crash);
    awaitOwnerCount(3);

    victims.forEach(SimulatedNode::start);
    runSeconds(ELIGIBILITY_SECONDS);

    awaitOwnerCount(7);
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void growsWithoutBackoffAfterRepeatedPartitions(int nodeCount) {
    startLongRunningCluster(nodeCount);

    for (int index = 0; index < 4; index++) {
      cluster.isolatePeers(List.of(nodeB, nodeC));
      awaitOwnerCount(nodeCount - 2);
      removeNetworkFaults();
      runSeconds(ELIGIBILITY_SECONDS);

      awaitOwnerCount(nodeCount);
      runSeconds(10);
    }

    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void keepsBackoffIfShardHasAllItsOwners(int nodeCount) {
    startLongRunningCluster(nodeCount);
    cluster.isolatePeers(List.of(nodeB));
    waitUntil(() -> !cluster.getOwners(KEY).contains(nodeB));
    removeNetworkFaults();

    runSeconds(ELIGIBILITY_SECONDS);
    assertThat(nodeB.getStatus().getNode().getEligible()).isFalse();

    runSeconds(ELIGIBILITY_SECONDS);
    assertThat(nodeB.getStatus().getNode().getEligible()).isTrue();
    verifyRecord(1, "10");
  }

  private void startLongRunningCluster(int nodeCount) {
    startCluster(
        nodeCount, createSettings().withGenesis(unused -> Invite.DEFAULT_GENESIS.toBuilder()));
    runSeconds(600);
  }

  private void awaitOwnerCount(int ownerCount) {
    waitUntil(
        () ->
            getRoute().getOwnersCount() == ownerCount
                && cluster.getOwners(KEY).size() == ownerCount);
  }
}
