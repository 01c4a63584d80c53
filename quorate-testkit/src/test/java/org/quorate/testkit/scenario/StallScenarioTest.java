package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.wire.Message.BodyCase;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Loads and faults under which calls have stalled or failed; see unexplained-stalls.md. */
@Tag("slow")
class StallScenarioTest extends Scenario {
  /** In simulated time. The shortest reported stall took 3.5 s. */
  private static final long MAX_CALL_MILLIS = 3_000;

  private static final int ACCOUNT_COUNT = 12;

  private final List<Call> calls = new ArrayList<>();
  private final List<Long> durationsMillis = new ArrayList<>();

  /** The oldest attempt waits for the youngest's append, which waits for the second's append. */
  @Test
  void detectsDeadlockThroughAppendThatHasAllItsLocks() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(3);
    MessageRule oldestWrites =
        holdMessages(
            Messages.matchSenders(clients.get(0))
                .and(
                    envelope ->
                        envelope.message().getLockRequest().getEntriesList().stream()
                            .anyMatch(entry -> entry.getChange().hasAppend())));
    TransactionRequest oldest =
        TransactionRequest.newBuilder().put(KEY, "5").append("ledger/1", "a").build();
    calls.add(startTransaction(clients.get(0), createReadAndCommit(KEY, oldest)));
    awaitMatches(oldestWrites, 3);
    calls.add(
        startCommit(
            clients.get(1),
            TransactionRequest.newBuilder().add(KEY, 1, 0, 99).append("ledger/2", "b").build()));
    awaitLocks("ledger/2", 1, nodeA, nodeB, nodeC);
    calls.add(
        startCommit(
            clients.get(2),
            TransactionRequest.newBuilder()
                .append("ledger/1", "c")
                .append("ledger/2", "c")
                .build()));
    awaitLocks("ledger/1", 1, nodeA, nodeB, nodeC);

    oldestWrites.release();

    calls.forEach(Scenario::assertCommitted);
    assertThat(NodeState.getCount(clients.get(1), "deadlocks_suspected")).isPositive();
    verifyRecord(3, "6");
  }

  @Test
  void commitsContendedPutsAddsAndAppendsWithoutStall() {
    startCluster(
        3,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(1), Duration.ofMillis(8))));
    Random random = cluster.createRandom();
    long endMillis = cluster.getQueue().getMillis() + 10_000;

    addClients(24).forEach(client -> runClosedLoop(client, random, endMillis));
    runSeconds(10);

    verifyNoStall();
  }

  @Test
  void commitsSmallWritesWithoutStallWhileUploadsSplitShard() {
    startCluster(
        7,
        createSettings()
            .withGenesis(genesis -> genesis.setSplitBytes(4 << 20))
            .withDatagrams(new DatagramSettings(1_280, 5_000_000)));
    SimulatedClient uploader = addClient();
    SimulatedClient writer = addClient();
    String value = "x".repeat(250_000);

    for (int index = 0; index < 100; index++) {
      calls.add(
          startCommit(
              uploader, TransactionRequest.newBuilder().put("big/" + index, value).build()));
      startTimedCommit(
          writer, TransactionRequest.newBuilder().put("small/" + index, "1").build(), () -> {});
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(cluster.getShardMap().getEntries()).hasSizeGreaterThan(1);
    verifyNoStall();
  }

  @Test
  void exportsWhileThreeOwnersPauseAndThreeRestart() {
    startCluster(7);
    writeRecords(Map.of("other", "1"));
    MessageRule scans = dropMessages(matchKind(BodyCase.SCAN_REQUEST));
    PendingResult<ExportResult> export = addClient().startExport(List.of(), () -> 0);
    awaitMatches(scans, 1);
    List<SimulatedNode> paused = cluster.getNodes().subList(0, 3);

    paused.forEach(SimulatedNode::pause);
    cluster.getNodes().subList(3, 6).forEach(SimulatedNode::restart);
    scans.remove();
    runSeconds(5);
    paused.forEach(SimulatedNode::resume);

    assertThat(export.awaitResult().problem()).isNull();
    assertThat(export.awaitResult().records()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 24 * 365})
  void commitsFirstCallOfClientWhoseNetworkTimeIsBeyondHorizon(int offsetHours) {
    startCluster(3);
    SimulatedClient client = addClient();
    NetworkClock clock = client.getSession().getContext().clock();
    clock.replaceSamples(
        nodeA.getHost().getPeer(), clock.getMillis() + Duration.ofHours(offsetHours).toMillis(), 0);

    assertCommitted(startCommit(client, createBlindPut("9")));

    verifyRecord(2, "9");
  }

  private void runClosedLoop(SimulatedClient client, Random random, long endMillis) {
    List<Integer> accounts = new ArrayList<>(IntStream.range(0, ACCOUNT_COUNT).boxed().toList());
    Collections.shuffle(accounts, random);
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (int account : accounts.subList(0, 3)) {
      switch (random.nextInt(3)) {
        case 0 -> request.put("account/" + account, "1");
        case 1 -> request.add("account/" + account, 1, 0, Long.MAX_VALUE);
        default -> request.append("ledger/" + account, "x");
      }
    }
    startTimedCommit(
        client,
        request.build(),
        () -> {
          if (cluster.getQueue().getMillis() < endMillis) {
            runClosedLoop(client, random, endMillis);
          }
        });
  }

  private void startTimedCommit(
      SimulatedClient client, TransactionRequest request, Runnable onEnd) {
    Call call = startCommit(client, request);
    calls.add(call);
    pollResult(call, cluster.getQueue().getMillis(), onEnd);
  }

  private void pollResult(Call call, long startMillis, Runnable onEnd) {
    if (call.result().isDone()) {
      durationsMillis.add(cluster.getQueue().getMillis() - startMillis);
      onEnd.run();
    } else {
      cluster.getQueue().scheduleMillis(10, () -> pollResult(call, startMillis, onEnd));
    }
  }

  private void verifyNoStall() {
    List.copyOf(calls).forEach(Scenario::assertCommitted);
    runSeconds(1);
    assertThat(Collections.max(durationsMillis)).isLessThan(MAX_CALL_MILLIS);
    verifyRecord(1, "10");
  }
}
