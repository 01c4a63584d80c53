package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The source of a revival has the only other copy while the revived shard has one owner. */
class RevivedSourceRetentionScenarioTest extends Scenario {
  @Test
  void sourceKeepsItsCopyAcrossHandoffsOfSoleOwner() {
    startCluster(5, createSettings().withoutInvariantChecks());
    cluster.getOwners(KEY).subList(2, 5).forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    reviveShard();
    SimulatedNode owner = Iterables.getOnlyElement(cluster.getOwners(KEY));
    SimulatedNode source = owner.equals(nodeA) ? nodeB : nodeA;
    for (int count = 0; count < 2; count++) {
      long epoch = getRoute().getEpoch();
      owner.restart();
      waitUntil(() -> getRoute().getEpoch() > epoch);
      runSeconds(10);
    }
    runSeconds(120);
    assertThat(cluster.getOwners(KEY)).containsExactly(owner);

    owner.crash();

    assertThat(getStoredRecord(source, KEY).getVersion()).isEqualTo(1);
    reviveShard();
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 1, "10"));
  }

  private void reviveShard() {
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
  }
}
