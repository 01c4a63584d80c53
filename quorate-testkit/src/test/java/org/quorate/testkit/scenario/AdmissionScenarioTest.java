package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Records;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Many transactions that read one record in order to write it, and queue at its owners. */
class AdmissionScenarioTest extends Scenario {
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(22);

  @Test
  void commitsOldestFirstWithOneQueuedAttemptEach() {
    startSteadyCluster();
    List<SimulatedClient> clients = addClients(20);
    MessageRule outcomes = blockRecord(20);
    List<Call> calls = new ArrayList<>();
    List<Call> commits = new ArrayList<>();
    List<MessageRule> reads = new ArrayList<>();
    for (SimulatedClient client : clients) {
      reads.add(holdMessages(LOCK_REQUEST.and(matchSenders(client))));
      Call call = startPurchase(client);
      call.result().addCallback(result -> commits.add(call));
      calls.add(call);
      // This exceeds the error of network time, which defines the age of a transaction.
      cluster.runFor(MAX_ROUND_TRIP);
    }
    for (MessageRule rule : Lists.reverse(reads)) {
      rule.release();
      cluster.runFor(MAX_ROUND_TRIP);
    }

    outcomes.release();

    calls.forEach(Scenario::assertCommitted);
    assertThat(Lists.transform(commits, calls::indexOf)).isSorted();
    assertThat(clients).extracting(client -> getCount(client, "attempts")).containsOnly(2L);
    verifyRecord(22, "0");
  }

  @Test
  void queuedTransactionsHoldNoOtherLocks() {
    startSteadyCluster();
    writeRecords(Map.of("reserve", "10"));
    List<SimulatedClient> clients = addClients(10);
    MessageRule outcomes = blockRecord(10);
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(startTransaction(client, TransferLoad.createTransfer(KEY, "reserve", read -> {})));
    }

    runSeconds(1);

    assertThat(clients).extracting(client -> getCount(client, "queue_waits")).containsOnly(1L);
    assertThat(cluster.getOwners("reserve"))
        .allMatch(owner -> countStoredLocks(owner, "reserve") == 0);
    assertCommitted(
        startCommit(
            TransactionRequest.newBuilder().expect("reserve", 1).put("reserve", "0").build()));
    outcomes.release();
    calls.forEach(Scenario::assertCommitted);
    verifyRecords(Map.of(KEY, createValue(12, "0"), "reserve", createValue(12, "10")));
  }

  @Test
  void refusesTransactionsWhoseTurnWouldComeTooLate() {
    startSteadyCluster();
    List<SimulatedClient> clients = addClients(50);
    clients.forEach(client -> client.setTimeout(Duration.ofMillis(2_800)));
    MessageRule outcomes = blockRecord(50);
    List<Call> calls = startPurchases(clients);

    List<Call> refused = calls.stream().filter(call -> call.result().isDone()).toList();
    outcomes.release();

    // Half of the timeout holds 27 to 32 commits of 4/3 round trips and 20 ms, the 4 locks
    // included.
    assertThat(refused).hasSizeBetween(22, 27).doesNotContainAnyElementsOf(calls.subList(0, 23));
    for (Call call : refused) {
      assertRefused(call, RefusalReason.CONFLICT);
      assertThat(((TransactionResult.Refused) call.awaitResult()).detail())
          .isEqualTo(
              "more transactions wait for key \"%s\" than it can commit within the timeout", KEY);
    }
    calls.removeAll(refused);
    calls.forEach(Scenario::assertCommitted);
    verifyRecord(2 + calls.size(), Integer.toString(refused.size()));
  }

  @Test
  void snapshotsBypassQueue() {
    startSteadyCluster();
    SimulatedClient reader = addClient();
    List<SimulatedClient> clients = addClients(30);
    MessageRule outcomes = blockRecord(30);
    List<Call> calls = startPurchases(clients);
    outcomes.release();

    for (int index = 0; index < 3; index++) {
      VersionedValue record = requireNonNull(reader.readSnapshot(List.of(KEY)).get(KEY));
      assertThat(record.getVersion() + parseNumber(record)).isEqualTo(32);
    }

    assertThat(calls).filteredOn(call -> call.result().isDone()).hasSizeLessThan(15);
    calls.forEach(Scenario::assertCommitted);
    verifyRecord(32, "0");
  }

  /**
   * The owners learn of the last commit in one round trip, and then admit 1, 16 and the last 40
   * transactions, in up to three round trips each. One at a time would take at least 57.
   */
  @Test
  void answersWholeQueueWithinFewRoundTripsOfSellingOut() {
    startSteadyCluster();
    List<SimulatedClient> clients = addClients(60);
    MessageRule outcomes = blockRecord(3);
    List<Call> calls = startPurchases(clients);
    assertThat(clients).extracting(client -> getCount(client, "queue_waits")).containsOnly(1L);

    outcomes.release();
    waitUntil(() -> calls.stream().filter(call -> call.result().isDone()).count() >= 3);
    cluster.runFor(MAX_ROUND_TRIP.multipliedBy(10));

    assertThat(calls).allMatch(call -> call.result().isDone());
    assertCommitsAndRefusals(calls, 3, RefusalReason.ABORTED);
    verifyRecord(5, "0");
  }

  /** With little jitter, all owners see the requests in one order. */
  private void startSteadyCluster() {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(9), MAX_ROUND_TRIP.dividedBy(2));
    startCluster(7, createSettings().withLinks(links));
  }

  /**
   * Commits {@code stock} as version 2, and fills its lock slots with orphans. Every later
   * transaction is queued until the returned rule is released.
   */
  private MessageRule blockRecord(int stock) {
    writeRecords(Map.of(KEY, Integer.toString(stock)));
    List<SimulatedClient> holders = addClients(Records.MAX_PREDECESSOR_COUNT + 1);
    MessageRule recovery = holdMessages(RECOVERY);
    for (SimulatedClient holder : holders) {
      startPurchase(holder);

      holder.crash();
    }
    runSeconds(1);
    return recovery;
  }

  /** Starts purchases of distinct ages, and waits until the owners have answered their reads. */
  private List<Call> startPurchases(List<SimulatedClient> clients) {
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(startPurchase(client));
      cluster.runFor(Duration.ofMillis(5));
    }
    cluster.runFor(MAX_ROUND_TRIP.multipliedBy(2));
    return calls;
  }

  /** Starts a transaction that lowers the stock by 1, or cancels if it is 0. */
  private Call startPurchase(SimulatedClient client) {
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> {
                  long stock = parseNumber(requireNonNull(records.get(KEY)));
                  if (stock == 0) {
                    transaction.cancel();
                  } else {
                    transaction.commit(createBlindPut(Long.toString(stock - 1)));
                  }
                },
                () -> {}));
  }
}
