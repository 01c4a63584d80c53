package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.CONFIRMATION;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.Messages.matchVote;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Additions and appends under shared locks. */
class GuardedUpdateScenarioTest extends Scenario {

  @Test
  void sellsExactlyTenOfHundredConcurrentDecrements() {
    startCluster(7);

    List<Call> calls = startConcurrently(Collections.nCopies(100, createDecrement()));

    assertCommitsAndGuardRefusals(calls, 10);
    assertThat(cluster.sumCounters()).containsKey("confirmation_rounds");
    verifyRecord(11, "0");
  }

  /** Each owner admits two of three decrements, so only the coordinators can protect the guard. */
  @Test
  void keepsGuardWhenThreeUpdatesHoldDifferentQuorums() {
    startCluster(3);
    writeRecords(Map.of(KEY, "2"));
    List<SimulatedNode> nodes = cluster.getNodes();
    List<SimulatedClient> clients = addClients(3);
    List<MessageRule> secondLocks = new ArrayList<>();
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Predicate<Envelope> locks = LOCK_REQUEST.and(matchSenders(clients.get(index)));
      secondLocks.add(holdMessages(locks.and(matchRecipients(nodes.get((index + 1) % 3)))));
      dropMessages(locks.and(matchRecipients(nodes.get((index + 2) % 3))));
      calls.add(startCommit(clients.get(index), createDecrement()));
    }
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    secondLocks.forEach(rule -> awaitMatches(rule, 1));

    secondLocks.forEach(MessageRule::release);
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);
    runSeconds(2);
    removeNetworkFaults();

    assertCommitsAndGuardRefusals(calls, 2);
    verifyRecord(4, "0");
  }

  @Test
  void refusesOnGuardOnlyAfterOtherUpdatesHaveCommitted() {
    startCluster(3);
    dropMessages(RECOVERY.or(VOTES));
    Call orphan = startCommit(TransactionRequest.newBuilder().add(KEY, -10, 0, 10).build());
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    orphan.client().crash();
    Call call = startCommit(createDecrement());
    awaitMessage(matchVote(Vote.Kind.ESCROW_FULL));

    removeNetworkFaults();

    assertCommitted(call);
    verifyRecord(2, "9");
  }

  @Test
  void updateBesideEarlierPendingOneNeedsNoConfirmation() {
    startCluster(3);
    leaveOrphans(1);

    Call call = startCommit(createDecrement());

    assertCommitted(call);
    assertThat(NodeState.getCount(call.client(), "confirmation_rounds")).isZero();
    verifyRecord(2, "9");
  }

  @Test
  void orphanCommitsThroughBackupsAfterItsConfirmation() {
    startCluster(3);
    leaveOrphans(BUSY_LOCK_COUNT);

    Call call = startCommit(createDecrement());
    awaitMessage(CONFIRMATION);
    call.client().crash();
    runSeconds(1);

    verifyRecord(2, "9");
  }

  /** The reader's version 2 would name another value if the update could still commit below it. */
  @Test
  void updateCommitsAboveReadThatPassedItsProvisionalLock() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient rival = addClient();
    MessageRule recoveries = leaveOrphans(BUSY_LOCK_COUNT);
    MessageRule confirmations =
        holdMessages(CONFIRMATION.or(REGISTER_REQUEST).and(matchSenders(client)));
    Call call = startCommit(client, createDecrement());
    awaitMatches(confirmations, 1);
    recoveries.remove();
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);

    assertCommitted(startCommit(rival, createAdd(5)));
    assertThat(rival.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "15"));
    runSeconds(1);
    confirmations.release();

    assertCommitted(call);
    assertThat(NodeState.getCount(client, "attempts")).isEqualTo(1);
    verifyRecord(3, "14");
  }

  /** Readers pass a lock by its request's timestamp, so no commit may lie below that. */
  @Test
  void confirmationKeepsLowestTimestampThatRecoveryMayAdopt() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient rival = addClient();
    Predicate<Envelope> fromClient = matchSenders(client);
    MessageRule recoveries = dropMessages(RECOVERY);
    dropMessages(fromClient.and(Messages.BALLOT_ZERO).and(matchRecipients(nodeA, nodeC)));
    dropMessages(matchSenders(nodeB).and(matchRecipients(client)));
    dropMessages(matchRecipients(rival).and(VOTES));
    MessageRule lateChanges =
        holdMessages(fromClient.and(Messages.CHANGE).and(matchRecipients(nodeC)));
    List<Envelope> confirmations = watchMessages(CONFIRMATION.and(matchRecipients(nodeA)));
    Call call = startTransaction(client, createReadAndCommit(KEY, createAppend("a")));
    awaitMessage(Messages.REGISTER_REPLY.and(matchSenders(nodeB)));
    // The rival's append makes the client raise its timestamp, and then repeat that round.
    advanceNetworkTime(rival, 1_000);
    startCommit(rival, createAppend("b"));
    awaitLocks("log", 1, nodeC);
    rival.crash();
    lateChanges.release();
    waitUntil(() -> confirmations.size() >= 3);
    client.crash();

    dropMessages(REGISTER_REQUEST.and(matchRecipients(nodeC)).or(Messages.UNASKED_PROMISE));
    recoveries.remove();
    waitUntil(() -> NodeState.getStoredRecord(nodeA, "log").getVersion() == 1);

    long commitTimestamp = NodeState.getStoredRecord(nodeA, "log").getTimestamp();
    assertThat(confirmations)
        .extracting(envelope -> envelope.message().getLockRequest())
        .allMatch(request -> request.getCommitTimestamp() > commitTimestamp)
        .allMatch(request -> request.getTimestamp() <= commitTimestamp);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecords(Map.of("log", createValue(1, "a")));
  }

  @Test
  void appliesEachConcurrentAppendOnce() {
    startCluster(7);
    List<String> entries = IntStream.range(0, 40).mapToObj(index -> "entry" + index).toList();

    List<Call> calls =
        startConcurrently(Lists.transform(entries, entry -> createAppend(entry + " ")));

    calls.forEach(Scenario::assertCommitted);
    VersionedValue log = auditRecords(List.of("log")).get("log");
    assertThat(log.getVersion()).isEqualTo(entries.size());
    assertThat(log.getString().split(" ")).containsExactlyInAnyOrderElementsOf(entries);
  }

  @Test
  void refusesAppendsPastValueLimit() {
    startCluster(3);
    String prefix = "v".repeat(Limits.MAX_VALUE_BYTES - 2);
    writeRecords(Map.of("log", prefix));

    assertCommitsAndGuardRefusals(startConcurrently(Collections.nCopies(5, createAppend("x"))), 2);

    verifyRecords(Map.of("log", createValue(3, prefix + "xx")));
  }

  @Test
  void mixesGuardedUpdatesWithVersionCheckedWrites() {
    startCluster(7);
    writeRecords(Map.of("reserve", "10"));
    List<SimulatedClient> clients = addClients(25);
    List<Call> calls = new ArrayList<>();
    // The first transfer's locks arrive after updates that its read did not see.
    MessageRule heldLocks = holdMessages(LOCK_REQUEST.and(matchSenders(clients.get(0))));
    List<Envelope> votes = watchMessages(VOTES.and(matchRecipients(clients.get(0))));

    for (int index = 0; index < clients.size(); index++) {
      SimulatedClient client = clients.get(index);
      TransactionId id = client.createTransactionId();
      calls.add(
          index % 5 == 0
              ? startTransaction(
                  client, id, TransferLoad.createTransfer("reserve", KEY, read -> {}))
              : startCommit(client, id, createAdd(2)));
      awaitMatches(heldLocks, 1);
      cluster.runFor(Duration.ofMillis(10));
    }
    heldLocks.release();

    calls.forEach(Scenario::assertCommitted);
    assertThat(votes)
        .flatExtracting(envelope -> envelope.message().getVotes().getVotesList())
        .anyMatch(
            vote ->
                vote.getKind() != Vote.Kind.GRANTED && vote.getKey().toStringUtf8().equals(KEY));
    verifyRecords(Map.of(KEY, createValue(26, "55"), "reserve", createValue(6, "5")));
  }

  @Test
  void refusesAdditionsThatOverflow() {
    startCluster(3);
    writeRecords(Map.of(KEY, Long.toString(Long.MAX_VALUE - 3)));
    assertCommitsAndGuardRefusals(startConcurrently(Collections.nCopies(6, createAdd(1))), 3);

    assertCommitsAndGuardRefusals(
        startConcurrently(Collections.nCopies(3, createAdd(Long.MIN_VALUE))), 1);

    verifyRecord(6, "-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ten", "1.5", " 1", "9223372036854775808"})
  void refusesAdditionToNonInteger(String value) {
    startCluster(3);
    writeRecords(Map.of(KEY, value));

    Call call = startCommit(createAdd(1));

    assertRefused(call, RefusalReason.GUARD);
    assertThat(call.awaitResult()).asString().contains("does not hold a decimal 64-bit integer");
    verifyRecord(2, value);
  }

  @Test
  void keepsDecidedUpdatesThroughHandoffAndRecovery() {
    startCluster(3);
    dropMessages(ANNOUNCEMENT.or(RECOVERY));
    startConcurrently(Collections.nCopies(4, createDecrement())).forEach(Scenario::assertCommitted);
    dropMessages(VOTES);
    List<Call> orphans = startConcurrently(Collections.nCopies(3, createDecrement()));
    awaitLocks(KEY, 7, nodeA, nodeB, nodeC);
    orphans.forEach(orphan -> orphan.client().crash());

    replaceAllNodes();
    assertThat(cluster.getOwners(KEY)).allMatch(owner -> countStoredLocks(owner, KEY) == 7);
    removeNetworkFaults();

    assertCommitsAndGuardRefusals(startConcurrently(Collections.nCopies(10, createDecrement())), 6);
    assertThat(orphans).allMatch(orphan -> resolveOutcome(orphan.id()) == Outcome.ABORTED);
    verifyRecord(11, "0");
  }

  /** Leaves undecided shared locks on every owner, until the returned rule is removed. */
  private MessageRule leaveOrphans(int lockCount) {
    MessageRule recoveries = dropMessages(RECOVERY);
    MessageRule votes = dropMessages(VOTES);
    List<Call> orphans = startConcurrently(Collections.nCopies(lockCount, createAdd(1)));
    awaitLocks(KEY, lockCount, nodeA, nodeB, nodeC);
    orphans.forEach(orphan -> orphan.client().crash());
    votes.remove();
    return recoveries;
  }

  private List<Call> startConcurrently(List<TransactionRequest> requests) {
    List<SimulatedClient> clients = addClients(requests.size());
    return Streams.zip(clients.stream(), requests.stream(), Scenario::startCommit).toList();
  }

  private static void assertCommitsAndGuardRefusals(List<Call> calls, int commitCount) {
    assertCommitsAndRefusals(calls, commitCount, RefusalReason.GUARD);
  }

  private static TransactionRequest createAdd(long delta) {
    return TransactionRequest.newBuilder().add(KEY, delta, Long.MIN_VALUE, Long.MAX_VALUE).build();
  }

  private static TransactionRequest createAppend(String suffix) {
    return TransactionRequest.newBuilder()
        .append("log", suffix.getBytes(StandardCharsets.UTF_8))
        .build();
  }
}
