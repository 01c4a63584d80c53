package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A member's nearest node, A, does not answer the first step of a call in time. */
class LateDelegateScenarioTest extends MemberScenario {
  private SimulatedClient ada;

  @BeforeEach
  void startMemberNearOneNode() {
    startLendingCluster(3);
    ada = addMember("ada");
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                sender.equals(nodeA.getHost()) || recipient.equals(nodeA.getHost())
                    ? 40_000
                    : 250_000);
    for (int index = 0; index < 5; index++) {
      ada.readSnapshot(List.of(CALENDAR));
      runSeconds(1);
    }
  }

  @Test
  void selectsAnotherDelegateBeforeRetransmittingToCrashedOne() {
    nodeA.crash();
    List<Envelope> reads = watchSteps(DelegationRequest.Kind.READ);

    Call call = startPayment();
    awaitMessage(matchMessage(message -> isStep(message, DelegationRequest.Kind.OPEN)));

    assertThat(reads).as("the two copies of the first transmission").hasSize(2);
    assertCommitted(call);
    verifyChanges(Map.of(DEPOSIT, "45", OTHER_DEPOSIT, "75"));
  }

  @Test
  void keepsDelegateThatAnswersBeforeSelection() {
    MessageRule replies = holdMessages(matchSenders(nodeA).and(matchRecipients(ada)));
    List<Envelope> reads = watchSteps(DelegationRequest.Kind.READ);

    Call call = startPayment();
    awaitMessage(matchMessage(message -> isStep(message, DelegationRequest.Kind.OPEN)));
    replies.release();

    assertCommitted(call);
    assertThat(reads).allMatch(matchRecipients(nodeA));
    verifyChanges(Map.of(DEPOSIT, "45", OTHER_DEPOSIT, "75"));
  }

  private Call startPayment() {
    return startTransaction(ada, createReadAndCommit(DEPOSIT, createPayment(5, 5).build()));
  }

  private List<Envelope> watchSteps(DelegationRequest.Kind kind) {
    return watchMessages(matchMessage(message -> isStep(message, kind)));
  }

  private static boolean isStep(Message message, DelegationRequest.Kind kind) {
    return message.hasDelegationRequest() && message.getDelegationRequest().getKind() == kind;
  }
}
