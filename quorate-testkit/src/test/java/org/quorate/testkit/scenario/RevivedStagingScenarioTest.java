package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** A node has staged a copy from a revival, whose only owner is then lost for good (R7). */
class RevivedStagingScenarioTest extends Scenario {
  @Test
  void restartedNodeBringsNoStagedRowIntoEarlierGeneration() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeB.crash();
    nodeC.crash();
    runSeconds(15);
    recoverShards();
    writeRecords(Map.of(KEY, "abandoned"));
    dropMessages(Messages.matchMessage(Message::hasStageReply));
    cluster.addNode();
    SimulatedNode spare = cluster.addNode();

    verifyJoinKeepsCommits(spare, List.of(nodeB, nodeC), /* startsWithOwners= */ false);
  }

  /** With slow clocks, the resumption of the lost owners is no conflict with the revival. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, -10", "true, -10"})
  void fencedSurvivorBringsNoStagedRowIntoEarlierGeneration(
      boolean startsWithOwners, int clockOffsetMinutes) {
    startCluster(5, createSettings().withoutInvariantChecks());
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    List<SimulatedNode> survivors = owners.subList(0, 2);
    List<SimulatedNode> lostOwners = owners.subList(2, 5);
    cluster.setBootstrapNodes(survivors);
    lostOwners.forEach(SimulatedNode::crash);
    runSeconds(15);
    recoverShards();
    writeRecords(Map.of(KEY, "abandoned"));
    SimulatedNode spare = Iterables.find(survivors, node -> !cluster.getOwners(KEY).contains(node));
    dropMessages(Messages.matchMessage(Message::hasStageReply));
    cluster.addNode();
    lostOwners.forEach(node -> node.setClockOffset(Duration.ofMinutes(clockOffsetMinutes)));

    verifyJoinKeepsCommits(spare, lostOwners, startsWithOwners);
  }

  private void verifyJoinKeepsCommits(
      SimulatedNode spare, List<SimulatedNode> lostOwners, boolean startsWithOwners) {
    waitUntil(() -> NodeState.getStoredRecord(spare, KEY).getVersion() > 1);
    runSeconds(1);
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    cluster.getClients().forEach(SimulatedClient::crash);
    removeNetworkFaults();
    cluster.setBootstrapNodes(lostOwners);
    lostOwners.forEach(SimulatedNode::start);
    if (startsWithOwners) {
      spare.start();
    }
    // The spare node makes the number of nodes odd, so it becomes an owner.
    cluster.addNodes(lostOwners.size() % 2);
    runSeconds(60);
    assertCommitted(startCommit(createBlindPut("later")));

    if (!startsWithOwners) {
      spare.start();
    }
    waitUntil(() -> cluster.getOwners(KEY).contains(spare));
    runSeconds(60);

    assertThat(NodeState.getStoredRecord(spare, KEY).getVersion()).isEqualTo(2);
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "later"));
  }
}
