package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** An attempt locks its receipt only after the barrier of a revival has passed. */
class LateReceiptScenarioTest extends ShardedScenario {
  /** Both clocks of the client stop, as in a suspended virtual machine. */
  @Test
  void suspendedClientProposesNoWriteUnderLockOfLostChain() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofMinutes(10));
    MessageRule receiptLocks =
        holdMessages(matchSenders(client).and(matchRecipients(decisionOwners)));
    dropMessages(matchRecipients(client).and(this::namesRevivedRoute));
    Call call =
        startCommit(
            client,
            createRemoteId(client),
            TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build());
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    cluster.runFor(Duration.ofMillis(50));
    client.startSleep();
    long sleepStartMillis = cluster.getQueue().getMillis();
    dropMessages(Messages.OUTCOME_REQUEST.and(FROM_NODE));
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(15);
    reviveWithoutSendingRoute();

    client.setClockOffset(Duration.ofMillis(sleepStartMillis - cluster.getQueue().getMillis()));
    receiptLocks.release();
    client.resume();
    runSeconds(2);
    assertThat(NodeState.getCount(client, "read_rounds_repeated")).isPositive();
    removeNetworkFaults();
    runSeconds(60);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  @Test
  void onlyFirstTransactionAfterBarrierRepeatsItsReadRound() {
    startShardedCluster(createSettings());
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(15);
    recoverShards();

    assertOneRepetition(addClient());
  }

  /** The new epoch would have forgotten a barrier. */
  @Test
  void onlyFirstTransactionAfterHandoffRepeatsItsReadRound() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    decisionOwners.get(0).restart();
    runSeconds(20);

    assertOneRepetition(client);
  }

  @Test
  void repetitionStartsBeforeRecordOwnersAnswer() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    decisionOwners.get(0).restart();
    runSeconds(20);
    MessageRule recordVotes = holdMessages(Messages.VOTES.and(matchKey(KEY)));

    Call call = startCommit(client, createRemoteId(client), createBlindPut("9"));
    cluster.runFor(Duration.ofMillis(80));

    assertThat(NodeState.getCount(client, "read_rounds_repeated")).isOne();
    recordVotes.release();
    assertCommitted(call);
    assertThat(NodeState.getCount(client, "read_rounds_repeated")).isOne();
  }

  @Test
  void roundRepeatsAtItsEndIfNewRouteIsLost() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    decisionOwners.get(0).restart();
    runSeconds(20);
    dropMessages(matchRecipients(client).and(matchMessage(Message::hasRouteUpdate)));

    assertCommitted(startCommit(client, createRemoteId(client), createBlindPut("9")));

    assertThat(NodeState.getCount(client, "read_rounds_repeated")).isOne();
  }

  private void assertOneRepetition(SimulatedClient client) {
    for (String value : List.of("9", "8", "7")) {
      assertCommitted(startCommit(client, createRemoteId(client), createBlindPut(value)));
      assertThat(NodeState.getCount(client, "read_rounds_repeated")).isOne();
    }
  }

  /** A client may know the successor already, and its grants would not show the barrier. */
  @Test
  void ownerWithAcceptedSuccessorAnswersNoBarrier() {
    startCluster(3);
    SimulatedClient operator = addClient();
    assertThat(countBarrierReplies(operator)).isEqualTo(3);
    MessageRule handoffs = dropMessages(matchMessage(Message::hasHandoff));
    nodeC.restart();
    awaitMatches(handoffs, 1);
    dropMessages(FROM_NODE.and(TO_NODE));

    assertThat(countBarrierReplies(operator)).isZero();
  }

  private int countBarrierReplies(SimulatedClient operator) {
    List<Envelope> replies = watchMessages(matchMessage(Message::hasReceiptLockReply));
    for (SimulatedNode node : cluster.getNodes()) {
      operator
          .getSession()
          .getContext()
          .send(
              node.getHost().getPeer(),
              Message.newBuilder()
                  .setReceiptLockRequest(ReceiptLockRequest.newBuilder().setBarrierId(1)));
    }
    runSeconds(1);
    return replies.size();
  }

  /** The barrier omits the revived route, as it does in a revival of many shards. */
  private void reviveWithoutSendingRoute() {
    SimulatedClient operator = cluster.addClient();
    List<Envelope> requests =
        watchMessages(
            matchMessage(message -> message.getReceiptLockRequest().getRevivedRoutesCount() > 0)
                .and(matchRecipients(decisionOwners)));
    dropMessages(matchRecipients(decisionOwners).and(this::namesRevivedRoute));
    var revival = operator.startRecovery();
    int forwardedCount = 0;
    while (!revival.isDone()) {
      cluster.runFor(Duration.ofMillis(50));
      while (forwardedCount < requests.size()) {
        Envelope request = requests.get(forwardedCount++);
        Message.Builder copy = request.message().toBuilder();
        copy.setReceiptLockRequest(copy.getReceiptLockRequest().toBuilder().clearRevivedRoutes());
        operator.getSession().getContext().send(request.recipient().getPeer(), copy);
      }
    }
    assertThat(revival.awaitResult().failures()).isEmpty();
  }

  private boolean namesRevivedRoute(Envelope envelope) {
    Message message = envelope.message();
    return message.getReceiptLockRequest().getRevivedRoutesCount() > 0
        || message.getRouteUpdate().getRoutesList().stream()
            .anyMatch(route -> route.getRevivalIdsCount() > 0);
  }
}
