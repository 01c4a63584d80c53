package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A function reads many records one by one, and holds its read lock on the first throughout. */
class LongFunctionScenarioTest extends Scenario {
  private static final int READ_COUNT = 30;

  private SimulatedClient reader;
  private SimulatedClient waiter;
  private SimulatedClient holder;

  @ParameterizedTest
  @CsvSource({"10,0", "2000,0", "10,1", "2000,3"})
  void snapshotPassesReadLocks(int valueBytes, int waiterCount) {
    String value = "x".repeat(valueBytes);
    Call function = startLongFunction(value);
    List<Call> waiters = new ArrayList<>();
    for (int index = 0; index < waiterCount; index++) {
      waiters.add(startWaiter());
    }
    runSeconds(1);

    assertThat(reader.startSnapshot(List.of(KEY)).awaitResult())
        .contains(Map.of(KEY, createValue(2, value)));
    assertThat(function.result().isDone()).isFalse();
    assertCommitted(function);
    waiters.forEach(Scenario::assertCommitted);
    cluster.checkHistory();
  }

  /** Without progress messages, nothing shows that an attempt cannot commit below the snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotWaitsForReadLockWithoutProgress(boolean isWaiterSilent) {
    startLongFunction("x");
    startWaiter();
    dropMessages(
        Messages.matchMessage(Message::hasProgress)
            .and(Messages.matchSenders(isWaiterSilent ? waiter : holder)));
    dropMessages(Messages.RECOVERY);
    runSeconds(3);

    PendingResult<Optional<Map<String, VersionedValue>>> snapshot =
        reader.startSnapshot(List.of(KEY));
    runSeconds(3);

    assertThat(snapshot.isDone()).isFalse();
  }

  private Call startLongFunction(String value) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(190), Duration.ofMillis(220));
    startCluster(3, createSettings().withLinks(links));
    reader = addClient();
    waiter = addClient();
    writeRecords(Map.of(KEY, value));
    holder = addClient();
    holder.setTimeout(Duration.ofSeconds(60));
    Call call = startTransaction(holder, transaction -> readNextRecord(transaction, 0));
    runSeconds(2);
    return call;
  }

  private Call startWaiter() {
    waiter.setTimeout(Duration.ofSeconds(60));
    return startCommit(waiter, TransactionRequest.newBuilder().put(KEY, "waiter").build());
  }

  private static void readNextRecord(TransactionContext transaction, int index) {
    if (index == READ_COUNT) {
      transaction.commit(TransactionRequest.newBuilder().put("result", "done").build());
      return;
    }
    transaction.read(
        List.of(index == 0 ? KEY : "item/" + index),
        records -> readNextRecord(transaction, index + 1),
        () -> {});
  }
}
