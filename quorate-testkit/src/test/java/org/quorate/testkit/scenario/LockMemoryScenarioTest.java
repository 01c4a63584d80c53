package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;

@Tag("slow")
class LockMemoryScenarioTest extends Scenario {
  private static final String VALUE = "x".repeat(Limits.MAX_VALUE_BYTES - 2);
  private static final List<String> LEDGERS =
      IntStream.range(0, Limits.MAX_RECORD_COUNT).mapToObj(index -> "ledger/" + index).toList();

  /** It locks 16 MiB of old values and 7 MiB of new ones, against a limit of 20 MiB. */
  @Test
  void commitsTransactionThatExceedsLockLimitByItself() {
    startCluster(3);
    LEDGERS.forEach(ledger -> cluster.writeRecords(Map.of(ledger, VALUE)));
    SimulatedClient client = addClient();
    List<String> appended = LEDGERS.subList(0, 28);

    for (int version = 1; version <= 2; version++) {
      runSeconds(5);
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (String ledger : LEDGERS) {
        request.expect(ledger, version);
      }
      appended.forEach(ledger -> request.append(ledger, "y"));
      assertCommitted(startCommit(client, request.build()));
    }

    assertThat(auditRecords(appended).values()).containsOnly(createValue(3, VALUE + "yy"));
  }
}
