package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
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
    Call call = startSlowFunction(id, 12_000);
    runSeconds(1);

    loss.remove();

    assertCommitted(call);
    assertThat(cluster.sumCounters()).doesNotContainKey("receipts_resolved_unprompted");
  }

  @Test
  void commitsAlthoughOneOwnerRestarts() {
    Call call = startSlowFunction(createOldId(), 12_000);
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

  @Test
  void commitsAlthoughOneOwnerMissesEveryRenewal() {
    Call call = startLongFunction();

    dropMessages(matchSenders(client).and(matchRecipients(nodeA)));

    assertCommitted(call);
    assertThat(cluster.sumCounters().get("receipts_resolved_unprompted")).isBetween(1L, 4L);
  }

  @Test
  void commitsAlthoughOneOwnerIsPartitioned() {
    Call call = startLongFunction();

    MessageRule partition = dropMessages(matchSenders(nodeA).or(matchRecipients(nodeA)));
    runSeconds(18);
    partition.remove();

    assertCommitted(call);
  }

  /** The timer of the owner that is cut off has expired, and the outage delays one renewal. */
  @ParameterizedTest
  @ValueSource(ints = {10, 13, 16, 19, 22, 25})
  void commitsAlthoughOneOwnerIsCutOffAndClientHasOutage(int outageStartSeconds) {
    Call call = startLongFunction();
    dropMessages(matchSenders(client).and(matchRecipients(nodeA)));
    runSeconds(outageStartSeconds);

    MessageRule outage = dropMessages(matchSenders(client));
    runSeconds(6);
    outage.remove();

    assertCommitted(call);
  }

  @Test
  void resolvesIdOfRunningCall() {
    Call call = startLongFunction();
    runSeconds(5);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertRefused(call, RefusalReason.ABORTED);
  }

  @Test
  void settlesIdWhoseCoordinatorCrashesAfterRefusedAbort() {
    Call call = startLongFunction();
    dropMessages(matchSenders(client).and(matchRecipients(nodeA)));
    waitUntil(() -> cluster.sumCounters().containsKey("receipts_resolved_unprompted"));
    awaitMessage(Messages.LOCK_REQUEST.and(matchSenders(client)).and(matchRecipients(nodeB)));
    SimulatedClient observer = addClient();

    client.crash();
    runSeconds(SETTLE_BOUND.toSeconds() - 1);

    assertThat(observer.startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
  }

  /** Starts a function of 35 s, and returns once all owners have its first lock request. */
  private Call startLongFunction() {
    startCluster(3);
    client = addClient();
    client.setTimeout(Duration.ofSeconds(60));
    Call call = startSlowFunction(client.createTransactionId(), 35_000);
    runSeconds(1);
    return call;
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

  private Call startSlowFunction(TransactionId id, long durationMillis) {
    long endMillis = cluster.getQueue().getMillis() + durationMillis;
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
