package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Transactions that each append to several shared records, on a healthy wide-area network. */
class ConcurrentAppendScenarioTest extends Scenario {
  private static final int CLIENT_COUNT = 4;

  @Test
  void appendsToSameLedgersAllCommit() {
    verifyAllCommit(100, Duration.ofMillis(100), index -> List.of("ledger/a", "ledger/b"));
  }

  @Test
  void appendsToSameLedgersAndOwnOneAllCommit() {
    verifyAllCommit(
        100, Duration.ofMillis(100), index -> List.of("ledger/a", "ledger/b", "own/" + index));
  }

  /** Each transaction shares one ledger with the previous one, and waits until that is ordered. */
  @Test
  @ExpectedToFail(value = "concurrent-appends-refused", withExceptions = AssertionError.class)
  void appendsToChainOfLedgersAllCommit() {
    verifyAllCommit(
        120, Duration.ofMillis(200), index -> List.of("ledger/" + index, "ledger/" + (index + 1)));
  }

  private void verifyAllCommit(int callCount, Duration interval, IntFunction<List<String>> keysOf) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(200), Duration.ofMillis(220));
    startCluster(3, createSettings().withLinks(links));
    List<SimulatedClient> clients = addClients(CLIENT_COUNT);
    List<Call> calls = new ArrayList<>();
    Map<String, Long> expectedVersions = new HashMap<>();
    for (int index = 0; index < callCount; index++) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (String key : keysOf.apply(index)) {
        request.append(key, index + ";");
        expectedVersions.merge(key, 1L, Long::sum);
      }
      calls.add(startCommit(clients.get(index % CLIENT_COUNT), request.build()));
      cluster.runFor(interval);
    }

    assertThat(countCommits(calls)).isEqualTo(callCount);
    List<String> auditedKeys =
        expectedVersions.keySet().stream().sorted().limit(Limits.MAX_RECORD_COUNT).toList();
    auditRecords(auditedKeys)
        .forEach(
            (key, record) -> assertThat(record.getVersion()).isEqualTo(expectedVersions.get(key)));
  }
}
