package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** All owners stop after a handoff, of which the operator's bootstrap node has not heard. */
class StaleRevivalPlanScenarioTest extends Scenario {
  /**
   * One other survivor has the last route: as a former owner, or only in its cache. It may become
   * the new owner.
   */
  @CartesianTest
  void emptyShardOpens(
      @CartesianTest.Values(booleans = {false, true}) boolean isFormerOwner,
      @CartesianTest.Values(ints = {0, 3}) int survivorIndex) {
    startCluster(12, createSettings().withoutInvariantChecks());
    SimulatedNode informed;
    if (isFormerOwner) {
      informed = cluster.getOwners(KEY).get(survivorIndex);
      informed.pause();
      waitUntil(() -> !getRoute().getOwnersList().contains(informed.getHost().getPeer().encode()));
      dropMessages(matchMessage(Message::hasStageRequest).and(matchRecipients(informed)));
      informed.resume();
      runSeconds(90);
    } else {
      informed = listOtherNodes().get(survivorIndex);
      restartThroughHandoff(nodeA);
      addClient()
          .getSession()
          .getContext()
          .send(informed.getHost().getPeer(), Message.newBuilder().setReplacingRoute(getRoute()));
    }
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    dropMessages(matchSenders(informed).and(matchMessage(message -> !message.hasStatusReply())));
    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (!node.equals(informed)) {
        node.restart();
      }
    }
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    List<RevivalPlan> plans = RevivalPlan.createPlans(operator.getNetworkStatus(), true);
    removeNetworkFaults();

    for (RevivalPlan plan : plans) {

      var revival = operator.startRevival(plan);
      cluster.waitUntil(revival::isDone, Duration.ofMinutes(2));
    }

    assertThat(getConfiguration(Keys.encodeKey(KEY)).hasPendingRevival()).isFalse();
  }

  private List<SimulatedNode> listOtherNodes() {
    return cluster.getNodes().stream()
        .filter(node -> !cluster.getOwners(KEY).contains(node))
        .toList();
  }
}
