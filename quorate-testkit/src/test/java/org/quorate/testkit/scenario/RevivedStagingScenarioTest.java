package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
    waitUntil(() -> NodeState.getStoredRecord(spare, KEY).getVersion() > 0);
    runSeconds(1);
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    cluster.getClients().forEach(SimulatedClient::crash);
    removeNetworkFaults();
    cluster.setBootstrapNodes(List.of(nodeB, nodeC));
    List.of(nodeB, nodeC).forEach(SimulatedNode::start);
    runSeconds(60);
    assertCommitted(startCommit(createBlindPut("later")));

    spare.start();
    waitUntil(() -> cluster.getOwners(KEY).contains(spare));
    runSeconds(60);

    assertThat(NodeState.getStoredRecord(spare, KEY).getVersion()).isEqualTo(2);
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "later"));
  }
}
