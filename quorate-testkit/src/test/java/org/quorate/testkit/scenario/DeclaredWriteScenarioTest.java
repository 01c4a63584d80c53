package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A function that reads one key, and declares that it will write {@link #KEY}. */
class DeclaredWriteScenarioTest extends Scenario {
  private int executionCount;

  @Test
  void evaluatesUpdateUnderReadLockAfterItsPredecessor() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(2);
    List<Envelope> changes = watchMessages(CHANGE);
    MessageRule commits = holdMessages(CHANGE.or(BALLOT_ZERO));
    Call first = startBooking(clients.get(0), "first", createDebit(7));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    Call second = startBooking(clients.get(1), "second", createDebit(7));
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);

    commits.release();

    assertCommitted(first);
    assertRefused(second, RefusalReason.GUARD);
    assertThat(listModes(changes)).containsOnly(LockRequest.Mode.UPGRADE);
    verifyRecord(2, "3");
  }

  @Test
  void putNeedsNoRoundOfItsOwn() {
    startCluster(3);
    SimulatedClient client = addClient();
    List<Envelope> requests = watchMessages(LOCK_REQUEST.and(matchRecipients(nodeA)));

    assertCommitted(startBooking(client, "item", createBlindPut("new")));

    assertThat(listModes(requests.subList(0, 1))).containsExactly(LockRequest.Mode.READ);
    verifyRecord(2, "new");
  }

  @Test
  void keyThatIsNotWrittenKeepsItsVersion() {
    startCluster(3);

    assertCommitted(
        startBooking(
            addClient(), "item", TransactionRequest.newBuilder().put("item", "1").build()));

    assertThat(executionCount).isOne();
    verifyRecords(Map.of(KEY, createValue(1, "10"), "item", createValue(1, "1")));
  }

  @Test
  void votesOnLargeAppendToLargeRecord() {
    startCluster(3);
    String ledger = "x".repeat(2_000);
    writeRecords(Map.of(KEY, ledger));
    runSeconds(1);
    SimulatedClient client = addClient();
    List<Envelope> changes = watchMessages(CHANGE);

    assertCommitted(
        startBooking(client, "item", TransactionRequest.newBuilder().append(KEY, ledger).build()));

    assertThat(listModes(changes)).containsOnly(LockRequest.Mode.VOTE);
    verifyRecord(3, ledger + ledger);
  }

  /** Two owners queue the read lock behind a writer, and the third skips it for an orphan. */
  @Test
  void voteDoesNotInheritGrantOfSkippedReadLock() {
    startCluster(3);
    SimulatedClient orphan = addClient();
    SimulatedClient writer = addClient();
    SimulatedClient client = addClient();
    dropMessages(matchSenders(orphan).and(matchRecipients(nodeA, nodeB)));
    startCommit(orphan, createDebit(1));
    orphan.crash();
    awaitLocks(KEY, 1, nodeC);
    MessageRule commit = holdMessages(CHANGE.or(BALLOT_ZERO).and(matchSenders(writer)));
    Call put = startCommit(writer, createBlindPut("5"));
    awaitLocks(KEY, 1, nodeA, nodeB);
    List<Envelope> changes = watchMessages(CHANGE.and(matchSenders(client)));
    Call debit = startBooking(client, "item", createDebit(7));
    waitUntil(() -> changes.size() >= 3);
    assertThat(listModes(changes)).containsOnly(LockRequest.Mode.VOTE);
    long requestId = changes.get(0).message().getRequestId();
    assertThat(
            awaitMessage(
                matchSenders(nodeA)
                    .and(Messages.matchMessage(reply -> reply.getRequestId() == requestId))))
        .matches(Messages.matchVote(Vote.Kind.WAITING));

    commit.release();

    assertCommitted(put);
    assertRefused(debit, RefusalReason.GUARD);
    verifyRecord(2, "5");
  }

  /** The first execution read-locks the large ledger for a put, which needs no value. */
  @Test
  void rerunAppendsToValueThatEarlierPutDidNotRead() {
    startCluster(3);
    String ledger = "x".repeat(2_000);
    writeRecords(Map.of(KEY, ledger, "flag", "reset"));
    SimulatedClient client = addClient();
    List<Runnable> resets = new ArrayList<>();
    Call call =
        startTransaction(
            client,
            transaction -> {
              transaction.declareWrites(List.of(KEY));
              transaction.read(
                  List.of("flag"),
                  records -> {
                    if ("reset".equals(records.get("flag").getString())) {
                      resets.add(() -> transaction.commit(createBlindPut("")));
                    } else {
                      transaction.commit(TransactionRequest.newBuilder().append(KEY, "y").build());
                    }
                  },
                  () -> {});
            });
    waitUntil(() -> NodeState.getCount(client, "attempts_released") == 1);
    cluster.writeRecords(Map.of("flag", "keep"));

    client.execute(resets.get(0));

    assertCommitted(call);
    verifyRecord(3, ledger + "y");
  }

  private Call startBooking(SimulatedClient client, String readKey, TransactionRequest request) {
    return startTransaction(
        client,
        transaction -> {
          executionCount++;
          transaction.declareWrites(List.of(KEY));
          createReadAndCommit(readKey, request).execute(transaction);
        });
  }

  private static TransactionRequest createDebit(long amount) {
    return TransactionRequest.newBuilder().add(KEY, -amount, 0, Long.MAX_VALUE).build();
  }

  private static List<LockRequest.Mode> listModes(List<Envelope> requests) {
    return requests.stream()
        .flatMap(request -> request.message().getLockRequest().getEntriesList().stream())
        .filter(entry -> entry.getKey().equals(Keys.encodeKey(KEY)))
        .map(LockRequest.Entry::getMode)
        .toList();
  }
}
