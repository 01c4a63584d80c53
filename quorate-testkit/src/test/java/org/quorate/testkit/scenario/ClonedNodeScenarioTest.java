package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** Block-level copies of a node, which pass both rollback checks (R7). */
class ClonedNodeScenarioTest extends Scenario {
  @Test
  void cloneInPartitionDoesNotResume() {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    clone.changeLocation();

    assertThat(countCommits(commitOnBothSides(clone))).isOne();

    assertThat(clone.getStatus().getWarningsList()).anyMatch(text -> text.contains("clone"));
    clone.crash();
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "ada");
  }

  /** The clone and C see what they would if B had changed its address, and A were down. */
  @Test
  @ExpectedToFail(value = "cloned-volume", withExceptions = AssertionError.class)
  void cloneWithIdenticalHardwareInPartitionDoesNotResume() {
    assertThat(countCommits(commitOnBothSides(stopClusterAndCloneNodeB()))).isOne();
  }

  /** After a delay of 5 s, no co-owner has heard both copies when the other owners resume. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void cloneLeavesResumptionToOriginal(int originalDelaySeconds) {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    clone.changeLocation();

    List.of(clone, nodeA, nodeC).forEach(SimulatedNode::start);
    runSeconds(originalDelaySeconds);
    nodeB.start();
    runSeconds(30);

    assertThat(getCount(clone, "roles_resumed")).isZero();
    verifyRecord(1, "10");
  }

  /** C has lost its trust, so A needs one of the clones for a majority. */
  @Test
  void twoClonesWithoutOriginalDoNotBothResume() {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    clone.changeLocation();
    nodeB.changeLocation();
    nodeB.changeAddress();
    nodeC.restoreFiles(nodeC.captureDisk());
    cluster.setBootstrapNodes(cluster.getNodes());

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(40);

    assertThat(getCount(clone, "roles_resumed") + getCount(nodeB, "roles_resumed")).isLessThan(2);
    clone.crash();
    cluster.waitUntilSettled();
    verifyRecord(1, "10");
  }

  @Test
  void relocatedNodesResumeOnceAllOwnersAnswer() {
    startCluster(3);
    for (SimulatedNode node : cluster.getNodes()) {
      node.changeAddress();
      node.changeLocation();
    }

    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.waitUntilSettled();
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 1", "5, 2, 1", "5, 3, 2", "7, 3, 2", "7, 5, 1", "7, 4, 3"})
  void relocatedNodesResumeWithoutLostOwners(int ownerCount, int relocatedCount, int lostCount) {
    restartWithRelocatedOwners(ownerCount, relocatedCount, lostCount);

    verifyRecord(1, "10");
  }

  /** The two owners see what the clone and C see in {@link #cloneInPartitionDoesNotResume}. */
  @Test
  @ExpectedToFail(
      value = "one-lost-owner-stops-recreated-containers",
      withExceptions = AssertionError.class)
  void relocatedNodeResumesWithOneUnmovedOwner() {
    SimulatedNode relocated =
        restartWithRelocatedOwners(
            /* ownerCount= */ 3, /* relocatedCount= */ 1, /* lostCount= */ 1);

    assertThat(relocated.getStatus().getRolesList())
        .anyMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);
  }

  @Test
  void adoptedRelocatedNodeResumesWithoutSilentOwner() {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    clone.changeLocation();

    clone.adoptStore();
    clone.start();
    nodeC.start();

    waitUntil(() -> cluster.getOwners(KEY).size() == 2);
    verifyRecord(1, "10");
  }

  /** Restarts all owners but the last {@code lostCount}, and returns a relocated one. */
  private SimulatedNode restartWithRelocatedOwners(
      int ownerCount, int relocatedCount, int lostCount) {
    startCluster(ownerCount);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    assertThat(owners).hasSize(ownerCount);
    owners.forEach(SimulatedNode::crash);
    for (SimulatedNode node : owners.subList(0, relocatedCount)) {
      node.changeAddress();
      node.changeLocation();
    }
    List<SimulatedNode> survivors = owners.subList(0, ownerCount - lostCount);
    cluster.setBootstrapNodes(survivors);
    survivors.forEach(SimulatedNode::start);
    runSeconds(40);
    return owners.get(0);
  }

  /** Returns a stopped node with the identity and the disk of B, at another address. */
  private SimulatedNode stopClusterAndCloneNodeB() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(SimulatedNode::crash);
    SimulatedNode clone = cluster.cloneNode(nodeB);
    clone.rollBackDisk(nodeB.captureDisk());
    cluster.setBootstrapNodes(cluster.getNodes());
    return clone;
  }

  /** Starts A and B in one partition, and C and {@code clone} in another. */
  private List<Call> commitOnBothSides(SimulatedNode clone) {
    SimulatedClient client = cluster.addClient();
    SimulatedClient cloneClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeC, clone, cloneClient));
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(40);
    Call call = startCommit(client, createCheckedPut("ada"));
    assertCommitted(call);
    Call rival = startCommit(cloneClient, createCheckedPut("bob"));
    rival.awaitResult();
    return List.of(call, rival);
  }
}
