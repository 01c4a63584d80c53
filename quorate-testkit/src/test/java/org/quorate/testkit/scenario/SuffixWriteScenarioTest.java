package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A declared append to a large record is staged, and the value never reaches the client. */
final class SuffixWriteScenarioTest extends Scenario {
  private static final String LEDGER = "x".repeat(8_000);

  @Test
  void stagesAppendWithoutDownload() {
    startWithLedger(LEDGER);
    SimulatedClient client = addClient();
    List<Envelope> received = watchMessages(matchRecipients(client));

    assertCommitted(startAppend(client, "y"));

    assertThat(NodeState.getCount(client, "attempts_staged")).isOne();
    assertThat(received).allMatch(envelope -> envelope.message().getSerializedSize() < 1_000);
    verifyRecord(3, LEDGER + "y");
  }

  @Test
  void appendsAndReadsInOrderOfLocks() {
    startWithLedger(LEDGER);
    List<SimulatedClient> clients = addClients(3);
    MessageRule commits = holdMessages(CHANGE.or(BALLOT_ZERO));
    Call first = startAppend(clients.get(0), "a");
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    Call second = startAppend(clients.get(1), "b");
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);

    commits.release();

    assertCommitted(first);
    assertCommitted(second);
    assertThat(clients.get(2).readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(4, LEDGER + "ab"));
  }

  @Test
  void refusesAppendPastLimitOfValue() {
    String ledger = "x".repeat(Limits.MAX_VALUE_BYTES - 1);
    startWithLedger(ledger);
    SimulatedClient client = addClient();

    assertRefused(startAppend(client, "yz"), RefusalReason.GUARD);
    assertCommitted(startAppend(client, "y"));

    verifyRecord(3, ledger + "y");
  }

  @Test
  void countsSuffixOfPredecessorTowardsLimit() {
    String ledger = "x".repeat(Limits.MAX_VALUE_BYTES - 1);
    startWithLedger(ledger);
    List<SimulatedClient> clients = addClients(2);
    MessageRule commits = holdMessages(CHANGE.or(BALLOT_ZERO));
    Call first = startAppend(clients.get(0), "a");
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    Call second = startAppend(clients.get(1), "b");
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);

    commits.release();

    assertCommitted(first);
    assertRefused(second, RefusalReason.GUARD);
    verifyRecord(3, ledger + "a");
  }

  @Test
  void ownerWithoutLockedVersionFetchesItBeforeItAppends() {
    startWithLedger(LEDGER);
    SimulatedClient client = addClient();
    MessageRule isolation = dropMessages(matchRecipients(nodeC));
    assertCommitted(startAppend(client, "a"));
    runSeconds(1);
    isolation.remove();
    nodeA.pause();

    assertCommitted(startAppend(client, "b"));

    // A read may take the value of another owner, so the copy of C is checked itself.
    waitUntil(() -> NodeState.getStoredRecord(nodeC, KEY).getVersion() == 4);
    assertThat(NodeState.getStoredRecord(nodeC, KEY).getValue().toStringUtf8())
        .isEqualTo(LEDGER + "ab");
    nodeA.resume();
    verifyRecord(4, LEDGER + "ab");
  }

  /** The only owner that has received the suffix is lost as soon as the recovery has chosen. */
  @Test
  void recoveryBringsSuffixOfOneOwnerToQuorum() {
    startWithLedger(LEDGER);
    SimulatedClient client = addClient();
    dropMessages(CHANGE.and(matchRecipients(nodeB, nodeC)));
    dropMessages(matchKind(Message.BodyCase.BREAK_REQUEST).and(matchRecipients(nodeC)));
    dropMessages(matchKind(Message.BodyCase.FETCH_REPLY).and(matchSenders(nodeA)));
    MessageRule accepts = dropMessages(StagedMessages.STAGED_ACCEPT.and(matchRecipients(client)));
    Call call = startAppend(client, "y");
    awaitMatches(accepts, 3);
    client.crash();
    awaitMessage(StagedMessages.COMMIT_OUTCOME);

    nodeA.crash();
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(3, LEDGER + "y");
  }

  @Test
  void snapshotAppliesSuffixOfUnannouncedCommit() {
    startWithLedger(LEDGER);
    dropMessages(Messages.OUTCOME.and(matchRecipients(nodeA, nodeB)));
    SimulatedClient reader = addClient();
    assertCommitted(startAppend(addClient(), "y"));

    assertThat(reader.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(3, LEDGER + "y"));
  }

  private void startWithLedger(String ledger) {
    startCluster(3);
    writeRecords(Map.of(KEY, ledger));
    runSeconds(1);
  }

  private Call startAppend(SimulatedClient client, String suffix) {
    TransactionRequest request = TransactionRequest.newBuilder().append(KEY, suffix).build();
    return startTransaction(
        client,
        transaction -> {
          transaction.declareWrites(List.of(KEY));
          createReadAndCommit("item/" + suffix, request).execute(transaction);
        });
  }
}
