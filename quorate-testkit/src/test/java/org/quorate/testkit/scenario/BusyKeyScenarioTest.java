package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** Functions on keys that rivals use continuously get their results, on a wide-area network. */
final class BusyKeyScenarioTest extends MemberScenario {
  private static final String COUNTER = "ban/count";
  private static final TransactionRequest EMPTY = TransactionRequest.newBuilder().build();
  private static final TransactionRequest BOOKING =
      TransactionRequest.newBuilder().put(CALENDAR, "ada").build();

  private SimulatedClient ada;
  private SimulatedClient rival;

  @BeforeEach
  void startClients() {
    startClusterAndClients(createSettings());
  }

  private void startClusterAndClients(ClusterSettings settings) {
    startLendingCluster(3, settings);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(120)));
    ada = addMember("ada");
    rival = addClient();
    runSeconds(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void brokenGuardIsReportedAfterReadOfBusyKey(boolean isMember) {
    TransactionRequest overdraft =
        TransactionRequest.newBuilder().add(DEPOSIT, -60, 0, Long.MAX_VALUE).build();

    Call call =
        runAmongUpdates(isMember ? ada : addClient(), createReadAndCommit(COUNTER, overdraft));

    assertRefused(call, RefusalReason.GUARD);
    verifyChanges(Map.of());
  }

  @Test
  void queuedFunctionWaitsUntilMembersTimeout() {
    ada.setTimeout(Duration.ofSeconds(60));
    List<Call> calls = queueRivals(CALENDAR, BOOKING);

    calls.add(startTransaction(ada, createReadAndCommit(CALENDAR, BOOKING)));

    calls.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(1 + calls.size(), "ada"));
  }

  @Test
  void queuedRequestWaitsUntilMembersTimeout() {
    ada.setTimeout(Duration.ofSeconds(60));
    List<Call> calls =
        queueRivals(DEPOSIT, TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, 100).build());

    calls.add(startCommit(ada, createPayment(5, 5).build()));

    calls.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(OTHER_DEPOSIT))).containsValue(createValue(2, "75"));
  }

  @Test
  void transferCommitsDuringSlowFunctionOfReadOnlyMember() {
    SimulatedClient reader = cluster.addClient(createMember("eve", "read:deposit/*"));
    Call read =
        startTransaction(reader, createFunction(reader, List.of(OTHER_DEPOSIT), 4_000, EMPTY));
    ada.setTimeout(Duration.ofMillis(3_500));

    // The first transfer causes a rerun, which asks for a longer lock.
    for (int executionIndex = 0; executionIndex < 2; executionIndex++) {
      awaitLocks(OTHER_DEPOSIT, 1, nodeA, nodeB, nodeC);
      assertCommitted(
          startTransaction(ada, createReadAndCommit(DEPOSIT, createPayment(1, 1).build())));
      awaitLocks(OTHER_DEPOSIT, 0, nodeA, nodeB, nodeC);
    }

    assertThat(read.result().isDone()).isFalse();
  }

  /** Each transfer gives way to the older functions, so it can wait for all of their locks. */
  @Test
  void transfersCommitAmongSlowFunctionsOfReadOnlyMember() {
    runTransfersAmongSlowFunctions(Duration.ofSeconds(12), Scenario::assertCommitted);
  }

  /** About 1 seed in 30 has a transfer that times out, and the first such seed ends the test. */
  @Test
  @ExpectedToFail(value = "delegated-function-starves", withExceptions = KnownBugError.class)
  void transfersWithShortTimeoutCommitAmongSlowFunctionsOfReadOnlyMember() {
    for (long seed = 1; seed <= 200; seed++) {
      startClusterAndClients(ClusterSettings.createDefault(seed));
      runTransfersAmongSlowFunctions(
          Duration.ofSeconds(8),
          call -> {
            KnownBugError.throwIf(isRefused(call, RefusalReason.CONFLICT));
            assertCommitted(call);
          });
    }
  }

  private void runTransfersAmongSlowFunctions(Duration timeout, Consumer<Call> resultCheck) {
    SimulatedClient reader = cluster.addClient(createMember("eve", "read:deposit/*"));
    ada.setTimeout(timeout);
    List<Call> reads = new ArrayList<>();
    List<TransactionBody> functions = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String key = index % 2 == 0 ? DEPOSIT : OTHER_DEPOSIT;
      functions.add(createFunction(reader, List.of(key), 4_000, EMPTY));
      reads.add(startTransaction(reader, functions.get(index)));
    }

    for (int transferIndex = 0; transferIndex < 20; transferIndex++) {
      Call call = startTransaction(ada, createReadAndCommit(DEPOSIT, createPayment(1, 1).build()));
      while (!call.result().isDone()) {
        cluster.runFor(Duration.ofMillis(500));
        for (int index = 0; index < reads.size(); index++) {
          if (reads.get(index).result().isDone()) {
            reads.set(index, startTransaction(reader, functions.get(index)));
          }
        }
      }
      resultCheck.accept(call);
    }

    // The reader's commits raise the versions too.
    assertThat(
            Maps.transformValues(
                auditRecords(List.of(DEPOSIT, OTHER_DEPOSIT)), Scenario::parseNumber))
        .isEqualTo(Map.of(DEPOSIT, 30L, OTHER_DEPOSIT, 90L));
  }

  @Test
  void slowBookingCommitsAfterReadOfBusyReadOnlyKey() {
    assertCommitted(runAmongUpdates(ada, createFunction(ada, List.of(COUNTER), 3_000, BOOKING)));
  }

  @Test
  @ExpectedToFail(value = "slow-function-starves", withExceptions = KnownBugError.class)
  void slowFunctionOfReadOnlyMemberCommitsOnBusyKey() {
    SimulatedClient reader = cluster.addClient(createMember("eve", "read:ban/*"));

    Call call = runAmongUpdates(reader, createFunction(reader, List.of(COUNTER), 2_000, EMPTY));

    KnownBugError.throwIf(isRefused(call, RefusalReason.CONFLICT));
    assertCommitted(call);
  }

  @Test
  void functionWithLargeReadsCommitsAfterReadOfBusyKey() {
    assertCommitted(runLargeFunction(BOOKING));

    verifyChanges(Map.of(CALENDAR, "ada"));
  }

  @Test
  void overdraftWithLargeReadsIsReportedAfterReadOfBusyKey() {
    assertRefused(runLargeFunction(createPayment(60, 60).build()), RefusalReason.FORBIDDEN);

    verifyChanges(Map.of());
  }

  @Test
  void overdraftWithLargeReadsNeedsOneRerun() {
    ada.setTimeout(Duration.ofSeconds(60));
    List<Envelope> requests = watchMessages(Messages.matchSenders(ada));

    assertRefused(runLargeFunction(createPayment(60, 60).build()), RefusalReason.FORBIDDEN);

    assertThat(requests)
        .extracting(request -> request.message().getDelegationRequest().getExecutionNumber())
        .contains(2)
        .doesNotContain(3);
  }

  @Test
  void overdraftWithLargeReadsIsReportedWithLongTimeout() {
    ada.setTimeout(Duration.ofSeconds(60));

    assertRefused(runLargeFunction(createPayment(60, 60).build()), RefusalReason.FORBIDDEN);

    verifyChanges(Map.of());
  }

  private Call runLargeFunction(TransactionRequest request) {
    List<String> keys = new ArrayList<>(List.of(COUNTER));
    for (int index = 0; index < 5; index++) {
      keys.add("calendar/" + index);
      writeRecords(Map.of("calendar/" + index, "x".repeat(Limits.MAX_VALUE_BYTES)));
    }
    return runAmongUpdates(ada, createFunction(ada, keys, 300, request));
  }

  /** Starts functions that lock {@code key} for about 20 s in total. */
  private List<Call> queueRivals(String key, TransactionRequest request) {
    rival.setTimeout(Duration.ofSeconds(60));
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      calls.add(startTransaction(rival, createFunction(rival, List.of(key), 800, request)));
      cluster.runFor(Duration.ofMillis(150));
    }
    return calls;
  }

  /** Increments {@link #COUNTER} 5 times a second until the call has a result. */
  private Call runAmongUpdates(SimulatedClient client, TransactionBody body) {
    TransactionRequest increment =
        TransactionRequest.newBuilder().add(COUNTER, 1, 0, Long.MAX_VALUE).build();
    List<Call> updates = new ArrayList<>();
    Call call = startTransaction(client, body);
    while (!call.result().isDone()) {
      updates.add(startCommit(rival, increment));
      cluster.runFor(Duration.ofMillis(200));
    }
    updates.forEach(Scenario::assertCommitted);
    return call;
  }

  private static TransactionBody createFunction(
      SimulatedClient client, List<String> keys, int computeMillis, TransactionRequest request) {
    return transaction ->
        transaction.read(
            keys,
            records ->
                client
                    .getSession()
                    .getContext()
                    .schedule(computeMillis, () -> transaction.commit(request)),
            () -> {});
  }
}
