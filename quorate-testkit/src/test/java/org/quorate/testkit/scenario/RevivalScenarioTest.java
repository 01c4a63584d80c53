package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testkit.simulation.SimulatedNode;

/** The safety rule of a revival. The package {@code recovery} tests its steps. */
class RevivalScenarioTest extends Scenario {
  @Test
  void emptyShardDoesNotBookTakenItemAgain() {
    startCluster(12, createSettings().withoutInvariantChecks());
    runSeconds(15);
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    runSeconds(15);
    for (RevivalPlan plan : RevivalPlan.createPlans(cluster.addClient().getNetworkStatus())) {
      assertThat(cluster.addClient().startRevival(plan).awaitResult())
          .isEqualTo(ReviveReply.Result.DONE);
    }
    cluster.addNodes(2);
    runSeconds(30);
    cluster.getRunningNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    assertUnreadable(addClient());
    assertRefused(
        startCommit(TransactionRequest.newBuilder().expect(KEY, 0).put(KEY, "bob").build()),
        RefusalReason.UNAVAILABLE);
  }
}
