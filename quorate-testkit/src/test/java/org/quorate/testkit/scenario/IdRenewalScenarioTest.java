package org.quorate.testkit.scenario;

import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.MessageRule;

/** The owners must not abort the ID of a function that is still running. */
class IdRenewalScenarioTest extends Scenario {
  private SimulatedClient client;

  @Test
  void commitsAlthoughOneOwnerMissesFirstLockRequest() {
    TransactionId id = createOldId();
    MessageRule loss =
        dropMessages(matchRecipients(nodeA).and(envelope -> envelope.message().hasLockRequest()));
    Call call = startSlowFunction(id);
    runSeconds(1);

    loss.remove();

    assertCommitted(call);
  }

  @Test
  void commitsAlthoughOneOwnerRestarts() {
    Call call = startSlowFunction(createOldId());
    runSeconds(1);

    nodeA.restart();

    assertCommitted(call);
  }

  @Test
  void commitsAfterAttemptThatOutlastsQuietPeriod() {
    startCluster(3);
    client = addClient();
    client.setTimeout(Duration.ofSeconds(60));
    long readEndMillis = cluster.getQueue().getMillis() + 20_000;

    assertCommitted(
        startTransaction(client, transaction -> readUntil(transaction, readEndMillis, 0)));
  }

  /** Reads a new key every 500 ms, and then pauses long enough to lose its locks. */
  private void readUntil(TransactionContext transaction, long readEndMillis, int index) {
    transaction.read(
        List.of("key/" + index),
        records -> {
          if (cluster.getQueue().getMillis() < readEndMillis) {
            runAt(
                cluster.getQueue().getMillis() + 500,
                () -> readUntil(transaction, readEndMillis, index + 1));
          } else {
            runAt(readEndMillis + 5_000, () -> transaction.commit(createBlindPut("slow")));
          }
        },
        () -> {});
  }

  private TransactionId createOldId() {
    startCluster(3);
    client = addClient();
    TransactionId id = client.createTransactionId();
    runSeconds(20);
    return id;
  }

  private Call startSlowFunction(TransactionId id) {
    long endMillis = cluster.getQueue().getMillis() + 12_000;
    return startTransaction(
        client,
        id,
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> runAt(endMillis, () -> transaction.commit(createBlindPut("slow"))),
                () -> {}));
  }

  private void runAt(long timeMillis, Runnable task) {
    client
        .getSession()
        .getContext()
        .schedule(Math.max(0, timeMillis - cluster.getQueue().getMillis()), task);
  }
}
