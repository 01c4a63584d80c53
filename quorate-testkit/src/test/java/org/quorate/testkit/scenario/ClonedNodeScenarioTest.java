package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;

/** Block-level copies of a node, which pass both rollback checks (R7). */
class ClonedNodeScenarioTest extends ConflictScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cloneInPartitionDoesNotResume(boolean isContainer) {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    if (isContainer) {
      clone.changeSerialNumbers();
    } else {
      clone.changeLocation();
    }

    assertThat(countCommits(commitOnBothSides(clone))).isOne();

    assertThat(clone.getStatus().getWarningsList()).anyMatch(text -> text.contains("clone"));
    clone.crash();
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "ada");
  }

  /** The clone and C see what they would if B had changed its address, and A were down. */
  @Test
  @ExpectedToFail(value = "cloned-volume", withExceptions = KnownBugError.class)
  void cloneWithIdenticalHardwareInPartitionDoesNotResume() {
    long commitCount = countCommits(commitOnBothSides(stopClusterAndCloneNodeB()));
    KnownBugError.throwIf(commitCount == 2);
    assertThat(commitCount).isOne();
  }

  @Test
  void cloneWithIdenticalHardwareStopsBothSidesOnContact() {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    commitOnBothSides(clone);
    runSeconds(2);

    removeNetworkFaults();
    runSeconds(30);

    assertBothChainsAreStopped();
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    clone.crash();
    keepBranchOf(nodeA);
    assertOneChainServes("ada");
    assertThat(listArchivedValues(List.of(nodeC))).contains("bob");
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
    cluster.getNodes().forEach(ClonedNodeScenarioTest::relocateNode);

    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.waitUntilSettled();
    verifyRecord(1, "10");
  }

  /** Each side has a majority: the originals and the last owners, or the clones and the others. */
  @ParameterizedTest
  @CsvSource({"3, 1, 1", "5, 2, 0", "5, 2, 2", "7, 2, 0", "7, 3, 0", "7, 3, 3"})
  void clonedMinorityInPartitionDoesNotResume(int ownerCount, int cloneCount, int relocatedCount) {
    startCluster(ownerCount, createSettings().withoutInvariantChecks());
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    owners.forEach(SimulatedNode::crash);
    List<SimulatedNode> cloneSide = new ArrayList<>();
    for (SimulatedNode original : owners.subList(0, cloneCount)) {
      SimulatedNode clone = cloneVolume(original);
      clone.changeLocation();
      cloneSide.add(clone);
    }
    List<SimulatedNode> others = owners.subList(cloneCount, cloneCount + ownerCount / 2);
    others.subList(0, relocatedCount).forEach(ClonedNodeScenarioTest::relocateNode);
    cloneSide.addAll(others);
    cluster.setBootstrapNodes(cluster.getNodes());

    assertThat(countCommits(commitOnBothSides(cloneSide))).isOne();
  }

  /** The lost owners and the originals of the relocated ones would be no majority. */
  @ParameterizedTest
  @CsvSource({"5, 1, 1", "7, 1, 2", "7, 2, 1", "7, 7, 0"})
  void relocatedNodesResumeWithoutLostOwners(int ownerCount, int relocatedCount, int lostCount) {
    restartWithRelocatedOwners(ownerCount, relocatedCount, lostCount);

    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 1", "3, 2, 1", "5, 2, 1", "5, 3, 2", "7, 3, 2", "7, 5, 1", "7, 4, 3"})
  void relocatedNodesThatMayBeClonesServeAfterAdvisedRevival(
      int ownerCount, int relocatedCount, int lostCount) {
    List<SimulatedNode> relocated =
        restartWithRelocatedOwners(ownerCount, relocatedCount, lostCount);
    for (SimulatedNode node : relocated) {
      assertThat(node.getStatus().getWarningsList())
          .anyMatch(text -> text.contains("recover --invite FILE"));
    }

    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
    // The revived shard grows to the largest odd owner count that the survivors allow.
    int expectedOwnerCount = (ownerCount - lostCount - 1) | 1;
    waitUntil(() -> cluster.getOwners(KEY).size() == expectedOwnerCount);
    verifyRecord(getFloor() + 1, "10");
  }

  /** The two owners see what the clone and C see in {@link #cloneInPartitionDoesNotResume}. */
  @Test
  @ExpectedToFail(
      value = "one-lost-owner-stops-recreated-containers",
      withExceptions = KnownBugError.class)
  void relocatedNodeResumesWithOneUnmovedOwner() {
    List<SimulatedNode> relocated =
        restartWithRelocatedOwners(
            /* ownerCount= */ 3, /* relocatedCount= */ 1, /* lostCount= */ 1);

    List<RolePhase> phases =
        relocated.get(0).getStatus().getRolesList().stream().map(role -> role.getPhase()).toList();
    KnownBugError.throwIf(phases.equals(List.of(RolePhase.ROLE_SUSPENDED)));
    assertThat(phases).contains(RolePhase.ROLE_ACTIVE);
  }

  @Test
  void adoptedRelocatedNodeWaitsForSilentOwner() {
    SimulatedNode clone = stopClusterAndCloneNodeB();
    clone.changeLocation();

    clone.adoptStore();
    clone.start();
    nodeC.start();
    runSeconds(40);
    assertThat(clone.getStatus().getRolesList())
        .noneMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);

    nodeA.start();
    waitUntil(() -> cluster.getOwners(KEY).size() == 3);
    verifyRecord(1, "10");
  }

  /** Restarts all owners but the last {@code lostCount}, and returns the relocated ones. */
  private List<SimulatedNode> restartWithRelocatedOwners(
      int ownerCount, int relocatedCount, int lostCount) {
    startCluster(ownerCount);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    assertThat(owners).hasSize(ownerCount);
    owners.forEach(SimulatedNode::crash);
    owners.subList(0, relocatedCount).forEach(ClonedNodeScenarioTest::relocateNode);
    List<SimulatedNode> survivors = owners.subList(0, ownerCount - lostCount);
    cluster.setBootstrapNodes(survivors);
    survivors.forEach(SimulatedNode::start);
    runSeconds(40);
    return owners.subList(0, relocatedCount);
  }

  private static void relocateNode(SimulatedNode node) {
    node.changeAddress();
    node.changeLocation();
  }

  private SimulatedNode cloneVolume(SimulatedNode original) {
    SimulatedNode clone = cluster.cloneNode(original);
    clone.rollBackDisk(original.captureDisk());
    return clone;
  }

  /** Returns a stopped node with the identity and the disk of B, at another address. */
  private SimulatedNode stopClusterAndCloneNodeB() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(SimulatedNode::crash);
    SimulatedNode clone = cloneVolume(nodeB);
    cluster.setBootstrapNodes(cluster.getNodes());
    return clone;
  }

  /** Starts A and B in one partition, and C and {@code clone} in another. */
  private List<Call> commitOnBothSides(SimulatedNode clone) {
    return commitOnBothSides(List.of(nodeC, clone));
  }

  /** Starts the nodes of {@code cloneSide} in one partition, and all others in another. */
  private List<Call> commitOnBothSides(List<SimulatedNode> cloneSide) {
    SimulatedClient client = cluster.addClient();
    SimulatedClient cloneClient = cluster.addClient();
    cluster.isolatePeers(
        ImmutableList.<SimulatedPeer>builder().addAll(cloneSide).add(cloneClient).build());
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(40);
    Call call = startCommit(client, createCheckedPut("ada"));
    assertCommitted(call);
    Call rival = startCommit(cloneClient, createCheckedPut("bob"));
    rival.awaitResult();
    return List.of(call, rival);
  }
}
