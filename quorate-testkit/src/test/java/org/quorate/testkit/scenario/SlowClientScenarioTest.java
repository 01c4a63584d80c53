package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A client with a round trip of over 1 s reads without locks until a read is stale. */
final class SlowClientScenarioTest extends Scenario {
  @Test
  void slowClientHoldsNoRecordLockWhileItReads() {
    startCluster(3);
    SimulatedClient rival = addClient();
    SimulatedClient slow = addSlowClient();
    List<Long> readValues = new ArrayList<>();
    Call call =
        startTransaction(
            slow,
            transaction ->
                transaction.read(
                    List.of(KEY),
                    records -> {
                      long value = parseNumber(requireNonNull(records.get(KEY)));
                      readValues.add(value);
                      transaction.commit(createBlindPut(Long.toString(value + 1)));
                    },
                    () -> {}));
    waitUntil(() -> !readValues.isEmpty());

    assertThat(countStoredLocks(nodeA, KEY)).isZero();
    assertCommitted(startCommit(rival, createCheckedPut("11")));

    assertCommitted(call);
    verifyRecord(3, "12");
  }

  @Test
  void slowClientRerunsUnderLocksAfterSecondReadFindsFirstStale() {
    startCluster(3);
    SimulatedClient slow = addSlowClient();
    List<TransactionContext> executions = new ArrayList<>();
    startTransaction(
        slow,
        transaction ->
            transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> executions.size() == 1);
    assertCommitted(startCommit(createBlindPut("11")));

    slow.execute(() -> executions.get(0).read(List.of("other"), records -> {}, () -> {}));

    waitUntil(() -> executions.size() == 2);
    assertThat(countStoredLocks(nodeA, KEY)).isOne();
  }

  private SimulatedClient addSlowClient() {
    SimulatedClient slow = cluster.addClient();
    LinkModel links = cluster.getSettings().links();
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                links.sampleDelayMicros(sender, recipient, random)
                    + (sender.equals(slow.getHost()) ? 1_000_000 : 0));
    for (int index = 0; index < 5; index++) {
      slow.readSnapshot(List.of(KEY));
    }
    return slow;
  }
}
