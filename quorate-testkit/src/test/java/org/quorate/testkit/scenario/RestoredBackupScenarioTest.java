package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** What a restore of the nodes' files keeps, and whom the restored network serves. */
class RestoredBackupScenarioTest extends ShardedScenario {
  @Test
  @ExpectedToFail(value = "live-backup-half-applies", withExceptions = KnownBugError.class)
  void adoptionOfCopiesFromDifferentTimesKeepsTransferWhole() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> earlyImages = Maps.toMap(keyOwners, SimulatedNode::captureDisk);
    assertCommitted(startTransfer(addClient()));
    runSeconds(5);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getClients().forEach(SimulatedClient::crash);

    earlyImages.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(60);

    Map<String, String> values = cluster.readRecords(List.of(KEY, otherKey));
    KnownBugError.throwIf(values.equals(Map.of(KEY, "10", otherKey, "13")));
    assertThat(values).isIn(Map.of(KEY, "10", otherKey, "10"), Map.of(KEY, "7", otherKey, "13"));
  }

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
