package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** Small requests for which a delegate reads 15 MiB, to report their broken guard. */
@Tag("slow")
class DelegateMemoryScenarioTest extends MemberScenario {
  private TransactionRequest overdraft;
  private SimulatedClient ada;

  @BeforeEach
  void writeLargeRecords() {
    startLendingCluster(3);
    TransactionRequest.Builder request =
        TransactionRequest.newBuilder().add(DEPOSIT, -60, 0, Long.MAX_VALUE);
    String value = "x".repeat(Limits.MAX_VALUE_BYTES);
    for (int index = 0; index < 60; index++) {
      cluster.writeRecords(Map.of("calendar/" + index, value));
      request.expect("calendar/" + index, 1);
    }
    overdraft = request.build();
    ada = addMember("ada");
    runSeconds(5);
  }

  @Test
  void refusesRequestsWhoseValuesExceedBudgetAndThenServesAgain() {
    List<Call> calls =
        Stream.generate(ada::createTransactionId).limit(12).toList().stream()
            .map(id -> startCommit(ada, id, overdraft))
            .toList();

    assertThat(calls)
        .anyMatch(call -> isRefused(call, RefusalReason.GUARD))
        .anyMatch(DelegateMemoryScenarioTest::isRefusedForMemory)
        .allMatch(call -> isRefused(call, RefusalReason.GUARD) || isRefusedForMemory(call));
    for (int index = 0; index < 4; index++) {
      assertRefused(startCommit(ada, overdraft), RefusalReason.GUARD);
    }
  }

  private static boolean isRefusedForMemory(Call call) {
    return call.awaitResult() instanceof TransactionResult.Refused refused
        && refused.reason() == RefusalReason.UNAVAILABLE
        && refused.detail().contains("memory");
  }
}
