package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** A member's delegated transaction commits wherever an administrator's would. */
final class DelegationProgressScenarioTest extends MemberScenario {
  private static final String LARGE_VALUE = "x".repeat(100_000);

  @Test
  void largeRequestGoesToAnotherDelegateAfterCrash() {
    startLendingCluster(3);
    MessageRule delayed = holdMessages(DelegationProgressScenarioTest::hasRequest);
    Call call = startLargePayment();

    findNode(awaitMessage(DelegationProgressScenarioTest::hasRequest).recipient()).crash();
    delayed.release();

    assertCommitted(call);
  }

  /** The keys that the function has read become expected versions of the delegated request. */
  @Test
  void readKeysDoNotCountTowardsSizeOfDelegatedRequest() {
    startLendingCluster(3);
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    int keyCount = Limits.MAX_TRANSACTION_BYTES / Limits.MAX_VALUE_BYTES;
    for (int index = 0; index < keyCount; index++) {
      String key = "calendar/" + index;
      request.put(key, new byte[Limits.MAX_VALUE_BYTES - key.length()]);
    }

    assertCommitted(startTransaction(addMember("ada"), createReadAndCommit(BAN, request.build())));
  }

  @Test
  void slowUploadKeepsItsDelegate() {
    startLendingCluster(3);
    List<Envelope> requests = watchMessages(DelegationProgressScenarioTest::hasRequest);
    MessageRule delayed = holdMessages(DelegationProgressScenarioTest::hasRequest);
    Call call = startLargePayment();

    runSeconds(10);
    delayed.release();

    assertCommitted(call);
    assertThat(
            requests.stream()
                .map(sent -> sent.message().getDelegationRequest().getDelegationId())
                .distinct())
        .hasSize(1);
    verifyChanges(Map.of(CALENDAR, LARGE_VALUE, DEPOSIT, "30", OTHER_DEPOSIT, "90"));
  }

  /** The member crashes in its call. Only a large request stays valid for the whole timeout. */
  @ParameterizedTest
  @CsvSource({"1, 5", "1, 120", "100000, 20"})
  void requestDelayedByFortySecondsDoesNotCommit(int valueLength, int timeoutSeconds) {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    ada.setTimeout(Duration.ofSeconds(timeoutSeconds));
    // An owner that receives a notice aborts the ID before the request arrives.
    dropMessages(sent -> sent.message().hasDelegationNotice());
    MessageRule delayed = holdMessages(DelegationProgressScenarioTest::hasRequest);
    startCommit(ada, createPayment(20, 20).put(CALENDAR, "x".repeat(valueLength)).build());
    awaitMessage(DelegationProgressScenarioTest::hasRequest);
    ada.crash();

    runSeconds(40);
    delayed.release();
    runSeconds(10);

    verifyChanges(Map.of());
  }

  /** After its stop, the delegate learns the time before any of its lock requests arrives. */
  @CartesianTest
  void stoppedDelegateDoesNotCommitTwoMinutesLater(
      @CartesianTest.Values(booleans = {false, true}) boolean stopsClock,
      @CartesianTest.Enum(
              names = {"DELEGATION_REQUEST", "LOCK_REQUEST", "VOTES", "REGISTER_REQUEST"})
          Message.BodyCase pendingKind) {
    startLendingCluster(3);
    // An owner that receives a notice aborts the ID during the stop.
    dropMessages(sent -> sent.message().hasDelegationNotice());
    SimulatedClient ada = addMember("ada");
    MessageRule delayed = holdMessages(DelegationProgressScenarioTest::hasRequest);
    startCommit(ada, createPayment(20, 20).build());
    SimulatedNode delegate =
        findNode(awaitMessage(DelegationProgressScenarioTest::hasRequest).recipient());
    ada.crash();
    MessageRule dropped = dropMessages(sent -> sent.message().getBodyCase() == pendingKind);
    if (pendingKind != Message.BodyCase.DELEGATION_REQUEST) {
      delayed.release();
      runSeconds(1);
    }
    if (stopsClock) {
      delegate.startSleep();
    } else {
      delegate.pause();
    }
    dropped.remove();
    runSeconds(120);

    MessageRule locks = dropMessages(sent -> sent.message().hasLockRequest());
    delegate.resume();
    // A route request makes the delegate sample the clocks of its peers.
    cluster.setBootstrapNodes(List.of(delegate));
    cluster.addClient().startSnapshot(List.of(BAN));
    runSeconds(2);
    locks.remove();
    delayed.release();
    runSeconds(30);

    verifyChanges(Map.of());
  }

  @Test
  void pollsExtendUploadOfDelegate() {
    startLendingCluster(3);
    MessageRule offers = limitPieceRate();
    Call call = startLargeAppend(addMemberWithLongTimeout());
    runSeconds(40);

    offers.remove();

    assertCommitted(call);
    verifyChanges(Map.of(HISTORY, "a" + LARGE_VALUE));
  }

  @Test
  void uploadOfDelegateEndsAfterLastPoll() {
    startLendingCluster(3);
    dropMessages(Messages.matchMessage(Message::hasDelegationNotice));
    MessageRule offers = limitPieceRate();
    SimulatedClient ada = addMemberWithLongTimeout();
    startLargeAppend(ada);
    runSeconds(20);
    ada.crash();
    runSeconds(13);

    offers.remove();
    runSeconds(30);

    verifyChanges(Map.of());
  }

  /** The last poll waits in the socket of the delegate. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollDoesNotExtendUploadOfStoppedDelegate(boolean stopsClock) {
    startLendingCluster(3);
    dropMessages(Messages.matchMessage(Message::hasDelegationNotice));
    MessageRule offers = limitPieceRate();
    SimulatedClient ada = addMemberWithLongTimeout();
    startLargeAppend(ada);
    runSeconds(2);
    MessageRule polls = holdMessages(DelegationProgressScenarioTest::isPoll);
    SimulatedNode delegate =
        findNode(awaitMessage(DelegationProgressScenarioTest::isPoll).recipient());
    ada.crash();
    if (stopsClock) {
      delegate.startSleep();
    } else {
      delegate.pause();
    }
    // After 50 s the delegate would count as offline, and ignore the member.
    runSeconds(30);

    delegate.resume();
    // A route request makes the delegate sample the clocks of its peers.
    cluster.setBootstrapNodes(List.of(delegate));
    cluster.addClient().startSnapshot(List.of(BAN));
    runSeconds(2);
    polls.release();
    offers.remove();
    runSeconds(30);

    verifyChanges(Map.of());
  }

  /** Passes one piece in 5 s, so an upload neither stalls nor ends within 45 s. */
  private MessageRule limitPieceRate() {
    long[] nextMillis = {0};
    return dropMessages(
        sent -> {
          ValueOffer offer = sent.message().getValueOffer();
          if (offer.getIsForwarded()
              || offer.getEntriesList().stream().noneMatch(ValueOffer.Entry::hasPiece)) {
            return false;
          }
          boolean isEarly = cluster.getQueue().getMillis() < nextMillis[0];
          nextMillis[0] = isEarly ? nextMillis[0] : cluster.getQueue().getMillis() + 5_000;
          return isEarly;
        });
  }

  private SimulatedClient addMemberWithLongTimeout() {
    SimulatedClient ada = addMember("ada");
    ada.setTimeout(Duration.ofMinutes(10));
    return ada;
  }

  private Call startLargeAppend(SimulatedClient member) {
    return startCommit(
        member, TransactionRequest.newBuilder().append(HISTORY, LARGE_VALUE).build());
  }

  private static boolean isPoll(Envelope envelope) {
    return envelope.message().hasDelegationRequest()
        && envelope.message().getDelegationRequest().getKind() == DelegationRequest.Kind.POLL;
  }

  /** The ticket is 10 s old when the function submits its request. */
  @ParameterizedTest
  @ValueSource(ints = {-24, 24})
  void slowFunctionWithWrongClockNeedsOneDelegation(int clockOffsetHours) {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    ada.setClockOffset(Duration.ofHours(clockOffsetHours));
    ada.setTimeout(Duration.ofSeconds(60));
    List<Envelope> requests = watchMessages(DelegationProgressScenarioTest::hasRequest);

    assertCommitted(
        startTransaction(ada, transaction -> readAndPause(ada, transaction, 1, 10_000)));

    assertThat(
            requests.stream()
                .map(sent -> sent.message().getDelegationRequest().getDelegationId())
                .distinct())
        .hasSize(1);
  }

  /** The function reads a writable key, and then a read-only key before each of its pauses. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void functionOfFortySecondsKeepsItsId(int pauseCount) {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    TransactionBody body =
        transaction ->
            transaction.read(
                List.of(CALENDAR),
                records -> readAndPause(ada, transaction, pauseCount, 40_000 / pauseCount),
                () -> {});
    ada.setTimeout(Duration.ofSeconds(60));

    assertCommitted(startTransaction(ada, body));

    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(2, "ada"));
  }

  @Test
  void creditNeedsNoReadForMinimumUpToItsAmount() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");

    assertThat(startCommit(ada, createBoundedPayment(9)).awaitResult().toString())
        .contains("READ_FORBIDDEN");
    // A function folds credits of 5 and 3, each with the minimum 0, into this update.
    assertCommitted(startCommit(ada, createBoundedPayment(3)));
    verifyChanges(Map.of(DEPOSIT, "42", OTHER_DEPOSIT, "78"));
  }

  @Test
  void readAndDebitCommitsAmongCredits() {
    assertCommitted(runDebitAmongCredits("read,debit:deposit/ada"));
  }

  @Test
  void readAndDebitWithWriteRightCommitsAmongCredits() {
    assertCommitted(runDebitAmongCredits("read,write:deposit/ada"));
  }

  private Call runDebitAmongCredits(String permission) {
    startLendingCluster(3);
    SimulatedClient payer = addClient();
    SimulatedClient ada = cluster.addClient(createMember("ada", permission));
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(300)));
    TransactionRequest credit =
        TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, Long.MAX_VALUE).build();
    TransactionRequest debit =
        TransactionRequest.newBuilder().add(DEPOSIT, -5, 0, Long.MAX_VALUE).build();
    Runnable sendCredit =
        () -> {
          startCommit(payer, credit);
          cluster.runFor(Duration.ofMillis(500));
        };
    for (int index = 0; index < 4; index++) {
      sendCredit.run();
    }

    Call call = startTransaction(ada, createReadAndCommit(DEPOSIT, debit));
    for (int index = 0; index < 40; index++) {
      sendCredit.run();
    }
    return call;
  }

  private static void readAndPause(
      SimulatedClient client, TransactionContext transaction, int pauseCount, long pauseMillis) {
    if (pauseCount == 0) {
      transaction.commit(TransactionRequest.newBuilder().put(CALENDAR, "ada").build());
      return;
    }
    transaction.read(
        List.of("ban/" + pauseCount),
        records ->
            client
                .getSession()
                .getContext()
                .schedule(
                    pauseMillis,
                    () -> readAndPause(client, transaction, pauseCount - 1, pauseMillis)),
        () -> {});
  }

  private static TransactionRequest createBoundedPayment(long min) {
    return TransactionRequest.newBuilder()
        .add(DEPOSIT, -8, 0, Long.MAX_VALUE)
        .add(OTHER_DEPOSIT, 8, min, Long.MAX_VALUE)
        .build();
  }

  private static boolean hasRequest(Envelope envelope) {
    return envelope.message().getDelegationRequest().getEntriesCount() > 0;
  }

  private Call startLargePayment() {
    return startCommit(addMember("ada"), createPayment(20, 20).put(CALENDAR, LARGE_VALUE).build());
  }
}
