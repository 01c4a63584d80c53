package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.replica.DrainMode;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

/** Machines that run several nodes. Every wait checks that no shard has two owners on one. */
@Tag("slow")
class SiblingScenarioTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final List<List<SimulatedNode>> machines = new ArrayList<>();
  private final Map<String, String> values = new TreeMap<>();
  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"1, 4", "3, 2", "3, 8", "7, 4"})
  void givesEachNodeOfMachineAnEqualShare(int machineCount, int nodeCount) {
    startMachines(machineCount, nodeCount, /* seed= */ 1);

    Map<SimulatedNode, Double> fractions = new HashMap<>();
    for (ShardMap.Entry entry : cluster.getShardMap().getEntries()) {
      double fraction = Math.scalb(1.0, -Shards.getDepth(entry.getRoute().getShard()));
      entry.activeOwners().forEach(owner -> fractions.merge(owner, fraction, Double::sum));
    }
    assertThat(fractions.values()).hasSize(machineCount * nodeCount).containsOnly(1.0 / nodeCount);
    verifyAndRewriteRecords();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "7, 3"})
  void commitsWhileMinorityOfMachinesIsDown(int machineCount, int failedCount) {
    startMachines(machineCount, /* nodeCount= */ 4, /* seed= */ 2);

    machines.subList(0, failedCount).forEach(machine -> machine.forEach(SimulatedNode::crash));

    verifyAndRewriteRecords();
    runSeconds(60);
    verifyAndRewriteRecords();
  }

  @Test
  void replacesFailedMachineByAnother() {
    startMachines(/* machineCount= */ 8, /* nodeCount= */ 4, /* seed= */ 3);

    machines.get(0).forEach(SimulatedNode::crash);
    runSeconds(30);

    assertThat(cluster.getShardMap().isFullyReplicated(7)).isTrue();
    verifyAndRewriteRecords();
  }

  @Test
  void replacesFailedNodeByItsSibling() {
    startMachines(/* machineCount= */ 3, /* nodeCount= */ 4, /* seed= */ 4);

    machines.get(0).get(2).crash();
    runSeconds(30);

    assertThat(cluster.getShardMap().isFullyReplicated(3)).isTrue();
    verifyAndRewriteRecords();
  }

  @Test
  void siblingThatLeavesAloneKeepsShardUntilItsMachineCanTakeIt() {
    startMachines(/* machineCount= */ 3, /* nodeCount= */ 2, /* seed= */ 6);
    SimulatedNode firstNode = machines.get(0).get(0);
    SimulatedNode sibling = machines.get(0).get(1);
    firstNode.restart();

    sibling.startDrain(DrainMode.LEAVE);

    cluster.waitUntil(() -> !sibling.isRunning(), Duration.ofMinutes(2));
    assertThat(cluster.getShardMap().getEntries())
        .allMatch(entry -> entry.getRoute().getOwnersCount() == 3);
    verifyAndRewriteRecords();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreachableSiblingsOfFounderGiveUpTheirShardsBeforeGrowth(boolean isSingleNode) {
    cluster =
        new SimulatedCluster(
            ClusterSettings.createDefault(/* seed= */ 8)
                .withGenesis(
                    genesis ->
                        genesis
                            .setSingleNode(isSingleNode)
                            .setEligibilityMillis(isSingleNode ? 30_000 : 1_000)));
    List<SimulatedNode> founder = cluster.addMachine(8);
    List<SimulatedNode> siblings = founder.subList(1, 8);
    cluster.dropMessages(
        envelope ->
            (envelope.message().hasReachabilityProbe() || envelope.message().hasFindPeersRequest())
                && Messages.containsHost(siblings, envelope.recipient())
                && !Messages.containsHost(founder, envelope.sender()));
    runSeconds(90);

    cluster.addNodes(2);

    assertThat(
            cluster.pollUntil(
                () ->
                    cluster.getShardMap().getEntries().stream()
                        .anyMatch(
                            entry ->
                                entry.getRoute().getOwnersCount() == 3
                                    && !Collections.disjoint(entry.activeOwners(), siblings)),
                POLL_INTERVAL,
                Duration.ofSeconds(90)))
        .as("an unreachable sibling is one of three owners")
        .isFalse();
    waitUntilSettled();
  }

  @Test
  void siblingsAreEligibleAfterOnlyOtherMachineHasStoppedBeforeItsProbes() {
    startMachines(/* machineCount= */ 1, /* nodeCount= */ 2, /* seed= */ 7);
    SimulatedNode sibling = machines.get(0).get(1);
    SimulatedNode other = cluster.addNode();
    cluster.dropMessages(
        Messages.matchSenders(other).and(envelope -> envelope.message().hasReachabilityProbe()));
    cluster.waitUntil(() -> !sibling.getStatus().getNode().getEligible(), Duration.ofMinutes(1));

    other.crash();
    runSeconds(120);

    assertThat(sibling.getStatus().getNode().getEligible()).isTrue();
  }

  @Test
  void newNetworkWaitsForThreeMachines() {
    cluster = new SimulatedCluster(ClusterSettings.createDefault(/* seed= */ 5));
    cluster.addMachine(8);
    cluster.addMachine(8);

    runSeconds(90);

    assertThat(cluster.getShardMap().getEntries()).flatMap(ShardMap.Entry::activeOwners).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void settlesAfterUnequalMachinesJoinAndRestart(long seed) {
    Random random = new Random(seed);
    startMachines(/* machineCount= */ 3, /* nodeCount= */ 2, seed);

    for (int step = 0; step < 6; step++) {
      List<SimulatedNode> machine = machines.get(random.nextInt(machines.size()));
      machine.forEach(SimulatedNode::crash);
      machines.add(cluster.addMachine(1 + random.nextInt(6)));
      runSeconds(random.nextInt(40));
      machine.forEach(SimulatedNode::start);
      runSeconds(20);
      verifyAndRewriteRecords();
    }

    waitUntilSettled();
  }

  private void startMachines(int machineCount, int nodeCount, long seed) {
    cluster =
        new SimulatedCluster(
            ClusterSettings.createDefault(seed)
                .withGenesis(genesis -> genesis.setSingleNode(machineCount < 3)));
    for (int index = 0; index < machineCount; index++) {
      machines.add(cluster.addMachine(nodeCount));
    }
    runSeconds(60);
    waitUntilSettled();
    for (int index = 0; index < 32; index++) {
      values.put("key/" + index, "0");
    }
    cluster.writeRecords(values);
  }

  private void verifyAndRewriteRecords() {
    assertThat(cluster.readRecords(values.keySet())).isEqualTo(values);
    values.replaceAll((key, value) -> value + "0");
    cluster.writeRecords(values);
  }

  private void waitUntilSettled() {
    assertThat(
            cluster.pollUntil(
                () -> hasSiblingOwners() || cluster.isSettled(),
                POLL_INTERVAL,
                Duration.ofMinutes(5)))
        .as("settled: %s", cluster.getShardMap())
        .isTrue();
    assertThat(hasSiblingOwners()).as("siblings own one shard").isFalse();
  }

  private void runSeconds(int seconds) {
    assertThat(
            cluster.pollUntil(this::hasSiblingOwners, POLL_INTERVAL, Duration.ofSeconds(seconds)))
        .as("siblings own one shard")
        .isFalse();
  }

  private boolean hasSiblingOwners() {
    return cluster.getShardMap().getEntries().stream()
        .map(ShardMap.Entry::activeOwners)
        .anyMatch(
            owners ->
                owners.stream().map(SimulatedNode::getMachineId).distinct().count()
                    < owners.size());
  }
}
