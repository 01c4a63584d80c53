package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** The ID of a member that vanishes after it has sent its request settles unprompted. */
final class DelegatedIdScenarioTest extends MemberScenario {
  private static final Predicate<Envelope> REQUEST =
      matchMessage(message -> message.getDelegationRequest().getEntriesCount() > 0);

  /** The last message that the delegate sends before its fault. */
  enum Step {
    READ_LOCKS,
    CHANGES,
    PROPOSAL
  }

  enum Fault {
    CRASH,
    RESTART,
    PAUSE,
    SUSPEND,
    PARTITION
  }

  private TransactionId id;
  private SimulatedNode delegate;
  private long requestMillis;

  @ParameterizedTest
  @EnumSource
  void settlesIfDelegateFailsBeforeItReadsRequest(Fault fault) {
    startLendingCluster(3);
    sendRequestAndVanish(addMember("ada"), createBooking());

    injectFault(fault);

    assertSettledInTime();
    endFault();
    verifyChanges(Map.of());
  }

  @CartesianTest
  void settlesIfOnlyDelegateHearsFromMember(
      @CartesianTest.Enum Step step, @CartesianTest.Enum Fault fault) {
    startLendingCluster(3);
    sendRequestAndVanish(addMemberThatOnlyDelegates(), createBooking());

    awaitMessage(
        matchSenders(delegate)
            .and(
                switch (step) {
                  case READ_LOCKS -> Messages.LOCK_REQUEST;
                  case CHANGES -> Messages.CHANGE;
                  case PROPOSAL -> Messages.BALLOT_ZERO;
                }));
    awaitMessage(Messages.VOTES.and(matchSenders(delegate).negate()));
    injectFault(fault);

    assertSettledInTime();
    Outcome outcome = resolveOutcome(id);
    endFault();
    verifyChanges(
        outcome == Outcome.COMMITTED
            ? Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90")
            : Map.of());
  }

  @Test
  void settlesIfAllOwnersRestartAfterFirstRound() {
    startLendingCluster(3);
    MessageRule secondRound = dropMessages(Messages.CHANGE.or(Messages.BALLOT_ZERO));
    sendRequestAndVanish(addMember("ada"), createBooking());
    awaitMatches(secondRound, 1);

    cluster.getNodes().forEach(SimulatedNode::restart);
    secondRound.remove();

    assertSettledInTime();
    verifyChanges(Map.of());
  }

  @Test
  void settlesIfAllOwnersRestartAfterNotice() {
    startLendingCluster(3);
    sendRequestAndVanish(addMember("ada"), createBooking());
    delegate.crash();
    runSeconds(3);

    cluster.getNodes().forEach(SimulatedNode::restart);

    assertSettledInTime();
    verifyChanges(Map.of());
  }

  /** A request with no read round starts with a lock on the delegate's own receipt alone. */
  @Test
  void settlesIfDelegateCrashesAfterLockingItsOwnReceipt() {
    startLendingCluster(20);
    MessageRule changes = dropMessages(Messages.CHANGE);
    sendRequestAndVanish(
        addMemberThatOnlyDelegates(), createPayment(20, 20).append(HISTORY, "b").build());
    awaitMatches(changes, 1);

    delegate.crash();

    assertSettledInTime();
    changes.remove();
    verifyChanges(Map.of());
  }

  /** The read round shows that the debit exceeds the deposit. */
  @Test
  void settlesIfDelegateRefusesAfterFirstRound() {
    startLendingCluster(3);
    sendRequestAndVanish(
        addMemberThatOnlyDelegates(), createPayment(60, 60).expect(DEPOSIT, 1).build());

    assertSettledInTime();
    verifyChanges(Map.of());
  }

  /** No lock request or release arrives, as if the owners were down or rejected the call. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesIfNoOwnerHearsFromDelegate(boolean restartsDelegate) {
    startLendingCluster(7);
    MessageRule attempts = dropMessages(Messages.LOCK_REQUEST.or(Messages.OUTCOME));
    sendRequestAndVanish(addMemberThatOnlyDelegates(), createBooking());

    runSeconds(4);
    if (restartsDelegate) {
      delegate.restart();
    }
    runSeconds(10);
    attempts.remove();

    assertSettledInTime();
    verifyChanges(Map.of());
  }

  @Test
  void callThatNoDelegateHasAcceptedSendsNoNotice() {
    startLendingCluster(3);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(300)));
    SimulatedClient ada = addMember("ada");
    assertCommitted(startCommit(ada, createBooking()));
    MessageRule steps = dropMessages(matchMessage(Message::hasDelegationRequest));
    List<Envelope> notices = watchMessages(matchMessage(Message::hasDelegationNotice));

    Call call = startTransaction(ada, createReadAndCommit(CALENDAR, createBooking()));
    runSeconds(7);

    assertThat(notices).isEmpty();
    steps.remove();
    assertCommitted(call);
  }

  @Test
  void uploadOfFortySecondsKeepsItsId() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    ada.setTimeout(Duration.ofSeconds(60));
    MessageRule upload = holdMessages(REQUEST);
    Call call = startCommit(ada, createPayment(20, 20).put(CALENDAR, "x".repeat(100_000)).build());

    runSeconds(40);
    upload.release();

    assertCommitted(call);
  }

  /** The blind put gives the delegate a read round. */
  private static TransactionRequest createBooking() {
    return createPayment(20, 20).put(CALENDAR, "ada").build();
  }

  private SimulatedClient addMemberThatOnlyDelegates() {
    SimulatedClient member = addMember("ada");
    dropMessages(
        matchSenders(member)
            .and(matchMessage(sent -> !sent.hasDelegationRequest() && !sent.hasRouteRequest())));
    return member;
  }

  private void sendRequestAndVanish(SimulatedClient member, TransactionRequest request) {
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(300)));
    List<Envelope> requests = watchMessages(REQUEST);
    id = startCommit(member, request).id();
    cluster.waitUntil(() -> !requests.isEmpty(), SETTLE_BOUND);
    delegate = findNode(requests.get(0).recipient());
    requestMillis = cluster.getQueue().getMillis();
    member.crash();
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case CRASH -> delegate.crash();
      case RESTART -> delegate.restart();
      case PAUSE -> delegate.pause();
      case SUSPEND -> delegate.startSleep();
      case PARTITION -> dropMessages(matchSenders(delegate).or(matchRecipients(delegate)));
    }
  }

  private void endFault() {
    if (delegate.isPaused()) {
      delegate.resume();
    }
    removeNetworkFaults();
    runSeconds(20);
  }

  private void assertSettledInTime() {
    cluster.runFor(SETTLE_BOUND.minusMillis(cluster.getQueue().getMillis() - requestMillis));
    assertThat(cluster.getRunningNodes())
        .as("the nodes that have the receipt")
        .filteredOn(node -> NodeState.getStoredRecord(node, getReceiptKey(id)).getVersion() > 0)
        .hasSizeGreaterThanOrEqualTo(2);
  }
}
