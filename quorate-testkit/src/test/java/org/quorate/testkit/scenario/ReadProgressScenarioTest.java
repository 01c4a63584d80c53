package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.HashedKeys;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** On a healthy network, every read ends and every watch delivers while commits continue. */
@Tag("slow")
class ReadProgressScenarioTest extends Scenario {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);

  @Test
  void distantSnapshotsOfBusyKeyFinish() {
    startCluster(7);

    verifySnapshotsFinish(addDistantClient(300));
  }

  @Test
  void snapshotsFinishWhileCommitsAreAheadOfClock() {
    startCluster(7);
    SimulatedClient fastClient = addClient();
    TransactionId id = fastClient.createTransactionId();
    advanceNetworkTime(fastClient, Duration.ofMinutes(20).toMillis());
    assertCommitted(startCommit(fastClient, id, createBlindPut("0")));

    verifySnapshotsFinish(addDistantClient(100));
  }

  @Test
  void overlappingSnapshotsOfHotRecordShareBarriersAndFinish() {
    startCluster(3);
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(300)));
    List<Envelope> barriers = watchMessages(Messages.matchMessage(Message::hasBarrierRequest));
    List<Call> calls = new ArrayList<>();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    while (snapshots.size() < 100 || !snapshots.stream().allMatch(PendingResult::isDone)) {
      String key = "count/" + calls.size() % 500;
      calls.add(
          startCommit(
              writer,
              TransactionRequest.newBuilder()
                  .add(KEY, 1, 0, Long.MAX_VALUE)
                  .add(key, 1, 0, Long.MAX_VALUE)
                  .build()));
      if (calls.size() % 10 == 0 && snapshots.size() < 100) {
        snapshots.add(reader.startSnapshot(List.of(KEY, key)));
      }
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    assertThat(
            barriers.stream()
                .map(barrier -> barrier.message().getBarrierRequest().getTimestamp())
                .distinct())
        .isNotEmpty()
        .hasSizeLessThan(snapshots.size() / 4);
    calls.forEach(Scenario::assertCommitted);
    cluster.checkHistory();
  }

  /** The watch must discard each result that a call of its client has overtaken. */
  @Test
  void watchAdvancesWhileItsClientAppendsAndReads() {
    startCluster(7);
    List<String> keys = List.of("ledger/ada");
    cluster.getRecorder().declareLedgers("ledger/");
    SimulatedClient client = addClient();
    List<Long> eventMillis = new ArrayList<>();
    client.startWatch(keys, records -> eventMillis.add(cluster.getQueue().getMillis()));
    waitUntil(() -> !eventMillis.isEmpty());
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300)));

    for (int index = 0; index < 320; index++) {
      startCommit(client, TransactionRequest.newBuilder().append(keys.get(0), index + ";").build());
      client.startSnapshot(keys);
      cluster.runFor(Duration.ofMillis(125));

      assertThat(cluster.getQueue().getMillis() - Iterables.getLast(eventMillis))
          .as("the simulated milliseconds since the last event")
          .isLessThan(5_000);
    }
  }

  /** At these delays an append is nearly always pending, so a validation of its key would fail. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsAndWatchOfLedgerWithSteadyAppendsNeedNoBarrier(int keyCount) {
    startCluster(7);
    List<String> keys = List.of("ledger/ada", KEY, "stock/absent").subList(0, keyCount);
    String ledgerKey = keys.get(0);
    cluster.getRecorder().declareLedgers("ledger/");
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    List<Map<String, VersionedValue>> events = new ArrayList<>();
    addClient().startWatch(keys, events::add);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300)));
    List<Call> calls = new ArrayList<>();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    for (int index = 0; index < 60; index++) {
      calls.add(
          startCommit(
              writer, TransactionRequest.newBuilder().append(ledgerKey, index + ";").build()));
      cluster.runFor(Duration.ofMillis(500));
      snapshots.add(reader.startSnapshot(keys));
    }

    calls.forEach(Scenario::assertCommitted);
    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    waitUntil(() -> requireNonNull(Iterables.getLast(events).get(ledgerKey)).getVersion() == 60);
    assertThat(cluster.sumCounters()).doesNotContainKey("read_barriers");
    cluster.checkHistory();
  }

  @Test
  void watchDeliversWhileClientRepeatsCommittedId() {
    startCluster(7);
    SimulatedClient client = addDistantClient(100);
    TransactionRequest request = TransactionRequest.newBuilder().put("stock/saw", "1").build();
    Call first = startCommit(client, request);
    assertCommitted(first);
    List<Long> versions = watchVersions(client);
    Call change = null;
    List<Call> retries = new ArrayList<>();

    for (int index = 0; index < 250; index++) {
      retries.add(startCommit(client, first.id(), request));
      if (index == 50) {
        change = startCommit(createBlindPut("9"));
      }
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(versions).containsExactly(1L, 2L);
    assertCommitted(requireNonNull(change));
    retries.forEach(Scenario::assertCommitted);
    verifyRecord(2, "9");
  }

  @Test
  void watchDeliversDeletionUnderHashedKeyBeforeItsRenewal() {
    startCluster(7);
    List<Long> versions = watchVersions(addClient());
    runSeconds(3);

    assertCommitted(
        startCommit(TransactionRequest.newBuilder().delete(HashedKeys.hashKey(KEY)).build()));
    runSeconds(3);

    assertThat(versions).containsExactly(1L, 2L);
  }

  /** The commits continue until every snapshot has a result or has timed out. */
  private void verifySnapshotsFinish(SimulatedClient reader) {
    SimulatedClient writer = addClient();
    TransactionRequest increment =
        TransactionRequest.newBuilder().add(KEY, 1, 0, Long.MAX_VALUE).build();
    List<Call> calls = new ArrayList<>();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    while (snapshots.size() < 10 || !snapshots.stream().allMatch(PendingResult::isDone)) {
      calls.add(startCommit(writer, increment));
      if (calls.size() % 7 == 0 && snapshots.size() < 10) {
        snapshots.add(reader.startSnapshot(List.of(KEY)));
      }
      cluster.runFor(COMMIT_INTERVAL);
    }

    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    calls.forEach(Scenario::assertCommitted);
    auditRecords(List.of(KEY));
  }

  private List<Long> watchVersions(SimulatedClient client) {
    List<Long> versions = new ArrayList<>();
    client.startWatch(
        List.of(KEY), records -> versions.add(requireNonNull(records.get(KEY)).getVersion()));
    waitUntil(() -> !versions.isEmpty());
    return versions;
  }

  /** Returns a client with {@code delayMillis} in each direction. Other links take 2 ms. */
  private SimulatedClient addDistantClient(int delayMillis) {
    SimulatedClient client = cluster.addClient();
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                List.of(sender, recipient).contains(client.getHost())
                    ? delayMillis * 1_000L
                    : 2_000);
    client.readSnapshot(List.of(KEY));
    return client;
  }
}
