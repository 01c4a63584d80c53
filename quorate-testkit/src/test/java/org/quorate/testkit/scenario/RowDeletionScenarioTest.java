package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Partition;

/** A record is deleted only if the chosen owners have it, or once it is set aside. */
class RowDeletionScenarioTest extends Scenario {
  @Test
  void soleOwnerKeepsRecordsWhoseRoleIsDamaged() {
    cluster = SimulatedCluster.startNodes(1, createSettings());
    writeRecords(Map.of(KEY, "10"));
    SimulatedNode owner = cluster.getNodes().get(0);
    damageRoles(owner);
    owner.start();
    runSeconds(30);
    owner.restart();
    runSeconds(30);

    assertThat(getStoredRecord(owner, KEY).getVersion()).isEqualTo(1);
    assertThat(owner.getStatus().getWarningsList()).anyMatch(text -> text.contains("--invite"));
    assertThat(reviveShard(cluster.addClient())).isEqualTo(Result.DONE);
    runSeconds(30);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(owner.getStatus().getWarningsList()).isEmpty();
    assertThat(owner.getArchivedRecords()).isEmpty();
  }

  @Test
  void ownerWithDamagedRoleRejoinsWithoutArchive() {
    startCluster(3);
    damageRoles(nodeA);

    nodeA.start();
    runSeconds(60);

    assertThat(cluster.getOwners(KEY)).contains(nodeA);
    assertThat(nodeA.getStatus().getWarningsList()).isEmpty();
    assertThat(nodeA.getArchivedRecords()).isEmpty();
  }

  @Test
  void forwardingPointerIsNoProofForRecordsOfLaterDamagedRole() {
    startCluster(3);
    nodeA.drain(/* leaving= */ false);
    SimulatedNode substitute = cluster.addNode();
    waitUntil(() -> !nodeA.isRunning());
    nodeA.start();
    substitute.crash();
    runSeconds(30);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "9"));
    List<ByteString> roleKeys = listRoleKeys(nodeA);
    assertThat(roleKeys).hasSize(2);
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    nodeA.loseStoredKey(roleKeys.get(1));

    List.of(nodeB, nodeC, substitute).forEach(SimulatedNode::start);
    runSeconds(90);
    cluster.waitUntilSettled();
    // The node does not become an owner again.
    dropMessages(envelope -> envelope.message().hasStageRequest());
    nodeA.start();
    runSeconds(180);

    assertThat(listArchivedValues(nodeA)).containsExactly("9");
  }

  @Test
  void leavingNodeArchivesRecordsWhoseRoleIsDamaged() {
    startCluster(3);
    damageRoles(nodeA);
    nodeB.crash();
    nodeC.crash();
    nodeA.start();

    nodeA.drain(/* leaving= */ true);
    waitUntil(() -> !nodeA.isRunning());

    assertThat(listArchivedValues(nodeA)).containsExactly("10");
  }

  @Test
  void returningOwnersArchiveCommitsThatRevivalOmitted() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Partition partition = cluster.isolatePeers(List.of(nodeC));
    writeRecords(Map.of(KEY, "9"));
    nodeA.crash();
    nodeB.crash();
    partition.heal();
    runSeconds(15);
    assertThat(reviveShard(cluster.addClient())).isEqualTo(Result.DONE);

    nodeA.start();
    nodeB.start();
    cluster.waitUntilSettled();
    runSeconds(120);

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(listArchivedValues(nodeA)).containsExactly("9");
    assertThat(listArchivedValues(nodeB)).containsExactly("9");
    assertThat(nodeC.getArchivedRecords()).isEmpty();
  }

  @Test
  void keepsRecordsWhileArchiveFails() {
    startCluster(3);
    damageRoles(nodeA);
    nodeB.crash();
    nodeC.crash();
    nodeA.start();
    runSeconds(1);
    nodeA.drain(/* leaving= */ true);
    runSeconds(1);

    nodeA.setDiskFull(true);
    runSeconds(30);

    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(1);
    nodeA.setDiskFull(false);
    waitUntil(() -> !nodeA.isRunning());
    assertThat(listArchivedValues(nodeA)).containsExactly("10");
  }

  @Test
  void deletesOtherRecordsWhileArchiveFails() {
    startCluster(3);
    damageRoles(nodeA);
    nodeB.crash();
    nodeC.crash();
    nodeA.start();
    nodeA.setArchiveFailing(true);
    nodeA.drain(/* leaving= */ true);
    runSeconds(1);
    String laterKey =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "copied/" + index)
            .filter(key -> computePrefix(key) > computePrefix(KEY))
            .findFirst()
            .orElseThrow();
    installCopiedRecord(nodeA, laterKey);

    runSeconds(30);

    assertThat(getStoredRecord(nodeA, laterKey).getVersion()).isZero();
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(1);
    nodeA.setArchiveFailing(false);
    waitUntil(() -> !nodeA.isRunning());
    assertThat(listArchivedValues(nodeA)).containsExactly("10");
  }

  @Test
  void shardThatIsCreatedEmptyHasNoRecordOfEarlierCopy() {
    startCluster(12, createSettings().withoutInvariantChecks());
    runSeconds(15);
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(plan.survivors()).isEmpty();
    Peer chosen = Peer.decode(plan.configuration().getRoute().getOwners(0));
    SimulatedNode owner =
        Iterables.find(cluster.getRunningNodes(), node -> node.getHost().getPeer().equals(chosen));
    installCopiedRecord(owner, KEY);

    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);

    assertThat(getStoredRecord(owner, KEY).getVersion()).isZero();
    assertThat(listArchivedValues(owner)).containsExactly("copied");
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).hasSizeGreaterThan(1);
  }

  @Test
  void replacedOwnerDeletesLargeRecordsOneAtATimeWithoutArchive() {
    startCluster(3);
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    installRecords(
        IntStream.range(0, 16)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(ByteString.copyFromUtf8("photo/" + index))
                        .setVersion(1)
                        .setValue(value)
                        .build())
            .toList());
    nodeA.crash();
    cluster.addNode();
    runSeconds(30);
    cluster.waitUntilSettled();
    nodeA.start();
    nodeA.getStorage().setDiskLimitBytes(1);

    cluster.waitUntil(() -> getCount(nodeA, "rows_collected") > 0, SETTLE_BOUND);

    // The first page may also have the small record.
    assertThat(getCount(nodeA, "rows_collected")).isLessThanOrEqualTo(2);
    waitUntil(() -> getCount(nodeA, "rows_collected") >= 17);
    assertThat(nodeA.getArchivedRecords()).isEmpty();
  }

  @Test
  void refusesRevivalIfOnlyOperatorMissesOwners() {
    startCluster(4);
    runSeconds(15);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    SimulatedClient operator = cluster.addClient();
    cluster.blockLinks(List.of(operator), owners);
    var fences =
        watchMessages(
            envelope ->
                envelope.message().getReviveRequest().getStep() == ReviveRequest.Step.FENCE);

    assertThat(reviveShard(operator)).isEqualTo(Result.OWNER_RUNNING);

    assertThat(fences).isEmpty();
    runSeconds(30);
    verifyRecord(1, "10");
  }

  @Test
  void refusesRevivalOnNodeThatHasNotFoundNetwork() {
    startCluster(3);
    cluster.setBootstrapNodes(List.of());
    cluster.setBootstrapNodes(List.of(cluster.addNode()));
    runSeconds(15);

    assertThat(reviveShard(cluster.addClient())).isEqualTo(Result.NETWORK_UNKNOWN);

    assertThat(cluster.sumCounters()).doesNotContainKey("shards_revived");
  }

  private static Result reviveShard(SimulatedClient operator) {
    return operator
        .startRevival(
            Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus())))
        .awaitResult();
  }

  /** Gives {@code node} a record without a role, as an unfinished copy or a former role does. */
  private static void installCopiedRecord(SimulatedNode node, String key) {
    Record record =
        Record.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setVersion(1)
            .setValue(ByteString.copyFromUtf8("copied"))
            .build();
    node.getStorage()
        .installEntry(
            RecordCodec.createStorageKey(record.getKey()), RecordCodec.encodeValue(record));
    node.reloadDigests();
  }

  private static long computePrefix(String key) {
    return Shards.getShardAt(Keys.computePosition(ByteString.copyFromUtf8(key)), /* depth= */ 8);
  }

  private static void damageRoles(SimulatedNode node) {
    listRoleKeys(node).forEach(node::loseStoredKey);
  }

  private static List<ByteString> listRoleKeys(SimulatedNode node) {
    return node.getStorage().getVisibleEntries().keySet().stream()
        .filter(NodeStore.Table.ROLES::containsKey)
        .toList();
  }

  private static List<String> listArchivedValues(SimulatedNode node) {
    return node.getArchivedRecords().stream()
        .map(record -> record.getValue().toStringUtf8())
        .toList();
  }
}
