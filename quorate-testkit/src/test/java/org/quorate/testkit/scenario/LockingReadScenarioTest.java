package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.PREPARE;
import static org.quorate.testkit.scenario.Messages.PROGRESS;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REQUEST;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Read locks, their queued grants, and the proofs on which a waiter proceeds. */
class LockingReadScenarioTest extends ShardedScenario {
  /** Several round trips, and well below the shortest recovery delay. */
  private static final Duration SHORT_WAIT = Duration.ofMillis(100);

  /** Everything that brings a record to a node that has missed its commit. */
  private static final Predicate<Envelope> CATCH_UP =
      FROM_NODE.and(matchKey(KEY)).and(OUTCOME.negate()).or(RANGE_REPLY).or(REPAIR);

  private final List<Map<String, VersionedValue>> reads = new ArrayList<>();

  @Test
  void waitersCommitInOrderWithNoAnnouncementAndNoRetry() {
    startCluster(3);
    cluster.setStagedCommitPermitted(false);
    List<SimulatedClient> clients = addClients(3);
    // A waiter forwards its predecessor's commit, whose nonce it does not know.
    var hasNonce = matchMessage(sent -> sent.getOutcomeAnnouncement().getAttemptNonce() != 0);
    dropMessages(ANNOUNCEMENT.and(Messages.FROM_NODE.or(hasNonce)).or(RECOVERY));
    MessageRule commits = holdMessages(CHANGE.or(BALLOT_ZERO));
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(startIncrement(client));
      awaitLocks(KEY, calls.size(), nodeA, nodeB, nodeC);
    }
    cluster.runFor(SHORT_WAIT);
    assertThat(reads).hasSize(1);

    commits.release();

    calls.forEach(Scenario::assertCommitted);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(3);
    assertThat(clients).extracting(client -> getCount(client, "attempts")).containsOnly(1L);
    verifyRecord(4, "13");
  }

  @Test
  void voteWaitsForReadLock() {
    startCluster(3);
    SimulatedClient rival = addClient();
    SimulatedClient client = addClient();
    MessageRule commit = holdCommitRound(client);
    Call increment = startIncrement(client);
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);

    Call put = startCommit(rival, createCheckedPut("rival"));
    cluster.runFor(SHORT_WAIT);
    assertThat(put.result().isDone()).isFalse();
    commit.release();

    assertCommitted(increment);
    assertRefused(put, RefusalReason.CONFLICT);
    verifyRecord(2, "11");
  }

  @Test
  void expectedVersionThatDoesNotExistIsConflict() {
    startCluster(3);

    assertRefused(
        startCommit(TransactionRequest.newBuilder().expect(KEY, 7).put(KEY, "9").build()),
        RefusalReason.CONFLICT);

    verifyRecord(1, "10");
  }

  @Test
  void ownersThatGrantAfterTheQuorumGetProgressMessagesToo() {
    startCluster(7);
    SimulatedClient client = addClient();
    List<Envelope> promises = watchMessages(Messages.UNASKED_PROMISE);

    startTransaction(
        client, transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}));
    runSeconds(2);

    assertThat(promises).isEmpty();
    assertThat(getCount(client, "attempts_released")).isOne();
  }

  @Test
  void commitAfterAbandonedReadLockIsAboveItsReadBound() {
    startCluster(3);
    SimulatedClient reader = addClient();
    TransactionId id = reader.createTransactionId();
    advanceNetworkTime(reader, 60_000);
    List<Envelope> requests = watchMessages(LOCK_REQUEST.and(matchSenders(reader)));
    assertRefused(
        startTransaction(
            reader,
            id,
            transaction ->
                transaction.read(List.of(KEY), records -> transaction.cancel(), () -> {})),
        RefusalReason.ABORTED);

    assertCommitted(startIncrement(addClient()));

    verifyRecord(2, "11");
    assertThat(getStoredRecord(nodeA, KEY).getTimestamp())
        .isGreaterThan(requests.get(0).message().getLockRequest().getReadBound());
  }

  @Test
  void readLockIncludesGuardedUpdatesThatNoOwnerHasFolded() {
    startCluster(3);
    List<SimulatedClient> updaters = addClients(2);
    SimulatedClient client = addClient();
    dropMessages(READ_REQUEST.and(FROM_NODE));
    MessageRule votes = holdMessages(VOTES.and(matchRecipients(updaters)));
    List<Call> updates =
        updaters.stream().map(updater -> startCommit(updater, createDecrement())).toList();
    awaitLocks(KEY, 2, nodeA, nodeB, nodeC);

    Call increment = startIncrement(client);
    awaitLocks(KEY, 3, nodeA, nodeB, nodeC);
    votes.release();

    updates.forEach(Scenario::assertCommitted);
    assertCommitted(increment);
    assertThat(getCount(client, "attempts")).isOne();
    verifyRecord(4, "9");
  }

  @Test
  void readAndWriteIsNotStarvedByAppends() {
    startCluster(
        7,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300))));
    SimulatedClient appender = addClient();
    SimulatedClient client = addClient();
    TransactionRequest append =
        TransactionRequest.newBuilder().append(KEY, new byte[] {'0'}).build();
    List<Call> appends = new ArrayList<>();
    List<Call> rewrites = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      appends.add(startCommit(appender, append));
      cluster.runFor(Duration.ofMillis(333));
      if (index % 20 == 5) {
        rewrites.add(
            startTransaction(
                client,
                transaction ->
                    transaction.read(
                        List.of(KEY),
                        records -> {
                          reads.add(records);
                          transaction.commit(createBlindPut("reset " + reads.size()));
                        },
                        () -> {})));
      }
    }

    rewrites.forEach(Scenario::assertCommitted);
    appends.forEach(Scenario::assertCommitted);
    assertThat(reads).as("executions").hasSameSizeAs(rewrites);
    assertThat(auditRecords(List.of(KEY)).values())
        .extracting(VersionedValue::getVersion)
        .containsExactly(106L);
  }

  @Test
  void ownerThatMissedVersionInstallsUnchangedValue() {
    startCluster(3);
    dropMessages(CATCH_UP.and(matchRecipients(nodeC)));
    MessageRule outage = dropMessages(COMMIT_PROTOCOL.and(matchRecipients(nodeC)));
    writeRecords(Map.of(KEY, "9"));
    outage.remove();
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();

    assertCommitted(
        startTransaction(
            addClient(),
            createReadAndCommit(KEY, TransactionRequest.newBuilder().put("other", "1").build())));

    waitUntil(() -> getStoredRecord(nodeC, KEY).getVersion() == 3);
    assertThat(getStoredRecord(nodeC, KEY).getValue().toStringUtf8()).isEqualTo("9");
    verifyRecord(3, "9");
  }

  @Test
  void ownerKeepsReadLockUntilItHasCommittedVersion() {
    startCluster(3);
    dropMessages(CHANGE.or(CATCH_UP).and(matchRecipients(nodeC)));
    List<Envelope> outcomes = watchMessages(OUTCOME.and(matchRecipients(nodeC)));

    assertCommitted(startIncrement(addClient()));
    runSeconds(10);

    assertThat(outcomes).isNotEmpty();
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(2);
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();
    assertThat(countStoredLocks(nodeC, KEY)).isOne();
    verifyRecord(2, "11");
  }

  /** The pushed writes arrive after their expiry, and meet a successor's lock. */
  @Test
  void chosenCommitStaysHiddenUntilRecoveryHasPushedItsWrites() {
    startShardedCluster(createSettings());
    CarriedProposal.replaceNextProposal(cluster);
    SimulatedClient client = addClient();
    SimulatedClient waiter = addClient();
    client.setTimeout(Duration.ofSeconds(2));
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(otherOwners)));
    Call call = startLockingTransfer(client);
    assertUnknown(call);
    reads.clear();

    Call successor = startLockingTransfer(waiter);
    runSeconds(1);
    assertThat(reads).isEmpty();
    assertThat(client.startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.UNKNOWN);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isOne();
    writes.remove();

    assertCommitted(successor);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyTransfers(2);
  }

  /** The reader's clock is ahead, so a later commit of the other key alone is below its bound. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void functionOfAttemptThatWasAbandonedUnnoticedMissesNoEarlierWrite(
      boolean isOneTransaction, boolean stopsReadersClocks) {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    TransactionId id = createRemoteId(reader);
    advanceNetworkTime(reader, 10_000);
    MessageRule silence =
        dropMessages(
            PROGRESS
                .and(matchSenders(reader))
                .or(REGISTER_REPLY.or(OUTCOME).and(matchRecipients(reader)))
                .or(matchMessage(Message::hasWaitNotice)));
    MessageRule secondRead =
        holdMessages(LOCK_REQUEST.and(matchSenders(reader)).and(matchRecipients(otherOwners)));
    Call call =
        startTransaction(
            reader,
            id,
            transaction ->
                transaction.read(
                    List.of(KEY),
                    first ->
                        TransferLoad.createTransfer(KEY, otherKey, reads::add).execute(transaction),
                    () -> {}));
    awaitMatches(secondRead, 1);
    long sleepStartMillis = cluster.getQueue().getMillis();
    if (stopsReadersClocks) {
      reader.startSleep();
    }

    if (isOneTransaction) {
      assertCommitted(startLockingTransfer(writer));
    } else {
      assertCommitted(startCommit(writer, createBlindPut("9")));
      assertCommitted(
          startCommit(writer, TransactionRequest.newBuilder().put(otherKey, "11").build()));
    }
    cluster.runFor(stopsReadersClocks ? Duration.ofSeconds(2) : SHORT_WAIT);
    assertThat(getCount(reader, "attempts")).isOne();
    secondRead.release();
    if (stopsReadersClocks) {
      reader.setClockOffset(Duration.ofMillis(sleepStartMillis - cluster.getQueue().getMillis()));
      reader.resume();
      cluster.runFor(SHORT_WAIT);
    }
    silence.remove();

    assertCommitted(call);
    verifyTransfers(2);
  }

  /**
   * A snapshot has a debit and passes the read lock of a credit, whose clock is ahead. No function
   * may then see that credit without the debit. About half of the seeds reach that state.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void abandonedFunctionDoesNotContradictSnapshotThatPassedItsWriter(int seedOffset) {
    startShardedCluster(
        ClusterSettings.createDefault(createSettings().seed() + seedOffset)
            .withLinks(LinkModel.createUniform(Duration.ofMillis(30), Duration.ofMillis(31))));
    SimulatedClient reader = addClient();
    SimulatedClient creditor = addClient();
    SimulatedClient debtor = addClient();
    SimulatedClient observer = addClient();
    String thirdKey =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "third/" + index)
            .filter(key -> cluster.getOwners(key).equals(decisionOwners))
            .findFirst()
            .orElseThrow();
    TransactionId creditId = creditor.createTransactionIdForKeys(List.of(otherKey));
    advanceNetworkTime(creditor, 10_000);
    dropMessages(matchMessage(Message::hasWaitNotice));
    MessageRule secondRead = holdSecondRead(reader);
    Call call = startTwoStepTransfer(reader);
    awaitMatches(secondRead, 1);
    MessageRule changes = holdMessages(CHANGE.and(matchKey(thirdKey)));
    MessageRule recovery =
        holdMessages(
            FROM_NODE
                .and(REGISTER_REQUEST.or(Messages.UNASKED_PROMISE))
                .and(matchRecipients(otherOwners)));
    Call credit =
        startCommit(
            creditor,
            creditId,
            TransactionRequest.newBuilder().put(otherKey, "11").put(thirdKey, "1").build());
    awaitMatches(changes, 1);
    cluster.runFor(Duration.ofMillis(40));
    secondRead.release();
    cluster.runFor(SHORT_WAIT.multipliedBy(2));
    hideAbandonment(call);
    assertCommitted(startCommit(debtor, createBlindPut("9")));
    assertThat(observer.readSnapshot(List.of(KEY, thirdKey)))
        .isEqualTo(Map.of(KEY, createValue(2, "9"), thirdKey, new VersionedValue(0, null)));

    changes.release();
    recovery.release();
    assertCommitted(credit);
    cluster.runFor(SHORT_WAIT);
    removeNetworkFaults();

    assertCommitted(call);
    assertThat(reads).extracting(TransferLoad::sumBalances).containsOnly(20L);
    auditRecords(List.of(KEY, otherKey, thirdKey));
  }

  /** The coordinator relies on the bound of an earlier request, which an owner may have missed. */
  @Test
  void readBoundDoesNotFallWithNetworkTime() {
    startCluster(3);
    SimulatedClient reader = addClient();
    List<Envelope> requests = watchMessages(LOCK_REQUEST.and(matchSenders(reader)));

    assertCommitted(
        startTransaction(
            reader,
            transaction ->
                transaction.read(
                    List.of(KEY),
                    first -> {
                      advanceNetworkTime(reader, -2_000);
                      createReadAndCommit("other", createBlindPut("9")).execute(transaction);
                    },
                    () -> {})));

    assertThat(
            requests.stream()
                .map(request -> request.message().getLockRequest().getReadBound())
                .filter(bound -> bound > 0))
        .hasSize(6)
        .isSorted();
    verifyRecord(2, "9");
  }

  /** The writer's change of the other key is visible while its vote waits for the reader. */
  @Test
  void validationWaitsUntilWriterHasAllItsVotes() {
    startShardedCluster(
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(30), Duration.ofMillis(31))));
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    dropMessages(matchMessage(Message::hasWaitNotice));
    MessageRule secondRead = holdSecondRead(reader);
    Call call = startTwoStepTransfer(reader);
    awaitMatches(secondRead, 1);
    TransactionRequest request =
        TransactionRequest.newBuilder().add(KEY, -1, 0, 20).put(otherKey, "11").build();
    Call transfer = startTransaction(writer, createReadAndCommit(otherKey, request));
    awaitMessage(CHANGE);
    secondRead.release();
    cluster.runFor(SHORT_WAIT.multipliedBy(2));

    hideAbandonment(call);

    assertCommitted(transfer);
    cluster.runFor(SHORT_WAIT);
    removeNetworkFaults();
    assertCommitted(call);
    verifyTransfers(2);
  }

  /** Only the reader's bound tells nodeC, which misses the first update, of its timestamp. */
  @Test
  void updateAfterAbandonedReadLockIsAboveTheUpdatesThatItFolded() {
    startCluster(3);
    SimulatedClient updater = addClient();
    SimulatedClient reader = addClient();
    SimulatedClient successor = addClient();
    TransactionId id = updater.createTransactionId();
    advanceNetworkTime(updater, 3_000);
    dropMessages(CATCH_UP.or(matchSenders(updater)).and(matchRecipients(nodeC)));
    dropMessages(ANNOUNCEMENT.and(matchSenders(reader).negate()));
    dropMessages(matchMessage(Message::hasRegisterCopy));
    List<Envelope> changes = watchMessages(CHANGE);
    assertCommitted(startCommit(updater, id, createDecrement()));
    assertRefused(
        startTransaction(
            reader,
            transaction ->
                transaction.read(List.of(KEY), records -> transaction.cancel(), () -> {})),
        RefusalReason.ABORTED);
    cluster.runFor(SHORT_WAIT);
    List<Envelope> votes =
        watchMessages(VOTES.and(matchSenders(nodeC)).and(matchRecipients(successor)));

    Call update = startCommit(successor, createDecrement());

    waitUntil(() -> !votes.isEmpty());
    assertThat(votes.get(0).message().getVotes().getVotes(0).getMinTimestamp())
        .isGreaterThan(changes.get(0).message().getLockRequest().getTimestamp());
    removeNetworkFaults();
    assertCommitted(update);
    verifyRecord(3, "8");
  }

  @Test
  void snapshotWaitsForReadLockThatMayCommitBelowIt() {
    startCluster(3);
    SimulatedClient reader = addClient();
    SimulatedClient client = addClient();
    MessageRule commit = holdCommitRound(client);
    Call call = startIncrement(client);
    awaitMatches(commit, 1);
    cluster.runFor(SHORT_WAIT);

    var snapshot = reader.startSnapshot(List.of(KEY));
    cluster.runFor(SHORT_WAIT);
    commit.release();

    assertCommitted(call);
    assertThat(snapshot.awaitResult()).contains(Map.of(KEY, createValue(2, "11")));
    verifyRecord(2, "11");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void youngerAttemptGivesWayInDeadlock(boolean isOlderVoted) {
    startShardedCluster(createSettings());
    SimulatedClient older = addClient();
    SimulatedClient younger = addClient();
    MessageRule secondKey =
        holdMessages(LOCK_REQUEST.and(matchSenders(older)).and(matchRecipients(otherOwners)));
    TransactionRequest guarded =
        TransactionRequest.newBuilder().add(KEY, -1, 0, 20).add(otherKey, 1, 0, 20).build();
    Call first =
        isOlderVoted
            ? startCommit(older, createRemoteId(older), guarded)
            : startLockingTransfer(older);
    cluster.runFor(SHORT_WAIT);
    Call second = startLockingTransfer(younger);
    awaitLocks(otherKey, 1, otherOwners.toArray(SimulatedNode[]::new));

    secondKey.release();

    assertCommitted(first);
    assertCommitted(second);
    assertThat(getCount(older, "attempts")).isOne();
    assertThat(getCount(younger, "deadlocks_suspected")).isOne();
    verifyTransfers(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondCallOfIdHoldsNoRecordWhileItWaitsForReceipt(boolean isVoted) {
    startCluster(3);
    SimulatedClient first = addClient();
    SimulatedClient second = addClient();
    TransactionId id = first.createPortableTransactionId();
    TransactionRequest request = isVoted ? createDecrement() : createBlindPut("9");
    MessageRule commit = holdCommitRound(first);
    Call firstCall = startTransaction(first, id, createReadAndCommit("other", request));
    awaitMatches(commit, 1);

    long firstCallLockCount = isVoted ? 0 : 1;
    Call secondCall = startCommit(second, id, request);
    cluster.runFor(SHORT_WAIT);

    assertThat(countStoredLocks(nodeA, KEY)).isEqualTo(firstCallLockCount);
    commit.release();
    assertCommitted(firstCall);
    assertCommitted(secondCall);
    verifyRecord(2, "9");
  }

  @Test
  void attemptThatWaitsForSilentShardFreesItsOtherKeys() {
    startShardedCluster(createSettings());
    SimulatedClient blocked = addClient();
    SimulatedClient client = addClient();
    MessageRule outage = dropMessages(matchSenders(blocked).and(matchRecipients(otherOwners)));
    Call transfer = startLockingTransfer(blocked);
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);

    assertCommitted(startCommit(client, createBlindPut("10")));

    assertThat(transfer.result().isDone()).isFalse();
    outage.remove();
    assertCommitted(transfer);
    verifyRecords(Map.of(KEY, createValue(3, "9"), otherKey, createValue(2, "11")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowFunctionLosesItsLocksAndRerunsOnlyAfterChange(boolean isChanged) {
    startCluster(3);
    List<TransactionContext> executions = new ArrayList<>();
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofSeconds(90));
    Call call =
        startTransaction(
            client,
            transaction ->
                transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    runSeconds(2);
    assertThat(cluster.countLocks()).isZero();
    runSeconds(40);

    if (isChanged) {
      assertCommitted(startIncrement(addClient()));
      client.execute(() -> executions.get(0).commit(createBlindPut("stale")));
      waitUntil(() -> executions.size() == 2);
    }
    client.execute(() -> Iterables.getLast(executions).commit(createBlindPut("slow")));

    assertCommitted(call);
    assertThat(executions).hasSize(isChanged ? 2 : 1);
    verifyRecord(isChanged ? 3 : 2, "slow");
  }

  /** The credit's function holds its lock from before the export, and decides after the debit. */
  @Test
  void exportIncludesNoCommitThatWasDecidedAfterOneItMisses() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(3);
    advanceNetworkTime(clients.get(1), 1_000);
    List<TransactionContext> executions = new ArrayList<>();
    MessageRule scans = holdMessages(matchMessage(Message::hasScanRequest));
    Call credit =
        startTransaction(
            clients.get(0),
            transaction ->
                transaction.read(List.of(KEY), records -> executions.add(transaction), () -> {}));
    waitUntil(() -> !executions.isEmpty());
    var export = clients.get(1).startExport(List.of(KEY, "debit"), () -> 0);
    awaitMatches(scans, 1);

    assertCommitted(
        startCommit(clients.get(2), TransactionRequest.newBuilder().put("debit", "1").build()));
    clients.get(0).execute(() -> executions.get(0).commit(createBlindPut("11")));
    assertCommitted(credit);
    scans.release();

    assertThat(export.awaitResult().records()).isEqualTo(Map.of(KEY, createValue(1, "10")));
    verifyRecord(2, "11");
  }

  @Test
  void emptyPromisesOfMajorityDoNotProveAbandon() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient waiter = addClient();
    dropMessages(BALLOT_ZERO.and(matchSenders(client)).and(matchRecipients(nodeA, nodeB)));
    // Recovery can then finish only with a first phase that includes nodeC.
    dropMessages(
        FROM_NODE
            .and(REGISTER_REQUEST)
            .and(
                matchRecipients(nodeA)
                    .or(
                        matchMessage(
                            message ->
                                message.getRegisterRequest().getBallot()
                                    == Ballots.FIRST_RECOVERY))));
    MessageRule recovery = dropMessages(PREPARE);
    Call orphan = startIncrement(client);
    awaitMessage(BALLOT_ZERO);
    client.crash();
    List<Envelope> promises = watchMessages(Messages.UNASKED_PROMISE.and(matchRecipients(waiter)));

    Call call = startIncrement(waiter);
    runSeconds(1);
    assertThat(promises).hasSize(2);
    assertThat(call.result().isDone()).isFalse();
    recovery.remove();

    assertCommitted(call);
    assertThat(resolveOutcome(orphan.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(3, "12");
  }

  @Test
  void emptyPromisesOfAllOwnersLetWaiterPassOrphan() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient waiter = addClient();
    dropMessages(ANNOUNCEMENT.or(FROM_NODE.and(REGISTER_REQUEST)));
    startIncrement(client);

    client.crash();
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);

    assertCommitted(startIncrement(waiter));

    assertThat(countStoredLocks(nodeA, KEY)).isEqualTo(2);
    verifyRecord(2, "11");
  }

  @Test
  void returningOwnerLosesAcceptThatLaterEpochHasRuledOut() {
    startCluster(4);
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();
    dropMessages(RECOVERY);
    Proposal.Builder commit =
        Proposal.newBuilder()
            .setDecision(Records.createCommit(1))
            .setPromiseEpoch(getRoute().getEpoch());
    callRegister(client, nodeC, id, RegisterRequest.newBuilder().setProposal(commit));
    nodeC.crash();
    runSeconds(60);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    assertThat(owners).hasSize(3).doesNotContain(nodeC);
    owners.forEach(
        owner -> callRegister(client, owner, id, RegisterRequest.newBuilder().setBallot(3)));

    Iterables.find(owners, owner -> !List.of(nodeA, nodeB).contains(owner)).crash();
    nodeC.start();
    runSeconds(60);

    assertThat(
            callRegister(client, nodeC, id, RegisterRequest.newBuilder().setBallot(4))
                .getRegister()
                .hasAccepted())
        .isFalse();
    assertThat(
            callRegister(
                    client,
                    nodeC,
                    id,
                    RegisterRequest.newBuilder().setBallot(5).setProposal(commit))
                .getKind())
        .as("a recovery whose promises are from the accept's epoch")
        .isEqualTo(RegisterReply.Kind.REJECTED);
  }

  private MessageRule holdCommitRound(SimulatedClient client) {
    return holdMessages(CHANGE.or(BALLOT_ZERO).and(matchSenders(client)));
  }

  private MessageRule holdSecondRead(SimulatedClient client) {
    return holdMessages(LOCK_REQUEST.and(matchSenders(client)).and(matchKey(otherKey)));
  }

  /** Lets the decision owners abandon the attempt of {@code call}, and keeps that from it. */
  private void hideAbandonment(Call call) {
    ByteString id = ByteString.copyFrom(call.id().toByteArray());
    dropMessages(PROGRESS.and(matchSenders(call.client())));
    dropMessages(
        matchRecipients(call.client())
            .and(
                matchMessage(
                    message ->
                        message.getRegisterReply().getTransactionId().equals(id)
                            || message.getOutcomeReply().getTransactionId().equals(id))));
  }

  private Call startTwoStepTransfer(SimulatedClient client) {
    return startTransaction(
        client,
        createRemoteId(client),
        transaction ->
            transaction.read(
                List.of(KEY),
                first ->
                    TransferLoad.createTransfer(KEY, otherKey, reads::add).execute(transaction),
                () -> {}));
  }

  private Call startIncrement(SimulatedClient client) {
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> {
                  reads.add(records);
                  transaction.commit(
                      createBlindPut(
                          Long.toString(parseNumber(requireNonNull(records.get(KEY))) + 1)));
                },
                () -> {}));
  }

  private Call startLockingTransfer(SimulatedClient client) {
    return startTransaction(
        client, createRemoteId(client), TransferLoad.createTransfer(KEY, otherKey, reads::add));
  }

  private void verifyTransfers(int count) {
    assertThat(reads).extracting(TransferLoad::sumBalances).containsOnly(20L);
    verifyRecords(
        Map.of(
            KEY,
            createValue(1 + count, Integer.toString(10 - count)),
            otherKey,
            createValue(1 + count, Integer.toString(10 + count))));
  }
}
