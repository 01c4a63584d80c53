package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;

/** A peek follows the report of a commit, and changes nothing. */
class PeekScenarioTest extends Scenario {
  /** The owner that has told the client is cut off before the other owners hear of the outcome. */
  @Test
  void peekIncludesReportedCommitThatOnlyOneOwnerHasApplied() {
    startCluster(3);
    SimulatedClient client = addClient();
    dropMessages(envelope -> envelope.message().hasOutcomeAnnouncement());
    Call call = startCommit(client, createCheckedPut("booked"));
    assertCommitted(call);
    cluster.runFor(Duration.ofMillis(20));
    cluster.getNodes().stream()
        .filter(node -> countStoredLocks(node, KEY) == 0)
        .forEach(node -> dropMessages(envelope -> envelope.sender() == node.getHost()));
    assertThat(client.startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.UNKNOWN);

    assertThat(peekDecidedOutcome(client, call.id())).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void peekNeitherAwaitsNorAbortsRunningFunction() {
    startCluster(3);
    SimulatedClient client = addClient();
    List<TransactionContext> executions = new ArrayList<>();
    Call call =
        startTransaction(
            client,
            transaction ->
                transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> !executions.isEmpty());

    assertThat(peekDecidedOutcome(client, call.id())).isEqualTo(Outcome.UNKNOWN);

    assertThat(countStoredLocks(nodeA, KEY)).isEqualTo(1);
    executions.get(0).commit(createBlindPut("booked"));
    assertCommitted(call);
  }

  private Outcome peekDecidedOutcome(SimulatedClient client, TransactionId id) {
    List<Outcome> outcomes = new ArrayList<>();
    client
        .getSession()
        .getCoordinator()
        .peekDecidedOutcome(id, SETTLE_BOUND.toMillis(), outcomes::add, () -> {});
    waitUntil(() -> !outcomes.isEmpty());
    return outcomes.get(0);
  }
}
