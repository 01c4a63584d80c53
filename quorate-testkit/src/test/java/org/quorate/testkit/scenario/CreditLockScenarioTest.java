package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.StagedMessages.BREAK_REQUEST;
import static org.quorate.testkit.scenario.StagedMessages.STAGED_ACCEPT;

import com.google.common.collect.Iterables;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A credit takes its shared lock in round 1. {@link #KEY} is the account, and holds 10. */
final class CreditLockScenarioTest extends MemberScenario {
  /** The execution of the latest {@link #startHolder}, once it has its locks. */
  private @Nullable TransactionContext holder;

  @BeforeEach
  void startPeers() {
    startLendingCluster(3);
  }

  @Test
  void creditsAreStagedWhileAnotherOneHoldsItsLock() {
    Call first = startHolder();
    List<SimulatedClient> clients = addClients(2 * BUSY_LOCK_COUNT);
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(startBooking(client, "slot/" + calls.size(), 5, createCredit(5)));
    }

    calls.forEach(Scenario::assertCommitted);
    commitHolder(first, createCredit(5));

    assertCommitted(first);
    for (SimulatedClient client : clients) {
      assertThat(NodeState.getCount(client, "attempts")).isOne();
      assertThat(NodeState.getCount(client, "attempts_staged")).isOne();
    }
    verifyRecord(calls.size() + 2, Integer.toString(15 + 5 * calls.size()));
  }

  @Test
  void delegateStagesCreditOfMember() {
    Call call =
        startTransaction(
            addMember("ada"),
            transaction -> {
              transaction.declareWrites(List.of(DEPOSIT));
              transaction.declareCredit(OTHER_DEPOSIT, 20);
              createReadAndCommit(CALENDAR, createPayment(20, 20).put(CALENDAR, "ada").build())
                  .execute(transaction);
            });

    assertCommitted(call);
    assertThat(cluster.sumCounters())
        .containsEntry("attempts_with_credit", 1L)
        .doesNotContainKey("attempts_released");
    verifyChanges(Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90"));
  }

  @Test
  void ownerThatMissesRoundTwoAppliesOnlyTheCommittedAmount() {
    dropMessages(CHANGE.and(matchRecipients(nodeA)));

    assertCommitted(startBooking(addClient(), CALENDAR, 5, createCredit(7)));

    verifyRecord(2, "17");
  }

  /** Without C, a fold needs the answer of A. */
  @Test
  void ownerThatMissesRoundTwoFoldsCredit() {
    dropMessages(CHANGE.and(matchRecipients(nodeA)));
    assertCommitted(startBooking(addClient(), CALENDAR, 5, createCredit(5)));

    nodeC.crash();
    runSeconds(3);

    assertThat(NodeState.countStoredLocks(nodeB, KEY)).isZero();
    verifyRecord(2, "15");
  }

  @Test
  void functionReadsAccountAfterItsCreditLock() {
    Call call = startHolder();
    List<VersionedValue> values = new ArrayList<>();

    TransactionContext transaction = requireNonNull(holder);
    call.client()
        .execute(
            () ->
                transaction.read(
                    List.of(KEY),
                    records -> {
                      values.add(records.get(KEY));
                      transaction.commit(createCredit(5));
                    },
                    () -> {}));

    assertCommitted(call);
    assertThat(values).containsExactly(createValue(1, "10"));
    verifyRecord(2, "15");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "9223372036854775806"})
  void refusesCreditThatCannotApply(String value) {
    writeRecords(Map.of(KEY, value));

    assertRefused(startBooking(addClient(), CALENDAR, 5, createCredit(5)), RefusalReason.GUARD);

    verifyRecord(2, value);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creditWaitsForLockThatMayMakeItFail(boolean isOverflow) {
    SimulatedClient client = addClient();
    MessageRule proposals = holdMessages(Messages.REGISTER_REQUEST);
    Call rival =
        startCommit(isOverflow ? createCredit(Long.MAX_VALUE - 10) : createBlindPut("text"));
    awaitMatches(proposals, 3);
    proposals.remove();

    Call credit = startBooking(client, CALENDAR, 5, createCredit(5));
    cluster.runFor(Duration.ofMillis(100));
    proposals.release();

    assertCommitted(rival);
    assertRefused(credit, RefusalReason.GUARD);
    verifyRecord(2, isOverflow ? Long.toString(Long.MAX_VALUE) : "text");
  }

  /** The append is older, and offers a timestamp below that of the credit lock. */
  @Test
  void lateAppendDoesNotPassCreditLock() {
    SimulatedClient appender = addClient();
    MessageRule votes = holdMessages(CHANGE.and(matchSenders(appender)));
    Call append = startCommit(appender, TransactionRequest.newBuilder().append(KEY, "x").build());
    awaitMatches(votes, 3);
    Call credit = startHolder();

    votes.release();
    votes.remove();
    cluster.runFor(Duration.ofMillis(200));
    commitHolder(credit, createCredit(5));

    assertCommitted(credit);
    assertCommitted(append);
    verifyRecord(3, "15x");
  }

  @Test
  void recoveryBringsCreditOfOneOwnerToQuorum() {
    dropMessages(CHANGE.and(matchRecipients(nodeB, nodeC)));
    dropMessages(BREAK_REQUEST.and(matchRecipients(nodeC)));
    Call call = startOrphan();
    awaitMessage(StagedMessages.COMMIT_OUTCOME);

    nodeA.crash();
    removeNetworkFaults();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "15");
  }

  @Test
  void recoveryAbandonsCreditThatOnlyLacksRoundTwo() {
    List<Envelope> writes = watchMessages(CHANGE);
    MessageRule changes = dropMessages(CHANGE);
    Call call = startOrphan();
    changes.remove();

    // The requests arrive without the credit, as if that were in another shard.
    LockRequest request = writes.get(0).message().getLockRequest();
    LockRequest.Builder others =
        request.toBuilder()
            .clearEntries()
            .addAllEntries(
                Iterables.filter(request.getEntriesList(), entry -> !entry.getChange().hasAdd()));
    PeerContext injector = addClient().getSession().getContext();
    for (SimulatedNode node : cluster.getNodes()) {
      injector.send(node.getHost().getPeer(), Message.newBuilder().setLockRequest(others));
    }

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.sumCounters()).containsEntry("staged_writes_broken", 1L);
    verifyRecord(1, "10");
  }

  @Test
  void breaksAllCreditLocksAndTheirSuccessorWhileDecisionShardIsSilent() {
    SimulatedClient client = addClient();
    dropMessages(Messages.PROBE.or(Messages.RECOVERY).or(Messages.UNASKED_PROMISE));
    dropMessages(Messages.OUTCOME);
    // The ballots of A start in three groups, by its rank for each lock.
    dropMessages(BREAK_REQUEST.and(matchSenders(nodeB, nodeC)));
    int creditCount = 3 * LockBreaks.MAX_UNSETTLED_COUNT;
    for (int index = 0; index < creditCount; index++) {
      List<String> keys = List.of("slot/" + index);
      startTransaction(
          client,
          transaction -> {
            transaction.declareCredit(KEY, 5);
            transaction.read(keys, records -> {}, () -> {});
          });
      cluster.runFor(Duration.ofMillis(30));
    }
    cluster.runFor(Duration.ofMillis(500));
    startCommit(client, createBlindPut("7"));
    awaitLocks(KEY, creditCount + 1, nodeA, nodeB, nodeC);
    client.crash();

    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);

    assertThat(cluster.sumCounters().get("locks_broken")).isGreaterThan(creditCount);
    verifyRecord(1, "10");
  }

  @Test
  void commitsOnlyOneOfTwoCreditsAtLastWritableVersion() {
    Write put =
        new Write.Put("10".getBytes(StandardCharsets.UTF_8), Limits.MAX_IMPORTED_VERSION - 1);
    assertCommitted(startCommit(TransactionRequest.newBuilder().write(KEY, put).build()));
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);
    List<SimulatedClient> clients = addClients(2);

    List<Call> calls =
        List.of(
            startBooking(clients.get(0), CALENDAR, 5, createCredit(5)),
            startBooking(clients.get(1), BAN, 5, createCredit(5)));

    assertCommitsAndRefusals(calls, 1, RefusalReason.GUARD);
    verifyRecord(Limits.MAX_IMPORTED_VERSION, "15");
  }

  @Test
  void lastWritableVersionHasRoomForOneClaim() {
    Vote.Base base =
        Vote.Base.newBuilder().setVersion(Limits.MAX_IMPORTED_VERSION - 1).setNumber(10).build();
    Claim claim = Escrow.createClaim(Credits.createChange(5)).build();

    assertThat(Escrow.permitsClaims(base, List.of(claim))).isTrue();
    assertThat(Escrow.permitsClaims(base, List.of(claim, claim))).isFalse();
  }

  private static TransactionRequest createCredit(long amount) {
    return TransactionRequest.newBuilder().add(KEY, amount).build();
  }

  private static Call startBooking(
      SimulatedClient client, String readKey, long declaredAmount, TransactionRequest request) {
    return startTransaction(
        client,
        transaction -> {
          transaction.declareCredit(KEY, declaredAmount);
          createReadAndCommit(readKey, request).execute(transaction);
        });
  }

  /** Starts a function that has a credit lock for 5, and waits for {@link #commitHolder}. */
  private Call startHolder() {
    Call call =
        startTransaction(
            addClient(),
            transaction -> {
              transaction.declareCredit(KEY, 5);
              transaction.read(List.of(CALENDAR), records -> holder = transaction, () -> {});
            });
    waitUntil(() -> holder != null);
    return call;
  }

  private void commitHolder(Call call, TransactionRequest request) {
    call.client().execute(() -> requireNonNull(holder).commit(request));
  }

  /** Its coordinator crashes once every decision owner has accepted STAGED. */
  private Call startOrphan() {
    SimulatedClient coordinator = addClient();
    MessageRule accepts = dropMessages(STAGED_ACCEPT.and(matchRecipients(coordinator)));
    Call call = startBooking(coordinator, CALENDAR, 5, createCredit(5));
    awaitMatches(accepts, 3);
    coordinator.crash();
    return call;
  }
}
