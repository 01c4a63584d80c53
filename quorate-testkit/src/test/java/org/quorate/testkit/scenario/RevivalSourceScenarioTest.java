package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** Which copies a revival merges, and which running owners stop it. */
class RevivalSourceScenarioTest extends Scenario {
  @Test
  void mergeDoesNotReplaceMajorityThatReturnsMeanwhile() {
    startCluster(5, createSettings().withoutInvariantChecks());
    List<SimulatedNode> lostOwners = cluster.getOwners(KEY).subList(2, 5);
    List<SimulatedNode> survivors = List.of(nodeA, nodeB);
    SimulatedClient client = addClient();
    Partition partition = cluster.isolatePeers(lostOwners);
    // Without a handoff, the sources of the merge keep their roles.
    dropMessages(ELECTION);
    cluster.setBootstrapNodes(survivors);
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    MessageRule pages = holdMessages(RANGE_REPLY.and(matchSenders(nodeA, nodeB)));
    var unused = operator.startRevival(createPlan(operator));
    awaitMatches(pages, 1);
    operator.crash();
    partition.heal();
    assertCommitted(startCommit(client, createCheckedPut("ada")));

    pages.release();
    runSeconds(10);
    removeNetworkFaults();
    runSeconds(30);

    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
    assertThat(survivors).allMatch(node -> getCount(node, "shards_revived") == 0);
    assertThat(cluster.getOwners(KEY)).as("the active owners").containsAll(survivors);
  }

  /** The state of the restored nodes once they have met the survivors. */
  enum ForkState {
    /** They have chosen a successor, which lists their resumption. */
    HANDED_OFF,
    /** An earlier release has served in their resumed role, of which no survivor is an owner. */
    RESUMED,
    /** They have retired that role, and cannot archive its rows. */
    RETIRED
  }

  @ParameterizedTest
  @EnumSource
  void revivalOmitsRowsOfFork(ForkState state) {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    long imageEpoch = getRoute().getEpoch();
    List<SimulatedNode> addedNodes = cluster.addNodes(2);
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("ada")));
    runSeconds(2);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
    (state == ForkState.RETIRED ? addedNodes.get(0) : nodeC).crash();
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    dropMessages(ELECTION.and(envelope -> state != ForkState.HANDED_OFF));
    nodeA.start();
    nodeB.start();
    runSeconds(30);
    if (state == ForkState.HANDED_OFF) {
      for (int commitCount = 0; commitCount < 3; commitCount++) {
        assertCommitted(startCommit(forkClient, createBlindPut("fork")));
      }
    } else {
      Record forked =
          NodeState.getStoredRecord(nodeA, KEY).toBuilder()
              .setVersion(4)
              .setValue(ByteString.copyFromUtf8("fork"))
              .build();
      for (SimulatedNode node : List.of(nodeA, nodeB)) {
        NodeState.stopAfterServing(node, imageEpoch, forked);
        node.start();
      }
      awaitPhase(imageEpoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);
    }
    runSeconds(2);
    List.of(nodeA, nodeB).forEach(node -> node.setArchiveFailing(true));
    removeNetworkFaults();
    // The fork could otherwise choose a successor before it hears of the network.
    MessageRule elections = dropMessages(ELECTION.and(envelope -> state == ForkState.RESUMED));
    runSeconds(15);
    elections.remove();

    reviveShard();

    List.of(nodeA, nodeB).forEach(node -> node.setArchiveFailing(false));
    runSeconds(120);
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 2, "ada"));
    assertThat(nodeA.getArchivedRecords())
        .anyMatch(record -> record.getValue().toStringUtf8().equals("fork"));
  }

  @Test
  void revivalMergesFormerCopyIntoOrphanedRows() {
    startCluster(4, createSettings().withoutInvariantChecks());
    writeRecords(Map.of("damaged", "intact"));
    runSeconds(2);
    nodeA.drain(/* leaving= */ false);
    waitUntil(() -> !nodeA.isRunning());
    writeRecords(Map.of(KEY, "9"));
    runSeconds(2);
    List<ByteString> lostKeys = new ArrayList<>(nodeB.getStorage().getVisibleEntries().keySet());
    lostKeys.removeIf(key -> !NodeStore.Table.ROLES.containsKey(key));
    lostKeys.add(RecordCodec.createStorageKey(ByteString.copyFromUtf8("damaged")));
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    lostKeys.forEach(nodeB::loseStoredKey);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    nodeA.start();
    nodeB.start();
    runSeconds(30);

    reviveShard();

    assertThat(cluster.readRecords(List.of(KEY, "damaged")))
        .isEqualTo(Map.of(KEY, "9", "damaged", "intact"));
  }

  private void reviveShard() {
    SimulatedClient operator = cluster.addClient();
    assertThat(operator.startRevival(createPlan(operator)).awaitResult()).isEqualTo(Result.DONE);
  }

  private static RevivalPlan createPlan(SimulatedClient operator) {
    return Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
  }
}
