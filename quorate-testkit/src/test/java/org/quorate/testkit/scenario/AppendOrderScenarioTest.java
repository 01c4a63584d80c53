package org.quorate.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** The order of concurrent appends to records with different owners. */
class AppendOrderScenarioTest extends ShardedScenario {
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

  /** As above, but c follows a only through b, which has all its locks. */
  @Test
  void appendWaitsForChainThroughRecordThatItDoesNotTouch() {
    startShardedCluster(createSettings());
    List<SimulatedClient> clients = addClients(4);
    TransactionId idA = createRemoteId(clients.get(0));
    advanceNetworkTime(clients.get(0), 10_000);
    MessageRule otherLocks =
        holdMessages(
            LOCK_REQUEST.and(matchSenders(clients.get(0))).and(matchRecipients(otherOwners)));
    Call callA = startCommit(clients.get(0), idA, createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    cluster.getQueue().scheduleMillis(2_000, otherLocks::release);
    Call callB = startCommit(clients.get(1), createAppend("b", KEY, "first"));
    cluster.runFor(Duration.ofMillis(300));

    assertCommitted(startCommit(clients.get(2), createAppend("c", "first", "second")));
    assertCommitted(startCommit(clients.get(3), createAppend("d", otherKey)));

    assertCommitted(callA);
    assertCommitted(callB);
    verifyRecords(
        Map.of(
            KEY,
            createValue(3, "10ab"),
            "first",
            createValue(2, "bc"),
            otherKey,
            createValue(3, "10ad")));
  }

  private static TransactionRequest createAppend(String suffix, String... keys) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (String key : keys) {
      request.append(key, suffix.getBytes(UTF_8));
    }
    return request.build();
  }
}
