package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.PROGRESS;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** The reads and the results of an attempt that has lost its locks unnoticed. */
class ValidationScenarioTest extends ShardedScenario {
  private static final Duration SHORT_WAIT = Duration.ofMillis(100);
  private static final Predicate<Envelope> VALIDATION =
      matchMessage(message -> message.getReadRequest().getLatestTimestampsOnly());

  /** The sum of both balances in each execution. 21 is a credit without its earlier debit. */
  private final List<Long> sums = new ArrayList<>();

  @Test
  void uncontendedCommitNeedsNoValidation() {
    startShardedCluster(createSettings());
    List<Envelope> validations = watchMessages(VALIDATION);

    assertCommitted(startTransaction(addClient(), createAudit(TransactionContext::cancel)));

    assertThat(validations).isEmpty();
  }

  @Test
  void versionAboveReadBoundFailsValidationOnWriteLock() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    TransactionId writerId = createRemoteId(writer);
    dropMessages(matchOutcome(writerId).or(REPAIR).and(matchRecipients(keyOwners)));
    MessageRule secondRead = holdSecondRead(reader);
    Call call =
        startTransaction(reader, createRemoteId(reader), createAudit(TransactionContext::cancel));

    runWhileSuspended(
        call,
        secondRead,
        () ->
            assertCommitted(
                startTransaction(
                    writer, writerId, TransferLoad.createTransfer(KEY, otherKey, records -> {}))));

    assertThat(keyOwners).allMatch(owner -> getStoredRecord(owner, KEY).getVersion() == 1);
    assertCommitted(call);
    assertThat(sums).containsExactly(20L);
    assertThat(getCount(reader, "function_validations_failed")).isOne();
    auditRecords(List.of(KEY, otherKey));
  }

  enum Ending {
    DECLINE,
    GUARD,
    VERSION_MISMATCH,
    FORBIDDEN_WRITE,
    FORBIDDEN_READ,
    VOTED_GUARD,
    COMMIT
  }

  /** The first execution has the accepted anomaly. This member coordinates for itself. */
  @ParameterizedTest
  @CsvSource({
    "DECLINE, false",
    "GUARD, false",
    "VERSION_MISMATCH, false",
    "VOTED_GUARD, false",
    "COMMIT, false",
    "DECLINE, true",
    "GUARD, true",
    "FORBIDDEN_WRITE, true",
    "FORBIDDEN_READ, true",
    "VOTED_GUARD, true"
  })
  void commitsOfTwoWritersReachNoResultOutOfOrder(Ending ending, boolean isMember) {
    startShardedCluster(createSettings());
    SimulatedClient reader =
        isMember ? addMember("read,write:stock/*", "read,write:empty") : addClient();
    MessageRule secondRead = holdSecondRead(reader);
    Call call =
        startAheadOfTime(reader, createAudit(transaction -> endExecution(transaction, ending)));

    runWhileSuspended(call, secondRead, this::commitDebitAndCredit);

    assertRerunCommits(call);
  }

  /** A client with a slow link reads without locks. Its snapshot has the accepted anomaly. */
  @ParameterizedTest
  @EnumSource
  void optimisticSnapshotReachesNoResultOutOfOrder(Ending ending) {
    startShardedCluster(createSettings());
    SimulatedClient reader = addMember("read,write:stock/*", "read,write:empty");
    for (int sampleCount = 0; sampleCount < 200; sampleCount++) {
      reader.getSession().getRequester().getRoundTrip().addSample(1_500);
    }
    MessageRule secondRead =
        holdMessages(Messages.READ_REQUEST.and(matchSenders(reader)).and(matchKey(otherKey)));
    Call call =
        startAheadOfTime(
            reader, transaction -> checkSum(transaction, ended -> endExecution(ended, ending)));

    runWhileSuspended(call, secondRead, this::commitDebitAndCredit);

    assertRerunCommits(call);
  }

  private void assertRerunCommits(Call call) {
    assertCommitted(call);
    assertThat(sums).containsExactly(21L, 20L);
    verifyRecords(Map.of(KEY, createValue(3, "9"), otherKey, createValue(3, "11")));
  }

  /** The member's own snapshot has the accepted anomaly, and arrives before its delegate locks. */
  @ParameterizedTest
  @EnumSource
  void snapshotBesideDelegateReachesNoResultOutOfOrder(Ending ending) {
    startShardedCluster(createSettings());
    SimulatedClient reader = addMember("read,write:stock/*", "debit:empty");
    Duration delay = Duration.ofMillis(30);
    cluster.getNetwork().setLinkModel(LinkModel.createUniform(delay, delay));
    reader.readSnapshot(List.of(KEY, otherKey));
    holdMessages(matchMessage(Message::hasDelegationRequest));
    MessageRule secondRead =
        holdMessages(Messages.READ_REQUEST.and(matchSenders(reader)).and(matchKey(otherKey)));
    Call call =
        startAheadOfTime(
            reader, transaction -> checkSum(transaction, ended -> endExecution(ended, ending)));

    runWhileSuspended(call, secondRead, this::commitDebitAndCredit);

    assertRerunCommits(call);
  }

  @Test
  void delegateReadsCommitsOfTwoWritersInOrder() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addMember("read:stock/*", "append:audit");
    MessageRule secondRead =
        holdMessages(
            matchKey(otherKey)
                .and(
                    matchMessage(
                        sent -> !sent.getLockRequest().getMemberTransactionId().isEmpty())));
    Call call = startAheadOfTime(reader, createDecline());
    dropMessages(PROGRESS);
    awaitMatches(secondRead, 1);
    cluster.runFor(SHORT_WAIT);

    commitDebitAndCredit();
    removeNetworkFaults();

    assertRefused(call, RefusalReason.ABORTED);
    assertThat(sums).containsExactly(20L);
    auditRecords(List.of(KEY, otherKey));
  }

  @Test
  void readerWithRunningClockSeesCommitsOfTwoWritersInOrder() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    MessageRule secondRead = holdSecondRead(reader);
    Call call = startAheadOfTime(reader, createAudit(TransactionContext::cancel));
    hideAbandonment(call);
    awaitMatches(secondRead, 1);

    commitDebitAndCredit();
    assertThat(getCount(reader, "attempts")).isOne();
    secondRead.release();
    cluster.runFor(SHORT_WAIT);
    removeNetworkFaults();

    assertCommitted(call);
    assertThat(sums).containsExactly(20L);
    auditRecords(List.of(KEY, otherKey));
  }

  @Test
  void rerunUnderLostLocksMissesNoCommitThatPrecedesIt() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    List<TransactionContext> executions = new ArrayList<>();
    List<Long> values = new ArrayList<>();
    Call call =
        startTransaction(
            reader,
            createRemoteId(reader),
            transaction ->
                transaction.read(
                    List.of(KEY),
                    records -> {
                      executions.add(transaction);
                      values.add(TransferLoad.sumBalances(records));
                    },
                    () -> {}));
    waitUntil(() -> executions.size() == 1);
    assertCommitted(startCommit(createBlindPut("9")));
    MessageRule grants =
        holdMessages(Messages.VOTES.and(matchKey(KEY)).and(matchRecipients(reader)));
    reader.execute(() -> executions.get(0).commit(createBlindPut("0")));

    runWhileSuspended(call, grants, () -> assertCommitted(startCommit(createBlindPut("8"))));

    waitUntil(() -> executions.size() == 2);
    assertThat(values).containsExactly(10L, 8L);
  }

  @Test
  void declineKeepsItsLocksOnlyAfterFailedValidation() {
    startShardedCluster(createSettings());
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    MessageRule first = holdMessages(VALIDATION.and(envelope -> sums.size() == 1));
    MessageRule second = holdMessages(VALIDATION.and(envelope -> sums.size() == 2));
    Call call = startTransaction(reader, createDecline());
    awaitMatches(first, 1);
    cluster.runFor(SHORT_WAIT);
    assertThat(countStoredLocks(nodeA, KEY)).isZero();
    assertCommitted(startCommit(writer, createBlindPut("9")));

    first.release();
    awaitMatches(second, 1);
    cluster.runFor(SHORT_WAIT);
    assertThat(countStoredLocks(nodeA, KEY)).isOne();
    second.release();

    assertRefused(call, RefusalReason.ABORTED);
    assertThat(sums).containsExactly(20L, 19L);
    verifyRecords(Map.of(KEY, createValue(2, "9"), otherKey, createValue(1, "10")));
  }

  @Test
  void declineWhoseValidationGetsNoQuorumIsUnavailable() {
    startShardedCluster(createSettings());
    dropMessages(VALIDATION.and(matchRecipients(otherOwners)));

    assertRefused(startTransaction(addClient(), createDecline()), RefusalReason.UNAVAILABLE);

    verifyRecord(1, "10");
  }

  @Test
  void abandonedWriteLockAtMinorityFailsNoValidation() {
    startShardedCluster(createSettings());
    SimulatedClient orphan = addClient();
    SimulatedClient reader = addClient();
    TransactionId id = createRemoteId(orphan);
    advanceNetworkTime(orphan, 60_000);
    dropMessages(
        matchSenders(orphan).and(matchRecipients(keyOwners)).and(matchRecipients(nodeA).negate()));
    dropMessages(ANNOUNCEMENT.or(OUTCOME).and(matchRecipients(nodeA)));
    startCommit(orphan, id, createCheckedPut("0"));
    awaitLocks(KEY, 1, nodeA);
    orphan.crash();
    holdMessages(VALIDATION.and(matchRecipients(nodeA).negate())).setDelayMillis(() -> 20);

    assertRefused(startTransaction(reader, createDecline()), RefusalReason.ABORTED);

    assertThat(sums).containsExactly(20L);
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 60_000})
  void nextCommitOfClientFollowsOnlyTimestampThatIsSecondsAhead(long leadMillis) {
    startShardedCluster(createSettings());
    SimulatedClient early = addClient();
    SimulatedClient writer = addClient();
    TransactionId id = early.createTransactionId();
    advanceNetworkTime(early, leadMillis);
    assertCommitted(startCommit(early, id, createBlindPut("9")));

    assertCommitted(startCommit(writer, createBlindPut("8")));
    assertCommitted(startCommit(writer, createCredit()));

    verifyRecords(Map.of(KEY, createValue(3, "8"), otherKey, createValue(2, "11")));
    assertThat(
            getStoredRecord(otherOwners.get(0), otherKey).getTimestamp()
                > getStoredRecord(nodeA, KEY).getTimestamp())
        .isEqualTo(leadMillis == 10_000);
  }

  private void endExecution(TransactionContext transaction, Ending ending) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    switch (ending) {
      case DECLINE -> transaction.cancel();
      case GUARD -> transaction.commit(request.add(otherKey, 1, 0, 11).build());
      case VERSION_MISMATCH -> transaction.commit(request.expect(otherKey, 1).build());
      case FORBIDDEN_WRITE -> transaction.commit(request.put("secret", "1").build());
      case FORBIDDEN_READ -> transaction.read(List.of("secret"), records -> {}, () -> {});
      case VOTED_GUARD -> transaction.commit(request.add("empty", -1, 0, Long.MAX_VALUE).build());
      case COMMIT -> transaction.commit(createBlindPut("0"));
    }
  }

  /** Returns a function that reads in two steps, and ends with {@code onWrongSum} or commits. */
  private TransactionBody createAudit(Consumer<TransactionContext> onWrongSum) {
    return transaction ->
        transaction.read(List.of(KEY), first -> checkSum(transaction, onWrongSum), () -> {});
  }

  private void checkSum(TransactionContext transaction, Consumer<TransactionContext> onWrongSum) {
    readSum(
        transaction,
        sum -> {
          if (sum == 20) {
            transaction.commit(TransactionRequest.newBuilder().build());
          } else {
            onWrongSum.accept(transaction);
          }
        });
  }

  private TransactionBody createDecline() {
    return transaction -> readSum(transaction, sum -> transaction.cancel());
  }

  private void readSum(TransactionContext transaction, Consumer<Long> next) {
    transaction.read(
        List.of(KEY, otherKey),
        records -> {
          sums.add(TransferLoad.sumBalances(records));
          next.accept(TransferLoad.sumBalances(records));
        },
        () -> {});
  }

  private SimulatedClient addMember(String firstPermission, String secondPermission) {
    return cluster.addClient(
        Principal.createMember(
            "ada", List.of(Permission.parse(firstPermission), Permission.parse(secondPermission))));
  }

  /** A commit that passes the read lock of this call is then above every unrelated later one. */
  private Call startAheadOfTime(SimulatedClient reader, TransactionBody body) {
    String remoteKey =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "stock/remote-" + index)
            .filter(key -> cluster.getOwners(key).equals(decisionOwners))
            .findFirst()
            .orElseThrow();
    reader.readSnapshot(List.of(remoteKey));
    TransactionId id = reader.createTransactionIdForKeys(List.of(remoteKey));
    advanceNetworkTime(reader, 10_000);
    return startTransaction(reader, id, body);
  }

  private void commitDebitAndCredit() {
    assertCommitted(startCommit(createBlindPut("9")));
    assertCommitted(startCommit(createCredit()));
  }

  private TransactionRequest createCredit() {
    return TransactionRequest.newBuilder().put(otherKey, "11").build();
  }

  private MessageRule holdSecondRead(SimulatedClient reader) {
    return holdMessages(LOCK_REQUEST.and(matchSenders(reader)).and(matchKey(otherKey)));
  }

  /** Runs {@code commits} while the client's clocks stand still, and then releases {@code held}. */
  private void runWhileSuspended(Call call, MessageRule held, Runnable commits) {
    hideAbandonment(call);
    awaitMatches(held, 1);
    long startMillis = cluster.getQueue().getMillis();
    call.client().startSleep();
    cluster.runFor(SHORT_WAIT);
    commits.run();
    cluster.runFor(SHORT_WAIT);
    held.release();
    call.client().setClockOffset(Duration.ofMillis(startMillis - cluster.getQueue().getMillis()));
    call.client().resume();
    cluster.runFor(SHORT_WAIT);
    removeNetworkFaults();
  }

  /** Lets the decision owners abandon the attempt of {@code call}, and keeps that from it. */
  private void hideAbandonment(Call call) {
    dropMessages(
        PROGRESS
            .and(matchSenders(call.client()))
            .or(matchOutcome(call.id()).and(matchRecipients(call.client())))
            .or(matchMessage(Message::hasWaitNotice)));
  }

  private static Predicate<Envelope> matchOutcome(TransactionId id) {
    ByteString bytes = ByteString.copyFrom(id.toByteArray());
    return matchMessage(
        message ->
            message.getRegisterReply().getTransactionId().equals(bytes)
                || message.getOutcomeReply().getTransactionId().equals(bytes)
                || message.getOutcomeAnnouncement().getTransactionId().equals(bytes));
  }
}
