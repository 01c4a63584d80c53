package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.util.List;
import java.util.function.Predicate;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.Partition;

/** The steps that make A and B fork from the three-owner configuration of a grown network. */
abstract class ForkScenario extends Scenario {
  static final String OTHER_KEY = "payment";

  SimulatedClient informedClient;
  SimulatedClient forkClient;
  Partition partition;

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

  final void startForkAtVersionFour(int nodeCount, int forkHandoffCount) {
    informedClient = commitAndRollBackTwoOwners(nodeCount);
    forkClient = cluster.addClient();
    partition = cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    startFork(forkHandoffCount);
    for (int commitCount = 0; commitCount < 3; commitCount++) {
      assertCommitted(startCommit(forkClient, createBlindPut("fork")));
    }
    runSeconds(2);
  }

  /** Ends the partition for the clients, and keeps it between the nodes of the two chains. */
  final void reconnectClients() {
    Predicate<Envelope> fromFork = matchSenders(nodeA, nodeB);
    Predicate<Envelope> toFork = matchRecipients(nodeA, nodeB);
    dropMessages(FROM_NODE.and(TO_NODE).and(sent -> fromFork.test(sent) != toFork.test(sent)));
    partition.heal();
  }

  final void copyChosenRoutes() {
    for (ShardRoute route : informedClient.getSession().getRouteCache().getRoutes()) {
      forkClient.getSession().getRouteCache().addRoute(route.wire());
    }
  }
}
