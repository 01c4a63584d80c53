package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.StagedMessages.BREAK_REQUEST;
import static org.quorate.testkit.scenario.StagedMessages.STAGED_ACCEPT;
import static org.quorate.testkit.scenario.StagedMessages.VOTE_COPY;
import static org.quorate.testkit.scenario.StagedMessages.WRITE_CHECK;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Iterables;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StagedWriteReply;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A recovery replaces STAGED by COMMIT if each write is prepared, and otherwise by ABANDON. */
final class StagedRecoveryScenarioTest extends MemberScenario {
  private SimulatedClient coordinator;

  @BeforeEach
  void startPeers() {
    startLendingCluster(3);
    coordinator = addClient();
  }

  @Test
  void commitsPreparedWritesWithoutBreakRegister() {
    dropMessages(VOTE_COPY);

    Call call = startOrphan();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.sumCounters())
        .containsKey("staged_resolutions")
        .doesNotContainKey("staged_break_ballots");
    verifyRecord(2, "7");
  }

  @Test
  void abandonsOrphanWhoseWriteNoOwnerHas() {
    dropMessages(CHANGE);

    Call call = startOrphan();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.sumCounters()).containsKey("staged_writes_broken");
    verifyRecord(1, "10");
  }

  /** The only owner that has received the write is lost as soon as the recovery has chosen. */
  @Test
  void bringsWriteOfOneOwnerToQuorumBeforeCommit() {
    dropMessages(CHANGE.and(matchRecipients(nodeB, nodeC)));
    dropMessages(BREAK_REQUEST.and(matchRecipients(nodeC)));
    dropMessages(matchKind(Message.BodyCase.FETCH_REPLY).and(matchSenders(nodeA)));
    Call call = startOrphan();
    awaitMessage(StagedMessages.COMMIT_OUTCOME);

    nodeA.crash();
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  @Test
  void lateWriteProvesNothingAfterRecoveryHasBrokenItsLock() {
    MessageRule writes = holdMessages(CHANGE);
    dropMessages(Messages.OUTCOME.or(Messages.OUTCOME_REQUEST));
    dropMessages(Messages.FROM_NODE.and(Messages.REGISTER_REQUEST).and(Messages.PREPARE.negate()));
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMessage(STAGED_ACCEPT);
    cluster.runFor(Duration.ofMillis(100));
    // The coordinator keeps its count, but sends nothing that could end or renounce the attempt.
    coordinator.pause();
    waitUntil(() -> cluster.sumCounters().containsKey("staged_writes_broken"));

    writes.release();
    runSeconds(1);
    coordinator.resume();
    runSeconds(1);

    assertThat(call.result().isDone()).isFalse();
    coordinator.crash();
    removeNetworkFaults();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecord(1, "10");
  }

  @Test
  void keepsReportedCommitAcrossRestartOfAllOwners() {
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    Call call = startCommit(coordinator, createBlindPut("7"));
    assertCommitted(call);
    coordinator.crash();

    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(1);
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  @Test
  void keepsReportedCommitAcrossReplacementOfAllOwners() {
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    Call call = startCommit(coordinator, createBlindPut("7"));
    assertCommitted(call);
    coordinator.crash();

    replaceAllNodes();
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  /**
   * The breaks that a coordinator's silence permits stop at a resumption, and this one must not.
   */
  @Test
  void breaksLockFromBeforeResumption() {
    dropMessages(CHANGE.or(Messages.RECOVERY));
    Call call = startOrphan();

    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(1);
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecord(1, "10");
  }

  /** An owner that has missed the handoff before the lock answers LOST. */
  @Test
  void expiresNoCommitOnWordOfOneStaleOwner() {
    dropMessages(Messages.ANNOUNCEMENT);
    MessageRule checks = holdMessages(WRITE_CHECK);
    SimulatedClient injector = addClient();
    List<Envelope> accepts = watchMessages(STAGED_ACCEPT);
    Call call = startCommit(coordinator, createBlindPut("7"));
    assertCommitted(call);
    coordinator.crash();
    Envelope check = awaitMessage(WRITE_CHECK);

    StagedWriteReply.Builder lost =
        StagedWriteReply.newBuilder()
            .setVoter(accepts.get(0).message().getRegisterReply().getVoter())
            .setState(StagedWriteReply.State.LOST);
    injector
        .getSession()
        .getContext()
        .sendReply(
            check.sender().getPeer(),
            check.message(),
            Message.newBuilder().setStagedWriteReply(lost));
    cluster.runFor(Duration.ofMillis(200));
    checks.release();
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  @Test
  void deliversMembersReceiptOfCrashedDelegate() {
    dropMessages(VOTE_COPY.or(Messages.REGISTER_REPLY.and(STAGED_ACCEPT)));
    SimulatedClient ada = addMember("ada");
    MessageRule changes = dropMessages(CHANGE);
    List<Envelope> writes = watchMessages(CHANGE);
    TransactionRequest booking = createPayment(20, 20).put(CALENDAR, "ada").build();
    Call call =
        startTransaction(
            ada,
            transaction -> {
              transaction.declareWrites(List.of(DEPOSIT, OTHER_DEPOSIT));
              createReadAndCommit(CALENDAR, booking).execute(transaction);
            });
    awaitMessage(STAGED_ACCEPT);
    ada.crash();
    SimulatedNode delegate = findNode(writes.get(0).sender());
    delegate.crash();
    cluster.runFor(Duration.ofMillis(50));
    changes.remove();

    // The requests arrive without the member's receipt, as if that were in another shard.
    LockRequest request = writes.get(0).message().getLockRequest();
    LockRequest.Builder records =
        request.toBuilder()
            .clearEntries()
            .addAllEntries(
                Iterables.filter(
                    request.getEntriesList(), entry -> !Keys.isReceiptKey(entry.getKey())));
    for (SimulatedNode node : cluster.getRunningNodes()) {
      coordinator
          .getSession()
          .getContext()
          .send(node.getHost().getPeer(), Message.newBuilder().setLockRequest(records));
    }

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyChanges(Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90"));
  }

  @Test
  void stagesNoWriteThatSkipsVersions() {
    Write put = new Write.Put("7".getBytes(StandardCharsets.UTF_8), /* minVersion= */ 5);

    assertCommitted(
        startCommit(coordinator, TransactionRequest.newBuilder().write(KEY, put).build()));

    assertThat(NodeState.getCount(coordinator, "attempts_staged")).isZero();
    assertThat(coordinator.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(5, "7"));
  }

  /** Its coordinator crashes once every decision owner has accepted STAGED. */
  private Call startOrphan() {
    MessageRule accepts = dropMessages(STAGED_ACCEPT.and(matchRecipients(coordinator)));
    Call call = startCommit(coordinator, createBlindPut("7"));
    awaitMatches(accepts, 3);
    coordinator.crash();
    return call;
  }
}
