package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.VersionFloors;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;

/** Random transactions of every kind of lock. Each appends its own token to each of its keys. */
final class LedgerLoad {
  /** {@code callStarter} starts another call of the same transaction. */
  record Entry(
      TransactionId id,
      String token,
      List<String> keys,
      String readOnlyKey,
      PendingResult<TransactionResult> result,
      Function<SimulatedClient, PendingResult<TransactionResult>> callStarter) {}

  record Snapshot(long startMicros, long endMicros, Map<String, VersionedValue> records) {}

  static final List<String> SHARED_KEYS =
      IntStream.range(0, 10).mapToObj(index -> "ledger/" + index).toList();

  final List<Entry> entries = new ArrayList<>();
  final List<Snapshot> snapshots = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final Random random;
  private List<SimulatedClient> clients = List.of();
  private int tokenCount;

  LedgerLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.createRandom();
    cluster.getRecorder().declareLedgers("ledger/");
    cluster.getRecorder().declareLedgers("new/");
  }

  void setClients(List<SimulatedClient> clients) {
    this.clients = clients;
  }

  /** Returns the keys that a transaction writes. */
  Set<String> listKeys() {
    Set<String> keys = new TreeSet<>();
    entries.forEach(entry -> keys.addAll(entry.keys()));
    return keys;
  }

  /** Starts {@code count} transactions, each within {@code maxIntervalMillis} of the last. */
  void runTransactions(int count, int maxIntervalMillis) {
    for (int index = 0; index < count; index++) {
      SimulatedClient client = clients.get(random.nextInt(clients.size()));
      if (client.isRunning()) {
        client
            .startCreateTransactionId()
            .addCallback(created -> created.ifPresent(id -> startTransaction(client, id)));
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(maxIntervalMillis)));
    }
  }

  /** Records a snapshot of {@code keys} and passes it on, unless they are unavailable. */
  void readSnapshot(
      SimulatedClient client, List<String> keys, Consumer<Map<String, VersionedValue>> callback) {
    long startMicros = cluster.getRecorder().getMicros();
    client
        .startSnapshot(keys)
        .addCallback(
            result ->
                result.ifPresent(
                    records -> {
                      snapshots.add(
                          new Snapshot(startMicros, cluster.getRecorder().getMicros(), records));
                      callback.accept(records);
                    }));
  }

  private void startTransaction(SimulatedClient client, TransactionId id) {
    String token = "<" + tokenCount++ + ">";
    List<String> shuffled = new ArrayList<>(SHARED_KEYS);
    Collections.shuffle(shuffled, random);
    // Two transactions compete for each key without a row.
    List<String> keys = List.of(shuffled.get(0), shuffled.get(1), "new/" + tokenCount / 2);
    String readOnlyKey = random.nextBoolean() ? shuffled.get(2) : "new/" + (tokenCount / 2 + 1);
    Consumer<Function<SimulatedClient, PendingResult<TransactionResult>>> startCall =
        starter ->
            entries.add(new Entry(id, token, keys, readOnlyKey, starter.apply(client), starter));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    List<String> readKeys = new ArrayList<>(keys);
    readKeys.add(readOnlyKey);
    switch (random.nextInt(3)) {
      case 0 -> {
        keys.forEach(key -> request.append(key, token));
        startCall.accept(caller -> caller.startCommit(id, request.build()));
      }
      case 1 ->
          startCall.accept(
              caller ->
                  caller.startTransaction(
                      id,
                      transaction ->
                          transaction.read(
                              readKeys,
                              records ->
                                  transaction.commit(
                                      putTokens(
                                          TransactionRequest.newBuilder(), keys, records, token)),
                              () -> {})));
      default ->
          readSnapshot(
              client,
              readKeys,
              records -> {
                records.forEach(
                    (key, record) -> request.expect(key, chooseExpectedVersion(record)));
                TransactionRequest puts = putTokens(request, keys, records, token);
                startCall.accept(caller -> caller.startCommit(id, puts));
              });
    }
  }

  private long chooseExpectedVersion(VersionedValue record) {
    boolean isUnwritten = record.getVersion() % VersionFloors.ALIGNMENT == 0;
    return isUnwritten && random.nextBoolean() ? 0 : record.getVersion();
  }

  private static TransactionRequest putTokens(
      TransactionRequest.Builder request,
      List<String> keys,
      Map<String, VersionedValue> records,
      String token) {
    keys.forEach(key -> request.put(key, getText(records, key) + token));
    return request.build();
  }

  static String getText(Map<String, VersionedValue> records, String key) {
    return Strings.nullToEmpty(requireNonNull(records.get(key)).getString());
  }
}
