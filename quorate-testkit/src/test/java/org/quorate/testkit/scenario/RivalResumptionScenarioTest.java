package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/**
 * A and B are backed up while all three nodes are stopped, so the network resumes the epoch of
 * their images. It grows to five nodes and commits "ada", and their fork resumes that epoch again.
 */
class RivalResumptionScenarioTest extends Scenario {
  @Test
  void forkWithEarlierClockDoesNotReplaceChainThatHasShrunk() {
    commitAndRollBackTwoOwners();
    cluster.isolatePeers(List.of(nodeA, nodeB));
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.setClockOffset(Duration.ofMinutes(-10));
      node.start();
    }
    runSeconds(60);

    assertChosenRecordAfterPartition();
  }

  @Test
  @ExpectedToFail(value = "larger-fork-replaces-chain", withExceptions = AssertionError.class)
  void forkThatHasOutgrownNetworkDoesNotReplaceIt() {
    commitAndRollBackTwoOwners();
    List<SimulatedNode> fork = new ArrayList<>(List.of(nodeA, nodeB));
    cluster.setBootstrapNodes(List.copyOf(fork));
    fork.addAll(cluster.addNodes(5));
    cluster.isolatePeers(fork);
    nodeA.start();
    nodeB.start();
    runSeconds(120);

    assertChosenRecordAfterPartition();
  }

  private void commitAndRollBackTwoOwners() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(SimulatedNode::crash);
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.addNodes(2);
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("ada")));
    runSeconds(2);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
  }

  private void assertChosenRecordAfterPartition() {
    removeNetworkFaults();
    runSeconds(120);
    cluster.setBootstrapNodes(List.of(nodeC));
    SimulatedClient client = addClient();

    assertThat(client.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }
}
