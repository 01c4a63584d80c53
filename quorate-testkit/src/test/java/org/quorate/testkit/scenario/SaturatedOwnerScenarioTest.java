package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.LinkModel;

/**
 * Loads that saturate slow owners on wide-area links. Each test first shows that the owners serve
 * the same rate of calls without the trigger.
 */
@Tag("slow")
class SaturatedOwnerScenarioTest extends Scenario {
  private Iterator<SimulatedClient> clients;

  @Test
  void oneRecordTakesAddsThatWouldOverloadBackups() {
    startSlowCluster(/* nodeCount= */ 7, /* clientCount= */ 40, /* cpuSlowdown= */ 14);

    runLoad(100, 20, index -> createIncrement(KEY)).forEach(Scenario::assertCommitted);
  }

  @Test
  @ExpectedToFail(value = "hot-record-overload", withExceptions = KnownBugError.class)
  void oneRecordTakesAsManyAddsAsDistinctRecords() {
    startSlowCluster(/* nodeCount= */ 7, /* clientCount= */ 40, /* cpuSlowdown= */ 19);
    runLoad(100, 10, index -> createIncrement("counter/" + index))
        .forEach(Scenario::assertCommitted);

    List<Call> adds = runLoad(100, 20, index -> createIncrement(KEY));

    throwIfRefusedAsUnavailable(adds);
  }

  @Test
  @ExpectedToFail(value = "early-contended-refusal", withExceptions = KnownBugError.class)
  void functionsCommitAmongAddsOnSlowOwners() {
    startSlowCluster(/* nodeCount= */ 7, /* clientCount= */ 40, /* cpuSlowdown= */ 20);
    runFunctionsAmongAdds(index -> "counter/" + index, 3).forEach(Scenario::assertCommitted);

    List<Call> functions = runFunctionsAmongAdds(index -> KEY, 40);

    KnownBugError.throwIf(
        functions.stream().anyMatch(call -> isRefused(call, RefusalReason.CONFLICT)));
  }

  /** No two bookings share a key, so only admission can refuse one. */
  @Test
  @ExpectedToFail(value = "returning-nodes-close-admission", withExceptions = KnownBugError.class)
  void bookingsCommitTenSecondsAfterKilledNodesReturn() {
    startSlowCluster(/* nodeCount= */ 24, /* clientCount= */ 200, /* cpuSlowdown= */ 35);
    runBookings("before", 10).forEach(Scenario::assertCommitted);
    Set<SimulatedNode> victims = new LinkedHashSet<>(cluster.getOwners(KEY).subList(0, 4));
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, cluster.createRandom());
    for (int index = 0; victims.size() < 8; index++) {
      victims.add(nodes.get(index));
    }

    victims.forEach(SimulatedNode::crash);
    runBookings("outage", 30);
    victims.forEach(SimulatedNode::start);
    runBookings("return", 10);

    throwIfRefusedAsUnavailable(runBookings("after", 10));
  }

  private void startSlowCluster(int nodeCount, int clientCount, double cpuSlowdown) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    startCluster(nodeCount, createSettings().withLinks(links).withoutInvariantChecks());
    clients = Iterators.cycle(addClients(clientCount));
    cluster.setCpuSlowdowns(List.of(cpuSlowdown));
  }

  /** Returns functions that read and write {@link #KEY}, one for each 2 s of 40 adds a second. */
  private List<Call> runFunctionsAmongAdds(IntFunction<String> addedKeys, int functionCount) {
    SimulatedClient client = addClient();
    List<Call> functions = new ArrayList<>();
    for (int count = 0; count < functionCount; count++) {
      runLoad(40, 2, index -> createIncrement(addedKeys.apply(index)));
      functions.add(startTransaction(client, createReadAndCommit(KEY, createBlindPut("0"))));
    }
    return functions;
  }

  private List<Call> runBookings(String prefix, int seconds) {
    return runLoad(
        15,
        seconds,
        index -> {
          TransactionRequest.Builder request = TransactionRequest.newBuilder();
          for (int keyIndex = 0; keyIndex < 5; keyIndex++) {
            String key = prefix + "/" + index + "/" + keyIndex;
            request.expect(key, 0).put(key, "1");
          }
          return request.build();
        });
  }

  private List<Call> runLoad(
      int callsPerSecond, int seconds, IntFunction<TransactionRequest> requests) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < callsPerSecond * seconds; index++) {
      calls.add(startCommit(clients.next(), requests.apply(index)));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(callsPerSecond));
    }
    return calls;
  }

  private static TransactionRequest createIncrement(String key) {
    return TransactionRequest.newBuilder().add(key, 1, 0, Long.MAX_VALUE).build();
  }

  private static void throwIfRefusedAsUnavailable(List<Call> calls) {
    KnownBugError.throwIf(
        calls.stream().anyMatch(call -> isRefused(call, RefusalReason.UNAVAILABLE)));
    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }
}
