package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CONFIRMATION;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** No late request and no merge changes what a lock's grant has permitted. */
class LockGrantScenarioTest extends Scenario {
  private static final Predicate<Envelope> VOTE_REQUEST =
      matchMessage(message -> message.getLockRequest().getBackupsCount() > 0);
  private static final Change ADD =
      Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(1)).build();
  private static final Change REPLACE =
      Change.newBuilder()
          .setReplace(
              Change.Replace.newBuilder()
                  .setExpectedVersion(1)
                  .setValue(ByteString.copyFromUtf8("11")))
          .build();

  @Test
  void lateRequestDoesNotMakeExclusiveLockShared() {
    startCluster(3);
    dropMessages(RECOVERY);
    LockRequest writer = createAttempt(1);
    LockRequest rival = createAttempt(2);
    assertThat(requestVote(nodeA, writer, REPLACE)).isEqualTo(Vote.Kind.GRANTED);

    requestVote(nodeA, writer, ADD);

    assertThat(requestVote(nodeA, rival, ADD)).isEqualTo(Vote.Kind.WAITING);
    verifyRecord(1, "10");
  }

  /** The read lock of a declared write arrives after its vote, and after a handoff. */
  @Test
  void lateReadLockGrantsNoVoteBehindExclusiveLock() {
    startCluster(3);
    dropMessages(RECOVERY);
    LockRequest writer = createAttempt(1);
    LockRequest update = createAttempt(2);
    requestVote(nodeA, update, ADD);
    requestVote(nodeB, writer, REPLACE);
    requestVote(nodeC, writer, REPLACE);
    restartThroughHandoff(nodeC);
    awaitLocks(KEY, 2, nodeA);

    sendEntry(nodeA, update, LockRequest.Entry.newBuilder().setMode(LockRequest.Mode.READ));

    assertThat(requestVote(nodeA, update, ADD)).isEqualTo(Vote.Kind.WAITING);
    verifyRecord(1, "10");
  }

  /** A read lock's grant would otherwise report a change that the attempt may never vote on. */
  @Test
  void queuedUpdateStoresNoLockBeforeItsVote() {
    startCluster(3);
    SimulatedClient client = addClient();
    MessageRule voteRequests = holdMessages(VOTE_REQUEST.and(matchQueuedAttempt(client)));

    Call call = startQueuedUpdate(client, voteRequests);

    assertThat(cluster.getOwners(KEY)).allMatch(owner -> countStoredLocks(owner, KEY) == 0);
    voteRequests.release();
    assertCommitted(call);
    verifyRecord(2, "5");
  }

  @Test
  void queuedUpdateCommitsAboveLaterUpdateAfterResumption() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient rival = addClient();
    Predicate<Envelope> voteRequest = VOTE_REQUEST.and(matchQueuedAttempt(client));
    MessageRule toMinority = holdMessages(voteRequest.and(matchRecipients(nodeC)));
    MessageRule toMajority = dropMessages(voteRequest.and(matchRecipients(nodeA, nodeB)));
    Call call = startQueuedUpdate(client, toMinority);
    dropMessages(RECOVERY);
    assertCommitted(startCommit(rival, createAdd(100)));
    cluster.runFor(Duration.ofMillis(100));
    toMinority.release();
    awaitLocks(KEY, 1, nodeC);

    resumeMajority();
    toMajority.remove();

    assertCommitted(call);
    verifyRecord(3, "105");
  }

  /** A snapshot passes the provisional locks of a majority, which then merges the confirmed one. */
  @Test
  void mergedConfirmationCommitsAboveReadThatPassedProvisionalLock() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient rival = addClient();
    MessageRule orphanRecoveries = dropMessages(RECOVERY);
    MessageRule orphanVotes = dropMessages(VOTES);
    List<SimulatedClient> orphans = addClients(BUSY_LOCK_COUNT);
    orphans.forEach(orphan -> startCommit(orphan, createAdd(1)));
    awaitLocks(KEY, BUSY_LOCK_COUNT, nodeA, nodeB, nodeC);
    orphans.forEach(SimulatedClient::crash);
    orphanVotes.remove();
    MessageRule proposals = dropMessages(matchSenders(client).and(REGISTER_REQUEST));
    // The round may stall before its next retransmission, so these are delivered late.
    MessageRule confirmations =
        holdMessages(matchSenders(client).and(CONFIRMATION).and(matchRecipients(nodeA, nodeB)));
    Call call = startCommit(client, createDecrement());
    awaitMessage(CONFIRMATION.and(matchRecipients(nodeC)));
    orphanRecoveries.remove();
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    dropMessages(RECOVERY);
    assertCommitted(startCommit(rival, createAdd(5)));
    assertThat(rival.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "15"));
    runSeconds(1);

    resumeMajority();
    proposals.remove();
    confirmations.release();

    Vote vote =
        awaitMessage(VOTES.and(matchSenders(nodeA)).and(matchRecipients(client)))
            .message()
            .getVotes()
            .getVotes(0);
    assertThat(vote.getMinTimestamp())
        .isGreaterThan(NodeState.getStoredRecord(nodeA, KEY).getTimestamp());
    removeNetworkFaults();
    assertCommitted(call);
    verifyRecord(3, "14");
  }

  /** Its change need not be the one that the attempt has voted on. */
  @Test
  void dropsReservationOfEarlierRelease() {
    startCluster(3);
    dropMessages(RECOVERY);
    LockRequest attempt = createAttempt(1);
    ByteString key = Keys.encodeKey(KEY);
    Lock reservation =
        Lock.newBuilder()
            .setTransactionId(attempt.getTransactionId())
            .setAttemptId(1)
            .setChange(ADD)
            .build();
    nodeA
        .getStorage()
        .installEntry(
            NodeStore.Table.LOCKS.createKey(1, RecordCodec.createStorageKey(key)),
            Row.newBuilder()
                .setRecord(Record.newBuilder().setKey(key))
                .addLocks(reservation)
                .build()
                .toByteString());
    assertThat(countStoredLocks(nodeA, KEY)).isOne();

    nodeA.restart();

    awaitLocks(KEY, 0, nodeA);
    verifyRecord(1, "10");
  }

  /** Restarts two owners, which elect a successor after a merge from {@link #nodeC}. */
  private void resumeMajority() {
    long epoch = getRoute().getEpoch();
    nodeA.restart();
    nodeB.restart();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
  }

  /** Queues a debit behind a pending one, and runs until it sends {@code voteRequests}. */
  private Call startQueuedUpdate(SimulatedClient client, MessageRule voteRequests) {
    SimulatedClient orphan = addClient();
    MessageRule recoveries = dropMessages(RECOVERY);
    MessageRule votes = dropMessages(VOTES);
    startCommit(orphan, createAdd(-10));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    orphan.crash();
    votes.remove();
    cluster.runFor(Duration.ofMillis(100));
    Call call = startCommit(client, createAdd(-5));
    waitUntil(() -> getCount(client, "queue_waits") == 1);
    recoveries.remove();
    awaitMatches(voteRequests, 1);
    cluster.runFor(Duration.ofMillis(100));
    return call;
  }

  private static Predicate<Envelope> matchQueuedAttempt(SimulatedClient client) {
    return LOCK_REQUEST
        .and(matchSenders(client))
        .and(matchMessage(message -> message.getLockRequest().getMayQueue()));
  }

  private static TransactionRequest createAdd(long delta) {
    return TransactionRequest.newBuilder().add(KEY, delta, 0, Long.MAX_VALUE).build();
  }

  /** Returns the request, without entries, of an attempt that has no coordinator. */
  private LockRequest createAttempt(long attemptId) {
    SimulatedClient client = addClient();
    PeerContext context = client.getSession().getContext();
    return LockRequest.newBuilder()
        .setTransactionId(ByteString.copyFrom(client.createTransactionId().toByteArray()))
        .setAttemptId(attemptId)
        .setPriority(context.clock().getTimestamp())
        .setTimestamp(context.clock().getTimestamp())
        .setExpiresAtMillis(context.clock().getMillis() + SETTLE_BOUND.toMillis())
        .setRecoveryDelayMillis(1_000)
        .build();
  }

  private Vote.Kind requestVote(SimulatedNode owner, LockRequest attempt, Change change) {
    return sendEntry(
        owner,
        attempt,
        LockRequest.Entry.newBuilder().setMode(LockRequest.Mode.VOTE).setChange(change));
  }

  private Vote.Kind sendEntry(
      SimulatedNode owner, LockRequest attempt, LockRequest.Entry.Builder entry) {
    SimulatedClient client = addClient();
    entry.setKey(Keys.encodeKey(KEY)).setEpoch(getRoute().getEpoch());
    Message.Builder request =
        Message.newBuilder().setLockRequest(attempt.toBuilder().addEntries(entry));
    client.execute(() -> client.getSession().getContext().send(owner.getHost().getPeer(), request));
    return awaitMessage(VOTES.and(matchRecipients(client)))
        .message()
        .getVotes()
        .getVotes(0)
        .getKind();
  }
}
