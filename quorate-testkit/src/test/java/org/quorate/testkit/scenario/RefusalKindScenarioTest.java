package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** A refusal names the condition that has really failed. */
class RefusalKindScenarioTest extends Scenario {
  private static final String HOLD_KEY = "hold";

  /** With {@code checksGuardedKey} the coordinator evaluates the guard under a read lock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleVersionOutranksBrokenGuard(boolean checksGuardedKey) {
    startCluster(3);
    writeRecords(Map.of(HOLD_KEY, "10"));
    TransactionRequest.Builder refund = createRefund(/* holdVersion= */ 0);
    if (checksGuardedKey) {
      refund.expect(KEY, 1);
    }

    assertRefusal(startCommit(refund.build()), RefusalKind.VERSION_MISMATCH, HOLD_KEY);
    verifyRecord(1, "10");
  }

  @Test
  void guardIsReportedIfAllVersionsMatch() {
    startCluster(3);
    writeRecords(Map.of(HOLD_KEY, "10"));

    Call call = startCommit(createRefund(/* holdVersion= */ 1).build());

    assertRefusal(call, RefusalKind.BELOW_MINIMUM, KEY);
    verifyRecord(1, "10");
  }

  @Test
  void highestExpectedVersionIsMismatch() {
    startCluster(3);

    Call call = startCommit(TransactionRequest.newBuilder().expect(KEY, Long.MAX_VALUE).build());

    assertRefusal(call, RefusalKind.VERSION_MISMATCH, KEY);
    verifyRecord(1, "10");
  }

  /** At one round trip each, the 40 updates would take more than half of the timeout. */
  @Test
  void queuedUpdatesCountAsOneCommitOfTheQueue() {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(140), Duration.ofMillis(160));
    startCluster(3, createSettings().withLinks(links));
    SimulatedClient holder = addClient();
    SimulatedClient updater = addClient();
    SimulatedClient writer = addClient();
    MessageRule commit = holdMessages(CHANGE.or(BALLOT_ZERO).and(matchSenders(holder)));
    List<Call> calls = new ArrayList<>(List.of(startCommit(holder, createBlindPut("100"))));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    MessageRule recoveries = dropMessages(Messages.RECOVERY);
    for (int index = 0; index < 40; index++) {
      calls.add(startCommit(updater, createDecrement()));
    }
    runSeconds(3);

    calls.add(startCommit(writer, createBlindPut("7")));
    runSeconds(1);
    commit.release();
    recoveries.remove();

    calls.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(KEY)).get(KEY).getVersion()).isEqualTo(43);
  }

  private static TransactionRequest.Builder createRefund(long holdVersion) {
    return TransactionRequest.newBuilder()
        .add(KEY, -50, 0, Long.MAX_VALUE)
        .expect(HOLD_KEY, holdVersion)
        .put(HOLD_KEY, "0");
  }

  private static void assertRefusal(Call call, RefusalKind kind, String key) {
    assertThat(call.awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> {
              assertThat(refused.kind()).as(refused.detail()).isEqualTo(kind);
              assertThat(refused.key()).isEqualTo(key);
            });
  }
}
