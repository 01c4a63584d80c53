package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.Lineage;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** An earlier release adopted three copies, and resumed A and B without the later copy of C. */
class UpgradedAdoptionScenarioTest extends Scenario {
  private static final String NEW_VALUE = "after the adoption";

  @BeforeEach
  void commitWithoutLatestCopy() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> restored = List.of(nodeA, nodeB);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(restored, SimulatedNode::captureDisk);
    List.of("9", "8", "7").forEach(value -> writeRecords(Map.of(KEY, value)));
    runSeconds(1);
    images.forEach(SimulatedNode::rollBackDisk);
    adoptAsEarlierRelease(nodeC);
    restored.forEach(SimulatedNode::start);
    runSeconds(60);
    writeRecords(Map.of(KEY, NEW_VALUE));
  }

  @Test
  void laterCopyJoinsRunningOwnersWithoutItsRecords() {
    nodeC.start();

    verifyCommitSurvives();
  }

  @Test
  void laterCopyStartsWithOtherOwnersWithoutItsRecords() {
    cluster.getNodes().forEach(SimulatedNode::restart);

    verifyCommitSurvives();
  }

  @Test
  void laterCopyIsAdoptedAgainWithoutItsRecords() {
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);

    verifyCommitSurvives();
  }

  @Test
  void unfinishedAdoptionWaitsUntilItIsRepeated() {
    adoptAsEarlierRelease(nodeA);
    adoptAsEarlierRelease(nodeB);
    nodeA.start();
    nodeB.start();
    runSeconds(60);
    assertUnreadable(cluster.addClient());
    assertThat(nodeA.getStatus().getWarningsList())
        .anyMatch(text -> text.contains("recover --data-directory"));

    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);

    verifyCommitSurvives();
  }

  private void verifyCommitSurvives() {
    runSeconds(120);
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY)).contains(nodeC);
    nodeA.crash();
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(2, NEW_VALUE));
    assertThat(nodeC.getArchivedRecords())
        .extracting(record -> record.getValue().toStringUtf8())
        .contains("7");
  }

  private static void adoptAsEarlierRelease(SimulatedNode node) {
    NodeStore store = new NodeStore(node.getStorage(), () -> 0);
    ByteString key = NodeStore.createMetadataKey("lineage");
    Lineage stored = store.getMessage(key, Lineage.parser());
    Lineage.Builder adopted = stored.toBuilder().clearStarts();
    stored
        .getStartsList()
        .forEach(start -> adopted.addStarts(start.toBuilder().setAdoptedBeforeUpgrade(true)));
    store.putMessage(key, adopted.build());
    store.sync(() -> {});
    node.rollBackDisk(node.getStorage().captureSyncedImage());
  }
}
