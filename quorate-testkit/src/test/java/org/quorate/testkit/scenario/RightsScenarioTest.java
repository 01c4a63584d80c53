package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.Right;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.Write;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** What members can and cannot do with an unmodified client. */
final class RightsScenarioTest extends MemberScenario {
  private static final Map<String, String> PAID = Map.of(DEPOSIT, "30", OTHER_DEPOSIT, "90");
  private static final Predicate<Envelope> DELEGATED_REQUEST =
      envelope -> envelope.message().getDelegationRequest().getEntriesCount() > 0;
  private static final Predicate<Envelope> DELEGATION_STATE =
      envelope ->
          envelope.message().hasDelegationReply()
              && envelope.message().getDelegationReply().getStepNumber() > 0;

  @Test
  void memberWithWriteCoordinatesItself() {
    startLendingCluster(3);
    SimulatedClient member = cluster.addClient(createMember("ada", "read,write:calendar/*"));
    List<Envelope> unexpected =
        watchMessages(
            envelope ->
                envelope.message().hasDelegationRequest() || envelope.message().hasForbidden());

    assertCommitted(
        startTransaction(
            member,
            createReadAndCommit(
                CALENDAR, TransactionRequest.newBuilder().put(CALENDAR, "ada").build())));

    verifyChanges(Map.of(CALENDAR, "ada"));
    assertThat(unexpected).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void memberReadsBanBooksPaysAndAppendsInOneCommit(int nodeCount) {
    startLendingCluster(nodeCount);
    TransactionRequest booking =
        createPayment(20, 20)
            .put(CALENDAR, "ada")
            .append(HISTORY, "b")
            .put("inbox/bob", "paid")
            .build();

    Call call =
        startTransaction(
            addMember("ada"),
            transaction ->
                transaction.read(
                    List.of(CALENDAR),
                    calendar -> createReadAndCommit(BAN, booking).execute(transaction),
                    () -> {}));

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Committed(call.id()));
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyChanges(
        Map.of(
            CALENDAR,
            "ada",
            BAN,
            "no",
            DEPOSIT,
            "30",
            OTHER_DEPOSIT,
            "90",
            HISTORY,
            "ab",
            "inbox/bob",
            "paid"));
  }

  @Test
  void banBetweenReadAndCommitRerunsFunction() {
    startLendingCluster(3);
    MessageRule delayed = holdMessages(DELEGATED_REQUEST);
    Call call =
        startTransaction(
            addMember("ada"),
            transaction ->
                transaction.read(
                    List.of(BAN),
                    records -> {
                      if (createValue(1, "no").equals(records.get(BAN))) {
                        transaction.commit(
                            TransactionRequest.newBuilder().put(CALENDAR, "ada").build());
                      } else {
                        transaction.cancel();
                      }
                    },
                    () -> {}));
    awaitMatches(delayed, 1);

    cluster.writeRecords(Map.of(BAN, "yes"));
    delayed.release();

    assertRefused(call, RefusalReason.ABORTED);
    verifyChanges(Map.of(BAN, "yes"));
  }

  @Test
  void refusalNamesKeyAndRight() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    long max = Long.MAX_VALUE;

    assertForbidden(
        ada, TransactionRequest.newBuilder().put(CALENDAR, "ada").delete(BAN), Right.WRITE, BAN);
    assertForbidden(ada, TransactionRequest.newBuilder().put(DEPOSIT, "900"), Right.WRITE, DEPOSIT);
    assertForbidden(
        ada,
        TransactionRequest.newBuilder().write(CALENDAR, new Write.Delete(9)),
        Right.WRITE,
        CALENDAR);
    assertForbidden(
        ada, TransactionRequest.newBuilder().append(DEPOSIT, "0"), Right.APPEND, DEPOSIT);
    assertForbidden(ada, TransactionRequest.newBuilder().expect(SECRET, 1), Right.READ, SECRET);
    assertForbidden(
        ada,
        TransactionRequest.newBuilder().add(OTHER_DEPOSIT, 0, 0, 60),
        Right.READ,
        OTHER_DEPOSIT);
    assertForbidden(ada, createPayment(-5, -5), Right.DEBIT, OTHER_DEPOSIT);
    assertForbidden(ada, createPayment(51, 51), Right.DEBIT, DEPOSIT);
    assertForbidden(ada, createPayment(20, 21), Right.CREDIT, OTHER_DEPOSIT);
    assertForbidden(
        ada,
        createPayment(1, 3).add("deposit/x", max, 0, max).add("deposit/y", max, 0, max),
        Right.CREDIT,
        OTHER_DEPOSIT);
    assertRefused(
        startTransaction(ada, createReadAndCommit(SECRET, createPayment(1, 1).build())),
        RefusalReason.FORBIDDEN);
    verifyChanges(Map.of());
  }

  /** The first credit overflows the unreadable deposit of 70, and the second does not. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE - 69, Long.MAX_VALUE - 70})
  void refusalOfLargeCreditIsIndependentOfUnreadableNumber(long amount) {
    startLendingCluster(3);
    TransactionRequest.Builder payment =
        TransactionRequest.newBuilder()
            .add(OTHER_DEPOSIT, amount, Long.MIN_VALUE, Long.MAX_VALUE)
            .add(DEPOSIT, -amount, Long.MIN_VALUE, Long.MAX_VALUE);

    assertForbidden(addMember("ada"), payment, Right.READ, OTHER_DEPOSIT);
    verifyChanges(Map.of());
  }

  @Test
  void debitPaysOnceAndOnlyUnderItsPrefix() {
    startLendingCluster(3);
    SimulatedClient ada =
        cluster.addClient(
            createMember(
                "ada",
                "debit:deposit/ada",
                "credit:deposit/a*",
                "credit:deposit/*",
                "credit:points/*"));

    assertForbidden(
        ada,
        createPayment(5, 5).add("deposit/al", 5, 0, Long.MAX_VALUE),
        Right.CREDIT,
        OTHER_DEPOSIT);
    assertForbidden(
        ada,
        createPayment(5, 0).add("points/ada", 5, 0, Long.MAX_VALUE),
        Right.CREDIT,
        "points/ada");
    assertCommitted(startCommit(ada, createPayment(20, 20).build()));
    verifyChanges(PAID);
  }

  @Test
  void brokenGuardRevealsNoUnreadableNumber() {
    startLendingCluster(3);
    SimulatedClient ada = cluster.addClient(createMember("ada", "debit:secret/*"));

    Call call =
        startCommit(
            ada, TransactionRequest.newBuilder().add(SECRET, -9_999, 0, Long.MAX_VALUE).build());

    assertRefused(call, RefusalReason.GUARD);
    assertThat(((TransactionResult.Refused) call.awaitResult()).detail()).doesNotContain("4711");
  }

  @Test
  void paysOnceWhenFiveClientsSendOneId() {
    startLendingCluster(5);
    SimulatedClient creator = addMember("ada");
    creator.createTransactionId();
    TransactionId id = creator.createPortableTransactionId();

    List<Call> calls =
        Stream.generate(() -> startCommit(addMember("ada"), id, createPayment(20, 20).build()))
            .limit(5)
            .toList();

    calls.forEach(Scenario::assertCommitted);
    assertThat(startCommit(creator, id, createPayment(20, 20).build()).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    verifyChanges(PAID);
  }

  @Test
  void paysOnceWhenDelegateCrashesBeforeItsReply() {
    startLendingCluster(5);
    MessageRule replies = dropMessages(DELEGATION_STATE);
    Call call = startCommit(addMember("ada"), createPayment(20, 20).build());
    SimulatedNode delegate = findNode(awaitMessage(DELEGATED_REQUEST).recipient());
    awaitMessage(
        envelope ->
            envelope.message().getDelegationReply().getState() == DelegationReply.State.COMMITTED);

    delegate.crash();
    runSeconds(1);
    replies.remove();

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Committed(call.id()));
    verifyChanges(PAID);
  }

  @Test
  void callThatRunsOutOfTimeRecognizesItsOwnCommit() {
    startLendingCluster(3);
    dropMessages(DELEGATION_STATE);

    Call call = startCommit(addMember("ada"), createPayment(20, 20).build());

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Committed(call.id()));
    verifyChanges(PAID);
  }

  @Test
  void callWhoseRequestWasLostAttributesEqualRequestToOtherCall() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    ada.createTransactionId();
    TransactionId id = ada.createPortableTransactionId();
    MessageRule lost =
        dropMessages(DELEGATED_REQUEST.and(envelope -> envelope.sender() == ada.getHost()));
    Call loser = startCommit(ada, id, createPayment(20, 20).build());
    awaitMatches(lost, 1);

    assertThat(startCommit(addMember("ada"), id, createPayment(20, 20).build()).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id));
    runSeconds(4);
    lost.remove();

    assertThat(loser.awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    verifyChanges(PAID);
  }

  @Test
  void paysWhenDelegateIsCutOffFromOtherNodes() {
    startLendingCluster(5);
    MessageRule delayed = holdMessages(DELEGATED_REQUEST);
    Call call = startCommit(addMember("ada"), createPayment(20, 20).build());
    SimulatedNode delegate = findNode(awaitMessage(DELEGATED_REQUEST).recipient());

    cluster.blockLinks(
        List.of(delegate), cluster.getNodes().stream().filter(node -> node != delegate).toList());
    delayed.release();

    assertCommitted(call);
    verifyChanges(PAID);
  }

  @Test
  void refusalBindsDelayedRequestToEarlierDelegate() {
    startLendingCluster(3);
    long[] firstId = {0};
    MessageRule delayed =
        holdMessages(
            DELEGATED_REQUEST.and(
                envelope -> {
                  long id = envelope.message().getDelegationRequest().getDelegationId();
                  firstId[0] = firstId[0] == 0 ? id : firstId[0];
                  return id == firstId[0];
                }));
    assertRefused(
        startCommit(addMember("ada"), createPayment(60, 60).build()), RefusalReason.FORBIDDEN);

    cluster.writeRecords(Map.of(DEPOSIT, "100"));
    delayed.release();
    runSeconds(5);

    verifyChanges(Map.of(DEPOSIT, "100"));
  }

  @Test
  void restartedDelegateIgnoresDuplicateOfRefusedRequest() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    Call call = startCommit(ada, createPayment(60, 60).build());
    Envelope request = awaitMessage(DELEGATED_REQUEST);
    assertRefused(call, RefusalReason.FORBIDDEN);

    cluster.writeRecords(Map.of(DEPOSIT, "100"));
    restartThroughHandoff(findNode(request.recipient()));
    // The start deadline is on the former process's clock, so only the nonce is a reliable check.
    Message.Builder duplicate = request.message().toBuilder();
    duplicate.setDelegationRequest(
        duplicate.getDelegationRequest().toBuilder().setStartDeadlineMillis(Long.MAX_VALUE));
    ada.execute(() -> ada.getSession().getContext().send(request.recipient().getPeer(), duplicate));
    runSeconds(5);

    verifyChanges(Map.of(DEPOSIT, "100"));
  }

  @Test
  void refusesNewPaymentWithoutQuorum() {
    startLendingCluster(3);
    nodeA.pause();
    nodeB.pause();

    assertRefused(
        startCommit(addMember("ada"), createPayment(20, 20).build()), RefusalReason.UNAVAILABLE);

    nodeA.resume();
    nodeB.resume();
    runSeconds(5);
    verifyChanges(Map.of());
  }

  @Test
  void delegateCommitsLargestTransaction() {
    startLendingCluster(3);
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    Map<String, String> values = new TreeMap<>();
    IntStream.range(0, Limits.MAX_RECORD_COUNT)
        .forEach(index -> values.put("inbox/" + index, index + "x".repeat(16_000)));
    values.forEach(request::put);

    assertCommitted(startCommit(addMember("ada"), request.build()));

    verifyChanges(values);
  }

  @Test
  void administratorResolvesMembersIdButCannotCommitIt() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    TransactionId id = ada.createTransactionId();

    assertThatThrownBy(
            () -> addMember("bob").getSession().getCoordinator().getIdOrigins().checkOwnId(id))
        .isInstanceOf(ForbiddenException.class);
    assertRefused(
        startCommit(addClient(), id, createPayment(20, 20).build()), RefusalReason.ABORTED);
    assertRefused(startCommit(ada, id, createPayment(20, 20).build()), RefusalReason.ABORTED);
    verifyChanges(Map.of());
  }

  private static void assertForbidden(
      SimulatedClient member, TransactionRequest.Builder request, Right right, String key) {
    assertThat(startCommit(member, request.build()).awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> {
              assertThat(refused.kind()).hasToString(right.name() + "_FORBIDDEN");
              assertThat(refused.key()).isEqualTo(key);
              assertThat(refused.detail()).contains(key, "right " + right);
            });
  }
}
