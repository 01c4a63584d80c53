package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.Messages.matchVote;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;
import static org.quorate.testkit.simulation.network.MessageFilters.matchTransaction;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Reads and locks that race with a transaction whose records have different owners. */
class SnapshotScenarioTest extends ShardedScenario {
  @Test
  void refusedRivalNeverReadsHalfOfTransaction() {
    startShardedCluster(createSettings());
    SimulatedClient rival = addClient();
    MessageRule rivalLocks = holdMessages(CHANGE.or(BALLOT_ZERO).and(matchSenders(rival)));
    List<Map<String, VersionedValue>> reads = new ArrayList<>();
    Call rivalCall =
        startTransaction(
            rival, createRemoteId(rival), TransferLoad.createTransfer(KEY, otherKey, reads::add));
    awaitMatches(rivalLocks, 1);
    // The rival is older, so each of its retries could make the transfer give way.
    MessageRule rivalRetries = holdMessages(Messages.LOCK_REQUEST.and(matchSenders(rival)));
    Call transfer = startTransfer(addClient());
    MessageRule outcomes =
        holdMessages(
            ANNOUNCEMENT.and(matchRecipients(otherOwners)).and(matchTransaction(transfer.id())));
    assertCommitted(transfer);
    waitUntil(() -> getStoredRecord(nodeA, KEY).getVersion() == 2);

    rivalRetries.release();
    rivalLocks.release();
    PendingResult<Optional<Map<String, VersionedValue>>> snapshot =
        addClient().startSnapshot(List.of(KEY, otherKey));
    runSeconds(2);
    assertThat(outcomes.getMatchCount()).isGreaterThanOrEqualTo(otherOwners.size());
    // The rival has met the transfer's lock: it has asked for the outcome, or its second read
    // waits.
    assertThat(
            getCount(rival, "locks_followed") > 0
                || (getCount(rival, "attempts") > 1 && reads.size() == 1))
        .isTrue();
    outcomes.release();

    assertCommitted(rivalCall);
    assertThat(reads).hasSizeGreaterThan(1);
    reads.add(snapshot.awaitResult().orElseThrow());
    assertThat(reads).extracting(TransferLoad::sumBalances).containsOnly(20L);
    verifyRecords(Map.of(KEY, createValue(3, "6"), otherKey, createValue(3, "14")));
  }

  /** A retried round has no freshness check, and its lock may lie on a record that is too new. */
  @Test
  void heldReadIsNotOfferedRecordAboveItsTimestamp() {
    startCluster(3);
    long recordTimestamp = getStoredRecord(nodeA, KEY).getTimestamp();
    SimulatedClient reader = addClient();
    List<Envelope> replies = watchMessages(READ_REPLY.and(matchRecipients(reader)));
    Requester requester = reader.getSession().getRequester();
    ByteString key = ByteString.copyFromUtf8(KEY);
    Peer owner = Peer.decode(getRoute().getOwners(0));
    LockRequest.Builder lock =
        LockRequest.newBuilder()
            .setTransactionId(ByteString.copyFrom(reader.createTransactionId().toByteArray()))
            .setAttemptId(1)
            .setPriority(1)
            .setTimestamp(1)
            .setExpiresAtMillis(Long.MAX_VALUE)
            .setRecoveryDelayMillis(5_000)
            .addEntries(
                LockRequest.Entry.newBuilder()
                    .setKey(key)
                    .setEpoch(getRoute().getEpoch())
                    .setMode(LockRequest.Mode.VOTE)
                    .setChange(
                        Change.newBuilder()
                            .setReplace(Change.Replace.newBuilder().setExpectedVersion(1))));
    requester.call(owner, Message.newBuilder().setLockRequest(lock), 1_000, vote -> {});
    waitUntil(() -> cluster.countLocks() == 1);

    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setTimestamp(recordTimestamp - 1)
            .addEntries(ReadRequest.Entry.newBuilder().setKey(key).setEpoch(getRoute().getEpoch()));
    requester.call(owner, Message.newBuilder().setReadRequest(read), 1_000, reply -> {});
    waitUntil(() -> !replies.isEmpty());

    ReadReply.Entry entry = replies.get(0).message().getReadReply().getEntries(0);
    assertThat(entry.hasHoldingLock()).isFalse();
    assertThat(entry.getLatestTimestamp()).isEqualTo(recordTimestamp);
  }

  @Test
  void snapshotPassesReadLockOfWaitingAttempt() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    MessageRule otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(writer)).and(matchRecipients(otherOwners)));
    Call transfer =
        startTransaction(
            writer,
            createRemoteId(writer),
            TransferLoad.createTransfer(KEY, otherKey, records -> {}));
    cluster.runFor(Duration.ofMillis(800));
    List<Envelope> reads = watchMessages(READ_REQUEST.and(matchSenders(reader)));

    assertThat(reader.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
    otherLocks.release();

    assertCommitted(transfer);
    assertThat(getCount(reader, "locks_followed")).isEqualTo(1);
    assertThat(getCount(writer, "attempts")).isEqualTo(1);
    verifyRecords(Map.of(KEY, createValue(2, "9"), otherKey, createValue(2, "11")));
    assertThat(getStoredRecord(nodeA, KEY).getTimestamp())
        .isGreaterThan(reads.get(0).message().getReadRequest().getTimestamp());
  }

  @Test
  void commitIsOrderedAfterReadThatPrecededItsLock() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    MessageRule locks = holdMessages(Messages.CHANGE);
    Call transfer = startTransfer(addClient());
    runSeconds(1);
    MessageRule otherReads =
        holdMessages(READ_REQUEST.and(matchSenders(reader)).and(matchRecipients(otherOwners)));
    PendingResult<Optional<Map<String, VersionedValue>>> snapshot =
        reader.startSnapshot(List.of(KEY, otherKey));
    cluster.runFor(Duration.ofMillis(100));

    locks.release();
    assertCommitted(transfer);
    waitUntil(() -> cluster.countLocks() == 0);
    otherReads.release();

    assertThat(TransferLoad.sumBalances(snapshot.awaitResult().orElseThrow())).isEqualTo(20);
    assertThat(getCount(transfer.client(), "confirmation_rounds")).isPositive();
    verifyTransferred();
  }

  @Test
  void overwrittenCommitIsNotReportedAsSuperseded() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    MessageRule replies =
        dropMessages(
            matchVote(Vote.Kind.ACKNOWLEDGED)
                .or(REGISTER_REPLY)
                .or(OUTCOME)
                .and(matchRecipients(client)));
    Call call = startCommit(client, createRemoteId(client), createBlindPut("9"));
    waitUntil(() -> getStoredRecord(nodeA, KEY).getVersion() == 2);
    cluster.writeRecords(Map.of(KEY, "overwritten"));
    cluster.runFor(Duration.ofMillis(500));
    // After a restart an owner no longer remembers the outcome, and sees only a newer version.
    keyOwners.forEach(SimulatedNode::restart);
    dropMessages(
        envelope ->
            containsHost(decisionOwners, envelope.sender())
                && envelope.recipient().equals(client.getHost()));
    replies.remove();

    awaitMessage(VOTES.and(matchKey(KEY)).and(matchRecipients(client)));
    runSeconds(1);

    removeNetworkFaults();
    assertCommitted(call);
    verifyRecord(3, "overwritten");
  }

  @Test
  void readMarksSurviveHandoffs() {
    startCluster(3);
    long timestamp = readAheadOfClock();

    cluster.getNodes().forEach(this::restartThroughHandoff);

    verifyCommitAbove(timestamp);
  }

  @Test
  void snapshotIncludesCommitAboveReadersClock() {
    startCluster(3);
    readAheadOfClock();
    MessageRule outcomes = holdMessages(ANNOUNCEMENT.or(RECOVERY));
    assertCommitted(startCommit(createCheckedPut("9")));

    PendingResult<Optional<Map<String, VersionedValue>>> snapshot =
        addClient().startSnapshot(List.of(KEY));
    runSeconds(1);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isOne();
    outcomes.release();

    assertThat(snapshot.awaitResult()).contains(Map.of(KEY, createValue(2, "9")));
    verifyRecord(2, "9");
  }

  /** The lock's whole timestamp range is above the record's, so nothing holds a read at that. */
  @Test
  void snapshotIncludesUnappliedCommitAboveStoredRecord() {
    startCluster(3);
    readAheadOfClock();
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(5);
    MessageRule outcomes = holdMessages(ANNOUNCEMENT.or(RECOVERY));
    assertCommitted(startCommit(createBlindPut("8")));

    PendingResult<Optional<Map<String, VersionedValue>>> snapshot =
        addClient().startSnapshot(List.of(KEY));
    runSeconds(1);
    outcomes.release();

    assertThat(snapshot.awaitResult()).contains(Map.of(KEY, createValue(3, "8")));
  }

  @Test
  void readMarksSurvivePowerCut() {
    startCluster(3);
    long timestamp = readAheadOfClock();

    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    verifyCommitAbove(timestamp);
  }

  /** With co-owners, the merge before resuming restores the marks too. */
  @Test
  void readMarksSurviveRestartOfSoleOwner() {
    cluster = SimulatedCluster.startNodes(1, createSettings());
    nodeA = cluster.getNodes().get(0);
    writeRecords(Map.of(KEY, "10"));
    long timestamp = readAheadOfClock();

    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    verifyCommitAbove(timestamp);
  }

  @Test
  void everyReadAddsUpWhileOneAccountsOwnersAreSlow() {
    startCluster(20);
    TransferLoad load = new TransferLoad(this, 8);
    List<SimulatedNode> slowOwners = cluster.getOwners(load.getAccounts().get(0));
    assertThat(load.getAccounts())
        .anyMatch(
            account ->
                cluster.getOwners(account).stream().filter(slowOwners::contains).count()
                    < Shards.getQuorumSize(Shards.OWNER_COUNT));
    LinkModel links = cluster.getSettings().links();
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                links.sampleDelayMicros(sender, recipient, random)
                    * (containsHost(slowOwners, recipient) ? 10 : 1));
    load.startWriters(2);
    load.startReader();
    load.startReader();

    load.awaitCommits(5);
    waitUntil(() -> load.getSnapshotCount() >= 2);

    load.stopAndVerify();
  }

  @Test
  void oneOfTwoCreatorsWinsWhenEachChecksOtherKeyIsAbsent() {
    startCluster(20);
    List<String> keys = List.of("claim/ada", "claim/bob");
    MessageRule locks = holdMessages(LOCK_REQUEST);
    List<Call> calls = new ArrayList<>();
    for (List<String> order : List.of(keys, Lists.reverse(keys))) {
      calls.add(
          startCommit(
              TransactionRequest.newBuilder()
                  .expect(order.get(0), 0)
                  .expect(order.get(1), 0)
                  .put(order.get(1), "taken")
                  .build()));
    }
    awaitMatches(locks, 2 * Shards.OWNER_COUNT);

    locks.release();

    assertThat(countCommits(calls)).isOne();
    assertThat(auditRecords(keys).values()).filteredOn(VersionedValue::isPresent).hasSize(1);
  }

  @Test
  void lateLockChangesNothingAndFreesItself() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    // The requests must not be past their expiry when they arrive.
    client.setTimeout(Duration.ofMinutes(5));
    MessageRule late =
        holdMessages(
            LOCK_REQUEST
                .and(matchSenders(client))
                .and(matchKey(otherKey))
                .and(matchRecipients(otherOwners)));
    MessageRule outcomes = dropMessages(OUTCOME.and(matchRecipients(otherOwners)));
    Call call = startTransfer(client);
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    writeRecords(Map.of(KEY, "5"));

    outcomes.remove();
    late.deliverHeldMessages();
    awaitLocks(otherKey, 1, otherOwners.get(0));
    waitUntil(() -> cluster.countLocks() == 0);
    late.deliverHeldMessages();
    runSeconds(1);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecords(Map.of(KEY, createValue(2, "5"), otherKey, createValue(1, "10")));
  }

  /** Reads at every owner as a reader whose clock is an hour ahead, and returns its timestamp. */
  private long readAheadOfClock() {
    SimulatedClient client = addClient();
    long timestamp =
        (client.getHost().getWallClockMillis() + Duration.ofHours(1).toMillis()) * 1_000;
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setTimestamp(timestamp)
            .addEntries(
                ReadRequest.Entry.newBuilder()
                    .setKey(ByteString.copyFromUtf8(KEY))
                    .setEpoch(getRoute().getEpoch()));
    List<Message> replies = new ArrayList<>();
    for (SimulatedNode owner : cluster.getOwners(KEY)) {
      client.execute(
          () ->
              client
                  .getSession()
                  .getRequester()
                  .call(
                      owner.getHost().getPeer(),
                      Message.newBuilder().setReadRequest(request),
                      5_000,
                      replies::add));
    }
    cluster.waitUntil(() -> replies.size() == cluster.getOwners(KEY).size(), SETTLE_BOUND);
    assertThat(replies).allMatch(Message::hasReadReply);
    return timestamp;
  }

  private void verifyCommitAbove(long readTimestamp) {
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
    assertThat(getStoredRecord(nodeA, KEY).getTimestamp()).isGreaterThan(readTimestamp);
  }
}
