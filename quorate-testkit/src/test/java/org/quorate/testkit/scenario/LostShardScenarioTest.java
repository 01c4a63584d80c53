package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.AdmissionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Records of healthy shards while another shard of some attempts has no quorum. */
class LostShardScenarioTest extends ShardedScenario {
  @Test
  void attemptThatReadsNothingLocksNoRecordAfterOutage() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    TransactionId id = createRemoteId(client);
    List<SimulatedNode> victims = decisionOwners.subList(0, 4);
    victims.forEach(SimulatedNode::pause);
    List<Envelope> requests =
        watchMessages(Messages.LOCK_REQUEST.and(Messages.matchRecipients(keyOwners)));

    startCommit(client, id, createCheckedPut("0"));
    runSeconds(2);
    client.crash();

    assertThat(requests).isEmpty();
    assertCommitted(startTransactionOnKey(getRoute().getShard(), "9"));
    victims.forEach(SimulatedNode::resume);
    runSeconds(30);
    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void servesRecordOfReadingOrphanWithinTenSeconds(
      boolean locksBeforeOutage, boolean hasStaleRoute) {
    startShardedCluster(createSettings());
    SimulatedClient client = hasStaleRoute ? cluster.addClient() : addClient();
    SimulatedClient rival = addClient();
    TransactionId id = createRemoteId(client);
    if (hasStaleRoute) {
      installUnsplitRoute(client);
    }
    List<SimulatedNode> victims = decisionOwners.subList(0, 4);
    List<Envelope> changes = watchMessages(Messages.CHANGE.and(Messages.matchSenders(client)));
    if (locksBeforeOutage) {
      startTransaction(
          client,
          id,
          transaction ->
              transaction.read(
                  List.of(KEY), records -> victims.forEach(SimulatedNode::pause), () -> {}));
    } else {
      victims.forEach(SimulatedNode::pause);
      startTransaction(client, id, createReadAndCommit(KEY, createBlindPut("0")));
    }
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    // A client with a stale route finishes its read one lookup later.
    waitUntil(() -> victims.stream().allMatch(SimulatedNode::isPaused));
    cluster.runFor(Duration.ofMillis(100));
    client.crash();
    long crashMillis = cluster.getQueue().getMillis();

    assertThat(rival.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
    assertCommitted(startCommit(rival, createIdInShardOf(rival, KEY), createCheckedPut("9")));
    assertThat(cluster.getQueue().getMillis() - crashMillis).isLessThan(10_000);
    assertThat(changes).isEmpty();
    assertThat(cluster.sumCounters()).containsKey("locks_broken");

    victims.forEach(SimulatedNode::resume);
    runSeconds(30);
    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
    verifyRecord(2, "9");
  }

  /** Each quorum of the record needs all four remaining owners. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void freesRecordsWithinTenSecondsOnLossyLinksWithThreeOwnersDown(long seed) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(240), Duration.ofMillis(300));
    startShardedCluster(ClusterSettings.createDefault(seed).withLinks(links.withLoss(0.05)));
    SimulatedClient client = addClient();
    List<String> keys = findNeighborKeys(40);
    List<SimulatedNode> survivors = keyOwners.subList(0, 4);
    for (String key : keys) {
      startTransaction(
          client,
          createRemoteId(client),
          transaction -> transaction.read(List.of(key), records -> {}, () -> {}));
    }
    runSeconds(1);
    Predicate<String> isLocked =
        key -> survivors.stream().anyMatch(owner -> countStoredLocks(owner, key) > 0);
    assertThat(keys).allMatch(isLocked);

    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::pause);
    keyOwners.subList(4, 7).forEach(SimulatedNode::pause);
    runSeconds(10);

    assertThat(keys).noneMatch(isLocked);
  }

  /** Such an owner may itself have dropped the replies to its probes. */
  @Test
  void overloadedOwnersStartNoBreak() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    List<SimulatedClient> readers = addClients(2);
    startTransaction(
        client,
        createRemoteId(client),
        transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::pause);
    keyOwners.forEach(owner -> owner.getHost().setQueueDelay(Duration.ofMillis(200)));
    List<Envelope> ballots = watchMessages(Messages.matchMessage(Message::hasBreakRequest));

    for (int index = 0; index < 1_000; index++) {
      readers.forEach(
          reader ->
              keyOwners.forEach(
                  owner ->
                      reader
                          .getSession()
                          .getContext()
                          .send(
                              owner.getHost().getPeer(),
                              Message.newBuilder()
                                  .setAdmissionRequest(AdmissionRequest.getDefaultInstance()))));
      cluster.runFor(Duration.ofMillis(15));
    }

    assertThat(ballots).isEmpty();
    keyOwners.forEach(owner -> owner.getHost().setQueueDelay(Duration.ZERO));
    awaitLocks(KEY, 0, keyOwners.toArray(SimulatedNode[]::new));
  }

  /**
   * Each unsettled break adds a register to the row, so later attempts lock their receipts first.
   */
  @Test
  @Tag("slow")
  void servesRecordAfterMoreOrphansThanItMayList() {
    startShardedCluster(createSettings());
    List<SimulatedClient> clients = addClients(LockBreaks.MAX_UNSETTLED_COUNT + 1);
    SimulatedClient rival = addClient();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::pause);
    for (SimulatedClient client : clients) {
      TransactionId id = createRemoteId(client);
      dropMessages(Messages.matchDecisions(id).and(Messages.OUTCOME));
      startTransaction(client, id, createReadAndCommit(KEY, createBlindPut("0")));
      cluster.runFor(Duration.ofMillis(500));
      client.crash();
      waitUntil(
          () ->
              cluster.getOwners(KEY).stream().allMatch(owner -> countStoredLocks(owner, KEY) == 0));
    }

    assertCommitted(startCommit(rival, createIdInShardOf(rival, KEY), createBlindPut("9")));
    decisionOwners.subList(0, 4).forEach(SimulatedNode::resume);
    List<Envelope> votes = watchMessages(Messages.matchVote(Vote.Kind.UNLOCKED));
    assertCommitted(startCommit(rival, createRemoteId(rival), createBlindPut("8")));
    assertThat(votes).isNotEmpty();
    verifyRecord(3, "8");
  }

  @Test
  void liveCallWaitsForLostDecisionShardWithoutRecordLock() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    TransactionId id = createRemoteId(client);
    List<SimulatedNode> victims = decisionOwners.subList(0, 4);
    victims.forEach(SimulatedNode::pause);
    Call call = startTransaction(client, id, createReadAndCommit(KEY, createBlindPut("0")));
    runSeconds(3);
    assertThat(keyOwners).allMatch(owner -> countStoredLocks(owner, KEY) == 0);

    victims.forEach(SimulatedNode::resume);
    assertCommitted(call);
    verifyRecord(2, "0");
  }

  /** The client's route is from before the first split, so it expects one shard for both keys. */
  @Test
  void attemptWithStaleRouteLocksNoRecord() {
    startShardedCluster(createSettings());
    SimulatedClient client = cluster.addClient();
    TransactionId id = createRemoteId(client);
    installUnsplitRoute(client);
    decisionOwners.subList(0, 4).forEach(SimulatedNode::pause);
    List<Envelope> votes = watchMessages(Messages.matchVote(Vote.Kind.UNLOCKED));

    startCommit(client, id, createCheckedPut("0"));
    runSeconds(2);
    client.crash();

    assertThat(votes).isNotEmpty();
    assertThat(keyOwners).allMatch(owner -> countStoredLocks(owner, KEY) == 0);
  }

  /** Another call with the same ID holds the receipt, so its owners answer without a grant. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptWithStaleRouteGetsNoWriteLockBeforeReceipt(boolean readsRecord) {
    startShardedCluster(createSettings());
    SimulatedClient holder = addClient();
    TransactionId id = createRemoteId(holder);
    dropMessages(
        Messages.LOCK_REQUEST
            .and(Messages.matchSenders(holder))
            .and(Messages.matchRecipients(keyOwners)));
    startTransaction(holder, id, createReadAndCommit(KEY, createBlindPut("0")));
    waitUntil(() -> decisionOwners.stream().allMatch(node -> node.getStatus().getLockCount() > 0));
    SimulatedClient client = cluster.addClient();
    client.createTransactionId();
    // A client only resolves a bound ID that it has not created.
    client.getSession().getCoordinator().adoptUnusedId(id);
    installUnsplitRoute(client);
    List<Envelope> unlockedVotes = watchMessages(Messages.matchVote(Vote.Kind.UNLOCKED));
    List<Envelope> waits = watchMessages(Messages.matchVote(Vote.Kind.WAITING));
    List<Envelope> grants =
        watchMessages(
            Messages.matchVote(Vote.Kind.GRANTED).and(Messages.matchSenders(keyOwners.get(0))));
    List<Envelope> changes = watchMessages(Messages.CHANGE.and(Messages.matchSenders(client)));

    if (readsRecord) {
      startTransaction(client, id, createReadAndCommit(KEY, createBlindPut("0")));
    } else {
      startCommit(client, id, createCheckedPut("0"));
    }
    runSeconds(2);

    assertThat(waits).isNotEmpty();
    if (readsRecord) {
      assertThat(grants).isNotEmpty();
      assertThat(changes).isEmpty();
    } else {
      assertThat(unlockedVotes).isNotEmpty();
      assertThat(grants).isEmpty();
    }
  }

  /** With most seeds, the former owner would also settle the ID without its report. */
  @CartesianTest
  void settlesIdWhoseCoordinatorReleasedItsLocksAndVanished(
      @CartesianTest.Values(booleans = {false, true}) boolean restartsOwner,
      @CartesianTest.Values(ints = {0, 1, 2, 3}) int seedOffset) {
    startShardedCluster(ClusterSettings.createDefault(createSettings().seed() + seedOffset));
    SimulatedClient client = addClient();
    SimulatedClient observer = addClient();
    TransactionId id = createRemoteId(client);
    SimulatedNode formerOwner = decisionOwners.get(0);
    Predicate<Envelope> isFromMinority = Messages.matchSenders(client, formerOwner);
    Predicate<Envelope> isToMinority = Messages.matchRecipients(client, formerOwner);
    MessageRule partition =
        dropMessages(envelope -> isFromMinority.test(envelope) != isToMinority.test(envelope));
    dropMessages(
        Messages.matchMessage(Message::hasStageRequest).and(Messages.matchRecipients(formerOwner)));
    runSeconds(60);
    assertThat(cluster.getDecisionOwners(id)).doesNotContain(formerOwner);
    client.setStepListener(
        step -> {
          if (step == CommitStep.SENT_NEXT_STEP) {
            assertThat(formerOwner.getStatus().getLockCount()).isOne();
            client.crashAfterTask();
          }
        });

    startTransaction(client, id, createReadAndCommit(KEY, createBlindPut("0")));
    waitUntil(() -> !client.isRunning());
    runSeconds(3);
    assertThat(formerOwner.getStatus().getLockCount()).isZero();
    if (restartsOwner) {
      formerOwner.restart();
    }
    partition.remove();
    runSeconds(30);

    assertThat(observer.startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callWaitsForLostRecordShardWithoutAttempt(boolean returnsInTime) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    TransactionId id = createRemoteId(client);
    List<SimulatedNode> victims = otherOwners.subList(0, 4);
    victims.forEach(SimulatedNode::pause);
    Call call =
        startCommit(
            client, id, TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build());
    runSeconds(3);

    List<Envelope> messages =
        watchMessages(Messages.PROGRESS.or(Messages.LOCK_REQUEST).or(Messages.OUTCOME_REQUEST));
    runSeconds(3);

    assertThat(messages.size()).as("messages of an open attempt").isZero();
    assertThat(cluster.getNodes())
        .filteredOn(node -> !victims.contains(node))
        .allMatch(node -> node.getStatus().getLockCount() == 0);
    if (returnsInTime) {
      victims.forEach(SimulatedNode::resume);
      assertCommitted(call);
      verifyTransferred();
    } else {
      assertRefused(call, RefusalReason.UNAVAILABLE);
      victims.forEach(SimulatedNode::resume);
      verifyRecord(1, "10");
    }
  }

  @Test
  void waiterKeepsItsAttemptBehindCallOnLostRecordShard() {
    startShardedCluster(createSettings());
    SimulatedClient holder = addClient();
    SimulatedClient waiter = addClient();
    otherOwners.subList(0, 4).forEach(SimulatedNode::pause);
    holdMessages(Messages.ANNOUNCEMENT.and(Messages.matchSenders(holder)))
        .setDelayMillis(() -> 100);
    startCommit(
        holder,
        createRemoteId(holder),
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build());
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));

    assertCommitted(
        startCommit(
            waiter,
            createRemoteId(waiter),
            TransactionRequest.newBuilder()
                .put(KEY, "9")
                .put(findNeighborKeys(1).get(0), "1")
                .build()));

    assertThat(NodeState.getCount(waiter, "attempts")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerOfManyOrphansRepeatsEachQueryEveryFourSeconds(boolean isLossReported) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    List<String> keys = findNeighborKeys(20);
    for (String key : keys) {
      startTransaction(
          client,
          createRemoteId(client),
          transaction -> transaction.read(List.of(key), records -> {}, () -> {}));
    }
    keys.forEach(key -> awaitLocks(key, 1, nodeA));
    client.crash();
    List<SimulatedNode> victims = decisionOwners.subList(0, 4);
    victims.forEach(SimulatedNode::pause);
    if (!isLossReported) {
      // As with fewer than two survivors, the owner does not learn that the shard is lost.
      dropMessages(Messages.LOSS_REPORT);
    }
    runSeconds(5);

    List<Envelope> queries =
        watchMessages(
            Messages.OUTCOME_REQUEST
                .and(Messages.matchSenders(nodeA))
                .and(Messages.matchRecipients(victims.get(0))));
    runSeconds(20);

    assertThat(queries.size())
        .as("queries")
        .isBetween(isLossReported ? 1 : 5 * keys.size(), 5 * keys.size());
    victims.forEach(SimulatedNode::resume);
    keys.forEach(key -> awaitLocks(key, 0, nodeA));
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void servesRecordOfAcceptedCommitWhoseOtherRecordShardIsLost(
      boolean returnsInTime, boolean isStaged) {
    Call call = startTransferAndLoseOtherShard(isStaged);

    runSeconds(5);

    assertCommitted(startTransactionOnKey(getRoute().getShard(), "9"));
    if (!returnsInTime) {
      assertRefused(call, RefusalReason.UNAVAILABLE);
    }
    otherOwners.subList(0, 4).forEach(SimulatedNode::resume);
    if (returnsInTime) {
      assertCommitted(call);
      verifyRecords(Map.of(KEY, createValue(3, "7"), otherKey, createValue(2, "13")));
    } else {
      verifyRecords(Map.of(KEY, createValue(2, "9"), otherKey, createValue(1, "10")));
    }
  }

  @Test
  void servesRecordOfVanishedCoordinatorWhoseOtherRecordShardIsLost() {
    startTransferAndLoseOtherShard(/* isStaged= */ false).client().crash();

    runSeconds(5);

    assertCommitted(startTransactionOnKey(getRoute().getShard(), "9"));
  }

  @Test
  @ExpectedToFail(
      value = "undelivered-commit-locks-healthy-records",
      withExceptions = KnownBugError.class)
  void servesRecordOfStagedOrphanWhoseOtherRecordShardIsLost() {
    startTransferAndLoseOtherShard(/* isStaged= */ true).client().crash();
    runSeconds(5);

    Call rival = startTransactionOnKey(getRoute().getShard(), "9");

    KnownBugError.throwIf(
        isRefused(rival, RefusalReason.CONFLICT) || isRefused(rival, RefusalReason.UNAVAILABLE));
    assertCommitted(rival);
  }

  @Test
  @ExpectedToFail(
      value = "undelivered-commit-locks-healthy-records",
      withExceptions = KnownBugError.class)
  void servesWrittenRecordWhoseDecisionShardIsLost() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    startCommit(client, createRemoteId(client), createBlindPut("7"));
    awaitMessage(Messages.CHANGE);
    decisionOwners.subList(0, 4).forEach(SimulatedNode::pause);
    awaitMessage(Messages.matchVote(Vote.Kind.ACKNOWLEDGED));
    client.crash();
    runSeconds(10);

    Call rival = startTransactionOnKey(getRoute().getShard(), "9");

    KnownBugError.throwIf(
        isRefused(rival, RefusalReason.CONFLICT) || isRefused(rival, RefusalReason.UNAVAILABLE));
    assertCommitted(rival);
  }

  private Call startTransferAndLoseOtherShard(boolean isStaged) {
    startShardedCluster(createSettings());
    cluster.setStagedCommitPermitted(isStaged);
    SimulatedClient client = addClient();
    Call call =
        startCommit(
            client,
            createRemoteId(client),
            TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build());
    awaitMessage(Messages.CHANGE);
    otherOwners.subList(0, 4).forEach(SimulatedNode::pause);
    return call;
  }

  private List<String> findNeighborKeys(int keyCount) {
    long shard = getRoute().getShard();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "ledger/" + index)
        .filter(key -> isInShard(Keys.encodeKey(key), shard))
        .limit(keyCount)
        .toList();
  }

  private void installUnsplitRoute(SimulatedClient client) {
    client
        .getSession()
        .getRouteCache()
        .replaceRoute(getRoute().toBuilder().setShard(Shards.ROOT).setEpoch(1).build());
  }

  private Call startTransactionOnKey(long shard, String value) {
    SimulatedClient client = addClient();
    return startTransaction(
        client, createIdInShard(client, shard), createReadAndCommit(KEY, createBlindPut(value)));
  }
}
