package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** A delegate holds the locks of a member's function while that runs. */
final class EarlyDelegationScenarioTest extends MemberScenario {
  private static final Duration SHORT_WAIT = Duration.ofMillis(100);
  private static final TransactionRequest BOOKING =
      createPayment(20, 20).put(CALENDAR, "ada").build();
  private static final Map<String, String> BOOKED =
      Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90");

  /** The executions that have their records. The test ends them. */
  private final List<TransactionContext> executions = new ArrayList<>();

  private SimulatedClient ada;
  private SimulatedNode delegate;

  @BeforeEach
  void startMember() {
    startLendingCluster(3);
    ada = addMember("ada");
  }

  @Test
  void bookingNeedsNoVote() {
    List<Envelope> changes = watchMessages(Messages.CHANGE);
    Call call = startFunction(CALENDAR);

    commitExecution(0, BOOKING);

    assertCommitted(call);
    assertThat(changes)
        .flatMap(sent -> sent.message().getLockRequest().getEntriesList())
        .extracting(LockRequest.Entry::getMode)
        .containsOnly(LockRequest.Mode.UPGRADE);
    verifyChanges(BOOKED);
  }

  @Test
  void locksLastWhileFunctionRunsAndEndAfterSilence() {
    Call call = startFunction(CALENDAR);
    cluster.runFor(Duration.ofMillis(600));
    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isOne();

    ada.crash();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isZero();
    runSeconds(25);
    assertThat(NodeState.getStoredRecord(nodeA, getReceiptKey(call.id())).getVersion()).isOne();
    verifyChanges(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silenceDuringRoundOneCounts(boolean hasCrashed) {
    MessageRule votes = holdMessages(sent -> sent.message().hasVotes());
    startTransaction(ada, createFunction(CALENDAR));
    awaitMatches(votes, 1);
    if (hasCrashed) {
      ada.crash();
    }
    cluster.runFor(Duration.ofMillis(600));

    votes.release();
    cluster.runFor(SHORT_WAIT);

    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isEqualTo(hasCrashed ? 0 : 1);
  }

  /** A large value stays out of the proposal, whose only writes are then the two receipts. */
  @Test
  void commitOfLargeValueSettlesAfterResumption() {
    String value = "x".repeat(14_000);
    TransactionRequest request = TransactionRequest.newBuilder().put(CALENDAR, value).build();
    MessageRule accepts = dropMessages(Messages.REGISTER_REPLY);
    Call call = startTransaction(ada, createReadAndCommit(CALENDAR, request));
    awaitMatches(accepts, 1);
    cluster.runFor(SHORT_WAIT);
    ada.crash();
    cluster.getNodes().forEach(SimulatedNode::restart);
    removeNetworkFaults();

    verifyChanges(Map.of(CALENDAR, value));
    assertThat(NodeState.getStoredRecord(nodeA, getReceiptKey(call.id())).getVersion()).isOne();
  }

  @Test
  void declineReleasesLocksAtOnce() {
    Call call = startFunction(CALENDAR);

    ada.execute(executions.get(0)::cancel);
    assertRefused(call, RefusalReason.ABORTED);
    cluster.runFor(SHORT_WAIT);

    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isZero();
    verifyChanges(Map.of());
  }

  @Test
  void requestAfterSilenceCommitsWithoutRerun() {
    dropMessages(matchStep(Kind.KEEPALIVE));
    Call call = startFunction(CALENDAR);
    runSeconds(1);

    commitExecution(0, BOOKING);

    assertCommitted(call);
    verifyChanges(BOOKED);
  }

  /** The duplicate arrives while the delegate holds the locks of the rerun. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleRequestRerunsFunctionAndItsDuplicateIsIgnored(boolean isSilent) {
    dropMessages(matchStep(Kind.KEEPALIVE).and(sent -> isSilent));
    List<Envelope> requests = watchMessages(matchStep(Kind.COMMIT));
    Call call = startFunction(CALENDAR);
    writeRecords(Map.of(CALENDAR, "bob"));
    commitExecution(0, BOOKING);
    waitUntil(() -> executions.size() == 2);

    resendMessage(requests.get(0));
    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isOne();
    ada.execute(executions.get(1)::cancel);

    assertRefused(call, RefusalReason.ABORTED);
    verifyChanges(Map.of(CALENDAR, "bob"));
  }

  /**
   * The request has a locked read, and an unlocked one with the right version but another value.
   */
  @Test
  void requestWithWrongValueOfUnlockedReadDoesNotCommit() {
    List<Envelope> requests = watchMessages(matchStep(Kind.COMMIT));
    dropMessages(
        matchStep(Kind.COMMIT)
            .and(sent -> sent.message().getDelegationRequest().hasStartDeadlineMillis()));
    List<Envelope> refusals =
        watchMessages(sent -> sent.message().getDelegationReply().getKey().equals(BAN));
    startFunction(CALENDAR);
    commitExecution(0, BOOKING);
    waitUntil(() -> !requests.isEmpty());

    sendStep(
        requests.get(0).message().getDelegationRequest().toBuilder()
            .addEntries(
                DelegationRequest.Entry.newBuilder()
                    .setKey(BAN)
                    .setExpectedVersion(1)
                    .setExpectedValueHash(1)));
    ada.crash();
    runSeconds(25);

    assertThat(refusals)
        .isNotEmpty()
        .noneMatch(sent -> sent.message().getDelegationReply().getHasValidatedReads());
    verifyChanges(Map.of());
  }

  @Test
  void duplicateOfRefusedRequestDoesNotCommit() {
    List<Envelope> requests = watchMessages(matchStep(Kind.COMMIT));
    assertRefused(startCommit(ada, createPayment(60, 60).build()), RefusalReason.FORBIDDEN);
    cluster.writeRecords(Map.of(DEPOSIT, "100"));

    resendMessage(requests.get(0));

    verifyChanges(Map.of(DEPOSIT, "100"));
  }

  @Test
  void sessionThatDuplicateReopensRunsNoEarlierRequest() {
    List<Envelope> reads = watchMessages(matchStep(Kind.READ));
    List<Envelope> requests = watchMessages(matchStep(Kind.COMMIT));
    Call call = startFunction(CALENDAR);
    commitExecution(0, createPayment(60, 60).build());
    assertRefused(call, RefusalReason.FORBIDDEN);
    cluster.writeRecords(Map.of(DEPOSIT, "100"));
    restartThroughHandoff(delegate);

    // The start deadlines are on the former process's clock.
    sendStep(reads.get(0).message().getDelegationRequest().toBuilder().clearNonce());
    sendStep(requests.get(0).message().getDelegationRequest().toBuilder());

    verifyChanges(Map.of(DEPOSIT, "100"));
  }

  @Test
  void pausedDelegateDoesNotRepeatCommitOfItsReplacement() {
    Call call = startFunction(CALENDAR);
    delegate.pause();

    commitExecution(0, BOOKING);

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Committed(call.id()));
    delegate.resume();
    runSeconds(5);
    verifyChanges(BOOKED);
  }

  /**
   * The first delegate leaves the request unanswered. The second one refuses it, and a rival's lock
   * that never commits fails a validation of that refusal.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedValidationDoesNotRerunFunctionWhoseRequestIsUnanswered(boolean isAtMember) {
    ada = cluster.addClient(createMember("ada", "read:ban/*", "read,debit,credit:deposit/*"));
    // A delegate locks the keys of the updates, and validates them before it refuses the request.
    Call call = isAtMember ? startFunction(BAN, DEPOSIT) : startFunction(DEPOSIT, OTHER_DEPOSIT);
    List<Envelope> steps = watchMessages(matchStep(isAtMember ? Kind.DECLINE : Kind.COMMIT));
    MessageRule validations =
        holdMessages(
            sent -> !steps.isEmpty() && sent.message().getReadRequest().getLatestTimestampsOnly());
    dropMessages(Messages.matchSenders(ada).and(Messages.matchRecipients(delegate)));
    commitExecution(0, createPayment(60, 60).build());
    awaitMatches(validations, 1);

    SimulatedClient rival = addClient();
    MessageRule proposals = dropMessages(Messages.matchSenders(rival).and(Messages.BALLOT_ZERO));
    startCommit(rival, TransactionRequest.newBuilder().put(DEPOSIT, "0").build());
    awaitMatches(proposals, 1);
    cluster.runFor(SHORT_WAIT);
    rival.crash();
    validations.release();

    assertRefused(call, isAtMember ? RefusalReason.CONFLICT : RefusalReason.FORBIDDEN);
    assertThat(executions).hasSize(1);
    verifyChanges(Map.of());
  }

  /** The function gets its own snapshot, so its request joins an attempt that no owner knows. */
  @ParameterizedTest
  @ValueSource(ints = {30, 600})
  void suspendedDelegateDoesNotCommitTwoMinutesLater(int timeoutSeconds) {
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(60)));
    ada = addMember("ada");
    ada.readSnapshot(List.of(CALENDAR));
    ada.setTimeout(Duration.ofSeconds(timeoutSeconds));
    dropMessages(Messages.matchMessage(Message::hasDelegationNotice));
    MessageRule locks = dropMessages(Messages.matchMessage(Message::hasLockRequest));
    startFunction(CALENDAR);
    commitExecution(0, BOOKING);
    cluster.runFor(SHORT_WAIT);
    ada.crash();
    delegate.startSleep();
    runSeconds(120);

    delegate.resume();
    // A route request makes the delegate sample the clocks of its peers.
    cluster.setBootstrapNodes(List.of(delegate));
    cluster.addClient().startSnapshot(List.of(BAN));
    runSeconds(2);
    locks.remove();
    runSeconds(30);

    verifyChanges(Map.of());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void declineOfChangedRecordsRerunsFunction(boolean isSilent, boolean replacesDelegate) {
    dropMessages(matchStep(Kind.KEEPALIVE).and(sent -> isSilent));
    Call call = startFunction(CALENDAR, BAN);
    writeRecords(Map.of(BAN, "yes"));
    if (replacesDelegate) {
      delegate.pause();
    }

    ada.execute(executions.get(0)::cancel);
    waitUntil(() -> executions.size() == 2);
    ada.execute(executions.get(1)::cancel);

    assertRefused(call, RefusalReason.ABORTED);
    assertThat(NodeState.getCount(ada, "delegated_validations_failed")).isOne();
    if (!isSilent) {
      assertThat(NodeState.getCount(ada, "delegated_validations_passed")).isOne();
    }
  }

  @Test
  void functionUnderCommittedIdGetsNoRecords() {
    TransactionId id = ada.createPortableTransactionId();
    assertCommitted(startCommit(ada, id, BOOKING));

    Call call = startTransaction(addMember("ada"), id, createFunction(CALENDAR));

    assertThat(call.awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    assertThat(executions).isEmpty();
    verifyChanges(BOOKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bookingOfDelegateThatCrashesInRoundTwoAppliesOnce(boolean dropsWrites) {
    Call call = startFunction(CALENDAR);
    MessageRule rule =
        dropMessages(
            dropsWrites ? Messages.CHANGE : Messages.ANNOUNCEMENT.or(Messages.REGISTER_REPLY));
    commitExecution(0, BOOKING);
    cluster.runFor(SHORT_WAIT);

    delegate.crash();
    rule.remove();

    assertCommitted(call);
    verifyChanges(BOOKED);
  }

  /** Recovery has to deliver the member's receipt with the other writes. */
  @Test
  void commitOfCrashedDelegateIsRecoveredWithMembersReceipt() {
    CarriedProposal.replaceNextProposal(cluster);
    Call call = startFunction(CALENDAR);
    MessageRule changes = dropMessages(Messages.CHANGE);
    commitExecution(0, BOOKING);
    cluster.runFor(SHORT_WAIT);

    delegate.crash();
    changes.remove();

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Committed(call.id()));
    assertThat(cluster.sumCounters()).containsKey("writes_pushed");
    verifyChanges(BOOKED);
  }

  @Test
  void delegateAbandonsAttemptWithSilentWriteAndCommitsOnce() {
    Call call = startFunction(CALENDAR);
    MessageRule changes = dropMessages(Messages.CHANGE);
    commitExecution(0, BOOKING);

    waitUntil(() -> cluster.sumCounters().containsKey("recoveries_requested"));
    changes.remove();

    assertCommitted(call);
    verifyChanges(BOOKED);
  }

  @Test
  void functionWithMostRecordsCommitsWithoutRecovery() {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    String[] keys = createKeys("calendar/", Limits.MAX_RECORD_COUNT);
    List.of(keys).forEach(key -> request.put(key, "ada"));
    Call call = startFunction(keys);

    commitExecution(0, request.build());

    assertCommitted(call);
    assertThat(cluster.sumCounters()).doesNotContainKey("recoveries");
  }

  @ParameterizedTest
  @ValueSource(strings = {"calendar/", "ban/"})
  void memberReadsRecordsThatAreTooLargeForDelegate(String prefix) {
    String[] keys = createKeys(prefix, 9);
    List.of(keys).forEach(key -> writeRecords(Map.of(key, "x".repeat(Limits.MAX_VALUE_BYTES))));
    Call call = startFunction(keys);

    commitExecution(0, BOOKING);

    assertCommitted(call);
    assertThat(cluster.sumCounters()).containsEntry("delegated_reads_too_large", 1L);
  }

  @Test
  void membersThatBookOneRecordEachSecondAllCommit() {
    cluster
        .getNetwork()
        .setLinkModel(
            LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300)).withLoss(0.02));
    List<Call> calls = new ArrayList<>();

    for (int index = 0; index < 40; index++) {
      TransactionRequest request =
          TransactionRequest.newBuilder()
              .put(CALENDAR, "booked")
              .append("history/m" + index, "x")
              .build();
      calls.add(startTransaction(addMember("m" + index), createReadAndCommit(CALENDAR, request)));
      runSeconds(1);
    }

    calls.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(41, "booked"));
  }

  private static String[] createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toArray(String[]::new);
  }

  private TransactionBody createFunction(String... keys) {
    return transaction -> {
      transaction.declareWrites(List.of(DEPOSIT, OTHER_DEPOSIT));
      transaction.read(List.of(keys), records -> executions.add(transaction), () -> {});
    };
  }

  /** Runs until the first execution has the records of {@code keys}. */
  private Call startFunction(String... keys) {
    Call call = startTransaction(ada, createFunction(keys));
    delegate = findNode(awaitMessage(matchStep(Kind.READ)).recipient());
    waitUntil(() -> executions.size() == 1);
    return call;
  }

  private void commitExecution(int index, TransactionRequest request) {
    ada.execute(() -> executions.get(index).commit(request));
  }

  private void resendMessage(Envelope sent) {
    delegate = findNode(sent.recipient());
    sendStep(sent.message().getDelegationRequest().toBuilder());
  }

  private void sendStep(DelegationRequest.Builder step) {
    Message.Builder message =
        Message.newBuilder().setDelegationRequest(step.clearStartDeadlineMillis());
    ada.execute(() -> ada.getSession().getContext().send(delegate.getHost().getPeer(), message));
    cluster.runFor(SHORT_WAIT);
  }

  private static Predicate<Envelope> matchStep(Kind kind) {
    return sent -> sent.message().getDelegationRequest().getKind() == kind;
  }
}
