package org.quorate.testkit.scenario;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A function reads a key that gets 3 credits a second on a LAN, computes, and writes a booking. */
class SlowFunctionScenarioTest extends MemberScenario {
  private static final int CALL_COUNT = 4;
  private static final Duration CREDIT_INTERVAL = Duration.ofMillis(333);
  private static final TransactionRequest CREDIT =
      TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, Long.MAX_VALUE).build();
  private static final TransactionRequest BOOKING =
      TransactionRequest.newBuilder().put(CALENDAR, "ada").build();

  @Test
  void shortFunctionCommitsAmongCredits() {
    startLendingCluster(3);

    assertFunctionsCommit(addClient(), Duration.ofMillis(500));
  }

  /** Each execution outlasts its read lock, so a credit changes the record before the commit. */
  @Test
  @ExpectedToFail(value = "slow-function-starves", withExceptions = AssertionError.class)
  void slowFunctionCommitsAmongCredits() {
    startLendingCluster(3);

    assertFunctionsCommit(addClient(), Duration.ofSeconds(3));
  }

  @Test
  void shortMemberFunctionCommitsAmongCredits() {
    startLendingCluster(3);

    assertFunctionsCommit(addMember("ada"), Duration.ZERO);
  }

  /** The member cannot lock the record, and its function fits in the 4 s of a barrier. */
  @Test
  @ExpectedToFail(value = "slow-function-starves", withExceptions = AssertionError.class)
  void slowMemberFunctionCommitsAmongCredits() {
    startLendingCluster(3);

    assertFunctionsCommit(addMember("ada"), Duration.ofSeconds(2));
  }

  private void assertFunctionsCommit(SimulatedClient client, Duration computeTime) {
    SimulatedClient payer = addClient();
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(3), Duration.ofMillis(10)));
    TransactionBody body =
        transaction ->
            transaction.read(
                List.of(DEPOSIT),
                records ->
                    client
                        .getSession()
                        .getContext()
                        .schedule(computeTime.toMillis(), () -> transaction.commit(BOOKING)),
                () -> {});

    for (int index = 0; index < CALL_COUNT; index++) {
      Call call = startTransaction(client, body);
      while (!call.result().isDone()) {
        startCommit(payer, CREDIT);
        cluster.runFor(CREDIT_INTERVAL);
      }
      assertCommitted(call);
    }
    cluster.checkHistory();
  }
}
