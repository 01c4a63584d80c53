package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** Nodes that pay for their CPU time, under more load than they can serve (R11). */
@Tag("slow")
class CpuOverloadScenarioTest extends Scenario {
  /** Leaves 3 nodes a capacity between the two rates. */
  private static final double CPU_SLOWDOWN = 15;

  private static final int NORMAL_RATE = 25;
  private static final int BURST_RATE = 500;

  private int keyCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void keepsCommittingDuringBurstAndRefusesNothingAfterIt(int clientCount) {
    startCluster(3);
    List<SimulatedClient> clients = addClients(clientCount);
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    runLoad(clients, NORMAL_RATE, 3);
    long epoch = getRoute().getEpoch();

    List<Call> burst = runLoad(clients, BURST_RATE, 12);
    runLoad(clients, NORMAL_RATE, 5);
    List<Call> later = runLoad(clients, NORMAL_RATE, 3);

    assertThat(burst).filteredOn(call -> !call.result().isDone()).isEmpty();
    assertThat(burst).noneMatch(call -> call.awaitResult() instanceof TransactionResult.Unknown);
    assertThat(countCommits(burst)).isBetween(12L * NORMAL_RATE, burst.size() / 2L);
    assertThat(countCommits(later)).isEqualTo(later.size());
    assertThat(getRoute().getEpoch()).isEqualTo(epoch);
    verifyRecord(1, "10");
  }

  @Test
  void overloadedOwnerFetchesMissedCommitsInBatches() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(4);
    nodeC.getHost().setCpuSlowdown(2 * CPU_SLOWDOWN);
    // It hears of each commit, but gets neither the value nor a reconciliation.
    dropMessages(
        envelope ->
            envelope.recipient().equals(nodeC.getHost())
                && !envelope.message().hasOutcomeAnnouncement()
                && !envelope.message().hasHeartbeat()
                && !envelope.message().hasFetchReply());
    List<Envelope> fetches = watchMessages(envelope -> envelope.message().hasFetchRequest());

    nodeC.pause();
    List<Call> calls = runLoad(clients, 200, 1);
    nodeC.resume();
    runSeconds(10);

    assertThat(countCommits(calls)).isEqualTo(calls.size());
    assertThat(IntStream.range(0, keyCount))
        .allMatch(index -> getStoredRecord(nodeC, "load/" + index).getVersion() == 1);
    assertThat(fetches).hasSizeLessThan(keyCount / 4);
  }

  @Test
  void commitsBurstOfUploadsThatExceedsTheMemoryOfOwners() {
    startCluster(3);
    SimulatedClient client = addClient();
    cluster.setCpuSlowdowns(List.of(1.0));

    List<Call> calls =
        IntStream.range(100, 250)
            .mapToObj(Integer::toString)
            .map(key -> TransactionRequest.newBuilder().put(key, key.repeat(80_000)).build())
            .map(request -> startCommit(client, request))
            .toList();

    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }

  private List<Call> runLoad(List<SimulatedClient> clients, int callsPerSecond, int seconds) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < callsPerSecond * seconds; index++) {
      calls.add(
          startCommit(
              clients.get(index % clients.size()),
              TransactionRequest.newBuilder().put("load/" + keyCount++, "1").build()));
      cluster.runFor(Duration.ofMillis(1_000 / callsPerSecond));
    }
    return calls;
  }
}
