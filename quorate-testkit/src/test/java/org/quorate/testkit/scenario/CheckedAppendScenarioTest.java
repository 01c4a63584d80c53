package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Limits;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** Appends of one byte that fill their ledgers, which the transaction also reads or expects. */
@Tag("slow")
class CheckedAppendScenarioTest extends MemberScenario {
  private static final int MAX_LEDGER_COUNT = 48;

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

    verifyLedgers(2, "y");
  }

  @ParameterizedTest
  @EnumSource
  void refusesAboveLimitAndNamesIt(Caller caller) {
    writeLedgers(MAX_LEDGER_COUNT + 1);

    assertThat(startAppends(caller).awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> {
              assertThat(refused.kind()).isEqualTo(RefusalKind.VALUE_TOO_LARGE);
              assertThat(refused.detail()).contains("12845056 bytes; the limit is 12582912");
            });

    verifyLedgers(1, "");
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMINISTRATOR_REQUEST", "MEMBER_REQUEST"})
  void commitsUncheckedAppendsAboveLimit(Caller caller) {
    writeLedgers(MAX_LEDGER_COUNT + 1);

    assertCommitted(startCommit(addCaller(caller), createAppends().build()));

    verifyLedgers(2, "y");
  }

  private void writeLedgers(int ledgerCount) {
    startCluster(3);
    for (int index = 0; index < ledgerCount; index++) {
      keys.add("ledger/" + index);
      cluster.writeRecords(Map.of(keys.get(index), createLedger(keys.get(index))));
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

  /** The values differ, because an owner caches equal uploads only once. */
  private static String createLedger(String key) {
    return Strings.padEnd(key, Limits.MAX_VALUE_BYTES - 1, 'x');
  }

  private void verifyLedgers(long version, String suffix) {
    verifyRecords(Maps.toMap(keys, key -> createValue(version, createLedger(key) + suffix)));
  }
}
