package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

/** Two nodes with a disk limit join the only owner of 100 kB, whose majority they would become. */
class DiskLimitScenarioTest extends Scenario {
  @Test
  void refusesShardWhosePagesExceedDiskLimit() {
    List<SimulatedNode> newNodes = addNewNodes(/* ownerAmplification= */ 2, 150_000);

    runSeconds(60);

    assertThat(newNodes).allMatch(node -> getCount(node, "records_copied") == 0);
    verifyOwnerCountAndCommit(1);
  }

  @Test
  void appointsNoNodeWhoseUnmeasuredCopyExceedsDiskLimit() {
    List<SimulatedNode> newNodes = addNewNodes(/* ownerAmplification= */ 1, 150_000);

    measureCopiesLate(newNodes);

    assertThat(newNodes).allMatch(node -> getCount(node, "records_copied") > 0);
    verifyOwnerCountAndCommit(1);
  }

  @Test
  void appointsNodesWhoseCopiesFitDiskLimit() {
    measureCopiesLate(addNewNodes(/* ownerAmplification= */ 2, 240_000));

    verifyOwnerCountAndCommit(3);
  }

  /** Starts the network, and returns the new nodes, on whose disks the shard takes 200 kB. */
  private List<SimulatedNode> addNewNodes(int ownerAmplification, long diskLimitBytes) {
    cluster = SimulatedCluster.startNodes(1, createSettings());
    writeRecords(Map.of(KEY, "10"));
    for (int index = 0; index < 10; index++) {
      writeRecords(Map.of("item/" + index, "x".repeat(10_000)));
    }
    cluster.getNodes().get(0).getStorage().setSpaceAmplification(ownerAmplification);
    List<SimulatedNode> newNodes = cluster.addNodes(2);
    for (SimulatedNode node : newNodes) {
      node.getStorage().setSpaceAmplification(2);
      node.getStorage().setDiskLimitBytes(diskLimitBytes);
    }
    return newNodes;
  }

  private void measureCopiesLate(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.getStorage().setMeasurementDeferred(true));
    runSeconds(30);
    nodes.forEach(node -> node.getStorage().setMeasurementDeferred(false));
    runSeconds(30);
  }

  private void verifyOwnerCountAndCommit(int ownerCount) {
    assertThat(cluster.getOwners(KEY)).hasSize(ownerCount);
    assertCommitted(startCommit(cluster.addClient(), createCheckedPut("9")));
  }

  @Test
  void acceptsDelegatedDeletionButNoValueAboveDiskLimit() {
    startCluster(3);
    cluster.getNodes().forEach(node -> node.getStorage().setDiskLimitBytes(1));
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada", "write:stock/*"));

    assertRefused(startCommit(member, createBlindPut("11")), RefusalReason.UNAVAILABLE);
    assertCommitted(startCommit(member, TransactionRequest.newBuilder().delete(KEY).build()));

    verifyRecords(Map.of(KEY, new VersionedValue(2, null)));
  }
}
