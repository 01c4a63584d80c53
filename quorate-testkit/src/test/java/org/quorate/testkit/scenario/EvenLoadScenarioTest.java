package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.client.status.Readiness;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** Slow and saturated nodes give up shards, and no others do. */
@Tag("slow")
class EvenLoadScenarioTest extends Scenario {
  private static final int NODE_COUNT = 24;

  /** Saturates a node if it is charged every {@link #STEP}. */
  private static final Duration SATURATING_TIME = Duration.ofMillis(45);

  private static final Duration STEP = Duration.ofMillis(50);

  @Test
  void slowNodesOwnNothingUntilTooFewOthersRemain() {
    startUnequalCluster(List.of(1.0, 1.0, 1.0, 5.0), List.of(""));
    List<SimulatedNode> slowNodes = listSlowNodes();

    assertThat(countShardsByOwner().keySet()).doesNotContainAnyElementsOf(slowNodes);
    assertThat(slowNodes.get(0).getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains("times slower"));
    List<Peer> peers = cluster.getNodes().stream().map(node -> node.getHost().getPeer()).toList();
    assertThat(Readiness.findProblem(addClient().getNetworkStatus(), peers)).isEmpty();

    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (!slowNodes.contains(node) && cluster.getRunningNodes().size() > slowNodes.size() + 4) {
        node.crash();
        runSeconds(30);
      }
    }
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).hasSize(Shards.OWNER_COUNT);
    verifyRecord(1, "10");
  }

  @Test
  void slowNodesKeepShardsOfZoneThatHasNoOthers() {
    startUnequalCluster(List.of(1.0, 1.0, 5.0), List.of("a", "b", "c"));

    assertThat(cluster.getShardMap().getEntries())
        .allMatch(entry -> !Collections.disjoint(entry.activeOwners(), listSlowNodes()));
    assertThat(listSlowNodes()).allMatch(node -> node.getStatus().getNode().getEligible());
  }

  @Test
  void saturatedOwnerGivesUpOneShardAtATime() {
    startLoadedCluster();
    SimulatedNode owner = cluster.getOwners(KEY).get(Shards.OWNER_COUNT - 1);
    int shardCount = countShardsByOwner().get(owner);

    saturateNodes(List.of(owner), Duration.ofSeconds(100));
    assertThat(countShardsByOwner()).containsEntry(owner, shardCount);

    saturateNodes(List.of(owner), Duration.ofSeconds(100));
    assertThat(countShardsByOwner()).containsEntry(owner, shardCount - 1);

    runSeconds(120);
    assertThat(countShardsByOwner()).containsEntry(owner, shardCount - 1);
    verifyRecord(1, "10");
  }

  @Test
  void shardThatSaturatesItsQuorumSplits() {
    startLoadedCluster();
    long shard = getRoute().getShard();
    int shardCount = cluster.getShardMap().getEntries().size();

    saturateNodes(cluster.getOwners(KEY), Duration.ofSeconds(170));

    assertThat(getRoute().getShard() / 2).isEqualTo(shard);
    assertThat(cluster.getShardMap().getEntries()).hasSize(shardCount + 1);
    verifyRecord(1, "10");
  }

  @Test
  void saturationOfAllNodesCausesNoHandoff() {
    startLoadedCluster();
    List<Envelope> stagings = watchMessages(matchMessage(Message::hasStageRequest));

    saturateNodes(cluster.getNodes(), Duration.ofSeconds(170));
    runSeconds(60);

    assertThat(stagings).isEmpty();
  }

  @Test
  void overloadedShardSplitsOnlyAfterTheOverload() {
    startLoadedCluster();
    long shard = getRoute().getShard();
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    SimulatedClient client = addClient();

    for (int step = 0; step < 600; step++) {
      owners.forEach(owner -> owner.chargeCpuTime(Duration.ofMillis(495)));
      startCommit(client, createDecrement());
      cluster.runFor(Duration.ofMillis(500));
    }
    assertThat(getRoute().getShard()).isEqualTo(shard);

    runSeconds(60);
    assertThat(getRoute().getShard() / 2).isEqualTo(shard);
  }

  private void startUnequalCluster(List<Double> slowdowns, List<String> zones) {
    cluster = new SimulatedCluster(createSettings());
    cluster.setCpuSlowdowns(slowdowns);
    cluster.setNodeSetup(
        node -> node.setZone(zones.get(cluster.getNodes().indexOf(node) % zones.size())));
    cluster.addNodes(NODE_COUNT);
    runSeconds(120);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "10"));
  }

  /** Starts equal nodes with enough records for splits. {@link #KEY} is in the busiest shard. */
  private void startLoadedCluster() {
    startUnequalCluster(List.of(1.0), List.of(""));
    for (int batch = 0; batch < 10; batch++) {
      Map<String, String> values = new HashMap<>();
      IntStream.range(50 * batch, 50 * batch + 50).forEach(index -> values.put("r/" + index, "0"));
      writeRecords(values);
    }
    SimulatedClient client = addClient();
    for (int index = 0; index < 200; index++) {
      client.readSnapshot(List.of(KEY));
    }
  }

  private void saturateNodes(List<SimulatedNode> nodes, Duration duration) {
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      nodes.forEach(node -> node.chargeCpuTime(SATURATING_TIME));
      cluster.runFor(STEP);
    }
  }

  private List<SimulatedNode> listSlowNodes() {
    return cluster.getNodes().stream().filter(node -> node.getHost().getCpuSlowdown() > 1).toList();
  }

  private Map<SimulatedNode, Integer> countShardsByOwner() {
    Map<SimulatedNode, Integer> counts = new HashMap<>();
    for (ShardMap.Entry entry : cluster.getShardMap().getEntries()) {
      entry.activeOwners().forEach(owner -> counts.merge(owner, 1, Integer::sum));
    }
    return counts;
  }
}
