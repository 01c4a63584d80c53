package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.api.TransactionResult;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.GrayFailure;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Which owners are replaced, and which are not (R11). */
@Tag("slow")
class FailureDetectorScenarioTest extends Scenario {
  /** The heartbeats of the shard that the node has rejoined keep it healthy for every co-owner. */
  @Test
  void probesOwnerWithNewIncarnationInAnotherShard() {
    long shard = startTwoShardsWithSameOwners();
    SimulatedNode proposer = findOwner(0);
    SimulatedNode wiped = findOwner(6);
    // Only the proposer learns of the absent roles, and it can replace only one of them.
    dropMessages(matchElectionsOutsideShard(shard).and(matchSenders(proposer)));
    MessageRule absenceReports =
        dropMessages(
            matchMessage(
                    message ->
                        message.getHeartbeat().getEntriesList().stream()
                            .anyMatch(entry -> entry.getPhase() != RolePhase.ROLE_ACTIVE))
                .and(matchSenders(wiped))
                .and(matchRecipients(proposer).negate()));
    wiped.wipeDisk();
    wiped.start();
    waitUntil(() -> cluster.getOwners(KEY).contains(wiped));
    cluster.runFor(Duration.ofMillis(50));
    assertThat(cluster.getShardMap().isFullyReplicated(7)).isFalse();

    absenceReports.remove();

    waitUntil(() -> cluster.getShardMap().isFullyReplicated(7));
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @EnumSource(value = GrayFailure.class, names = "CUT_LINK", mode = EnumSource.Mode.EXCLUDE)
  void replacesUselessOwnerWithoutFlapping(GrayFailure failure) {
    startCluster(9, createSettings().withGenesis(unused -> Invite.DEFAULT_GENESIS.toBuilder()));
    long epoch = getRoute().getEpoch();

    Runnable repair = failure.injectInto(cluster, nodeB);
    commitForSeconds(30);

    assertThat(isOwner(nodeB)).isFalse();
    List<Envelope> stageRequests =
        watchMessages(matchKind(Message.BodyCase.STAGE_REQUEST).and(matchRecipients(nodeB)));
    commitForSeconds(120);
    if (failure == GrayFailure.LOSSY_LINK) {
      // Such a peer looks healthy while it owns nothing, so it gets another try.
      assertThat(getRoute().getEpoch()).isLessThanOrEqualTo(epoch + 3);
    } else {
      assertThat(getRoute().getEpoch()).isEqualTo(epoch + 1);
      assertThat(stageRequests).isEmpty();
    }
    repair.run();
    assertThat(
            cluster.pollUntil(() -> isOwner(nodeB), Duration.ofSeconds(1), Duration.ofMinutes(5)))
        .isTrue();
    verifyRecord(151, "9");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void keepsBothEndsOfCutLink(int firstOwnerIndex) {
    startCluster(9);
    long epoch = getRoute().getEpoch();
    List<SimulatedNode> first = List.of(findOwner(firstOwnerIndex));
    List<SimulatedNode> second = List.of(findOwner(firstOwnerIndex + 1));

    cluster.blockLinks(first, second);
    cluster.blockLinks(second, first);
    commitForSeconds(120);

    assertThat(getRoute().getEpoch()).isEqualTo(epoch);
    restartThroughHandoff(second.get(0));
    assertThat(cluster.getOwners(KEY)).containsAll(first).containsAll(second);
    verifyRecord(121, "9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesNothingToOtherNodesDuringShortOutage(boolean crashes) {
    startCluster(9);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    long shard = getRoute().getShard();
    List<Envelope> requests =
        watchMessages(
            matchMessage(message -> message.getStageRequest().getShard() == shard)
                .and(matchRecipients(owners).negate()));

    if (crashes) {
      nodeB.crash();
    } else {
      nodeB.pause();
    }
    runSeconds(9);
    if (crashes) {
      nodeB.start();
    } else {
      nodeB.resume();
    }
    runSeconds(60);

    assertThat(requests).isEmpty();
    assertThat(cluster.getOwners(KEY)).isEqualTo(owners);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_000, 4_000})
  void evictsNoRunningOwnerBeforeDeadOne(int joinDelayMillis) {
    startCluster(7);
    List<SimulatedNode> survivors =
        cluster.getOwners(KEY).stream().filter(node -> !node.equals(findOwner(0))).toList();
    ByteString dead = getRoute().getOwners(0);
    List<Envelope> handoffs = watchMessages(matchKind(Message.BodyCase.HANDOFF));

    findOwner(0).crash();
    cluster.runFor(Duration.ofMillis(joinDelayMillis));
    cluster.addNodes(4);
    cluster.waitUntilSettled();

    Route first =
        handoffs.get(0).message().getHandoff().getSuccessors().getConfigurations(0).getRoute();
    assertThat(first.getOwnersList())
        .containsAll(Lists.transform(survivors, node -> node.getHost().getPeer().encode()));
    assertThat(getRoute().getOwnersList()).doesNotContain(dead);
  }

  @Test
  void survivesTwoMoreFailuresDuringCopyToSubstitutesOfTwoOwners() {
    startCluster(9);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    long epoch = getRoute().getEpoch();
    dropMessages(Messages.RANGE_REPLY.and(matchRecipients(owners).negate()));

    owners.subList(0, 2).forEach(SimulatedNode::crash);
    waitUntil(() -> getRoute().getEpoch() > epoch && cluster.getOwners(KEY).size() == 5);
    owners.subList(2, 4).forEach(SimulatedNode::crash);
    removeNetworkFaults();
    runSeconds(20);

    verifyRecord(1, "10");
  }

  @Test
  void replacesDeadOwnerWhileEpochsKeepChanging() {
    startCluster(9);

    nodeA.crash();
    for (int round = 0; round < 10; round++) {
      nodeB.restart();
      runSeconds(3);
    }

    assertThat(isOwner(nodeA)).isFalse();
    assertThat(isOwner(nodeB)).isTrue();
  }

  @Test
  void replacesDeadCopyWhoseOriginalRunsInAnotherShard() {
    // Every co-owner hears from the original.
    long shard = startTwoShardsWithSameOwners();
    SimulatedNode original =
        cluster.getOwners(KEY).stream()
            .filter(node -> node.getStatus().getRolesCount() == 2)
            .findFirst()
            .orElseThrow();
    dropMessages(matchElectionsOutsideShard(shard));
    original.pause();
    SimulatedNode copy = cluster.cloneNode(original);
    waitUntil(() -> cluster.getOwners(KEY).contains(copy));
    original.resume();
    runSeconds(5);

    copy.crash();
    removeNetworkFaults();
    cluster.waitUntilSettled();

    assertThat(isOwner(copy)).isFalse();
  }

  @Test
  void keepsOverloadedOwnerThatDropsMostRequests() {
    startCluster(9);
    long epoch = getRoute().getEpoch();
    TransferLoad load = new TransferLoad(this, 4);
    load.startWriters(4);
    Random random = cluster.createRandom();

    nodeB.getHost().setQueueDelay(Duration.ofSeconds(1));
    dropMessages(
        matchRecipients(nodeB)
            .and(matchKind(Message.BodyCase.HEARTBEAT))
            .and(envelope -> random.nextDouble() < 0.75));
    runSeconds(60);

    assertThat(getRoute().getEpoch()).isEqualTo(epoch);
    nodeB.getHost().setQueueDelay(Duration.ZERO);
    load.stopAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void commitsAfterRestartWhileMinorityOfDisksIsStalled(int nodeCount) {
    startCluster(nodeCount);
    cluster.getNodes().subList(1, 1 + nodeCount / 2).forEach(node -> node.setDiskFull(true));
    commitForSeconds(6);
    NetworkStatus status = cluster.addClient().getNetworkStatus();
    assertThat(status.isAvailable()).isTrue();
    assertThat(status.isAtTarget()).isFalse();

    nodeA.restart();
    runSeconds(15);

    assertCommitted(startCommit(createBlindPut("8")));
    cluster.getNodes().forEach(node -> node.setDiskFull(false));
    verifyRecord(8, "8");
  }

  @Test
  void reportsUnavailableWhileMajorityOfDisksIsFull() {
    startCluster(3);
    nodeA.setDiskFull(true);
    nodeB.setDiskFull(true);
    assertThat(startCommit(createCheckedPut("9")).awaitResult())
        .isNotInstanceOf(TransactionResult.Committed.class);
    runSeconds(5);

    assertThat(cluster.addClient().getNetworkStatus().isAvailable()).isFalse();

    nodeB.setDiskFull(false);
    runSeconds(1);
    assertThat(cluster.addClient().getNetworkStatus().isAvailable()).isTrue();
  }

  /** Returns the shard of {@link #KEY}. */
  private long startTwoShardsWithSameOwners() {
    startCluster(8);
    nodeC.crash();
    cluster.waitUntilSettled();
    return getRoute().getShard();
  }

  private static Predicate<Envelope> matchElectionsOutsideShard(long shard) {
    return Messages.ELECTION.and(
        matchMessage(message -> message.getSuccessorRequest().getRole().getShard() != shard));
  }

  private void commitForSeconds(int seconds) {
    SimulatedClient client = addClient();
    for (int second = 0; second < seconds; second++) {
      assertCommitted(startCommit(client, createBlindPut("9")));
      runSeconds(1);
    }
  }

  private SimulatedNode findOwner(int ownerIndex) {
    return findNode(
        requireNonNull(
            cluster
                .getNetwork()
                .findHost(Peer.decode(getRoute().getOwners(ownerIndex)).address())));
  }

  private boolean isOwner(SimulatedNode node) {
    return getRoute().getOwnersList().contains(node.getHost().getPeer().encode());
  }
}
