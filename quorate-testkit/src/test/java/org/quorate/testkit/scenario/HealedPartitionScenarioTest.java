package org.quorate.testkit.scenario;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.simulation.SimulatedNode;

/** Owners restart at new addresses on both sides of a partition, which then heals. */
class HealedPartitionScenarioTest extends Scenario {
  /** Each owner has a peer on its side, so its routing table is not empty. C is lost. */
  @Test
  void resumesWithinBoundAfterHeal() {
    startCluster(3);
    nodeC.crash();
    nodeA.changeAddress();
    nodeB.changeAddress();
    SimulatedNode peerOfA = cluster.addNode();
    SimulatedNode peerOfB = cluster.addNode();
    List.of(peerOfA, peerOfB).forEach(SimulatedNode::crash);
    cluster.isolatePeers(List.of(nodeA, peerOfA));
    List.of(nodeA, nodeB, peerOfA, peerOfB).forEach(SimulatedNode::start);
    runSeconds(5);

    removeNetworkFaults();

    waitUntil(() -> cluster.getShardMap().isFullyReplicated(3));
    verifyRecord(1, "10");
  }
}
