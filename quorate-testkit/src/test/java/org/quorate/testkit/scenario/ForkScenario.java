package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.util.List;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.disk.DiskImage;

/** The steps that make A and B fork from the three-owner configuration of a grown network. */
abstract class ForkScenario extends Scenario {
  /** Returns the client that has committed "ada" at version 2 with 7 owners, A and B among them. */
  final SimulatedClient commitAndRollBackTwoOwners() {
    return commitAndRollBackTwoOwners(7);
  }

  /** Like the other overload, in a network that has grown to {@code nodeCount} nodes. */
  final SimulatedClient commitAndRollBackTwoOwners(int nodeCount) {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    cluster.addNodes(nodeCount - 3);
    cluster.waitUntilSettled();
    SimulatedClient client = addClient();
    assertCommitted(startCommit(client, createCheckedPut("ada")));
    runSeconds(2);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
    return client;
  }

  final void startFork(int handoffCount) {
    dropMessages(ELECTION.and(matchSenders(nodeA, nodeB)).and(envelope -> handoffCount == 0));
    nodeA.start();
    nodeB.start();
    runSeconds(20);
    assertThat(List.of(nodeA, nodeB))
        .allMatch(
            node ->
                node.getStatus().getRolesList().stream()
                    .anyMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE));
    for (int count = 1; count < handoffCount; count++) {
      nodeB.restart();
      runSeconds(20);
    }
  }
}
