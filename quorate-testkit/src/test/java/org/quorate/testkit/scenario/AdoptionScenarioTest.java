package org.quorate.testkit.scenario;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** A commit that follows an adoption survives the return of a node with the abandoned history. */
class AdoptionScenarioTest extends Scenario {
  private static final String NEW_VALUE = "after the adoption";

  @Test
  void lateSnapshotOverwritesNoCommit() {
    adoptStaleMajority(/* advancesEpoch= */ false);

    verifyReturnKeepsCommits(List.of(nodeC));
  }

  @Test
  void ownerOfLaterEpochReplacesNoCommit() {
    adoptStaleMajority(/* advancesEpoch= */ true);

    verifyReturnKeepsCommits(List.of(nodeC));
  }

  @Test
  void waitsForSilentOwnerOfLaterEpoch() {
    adoptStaleMajority(/* advancesEpoch= */ true);

    assertUnreadable(cluster.addClient());
  }

  /** With five owners, a second damaged owner is not adopted, and merges the adopted one. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void returningVoterOverwritesNoCommitAfterDamage(int ownerCount) {
    startCluster(ownerCount, createSettings().withoutInvariantChecks());
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    List<SimulatedNode> damaged = owners.subList(0, ownerCount / 2);
    SimulatedNode lastVoter = Iterables.getLast(owners);
    dropMessages(Messages.ELECTION);
    owners.subList(ownerCount / 2, ownerCount - 1).forEach(SimulatedNode::crash);
    writeLaterVersions();
    owners.forEach(SimulatedNode::crash);
    removeNetworkFaults();
    damaged.forEach(node -> node.loseStoredKey(RecordCodec.createStorageKey(copyFromUtf8(KEY))));
    startNodes(owners.subList(0, ownerCount - 1));
    damaged.forEach(SimulatedNode::crash);
    damaged.get(0).adoptStore();
    startNodes(damaged);

    verifyReturnKeepsCommits(List.of(lastVoter));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advisedRevivalReplacesMissingOwner(boolean advancesEpoch) {
    adoptStaleMajority(advancesEpoch);
    assertThat(nodeA.getStatus().getWarningsList())
        .anyMatch(text -> text.contains("adopted") && text.contains("recover --invite FILE"));

    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    runSeconds(15);
    writeRecords(Map.of(KEY, NEW_VALUE));
    startNodes(List.of(nodeC));

    assertThat(cluster.getOwners(KEY)).contains(nodeC);
    assertThat(readKey()).isEqualTo(createValue(getFloor() + 2, NEW_VALUE));
  }

  @Test
  void resumesWithLatestVersionOnceEveryOwnerAnswers() {
    adoptStaleMajority(/* advancesEpoch= */ false);

    startNodes(List.of(nodeC));

    assertThat(readKey()).isEqualTo(createValue(4, "7"));
  }

  @Test
  void resumesBesideOwnerWithEmptyStore() {
    adoptStaleMajority(/* advancesEpoch= */ false);

    nodeC.wipeDisk();
    startNodes(List.of(nodeC));

    assertThat(readKey()).isEqualTo(createValue(1, "10"));
  }

  /** No restored store names the nodes that took the shard over after the backup. */
  @Test
  void ownersFromAfterBackupReplaceNoCommit() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> restored = cluster.getOwners(KEY);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(restored, SimulatedNode::captureDisk);
    replaceAllNodes();
    List<SimulatedNode> laterOwners = cluster.getOwners(KEY);
    writeLaterVersions();
    laterOwners.forEach(SimulatedNode::crash);
    images.forEach(SimulatedNode::restoreFiles);
    cluster.setBootstrapNodes(restored);
    startNodes(restored);
    recoverShards();
    writeRecords(Map.of(KEY, NEW_VALUE));

    startNodes(laterOwners);
    runSeconds(60);

    assertThat(readKey().getString()).isEqualTo(NEW_VALUE);
  }

  @Test
  void adoptedOwnerFromAfterBackupReplacesNoCommit() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> restored = cluster.getOwners(KEY);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(restored, SimulatedNode::captureDisk);
    replaceAllNodes();
    List<SimulatedNode> laterOwners = cluster.getOwners(KEY);
    writeLaterVersions();
    laterOwners.forEach(SimulatedNode::adoptStore);
    images.forEach(SimulatedNode::restoreFiles);
    restored.forEach(SimulatedNode::adoptStore);
    cluster.setBootstrapNodes(restored);
    startNodes(restored);
    writeRecords(Map.of(KEY, NEW_VALUE));

    startNodes(laterOwners);
    runSeconds(60);

    assertThat(readKey().getString()).isEqualTo(NEW_VALUE);
  }

  /** C answers without the role, so its later versions are not merged before the resumption. */
  @Test
  void ownerWithDamagedRolesOverwritesNoCommit() {
    adoptStaleMajority(/* advancesEpoch= */ false);
    dropMessages(Messages.matchSenders(nodeC));
    nodeC.start();
    runSeconds(1);
    nodeC.getStorage().getVisibleEntries().keySet().stream()
        .filter(NodeStore.Table.ROLES::containsKey)
        .toList()
        .forEach(nodeC::loseStoredKey);
    removeNetworkFaults();
    startNodes(List.of(nodeC));
    writeRecords(Map.of(KEY, NEW_VALUE));

    removeNetworkFaults();
    runSeconds(120);

    assertThat(readKey().getString()).isEqualTo(NEW_VALUE);
  }

  /**
   * The spare node has rows of the abandoned history, as after a copy that it never finished. After
   * a short failure, its copy starts before it has collected them.
   */
  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void rowsWithoutRoleOverwriteNoCommit(int failureSeconds) {
    startCluster(4, createSettings().withoutInvariantChecks());
    SimulatedNode spare =
        Iterables.find(cluster.getNodes(), node -> !cluster.getOwners(KEY).contains(node));
    installAbandonedRecord(spare);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    startNodes(List.of(nodeA, nodeB, nodeC));
    writeRecords(Map.of(KEY, NEW_VALUE));
    nodeC.crash();
    runSeconds(failureSeconds);

    startNodes(List.of(spare));

    assertThat(cluster.getOwners(KEY)).contains(spare);
    assertThat(readKey()).isEqualTo(createValue(2, NEW_VALUE));
  }

  /** A former owner has staged a later row beside its role. Its store is adopted, then copied. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void rowsOfCopyOfAdoptedStoreOverwriteNoCommit(int failureSeconds) {
    startCluster(4, createSettings().withoutInvariantChecks());
    SimulatedNode formerOwner = nodeC;
    long epoch = getRoute().getEpoch();
    formerOwner.startDrain(DrainMode.QUIT);
    waitUntil(() -> getRoute().getEpoch() > epoch);
    installAbandonedRecord(formerOwner);
    formerOwner.crash();
    runSeconds(30);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    formerOwner.restoreFiles(formerOwner.captureDisk());
    startNodes(owners);
    writeRecords(Map.of(KEY, NEW_VALUE));
    nodeB.crash();
    runSeconds(failureSeconds);

    startNodes(List.of(formerOwner));

    assertThat(cluster.getOwners(KEY)).contains(formerOwner);
    assertThat(readKey()).isEqualTo(createValue(2, NEW_VALUE));
  }

  private void installAbandonedRecord(SimulatedNode node) {
    Record abandoned = NodeState.getStoredRecord(nodeA, KEY).toBuilder().setVersion(9).build();
    node.getStorage()
        .installEntry(
            RecordCodec.createStorageKey(abandoned.getKey()), RecordCodec.encodeValue(abandoned));
  }

  /** Starts A and B from adopted copies with version 1. C has version 4, and stays stopped. */
  private void adoptStaleMajority(boolean advancesEpoch) {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> restored = List.of(nodeA, nodeB);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(restored, SimulatedNode::captureDisk);
    if (advancesEpoch) {
      restartThroughHandoff(nodeB);
    }
    writeLaterVersions();
    images.forEach(SimulatedNode::restoreFiles);
    if (advancesEpoch) {
      nodeC.crash();
    } else {
      nodeC.adoptStore();
    }
    restored.forEach(SimulatedNode::adoptStore);
    startNodes(restored);
  }

  private void writeLaterVersions() {
    List.of("9", "8", "7").forEach(value -> writeRecords(Map.of(KEY, value)));
  }

  private void startNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::start);
    runSeconds(60);
  }

  /** The shard may refuse the write. If it commits it, every later read has to return it. */
  private void verifyReturnKeepsCommits(List<SimulatedNode> returning) {
    TransactionResult result =
        startCommit(cluster.addClient(), createBlindPut(NEW_VALUE)).awaitResult();

    startNodes(returning);
    runSeconds(60);

    if (result instanceof TransactionResult.Committed) {
      assertThat(readKey().getString()).isEqualTo(NEW_VALUE);
    } else {
      assertThat(returning)
          .allMatch(node -> NodeState.getStoredRecord(node, KEY).getVersion() == 4);
    }
  }

  private VersionedValue readKey() {
    return cluster
        .addClient()
        .startSnapshot(List.of(KEY))
        .awaitResult()
        .orElseThrow(() -> new AssertionError("the shard of " + KEY + " is unavailable"))
        .get(KEY);
  }
}
