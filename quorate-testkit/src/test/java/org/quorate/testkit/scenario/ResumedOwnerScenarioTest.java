package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.FINAL_MERGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * Whether an owner that resumed its role, and is active in no successor, sets its records aside.
 */
class ResumedOwnerScenarioTest extends Scenario {
  @Test
  void upgradedOwnerThatSuccessorNamesSetsNothingAside() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(FINAL_MERGE.and(matchSenders(nodeC)));
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch + 1, RolePhase.ROLE_JOINING, nodeC);
    cluster.isolatePeers(List.of(nodeC));
    dropMessages(ELECTION);
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
    runSeconds(5);
    stopWithoutResumedStart(nodeC, epoch);
    nodeA.crash();
    nodeB.crash();
    removeNetworkFaults();

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(40);
    cluster.waitUntilSettled();

    assertThat(nodeC.getArchivedRecords()).isEmpty();
    verifyRecord(1, "10");
  }

  /** The successor names an earlier start of A than the one that resumed the fork. */
  @Test
  void upgradedForkOfEpochThatNetworkHasResumedSetsItsCommitsAside() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    long epoch = getRoute().getEpoch();
    MessageRule elections = dropMessages(ELECTION);
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    runSeconds(2);
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    elections.remove();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    dropMessages(ELECTION);
    runSeconds(2);
    nodeA.start();
    nodeB.start();
    runSeconds(20);
    assertCommitted(startCommit(forkClient, createCheckedPut("bob")));
    runSeconds(2);
    stopWithoutResumedStart(nodeA, epoch);
    stopWithoutResumedStart(nodeB, epoch);
    removeNetworkFaults();

    nodeA.start();
    nodeB.start();
    runSeconds(90);

    assertThat(nodeA.getArchivedRecords())
        .extracting(record -> record.getValue().toStringUtf8())
        .contains("bob");
  }

  /** The successor was proposed before the restart, so it lists no resumption. */
  @Test
  @ExpectedToFail(value = "resumed-owner-sets-records-aside", withExceptions = AssertionError.class)
  void ownerThatResumesWithAcceptedSuccessorSetsNothingAside() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    MessageRule accepts =
        dropMessages(
            matchMessage(message -> message.getSuccessorReply().getIsAccept())
                .and(envelope -> !envelope.sender().equals(envelope.recipient())));
    nodeB.restart();
    awaitMatches(accepts, 2);
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    runSeconds(1);

    nodeC.crash();
    accepts.remove();
    runSeconds(60);
    nodeC.start();
    runSeconds(30);
    cluster.waitUntilSettled();

    verifyRecord(1, "10");
    assertThat(nodeC.getArchivedRecords()).isEmpty();
  }

  /** Stops {@code node}, with its resumed role of {@code epoch} as an earlier release stored it. */
  private static void stopWithoutResumedStart(SimulatedNode node, long epoch) {
    NodeStore store = new NodeStore(node.getStorage(), () -> 0);
    ByteString key = NodeStore.Table.ROLES.createKey(Shards.ROOT, epoch);
    RoleState state = store.getMessage(key, RoleState.parser());
    assertThat(state.getResumed()).isTrue();
    assertThat(state.getRetired()).isFalse();
    store.putMessage(key, state.toBuilder().clearResumedStartMillis().build());
    store.sync(() -> {});
    node.rollBackDisk(node.getStorage().captureSyncedImage());
  }
}
