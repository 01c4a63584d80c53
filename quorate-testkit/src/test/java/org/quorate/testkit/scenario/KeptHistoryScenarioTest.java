package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** Two halves of a network each revive every shard, and then meet. */
class KeptHistoryScenarioTest extends ConflictScenario {
  private static final List<String> KEYS =
      IntStream.range(0, 20).mapToObj(index -> "account/" + index).toList();

  /** A restart gives each shard's branch a name of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepingOneBranchKeepsItsHistoryInEveryShard(boolean restartsNodes) {
    startCluster(16, createSettings().withoutInvariantChecks());
    List<List<SimulatedNode>> halves = splitOwners();
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    for (int index = 0; index < halves.size(); index++) {
      List<SimulatedNode> half = halves.get(index);
      cluster.setBootstrapNodes(half);
      half.forEach(SimulatedNode::start);
      runSeconds(30);
      assertThat(recoverShards().openedShards()).hasSizeGreaterThan(1);
      String value = "history " + index;
      writeRecords(Maps.toMap(KEYS, key -> value));
      if (restartsNodes) {
        half.forEach(SimulatedNode::restart);
        runSeconds(60);
      }
      cluster.getClients().forEach(SimulatedClient::crash);
      half.forEach(SimulatedNode::crash);
    }
    cluster.setBootstrapNodes(cluster.getNodes());
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(90);
    NetworkStatus status = cluster.addClient().getNetworkStatus();
    List<ConflictingBranch> branches = status.findConflictingBranches();
    assertThat(branches).hasSizeGreaterThan(2);

    for (ConflictingBranch branch : branches) {
      List<RevivalPlan> plans = RevivalPlan.createKeepingPlans(status, branch.getName());

      List<SimulatedNode> half =
          Iterables.find(halves, nodes -> nodes.stream().anyMatch(node -> isHolder(node, branch)));
      assertThat(plans)
          .hasSize(
              (int)
                  branches.stream()
                      .filter(other -> half.stream().anyMatch(node -> isHolder(node, other)))
                      .count())
          .allSatisfy(
              plan ->
                  assertThat(Lists.transform(half, node -> node.getHost().getPeer()))
                      .containsAll(plan.survivors()));
    }
  }

  private static boolean isHolder(SimulatedNode node, ConflictingBranch branch) {
    return branch.holders().contains(node.getHost().getPeer());
  }

  /** Returns two halves of the nodes, each with an owner of every shard. */
  private List<List<SimulatedNode>> splitOwners() {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    List<List<SimulatedNode>> halves = Lists.partition(nodes, nodes.size() / 2);
    Random random = cluster.createRandom();
    while (cluster.getShardMap().getEntries().stream()
        .anyMatch(
            entry ->
                halves.stream()
                    .anyMatch(half -> Collections.disjoint(half, entry.activeOwners())))) {
      Collections.shuffle(nodes, random);
    }
    return halves;
  }
}
