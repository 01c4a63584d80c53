package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** Outages of several nodes, whose substitutes defer the old outcomes. */
class AgedOutageScenarioTest extends Scenario {
  @Test
  void shortOutageOfThreeOwnersCopiesNoOldOutcome() {
    startCluster(12, createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(30_000)));
    installOldOutcomes(40_000);
    List<SimulatedNode> victims = List.of(nodeA, nodeB, nodeC);

    victims.forEach(SimulatedNode::crash);
    runSeconds(30);
    assertThat(cluster.getOwners(KEY)).hasSize(7).doesNotContainAnyElementsOf(victims);
    victims.forEach(SimulatedNode::start);
    runSeconds(240);

    assertThat(cluster.getOwners(KEY)).containsAll(victims);
    assertThat(cluster.getNodes()).allMatch(node -> getCount(node, "records_copied") < 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void oldIdsKeepTheirOutcomesThroughRandomOutages(int nodeCount) {
    startCluster(nodeCount);
    List<TransactionId> committedIds =
        new ArrayList<>(List.of(installOldOutcomes(2_500 * nodeCount)));
    long oldMillis = getCreationMillis(committedIds.get(0));
    Random random = cluster.createRandom();
    List<Call> calls = new ArrayList<>();
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());

    for (SimulatedClient client : addClients(16)) {
      Collections.shuffle(nodes, random);
      nodes.stream()
          .filter(node -> !node.isRunning() && random.nextBoolean())
          .forEach(SimulatedNode::start);
      nodes.stream()
          .filter(SimulatedNode::isRunning)
          .limit(random.nextInt(nodeCount / 4 + 2))
          .toList()
          .forEach(SimulatedNode::crash);
      calls.add(startCommit(client, TransactionId.create(oldMillis, random), createBlindPut("9")));
      cluster.runFor(Duration.ofMillis(random.nextInt(20_000)));
    }
    nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    runSeconds(240);
    cluster
        .getRecorder()
        .recordOperation(new Operation.Outage(0, cluster.getRecorder().getMicros()));

    assertThat(nodes)
        .flatExtracting(node -> node.getStatus().getRolesList())
        .noneMatch(StatusReply.Role::getLacksOutcomes);
    for (Call call : calls) {
      if (call.awaitResult() instanceof TransactionResult.Committed
          || resolveOutcome(call.id()) == Outcome.COMMITTED) {
        committedIds.add(call.id());
      }
    }
    for (TransactionId id : committedIds) {
      assertThat(cluster.getShardMap().findEntry(getReceiptKey(id)).orElseThrow().activeOwners())
          .allMatch(
              owner ->
                  owner
                      .getStorage()
                      .getVisibleEntries()
                      .containsKey(RecordCodec.createStorageKey(getReceiptKey(id))));
    }
    assertThat(auditRecords(List.of(KEY)).get(KEY))
        .extracting(VersionedValue::getVersion)
        .isEqualTo((long) committedIds.size());
  }
}
