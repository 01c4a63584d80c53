package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.simulation.network.MessageFilters.matchTransaction;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Nodes that measure a long inbound queue while four clients start a transaction every 20 ms. */
class OverloadScenarioTest extends Scenario {
  private static final Duration LONG_DELAY = Duration.ofMillis(500);
  private static final int CALL_INTERVAL_MILLIS = 20;
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append("ledger", "booked").build();

  private final List<SimulatedClient> loadClients = new ArrayList<>();
  private int keyCount;
  private int keysPerCall = 1;

  @Test
  void commitUsesNoBackupsUnderOverload() {
    startCluster(7);
    SimulatedClient client = addClient();
    client.setStepListener(
        step ->
            client
                .getSession()
                .getRequester()
                .getPolicy()
                .recordLimit(AdmissionLimit.getDefaultInstance()));
    List<Envelope> requests = watchMessages(Messages.LOCK_REQUEST);

    assertCommitted(startTransaction(client, createReadAndCommit(KEY, createBlindPut("9"))));

    assertThat(requests)
        .extracting(request -> request.message().getLockRequest().getBackupsCount())
        .containsOnly(0);
  }

  @Test
  void refusesNewCallsWithoutLocksAndRecovers() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    startSustainedOverload();
    runLoadUntilOverloadIsSustained();
    List<Envelope> votes = watchMessages(VOTES.and(matchRecipients(client)));
    Call withRead = startCommit(client, createBlindPut("8"));
    Call withoutRead = startCommit(client, createCheckedPut("8"));
    var snapshot = client.startSnapshot(List.of(KEY));
    runLoad(200);
    assertThat(withRead.result().isDone()).as("refused before the backoff has passed").isFalse();
    runLoad(400);

    assertThat(List.of(withRead.result(), withoutRead.result(), snapshot))
        .allMatch(result -> result.isDone());
    assertOverloaded(withRead);
    assertOverloaded(withoutRead);
    assertThat(snapshot.awaitResult()).isEmpty();
    assertThat(getCount(client, "attempts")).isEqualTo(2);
    assertThat(votes).isEmpty();
    assertThat(cluster.getNodes()).allMatch(node -> NodeState.countStoredLocks(node, KEY) == 0);

    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    runSeconds(1);
    assertCommitted(startCommit(client, createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void commitsAbortedReceiptBeforeRefusingSharedId() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    TransactionId id = addClient().createPortableTransactionId();
    startSustainedOverload();

    Call call = startCommit(client, id, createBlindPut("9"));
    runLoad(2_000);

    assertOverloaded(call);
    assertThat(client.startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    runSeconds(1);
    verifyRecord(1, "10");
  }

  @Test
  void completesAdmittedAndExemptCalls() {
    startLoadedCluster();
    SimulatedClient bulkClient = addClient();
    bulkClient.execute(() -> bulkClient.getSession().getCoordinator().exemptFromShedding());
    SimulatedClient client = addClient();
    MessageRule locks = holdMessages(CHANGE.or(BALLOT_ZERO).and(matchSenders(client)));
    Call admitted = startCommit(client, createBlindPut("9"));
    awaitMatches(locks, 1);
    startSustainedOverload();

    locks.release();
    Call exempt = startCommit(bulkClient, TransactionRequest.newBuilder().put("bulk", "1").build());
    List<Call> others = runLoad(2_000);

    assertThat(List.of(admitted, exempt)).allMatch(call -> call.result().isDone());
    assertCommitted(admitted);
    assertCommitted(exempt);
    assertThat(countCommits(others)).isZero();
  }

  @Test
  void admitsPartOfTheCallsAtModerateDelay() {
    keysPerCall = 4;
    startLoadedCluster();
    setQueueDelay(cluster.getNodes(), Duration.ofMillis(250));
    runLoad(10_000);
    List<Envelope> proposals = watchMessages(BALLOT_ZERO.and(FROM_NODE.negate()));

    List<Call> calls = runLoad(2_000);
    runLoad(10_000);

    long commitCount = countCommits(calls);
    assertThat(commitCount).isBetween(1L, calls.size() / 2L);
    assertThat(calls)
        .filteredOn(call -> !(call.awaitResult() instanceof TransactionResult.Committed))
        .allSatisfy(OverloadScenarioTest::assertOverloaded)
        .allSatisfy(call -> assertThat(proposals).noneMatch(matchTransaction(call.id())));
  }

  @Test
  void refusesNothingAfterBriefBacklog() {
    startLoadedCluster();

    setQueueDelay(cluster.getNodes(), LONG_DELAY);
    List<Call> calls = runLoad(1_000);
    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    calls.addAll(runLoad(8_000));

    assertThat(getCount(nodeA, "requests_shed")).isPositive();
    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }

  @Test
  void refusesNothingIfOnlyMinorityIsBehind() {
    startLoadedCluster();

    setQueueDelay(List.of(nodeA), LONG_DELAY);
    List<Call> calls = runLoad(6_000);

    assertThat(getCount(nodeA, "requests_shed")).isPositive();
    assertThat(countCommits(calls)).isEqualTo(calls.size());
  }

  @Test
  void refusesNoCallThatOnlySaturatedOwnerAnswersAtFirst() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY));
    setQueueDelay(List.of(nodeA), LONG_DELAY);
    runLoad(6_000);
    MessageRule votes = dropMessages(VOTES.and(matchRecipients(client)));

    Call call = startCommit(client, createBlindPut("9"));
    runLoad(600);
    votes.remove();

    assertCommitted(call);
  }

  @Test
  void newClientSendsNoQueryIfOnlyMinorityIsBehind() {
    startLoadedCluster();
    setQueueDelay(List.of(nodeA), LONG_DELAY);
    runLoad(6_000);
    List<Envelope> queries = watchMessages(sent -> sent.message().hasAdmissionRequest());

    for (SimulatedClient client : addClients(5)) {
      assertCommitted(startCommit(client, createBlindPut("9")));
      assertCommitted(startCommit(client, createBlindPut("8")));
    }

    assertThat(queries).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesShedIdThatOneOwnerHasLockedAfterItsClientVanishes(boolean isGrantLate) {
    startLoadedCluster();
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY));
    setQueueDelay(List.of(nodeA, nodeB), LONG_DELAY);
    runLoad(5_000);
    if (isGrantLate) {
      holdMessages(VOTES.and(matchRecipients(client)));
    }
    client.setStepListener(
        step -> {
          if (step == CommitStep.SENT_NEXT_STEP) {
            assertThat(NodeState.countStoredLocks(nodeC, KEY)).isOne();
            client.crashAfterTask();
          }
        });

    Call call = startCommit(client, createBlindPut("8"));
    runLoad((int) SETTLE_BOUND.toMillis());

    assertThat(addClient().startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
    assertThat(NodeState.countStoredLocks(nodeC, KEY)).isZero();
  }

  @Test
  void commitsNoReceiptForCallsThatEveryOwnerHasShed() {
    startLoadedCluster();
    startSustainedOverload();
    runLoad(20_000);
    List<Envelope> requests = watchMessages(LOCK_REQUEST);

    List<Call> calls = runLoad(20_000);

    assertThat(calls.subList(0, calls.size() - 50))
        .allSatisfy(OverloadScenarioTest::assertOverloaded);
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedMemberOpensNoIdAndThenContactsNoDelegate(boolean hasRead) {
    startLoadedCluster();
    SimulatedClient member = addMember();
    TransactionBody body =
        hasRead ? createReadAndCommit(KEY, APPEND) : transaction -> transaction.commit(APPEND);
    startSustainedOverload();
    runLoadUntilOverloadIsSustained();
    List<Envelope> notices = watchMessages(sent -> sent.message().hasDelegationNotice());

    Call first = startTransaction(member, body);
    runLoad(600);
    List<Envelope> delegations = watchMessages(sent -> sent.message().hasDelegationRequest());
    Call second = startTransaction(member, body);
    runLoad(600);

    assertThat(List.of(first, second))
        .allMatch(call -> call.result().isDone())
        .allSatisfy(OverloadScenarioTest::assertOverloaded);
    assertThat(notices).isEmpty();
    assertThat(delegations).isEmpty();
  }

  @Test
  void delegateReturnsRejectionAndMemberSubmitsAgain() {
    startLoadedCluster();
    SimulatedClient member = addMember();
    MessageRule submissions =
        holdMessages(sent -> sent.message().getDelegationRequest().getEntriesCount() > 0);
    Call call = startCommit(member, APPEND);
    awaitMatches(submissions, 1);
    setQueueDelay(cluster.getNodes(), LONG_DELAY);
    runLoad(500);
    List<Envelope> queries = watchMessages(sent -> sent.message().hasAdmissionRequest());

    submissions.release();
    runLoad(500);
    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    runLoad(5_000);

    assertCommitted(call);
    assertThat(queries).anyMatch(matchSenders(member)).noneMatch(FROM_NODE);
    verifyRecords(Map.of("ledger", createValue(1, "booked")));
  }

  @Test
  void ownersSendNoPageToRejectedRead() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    PageRequest request = new PageRequest("item/elm/~/", 10, null);
    assertThat(client.startPageRead(request).awaitResult()).isPresent();
    startSustainedOverload();
    List<Envelope> pages = watchMessages(sent -> sent.message().hasListReply());

    var rejected = client.startPageRead(request);
    runLoad(600);

    assertThat(rejected.awaitResult()).isEmpty();
    assertThat(pages).isEmpty();
  }

  @Test
  void unansweredQueryStartsLookupAndNoRound() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    startSustainedOverload();
    startCommit(client, createBlindPut("8"));
    runLoad(600);
    dropMessages(matchSenders(client));
    List<Envelope> requests = watchMessages(matchSenders(client));

    Call first = startCommit(client, createBlindPut("9"));
    runSeconds(6);
    assertThat(requests).allMatch(sent -> sent.message().hasAdmissionRequest());
    assertOverloaded(startCommit(client, createBlindPut("9")));
    assertOverloaded(first);

    assertThat(
            requests.stream()
                .map(Envelope::message)
                .filter(Message::hasRouteRequest)
                .map(Message::getRequestId)
                .distinct())
        .hasSize(1);
    assertThat(requests)
        .allMatch(sent -> sent.message().hasAdmissionRequest() || sent.message().hasRouteRequest());
  }

  @Test
  void unansweredRoundWaitsForAdmissionOnceAnotherCallIsRejected() {
    startLoadedCluster();
    SimulatedClient client = addClient();
    startSustainedOverload();
    TransactionId id = client.createTransactionId();
    MessageRule requests = dropMessages(LOCK_REQUEST.and(matchTransaction(id)));

    Call unanswered = startCommit(client, id, createBlindPut("8"));
    startCommit(client, createBlindPut("9"));
    runLoad(2_000);

    assertThat(requests.getMatchCount()).isPositive();
    assertThat(unanswered.result().isDone()).isTrue();
    assertOverloaded(unanswered);
  }

  @Test
  void clientFindsMovedOwnersIfOverloadRejectedNoneOfItsCalls() {
    SimulatedClient client = startOverloadWithSpareNode();

    endOverloadAndMoveOwners();

    assertCommitted(startCommit(client, createBlindPut("9")));
  }

  @Test
  void clientFindsMovedOwnersAfterOverloadRejectedItsCall() {
    SimulatedClient client = startOverloadWithSpareNode();
    startCommit(client, createBlindPut("8"));
    runLoad(600);

    endOverloadAndMoveOwners();

    assertCommitted(startCommit(client, createBlindPut("9")));
  }

  @Test
  void queryRepeatsLookupThatReturnsItsCachedRoute() {
    SimulatedClient client = startOverloadWithSpareNode();
    startCommit(client, createBlindPut("8"));
    runLoad(600);
    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    dropMessages(matchSenders(client).and(sent -> sent.message().hasAdmissionRequest()));
    List<Envelope> lookups =
        watchMessages(matchSenders(client).and(sent -> sent.message().hasRouteRequest()));

    assertOverloaded(startCommit(client, createBlindPut("9")));

    assertThat(lookups.stream().map(sent -> sent.message().getRequestId()).distinct())
        .hasSizeGreaterThan(1);
  }

  /** Returns a client that has cached the route of {@link #KEY}. */
  private SimulatedClient startOverloadWithSpareNode() {
    startCluster(4);
    loadClients.addAll(addClients(4));
    SimulatedClient client = addClient();
    assertCommitted(startCommit(client, createBlindPut("7")));
    runLoad(1_000);
    startSustainedOverload();
    return client;
  }

  private void endOverloadAndMoveOwners() {
    setQueueDelay(cluster.getNodes(), Duration.ZERO);
    for (SimulatedNode owner : cluster.getOwners(KEY)) {
      owner.crash();
      owner.changeAddress();
      owner.start();
      runSeconds(6);
    }
  }

  /** Returns a member that has to delegate {@link #APPEND}. */
  private SimulatedClient addMember() {
    SimulatedClient member =
        cluster.addClient(MemberScenario.createMember("ada", "read:stock/*", "append:ledger"));
    member.createTransactionId();
    return member;
  }

  private void startLoadedCluster() {
    startCluster(3);
    loadClients.addAll(addClients(4));
    runLoad(1_000);
  }

  private void startSustainedOverload() {
    setQueueDelay(cluster.getNodes(), LONG_DELAY);
    runLoad(5_000);
  }

  /** A call waits instead of being refused until the owners report a sustained overload. */
  private void runLoadUntilOverloadIsSustained() {
    List<Envelope> replies =
        watchMessages(
            sent ->
                sent.message().getAdmissionReply().hasLimit()
                    && sent.message().getAdmissionReply().getLimit().getMaxDeferredRank() == 0);
    for (int second = 0; countSenders(replies) < cluster.getNodes().size(); second++) {
      assertThat(second)
          .as("seconds until every owner reports a sustained overload")
          .isLessThan(30);
      runLoad(1_000);
    }
  }

  private static long countSenders(List<Envelope> messages) {
    return messages.stream().map(Envelope::sender).distinct().count();
  }

  private List<Call> runLoad(int durationMillis) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < durationMillis / CALL_INTERVAL_MILLIS; index++) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (int count = 0; count < keysPerCall; count++) {
        request.put("load/" + keyCount++, "1");
      }
      calls.add(startCommit(loadClients.get(index % loadClients.size()), request.build()));
      cluster.runFor(Duration.ofMillis(CALL_INTERVAL_MILLIS));
    }
    return calls;
  }

  private static void setQueueDelay(List<SimulatedNode> nodes, Duration delay) {
    nodes.forEach(node -> node.getHost().setQueueDelay(delay));
  }

  private static void assertOverloaded(Call call) {
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(((TransactionResult.Refused) call.awaitResult()).detail()).contains("overloaded");
  }
}
