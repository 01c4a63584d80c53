package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.transaction.paxos.OutcomeProof;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A quorum has accepted a COMMIT, and a recovery gets no answer to its write. */
class RenunciationScenarioTest extends Scenario {
  private static final String ABANDON_COUNTER = "renounced_commits_abandoned";
  private static final Predicate<Envelope> ACKNOWLEDGEMENT =
      Messages.matchVote(Vote.Kind.ACKNOWLEDGED);
  private static final Predicate<Envelope> VOTE_COPY = matchMessage(Message::hasVoteCopy);
  private static final Predicate<Envelope> REGISTER_COPY = matchMessage(Message::hasRegisterCopy);
  private static final Predicate<Envelope> REVOCABLE_ACCEPT =
      matchMessage(message -> OutcomeProof.isRevocableAccept(message.getRegisterReply()));
  private static final Predicate<Envelope> RECOVERY_PROPOSAL =
      matchMessage(
          message ->
              message.getRegisterRequest().hasProposal()
                  && Ballots.isRecovery(message.getRegisterRequest().getBallot()));

  private SimulatedClient coordinator;
  private SimulatedClient waiter;
  private final List<VersionedValue> waiterReads = new ArrayList<>();

  @BeforeEach
  void startPeers() {
    startCluster(3);
    coordinator = addClient();
    waiter = addClient();
  }

  @Test
  void coordinatorIgnoresAcknowledgementsAfterItsRenunciation() {
    MessageRule copies = dropMessages(VOTE_COPY.or(ACKNOWLEDGEMENT.and(Messages.TO_NODE)));
    MessageRule acknowledgements = holdMessages(ACKNOWLEDGEMENT.and(matchRecipients(coordinator)));
    MessageRule proposals = holdMessages(RECOVERY_PROPOSAL);
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMatches(proposals, 1);

    acknowledgements.release();
    cluster.runFor(Duration.ofMillis(100));

    assertThat(call.result().isDone()).isFalse();
    proposals.release();
    waitUntil(() -> NodeState.getCount(coordinator, "attempts") == 2);
    copies.remove();
    assertCommitted(call);
    verifyRecord(2, "7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void learnerIgnoresCopiesAfterItsPromise(boolean hasAccepts) {
    dropMessages(ACKNOWLEDGEMENT);
    MessageRule copies = holdMessages(hasAccepts ? VOTE_COPY : VOTE_COPY.or(REGISTER_COPY));
    MessageRule proposals = dropMessages(RECOVERY_PROPOSAL);
    startCommit(coordinator, createBlindPut("7"));
    awaitMatches(proposals, 1);
    List<Envelope> outcomes = watchMessages(Messages.OUTCOME);

    copies.release();
    runSeconds(1);

    assertThat(outcomes).isEmpty();
  }

  @Test
  void keepsCommitThatOnlyCoordinatorHasProven() {
    hideProof(matchRecipients(coordinator).negate());

    assertCommitted(startCommit(coordinator, createBlindPut("7")));

    verifyKeptCommit();
  }

  @Test
  void keepsCommitThatOnlyLearnerHasProven() {
    dropMessages(ACKNOWLEDGEMENT.or(Messages.ELECTION));
    startCommit(coordinator, createBlindPut("7"));
    SimulatedNode learner = findNode(awaitMessage(VOTE_COPY).recipient());

    dropMessages(matchSenders(learner).and(matchRecipients(learner).negate()));

    waitUntil(() -> NodeState.getStoredRecord(learner, KEY).getVersion() == 2);
    verifyKeptCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCommitThatOnlyWaiterHasProven(boolean restartsOwners) {
    hideProof(matchRecipients(waiter).negate());
    MessageRule recoveries = dropMessages(Messages.RECOVERY);

    startCommitBeforeWaiter();

    waitUntil(() -> !waiterReads.isEmpty());
    waiter.crash();
    assertThat(waiterReads).containsExactly(createValue(2, "7"));
    if (restartsOwners) {
      cluster.getNodes().forEach(this::restartThroughHandoff);
    }
    recoveries.remove();
    verifyKeptCommit();
  }

  @Test
  void waiterRenouncesItsProofAndReadsOldValue() {
    dropMessages(Messages.CHANGE);
    List<Envelope> accepts = watchMessages(REVOCABLE_ACCEPT.and(matchRecipients(waiter)));

    startCommitBeforeWaiter();

    waitUntil(() -> !waiterReads.isEmpty());
    assertThat(accepts).isNotEmpty();
    assertThat(waiterReads).containsExactly(createValue(1, "10"));
  }

  @Test
  void waiterGetsNoAcceptAfterPromise() {
    dropMessages(Messages.CHANGE.or(RECOVERY_PROPOSAL));
    startCommit(coordinator, createBlindPut("7"));
    runSeconds(3);
    List<Envelope> accepts = watchMessages(REVOCABLE_ACCEPT);

    startWaiter();
    runSeconds(1);

    assertThat(accepts).isEmpty();
  }

  /** Keeps the matching recipients from every acknowledgement, and all peers from the outcome. */
  private void hideProof(Predicate<Envelope> recipients) {
    dropMessages(ACKNOWLEDGEMENT.and(recipients).or(VOTE_COPY).or(Messages.OUTCOME));
  }

  private void startCommitBeforeWaiter() {
    MessageRule proposals = holdMessages(Messages.BALLOT_ZERO);
    startCommit(coordinator, createBlindPut("7"));
    awaitMatches(proposals, 1);
    startWaiter();
    proposals.release();
  }

  private void startWaiter() {
    startTransaction(
        waiter,
        transaction ->
            transaction.read(List.of(KEY), records -> waiterReads.add(records.get(KEY)), () -> {}));
    awaitMessage(Messages.OUTCOME_REQUEST.and(matchSenders(waiter)));
  }

  private void verifyKeptCommit() {
    runSeconds(8);
    assertThat(cluster.sumCounters())
        .containsKey("writes_pushed")
        .doesNotContainKey(ABANDON_COUNTER);
    verifyRecord(2, "7");
  }
}
