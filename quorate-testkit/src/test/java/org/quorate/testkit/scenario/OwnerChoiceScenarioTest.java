package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedNode;

/** Which peers own a shard, and how many shards there are. */
@Tag("slow")
class OwnerChoiceScenarioTest extends Scenario {

  /** How the laptops are away. */
  enum Absence {
    SLEEP,
    CRASH,
    NO_NETWORK
  }

  @ParameterizedTest
  @EnumSource(Absence.class)
  void keepsQuorumWhenClosestPeersReturnAndSleepAgain(Absence absence) {
    startCluster(10, createSettings().withGenesis(unused -> Invite.DEFAULT_GENESIS.toBuilder()));
    List<SimulatedNode> laptops = listClosestNodes(getRoute().getShard()).subList(0, 4);
    for (int index = 0; index < laptops.size(); index++) {
      switch (absence) {
        case SLEEP -> laptops.get(index).sleepFor(Duration.ofMinutes(laptops.size() - index));
        case CRASH -> laptops.get(index).crash();
        case NO_NETWORK -> cluster.isolatePeers(List.of(laptops.get(index)));
      }
      runSeconds(60);
    }

    removeNetworkFaults();
    laptops.stream().filter(laptop -> !laptop.isRunning()).forEach(SimulatedNode::start);
    runSeconds(150);
    assertThat(cluster.getOwners(KEY)).filteredOn(laptops::contains).hasSize(3);
    laptops.forEach(laptop -> laptop.sleepFor(Duration.ofMinutes(1)));
    assertCommitted(startCommit(createCheckedPut("9")));

    cluster.runFor(Duration.ofMinutes(25));
    assertThat(cluster.getOwners(KEY)).containsAll(laptops);
    verifyRecord(2, "9");
  }

  @Test
  void keepsQuorumWhenOneHouseholdLosesPower() {
    startCluster(10);
    List<SimulatedNode> household = listClosestNodes(getRoute().getShard()).subList(0, 5);
    for (SimulatedNode node : household.subList(1, household.size())) {
      node.crash();
      cluster.getNetwork().shareAddress(node.getHost(), household.get(0).getHost());
      node.start();
      runSeconds(60);
    }
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).filteredOn(household::contains).hasSize(3);

    household.forEach(SimulatedNode::crash);

    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @ValueSource(ints = {28, 120, 137})
  void limitsLoadOfBusiestNodeAndKeepsClosestPeers(int nodeCount) {
    startCluster(nodeCount);
    runSeconds(60);

    Map<SimulatedNode, Double> loads = new HashMap<>();
    int closestCount = 0;
    Collection<ShardMap.Entry> shards = cluster.getShardMap().getEntries();
    for (ShardMap.Entry entry : shards) {
      long shard = entry.getRoute().getShard();
      List<SimulatedNode> closest = listClosestNodes(shard).subList(0, 16);
      assertThat(entry.activeOwners()).contains(closest.get(0));
      for (SimulatedNode owner : entry.activeOwners()) {
        loads.merge(
            owner,
            Math.scalb((double) nodeCount / Shards.OWNER_COUNT, -Shards.getDepth(shard)),
            Double::sum);
        closestCount += closest.contains(owner) ? 1 : 0;
      }
    }
    // Whole shards add up to 1.25 or to less than the mean in the smaller network.
    assertThat(Collections.max(loads.values())).isLessThanOrEqualTo(1.25);
    assertThat(closestCount).isGreaterThan(6 * shards.size());
  }

  @Test
  void keepsShardCountWhileAllNodesAreReplacedTwice() {
    startCluster(40);
    int shardCount = cluster.getShardMap().getEntries().size();

    for (int index = 0; index < 80; index++) {
      cluster.getRunningNodes().get(0).crash();
      cluster.addNode();
      runSeconds(60);
    }

    assertThat(cluster.getShardMap().getEntries()).hasSizeBetween(shardCount, shardCount * 5 / 4);
    verifyRecord(1, "10");
  }

  private List<SimulatedNode> listClosestNodes(long shard) {
    long point = Shards.computePoint(shard);
    return cluster.getRunningNodes().stream()
        .sorted(
            Comparator.comparingLong(node -> node.getHost().getPeer().computePosition() ^ point))
        .toList();
  }
}
