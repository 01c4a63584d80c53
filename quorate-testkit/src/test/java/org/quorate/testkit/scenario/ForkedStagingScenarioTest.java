package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedNode;

/** A node has staged a copy from a fork, and has no role there (R7). */
class ForkedStagingScenarioTest extends ForkScenario {
  @Test
  void restartedNodeBringsNoStagedRowIntoChosenChain() {
    informedClient = commitAndRollBackTwoOwners();
    List<SimulatedNode> network = cluster.getRunningNodes();
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    forkClient = cluster.addClient();
    SimulatedNode spare = cluster.addNode();
    spare.crash();
    partition = cluster.isolatePeers(List.of(nodeA, nodeB, spare, forkClient));
    startFork(/* handoffCount= */ 1);
    for (int commitCount = 0; commitCount < 3; commitCount++) {
      assertCommitted(startCommit(forkClient, createBlindPut("fork")));
    }
    dropMessages(Messages.matchMessage(Message::hasStageReply).and(Messages.matchSenders(spare)));
    spare.start();
    waitUntil(() -> NodeState.getStoredRecord(spare, KEY).getVersion() == 4);
    runSeconds(1);
    List.of(nodeA, nodeB, spare).forEach(SimulatedNode::crash);
    removeNetworkFaults();

    cluster.setBootstrapNodes(network);
    spare.start();
    cluster.addNode();
    waitUntil(() -> cluster.getOwners(KEY).contains(spare));
    runSeconds(60);

    assertThat(informedClient.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }
}
