package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.client.status.Readiness;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.Partition;

/** One of three machines has 8 of the 10 nodes, and still counts once. */
class UnequalMachinesScenarioTest extends Scenario {
  private static final long MAX_ERROR_MILLIS = 1_000;

  private List<SimulatedNode> smallMachines;
  private List<SimulatedNode> largeMachine;

  @BeforeEach
  void startMachines() {
    cluster = new SimulatedCluster(createSettings());
    smallMachines = cluster.addNodes(2);
    largeMachine = cluster.addMachine(8);
    runSeconds(90);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "10"));
  }

  @Test
  void wrongClockOfOneMachineIsNotNetworkTime() {
    restartLargeMachineWithWrongClock();
    runSeconds(60);

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(readTimeError(addClientOf(node)))
          .hasValueSatisfying(error -> assertThat(error).isLessThan(MAX_ERROR_MILLIS));
    }
  }

  @Test
  void machineThatRestartsCutOffTellsNoTime() {
    SimulatedClient client = addClientOf(largeMachine.get(0));
    List<SimulatedPeer> side = new ArrayList<>(largeMachine);
    side.add(client);
    cluster.isolatePeers(side);
    restartLargeMachineWithWrongClock();
    runSeconds(20);

    assertThat(readTimeError(client)).isEmpty();
  }

  @Test
  void probesOfSiblingsMakeNoNodeEligible() {
    dropMessages(
        Messages.matchMessage(Message::hasReachabilityProbe)
            .and(envelope -> Messages.containsHost(smallMachines, envelope.sender())));
    // The siblings reach each other before any other machine answers.
    Partition partition = cluster.isolatePeers(largeMachine);
    cluster.setBootstrapNodes(List.of(largeMachine.get(0), smallMachines.get(0)));
    largeMachine.forEach(SimulatedNode::restart);
    runSeconds(40);
    assertThat(largeMachine).allMatch(node -> node.getStatus().getNode().getEligible());

    partition.heal();
    awaitMessage(
        Messages.matchMessage(Message::hasFindPeersReply)
            .and(Messages.matchSenders(smallMachines.get(0)))
            .and(Messages.matchRecipients(largeMachine)));
    runSeconds(2);
    assertThat(largeMachine).noneMatch(node -> node.getStatus().getNode().getEligible());
    runSeconds(25);

    for (SimulatedNode node : largeMachine) {
      assertThat(node.getStatus().getNode().getEligible()).isFalse();
      assertThat(node.getStatus().getWarningsList())
          .anyMatch(warning -> warning.contains("No peer can reach this node"));
    }
  }

  @Test
  void lossOfLargeMachineLeavesOthersEligible() {
    largeMachine.forEach(SimulatedNode::crash);

    for (int second = 0; second < 40; second++) {
      runSeconds(1);
      assertThat(smallMachines).allMatch(node -> node.getStatus().getNode().getEligible());
    }
  }

  @Test
  void machineThatRestartsCutOffFindsNetworkSoonAfterPartition() {
    Partition partition = cluster.isolatePeers(largeMachine);
    largeMachine.forEach(SimulatedNode::restart);
    runSeconds(100);

    partition.heal();
    runSeconds(15);

    assertThat(largeMachine).allMatch(node -> node.getStatus().getRoutingEntryCount() == 9);
  }

  @Test
  void networkIsReadyWithOneOwnerOnEachMachine() {
    assertThat(Readiness.findProblem(cluster.addClient().getNetworkStatus(), List.of())).isEmpty();
  }

  private void restartLargeMachineWithWrongClock() {
    largeMachine.forEach(SimulatedNode::crash);
    largeMachine.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    largeMachine.forEach(SimulatedNode::start);
  }
}
