package org.quorate.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.history.CallResult;

/** Plants one violation at a time in a state that is otherwise valid. */
class BankInvariantsTest {
  private final RunLog log = new RunLog(operation -> {});
  private final BankInvariants invariants = new BankInvariants(log);
  private final Random random = new Random(1);
  private final Transfer transfer =
      new Transfer(0, TransactionId.create(1, random), Transfer.Style.GUARDED, random);
  private final Map<String, VersionedValue> before = new HashMap<>();
  private final Map<String, VersionedValue> after = new HashMap<>();

  @BeforeEach
  void createStates() {
    Transfer.ACCOUNT_KEYS.forEach(
        key -> before.put(key, createRecord(1, Transfer.INITIAL_BALANCE)));
    before.put(transfer.getLedgerKey(), new VersionedValue(0, null));
    before.put(transfer.getMarkerKey(), new VersionedValue(0, null));
    after.putAll(before);
    after.put(transfer.sourceKey, createRecord(2, Transfer.INITIAL_BALANCE - transfer.amount));
    after.put(transfer.targetKey, createRecord(2, Transfer.INITIAL_BALANCE + transfer.amount));
    after.put(transfer.getLedgerKey(), createRecord(1, transfer.getLedgerEntry()));
    after.put(transfer.getMarkerKey(), createRecord(1, transfer.getMarkerValue()));
  }

  @Test
  void acceptsCommitOfRetryThatFollowsRefusal() {
    transfer.recordResult(transfer.startCall(), CallResult.REFUSED_CONFLICT);
    transfer.recordResult(transfer.startCall(), CallResult.COMMITTED);
    readRecords(before);
    readRecords(after);
    invariants.checkFinalState(List.of(transfer), after);
    assertThat(log.getViolations()).isEmpty();
  }

  @Test
  void findsLostCommit() {
    transfer.recordResult(transfer.startCall(), CallResult.COMMITTED);
    checkFinalState(before, "acknowledged but is missing");
  }

  @Test
  void findsAppliedRefusal() {
    transfer.recordResult(transfer.startCall(), CallResult.REFUSED_UNAVAILABLE);
    checkFinalState(after, "refused or aborted but is applied");
  }

  @Test
  void findsPartialCommit() {
    after.put(transfer.getMarkerKey(), new VersionedValue(0, null));
    checkFinalState(after, "partly applied");
  }

  @Test
  void findsRepeatedCommit() {
    after.put(transfer.getLedgerKey(), createRecord(2, transfer.getLedgerEntry().repeat(2)));
    checkFinalState(after, "applied twice");
  }

  @Test
  void findsLostUpdate() {
    after.put(transfer.targetKey, createRecord(1, Transfer.INITIAL_BALANCE));
    checkFinalState(after, "but the ledgers give");
  }

  @Test
  void findsWrongSum() {
    after.put(transfer.targetKey, createRecord(1, Transfer.INITIAL_BALANCE));
    readRecords(after);
    assertThat(log.getViolations()).singleElement().asString().contains("balances sum to");
  }

  @Test
  void findsDecreasingVersion() {
    readRecords(after);
    readRecords(before);
    assertThat(log.getViolations()).hasSize(4).allMatch(text -> text.contains("fell from"));
  }

  private void readRecords(Map<String, VersionedValue> records) {
    invariants.checkRead(invariants.getSeenRecords(records.keySet()), records);
  }

  private void checkFinalState(Map<String, VersionedValue> records, String expectedViolation) {
    invariants.checkFinalState(List.of(transfer), records);
    assertThat(log.getViolations()).singleElement().asString().contains(expectedViolation);
  }

  private static VersionedValue createRecord(long version, Object value) {
    return new VersionedValue(version, value.toString().getBytes(UTF_8));
  }
}
