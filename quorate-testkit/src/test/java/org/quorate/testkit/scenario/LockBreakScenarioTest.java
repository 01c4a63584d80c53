package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.PROBE;
import static org.quorate.testkit.scenario.Messages.matchBreakValue;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Races between an attempt and the break of its read lock, at the owners A, B and C. */
class LockBreakScenarioTest extends Scenario {
  private static final String OTHER_KEY = "stock/saw";
  private static final Predicate<Envelope> BREAK = Messages.matchMessage(Message::hasBreakRequest);
  private static final Predicate<Envelope> BREAK_ACCEPT =
      matchBreakValue(state -> (state.hasKept() || state.hasBrokenVersion()) && !state.getChosen());
  private static final Predicate<Envelope> RECOVERY =
      Messages.REGISTER_REQUEST.and(Messages.FROM_NODE);

  enum Event {
    NONE,
    RESTART,
    HANDOFF,
    EXPIRY
  }

  /** The write request of {@link #startOrphan}. */
  private LockRequest sentWrite = LockRequest.getDefaultInstance();

  @Test
  void keepsLockWhileDecisionShardAnswers() {
    startCluster(3);
    MessageRule writes = dropMessages(Messages.CHANGE);
    Call call = startOrphan();
    runSeconds(12);
    assertThat(countRegisters()).isZero();

    writes.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  @Test
  void promiseBlocksWriteUntilLockIsKept() {
    startCluster(3);
    dropMessages(PROBE);
    MessageRule writes = dropMessages(Messages.CHANGE);
    MessageRule values = dropMessages(BREAK_ACCEPT);
    Call call = startOrphan();
    waitUntil(() -> countRegisters() == 3);
    List<Envelope> acknowledgements = watchMessages(Messages.matchVote(Vote.Kind.ACKNOWLEDGED));
    writes.remove();
    runSeconds(3);
    assertThat(acknowledgements).isEmpty();
    assertThat(cluster.getNodes()).allMatch(node -> NodeState.countStoredLocks(node, KEY) == 1);

    dropMessages(matchBreakValue(LockBreak::hasBrokenVersion));
    values.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "7");
  }

  @Test
  void delayedBallotBreaksNoLockAfterCommit() {
    startCluster(3);
    dropMessages(PROBE);
    MessageRule writes = dropMessages(Messages.CHANGE);
    MessageRule accepts = holdMessages(matchBreakValue(LockBreak::hasBrokenVersion));
    Call call = startOrphan();
    awaitMatches(accepts, 3);
    writes.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    runSeconds(3);

    List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasBreakReply));
    accepts.release();
    runSeconds(1);
    assertThat(replies)
        .isNotEmpty()
        .allMatch(reply -> reply.message().getBreakReply().getRegister().getLockBreak().getKept());
    verifyRecord(2, "7");
  }

  @Test
  void laterBallotAdoptsChosenBreak() {
    startCluster(3);
    dropMessages(PROBE);
    MessageRule writes = dropMessages(Messages.CHANGE);
    MessageRule announcements = dropMessages(matchBreakValue(LockBreak::getChosen));
    Call call = startOrphan();
    awaitMatches(announcements, 1);
    writes.remove();
    runSeconds(12);
    assertThat(countEvents("locks_broken")).isGreaterThan(1);
    assertThat(countEvents("locks_kept")).isZero();

    announcements.remove();
    verifyRecord(1, "10");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
  }

  /** B and C have acknowledged the write, and only the client knows that it has committed. */
  @Test
  void keepsLockWhoseWriteOnePromiseReports() {
    startCluster(3);
    dropMessages(PROBE.or(RECOVERY).or(Messages.OUTCOME));
    dropMessages(Messages.VOTES.or(Messages.REGISTER_REPLY).and(Messages.TO_NODE));
    dropMessages(Messages.CHANGE.and(Messages.matchRecipients(nodeA)));
    dropMessages(BREAK.and(Messages.matchRecipients(nodeC)));
    assertCommitted(startCommit(createBlindPut("7")));
    runSeconds(10);

    assertThat(countEvents("locks_kept")).isOne();
    verifyRecord(2, "7");
  }

  /** B and C have applied the commit, and A has only its read lock. */
  @Test
  void breakAfterCommitEndsLockOnlyWithNewVersion() {
    startCluster(3);
    Predicate<Envelope> toNodeA = Messages.matchRecipients(nodeA);
    dropMessages(PROBE.or(RECOVERY.and(Messages.matchSenders(nodeA))));
    dropMessages(Messages.CHANGE.or(Messages.OUTCOME).or(Messages.REGISTER_REPLY).and(toNodeA));
    MessageRule repairs =
        dropMessages(
            Messages.REPAIR
                .or(Messages.RANGE_REPLY)
                .or(Messages.DELTA_REPLY)
                .or(Messages.matchMessage(Message::hasFetchReply))
                .and(toNodeA));
    Call call = startCommit(createBlindPut("7"));
    assertCommitted(call);
    runSeconds(8);
    assertThat(countEvents("locks_broken")).isOne();
    assertThat(NodeState.countStoredLocks(nodeA, KEY)).isOne();

    repairs.remove();
    awaitLocks(KEY, 0, nodeA);
    assertThat(NodeState.getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(2);
    verifyRecord(2, "7");
  }

  /** A coordinator with a quorum of accepts would take the acknowledgements for its COMMIT. */
  @ParameterizedTest
  @EnumSource
  void refusesDelayedWriteOfAbandonedCommit(Event event) {
    startCluster(3, event == Event.EXPIRY ? createExpiringSettings() : createSettings());
    MessageRule probes = dropMessages(PROBE);
    MessageRule deliveries = dropMessages(Messages.CHANGE.and(Messages.FROM_NODE));
    MessageRule writes = holdMessages(Messages.CHANGE.and(Messages.FROM_NODE.negate()));
    Call call = startOrphan();
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);
    probes.remove();
    deliveries.remove();
    writes.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(countEvents("broken_commits_abandoned")).isPositive();
    writeRecords(Map.of(KEY, "9"));
    switch (event) {
      case NONE -> {}
      case RESTART -> cluster.getNodes().forEach(SimulatedNode::restart);
      case HANDOFF -> replaceAllNodes();
      case EXPIRY -> awaitDeletion(call.id());
    }
    cluster.waitUntilSettled();
    // A restart erases the outcomes in an owner's memory.
    cluster.getRunningNodes().forEach(this::restartThroughHandoff);

    assertThat(countRegisters()).isEqualTo(event == Event.EXPIRY ? 0 : 3);
    assertThat(replayRequest(sentWrite))
        .hasSize(3)
        .containsOnly(event == Event.EXPIRY ? Vote.Kind.EXPIRED : Vote.Kind.BROKEN);
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "UPGRADE", "VOTE"})
  void givesBrokenAttemptNoGrantOrVote(LockRequest.Mode mode) {
    startCluster(3);
    dropMessages(PROBE.or(Messages.CHANGE.and(Messages.FROM_NODE)));
    MessageRule writes = dropMessages(Messages.CHANGE);
    startOrphan();
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);
    writes.remove();

    LockRequest.Entry.Builder entry = sentWrite.getEntries(0).toBuilder().setMode(mode);
    LockRequest request =
        sentWrite.toBuilder()
            .setEntries(0, mode == LockRequest.Mode.READ ? entry.clearChange() : entry)
            .build();
    assertThat(replayRequest(request)).hasSize(3).containsOnly(Vote.Kind.RECOVERING);
    verifyRecord(1, "10");
  }

  @Test
  void abandonsAcceptedCommitOnEveryKeyAndRerunsFunction() {
    startCluster(3);
    CarriedProposal.replaceNextProposal(cluster);
    SimulatedClient client = addClient();
    SimulatedClient rival = addClient();
    MessageRule probes = dropMessages(PROBE);
    MessageRule writes = dropMessages(Messages.CHANGE.and(Messages.matchSenders(rival).negate()));
    dropMessages(
        Messages.matchMessage(
            message -> message.getBreakRequest().getKey().toStringUtf8().equals(OTHER_KEY)));
    Call call =
        startTransaction(
            client,
            transaction ->
                transaction.read(
                    List.of(KEY, OTHER_KEY),
                    records -> {
                      String value =
                          Long.toString(parseNumber(requireNonNull(records.get(KEY))) - 3);
                      transaction.commit(
                          TransactionRequest.newBuilder()
                              .put(KEY, value)
                              .put(OTHER_KEY, value)
                              .build());
                    },
                    () -> {}));
    awaitMatches(writes, 3);
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);
    assertCommitted(startCommit(rival, createCheckedPut("9")));
    probes.remove();
    writes.remove();

    assertCommitted(call);
    assertThat(countEvents("broken_commits_abandoned")).isPositive();
    verifyRecords(Map.of(KEY, createValue(3, "6"), OTHER_KEY, createValue(1, "6")));
  }

  @Test
  void isolatedOwnerStoresNoRegister() {
    startCluster(3);
    dropMessages(Messages.CHANGE);
    startOrphan();
    cluster.isolatePeers(List.of(nodeA));
    runSeconds(12);

    assertThat(countRegisters()).isZero();
    verifyRecord(2, "7");
  }

  /** The owners cannot tell their restart from the start of a fork from their backups. */
  @Test
  void keepsLockFromBeforeResumption() {
    startCluster(3);
    dropMessages(PROBE);
    MessageRule writes = dropMessages(Messages.CHANGE);
    Call call = startOrphan();
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(25);
    assertThat(getRoute().getResumptionsList()).isNotEmpty();
    assertThat(countRegisters()).isZero();

    List<Envelope> confirmations =
        watchMessages(
            Messages.matchMessage(
                message ->
                    message.getRegisterRequest().getProposal().getWritesList().stream()
                        .anyMatch(KeyChange::getIrrevocable)));
    writes.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(confirmations).isNotEmpty();
    verifyRecord(2, "7");
  }

  @Test
  void acknowledgesWriteThatHasCommittedBeforeBreak() {
    startCluster(3);
    dropMessages(PROBE);
    MessageRule rule =
        dropMessages(
            Messages.CHANGE
                .or(Messages.OUTCOME)
                .or(Messages.VOTES)
                .or(Messages.REGISTER_REPLY)
                .and(Messages.matchRecipients(nodeA)));
    Call call = startCommit(createBlindPut("7"));
    LockRequest write = awaitMessage(Messages.CHANGE).message().getLockRequest();
    assertCommitted(call);
    waitUntil(() -> countEvents("locks_broken") == 1);
    awaitLocks(KEY, 0, nodeA);
    rule.remove();
    runSeconds(5);
    cluster.getRunningNodes().forEach(this::restartThroughHandoff);

    assertThat(replayRequest(CarriedProposal.toDelivery(write)))
        .hasSize(3)
        .containsOnly(Vote.Kind.ACKNOWLEDGED);
    verifyRecord(2, "7");
  }

  /** The lost owners may have kept the lock at a higher ballot, and acknowledged the write. */
  @Test
  void revivedShardTakesWriteDespiteUnchosenBreak() {
    startCluster(3, createSettings().withoutInvariantChecks());
    dropMessages(PROBE.or(Messages.CHANGE));
    MessageRule accepts = dropMessages(BREAK_ACCEPT.and(Messages.matchRecipients(nodeB, nodeC)));
    Call call = startOrphan(/* isIrrevocable= */ true);
    DiskImage backup = nodeB.captureDisk();
    awaitMatches(accepts, 2);
    runSeconds(1);
    restoreMajority(backup);
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 2, "7"));
  }

  @Test
  void revivedShardRefusesWriteWhoseVersionRivalHasCommitted() {
    Call call = reviveAfterMissedBreak(/* rivalCount= */ 1);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 2, "rival"));
  }

  /**
   * Only the record's list of breaks differs from a commit of the orphan, and one rival after it.
   */
  @Test
  void revivedShardRefusesWriteThatTwoRivalsHaveFollowed() {
    Call call = reviveAfterMissedBreak(/* rivalCount= */ 2);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void breaksLockBelowRegisterLimit() {
    assertThat(countLocksAfterBreak(/* registerCount= */ 16_383)).isZero();
  }

  @Test
  @ExpectedToFail(value = "break-registers-exhausted", withExceptions = KnownBugError.class)
  void breaksLockAtRegisterLimit() {
    long lockCount = countLocksAfterBreak(/* registerCount= */ 16_384);

    KnownBugError.throwIf(lockCount == 1);
    assertThat(lockCount).isZero();
  }

  /** Each owner first gets {@code registerCount} chosen breaks, as from an earlier outage. */
  private long countLocksAfterBreak(int registerCount) {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    LockBreak.Builder state =
        LockBreak.newBuilder()
            .setTransactionId(ByteString.copyFrom(client.createTransactionId().toByteArray()))
            .setBrokenVersion(0)
            .setChosen(true);
    Register.Builder register =
        Register.newBuilder().setPromisedBallot(1).setAcceptedBallot(1).setLockBreak(state);
    for (int index = 1; index <= registerCount; index++) {
      BreakRequest.Builder request =
          BreakRequest.newBuilder()
              .setKey(Keys.encodeKey("item/" + index))
              .setRegister(register.setAttemptId(index));
      for (SimulatedNode owner : cluster.getNodes()) {
        client
            .getSession()
            .getContext()
            .send(owner.getHost().getPeer(), Message.newBuilder().setBreakRequest(request));
      }
      cluster.runFor(Duration.ofMillis(1));
    }
    dropMessages(PROBE.or(Messages.CHANGE));
    startOrphan();
    runSeconds(10);
    return NodeState.countStoredLocks(nodeA, KEY);
  }

  /** B and C break the lock of the returned call, and A gets only the commits that follow. */
  private Call reviveAfterMissedBreak(int rivalCount) {
    startCluster(3, createSettings().withoutInvariantChecks());
    DiskImage backup = nodeB.captureDisk();
    SimulatedClient rival = addClient();
    dropMessages(PROBE.or(Messages.CHANGE.and(Messages.matchSenders(rival).negate())));
    dropMessages(
        BREAK
            .or(Messages.RANGE_REPLY)
            .or(Messages.DELTA_REPLY)
            .and(Messages.matchRecipients(nodeA).or(Messages.matchSenders(nodeA))));
    Call call = startOrphan();
    awaitLocks(KEY, 0, nodeB, nodeC);
    for (int index = 0; index < rivalCount; index++) {
      assertCommitted(startCommit(rival, createBlindPut("rival")));
    }
    waitUntil(() -> NodeState.getStoredRecord(nodeA, KEY).getVersion() == 1 + rivalCount);
    replaceMajorityWithBackup(backup);
    runSeconds(15);
    recoverShards();
    assertThat(cluster.sumCounters()).containsKey("unproven_commits_abandoned");
    return call;
  }

  /**
   * Starts to write "7" under a read lock, with a {@link CarriedProposal}, which keeps the attempt
   * open until its write is answered. The client crashes just after its round 2.
   */
  private Call startOrphan() {
    return startOrphan(/* isIrrevocable= */ false);
  }

  private Call startOrphan(boolean isIrrevocable) {
    CarriedProposal.replaceNextProposal(
        cluster, write -> write.toBuilder().setIrrevocable(isIrrevocable).build());
    Call call = startCommit(createBlindPut("7"));
    sentWrite =
        CarriedProposal.toDelivery(awaitMessage(Messages.CHANGE).message().getLockRequest());
    cluster.runFor(Duration.ofMillis(100));
    call.client().crash();
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    return call;
  }

  /** Sends {@code request} to the current owners, and returns their votes. */
  private List<Vote.Kind> replayRequest(LockRequest request) {
    SimulatedClient client = addClient();
    List<Envelope> replies = watchMessages(Messages.VOTES.and(Messages.matchRecipients(client)));
    for (SimulatedNode owner : cluster.getOwners(KEY)) {
      client
          .getSession()
          .getContext()
          .send(owner.getHost().getPeer(), Message.newBuilder().setLockRequest(request));
    }
    runSeconds(1);
    return replies.stream().map(reply -> reply.message().getVotes().getVotes(0).getKind()).toList();
  }

  private long countRegisters() {
    return cluster.getRunningNodes().stream()
        .mapToLong(
            node ->
                NodeState.listStoredRows(node, NodeStore.Table.REGISTERS, Keys.encodeKey(KEY))
                    .size())
        .sum();
  }

  private long countEvents(String counter) {
    return cluster.getNodes().stream().mapToLong(node -> NodeState.getCount(node, counter)).sum();
  }
}
