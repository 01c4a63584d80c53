package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** No decision owner accepts a COMMIT before each of its writes is durable at a quorum. */
class ConditionalWriteScenarioTest extends Scenario {
  private static final Predicate<Envelope> COMMIT_ACCEPT =
      matchMessage(
          message ->
              Records.commitsTransaction(message.getRegisterReply().getRegister().getAccepted()));

  private SimulatedClient coordinator;

  @Override
  boolean permitsStagedCommit() {
    return false;
  }

  @BeforeEach
  void startPeers() {
    startCluster(3);
    coordinator = addClient();
  }

  @Test
  void abandonsOrphanWhoseWriteOnlyMinorityHasAcknowledged() {
    dropMessages(CHANGE.and(matchRecipients(nodeB, nodeC)));
    List<Envelope> accepts = watchMessages(COMMIT_ACCEPT);
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMessage(Messages.matchVote(Vote.Kind.ACKNOWLEDGED));
    coordinator.crash();

    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);

    assertThat(accepts).isEmpty();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecord(1, "10");
  }

  @Test
  void commitsOrphanWhoseWriteHasQuorum() {
    dropMessages(
        CHANGE.and(matchRecipients(nodeC)).or(matchRecipients(coordinator).and(COMMIT_ACCEPT)));
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMessage(Messages.matchVote(Vote.Kind.ACKNOWLEDGED));
    coordinator.crash();

    verifyRecord(2, "7");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void rejectsCoordinatorsProposalThatCarriesWrite() {
    MessageRule secondRound = dropMessages(CHANGE.or(Messages.BALLOT_ZERO));
    startCommit(coordinator, createBlindPut("7"));
    RegisterRequest request = awaitMessage(Messages.BALLOT_ZERO).message().getRegisterRequest();
    coordinator.crash();
    cluster.runFor(Duration.ofMillis(50));
    secondRound.remove();
    Change.Replace.Builder deletion =
        Change.Replace.newBuilder().setExpectedVersion(1).setDelete(true);
    Proposal.Builder proposal =
        request.getProposal().toBuilder()
            .clearConditions()
            .addWrites(
                KeyChange.newBuilder()
                    .setKey(Keys.encodeKey(KEY))
                    .setChange(Change.newBuilder().setReplace(deletion)));
    Message.Builder message =
        Message.newBuilder().setRegisterRequest(request.toBuilder().setProposal(proposal));
    SimulatedClient sender = cluster.addClient();

    cluster
        .getNodes()
        .forEach(node -> sender.getSession().getContext().send(node.getHost().getPeer(), message));

    // The simulator fails the run where a node would discard the malformed message.
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runSeconds(1))
        .withMessageContaining("only its own receipt");
  }

  @Test
  void waiterBehindUnwrittenOrphanReadsOldValue() {
    SimulatedClient waiter = addClient();
    MessageRule writes = dropMessages(CHANGE);
    startCommit(coordinator, createBlindPut("7"));
    awaitMatches(writes, 1);
    coordinator.crash();

    assertThat(readUnderLock(waiter)).isEqualTo(createValue(1, "10"));
  }

  @Test
  void freesLocksOfLiveCoordinatorWhoseSecondRoundIsLost() {
    MessageRule secondRound =
        dropMessages(CHANGE.or(Messages.BALLOT_ZERO).and(matchSenders(coordinator)));
    SimulatedClient waiter = addClient();
    waiter.setTimeout(Duration.ofSeconds(4));
    startCommit(coordinator, createBlindPut("7"));
    awaitMatches(secondRound, 1);

    assertCommitted(startCommit(waiter, createBlindPut("9")));
  }

  @Test
  void keepsCommitThatOnlyWaiterHasProven() {
    SimulatedClient waiter = addClient();
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.OUTCOME).or(Messages.RECOVERY));
    MessageRule proposals = holdMessages(Messages.BALLOT_ZERO.and(matchSenders(coordinator)));
    startCommit(coordinator, createBlindPut("7"));
    awaitMatches(proposals, 3);
    coordinator.crash();
    proposals.release();

    // The function gets no records, because the outcome that the waiter forwards is dropped.
    startTransaction(waiter, createReadAndCommit(KEY, createBlindPut("9")));
    Envelope forwarded = awaitMessage(Messages.ANNOUNCEMENT.and(matchSenders(waiter)));
    assertThat(forwarded.message().getOutcomeAnnouncement().getDecision().getCommitTimestamp())
        .isPositive();

    waiter.crash();
    cluster.getNodes().forEach(this::restartThroughHandoff);
    verifyRecord(2, "7");
  }

  private VersionedValue readUnderLock(SimulatedClient client) {
    List<VersionedValue> reads = new ArrayList<>();
    startTransaction(
        client,
        transaction ->
            transaction.read(List.of(KEY), records -> reads.add(records.get(KEY)), () -> {}));
    waitUntil(() -> !reads.isEmpty());
    return reads.get(0);
  }
}
