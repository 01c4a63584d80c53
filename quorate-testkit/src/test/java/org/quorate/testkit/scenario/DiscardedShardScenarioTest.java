package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** A node copies a shard only once it has deleted all rows that it had from a fork. */
final class DiscardedShardScenarioTest extends ForkScenario {
  /** The route still names A and B, so they receive the outcome of every attempt. */
  @Test
  void forkedOwnerCopiesShardWhileAttemptsAreReleased() {
    SimulatedClient client = commitAndRollBackTwoOwners();
    partition = cluster.isolatePeers(List.of(nodeA, nodeB));

    dropMessages(Messages.ELECTION.and(Messages.matchSenders(nodeA, nodeB).negate()));
    startFork(/* handoffCount= */ 1);
    List<Envelope> copies =
        watchMessages(
            Messages.matchSenders(nodeA)
                .and(Messages.matchMessage(sent -> sent.getStageReply().getIsCopying())));
    partition.heal();
    waitUntil(() -> NodeState.getCount(nodeA, "forks_deleted") > 0);

    // The deletion starts after 5 s.
    for (int index = 0; index < 800; index++) {
      startTransaction(
          client,
          transaction -> transaction.read(List.of(KEY), records -> transaction.cancel(), () -> {}));
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(copies).isNotEmpty();
  }
}
