package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedNode;

/** When owners that have deferred the old outcomes copy them. */
class OutcomeBackfillScenarioTest extends Scenario {
  /** How an owner that answers heartbeats stops serving the old outcomes. */
  enum Fault {
    EMPTY_STORE,
    FULL_DISK
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void copiesOldOutcomesAtOnceIfFourthOwnerCannotServeThem(Fault fault) {
    startCluster(7);
    TransactionId oldId = installOldOutcomes(10_000);
    SimulatedNode fourthOwner = cluster.getOwners(KEY).get(3);
    List<SimulatedNode> refilledOwners = List.of(nodeA, nodeB, nodeC);
    refilledOwners.forEach(OutcomeBackfillScenarioTest::restartWithEmptyStore);
    waitUntil(() -> cluster.getOwners(KEY).containsAll(refilledOwners));
    runSeconds(15);
    assertThat(refilledOwners).allMatch(OutcomeBackfillScenarioTest::lacksOutcomes);

    switch (fault) {
      case EMPTY_STORE -> restartWithEmptyStore(fourthOwner);
      case FULL_DISK -> fourthOwner.setDiskFull(true);
    }
    assertCommitted(startCommit(createCheckedPut("9")));

    waitUntil(() -> !refilledOwners.stream().allMatch(OutcomeBackfillScenarioTest::lacksOutcomes));
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
    fourthOwner.setDiskFull(false);
    verifyRecord(2, "9");
  }

  private static void restartWithEmptyStore(SimulatedNode node) {
    node.crash();
    node.wipeDisk();
    node.start();
  }

  private static boolean lacksOutcomes(SimulatedNode node) {
    return node.getStatus().getRolesList().stream().anyMatch(StatusReply.Role::getLacksOutcomes);
  }
}
