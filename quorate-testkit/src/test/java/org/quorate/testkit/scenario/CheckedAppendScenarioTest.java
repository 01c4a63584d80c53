package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Limits;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.LinkModel;

/** Appends of one byte that fill their ledgers, which the transaction also reads or expects. */
@Tag("slow")
class CheckedAppendScenarioTest extends MemberScenario {
  private static final int MAX_LEDGER_COUNT = 48;
  private static final int SLOW_LEDGER_COUNT = 24;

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

  /** The downloads take several times as long as a lock round may wait. */
  @Test
  void downloadsEachLedgerAboutOnceOverSlowLinks() {
    SimulatedClient client = startSlowCluster(Caller.ADMINISTRATOR_REQUEST, 500_000);
    // This opens the congestion windows, so that the first attempt finishes some downloads.
    client.readSnapshot(keys);
    long earlierCount = countDownloads(client);

    assertCommitted(startCheckedAppends(client));

    // Each owner may have had one download running when the first attempt ended.
    assertThat(countDownloads(client) - earlierCount).isLessThanOrEqualTo(SLOW_LEDGER_COUNT + 3);
    verifyLedgers(2, "y");
  }

  @Test
  void memberDelegatesBeforeItHasDownloadedEveryLedger() {
    SimulatedClient client = startSlowCluster(Caller.MEMBER_REQUEST, 12_500_000);

    assertCommitted(startCheckedAppends(client));

    assertThat(countDownloads(client)).isLessThan(SLOW_LEDGER_COUNT);
    verifyLedgers(2, "y");
  }

  /** A delegate needs 40 s to send the values to another owner, and its step has 12 s. */
  @Test
  void memberCommitsWithLongTimeoutIfUploadOutlastsStepOfDelegate() {
    SimulatedClient client = startSlowCluster(Caller.MEMBER_REQUEST, 12_500_000);
    cluster.getNodes().forEach(node -> node.getHost().limitBandwidth(150_000));
    cluster.getNodes().forEach(this::restartThroughHandoff);

    assertCommitted(startCheckedAppends(client));

    assertThat(
            client
                .readSnapshot(keys)
                .equals(Maps.toMap(keys, key -> createValue(2, createLedger(key) + "y"))))
        .isTrue();
  }

  /** The first value is complete about a minute before the last one. */
  @Test
  void ownersKeepFirstValueUntilLongUploadEnds() {
    SimulatedClient client = startSlowCluster(Caller.ADMINISTRATOR_REQUEST, 12_500_000);
    client.getHost().limitUplink(125_000);

    assertCommitted(startCheckedAppends(client));

    verifyLedgers(2, "y");
  }

  private SimulatedClient startSlowCluster(Caller caller, long uplinkBytesPerSecond) {
    Duration delay = Duration.ofMillis(150);
    writeLedgers(
        SLOW_LEDGER_COUNT, createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000)));
    cluster.getNetwork().setLinkModel(LinkModel.createUniform(delay, delay));
    cluster.getNodes().forEach(node -> node.getHost().limitUplink(uplinkBytesPerSecond));
    SimulatedClient client = addCaller(caller);
    client.setTimeout(Duration.ofMinutes(2));
    return client;
  }

  private static long countDownloads(SimulatedClient client) {
    return client.getCounters().getCounts().getOrDefault("value_downloads", 0L);
  }

  private void writeLedgers(int ledgerCount) {
    writeLedgers(ledgerCount, createSettings());
  }

  private void writeLedgers(int ledgerCount, ClusterSettings settings) {
    startCluster(3, settings);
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
    if (caller == Caller.ADMINISTRATOR_FUNCTION || caller == Caller.MEMBER_FUNCTION) {
      TransactionRequest.Builder request = createAppends();
      return startTransaction(
          addCaller(caller),
          transaction ->
              transaction.read(keys, records -> transaction.commit(request.build()), () -> {}));
    }
    return startCheckedAppends(addCaller(caller));
  }

  private Call startCheckedAppends(SimulatedClient client) {
    TransactionRequest.Builder request = createAppends();
    keys.forEach(key -> request.expect(key, 1));
    return startCommit(client, request.build());
  }

  /** The values differ, because an owner caches equal uploads only once. */
  private static String createLedger(String key) {
    return Strings.padEnd(key, Limits.MAX_VALUE_BYTES - 1, 'x');
  }

  private void verifyLedgers(long version, String suffix) {
    verifyRecords(Maps.toMap(keys, key -> createValue(version, createLedger(key) + suffix)));
  }
}
