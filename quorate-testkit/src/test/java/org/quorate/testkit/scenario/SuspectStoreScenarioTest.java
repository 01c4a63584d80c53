package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** Stores whose files were restored in place, or only look so (R7). */
class SuspectStoreScenarioTest extends ForkScenario {
  /** The second start finds no evidence in the files. */
  @Test
  void restoredVoterWaitsForOtherVoterOfCommit() {
    startCluster(3);
    SimulatedClient client = addClient();
    runSeconds(30);
    nodeC.crash();
    DiskImage image = nodeA.captureDisk();
    assertCommitted(startCommit(client, createCheckedPut("ada")));
    nodeB.crash();
    nodeA.restoreFilesUnrecognized(image);
    nodeC.start();

    for (int startCount = 0; startCount < 2; startCount++) {
      nodeA.restart();
      runSeconds(120);
      assertUnreadable(client);
    }

    assertThat(nodeA.getStatus().getWarningsList())
        .anyMatch(text -> text.contains("were restored") && text.contains("every owner answers"));
    nodeB.start();
    cluster.waitUntilSettled();
    verifyRecord(2, "ada");
  }

  @Test
  void ownersThatWereAllRestoredInPlaceWaitForOperator() {
    startCluster(3);
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    assertCommitted(startCommit(createCheckedPut("ada")));
    images.forEach(SimulatedNode::restoreFilesInPlace);

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(60);

    assertUnreadable(addClient());
    assertThat(nodeA.getStatus().getWarningsList())
        .anyMatch(text -> text.contains("restored") && text.contains("quorate recover --invite"));
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 0", "3, 2, 0", "7, 7, 0", "7, 1, 2", "5, 1, 1"})
  void resumesWithEveryOwnerOrUnsuspectedMajority(int ownerCount, int suspectCount, int lostCount) {
    startCluster(ownerCount);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    owners.forEach(SimulatedNode::crash);
    owners.subList(0, suspectCount).forEach(SimulatedNode::changeFileOwner);

    owners.subList(0, ownerCount - lostCount).forEach(SimulatedNode::start);
    runSeconds(15);

    assertCommitted(startCommit(createCheckedPut("ada")));
  }

  @Test
  void suspicionEndsWithHandoff() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::changeFileOwner);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    cluster.getNodes().forEach(SimulatedNode::crash);

    nodeA.start();
    nodeB.start();
    runSeconds(15);

    assertCommitted(startCommit(createCheckedPut("ada")));
  }

  @Test
  void revivalEndsWaitForLostOwner() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::changeFileOwner);
    nodeA.start();
    nodeB.start();
    runSeconds(30);

    recoverShards();

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  /** From volume snapshots they fork, and from restored files they do not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRestoredFoundersStopNoShardOfSplitNetwork(boolean isFileRestore) {
    SimulatedClient client = commitAndRollBackTwoOwners(20);
    List<SimulatedNode> founders = List.of(nodeA, nodeB);
    if (isFileRestore) {
      founders.forEach(node -> node.restoreFilesUnrecognized(node.captureDisk()));
    }
    partition = cluster.isolatePeers(founders);
    founders.forEach(SimulatedNode::start);
    runSeconds(30);
    assertThat(nodeA.getStatus().getRoles(0).getPhase())
        .isEqualTo(isFileRestore ? RolePhase.ROLE_SUSPENDED : RolePhase.ROLE_ACTIVE);

    partition.heal();

    List<String> keys = IntStream.range(0, 32).mapToObj(index -> "item/" + index).toList();
    for (int second = 0; second < 30; second++) {
      cluster.writeRecords(Maps.toMap(keys, key -> "value"));
      runSeconds(1);
    }
    cluster.waitUntilSettled();
    assertThat(client.getSession().getRouteCache().getMaxDepth()).isPositive();
    verifyRecord(2, "ada");
  }
}
