package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.AppendRequests.createAppend;
import static org.quorate.testkit.scenario.AppendRequests.createAppendBuilder;
import static org.quorate.testkit.scenario.Messages.CONFIRMATION;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The order of concurrent appends to records with different owners. */
class AppendOrderScenarioTest extends ShardedScenario {
  /** The final value of {@link #KEY}, and the other record as it was read after b had ended. */
  private record AppendResult(String ledger, long otherNumber) {}

  /**
   * If b were acknowledged while a lacks its lock on the other record, c could precede a there. The
   * records would show the order c, a, b, although c started after b had ended.
   */
  @Test
  void appendWaitsForEarlierAppendThatStillCollectsLocks() {
    startShardedCluster(createSettings());
    SimulatedClient clientA = addClient();
    SimulatedClient clientB = addClient();
    SimulatedClient clientC = addClient();
    TransactionId idA = createRemoteId(clientA);
    advanceNetworkTime(clientA, 10_000);
    MessageRule otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    Call callA = startCommit(clientA, idA, createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    cluster.getQueue().scheduleMillis(2_000, otherLocks::release);

    assertCommitted(startCommit(clientB, createRemoteId(clientB), createAppend("b", KEY)));
    assertCommitted(startCommit(clientC, createRemoteId(clientC), createAppend("c", otherKey)));

    assertCommitted(callA);
    verifyRecords(Map.of(KEY, createValue(3, "10ab"), otherKey, createValue(3, "10ac")));
  }

  /** Like the first test, but c follows a only through b, which has all its locks. */
  @Test
  void appendWaitsForChainThroughRecordThatItDoesNotTouch() {
    startShardedCluster(createSettings());

    runChain(KEY, "second");

    verifyRecords(
        Map.of(
            KEY,
            createValue(3, "10ab"),
            "first",
            createValue(2, "bc"),
            otherKey,
            createValue(3, "10ad")));
  }

  /** As above, and c appends to a key that has the position of the one on which b follows a. */
  @Test
  void appendWaitsForChainThroughRecordWithSamePosition() {
    startShardedCluster(createSettings());
    String sharedKey = PositionCollisionScenarioTest.FIRST_KEY;

    runChain(sharedKey, PositionCollisionScenarioTest.SECOND_KEY);

    verifyRecords(
        Map.of(
            sharedKey,
            createValue(2, "ab"),
            "first",
            createValue(2, "bc"),
            otherKey,
            createValue(3, "10ad")));
  }

  private void runChain(String sharedKey, String lastKey) {
    List<SimulatedClient> clients = addClients(4);
    TransactionId idA = createRemoteId(clients.get(0));
    advanceNetworkTime(clients.get(0), 10_000);
    MessageRule otherLocks =
        holdMessages(
            LOCK_REQUEST.and(matchSenders(clients.get(0))).and(matchRecipients(otherOwners)));
    Call callA = startCommit(clients.get(0), idA, createAppend("a", sharedKey, otherKey));
    awaitLocks(sharedKey, 1, cluster.getOwners(sharedKey).toArray(SimulatedNode[]::new));
    cluster.getQueue().scheduleMillis(2_000, otherLocks::release);
    Call callB = startCommit(clients.get(1), createAppend("b", sharedKey, "first"));
    cluster.runFor(Duration.ofMillis(300));

    assertCommitted(startCommit(clients.get(2), createAppend("c", "first", lastKey)));
    assertCommitted(startCommit(clients.get(3), createAppend("d", otherKey)));

    assertCommitted(callA);
    assertCommitted(callB);
  }

  /** The suffixes put a before b, so a read that starts after b has ended must include a. */
  @ParameterizedTest
  @CsvSource({"add,0,1", "add,16,1", "add,16,2", "put,0,1", "put,0,2"})
  void readAfterAppendIncludesOtherWriteOfEarlierAppend(
      String operation, int pendingAddCount, int appendCount) {
    startShardedCluster(createSettings());

    assertThat(readAfterAppends(operation, pendingAddCount, appendCount))
        .isEqualTo(new AppendResult("10-ab", 13));
  }

  private AppendResult readAfterAppends(String operation, int pendingAddCount, int appendCount) {
    SimulatedClient clientA = addClient();
    SimulatedClient clientB = addClient();
    SimulatedClient reader = addClient();
    SimulatedClient adder = addClient();
    String[] appendedKeys = Arrays.copyOf(new String[] {KEY, "second"}, appendCount);
    TransactionId idA = createRemoteId(clientA);
    // The version of KEY makes a confirm a timestamp that is above the reader's clock.
    advanceNetworkTime(clientB, 10_000);
    assertCommitted(startCommit(clientB, createAppend("-", KEY)));
    MessageRule addVotes = holdMessages(VOTES.and(matchRecipients(adder)));
    for (int index = 0; index < pendingAddCount; index++) {
      startCommit(
          adder,
          createIdInShardOf(adder, otherKey),
          TransactionRequest.newBuilder().add(otherKey, 0, 0, 100).build());
    }
    awaitLocks(otherKey, pendingAddCount, otherOwners.toArray(SimulatedNode[]::new));
    MessageRule confirmations =
        holdMessages(CONFIRMATION.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    TransactionRequest.Builder requestA = createAppendBuilder("a", appendedKeys);
    if (operation.equals("add")) {
      requestA.add(otherKey, 3, 0, 100);
    } else {
      requestA.expect(otherKey, 1).put(otherKey, "13");
    }
    Call callA = startCommit(clientA, idA, requestA.build());
    awaitMatches(confirmations, 1);
    addVotes.release();
    cluster.runFor(Duration.ofMillis(300));
    cluster.getQueue().scheduleMillis(1_500, confirmations::release);

    assertCommitted(startCommit(clientB, createAppend("b", appendedKeys)));
    VersionedValue otherRecord = reader.readSnapshot(List.of(otherKey)).get(otherKey);

    assertCommitted(callA);
    VersionedValue ledger = reader.readSnapshot(List.of(KEY)).get(KEY);
    assertThat(ledger.getVersion()).isEqualTo(4);
    return new AppendResult(ledger.getString(), parseNumber(otherRecord));
  }

  /** Reads of the other record start only at the timestamp with which the append became ready. */
  @Test
  void attemptWithOtherWriteKeepsTimestampOfItsReadyAppend() {
    startShardedCluster(createSettings());
    SimulatedClient predecessor = addClient();
    SimulatedClient rival = addClient();
    SimulatedClient client = addClient();
    TransactionId id = createRemoteId(client);
    int quorumSize = Shards.getQuorumSize(otherOwners.size());
    List<SimulatedNode> majority = otherOwners.subList(0, quorumSize);
    SimulatedNode[] minority = otherOwners.stream().skip(quorumSize).toArray(SimulatedNode[]::new);
    dropMessages(RECOVERY);
    // The predecessor's append stays unready, so the client repeats its confirmation.
    dropMessages(VOTES.and(matchRecipients(predecessor)));
    startCommit(predecessor, createIdInShardOf(predecessor, KEY), createAppend("p", KEY));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    // The rival's lock makes the minority permit only a higher timestamp.
    dropMessages(matchSenders(rival).and(matchRecipients(majority)));
    advanceNetworkTime(rival, 10_000);
    startCommit(rival, TransactionRequest.newBuilder().add(otherKey, 0, 0, 100).build());
    awaitLocks(otherKey, 1, minority);
    rival.crash();
    MessageRule minorityVotes = dropMessages(VOTES.and(matchSenders(minority)));
    List<Envelope> confirmations = watchMessages(CONFIRMATION.and(matchSenders(client)));
    Call call =
        startCommit(client, id, createAppendBuilder("a", KEY).add(otherKey, 3, 0, 100).build());
    LockRequest readyRequest =
        awaitMessage(matchSenders(client).and(matchMessage(AppendOrderScenarioTest::hasReadyEntry)))
            .message()
            .getLockRequest();

    dropMessages(VOTES.and(matchSenders(majority.get(0))));
    minorityVotes.remove();
    runSeconds(2);
    removeNetworkFaults();

    assertCommitted(call);
    assertThat(confirmations)
        .extracting(envelope -> envelope.message().getLockRequest())
        .filteredOn(request -> request.getAttemptId() == readyRequest.getAttemptId())
        .extracting(LockRequest::getCommitTimestamp)
        .containsOnly(readyRequest.getCommitTimestamp());
  }

  private static boolean hasReadyEntry(Message message) {
    return message.getLockRequest().getEntriesList().stream().anyMatch(LockRequest.Entry::getReady);
  }
}
