package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** A node that returns may have the last copy of a record or of a lock. */
class FormerOwnerScenarioTest extends Scenario {
  @Test
  void revivalMergesCopiesOfRollingBackup() {
    startCluster(4, createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> images = new LinkedHashMap<>();
    Map<String, String> records = new LinkedHashMap<>(Map.of(KEY, "10"));
    for (SimulatedNode node : cluster.getNodes()) {
      if (cluster.getOwners(KEY).contains(node)) {
        // Only this copy and the later ones have the record.
        records.put("copy/" + images.size(), "1");
        writeRecords(records);
      }
      drainNode(node);
      images.put(node, node.captureDisk());
      node.start();
      runSeconds(30);
      cluster.waitUntilSettled();
    }
    images.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(180);

    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan = createPlan(operator);
    assertThat(plan.survivors()).hasSizeGreaterThanOrEqualTo(3);
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);

    cluster.waitUntilSettled();
    assertThat(cluster.readRecords(List.copyOf(records.keySet()))).isEqualTo(records);
  }

  @Test
  void formerOwnerKeepsRecordsUntilSuccessorsAnswer() {
    List<SimulatedNode> successors = handOffAndStopSuccessors();

    nodeA.start();
    runSeconds(180);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(1);

    // The node stays without a role.
    nodeA.getStorage().setDiskLimitBytes(1);
    successors.forEach(SimulatedNode::start);
    runSeconds(180);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isZero();
    assertThat(nodeA.getArchivedRecords()).isEmpty();
  }

  @Test
  void leavingFormerOwnerArchivesRecordsIfNoSuccessorAnswers() {
    handOffAndStopSuccessors();

    nodeA.start();
    nodeA.drain(/* leaving= */ true);
    waitUntil(() -> !nodeA.isRunning());

    assertThat(listArchivedValues(nodeA)).containsExactly("10");
  }

  @Test
  void returningOwnerArchivesLockThatRevivedShardAbandons() {
    startCluster(3, createSettings().withoutInvariantChecks());
    nodeC.crash();
    // A version below the revived one would keep the lock by itself.
    Write imported = new Write.Put(new byte[] {'8'}, HIGH_VERSION);
    assertCommitted(startCommit(TransactionRequest.newBuilder().write(KEY, imported).build()));
    runSeconds(1);
    // The owners would also learn the outcome by counting each other's accepts.
    dropMessages(Messages.TO_NODE.and(Messages.OUTCOME.or(Messages.REGISTER_REPLY)));
    Call call = startCommit(createBlindPut("9"));
    assertCommitted(call);
    awaitLocks(KEY, 1, nodeA, nodeB);
    nodeA.crash();
    nodeB.crash();
    call.client().crash();
    removeNetworkFaults();
    nodeC.start();
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    assertThat(operator.startRevival(createPlan(operator)).awaitResult()).isEqualTo(Result.DONE);

    nodeA.start();
    nodeB.start();
    cluster.waitUntilSettled();
    runSeconds(30);

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(listArchivedValues(nodeA)).contains("9");
    assertThat(listArchivedValues(nodeB)).contains("9");
  }

  private List<SimulatedNode> handOffAndStopSuccessors() {
    startCluster(4, createSettings().withoutInvariantChecks());
    drainNode(nodeA);
    List<SimulatedNode> successors = cluster.getOwners(KEY);
    assertThat(successors).doesNotContain(nodeA);
    successors.forEach(SimulatedNode::crash);
    return successors;
  }

  private void drainNode(SimulatedNode node) {
    node.drain(/* leaving= */ false);
    waitUntil(() -> !node.isRunning());
  }

  private static RevivalPlan createPlan(SimulatedClient operator) {
    return Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
  }

  private static List<String> listArchivedValues(SimulatedNode node) {
    return Lists.transform(node.getArchivedRecords(), record -> record.getValue().toStringUtf8());
  }
}
