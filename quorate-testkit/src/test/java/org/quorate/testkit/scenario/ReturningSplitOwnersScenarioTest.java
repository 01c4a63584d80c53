package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The lost owners of a split network return after a revival. None of them is a founder. */
class ReturningSplitOwnersScenarioTest extends Scenario {
  @Test
  void lostOwnersLearnOfRevivalAfterItsOwnerHasLeft() {
    startCluster(9, createSettings().withoutInvariantChecks());
    List<SimulatedNode> owners = replaceRunningNodes(7);
    List<SimulatedNode> lostOwners = owners.subList(1, owners.size());
    lostOwners.forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(owners.subList(0, 1));
    runSeconds(15);
    recoverShards();
    writeRecords(Map.of(KEY, "revived"));
    replaceRunningNodes(3);

    cluster.getClients().forEach(SimulatedClient::crash);
    cluster.setBootstrapNodes(lostOwners);
    lostOwners.forEach(SimulatedNode::start);
    runSeconds(60);

    assertThat(addClient().readSnapshot(List.of(KEY)).get(KEY).getString()).isEqualTo("revived");
  }

  private List<SimulatedNode> replaceRunningNodes(int nodeCount) {
    List<SimulatedNode> leavingNodes = List.copyOf(cluster.getRunningNodes());
    cluster.addNodes(nodeCount);
    runSeconds(600);
    for (SimulatedNode node : leavingNodes) {
      node.drain(/* leaving= */ true);
      runSeconds(60);
      node.crash();
    }
    List<SimulatedNode> addedNodes = List.copyOf(cluster.getRunningNodes());
    cluster.setBootstrapNodes(addedNodes);
    return addedNodes;
  }
}
