package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.OUTCOME_REQUEST;
import static org.quorate.testkit.scenario.Messages.PREPARE;
import static org.quorate.testkit.scenario.Messages.PROGRESS;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Coordinators that stop, give up or are delayed, and how their locks end (R8). */
class DecisionScenarioTest extends Scenario {
  /** How far an attempt has come when its coordinator stops. */
  enum Stage {
    LOCKED,
    DECIDED
  }

  @ParameterizedTest
  @EnumSource(Stage.class)
  void commitsOneOfTwoRivalsAfterEveryOwnerIsReplaced(Stage stage) {
    startCluster(3);
    Call call = startStalledCall(stage);
    call.client().crash();

    replaceAllNodes();
    Call rival = startCommit(createCheckedPut("rival"));
    runSeconds(2);
    assertThat(rival.result().isDone()).as("the rival passed an undecided lock").isFalse();
    removeNetworkFaults();

    if (stage == Stage.DECIDED) {
      assertRefused(rival, RefusalReason.CONFLICT);
      assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
      verifyRecord(2, "first");
    } else {
      assertCommitted(rival);
      assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
      verifyRecord(2, "rival");
    }
  }

  @ParameterizedTest
  @EnumSource(Stage.class)
  void frozenCoordinatorReportsWhatPeersSettled(Stage stage) {
    startCluster(3);
    Call call = startStalledCall(stage);
    call.client().pause();
    removeNetworkFaults();
    waitUntil(() -> cluster.countLocks() == 0);
    writeRecords(Map.of(KEY, "overwritten"));
    runSeconds(2);

    call.client().resume();

    if (stage == Stage.DECIDED) {
      assertCommitted(call);
      verifyRecord(3, "overwritten");
    } else {
      assertRefused(call, RefusalReason.CONFLICT);
      verifyRecord(2, "overwritten");
    }
  }

  @Test
  void reportsUnknownWhenTimeoutFollowsProposal() {
    startCluster(3);
    Call call = startStalledCall(Stage.DECIDED);

    assertUnknown(call);

    verifyRecord(2, "first");
  }

  @Test
  void coordinatorDoesNotReleaseAloneAfterItsProposal() {
    startCluster(3);
    dropMessages(OUTCOME_REQUEST.or(RECOVERY).or(OUTCOME));
    MessageRule grants = holdMessages(VOTES.and(matchKey(KEY)));
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofSeconds(1));
    Call call = startTransaction(client, createReadAndCommit("other", createCheckedPut("9")));
    awaitMessage(BALLOT_ZERO);

    assertUnknown(call);
    grants.release();

    waitUntil(() -> getStoredRecord(nodeA, KEY).getVersion() == 2);
    verifyRecord(2, "9");
  }

  @Test
  void backupsWithoutProposalDoNotCommitReleasedAttempt() {
    startCluster(3);
    dropMessages(OUTCOME.or(RECOVERY));
    MessageRule locks = holdMessages(LOCK_REQUEST);
    Call call = startCommit(createCheckedPut("9"));
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(getCount(call.client(), "attempts_released")).isOne();

    locks.release();
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    runSeconds(1);

    verifyRecord(1, "10");
  }

  @Test
  void delayedGrantsAndProgressDoNotReviveAttemptAfterHandoff() {
    startCluster(3);
    dropMessages(RECOVERY);
    MessageRule delayed = holdMessages(VOTES.or(PROGRESS));
    Call call = startCommit(createBlindPut("9"));
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(delayed.getMatchCount()).isPositive();
    delayed.remove();
    for (SimulatedNode node : cluster.getNodes()) {
      node.wipeDisk();
      restartThroughHandoff(node);
    }

    delayed.deliverHeldMessages();
    runSeconds(1);

    removeNetworkFaults();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecord(1, "10");
  }

  @Test
  void fetchesMissedCommitUntilCoOwnersHaveAppliedIt() {
    startCluster(3);
    dropMessages(LOCK_REQUEST.and(matchRecipients(nodeC)).or(RANGE_REPLY).or(RECOVERY));
    MessageRule outcomes =
        holdMessages(ANNOUNCEMENT.or(Messages.REGISTER_REPLY).and(matchRecipients(nodeA, nodeB)));
    assertCommitted(startCommit(createCheckedPut("9")));

    awaitMessage(
        matchRecipients(nodeC)
            .and(envelope -> envelope.message().getFetchReply().getCoveredCount() > 0));
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();
    // Another announcement would start another fetch.
    dropMessages(ANNOUNCEMENT.and(matchRecipients(nodeC)));
    cluster.runFor(Duration.ofMillis(30));
    outcomes.release();

    waitUntil(() -> getStoredRecord(nodeC, KEY).getVersion() == 2);
    verifyRecord(2, "9");
  }

  @Test
  void everyKeyKeepsCommittingWhileCoordinatorsAndRecoverersCrash() {
    startCluster(7);
    TransferLoad load = new TransferLoad(this, 10);
    List<SimulatedClient> clients = load.startWriters(50);

    for (List<SimulatedClient> victims : Lists.partition(clients.subList(0, 17), 6)) {
      // Without the votes, no backup settles the attempt of a victim.
      MessageRule votes = dropMessages(VOTES.and(TO_NODE));
      for (SimulatedClient victim : victims) {
        victim.setStepListener(
            step -> {
              if (step == CommitStep.SENT_LOCKS) {
                victim.crashAfterTask();
              }
            });
      }
      SimulatedNode recoverer = findNode(awaitMessage(RECOVERY.and(PREPARE)).sender());
      recoverer.crash();
      votes.remove();
      waitUntil(() -> victims.stream().noneMatch(SimulatedClient::isRunning));
      load.awaitCommits(2);
    }

    assertThat(cluster.getRunningNodes()).hasSize(4);
    load.stopAndVerify();
  }

  /** Starts a call that reaches {@code stage} on a bare majority and receives no replies. */
  private Call startStalledCall(Stage stage) {
    SimulatedClient client = addClient();
    dropMessages(COMMIT_PROTOCOL.and(matchRecipients(nodeC)).or(ANNOUNCEMENT).or(RECOVERY));
    dropMessages(
        stage == Stage.LOCKED
            ? VOTES.and(matchRecipients(client))
            : REGISTER_REPLY.and(matchRecipients(client)));
    List<Envelope> accepts = watchMessages(REGISTER_REPLY.and(matchRecipients(client)));
    Call call = startCommit(client, createCheckedPut("first"));
    awaitLocks(KEY, 1, nodeA, nodeB);
    if (stage == Stage.DECIDED) {
      waitUntil(() -> accepts.stream().map(Envelope::sender).distinct().count() == 2);
    }
    assertThat(countStoredLocks(nodeC, KEY)).isZero();
    return call;
  }
}
