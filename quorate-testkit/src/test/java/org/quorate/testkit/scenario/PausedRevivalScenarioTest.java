package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest.Step;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Partition;

/** The process of a sole survivor is paused during the loss check that follows its merge. */
class PausedRevivalScenarioTest extends ConflictScenario {
  private SimulatedClient client;
  private Partition partition;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReplaceMajorityThatReturnsDuringPause(boolean stopsMonotonicClock) {
    startFinalLossCheck();
    if (stopsMonotonicClock) {
      // The check has sent its last requests.
      cluster.runFor(Duration.ofMillis(3_990));
      nodeA.startSleep();
    } else {
      nodeA.pause();
    }
    runSeconds(1);
    partition.heal();
    assertCommitted(startCommit(client, createCheckedPut("ada")));
    runSeconds(10);

    nodeA.resume();
    runSeconds(10);
    removeNetworkFaults();
    runSeconds(30);

    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
    assertThat(getCount(nodeA, "shards_revived")).isZero();
  }

  @Test
  void activatesAfterPauseIfMajorityStaysLost() {
    startFinalLossCheck();
    nodeA.pause();
    runSeconds(10);

    nodeA.resume();

    waitUntil(() -> getCount(nodeA, "shards_revived") == 1);
    nodeB.crash();
    nodeC.crash();
    removeNetworkFaults();
    recoverShards();
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 1, "10"));
  }

  @Test
  void opensNoShardIfMajorityReturnsAfterActivation() {
    startFinalLossCheck();
    nodeA.pause();
    runSeconds(10);
    nodeA.resume();
    waitUntil(() -> getCount(nodeA, "shards_revived") == 1);

    removeNetworkFaults();

    assertThat(cluster.addClient().startRecovery().awaitResult().openedShards()).isEmpty();
    assertBothChainsAreStopped();
    keepBranchOf(nodeB);
    assertOneChainServes("10");
  }

  private void startFinalLossCheck() {
    startCluster(3, createSettings().withoutInvariantChecks());
    client = addClient();
    // Without a handoff, only the loss check shows the survivor that the majority has returned.
    dropMessages(ELECTION.or(matchMessage(Message::hasStageRequest)));
    partition = cluster.isolatePeers(List.of(nodeB, nodeC));
    cluster.setBootstrapNodes(List.of(nodeA));
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    var unused =
        operator.startRevival(
            Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus())));
    awaitMessage(matchMessage(message -> message.getReviveRequest().getStep() == Step.ACTIVATE));
    awaitMessage(matchMessage(Message::hasStatusRequest).and(matchSenders(nodeA)));
  }
}
