package org.quorate.testkit.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A function reads a key that gets 3 credits a second, computes, and writes a booking. */
class SlowFunctionScenarioTest extends MemberScenario {
  private static final int CALL_COUNT = 4;
  private static final Duration CREDIT_INTERVAL = Duration.ofMillis(333);
  private static final TransactionRequest CREDIT =
      TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, Long.MAX_VALUE).build();
  private static final TransactionRequest BOOKING =
      TransactionRequest.newBuilder().put(CALENDAR, "ada").build();

  /** The first executions of a slow function outlast their read lock. */
  @ParameterizedTest
  @CsvSource({"3, 10, 500", "3, 10, 1500", "3, 10, 3000", "100, 300, 3000"})
  void functionCommitsAmongCredits(int minDelayMillis, int maxDelayMillis, int computeMillis) {
    startLendingCluster(3);

    assertFunctionsCommit(addClient(), minDelayMillis, maxDelayMillis, computeMillis);
  }

  @Test
  void verySlowFunctionCommitsAmongCredits() {
    startLendingCluster(3);

    assertFunctionsCommit(addClient(), 3, 10, 6_000);
  }

  /** A delegate holds the lock while the function runs. */
  @ParameterizedTest
  @CsvSource({"3, 10, 0", "3, 10, 1000", "3, 10, 2000", "3, 10, 3000"})
  void memberFunctionCommitsAmongCredits(
      int minDelayMillis, int maxDelayMillis, int computeMillis) {
    startLendingCluster(3);

    assertFunctionsCommit(addMember("ada"), minDelayMillis, maxDelayMillis, computeMillis);
  }

  @Test
  void slowMemberFunctionCommitsAmongCreditsOnWideAreaNetwork() {
    startLendingCluster(3);

    assertFunctionsCommit(addMember("ada"), 100, 300, 3_000);
  }

  @ParameterizedTest
  @CsvSource({
    "5000, 20, 0",
    "5000, 20, 2000",
    "5000, 20, 4000",
    "5000, 20, 6000",
    "1100, 6, 0",
    "1100, 6, 2000",
    "1100, 6, 4000",
    "1100, 6, 6000"
  })
  void memberFunctionCommitsAfterTwoConflicts(
      int computeMillis, int timeoutSeconds, int startOffsetMillis) {
    startLendingCluster(3);
    SimulatedClient member = addMember("ada");
    member.setTimeout(Duration.ofSeconds(timeoutSeconds));
    SimulatedClient payer = addClient();
    cluster.runFor(Duration.ofMillis(startOffsetMillis));

    Call call = startTransaction(member, createFunction(member, computeMillis));
    for (int index = 0; index < 2; index++) {
      cluster.runFor(Duration.ofMillis(computeMillis * 3L / 4));
      assertCommitted(startCommit(payer, CREDIT));
    }

    assertCommitted(call);
  }

  private static TransactionBody createFunction(SimulatedClient client, int computeMillis) {
    return transaction ->
        transaction.read(
            List.of(DEPOSIT),
            records ->
                client
                    .getSession()
                    .getContext()
                    .schedule(computeMillis, () -> transaction.commit(BOOKING)),
            () -> {});
  }

  private void assertFunctionsCommit(
      SimulatedClient client, int minDelayMillis, int maxDelayMillis, int computeMillis) {
    SimulatedClient payer = addClient();
    cluster
        .getNetwork()
        .setLinkModel(
            LinkModel.createUniform(
                Duration.ofMillis(minDelayMillis), Duration.ofMillis(maxDelayMillis)));
    TransactionBody body = createFunction(client, computeMillis);
    List<Call> credits = new ArrayList<>();

    for (int index = 0; index < CALL_COUNT; index++) {
      Call call = startTransaction(client, body);
      while (!call.result().isDone()) {
        credits.add(startCommit(payer, CREDIT));
        cluster.runFor(CREDIT_INTERVAL);
      }
      assertCommitted(call);
    }

    credits.forEach(credit -> assertCommitted(credit));
    cluster.checkHistory();
  }
}
