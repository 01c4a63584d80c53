package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.scenario.StagedMessages.BREAK_REQUEST;
import static org.quorate.testkit.scenario.StagedMessages.STAGED_ACCEPT;
import static org.quorate.testkit.scenario.StagedMessages.VOTE_COPY;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.InDoubtList;
import org.quorate.client.revival.RevivalReport;
import org.quorate.protocol.Keys;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.StagedWriteReply;
import org.quorate.protocol.wire.StagedWriteRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A staged transfer between two shards, whose decision record is in a third one. A revival commits
 * it only if an owner knows that outcome, and otherwise expires and lists its ID.
 */
final class StagedRevivalScenarioTest extends ShardedScenario {
  @Test
  void orphanWaitsForLostRecordShardAndThenSettles() {
    startShardedCluster(createSettings());
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(otherOwners)));
    Call call = startOrphanedTransfer();
    otherOwners.subList(0, 4).forEach(SimulatedNode::pause);
    runSeconds(8);
    assertThat(keyOwners).allMatch(node -> NodeState.countStoredLocks(node, KEY) == 1);

    writes.remove();
    otherOwners.subList(0, 4).forEach(SimulatedNode::resume);

    assertTransferNotApplied(call, Outcome.ABORTED);
  }

  @Test
  void recoveryCommitsAfterAppliedKeyHasChangedAgain() {
    startShardedCluster(createSettings());
    Call call = overwriteAppliedKeyOfUndecidedTransfer();
    keyOwners.forEach(SimulatedNode::restart);
    runSeconds(10);

    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecords(Map.of(KEY, createValue(3, "3"), otherKey, createValue(2, "13")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresAndListsUnannouncedCommitAsWhole(boolean losesDecisionShard) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    Call call = startBlindTransfer(addClient());
    assertCommitted(call);

    RevivalReport report =
        loseOwnersAndRecover((losesDecisionShard ? decisionOwners : otherOwners).subList(0, 4));

    assertTransferNotApplied(call, Outcome.EXPIRED);
    assertThat(requireNonNull(report.inDoubt()).transactions())
        .contains(
            new InDoubtList.Transaction(
                false, Set.of(call.id()), Set.of(Keys.encodeKey(KEY), Keys.encodeKey(otherKey))));
  }

  @Test
  void keepsCommitThatCoordinatorHasAnnounced() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(VOTE_COPY.or(Messages.RECOVERY));
    dropMessages(Messages.OUTCOME.and(Messages.FROM_NODE));
    Call call = startBlindTransfer(addClient());
    assertCommitted(call);
    cluster.runFor(Duration.ofMillis(100));

    loseOwnersAndRecover(otherOwners.subList(0, 4));

    assertTransferCommitted(call);
  }

  @Test
  void keepsCommitThatOneRecordOwnerHasApplied() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners.get(0)).negate()));
    dropMessages(Messages.RECOVERY);
    Call call = startBlindTransfer(addClient());
    SimulatedNode learner = findNode(awaitMessage(VOTE_COPY).recipient());
    assertCommitted(call);
    waitUntil(() -> getStoredRecord(keyOwners.get(0), KEY).getVersion() == 2);
    learner.crash();

    loseOwnersAndRecover(otherOwners.subList(0, 4));

    assertTransferCommitted(call);
  }

  /** The survivors have the orphan's write, and have missed both the break and the rival. */
  @Test
  void commitsNoOrphanBesideLostRival() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    List<SimulatedNode> majority = keyOwners.subList(0, 4);
    List<SimulatedNode> survivors = keyOwners.subList(4, 7);
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(majority)));
    dropMessages(Messages.RECOVERY.or(Messages.PROBE.and(matchRecipients(decisionOwners))));
    Call orphan = startOrphanedTransfer();
    writes.remove();
    dropMessages(
        matchRecipients(survivors)
            .and(
                Messages.COMMIT_PROTOCOL
                    .or(BREAK_REQUEST)
                    .or(matchKind(Message.BodyCase.FETCH_REPLY))
                    .or(Messages.DELTA_REPLY)
                    .or(Messages.RANGE_REPLY)));
    waitUntil(() -> cluster.sumCounters().containsKey("locks_broken"));
    SimulatedClient rival = addClient();
    assertCommitted(startCommit(rival, createIdInShardOf(rival, otherKey), createBlindPut("3")));
    assertThat(survivors).allMatch(node -> getStoredRecord(node, KEY).getVersion() == 1);

    loseOwnersAndRecover(majority);

    assertTransferNotApplied(orphan, Outcome.EXPIRED);
  }

  /** Every store has STAGED and the write, exactly as after a reported commit. */
  @Test
  void expiresIdThatWasRenouncedAfterBackupOfAllStores() {
    Call call = restoreBackupFromBeforeRenunciation();
    startAllNodes();

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  /** The stores equal those of {@link #expiresIdThatWasRenouncedAfterBackupOfAllStores}. */
  @Test
  @ExpectedToFail(
      value = "revival-expires-unannounced-commit",
      withExceptions = KnownBugError.class)
  void keepsUnannouncedCommitAcrossMoveOfAllStores() {
    Call call = commitWithoutAnnouncement();
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    startAllNodes();

    recoverShards();

    Outcome outcome = resolveOutcome(call.id());
    KnownBugError.throwIf(outcome == Outcome.EXPIRED);
    assertThat(outcome).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void adoptionKeepsUnannouncedCommit() {
    Call call = commitWithoutAnnouncement();

    adoptAllStores();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
  }

  @Test
  @ExpectedToFail(value = "adoption-misses-applied-commit", withExceptions = KnownBugError.class)
  void adoptionKeepsCommitThatOnlyReplacedOwnersHaveApplied() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Call call = overwriteAppliedKeyOfUndecidedTransfer();
    for (List<SimulatedNode> minority : Lists.partition(keyOwners, 3)) {
      minority.forEach(SimulatedNode::wipeDisk);
      minority.forEach(SimulatedNode::start);
      cluster.waitUntilSettled();
    }

    adoptAllStores();

    Outcome outcome = resolveOutcome(call.id());
    Map<String, String> values = cluster.readRecords(List.of(KEY, otherKey));
    KnownBugError.throwIf(
        outcome == Outcome.EXPIRED && values.equals(Map.of(KEY, "3", otherKey, "10")));
    assertThat(outcome).isEqualTo(Outcome.COMMITTED);
    assertThat(values).isEqualTo(Map.of(KEY, "3", otherKey, "13"));
  }

  /** The copies are those of a reported commit in a clean move, which has to stay. */
  @Test
  @ExpectedToFail(value = "restored-copy-revives-refused-id", withExceptions = KnownBugError.class)
  void adoptionCommitsNoIdThatWasRenouncedAfterBackup() {
    Call call = restoreBackupFromBeforeRenunciation();
    cluster.getNodes().forEach(SimulatedNode::adoptStore);

    startAllNodes();

    KnownBugError.throwIf(resolveOutcome(call.id()) == Outcome.COMMITTED);
  }

  /** No ballot could settle a member's receipt, which has no break register. */
  @Test
  void adoptedReceiptOfAnotherWriterIsLost() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call other = startCommit(createBlindPut("7"));
    assertCommitted(other);
    runSeconds(1);
    QuorumOrigin origin = getOrigin();
    adoptAllStores();
    assertThat(resolveOutcome(other.id())).isEqualTo(Outcome.COMMITTED);
    cluster.waitUntilSettled();
    SimulatedClient client = addClient();
    StagedWriteRequest.Builder request =
        StagedWriteRequest.newBuilder()
            .setTransactionId(ByteString.copyFrom(client.createTransactionId().toByteArray()))
            .setAttemptId(1)
            .setEpoch(getOrigin().getEpoch())
            .setReceiptChange(RequestPlanner.createReceiptChange(Receipt.newBuilder()))
            .setWrite(
                StagedCommit.Write.newBuilder()
                    .setKey(getReceiptKey(other.id()))
                    .setVersion(1)
                    .setLockOrigin(origin));

    client
        .getSession()
        .getContext()
        .send(nodeA.getHost().getPeer(), Message.newBuilder().setStagedWriteRequest(request));

    Envelope reply = awaitMessage(matchKind(Message.BodyCase.STAGED_WRITE_REPLY));
    assertThat(reply.message().getStagedWriteReply().getState())
        .isEqualTo(StagedWriteReply.State.LOST);
  }

  /** Only the owners of {@link #KEY} learn the commit, and that record then changes again. */
  private Call overwriteAppliedKeyOfUndecidedTransfer() {
    dropMessages(VOTE_COPY);
    dropMessages(Messages.RECOVERY);
    dropMessages(Messages.OUTCOME.and(matchRecipients(decisionOwners)));
    SimulatedClient client = addClient();
    List<Envelope> announcements = watchMessages(Messages.OUTCOME.and(matchSenders(client)));
    Call call = startBlindTransfer(client);
    assertCommitted(call);
    for (SimulatedNode owner : keyOwners) {
      client
          .getSession()
          .getContext()
          .send(owner.getHost().getPeer(), announcements.get(0).message().toBuilder());
    }
    waitUntil(() -> keyOwners.stream().allMatch(n -> getStoredRecord(n, KEY).getVersion() == 2));
    client.crash();
    SimulatedClient writer = addClient();
    assertCommitted(startCommit(writer, createIdInShardOf(writer, KEY), createBlindPut("3")));
    runSeconds(2);
    return call;
  }

  private void adoptAllStores() {
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    startAllNodes();
  }

  private QuorumOrigin getOrigin() {
    return ShardRoute.decode(getRoute()).getId().toOrigin();
  }

  private Call restoreBackupFromBeforeRenunciation() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofSeconds(3));
    dropMessages(Messages.matchVote(Vote.Kind.ACKNOWLEDGED).or(VOTE_COPY));
    dropMessages(StagedMessages.WRITE_CHECK);
    Call call = startCommit(client, createBlindPut("7"));
    awaitMessage(STAGED_ACCEPT);
    cluster.runFor(Duration.ofMillis(100));
    List<DiskImage> disks = cluster.getNodes().stream().map(SimulatedNode::captureDisk).toList();
    assertRefused(call, RefusalReason.UNAVAILABLE);
    Streams.forEachPair(cluster.getNodes().stream(), disks.stream(), SimulatedNode::restoreFiles);
    return call;
  }

  private Call commitWithoutAnnouncement() {
    startCluster(3, createSettings().withoutInvariantChecks());
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    Call call = startCommit(createBlindPut("7"));
    assertCommitted(call);
    call.client().crash();
    return call;
  }

  private void startAllNodes() {
    runSeconds(1);
    removeNetworkFaults();
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);
  }

  private Call startBlindTransfer(SimulatedClient client) {
    return startCommit(
        client,
        createRemoteId(client),
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build());
  }

  /** Its coordinator crashes once every decision owner has accepted STAGED. */
  private Call startOrphanedTransfer() {
    SimulatedClient client = addClient();
    MessageRule accepts = dropMessages(STAGED_ACCEPT.and(matchRecipients(client)));
    Call call = startBlindTransfer(client);
    awaitMatches(accepts, decisionOwners.size());
    client.crash();
    cluster.runFor(Duration.ofMillis(50));
    return call;
  }

  private RevivalReport loseOwnersAndRecover(List<SimulatedNode> owners) {
    cluster.getClients().forEach(SimulatedClient::crash);
    owners.forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    runSeconds(15);
    return recoverShards();
  }

  private void assertTransferCommitted(Call call) {
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  private void assertTransferNotApplied(Call call, Outcome expected) {
    assertThat(resolveOutcome(call.id())).isEqualTo(expected);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "10"));
  }
}
