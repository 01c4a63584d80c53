package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Limits;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.SimulatedClient;

/** Appends of one byte that fill their ledgers, which the transaction also reads or expects. */
@Tag("slow")
class CheckedAppendScenarioTest extends MemberScenario {
  private static final String LEDGER = "x".repeat(Limits.MAX_VALUE_BYTES - 1);
  private static final int MAX_LEDGER_COUNT = 32;

  enum Caller {
    ADMINISTRATOR_REQUEST,
    ADMINISTRATOR_FUNCTION,
    MEMBER_REQUEST,
    MEMBER_FUNCTION
  }

  private final List<String> keys = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void commitsAtLimit(Caller caller) {
    writeLedgers(MAX_LEDGER_COUNT);

    assertCommitted(startAppends(caller));

    verifyLedgers(createValue(2, LEDGER + "y"));
  }

  @ParameterizedTest
  @EnumSource
  void refusesAboveLimitAndNamesIt(Caller caller) {
    writeLedgers(48);

    assertThat(startAppends(caller).awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> {
              assertThat(refused.kind()).isEqualTo(RefusalKind.VALUE_TOO_LARGE);
              assertThat(refused.detail()).contains("12582912 bytes; the limit is 8388608");
            });

    verifyLedgers(createValue(1, LEDGER));
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMINISTRATOR_REQUEST", "MEMBER_REQUEST"})
  void commitsUncheckedAppendsAboveLimit(Caller caller) {
    writeLedgers(48);

    assertCommitted(startCommit(addCaller(caller), createAppends().build()));

    verifyLedgers(createValue(2, LEDGER + "y"));
  }

  private void writeLedgers(int ledgerCount) {
    startCluster(3);
    for (int index = 0; index < ledgerCount; index++) {
      keys.add("ledger/" + index);
      cluster.writeRecords(Map.of(keys.get(index), LEDGER));
    }
    runSeconds(5);
  }

  private SimulatedClient addCaller(Caller caller) {
    return caller == Caller.MEMBER_REQUEST || caller == Caller.MEMBER_FUNCTION
        ? cluster.addClient(createMember("ada", "read,write:ledger/*"))
        : addClient();
  }

  private TransactionRequest.Builder createAppends() {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.append(key, "y"));
    return request;
  }

  private Call startAppends(Caller caller) {
    TransactionRequest.Builder request = createAppends();
    if (caller == Caller.ADMINISTRATOR_FUNCTION || caller == Caller.MEMBER_FUNCTION) {
      return startTransaction(
          addCaller(caller),
          transaction ->
              transaction.read(keys, records -> transaction.commit(request.build()), () -> {}));
    }
    keys.forEach(key -> request.expect(key, 1));
    return startCommit(addCaller(caller), request.build());
  }

  private void verifyLedgers(VersionedValue expected) {
    Map<String, VersionedValue> records = new HashMap<>();
    keys.forEach(key -> records.put(key, expected));
    verifyRecords(records);
  }
}
