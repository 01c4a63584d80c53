package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.replica.DrainMode;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedNode;

/** A shard gives up owners only with an operator's consent, or if they take no write. */
class FaultToleranceScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void leavingOwnerStaysUntilItIsReplaced(int ownerCount) {
    startCluster(ownerCount);

    nodeA.startDrain(DrainMode.LEAVE);
    runSeconds(200);
    assertThat(cluster.getOwners(KEY)).hasSize(ownerCount).contains(nodeA);

    cluster.addNode();
    waitUntil(() -> !nodeA.isRunning());
    assertThat(getRoute().getOwnersCount()).isEqualTo(ownerCount);
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leavingOwnerOutlastsShrinkForOutage(int crashCount) {
    startCluster(5);
    List<SimulatedNode> crashed = List.of(nodeB, nodeC).subList(0, crashCount);
    nodeA.startDrain(DrainMode.LEAVE);

    crashed.forEach(SimulatedNode::crash);
    runSeconds(150);
    assertThat(getRoute().getOwnersCount()).isEqualTo(3);
    for (SimulatedNode node : crashed) {
      node.start();
      runSeconds(60);
    }
    assertThat(cluster.getOwners(KEY)).hasSize(5);

    cluster.addNode();
    waitUntil(() -> !nodeA.isRunning());
    assertThat(getRoute().getOwnersCount()).isEqualTo(5);
  }

  @Test
  void leavingOwnerStaysUntilItsSubstituteHasOldOutcomes() {
    startCluster(7);
    installOldOutcomes(10_000);

    nodeA.startDrain(DrainMode.LEAVE);
    SimulatedNode substitute = cluster.addNode();
    waitUntil(() -> !nodeA.isRunning());

    assertThat(substitute.getStatus().getRolesList())
        .isNotEmpty()
        .noneMatch(StatusReply.Role::getLacksOutcomes);
  }

  @Test
  void revivesShardFromOwnerThatShrinkHasDropped() {
    SimulatedNode dropped = shrinkToOneOwner();

    cluster.getOwners(KEY).forEach(SimulatedNode::wipeDisk);
    cluster.setBootstrapNodes(List.of(dropped));
    runSeconds(30);
    recoverShards();

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  @Test
  void droppedOwnerDeletesItsRowsOnceShardHasGrown() {
    SimulatedNode dropped = shrinkToOneOwner();
    dropMessages(
        Messages.matchRecipients(dropped).and(envelope -> envelope.message().hasStageRequest()));

    cluster.addNodes(2);
    runSeconds(180);

    assertThat(cluster.getOwners(KEY)).hasSize(3).doesNotContain(dropped);
    assertThat(getStoredRecord(dropped, KEY).getVersion()).isZero();
    assertThat(dropped.getArchivedRecords()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 4, 3", "2, 5, 3", "3, 2, 3", "5, 2, 5"})
  void ownersAboveDiskLimitGiveUpTheirVotes(
      int largeCount, int smallCount, int expectedOwnerCount) {
    startCluster(largeCount + smallCount);
    List<SimulatedNode> large = cluster.getNodes().subList(0, largeCount);

    cluster.getNodes().stream()
        .skip(largeCount)
        .forEach(node -> node.getStorage().setDiskLimitBytes(1));
    runSeconds(30);

    assertThat(cluster.getOwners(KEY)).hasSize(expectedOwnerCount).containsAll(large);
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  /** Writes stop once a majority is full, so the others with an equal limit stay just below it. */
  @Test
  void keepsSevenCopiesIfOtherOwnersAreNearTheirLimits() {
    startCluster(7);
    writeRecords(Map.of("photo", "x".repeat(60_000)));

    for (int index = 0; index < 7; index++) {
      long usedBytes = cluster.getNodes().get(index).getStorage().getUsedBytes();
      cluster
          .getNodes()
          .get(index)
          .getStorage()
          .setDiskLimitBytes(usedBytes + (index < 4 ? -5_000 : 5_000));
    }
    runSeconds(200);

    assertThat(cluster.getOwners(KEY)).hasSize(7);
  }

  /** Returns the running node that is no owner any more, long after it was dropped. */
  private SimulatedNode shrinkToOneOwner() {
    startCluster(3);
    nodeA.startDrain(DrainMode.LEAVE_UNCONDITIONALLY);
    waitUntil(() -> !nodeA.isRunning());
    runSeconds(200);
    assertThat(nodeA.getArchivedRecords()).isEmpty();
    return Iterables.getOnlyElement(cluster.getOwners(KEY)).equals(nodeB) ? nodeC : nodeB;
  }
}
