package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** C is rolled back and rejoins through a handoff. Then all owners stop, and B is lost. */
class LateWitnessScenarioTest extends Scenario {
  @Test
  void resumesIfRollbackWasWitnessedBeforeRestart() {
    startCluster(3);

    rejoinAndRestart();

    assertResumption();
  }

  /** The rollback preceded the handoff, so C has all its state of the new epoch. */
  @Test
  void resumesIfRollbackIsWitnessedAfterRestart() {
    startCluster(3);
    dropMessages(matchEntry(Heartbeat.Entry::hasWitnessed).and(matchRecipients(nodeC)));

    rejoinAndRestart();

    assertResumption();
  }

  /** The witnessed start is not in C's store, so C cannot tell which of its starts are later. */
  @Test
  @ExpectedToFail(value = "late-witness-stops-shard", withExceptions = KnownBugError.class)
  void resumesIfRollbackOfWholeStartIsWitnessedAfterRestart() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    DiskImage image = nodeC.captureDisk();
    MessageRule elections = dropMessages(Messages.ELECTION);
    nodeA.crash();
    nodeB.restart();
    nodeC.restart();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeB, nodeC);
    nodeA.start();
    runSeconds(5);
    dropMessages(matchEntry(Heartbeat.Entry::hasWitnessed).and(matchRecipients(nodeC)));
    elections.remove();

    rejoinAndRestart(image, epoch + 1);

    Call call = startCommitAfterWitnessedRollback();
    KnownBugError.throwIf(isRefused(call, RefusalReason.UNAVAILABLE));
    assertCommitted(call);
    verifyRecord(3, "8");
  }

  /**
   * C has resumed with the rolled-back state, so its role in the successor may lack commits too.
   */
  @Test
  void startThatResumedAfterRollbackIsDistrusted() {
    startCluster(3, createSettings().withoutInvariantChecks());
    long epoch = getRoute().getEpoch();
    nodeA.crash();
    DiskImage image = nodeC.captureDisk();
    writeRecords(Map.of(KEY, "9"));
    // This commit syncs the mark that B has witnessed.
    writeRecords(Map.of(KEY, "8"));
    nodeB.crash();
    nodeC.rollBackDisk(image);
    dropMessages(matchEntry(entry -> entry.getRole().getEpoch() == epoch + 1));
    nodeA.start();
    nodeC.start();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeC);
    cluster.getNodes().forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();

    nodeB.start();
    nodeC.start();
    runSeconds(60);

    assertThat(NodeState.getCount(nodeC, "rollbacks_witnessed")).isOne();
    assertThat(NodeState.getPhase(nodeC, epoch + 1)).isEqualTo(RolePhase.ROLE_SUSPENDED);
  }

  private void rejoinAndRestart() {
    DiskImage image = nodeC.captureDisk();
    writeRecords(Map.of(KEY, "9"));
    rejoinAndRestart(image, getRoute().getEpoch() + 1);
  }

  private void rejoinAndRestart(DiskImage image, long successorEpoch) {
    // The roles of the predecessor are not retired before the restart.
    dropMessages(matchEntry(entry -> entry.getRole().getEpoch() == successorEpoch));
    nodeC.rollBackDisk(image);
    nodeC.start();
    awaitPhase(successorEpoch, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    cluster.getNodes().forEach(SimulatedNode::crash);
    // The heartbeats in transit must be dropped too.
    runSeconds(1);
    removeNetworkFaults();
    nodeA.start();
    nodeC.start();
  }

  private void assertResumption() {
    assertCommitted(startCommitAfterWitnessedRollback());
    verifyRecord(3, "8");
  }

  private Call startCommitAfterWitnessedRollback() {
    cluster.runFor(SETTLE_BOUND.minus(Duration.ofSeconds(5)));

    assertThat(NodeState.getCount(nodeC, "rollbacks_witnessed")).isOne();
    return startCommit(cluster.addClient(), createBlindPut("8"));
  }

  private static Predicate<Envelope> matchEntry(Predicate<Heartbeat.Entry> predicate) {
    return matchMessage(
        message -> message.getHeartbeat().getEntriesList().stream().anyMatch(predicate));
  }
}
