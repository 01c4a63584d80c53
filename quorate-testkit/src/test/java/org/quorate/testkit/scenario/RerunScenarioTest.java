package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.SimulatedClient;

/** A function runs again under the locks of its stale execution, and uses other keys. */
class RerunScenarioTest extends Scenario {
  private static final String NEW_KEY = "new";

  private final List<TransactionContext> firstExecution = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsIfExecutionsTogetherExceedRecordLimit(boolean declaresKeys) {
    startCluster(3);
    SimulatedClient client = addClient();
    Call call = startTransaction(client, transaction -> executeFunction(transaction, declaresKeys));
    waitUntil(() -> !firstExecution.isEmpty() && cluster.countLocks() == 0);
    cluster.writeRecords(Map.of("first/0", "changed"));

    client.execute(() -> firstExecution.get(0).commit(createBlindPut("stale")));

    assertCommitted(call);
    assertThat(cluster.sumCounters()).containsEntry("executions_revalidated_stale", 1L);
    verifyRecords(Map.of(KEY, createValue(1, "10"), NEW_KEY, createValue(1, "rerun")));
  }

  private void executeFunction(TransactionContext transaction, boolean declaresKeys) {
    if (firstExecution.isEmpty()) {
      transaction.read(listKeys("first/"), records -> firstExecution.add(transaction), () -> {});
      return;
    }
    transaction.declareWrites(declaresKeys ? listKeys("second/") : List.of());
    transaction.read(
        declaresKeys ? List.of(NEW_KEY) : listKeys("second/"),
        records ->
            transaction.commit(TransactionRequest.newBuilder().put(NEW_KEY, "rerun").build()),
        () -> {});
  }

  private static List<String> listKeys(String prefix) {
    return IntStream.range(0, 40).mapToObj(index -> prefix + index).toList();
  }
}
