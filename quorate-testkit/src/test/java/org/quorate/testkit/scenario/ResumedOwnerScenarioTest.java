package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.FINAL_MERGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.scenario.NodeState.stopAfterServing;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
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
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
    dropMessages(ELECTION);
    runSeconds(5);
    stopAfterServing(nodeC, epoch, getStoredRecord(nodeC, KEY));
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
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB, nodeC);
    runSeconds(2);
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    elections.remove();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    // Until C knows that the successor is active, it lets no owner retire the epoch.
    waitUntil(() -> nodeC.getStatus().getRolesCount() == 1);
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);

    cluster.isolatePeers(List.of(nodeA, nodeB));
    dropMessages(ELECTION);
    runSeconds(2);
    nodeA.start();
    nodeB.start();
    runSeconds(20);
    Record forked =
        getStoredRecord(nodeA, KEY).toBuilder()
            .setVersion(2)
            .setValue(ByteString.copyFromUtf8("bob"))
            .build();
    stopAfterServing(nodeA, epoch, forked);
    stopAfterServing(nodeB, epoch, forked);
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
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB, nodeC);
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
}
