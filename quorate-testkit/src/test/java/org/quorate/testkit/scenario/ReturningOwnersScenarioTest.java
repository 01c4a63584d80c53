package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.Message;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;

/** B and C return after a revival on A. */
class ReturningOwnersScenarioTest extends ConflictScenario {
  @BeforeEach
  void loseMajority() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeB.crash();
    nodeC.crash();
    runSeconds(15);
  }

  @Test
  void lostOwnersLearnOfRevivalAfterItsOwnerHasLeft() {
    recoverShards();
    writeRecords(Map.of(KEY, "revived"));
    cluster.addNodes(3);
    runSeconds(600);
    nodeA.drain(/* leaving= */ true);
    runSeconds(60);
    nodeA.crash();

    startLostOwners();

    assertThat(addClient().readSnapshot(List.of(KEY)).get(KEY).getString()).isEqualTo("revived");
  }

  @Test
  void revivalThatNeverOpenedReplacesNoLaterCommit() {
    var unused = cluster.addClient().startRecovery();
    awaitMessage(Messages.matchMessage(Message::hasReceiptLockRequest));
    nodeA.crash();
    startLostOwners();
    assertCommitted(startCommit(createBlindPut("later")));

    nodeA.start();
    runSeconds(60);
    keepBranchOf(nodeB);

    assertThat(cluster.addClient().startSnapshot(List.of(KEY)).awaitResult())
        .contains(Map.of(KEY, createValue(getFloor() + 2, "later")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openedRevivalSetsNoCommitOfResumedOwnersAside(boolean keepsRevival) {
    recoverShards();
    writeRecords(Map.of(KEY, "revived"));
    nodeA.crash();
    startLostOwners();
    writeRecords(Map.of(KEY, "later"));

    nodeA.start();
    runSeconds(60);

    assertBothChainsAreStopped();
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    keepBranchOf(keepsRevival ? nodeA : nodeB);
    assertOneChainServes(keepsRevival ? "revived" : "later");
  }

  @Test
  @ExpectedToFail(value = "failed-revival-returns", withExceptions = KnownBugError.class)
  void openedRevivalSetsNoCommitOfOwnersWithSlowClocksAside() {
    recoverShards();
    writeRecords(Map.of(KEY, "revived"));
    nodeA.crash();
    cluster.stopAgreementChecks();
    nodeB.setClockOffset(Duration.ofMinutes(-10));
    nodeC.setClockOffset(Duration.ofMinutes(-10));
    startLostOwners();
    writeRecords(Map.of(KEY, "later"));

    nodeA.start();
    runSeconds(120);

    KnownBugError.throwIf(listArchivedValues(cluster.getNodes()).contains("later"));
    assertBothChainsAreStopped();
  }

  private void startLostOwners() {
    cluster.getClients().forEach(SimulatedClient::crash);
    cluster.setBootstrapNodes(List.of(nodeB, nodeC));
    nodeB.start();
    nodeC.start();
    runSeconds(60);
  }
}
