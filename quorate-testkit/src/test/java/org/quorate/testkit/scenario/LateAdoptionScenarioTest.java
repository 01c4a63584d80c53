package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.params.IntRangeSource;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** A backup is adopted and commits. Adopted nodes from after that backup then start. */
class LateAdoptionScenarioTest extends ConflictScenario {
  private static final List<String> KEYS =
      IntStream.range(0, 32).mapToObj(index -> index == 0 ? KEY : "key-" + index).toList();

  /** What the original network did after it had replaced the nodes of the backup. */
  enum LaterEvent {
    HANDOFF,
    RESUMPTION,
    SPLIT,
    REVIVAL,
    ADOPTION
  }

  private List<SimulatedNode> restoredNodes;
  private List<SimulatedNode> lateNodes;

  @ParameterizedTest
  @EnumSource(names = {"HANDOFF", "RESUMPTION", "SPLIT"})
  void lateNodesSetTheirRecordsAside(LaterEvent event) {
    adoptBackupAndCommit(3, List.of(event));

    lateNodes.forEach(SimulatedNode::start);
    runSeconds(90);

    assertOneChainServes("adopted");
    assertValues("adopted");
    assertThat(listArchivedValues(cluster.getNodes()))
        .contains("abandoned")
        .doesNotContain("adopted");
  }

  @Test
  void secondAdoptionWithLateNodesKeepsCommitsOfFirst() {
    adoptBackupAndCommit(3, List.of());
    restoredNodes.forEach(SimulatedNode::adoptStore);

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(90);

    assertValues("adopted");
  }

  @ParameterizedTest
  @CsvSource({
    "HANDOFF,false",
    "HANDOFF,true",
    "RESUMPTION,false",
    "SPLIT,false",
    "SPLIT,true",
    "REVIVAL,false",
    "REVIVAL,true"
  })
  void lateQuorumThatHasCommittedConflicts(LaterEvent event, boolean keepsLateChain) {
    adoptBackupAndCommit(3, List.of(event));
    restoredNodes.forEach(SimulatedNode::crash);
    startAndCommit(lateNodes, "late");

    restoredNodes.forEach(SimulatedNode::start);
    runSeconds(90);

    verifyOperatorChooses(
        keepsLateChain ? lateNodes : restoredNodes, keepsLateChain ? "late" : "adopted");
  }

  /** The routes do not show whether that event preceded the adoption of the backup. */
  @ParameterizedTest
  @EnumSource(names = {"REVIVAL", "ADOPTION"})
  void lateNodeWithOwnRecoveryConflicts(LaterEvent event) {
    adoptBackupAndCommit(3, List.of(event));

    lateNodes.get(0).start();
    runSeconds(90);

    verifyOperatorChooses(restoredNodes, "adopted");
  }

  @Test
  void lateNodeWithDroppedAdoptionConflicts() {
    adoptBackupAndCommit(
        3,
        () -> {
          runEvent(LaterEvent.ADOPTION);
          fillResumptionList();
        });

    lateNodes.get(0).start();
    runSeconds(30);

    assertThat(listArchivedValues(cluster.getNodes())).doesNotContain("adopted");
    verifyOperatorChooses(restoredNodes, "adopted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivalOfAdoptedChainReplacesItsLostOwners(boolean hasDroppedAdoption) {
    adoptBackupAndCommit(3, List.of());
    if (hasDroppedAdoption) {
      fillResumptionList();
    }
    List<SimulatedNode> lostOwners = List.of(nodeB, nodeC);
    lostOwners.forEach(SimulatedNode::crash);
    runSeconds(30);
    recoverShards();
    writeRecords(Map.of(KEY, "revived"));

    lostOwners.forEach(SimulatedNode::start);
    lateNodes.forEach(SimulatedNode::start);
    runSeconds(90);

    assertOneChainServes("revived");
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 8)
  void keepsCommitsAfterRandomHistory(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<LaterEvent> events = new ArrayList<>(List.of(LaterEvent.values()));
    Collections.shuffle(events, random);
    adoptBackupAndCommit(random.nextBoolean() ? 3 : 5, events.subList(0, random.nextInt(4)));
    Collections.shuffle(lateNodes, random);

    for (SimulatedNode node : lateNodes) {
      node.start();
      if (random.nextInt(3) == 0) {
        restoredNodes.get(random.nextInt(restoredNodes.size())).restart();
      }
      runSeconds(random.nextInt(6));
    }
    runSeconds(90);
    assertThat(listArchivedValues(cluster.getNodes())).doesNotContain("adopted");
    keepBranchesOf(restoredNodes);

    assertValues("adopted");
  }

  private void adoptBackupAndCommit(int nodeCount, List<LaterEvent> events) {
    adoptBackupAndCommit(nodeCount, () -> events.forEach(this::runEvent));
  }

  private void adoptBackupAndCommit(int nodeCount, Runnable runLaterEvents) {
    startCluster(nodeCount, createSettings().withoutInvariantChecks());
    restoredNodes = cluster.getOwners(KEY);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(restoredNodes, SimulatedNode::captureDisk);
    replaceAllNodes();
    cluster.setBootstrapNodes(cluster.getRunningNodes());
    runLaterEvents.run();
    writeRecords(Maps.toMap(KEYS, key -> "abandoned"));
    lateNodes = new ArrayList<>(cluster.getRunningNodes());
    images.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    startAndCommit(restoredNodes, "adopted");
  }

  private void runEvent(LaterEvent event) {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    switch (event) {
      case HANDOFF -> restartThroughHandoff(cluster.getOwners(KEY).get(0));
      case RESUMPTION -> nodes.forEach(SimulatedNode::restart);
      case SPLIT -> {
        cluster.addNodes(7);
        cluster.waitUntilSettled();
        assertThat(getRoute().getShard()).isNotEqualTo(Shards.ROOT);
      }
      case REVIVAL -> {
        nodes.forEach(node -> node.restoreFiles(node.captureDisk()));
        nodes.forEach(SimulatedNode::start);
        runSeconds(30);
        recoverShards();
      }
      case ADOPTION -> {
        nodes.forEach(SimulatedNode::adoptStore);
        nodes.forEach(SimulatedNode::start);
      }
    }
    runSeconds(60);
  }

  /** Makes the route drop all of its present resumptions. */
  private void fillResumptionList() {
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    StoredResumptions.addResumptions(
        owners, getConfiguration(Keys.encodeKey(KEY)), Branches.MAX_RESUMPTION_COUNT);
    owners.forEach(SimulatedNode::start);
    runSeconds(60);
  }

  private void startAndCommit(List<SimulatedNode> nodes, String value) {
    cluster.setBootstrapNodes(nodes);
    nodes.forEach(SimulatedNode::start);
    runSeconds(60);
    writeRecords(Maps.toMap(KEYS, key -> value));
  }

  private void verifyOperatorChooses(List<SimulatedNode> keptNodes, String expectedValue) {
    assertThat(cluster.getRunningNodes()).noneMatch(ConflictScenario::isServing);
    assertThat(listArchivedValues(cluster.getNodes())).doesNotContain("adopted", "late");
    keepBranchesOf(keptNodes);
    assertOneChainServes(expectedValue);
    assertValues(expectedValue);
  }

  private void assertValues(String expectedValue) {
    assertThat(cluster.readRecords(KEYS)).isEqualTo(Maps.toMap(KEYS, key -> expectedValue));
  }
}
