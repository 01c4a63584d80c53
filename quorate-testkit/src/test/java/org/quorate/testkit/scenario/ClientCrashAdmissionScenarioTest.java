package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** The crash of a client with many long functions must not limit the calls of other clients. */
class ClientCrashAdmissionScenarioTest extends Scenario {
  private static final int PUT_COUNT = 300;

  @Test
  void admitsCallsOnIdleNodes() {
    assertNoCallShedAfterCrash(/* functionCount= */ 1_000, /* cpuSlowdown= */ 0.2);
  }

  @Test
  void admitsCallsOnBusyNodes() {
    assertNoCallShedAfterCrash(/* functionCount= */ 200, /* cpuSlowdown= */ 8);
  }

  private void assertNoCallShedAfterCrash(int functionCount, double cpuSlowdown) {
    startCluster(
        3,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(150))));
    SimulatedClient crashingClient = addClient();
    SimulatedClient otherClient = addClient();
    cluster.setCpuSlowdowns(List.of(cpuSlowdown));
    for (int index = 0; index < functionCount; index++) {
      String keyPrefix = "function/" + index + "/";
      startTransaction(
          crashingClient, transaction -> readKeys(crashingClient, transaction, keyPrefix, 0));
      cluster.runFor(Duration.ofSeconds(3).dividedBy(functionCount));
    }
    runSeconds(8);
    assertCommitted(startCommit(otherClient, createBlindPut("before")));
    runSeconds(1);

    crashingClient.crash();
    List<Call> puts = new ArrayList<>();
    for (int index = 0; index < PUT_COUNT; index++) {
      puts.add(
          startCommit(
              otherClient, TransactionRequest.newBuilder().put("put/" + index, "1").build()));
      cluster.runFor(Duration.ofSeconds(10).dividedBy(PUT_COUNT));
    }

    assertThat(countCommits(puts)).isEqualTo(PUT_COUNT);
    assertThat(cluster.sumCounters()).doesNotContainKey("requests_shed");
  }

  /** Reads a new key 600 ms after each reply, and never commits. */
  private static void readKeys(
      SimulatedClient client, TransactionContext transaction, String keyPrefix, int index) {
    transaction.read(
        List.of(keyPrefix + index),
        records ->
            client
                .getSession()
                .getContext()
                .schedule(600, () -> readKeys(client, transaction, keyPrefix, index + 1)),
        () -> {});
  }
}
