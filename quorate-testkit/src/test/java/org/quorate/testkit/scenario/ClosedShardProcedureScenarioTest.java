package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalReason;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** A delegate owns the shard of a procedure, and that shard awaits an import. */
final class ClosedShardProcedureScenarioTest extends ProcedureScenario {
  @Test
  void procedureIsUnavailableAndNotUnknown() {
    startProcedureCluster(12, createSettings().withoutInvariantChecks());
    runSeconds(15);
    cluster.getOwners(ProcedureCall.KEY_PREFIX + BOOKING.name()).forEach(SimulatedNode::crash);
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    for (RevivalPlan plan : RevivalPlan.createPlans(operator.getNetworkStatus())) {
      assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    }
    cluster.waitUntilSettled();

    for (int index = 0; index < 4; index++) {
      assertRefused(startCall(operator, BOOKING), RefusalReason.UNAVAILABLE);
    }
  }
}
