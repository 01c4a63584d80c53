package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Grants of read locks in which a minority of the owners omits the value. */
class GrantValueScenarioTest extends Scenario {
  private static final String VALUE = "v".repeat(256);
  private static final Predicate<Envelope> OMITS_VALUE =
      matchGrant(grant -> grant.getOmittedValueBytes() > 0);
  private static final Predicate<Envelope> HAS_VALUE =
      matchGrant(grant -> grant.getRecord().getValue().toStringUtf8().equals(VALUE));

  private final List<VersionedValue> reads = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void everyQuorumOfGrantsHasValue(int ownerCount) {
    startCluster(ownerCount);
    writeRecords(Map.of(KEY, VALUE));
    runSeconds(2);
    SimulatedClient client = addClient();
    List<Envelope> omissions = watchMessages(OMITS_VALUE);

    assertCommitted(startReadAndPut(client));

    assertThat(omissions.stream().map(Envelope::sender).distinct()).hasSize(ownerCount / 2);
    assertThat(reads).containsExactly(createValue(2, VALUE));
    assertThat(getCount(client, "value_downloads")).isZero();
    verifyRecord(3, "next");
  }

  @Test
  void downloadsValueIfItsSenderInQuorumIsBehind() {
    startCluster(3);
    SimulatedClient writer = addClient();
    SimulatedClient client = addClient();
    // The attempt ID selects the omitting owner, which must not be the stale one.
    while (getCount(client, "value_downloads") == 0) {
      assertThat(reads).hasSizeLessThan(10);
      dropMessages(
          matchRecipients(nodeC)
              .and(
                  matchSenders(writer)
                      .or(FROM_NODE.and(matchKey(KEY)))
                      .or(ANNOUNCEMENT)
                      .or(RANGE_REPLY)
                      .or(REPAIR)));
      assertCommitted(startCommit(writer, createBlindPut(VALUE)));
      runSeconds(7);
      assertThat(getStoredRecord(nodeC, KEY).getValue().toStringUtf8()).isNotEqualTo(VALUE);
      MessageRule values = holdMessages(HAS_VALUE);
      List<Envelope> omissions = watchMessages(OMITS_VALUE);

      Call call = startReadAndPut(client);
      cluster.runFor(Duration.ofMillis(100));
      if (omissions.isEmpty()) {
        values.release();
      }

      assertCommitted(call);
      removeNetworkFaults();
      runSeconds(5);
    }
    assertThat(reads).extracting(VersionedValue::getString).containsOnly(VALUE);
    verifyRecord(1 + 2L * reads.size(), "next");
  }

  private Call startReadAndPut(SimulatedClient client) {
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> {
                  reads.addAll(records.values());
                  transaction.commit(createBlindPut("next"));
                },
                () -> {}));
  }

  private static Predicate<Envelope> matchGrant(Predicate<Vote> predicate) {
    return matchMessage(message -> message.getVotes().getVotesList().stream().anyMatch(predicate));
  }
}
