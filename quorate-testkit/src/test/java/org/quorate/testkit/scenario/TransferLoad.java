package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Scenario.parseNumber;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;

/** Clients that move 1 between random accounts, and readers that check the sum, until stopped. */
final class TransferLoad {
  private static final int INITIAL_BALANCE = 10;
  private static final long THINK_MILLIS = 100;

  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Random random;
  private final List<String> accounts;
  private final List<Scenario.Call> calls = new ArrayList<>();
  private final Multiset<String> commitCounts = TreeMultiset.create();
  private int snapshotCount;
  private boolean isStopped;

  /** Creates {@code accountCount} accounts. */
  TransferLoad(Scenario scenario, int accountCount) {
    this.scenario = scenario;
    cluster = scenario.cluster;
    random = cluster.createRandom();
    accounts = IntStream.range(0, accountCount).mapToObj(index -> "account/" + index).toList();
    scenario.writeRecords(Maps.toMap(accounts, account -> Integer.toString(INITIAL_BALANCE)));
  }

  /** Returns a function that moves 1 from {@code source} to {@code target}. */
  static TransactionBody createTransfer(
      String source, String target, Consumer<Map<String, VersionedValue>> onRead) {
    return transaction ->
        transaction.read(
            List.of(source, target),
            records -> {
              onRead.accept(records);
              transaction.commit(
                  TransactionRequest.newBuilder()
                      .put(source, Long.toString(parseNumber(records.get(source)) - 1))
                      .put(target, Long.toString(parseNumber(records.get(target)) + 1))
                      .build());
            },
            () -> {});
  }

  static long sumBalances(Map<String, VersionedValue> records) {
    return records.values().stream().mapToLong(Scenario::parseNumber).sum();
  }

  List<String> getAccounts() {
    return accounts;
  }

  List<SimulatedClient> startWriters(int clientCount) {
    List<SimulatedClient> clients = scenario.addClients(clientCount);
    clients.forEach(this::startTransfer);
    return clients;
  }

  void startReader() {
    startSnapshot(scenario.addClient());
  }

  /** Waits until every account has had {@code commitCount} more acknowledged commits. */
  void awaitCommits(int commitCount) {
    commitCounts.clear();
    scenario.waitUntil(
        () -> accounts.stream().allMatch(account -> commitCounts.count(account) >= commitCount));
  }

  int getSnapshotCount() {
    return snapshotCount;
  }

  /** Stops the load, and checks that exactly the committed transfers are applied, once each. */
  void stopAndVerify() {
    isStopped = true;
    long commitCount = 0;
    for (Scenario.Call call : calls) {
      TransactionResult result =
          call.client().isRunning() || call.result().isDone()
              ? call.awaitResult()
              : new TransactionResult.Unknown(call.id());
      if (result instanceof TransactionResult.Unknown) {
        Outcome outcome = scenario.resolveOutcome(call.id());
        assertThat(outcome).isIn(Outcome.COMMITTED, Outcome.ABORTED);
        commitCount += outcome == Outcome.COMMITTED ? 1 : 0;
      } else if (result instanceof TransactionResult.Committed) {
        commitCount++;
      }
    }
    Map<String, VersionedValue> records = scenario.auditRecords(accounts);
    assertConserved(records);
    assertThat(records.values().stream().mapToLong(VersionedValue::getVersion).sum())
        .isEqualTo(accounts.size() + 2 * commitCount);
  }

  private void startTransfer(SimulatedClient client) {
    List<String> shuffled = new ArrayList<>(accounts);
    Collections.shuffle(shuffled, random);
    TransactionId id = client.getSession().getCoordinator().createTransactionId();
    PendingResult<TransactionResult> pending =
        client.startTransaction(id, createTransfer(shuffled.get(0), shuffled.get(1), read -> {}));
    calls.add(new Scenario.Call(client, id, pending));
    pending.addCallback(
        result -> {
          if (result instanceof TransactionResult.Committed) {
            commitCounts.addAll(shuffled.subList(0, 2));
          }
          scheduleNext(() -> startTransfer(client));
        });
  }

  private void startSnapshot(SimulatedClient client) {
    client
        .startSnapshot(accounts)
        .addCallback(
            snapshot -> {
              snapshot.ifPresent(this::assertConserved);
              snapshotCount += snapshot.isPresent() ? 1 : 0;
              scheduleNext(() -> startSnapshot(client));
            });
  }

  private void scheduleNext(Runnable operation) {
    cluster
        .getQueue()
        .scheduleMillis(
            random.nextLong(2 * THINK_MILLIS),
            () -> {
              if (!isStopped) {
                operation.run();
              }
            });
  }

  private void assertConserved(Map<String, VersionedValue> records) {
    assertThat(sumBalances(records)).isEqualTo((long) INITIAL_BALANCE * accounts.size());
  }
}
