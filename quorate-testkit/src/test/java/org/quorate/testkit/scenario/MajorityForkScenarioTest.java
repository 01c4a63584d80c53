package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/**
 * A runs with B and then with C, and B returns. If A is rolled back in between, B alone has the
 * chosen successor, and A and C a fork. If both pairs have resumed the epoch, they conflict.
 */
class MajorityForkScenarioTest extends ConflictScenario {
  private static final String FORK_KEY = "stock/saw";

  @Test
  void commitsAfterOwnerReturns() {
    runBothPairs(/* isRolledBack= */ false);

    assertCommitsAfterReturnOfB();
  }

  @Test
  void commitsAfterOwnerReturnsToForkOfMajority() {
    long epoch = startClusterWithoutC();
    DiskImage image = nodeA.captureDisk();
    handOffWithoutResumption();
    nodeB.crash();
    isolateClients();
    nodeA.rollBackDisk(image);
    // Messages of the chosen chain are still in flight.
    runSeconds(1);
    startPair(nodeC, epoch);

    assertCommitsAfterReturnOfB();
  }

  @Test
  void pairsThatBothResumedWaitForOperator() {
    runBothPairs(/* isRolledBack= */ true);

    nodeB.start();
    runSeconds(30);

    assertBothChainsAreStopped();
    keepBranchOf(nodeB);
    assertOneChainServes("10");
    assertCommitted(startCommit(cluster.addClient(), createRevivedPut("ada")));
  }

  /** The chains end in different epochs, unless they have the same number of handoffs. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 2", "1, 3"})
  void keepsChosenCommitAndSetsForkAside(int chosenHandoffCount, int forkHandoffCount) {
    commitOnBothChains(chosenHandoffCount, forkHandoffCount);

    nodeB.start();

    verifyChosenChain();
  }

  @Test
  void chosenChainServesWhileRolledBackOwnerIsDown() {
    commitOnBothChains(1, 1);
    nodeA.crash();

    nodeB.start();

    verifyChosenChain();
  }

  @Test
  void chosenChainServesAfterRestartDuringDeletionOfFork() {
    commitOnBothChains(1, 1);
    nodeB.start();
    waitUntil(() -> countDeletedForks() > 0);

    cluster.getNodes().forEach(SimulatedNode::restart);

    verifyChosenChain();
  }

  /** A revival needs the fork if B has no copy that can serve. */
  @Test
  void keepsForkIfChosenOwnerIsRestored() {
    commitOnBothChains(1, 1);
    nodeB.restoreFiles(nodeB.captureDisk());

    nodeB.start();

    assertKeepsStoppedFork();
  }

  /**
   * The chosen epoch names an incarnation of C that has voted in it, and C has lost those votes.
   */
  @Test
  void keepsForkIfChosenOwnerHasWitnessedLostWrites() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    long epoch = getRoute().getEpoch();
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageC = nodeC.captureDisk();
    restartThroughHandoff(nodeB);
    writeRecords(Map.of(KEY, "ada"));
    cluster.getNodes().forEach(SimulatedNode::crash);
    isolateClients();
    nodeA.rollBackDisk(imageA);
    nodeC.rollBackDisk(imageC);
    startPair(nodeC, epoch);

    nodeB.start();

    assertKeepsStoppedFork();
  }

  private void runBothPairs(boolean isRolledBack) {
    long epoch = startClusterWithoutC();
    nodeA.crash();
    nodeB.crash();
    DiskImage image = nodeA.captureDisk();
    startPair(nodeB, epoch);
    nodeA.crash();
    nodeB.crash();
    if (isRolledBack) {
      nodeA.rollBackDisk(image);
    }
    startPair(nodeC, epoch);
  }

  /** Leaves A and C running. Their fork has a higher version of {@link #KEY} than B. */
  private void commitOnBothChains(int chosenHandoffCount, int forkHandoffCount) {
    long epoch = startClusterWithoutC();
    DiskImage image = nodeA.captureDisk();
    handOffWithoutResumption();
    repeatHandoffs(nodeB, epoch, chosenHandoffCount);
    writeRecords(Map.of(KEY, "ada"));
    nodeA.crash();
    nodeB.crash();
    isolateClients();
    nodeA.rollBackDisk(image);
    startPair(nodeC, epoch);
    repeatHandoffs(nodeC, epoch, forkHandoffCount);
    writeRecords(Map.of(KEY, "bob"));
    writeRecords(Map.of(KEY, "eve", FORK_KEY, "eve"));
  }

  private void handOffWithoutResumption() {
    Route route = getRoute();
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder()
            .setStep(ReviveRequest.Step.MARK_IMPORT)
            .setConfiguration(
                Configuration.newBuilder().setRoute(route.toBuilder().setImportWatermarkMillis(1)));
    sendMessage(
        cluster.addClient(), List.of(nodeA, nodeB), Message.newBuilder().setReviveRequest(request));
    waitUntil(() -> getRoute().getEpoch() > route.getEpoch() && cluster.getOwners(KEY).size() == 2);
  }

  private long startClusterWithoutC() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    long epoch = getRoute().getEpoch();
    nodeC.crash();
    return epoch;
  }

  /** A client that reports the chosen route would prevent the fork. */
  private void isolateClients() {
    cluster.isolatePeers(cluster.getClients());
  }

  private void repeatHandoffs(SimulatedNode coOwner, long epoch, int handoffCount) {
    for (int index = 1; index < handoffCount; index++) {
      nodeA.crash();
      coOwner.crash();
      startPair(coOwner, epoch + index);
    }
  }

  /** Starts A and {@code coOwner}, and waits until they serve an epoch above {@code epoch}. */
  private void startPair(SimulatedNode coOwner, long epoch) {
    nodeA.start();
    coOwner.start();
    cluster.runFor(SETTLE_BOUND);
    cluster.waitUntil(
        () -> getRoute().getEpoch() > epoch && cluster.getOwners(KEY).size() == 2, SETTLE_BOUND);
  }

  private long countDeletedForks() {
    return cluster.sumCounters().getOrDefault("forks_deleted", 0L);
  }

  private void assertKeepsStoppedFork() {
    runSeconds(60);

    assertThat(countDeletedForks()).isZero();
    assertThat(nodeC.getStatus().getWarningsList())
        .anyMatch(warning -> warning.startsWith("Restored nodes forked"));
  }

  private void verifyChosenChain() {
    cluster.runFor(SETTLE_BOUND);

    assertThat(cluster.addClient().startSnapshot(List.of(KEY, FORK_KEY)).awaitResult()).isPresent();
    assertThat(cluster.readRecords(List.of(KEY, FORK_KEY))).isEqualTo(Map.of(KEY, "ada"));
    assertCommitted(
        startCommit(TransactionRequest.newBuilder().expect(KEY, 2).put(KEY, "cy").build()));
    assertThat(nodeC.getArchivedRecords())
        .extracting(record -> record.getValue().toStringUtf8())
        .contains("eve");
  }

  private void assertCommitsAfterReturnOfB() {
    nodeB.start();
    cluster.runFor(SETTLE_BOUND);

    assertCommitted(startCommit(cluster.addClient(), createCheckedPut("ada")));
    verifyRecord(2, "ada");
  }
}
