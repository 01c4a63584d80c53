package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;

/** A page orders commits by their timestamps, and a validated execution by real time. */
final class PageOrderScenarioTest extends Scenario {
  private static final String PARTITION = "item/~/";
  private static final String EARLY_ITEM = PARTITION + "early";
  private static final String LATE_ITEM = PARTITION + "late";
  private static final String EARLY_KEY = "early";
  private static final String LATE_KEY = "late";

  @Test
  @ExpectedToFail(value = "page-and-execution-disagree", withExceptions = KnownBugError.class)
  void pageAndExecutionSeeUnrelatedCommitsInOneOrder() {
    startCluster(3);
    writeRecords(Map.of(EARLY_ITEM, "0", LATE_ITEM, "0", EARLY_KEY, "0", LATE_KEY, "0"));
    List<SimulatedClient> clients = addClients(4);
    advanceNetworkTime(clients.get(2), 2_000);
    List<TransactionContext> executions = new ArrayList<>();
    Map<String, VersionedValue> reads = new HashMap<>();
    startTransaction(
        clients.get(0),
        transaction ->
            transaction.read(List.of(LATE_KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> !executions.isEmpty());
    Call late = startCommit(clients.get(1), createPuts(LATE_ITEM, LATE_KEY));
    awaitLocks(LATE_ITEM, 1, nodeA, nodeB, nodeC);
    var page = clients.get(2).startPageRead(new PageRequest(PARTITION, 10, null));
    cluster.runFor(Duration.ofMillis(100));

    // The page's read mark puts this commit above the one that still waits.
    assertCommitted(startCommit(clients.get(3), createPuts(EARLY_ITEM, EARLY_KEY)));
    clients
        .get(0)
        .execute(
            () -> executions.get(0).read(List.of(EARLY_KEY, LATE_KEY), reads::putAll, () -> {}));
    waitUntil(() -> !reads.isEmpty());
    clients.get(0).execute(executions.get(0)::cancel);
    assertCommitted(late);

    Map<String, VersionedValue> listed = page.awaitResult().orElseThrow().records();
    assertThat(reads)
        .isEqualTo(Map.of(EARLY_KEY, createValue(2, "1"), LATE_KEY, createValue(1, "0")));
    KnownBugError.throwIf(
        listed.equals(Map.of(EARLY_ITEM, createValue(1, "0"), LATE_ITEM, createValue(2, "1"))));
  }

  private static TransactionRequest createPuts(String firstKey, String secondKey) {
    return TransactionRequest.newBuilder().put(firstKey, "1").put(secondKey, "1").build();
  }
}
