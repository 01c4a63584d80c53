package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

/** The network's status lists every running node, and names the cause of each wait. */
class StatusScenarioTest extends Scenario {
  private static final int ELIGIBILITY_MILLIS = 30_000;

  @Test
  void newNetworkAsksOnlyForMissingNodes() {
    cluster = new SimulatedCluster(createDefaultDelaySettings());
    SimulatedNode founder = cluster.addNode();

    for (String expected :
        List.of("Start two more nodes", "Start one more node", "reachable for 30 s")) {
      runSeconds(5);
      assertThat(founder.getStatus().getWarningsList())
          .singleElement()
          .asString()
          .contains(expected);
      cluster.addNode();
    }
  }

  @Test
  void listsRestartedNodeThatOwnsNothingAndIsNotInInvite() {
    startCluster(4, createDefaultDelaySettings());
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeC.crash();
    runSeconds(60);

    nodeC.start();
    runSeconds(10);
    assertThat(findStatus(nodeC).reply().getEligibilityWaitMillis()).isBetween(1L, 20_000L);

    runSeconds(30);
    assertThat(findStatus(nodeC).isEligible()).isTrue();
  }

  @Test
  void listsNodeInDiskCooldown() {
    startCluster(4);
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeC.getStorage().setDiskLimitBytes(1);
    waitUntil(() -> !cluster.getOwners(KEY).contains(nodeC));
    nodeC.getStorage().setDiskLimitBytes(Long.MAX_VALUE);
    runSeconds(60);

    assertThat(findStatus(nodeC).getWarnings())
        .singleElement()
        .asString()
        .containsPattern("another 5\\d\\d s");

    runSeconds(600);
    assertThat(findStatus(nodeC).getWarnings()).isEmpty();
  }

  @Test
  void namesCauseWhileEveryOwnerIsActive() {
    startCluster(3);
    assertThat(collectWaitReasons()).isEmpty();

    var partition = cluster.blockLinks(List.of(nodeC), List.of(nodeA, nodeB));
    runSeconds(30);
    assertThat(collectWaitReasons())
        .contains(
            "owner "
                + formatAddress(nodeC)
                + " is down, is unreachable for its co-owners, runs another release, or has a failing disk");

    partition.heal();
    nodeB.getStorage().setDiskLimitBytes(1);
    runSeconds(30);
    assertThat(collectWaitReasons())
        .containsExactly("owner " + formatAddress(nodeB) + " has asked to be replaced");
  }

  @Test
  void reportsShareOfTombstonesNearDiskLimit() {
    startCluster(3);
    assertCommitted(startWrites(/* batchIndex= */ 0));
    deleteKeys(/* batchIndex= */ 0);
    nodeA.restart();
    cluster.waitUntilSettled();
    StatusReply status = nodeB.getStatus();
    assertThat(status.getTombstoneBytes())
        .isBetween(status.getRowBytes() * 9 / 10, status.getRowBytes() - 1)
        .isEqualTo(nodeA.getStatus().getTombstoneBytes());
    assertThat(status.getWarningsList()).isEmpty();

    nodeB.getStorage().setDiskLimitBytes(nodeB.getStorage().getUsedBytes() + 100);

    assertThat(nodeB.getStatus().getWarningsList())
        .singleElement()
        .asString()
        .containsPattern("take 9\\d% .* Raise --disk-limit");
  }

  @Test
  @ExpectedToFail(value = "tombstones-exhaust-disk-limit", withExceptions = KnownBugError.class)
  void acceptsWritesAfterAnyNumberOfDeletedKeys() {
    startCluster(3, createExpiringSettings());
    cluster.getNodes().forEach(node -> node.getStorage().setDiskLimitBytes(50_000));

    for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
      Call writes = startWrites(batchIndex);
      KnownBugError.throwIf(
          batchIndex >= 5
              && writes.awaitResult() instanceof TransactionResult.Refused refused
              && refused.detail().contains("disk"));
      assertCommitted(writes);
      deleteKeys(batchIndex);
    }
  }

  private static ClusterSettings createDefaultDelaySettings() {
    return createSettings()
        .withGenesis(genesis -> genesis.setEligibilityMillis(ELIGIBILITY_MILLIS));
  }

  private Call startWrites(int batchIndex) {
    TransactionRequest.Builder writes = TransactionRequest.newBuilder();
    listBatchKeys(batchIndex).forEach(key -> writes.put(key, "item"));
    return startCommit(writes.build());
  }

  private void deleteKeys(int batchIndex) {
    TransactionRequest.Builder deletions = TransactionRequest.newBuilder();
    listBatchKeys(batchIndex).forEach(deletions::delete);
    assertCommitted(startCommit(deletions.build()));
    cluster.runFor(Duration.ofSeconds(5));
  }

  private static List<String> listBatchKeys(int batchIndex) {
    return IntStream.range(0, 64).mapToObj(index -> "queue/" + batchIndex + "/~/" + index).toList();
  }

  private static String formatAddress(SimulatedNode node) {
    return node.getHost().getPeer().formatAddress();
  }

  private List<String> collectWaitReasons() {
    return cluster.addClient().getNetworkStatus().shards().get(0).waitReasons();
  }

  private NodeStatus findStatus(SimulatedNode node) {
    NetworkStatus status = cluster.addClient().getNetworkStatus();
    return status.nodes().stream()
        .filter(listed -> listed.isReachable() && listed.peer().equals(node.getHost().getPeer()))
        .findFirst()
        .orElseThrow(() -> new AssertionError(node + " is not listed as reachable"));
  }
}
