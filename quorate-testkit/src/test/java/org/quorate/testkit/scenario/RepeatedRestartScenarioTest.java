package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageRule;

/** A restart that follows a resumption or a restore (R7). */
class RepeatedRestartScenarioTest extends ConflictScenario {
  @Test
  void ownerThatFailsAfterResumptionSetsNothingAside() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    MessageRule elections = dropMessages(ELECTION);
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB, nodeC);
    runSeconds(1);

    nodeC.crash();
    elections.remove();
    runSeconds(25);
    assertThat(getRoute().getEpoch()).isGreaterThan(epoch);
    nodeC.start();
    runSeconds(30);
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY)).contains(nodeC);
    assertThat(nodeC.getArchivedRecords()).isEmpty();
    verifyRecord(1, "10");
  }

  /** The chosen route lists a resumption of the fork's epoch, but not that of the fork. */
  @Test
  void forkOfEpochThatNetworkHasResumedSetsItsCommitsAside() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(20);
    cluster.addNodes(4);
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("ada")));
    runSeconds(2);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    nodeA.start();
    nodeB.start();
    runSeconds(20);
    assertCommitted(startCommit(forkClient, createCheckedPut("bob")));

    removeNetworkFaults();
    runSeconds(60);
    assertBothChainsAreStopped();
    keepBranchOf(nodeC);

    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      assertThat(node.getArchivedRecords())
          .extracting(record -> record.getValue().toStringUtf8())
          .contains("bob");
    }
    assertOneChainServes("ada");
  }

  @Test
  void revivedNetworkResumesAgainAlthoughClientReportsLaterEpoch() {
    SimulatedClient staleClient = restoreNetworkAndCrashIt();

    cluster.getNodes().forEach(SimulatedNode::start);

    assertResumesDuringReads(staleClient);
  }

  @Test
  void revivedNetworkResumesWithoutOneOwnerAlthoughClientReportsLaterEpoch() {
    SimulatedClient staleClient = restoreNetworkAndCrashIt();

    nodeA.start();
    nodeB.start();

    assertResumesDuringReads(staleClient);
  }

  @Test
  void revivedOwnersThatAreRolledBackDoNotResumeWhileClientReportsLaterEpoch() {
    restoreNetworkAndCrashIt();
    List<SimulatedNode> founders = List.of(nodeA, nodeB, nodeC);
    List<DiskImage> images = founders.stream().map(SimulatedNode::captureDisk).toList();
    cluster.setBootstrapNodes(founders);
    founders.forEach(SimulatedNode::start);
    cluster.addNodes(4);
    cluster.waitUntilSettled();
    SimulatedClient informedClient = addClient();
    assertCommitted(startCommit(informedClient, createRevivedPut("ada")));
    SimulatedClient newClient = cluster.addClient();
    for (int index = 0; index < founders.size(); index++) {
      founders.get(index).rollBackDisk(images.get(index));
    }
    cluster.isolatePeers(List.of(nodeA, nodeB, nodeC, informedClient, newClient));

    founders.forEach(SimulatedNode::start);
    for (int second = 0; second < 20; second++) {
      informedClient.startSnapshot(List.of(KEY));
      runSeconds(1);
    }

    assertUnreadable(newClient);
  }

  @Test
  void shardWithFullResumptionListServesAndChangesOwners() {
    cluster =
        SimulatedCluster.startNodes(
            1,
            createSettings()
                .withGenesis(genesis -> genesis.setSingleNode(true))
                .withoutInvariantChecks());
    nodeA = cluster.getNodes().get(0);
    Configuration configuration = getConfiguration(ByteString.copyFromUtf8(KEY));
    StoredResumptions.addResumptions(
        List.of(nodeA),
        configuration,
        Branches.MAX_RESUMPTION_COUNT - 1 - configuration.getRoute().getResumptionsCount());
    nodeA.restart();
    runSeconds(20);
    Route fullRoute = getRoute();
    assertThat(fullRoute.getResumptionsCount()).isEqualTo(Branches.MAX_RESUMPTION_COUNT);

    nodeA.restart();
    cluster.addNodes(2);
    runSeconds(60);

    writeRecords(Map.of(KEY, "10"));
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
    assertThat(getRoute().getResumptionsList())
        .hasSize(Branches.MAX_RESUMPTION_COUNT)
        .startsWith(fullRoute.getResumptions(1));
    assertThat(cluster.getOwners(KEY)).hasSize(3);
    verifyRecord(1, "10");
  }

  private void assertResumesDuringReads(SimulatedClient staleClient) {
    for (int second = 0; second < 30; second++) {
      staleClient.startSnapshot(List.of(KEY));
      runSeconds(1);
    }
    assertThat(nodeA.getStatus().getRolesList())
        .anyMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 1, "10"));
  }

  /** Returns a client that knows a later epoch than the restored network has reached. */
  private SimulatedClient restoreNetworkAndCrashIt() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> nodes = cluster.getNodes();
    List<DiskImage> backups = nodes.stream().map(SimulatedNode::captureDisk).toList();
    for (int handoffCount = 0; handoffCount < 5; handoffCount++) {
      restartThroughHandoff(nodeB);
    }
    SimulatedClient staleClient = addClient();
    staleClient.readSnapshot(List.of(KEY));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).restoreFiles(backups.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    runSeconds(20);
    recoverShards();
    cluster.waitUntilSettled();
    nodes.forEach(SimulatedNode::crash);
    return staleClient;
  }
}
