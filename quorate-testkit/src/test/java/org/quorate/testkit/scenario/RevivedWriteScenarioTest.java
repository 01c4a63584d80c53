package org.quorate.testkit.scenario;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.InDoubtList;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A recovery delivers the write of a {@link CarriedProposal} to a shard that was revived without
 * it.
 */
class RevivedWriteScenarioTest extends ShardedScenario {
  @Test
  void revivedShardTakesWriteOfEarlierCommit() {
    startWithTimestampOffset(Duration.ZERO);

    commitAcrossRevival(addClient());
  }

  @Test
  void revivedShardTakesWriteOfEarlierCommitWithFutureTimestamp() {
    startWithTimestampOffset(Duration.ofMinutes(5));

    commitAcrossRevival(addClient());
  }

  @Test
  void revivedShardTakesWriteWithFutureTimestampWhoseLockNoSurvivorHas() {
    startWithTimestampOffset(Duration.ofMinutes(5));
    SimulatedClient client = addClient();
    dropMessages(matchSenders(client).and(matchRecipients(keyOwners.subList(4, 7))));

    commitAcrossRevival(client);
  }

  /** The ID is also dated after the revival, as by clocks that are corrected between the two. */
  @Test
  void revivedShardTakesWriteUnderMergedLockWithFutureId() {
    startWithTimestampOffset(Duration.ofMinutes(5));
    SimulatedClient client = addClient();
    advanceNetworkTime(client, Duration.ofMinutes(5).toMillis());

    commitAcrossRevival(client);
  }

  /**
   * The write follows a version that no survivor has, and copies of it arrive after the revived
   * shard's commit.
   */
  @Test
  void lateWriteReplacesNoCommitThatOneOwnerHasMissed() {
    assertLateWriteReplacesNoCommit(/* laggingOwnerCount= */ 1);
  }

  @Test
  void lateWriteReplacesNoCommitThatAllOwnersHave() {
    assertLateWriteReplacesNoCommit(/* laggingOwnerCount= */ 0);
  }

  /** The announcement has reached one shard's owners, and no decision owner that is left. */
  @Test
  void deliveryContinuesAfterOtherShardHasReportedCommit() {
    startWithTimestampOffset(Duration.ZERO);
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(keyOwners)));
    MessageRule deliveries = dropMessages(CHANGE.and(Messages.FROM_NODE));
    CarriedProposal.replaceNextProposal(cluster);
    SimulatedClient client = addClient();
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    Call call = startCommit(client, createRemoteId(client), transfer);
    RegisterRequest proposal = awaitMessage(Messages.BALLOT_ZERO).message().getRegisterRequest();
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    awaitLocks(otherKey, 1, otherOwners.toArray(SimulatedNode[]::new));
    runSeconds(1);
    client.crash();
    sendToOwners(
        otherOwners,
        Message.newBuilder()
            .setOutcomeAnnouncement(
                Records.createOutcome(
                    proposal.getTransactionId(),
                    proposal.getAttemptId(),
                    proposal.getProposal().getDecision())));
    deliveries.remove();

    reviveLostShard(writes);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  /** A majority may have acknowledged the write, or may have broken its lock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresAndListsRevocableCommitWithoutEvidence(boolean survivorsHaveWrite) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    MessageRule writes =
        dropMessages(CHANGE.and(matchRecipients(keyOwners.subList(0, survivorsHaveWrite ? 4 : 7))));
    CarriedProposal.replaceNextProposal(cluster);
    SimulatedClient client = addClient();
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    Call call = startCommit(client, createRemoteId(client), transfer);
    awaitMatches(writes, 1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    client.crash();
    writes.remove();
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());
    runSeconds(60);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(startCommit(addClient(), call.id(), transfer).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "10"));
    assertThat(inDoubt.transactions())
        .contains(
            new InDoubtList.Transaction(
                false, Set.of(call.id()), Set.of(Keys.encodeKey(KEY), Keys.encodeKey(otherKey))));
  }

  /** The survivors have the write lock of a commit of this release, and have missed its outcome. */
  @Test
  void writeLockOfSurvivorsCommits() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    MessageRule outcomes = dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    SimulatedClient client = addClient();
    Call call = startCommit(client, createRemoteId(client), createBlindPut("7"));
    assertCommitted(call);
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(15);

    recoverShards();
    outcomes.remove();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
  }

  private void sendToOwners(List<SimulatedNode> owners, Message.Builder message) {
    SimulatedClient sender = cluster.addClient();
    sender.execute(
        () ->
            owners.forEach(
                owner ->
                    sender.getSession().getContext().send(owner.getHost().getPeer(), message)));
    runSeconds(1);
  }

  /** The survivors' record is from another branch than the lock, with a later timestamp. */
  @Test
  void snapshotIgnoresLockThatItsOwnerWillDrop() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    MessageRule outcomes =
        dropMessages(
            Messages.OUTCOME.and(
                matchRecipients(
                    cluster.getNodes().stream()
                        .filter(node -> !decisionOwners.contains(node))
                        .toList())));
    SimulatedClient client = addClient();
    assertCommitted(startCommit(client, createRemoteId(client), createBlindPut("earlier")));
    Record record = NodeState.getStoredRecord(nodeA, KEY);
    installRecords(
        List.of(
            record.toBuilder()
                .setTimestamp(1_000 * (getCreationMillis(client.createTransactionId()) + 5_000))
                .build()));
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    keyOwners.subList(4, 7).forEach(SimulatedNode::restart);
    runSeconds(15);
    recoverShards();

    Map<String, VersionedValue> snapshot = addClient().readSnapshot(List.of(KEY));
    outcomes.remove();
    runSeconds(60);

    assertThat(snapshot)
        .isEqualTo(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 1, "10"));
  }

  private void assertLateWriteReplacesNoCommit(int laggingOwnerCount) {
    startWithTimestampOffset(Duration.ZERO);
    SimulatedClient client = addClient();
    List<SimulatedNode> survivors = keyOwners.subList(4, 7);
    MessageRule elections = dropMessages(Messages.ELECTION);
    MessageRule isolation = dropMessages(matchRecipients(survivors));
    assertCommitted(startCommit(client, createCheckedPut("8")));
    runSeconds(1);
    MessageRule writes =
        dropMessages(CHANGE.and(matchValue("delayed")).and(matchRecipients(keyOwners)));
    CarriedProposal.replaceNextProposalAsIrrevocable(cluster);
    Call call = startCommit(client, createRemoteId(client), createBlindPut("delayed"));
    awaitMatches(writes, 1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    client.crash();
    MessageRule deliveries = holdMessages(CHANGE.and(matchValue("delayed")));
    List.of(isolation, elections, writes).forEach(MessageRule::remove);
    reviveLostShard(deliveries);
    runSeconds(60);
    List<SimulatedNode> laggingOwners = cluster.getOwners(KEY).subList(0, laggingOwnerCount);
    MessageRule lag = dropMessages(matchValue("revived").and(matchRecipients(laggingOwners)));
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 3, "delayed"));
    assertCommitted(startCommit(createBlindPut("revived")));
    deliveries.deliverHeldMessages();
    runSeconds(30);
    lag.remove();
    runSeconds(60);

    checkState(resolveOutcome(call.id()) == Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).isEqualTo(Map.of(KEY, "revived"));
  }

  private static Predicate<Envelope> matchValue(String value) {
    return Messages.matchMessage(message -> message.toByteString().toStringUtf8().contains(value));
  }

  /**
   * Asserts that the shard stays closed while {@code writes} blocks the write, and then opens it.
   */
  private void reviveLostShard(MessageRule writes) {
    runSeconds(30);
    assertThat(cluster.addClient().startRecovery().awaitResult().failures())
        .isNotEmpty()
        .allMatch(failure -> failure.contains("has not settled"));
    assertUnreadable(addClient());
    writes.remove();
    recoverShards();
  }

  /**
   * The timestamp of {@link #otherKey}, and so that of the commit, is {@code timestampOffset} ahead
   * of the network time, as after the correction of fast clocks.
   */
  private void startWithTimestampOffset(Duration timestampOffset) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    long nowMillis = getCreationMillis(addClient().createTransactionId());
    installRecords(
        List.of(
            Record.newBuilder()
                .setKey(ByteString.copyFromUtf8(otherKey))
                .setValue(ByteString.copyFromUtf8("10"))
                .setVersion(2)
                .setTimestamp(1_000 * (nowMillis + timestampOffset.toMillis()))
                .build()));
  }

  /** Asserts that a transfer is whole after the shard of {@link #KEY} has missed its write. */
  private void commitAcrossRevival(SimulatedClient client) {
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(keyOwners)));
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    CarriedProposal.replaceNextProposalAsIrrevocable(cluster);
    Call call = startCommit(client, createRemoteId(client), transfer);
    awaitMatches(writes, 1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    client.crash();
    reviveLostShard(writes);
    runSeconds(60);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }
}
