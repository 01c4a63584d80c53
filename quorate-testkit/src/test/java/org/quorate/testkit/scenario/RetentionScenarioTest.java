package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.Messages.matchVote;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchTransaction;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The two watermarks, and clocks that are wrong (R1 and R10). */
class RetentionScenarioTest extends ShardedScenario {
  private static final Duration YEAR = Duration.ofDays(365);

  @Test
  void settlesCommitAcceptedJustBeforeWatermark() {
    startCluster(3, createExpiringSettings());
    nodeC.crash();
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();
    cluster.runFor(RETENTION.minusSeconds(2));
    dropMessages(RECOVERY.or(ANNOUNCEMENT).or(VOTES.and(TO_NODE)));
    MessageRule proposals = holdMessages(BALLOT_ZERO.and(matchRecipients(nodeB)));
    startCommit(client, id, createCheckedPut("9"));
    awaitMessage(REGISTER_REPLY.and(matchSenders(nodeA)));
    client.crashAfterTask();

    cluster.runFor(RETENTION.multipliedBy(2));
    assertThat(isBelowLockWatermark(id)).isTrue();
    assertThat(isDeleted(id)).isFalse();
    List<Envelope> replies = watchMessages(REGISTER_REPLY.and(matchSenders(nodeB)));
    proposals.release();
    runSeconds(1);
    assertThat(replies)
        .extracting(reply -> reply.message().getRegisterReply().getKind())
        .containsOnly(RegisterReply.Kind.REJECTED);

    removeNetworkFaults();
    awaitDeletion(id);
    nodeC.start();
    cluster.waitUntilSettled();
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    verifyRecord(2, "9");
  }

  @Test
  void idBetweenWatermarksCannotLock() {
    startCluster(3, createExpiringSettings());
    // The sweep gets no reply, so the second watermark stays behind.
    MessageRule verification =
        dropMessages(matchMessage(message -> message.hasSettlementRequest()));
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();
    cluster.runFor(RETENTION.multipliedBy(2));
    assertThat(verification.getMatchCount()).isPositive();
    assertThat(isBelowLockWatermark(id)).isTrue();
    assertThat(isDeleted(id)).isFalse();

    List<Envelope> grants = watchMessages(matchVote(Vote.Kind.GRANTED));
    assertThat(startCommit(client, id, createCheckedPut("9")).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertThat(grants).isEmpty();
    RegisterRequest.Builder proposal =
        RegisterRequest.newBuilder()
            .setProposal(Proposal.newBuilder().setDecision(Records.createCommit(1)));
    assertThat(callRegister(client, nodeA, id, proposal).getKind())
        .isEqualTo(RegisterReply.Kind.REJECTED);

    verifyRecord(1, "10");
  }

  @Test
  void keepsDecisionUntilEveryRecordHasAppliedIt() {
    startShardedCluster(createExpiringSettings());
    Call call = startTransfer(addClient());
    dropMessages(ANNOUNCEMENT.and(matchRecipients(otherOwners)).and(matchTransaction(call.id())));
    assertCommitted(call);

    cluster.runFor(RETENTION.multipliedBy(2));
    assertThat(otherOwners).allMatch(owner -> getStoredRecord(owner, otherKey).getVersion() == 1);
    assertThat(isBelowLockWatermark(call.id())).isTrue();
    assertThat(isDeleted(call.id())).isFalse();

    removeNetworkFaults();
    awaitDeletion(call.id());
    verifyTransferred();
  }

  @Test
  void fetchesRecordBeforeDroppingExpiredLock() {
    startShardedCluster(createExpiringSettings());
    SimulatedNode lagging = otherOwners.get(0);

    dropMessages(RANGE_REPLY.or(DELTA_REPLY).or(REPAIR).and(matchRecipients(lagging)));
    MessageRule outcomes = dropMessages(ANNOUNCEMENT.and(matchRecipients(lagging)));
    Call call = startTransfer(addClient());
    assertCommitted(call);
    awaitDeletion(call.id());
    runSeconds(2);
    assertThat(countStoredLocks(lagging, otherKey)).isOne();

    outcomes.remove();
    awaitLocks(otherKey, 0, lagging);

    assertThat(getCount(lagging, "expired_locks")).isPositive();
    assertThat(getStoredRecord(lagging, otherKey).getVersion()).isEqualTo(2);
    verifyTransferred();
  }

  @Test
  void deletedKeyStaysDeletedWhenOwnerReturnsAfterRetention() {
    startCluster(3, createExpiringSettings());
    nodeC.crash();
    Call deletion = startCommit(TransactionRequest.newBuilder().delete(KEY).build());
    assertCommitted(deletion);
    awaitDeletion(deletion.id());
    cluster.runFor(RETENTION.multipliedBy(3));

    nodeC.start();
    assertThat(getStoredRecord(nodeC, KEY).hasValue()).isTrue();
    cluster.waitUntilSettled();
    nodeA.crash();

    assertThat(cluster.addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, new VersionedValue(2, null));
    assertCommitted(startCommit(createBlindPut("recreated")));
    verifyRecord(3, "recreated");
  }

  @Test
  void reportsTargetOwnersWhileHandoffOnlyRaisesWatermarks() {
    startCluster(3, createExpiringSettings());
    MessageRule elections = dropMessages(matchMessage(message -> message.hasSuccessorRequest()));
    cluster.runFor(RETENTION.multipliedBy(2));

    assertThat(elections.getMatchCount()).isPositive();
    assertThat(cluster.addClient().getNetworkStatus().isAtTarget()).isTrue();
  }

  @Test
  void deletesExpiredPeriodButNoOutcomeAboveWatermark() {
    startCluster(3, createExpiringSettings());
    TransactionId expiringId = addClient().createTransactionId();
    ByteString oldKey =
        getReceiptKey(
            TransactionId.create(
                getCreationMillis(expiringId) - Duration.ofDays(1).toMillis(),
                cluster.createRandom()));
    ByteString oldStorageKey = RecordCodec.createStorageKey(oldKey);
    Record oldOutcome =
        Record.newBuilder().setKey(oldKey).setVersion(1).setValue(ByteString.EMPTY).build();
    nodeA.getStorage().installEntry(oldStorageKey, RecordCodec.encodeValue(oldOutcome));
    nodeA.reloadDigests();
    cluster.runFor(RETENTION);
    Call recent = startCommit(createCheckedPut("9"));
    assertCommitted(recent);

    awaitDeletion(expiringId);
    waitUntil(() -> !nodeA.getStorage().getVisibleEntries().containsKey(oldStorageKey));
    runSeconds(6);

    assertThat(resolveOutcome(recent.id())).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void clientClockJumpDelaysNothing() {
    startCluster(3);
    for (Duration offset : List.of(YEAR, YEAR.negated())) {
      SimulatedClient client = addClient();
      client.setClockOffset(offset);
      assertCommitted(startCommit(client, createDecrement()));
      orphanLockAndAwaitRecovery(client);
    }
    verifyRecord(3, "8");
  }

  @Test
  void ownerClockJumpPurgesNoDecision() {
    startCluster(3);
    Call call = startCommit(createDecrement());
    assertCommitted(call);

    for (Duration offset : List.of(YEAR, YEAR.negated())) {
      nodeA.setClockOffset(offset);
      assertCommitted(startCommit(createDecrement()));
      orphanLockAndAwaitRecovery(addClient());
      // A process that starts with the wrong clock cannot tell that it has jumped.
      restartThroughHandoff(nodeA);
      // The election that this restart causes needs the promise of nodeA.
      restartThroughHandoff(nodeC);
      runSeconds(150);
      assertThat(isBelowLockWatermark(call.id())).isFalse();
      assertCommitted(startCommit(createDecrement()));
      orphanLockAndAwaitRecovery(addClient());
    }

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(6, "5");
  }

  private void orphanLockAndAwaitRecovery(SimulatedClient client) {
    runSeconds(1);
    MessageRule votes = dropMessages(VOTES);
    startCommit(client, createDecrement());
    awaitMessage(matchVote(Vote.Kind.GRANTED));
    client.crash();
    runSeconds(5);
    assertThat(cluster.countLocks()).isZero();
    votes.remove();
  }

  private boolean isBelowLockWatermark(TransactionId id) {
    return getConfiguration(getReceiptKey(id)).getLockWatermarkMillis() > getCreationMillis(id);
  }
}
