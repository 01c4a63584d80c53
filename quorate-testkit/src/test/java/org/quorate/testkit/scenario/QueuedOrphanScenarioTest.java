package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** The bound of 10 s on the locks of a vanished client whose ID's shard has no quorum. */
class QueuedOrphanScenarioTest extends ShardedScenario {
  /** A second round of breaks takes the record past the bound of 10 s on slow links. */
  @Test
  void breakGrantsNoQueuedReadOfVanishedClient() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    for (int index = 0; index < 8; index++) {
      startTransaction(
          client,
          createRemoteId(client),
          transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}));
      cluster.runFor(Duration.ofMillis(50));
    }
    awaitLocks(KEY, 4, nodeA);
    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);

    List<Envelope> breaks = watchMessages(Messages.matchMessage(Message::hasBreakRequest));

    runSeconds(20);

    assertThat(NodeState.countStoredLocks(nodeA, KEY)).isZero();
    long brokenCount =
        breaks.stream()
            .map(envelope -> envelope.message().getBreakRequest().getRegister().getAttemptId())
            .distinct()
            .count();

    assertThat(brokenCount).isEqualTo(4);
  }

  /** Each pause lets the owners recover an attempt, which doubles the delay of the next one. */
  @Test
  void breaksLockOfClientThatWasPausedDuringItsCall() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofMinutes(2));
    List<TransactionContext> executions = new ArrayList<>();
    startTransaction(
        client,
        createRemoteId(client),
        transaction ->
            transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> !executions.isEmpty());
    for (int index = 0; index < 4; index++) {
      client.pause();
      awaitLocks(KEY, 0, keyOwners.toArray(SimulatedNode[]::new));
      client.resume();
      List<String> keys = List.of("other/" + index);
      List<Map<String, VersionedValue>> reads = new ArrayList<>();
      client.execute(() -> executions.get(0).read(keys, reads::add, () -> {}));
      waitUntil(() -> !reads.isEmpty());
    }
    awaitLocks(KEY, 1, nodeA);
    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);

    runSeconds(10);
    assertThat(NodeState.countStoredLocks(nodeA, KEY)).isZero();
  }
}
