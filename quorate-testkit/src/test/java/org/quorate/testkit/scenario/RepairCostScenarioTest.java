package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.node.replica.DrainMode;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** Events that must not copy a shard. */
class RepairCostScenarioTest extends Scenario {
  @BeforeEach
  void startClusterWithRecords() {
    startCluster(9, createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(30_000)));
    writeRecords(
        Maps.toMap(
            IntStream.range(0, 60).mapToObj(index -> "item/" + index).toList(),
            key -> "v".repeat(1_000)));
  }

  @Test
  void quitOfTwoSecondsCopiesNothing() {
    long copiedCount = countCopiedRecords();

    quitNode(nodeA);
    runSeconds(2);
    nodeA.start();
    runSeconds(120);

    assertThat(cluster.getOwners(KEY)).hasSize(7).contains(nodeA);
    assertThat(countCopiedRecords()).isEqualTo(copiedCount);
  }

  @Test
  void nodeKeepsItsCopyAcrossQuitWithHandoff() {
    long copiedCount = getCount(nodeA, "records_copied");

    nodeA.startDrain(DrainMode.QUIT);
    nodeB.startDrain(DrainMode.QUIT);
    waitUntil(() -> !nodeA.isRunning() && !nodeB.isRunning());
    nodeA.start();
    nodeB.start();
    runSeconds(120);

    assertThat(cluster.getOwners(KEY)).contains(nodeA, nodeB);
    assertThat(getCount(nodeA, "records_copied")).isEqualTo(copiedCount);
  }

  @Test
  void keepsOwnerThatReturnsDuringCopyToItsSubstitute() {
    long epoch = getRoute().getEpoch();
    MessageRule pages = holdMessages(Messages.RANGE_REPLY);
    nodeA.pause();
    awaitMessage(Messages.matchMessage(message -> message.hasStageRequest()));

    nodeA.resume();
    runSeconds(4);
    pages.release();
    runSeconds(120);

    assertThat(getRoute().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void replacesQuittingOwnerThatStaysAway() {
    quitNode(nodeA);

    waitUntil(() -> cluster.getOwners(KEY).size() == 7);
    verifyRecord(1, "10");
  }

  @Test
  void nodeDownloadsNoShardAboveItsDiskLimit() {
    SimulatedNode smallNode = cluster.addNode();
    smallNode.getStorage().setDiskLimitBytes(5_000);
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::crash);
    runSeconds(700);

    assertThat(getCount(smallNode, "records_copied")).isZero();
    assertThat(getCount(smallNode, "copies_refused_for_space")).isPositive();
    verifyRecord(1, "10");
  }

  private void quitNode(SimulatedNode node) {
    node.startQuit(() -> {});
    waitUntil(() -> !node.isRunning());
  }

  private long countCopiedRecords() {
    return cluster.sumCounters().getOrDefault("records_copied", 0L);
  }
}
