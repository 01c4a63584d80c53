package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.client.status.ShardStatus;

/** A network with little data is back at its target a minute after the fault of one node. */
class SingleFaultScenarioTest extends Scenario {
  enum Fault {
    PERMANENT_CRASH,
    RESTART,
    EMPTY_STORE,
    PARTITION
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void returnsToTarget(Fault fault) {
    startDefaultCluster();

    verifyRecovery(fault);
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void returnsToTargetWithOldOutcomes(Fault fault) {
    startDefaultCluster();
    installOldOutcomes(30_000);

    verifyRecovery(fault);
  }

  private void startDefaultCluster() {
    startCluster(13, createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(30_000)));
  }

  private void verifyRecovery(Fault fault) {
    switch (fault) {
      case PERMANENT_CRASH -> nodeA.crash();
      case RESTART -> {
        nodeA.crash();
        runSeconds(20);
        nodeA.start();
      }
      case EMPTY_STORE -> {
        nodeA.crash();
        nodeA.wipeDisk();
        nodeA.start();
      }
      case PARTITION -> {
        var partition = cluster.isolatePeers(List.of(nodeA));
        runSeconds(20);
        partition.heal();
      }
    }
    runSeconds(60);

    assertThat(cluster.addClient().getNetworkStatus().shards())
        .isNotEmpty()
        .flatExtracting(ShardStatus::waitReasons)
        .isEmpty();
    verifyRecord(1, "10");
  }
}
