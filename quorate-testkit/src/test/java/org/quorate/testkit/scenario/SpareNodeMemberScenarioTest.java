package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** A member's invite names only a node that owns no shard and has just restarted. */
class SpareNodeMemberScenarioTest extends Scenario {
  private static final Principal MEMBER =
      new Principal(
          Principal.Kind.MEMBER,
          "holder",
          List.of(Permission.parse("read:*")),
          SimulatedHost.START_EPOCH_MILLIS,
          Long.MAX_VALUE,
          /* secretNumber= */ 0);

  /** Only a route tells the node that two clocks are a majority. */
  @Test
  void servesMemberInNetworkOfTwoNodes() {
    cluster = SimulatedCluster.startNodes(2, createSettings());
    writeRecords(Map.of(KEY, "10"));
    SimulatedNode owner = Iterables.getOnlyElement(cluster.getOwners(KEY));
    SimulatedNode spare = Iterables.find(cluster.getNodes(), node -> !node.equals(owner));
    spare.restart();
    runSeconds(10);
    cluster.setBootstrapNodes(List.of(spare));

    SimulatedClient member = cluster.addClient(MEMBER);

    assertThat(member.startSnapshot(List.of(KEY)).awaitResult())
        .contains(Map.of(KEY, createValue(1, "10")));
  }
}
