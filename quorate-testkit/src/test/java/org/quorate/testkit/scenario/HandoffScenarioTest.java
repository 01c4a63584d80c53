package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.FINAL_MERGE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.PREPARE;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.Messages.matchVote;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getPhase;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The steps of a handoff, and what its merge carries (R3, R5 and R6). */
class HandoffScenarioTest extends Scenario {
  @Test
  void copiesRecordThatChangedAfterItsDigestWasCached() {
    startCluster(3);
    restartThroughHandoff(nodeC);
    dropMessages(COMMIT_PROTOCOL.or(READ_REPLY).and(matchRecipients(nodeC)));
    assertCommitted(startCommit(createCheckedPut("9")));
    awaitLocks(KEY, 0, nodeA, nodeB);
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isEqualTo(1);

    restartThroughHandoff(nodeC);

    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isEqualTo(2);
    verifyRecord(2, "9");
  }

  @Test
  void finalDeltaHasOnlyRowsThatDifferFromRecipients() {
    startCluster(3);
    String equalKey = "stock/saw";
    List<SimulatedClient> clients = addClients(2);
    dropMessages(RECOVERY);
    dropMessages(matchSenders(clients.get(1)).and(matchRecipients(nodeC)));
    startTransaction(
        clients.get(0), reader -> reader.read(List.of(KEY, equalKey), records -> {}, () -> {}));
    awaitLocks(equalKey, 1, nodeA, nodeB, nodeC);
    startTransaction(clients.get(1), reader -> reader.read(List.of(KEY), records -> {}, () -> {}));
    awaitLocks(KEY, 2, nodeA, nodeB);
    clients.forEach(SimulatedClient::crash);
    List<Envelope> deltas = watchMessages(DELTA_REPLY.and(matchRecipients(nodeC)));

    restartThroughHandoff(nodeA);

    assertThat(countStoredLocks(nodeC, KEY)).isEqualTo(2);
    assertThat(deltas)
        .flatMap(delta -> delta.message().getDeltaReply().getRowsList())
        .map(row -> row.getRecord().getKey().toStringUtf8())
        .contains(KEY)
        .doesNotContain(equalKey);
    verifyRecord(1, "10");
  }

  @Test
  void activatesFromSealedOwnerAfterPredecessorIsDeleted() {
    startCluster(4);
    long epoch = getRoute().getEpoch();
    dropMessages(DELTA_REPLY.and(matchRecipients(nodeC)));
    nodeC.restart();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
    awaitPhase(epoch, RolePhase.ROLE_ABSENT, nodeA, nodeB, nodeC);
    assertCommitted(startCommit(createCheckedPut("9")));

    dropMessages(DELTA_REPLY);
    nodeA.drain(/* leaving= */ false);
    awaitPhase(epoch + 1, RolePhase.ROLE_SEALED, nodeA, nodeB);
    nodeA.crash();
    runSeconds(1);
    assertThat(getPhase(nodeC, epoch + 1)).isEqualTo(RolePhase.ROLE_JOINING);
    removeNetworkFaults();

    awaitPhase(epoch + 2, RolePhase.ROLE_ACTIVE, nodeB, nodeC);
    assertThat(getCount(nodeC, "merges_from_active_owner")).isPositive();
    verifyRecord(2, "9");
  }

  @Test
  void keepsParentUntilBothChildrenAreActive() {
    startCluster(3, createSettings().withGenesis(genesis -> genesis.setSplitBytes(50_000)));
    long epoch = getRoute().getEpoch();
    long firstChild = 2 * Shards.ROOT;
    dropMessages(
        FINAL_MERGE.and(
            matchMessage(message -> message.getDeltaRequest().getShard() != firstChild)));
    String value = "v".repeat(1_000);
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "item/" + index).toList();
    writeRecords(Maps.toMap(keys, key -> value));

    for (SimulatedNode node : cluster.getNodes()) {
      waitUntil(() -> getPhase(node, firstChild, epoch + 1) == RolePhase.ROLE_ACTIVE);
    }
    runSeconds(60);

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(getPhase(node, firstChild + 1, epoch + 1)).isEqualTo(RolePhase.ROLE_JOINING);
      assertThat(getPhase(node, epoch)).isEqualTo(RolePhase.ROLE_SEALED);
    }
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecords(Maps.toMap(keys, key -> createValue(1, value)));
  }

  @Test
  void sealedOwnersNeitherVoteNorAnswerReads() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(FINAL_MERGE);
    nodeC.restart();
    awaitPhase(epoch, RolePhase.ROLE_SEALED, nodeA, nodeB);
    List<Envelope> answers = watchMessages(VOTES.or(READ_REPLY));

    assertUnreadable(client);
    assertRefused(startCommit(client, createCheckedPut("9")), RefusalReason.UNAVAILABLE);

    assertThat(answers).isEmpty();
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(1, "10");
  }

  @Test
  void mergesOnlyDurableSeals() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    MessageRule merges = holdMessages(FINAL_MERGE);
    nodeC.restart();
    awaitMessage(matchKind(Message.BodyCase.HANDOFF));
    nodeA.setDiskFull(true);
    nodeB.setDiskFull(true);
    awaitMatches(merges, 2);
    merges.release();
    runSeconds(2);
    assertThat(getPhase(nodeC, epoch + 1)).isEqualTo(RolePhase.ROLE_JOINING);

    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.restart();
      node.setDiskFull(false);
    }
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void activatesOnlyAfterMergingSealedMajority() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(COMMIT_PROTOCOL.and(matchRecipients(nodeC)).or(ANNOUNCEMENT).or(RECOVERY));
    assertCommitted(startCommit(createCheckedPut("9")));
    // Of the two owners that hold the commit, one loses its disk and the other cannot be merged.
    dropMessages(FINAL_MERGE.and(matchRecipients(nodeB)).or(FINAL_MERGE.and(matchSenders(nodeB))));

    nodeA.wipeDisk();
    nodeA.start();
    awaitPhase(epoch, RolePhase.ROLE_SEALED, nodeB, nodeC);
    runSeconds(10);

    assertThat(countStoredLocks(nodeC, KEY)).isZero();
    assertThat(cluster.getOwners(KEY)).isEmpty();
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "9");
  }

  @Test
  void grantsOfTwoEpochsFormNoQuorum() {
    startCluster(3);
    SimulatedClient client = addClient();
    dropMessages(RECOVERY);
    // An owner that receives nodeA's vote starts a recovery, and then refuses the second grant.
    dropMessages(VOTES.and(TO_NODE));
    Predicate<Envelope> locks = LOCK_REQUEST.and(matchSenders(client));
    MessageRule locksToB = dropMessages(locks.and(matchRecipients(nodeB)));
    dropMessages(locks.and(matchRecipients(nodeC)));
    MessageRule grant = holdMessages(matchVote(Vote.Kind.GRANTED).and(matchRecipients(client)));
    Call call = startCommit(client, createCheckedPut("first"));
    awaitMatches(grant, 1);
    // A late delivery keeps the attempt from stalling while the owners detect the empty disk.
    long releaseMillis = cluster.getQueue().getMillis() + 5_000;
    cluster.getQueue().scheduleMillis(5_000, grant::release);
    dropMessages(locks.and(matchRecipients(nodeA)));

    nodeA.wipeDisk();
    restartThroughHandoff(nodeA);
    waitUntil(() -> cluster.getQueue().getMillis() > releaseMillis);
    locksToB.remove();
    awaitMessage(matchVote(Vote.Kind.GRANTED).and(matchSenders(nodeB)));
    assertCommitted(startCommit(createCheckedPut("rival")));

    removeNetworkFaults();
    assertRefused(call, RefusalReason.CONFLICT);
    verifyRecord(2, "rival");
  }

  @Test
  void readRepliesOfTwoEpochsFormNoQuorum() {
    startCluster(3);
    SimulatedClient client = addClient();
    Predicate<Envelope> reads =
        matchSenders(client).and(envelope -> envelope.message().hasReadRequest());
    Predicate<Envelope> replies =
        matchRecipients(client).and(envelope -> envelope.message().hasReadReply());
    MessageRule readsToB = dropMessages(reads.and(matchRecipients(nodeB)));
    dropMessages(reads.and(matchRecipients(nodeC)));
    var read = client.startSnapshot(List.of(KEY));
    awaitMessage(replies.and(matchSenders(nodeA)));
    dropMessages(reads.and(matchRecipients(nodeA)));

    restartThroughHandoff(nodeC);
    readsToB.remove();
    awaitMessage(replies.and(matchSenders(nodeB)));

    assertThat(read.awaitResult()).isEmpty();
  }

  @Test
  void keepsCommitWhenRestartedOwnerCopiesFromOwnerThatMissedIt() {
    startCluster(3);
    dropMessages(COMMIT_PROTOCOL.and(matchRecipients(nodeC)).or(ANNOUNCEMENT).or(RECOVERY));
    assertCommitted(startCommit(createCheckedPut("9")));
    dropMessages(RANGE_REPLY.and(matchSenders(nodeB)));

    nodeA.restart();
    awaitMessage(DELTA_REPLY.and(matchSenders(nodeC)).and(matchRecipients(nodeA)));
    runSeconds(1);
    assertThat(countStoredLocks(nodeC, KEY)).isZero();
    assertThat(countStoredLocks(nodeA, KEY)).isOne();
    nodeB.restart();

    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "9");
  }

  @Test
  void keepsNewerVersionWhenCopyingFromLaggingOwner() {
    startCluster(3);
    dropMessages(COMMIT_PROTOCOL.or(RANGE_REPLY).and(matchRecipients(nodeC)).or(ELECTION));
    writeRecords(Map.of(KEY, "9"));
    runSeconds(5);
    dropMessages(RANGE_REPLY.and(matchSenders(nodeB)));

    nodeA.restart();
    awaitMessage(
        RANGE_REPLY.and(matchSenders(nodeC)).and(matchRecipients(nodeA)).and(matchKey(KEY)));
    runSeconds(1);

    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(2);
    verifyRecord(2, "9");
  }

  @Test
  void grantsNeitherOfTwoMergedLocks() {
    startCluster(3);
    SimulatedClient first = addClient();
    SimulatedClient second = addClient();
    dropMessages(VOTES.or(RECOVERY));
    MessageRule splitLocks =
        dropMessages(
            LOCK_REQUEST
                .and(matchSenders(first).and(matchRecipients(nodeA)).negate())
                .and(matchSenders(second).and(matchRecipients(nodeB)).negate()));
    List<Call> calls =
        List.of(
            startCommit(first, createCheckedPut("9")), startCommit(second, createCheckedPut("9")));
    awaitLocks(KEY, 1, nodeA, nodeB);

    restartThroughHandoff(nodeC);
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);
    List<Envelope> votes = watchMessages(VOTES.and(TO_NODE.negate()));
    splitLocks.remove();
    runSeconds(2);

    assertThat(votes)
        .flatMap(envelope -> envelope.message().getVotes().getVotesList())
        .filteredOn(vote -> !Keys.isReceiptKey(vote.getKey()))
        .extracting(Vote::getKind)
        .containsOnly(Vote.Kind.WAITING, Vote.Kind.WAITING);
    removeNetworkFaults();
    assertThat(countCommits(calls)).isOne();
    verifyRecord(2, "9");
  }

  @Test
  void rejectsRetransmittedBallotZeroAfterMergeCopiedItsAccept() {
    startCluster(3);
    dropMessages(VOTES.and(TO_NODE).or(ANNOUNCEMENT).or(PREPARE.and(matchRecipients(nodeA))));
    MessageRule ballotZeroToA = holdMessages(BALLOT_ZERO.and(matchRecipients(nodeA)));
    MessageRule ballotZeroToOthers = holdMessages(BALLOT_ZERO);
    MessageRule abandons = holdMessages(RECOVERY.and(REGISTER_REQUEST).and(PREPARE.negate()));
    Call call = startCommit(createCheckedPut("9"));
    awaitMatches(ballotZeroToA, 1);
    ballotZeroToA.deliverHeldMessages();
    awaitMessage(REGISTER_REPLY.and(matchSenders(nodeA)).and(matchRecipients(call.client())));
    Envelope proposal = awaitMessage(RECOVERY.and(REGISTER_REQUEST).and(PREPARE.negate()));
    assertThat(proposal.message().getRegisterRequest().getProposal().getDecision())
        .isEqualTo(Records.ABANDON);
    dropMessages(PREPARE);

    restartThroughHandoff(proposal.sender().equals(nodeC.getHost()) ? nodeB : nodeC);
    List<Envelope> replies = watchMessages(REGISTER_REPLY.and(matchRecipients(call.client())));
    ballotZeroToA.release();
    ballotZeroToOthers.release();
    waitUntil(() -> replies.stream().map(Envelope::sender).distinct().count() == 3);

    assertThat(replies)
        .extracting(envelope -> envelope.message().getRegisterReply())
        .allMatch(reply -> Records.isCommit(reply.getRegister().getAccepted()))
        .extracting(RegisterReply::getKind)
        .containsOnly(RegisterReply.Kind.REJECTED);
    abandons.release();
    runSeconds(2);
    removeNetworkFaults();
    assertCommitted(call);
    assertThat(getCount(call.client(), "attempts")).isGreaterThan(1);
    verifyRecord(2, "9");
  }
}
