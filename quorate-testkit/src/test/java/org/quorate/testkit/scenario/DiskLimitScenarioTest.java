package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Shards;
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

  @ParameterizedTest
  @CsvSource({"7, 11, 0", "7, 11, 20", "3, 11, 0"})
  void fullOwnersSplitTheirShardForNodesWithSameLimit(
      int fullCount, int newCount, int joinIntervalSeconds) {
    addNodesAndWrite(fillNodes(fullCount, "item/"), newCount, joinIntervalSeconds);
  }

  @Test
  void fullOwnersSplitPartitionsWithCommonPrefix() {
    String[] partitions =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "item/" + index + "/~/")
            .filter(
                partition ->
                    Shards.containsPosition(
                        /* shard= */ 0b100,
                        KeyLayout.PARTITIONED.computePosition(
                            ByteString.copyFromUtf8(partition + "0"))))
            .limit(4)
            .toArray(String[]::new);

    addNodesAndWrite(fillNodes(7, partitions), 11, /* joinIntervalSeconds= */ 0);
  }

  private void addNodesAndWrite(long diskLimitBytes, int newCount, int joinIntervalSeconds) {
    for (int index = 0; index < newCount; index++) {
      cluster.addNode().getStorage().setDiskLimitBytes(diskLimitBytes);
      runSeconds(joinIntervalSeconds);
    }
    runSeconds(180);

    for (int index = 0; index < 16; index++) {
      assertCommitted(
          startCommit(TransactionRequest.newBuilder().put("new/" + index, "1").build()));
    }
    verifyRecord(1, "10");
  }

  @Test
  void fullOwnersDoNotSplitWithoutOtherNode() {
    fillNodes(7, "item/");

    runSeconds(60);

    assertThat(cluster.getShardMap().getEntries()).hasSize(1);
  }

  @Test
  void fullOwnersDoNotSplitAroundOnePartition() {
    long diskLimitBytes = fillNodes(7, "item/~/");

    cluster.addNode().getStorage().setDiskLimitBytes(diskLimitBytes);
    runSeconds(60);

    assertThat(cluster.getShardMap().getEntries()).hasSize(1);
  }

  /** Starts nodes whose records exceed their disk limit, and returns that limit. */
  private long fillNodes(int nodeCount, String... keyPrefixes) {
    startCluster(nodeCount);
    for (int index = 0; index < 200; index++) {
      writeRecords(Map.of(keyPrefixes[index % keyPrefixes.length] + index, "x".repeat(2_000)));
    }
    long diskLimitBytes = 380_000;
    cluster.getNodes().forEach(node -> node.getStorage().setDiskLimitBytes(diskLimitBytes));
    runSeconds(15);
    assertRefused(startCommit(createBlindPut("11")), RefusalReason.UNAVAILABLE);
    return diskLimitBytes;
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
