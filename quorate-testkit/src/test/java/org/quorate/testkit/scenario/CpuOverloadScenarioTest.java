package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AdmissionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** Nodes that pay for their CPU time, under more load than they can serve (R11). */
@Tag("slow")
class CpuOverloadScenarioTest extends Scenario {
  /** Leaves 3 nodes a capacity between the two rates. */
  private static final double CPU_SLOWDOWN = 15;

  private static final int NORMAL_RATE = 25;
  private static final int BURST_RATE = 1_000;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void delaysCallersWithBoundedConcurrencyAndRefusesNone(int clientCount) {
    startCluster(3);
    List<SimulatedClient> clients = addClients(clientCount);
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    List<Call> running = runLoad(clients, 150, 1);
    List<Call> calls = new ArrayList<>(running);

    for (int step = 0; step < 1_500; step++) {
      for (int index = 0; index < running.size(); index++) {
        if (running.get(index).result().isDone()) {
          running.set(index, startInsert(running.get(index).client()));
          calls.add(running.get(index));
        }
      }
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(getCount(nodeA, "requests_shed")).isPositive();
    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }

  @Test
  void refusesSnapshotsBeforeTransactions() {
    startCluster(3);
    Iterator<SimulatedClient> clients = Iterators.cycle(addClients(50));
    cluster.setCpuSlowdowns(List.of(2 * CPU_SLOWDOWN));
    List<Call> calls = new ArrayList<>();

    List<String> keys = IntStream.range(0, 16).mapToObj(index -> "read/" + index).toList();
    for (int index = 0; index < 6_000; index++) {
      clients.next().startSnapshot(keys);
      if (index % 50 == 0) {
        calls.add(startInsert(clients.next()));
      }
      cluster.runFor(Duration.ofMillis(2));
    }

    assertThat(countCommits(calls)).isEqualTo(calls.size());
    assertThat(cluster.sumCounters().get("calls_shed")).isGreaterThan(2_000);
  }

  /** One batch of datagrams takes these nodes about a second. */
  @Test
  void verySlowNodesSettleEveryIdOfFloodAndServeAgain() {
    startCluster(7);
    List<SimulatedClient> clients = addClients(16);
    cluster.setCpuSlowdowns(List.of(100.0));

    List<Call> flood = runLoad(clients, 1_000, 5);
    flood.forEach(Call::awaitResult);
    cluster.runFor(SETTLE_BOUND);
    List<Envelope> settlements = watchMessages(envelope -> envelope.message().hasRegisterRequest());
    runSeconds(10);

    assertThat(settlements.size()).isZero();
    assertThat(cluster.countLocks()).isZero();
    assertCommitted(startInsert(clients.get(0)));
  }

  /** The admission queries alone exceed the capacity, so shedding cannot shorten the queues. */
  @Test
  void settlesIdsOfVanishedClientWhileQueriesOverflowTheQueues() {
    startCluster(7);
    List<SimulatedClient> clients = addClients(600);
    SimulatedClient vanishing = addClient();
    dropMessages(
        envelope ->
            envelope.sender().equals(vanishing.getHost())
                && envelope.message().hasRegisterRequest());
    List<Call> orphans = IntStream.range(0, 60).mapToObj(index -> startInsert(vanishing)).toList();
    awaitLocks("load/" + (keyCount - 1), 1, nodeA, nodeB, nodeC);
    vanishing.crash();
    cluster.setCpuSlowdowns(List.of(40.0));

    // The rank is exempt, so these wait among the datagrams of admitted calls.
    Message.Builder query =
        Message.newBuilder().setAdmissionRequest(AdmissionRequest.newBuilder().addPositions(0));
    Iterator<SimulatedClient> senders = Iterators.cycle(clients);
    for (int elapsedMillis = 0; elapsedMillis < SETTLE_BOUND.toMillis(); elapsedMillis++) {
      PeerContext sender = senders.next().getSession().getContext();
      cluster.getNodes().forEach(node -> sender.send(node.getHost().getPeer(), query));
      cluster.runFor(Duration.ofMillis(1));
    }

    assertThat(getCount(nodeA, "datagrams_dropped_overload")).isPositive();
    assertThat(orphans.stream().filter(call -> countStoredReceipts(call) < 4).count()).isZero();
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
  void fetchesLockedRecordBeforeBacklog() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(4);
    // It gets read locks and outcomes, but no value.
    dropMessages(
        envelope ->
            envelope.recipient().equals(nodeC.getHost())
                && !envelope.message().hasOutcomeAnnouncement()
                && !envelope.message().hasHeartbeat()
                && envelope.message().getLockRequest().getEntriesList().stream()
                    .noneMatch(
                        entry -> !entry.hasChange() && entry.getKey().toStringUtf8().equals(KEY)));
    for (int index = 0; index < 200; index++) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      IntStream.range(0, 64).forEach(unused -> request.put("load/" + keyCount++, "1"));
      assertCommitted(startCommit(clients.get(index % 4), request.build()));
    }

    // The first owner to grant the receipt becomes the learner, which C cannot be.
    dropMessages(Messages.VOTES.and(Messages.matchSenders(nodeC)));
    assertCommitted(
        startTransaction(
            clients.get(0),
            transaction ->
                transaction.read(
                    List.of(KEY), records -> transaction.commit(createDecrement()), () -> {})));
    List<Envelope> fetches =
        watchMessages(
            envelope ->
                envelope.message().getFetchRequest().getKnownList().stream()
                    .anyMatch(record -> record.getKey().toStringUtf8().equals(KEY)));
    runSeconds(2);

    assertThat(fetches).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void commitsBurstOfUploadsThatExceedsTheMemoryOfOwners(int clientCount) {
    startCluster(3);
    Iterator<SimulatedClient> clients = Iterators.cycle(addClients(clientCount));
    cluster.setCpuSlowdowns(List.of(1.0));

    List<Call> calls =
        IntStream.range(100, 250)
            .mapToObj(Integer::toString)
            .map(key -> TransactionRequest.newBuilder().put(key, key.repeat(80_000)).build())
            .map(request -> startCommit(clients.next(), request))
            .toList();

    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }

  private long countStoredReceipts(Call call) {
    return cluster.getNodes().stream()
        .filter(node -> getStoredRecord(node, getReceiptKey(call.id())).getVersion() > 0)
        .count();
  }

  private Call startInsert(SimulatedClient client) {
    return startCommit(
        client, TransactionRequest.newBuilder().put("load/" + keyCount++, "1").build());
  }

  private List<Call> runLoad(List<SimulatedClient> clients, int callsPerSecond, int seconds) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < callsPerSecond * seconds; index++) {
      calls.add(startInsert(clients.get(index % clients.size())));
      cluster.runFor(Duration.ofMillis(1_000 / callsPerSecond));
    }
    return calls;
  }
}
