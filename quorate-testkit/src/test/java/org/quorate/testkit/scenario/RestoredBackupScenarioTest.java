package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.disk.DiskImage;

/** What a restore of the nodes' files keeps, and whom the restored network serves. */
class RestoredBackupScenarioTest extends ShardedScenario {
  /** A command with a state directory starts each time with the routes that this client has. */
  @Test
  void firstReadAfterSecondRestoreLeavesCachedRoute() {
    startCluster(3, createSettings().withoutInvariantChecks());
    DiskImage backup = nodeA.captureDisk();
    nodeB.crash();
    nodeC.crash();
    cluster.setBootstrapNodes(List.of(nodeA));
    reviveFromBackup(backup);
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY));

    reviveFromBackup(backup);

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(client.startSnapshot(List.of(KEY)).awaitResult()).isPresent();
  }

  private void reviveFromBackup(DiskImage backup) {
    nodeA.restoreFiles(backup);
    nodeA.start();
    runSeconds(15);
    recoverShards();
  }
}
