package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.StagedMessages.COMMIT_OUTCOME;
import static org.quorate.testkit.scenario.StagedMessages.RENUNCIATION;
import static org.quorate.testkit.scenario.StagedMessages.VOTE_COPY;
import static org.quorate.testkit.scenario.StagedMessages.WRITE_CHECK;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A staged attempt is abandoned without the owners of its keys only if nobody has counted its
 * proof. In each scenario the coordinator gets no acknowledgement, and gives up at its timeout.
 */
final class RenunciationScenarioTest extends Scenario {
  private static final Duration DELAY = Duration.ofMillis(30);
  private static final int RECENT_DECISION_COUNT = 4_096;

  private SimulatedClient coordinator;

  /** Owners send wait notices to any predecessor only on a wide-area network. */
  @BeforeEach
  void startPeers() {
    startCluster(3, createSettings().withLinks(LinkModel.createUniform(DELAY, DELAY)));
    coordinator = addClient();
    coordinator.setTimeout(Duration.ofSeconds(3));
    dropMessages(Messages.matchVote(Vote.Kind.ACKNOWLEDGED).and(matchRecipients(coordinator)));
    dropMessages(WRITE_CHECK);
  }

  @Test
  void learnerAbandonsPreparedAttemptThatNobodyHasCounted() {
    dropMessages(VOTE_COPY);

    Call call = startCommit(coordinator, createBlindPut("7"));

    assertThat(call.awaitResult().isCommitted()).isFalse();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.sumCounters()).containsKey("staged_renunciations");
    verifyRecord(1, "10");
  }

  @Test
  void onlyNamedLearnerRenounces() {
    dropMessages(Messages.OUTCOME);
    Call call = startCommit(coordinator, createBlindPut("7"));

    findNode(awaitMessage(COMMIT_OUTCOME).sender()).pause();
    awaitMessage(RENUNCIATION);
    runSeconds(4);

    assertCommitSurvives(call);
  }

  @Test
  void restartedLearnerDoesNotRenounce() {
    dropMessages(Messages.OUTCOME.or(Messages.OUTCOME_REQUEST.and(RENUNCIATION.negate())));
    MessageRule renunciations = holdMessages(RENUNCIATION);
    Call call = startCommit(coordinator, createBlindPut("7"));
    SimulatedNode learner = findNode(awaitMessage(VOTE_COPY).recipient());
    // It announces the commit before that is durable.
    awaitMessage(COMMIT_OUTCOME);

    restartThroughHandoff(learner);
    assertThat(NodeState.getStoredRecord(learner, KEY).getVersion()).isOne();
    awaitMatches(renunciations, 3);
    renunciations.release();
    runSeconds(4);

    assertCommitSurvives(call);
  }

  @Test
  void learnerCountsNoCopyAfterItsRenunciation() {
    MessageRule copies = holdMessages(VOTE_COPY);
    MessageRule recovery = dropMessages(Messages.FROM_NODE.and(Messages.REGISTER_REQUEST));
    List<Envelope> commits = watchMessages(COMMIT_OUTCOME);
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMessage(RENUNCIATION);
    cluster.runFor(Duration.ofMillis(100));

    copies.release();
    cluster.runFor(Duration.ofMillis(100));
    recovery.remove();
    runSeconds(5);

    assertThat(commits).isEmpty();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecord(1, "10");
  }

  /** The aborted receipt has deleted the learner's promise, and its cache lacks the outcome. */
  @Test
  void learnerCountsNoCopyAfterIdHasAborted() {
    MessageRule copies =
        holdMessages(
            VOTE_COPY.or(
                matchMessage(message -> StagedProof.isStagedAccept(message.getRegisterCopy()))));
    List<Envelope> commits = watchMessages(COMMIT_OUTCOME);
    Call call = startCommit(coordinator, createBlindPut("7"));
    call.awaitResult();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    runSeconds(1);
    evictRecentDecisions();

    copies.release();
    runSeconds(1);

    assertThat(commits).isEmpty();
    verifyRecord(1, "10");
  }

  @Test
  void coordinatorWithRelayDoesNotRenounce() {
    SimulatedClient waiter = addClient();
    List<TransactionContext> executions = new ArrayList<>();
    Call call =
        startTransaction(
            coordinator,
            transaction ->
                transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> !executions.isEmpty());
    startCommit(waiter, createBlindPut("9"));
    awaitMessage(matchKind(Message.BodyCase.WAIT_NOTICE));
    waiter.crash();
    cluster.runFor(DELAY.multipliedBy(2));
    dropMessages(Messages.OUTCOME);
    coordinator.execute(() -> executions.get(0).commit(createBlindPut("7")));
    Peer learner = Peer.decode(awaitMessage(CHANGE).message().getLockRequest().getLearner());
    SimulatedNode relay =
        Iterables.find(cluster.getNodes(), node -> !node.getHost().getPeer().equals(learner));
    dropMessages(VOTE_COPY.and(matchRecipients(relay).negate()));

    waitUntil(() -> NodeState.getStoredRecord(relay, KEY).getVersion() == 2);
    relay.pause();
    assertThat(awaitMessage(matchMessage(sent -> sent.getOutcomeRequest().getStartsRecovery())))
        .matches(RENUNCIATION.negate());
    runSeconds(5);

    assertThat(NodeState.getCount(relay, "relayed_commits")).isOne();
    assertThat(NodeState.getCount(coordinator, "recoveries_requested")).isOne();
    assertCommitSurvives(call);
  }

  private void evictRecentDecisions() {
    SimulatedClient sender = addClient();
    ByteString id = ByteString.copyFrom(sender.createTransactionId().toByteArray());
    for (int attemptId = 1; attemptId <= RECENT_DECISION_COUNT; attemptId++) {
      Message.Builder release =
          Message.newBuilder()
              .setOutcomeAnnouncement(Records.createOutcome(id, attemptId, Records.ABANDON));
      for (SimulatedNode node : cluster.getNodes()) {
        sender.getSession().getContext().send(node.getHost().getPeer(), release);
      }
    }
    runSeconds(1);
  }

  private void assertCommitSurvives(Call call) {
    assertThat(cluster.sumCounters()).doesNotContainKey("staged_renunciations");
    removeNetworkFaults();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    cluster.getNodes().stream().filter(SimulatedNode::isPaused).forEach(SimulatedNode::resume);
    verifyRecord(2, "7");
  }
}
