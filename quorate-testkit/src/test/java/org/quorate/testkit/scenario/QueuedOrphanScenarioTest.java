package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.Message;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** A vanished client has more reads of one key than an owner grants at a time. */
class QueuedOrphanScenarioTest extends ShardedScenario {
  /** A second round of breaks takes the record past the bound of 10 s on slow links. */
  @Test
  @ExpectedToFail(value = "queued-orphans-exceed-break-bound", withExceptions = KnownBugError.class)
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
    KnownBugError.throwIf(brokenCount > 4);
    assertThat(brokenCount).isEqualTo(4);
  }
}
