package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;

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
  @ExpectedToFail(value = "late-witness-stops-shard", withExceptions = AssertionError.class)
  void resumesIfRollbackIsWitnessedAfterRestart() {
    startCluster(3);
    dropMessages(matchEntry(Heartbeat.Entry::hasWitnessed).and(matchRecipients(nodeC)));

    rejoinAndRestart();

    assertResumption();
  }

  private void rejoinAndRestart() {
    long successorEpoch = getRoute().getEpoch() + 1;
    DiskImage image = nodeC.captureDisk();
    writeRecords(Map.of(KEY, "9"));
    // The roles of the predecessor are not retired before the restart.
    dropMessages(matchEntry(entry -> entry.getRole().getEpoch() == successorEpoch));
    nodeC.rollBackDisk(image);
    nodeC.start();
    awaitPhase(successorEpoch, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);
    cluster.getNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    nodeA.start();
    nodeC.start();
  }

  private void assertResumption() {
    cluster.runFor(SETTLE_BOUND.minus(Duration.ofSeconds(5)));

    assertThat(NodeState.getCount(nodeC, "rollbacks_witnessed")).isOne();
    assertCommitted(startCommit(cluster.addClient(), createBlindPut("8")));
    verifyRecord(3, "8");
  }

  private static Predicate<Envelope> matchEntry(Predicate<Heartbeat.Entry> predicate) {
    return matchMessage(
        message -> message.getHeartbeat().getEntriesList().stream().anyMatch(predicate));
  }
}
