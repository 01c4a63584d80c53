package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RestoreNotice;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The notices of a restored network reach only {@link #nodeA}, which forwards them. */
class RestoreNoticeScenarioTest extends Scenario {
  private static final long INTERVAL_MILLIS = 500;
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append(KEY, "x").build();

  private long ageMillis;

  @Test
  void returningOwnersResumeNothingUntilTheyRestart() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::restart);

    sendNotices(20);
    runSeconds(30);

    assertThat(cluster.getShardMap().getEntries()).isEmpty();
    assertThat(startCommit(cluster.addClient(), APPEND).awaitResult().isCommitted()).isFalse();
    assertThat(nodeC.getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains("has replaced this network by generation 8"));

    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(20);
    assertCommitted(startCommit(addClient(), APPEND));
  }

  @Test
  void shardThatHasResumedSinceRestoreStops() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(20);
    assertCommitted(startCommit(addClient(), APPEND));

    ageMillis = 60_000;
    sendNotices(3);
    runSeconds(30);

    assertThat(startCommit(cluster.addClient(), APPEND).awaitResult().isCommitted()).isFalse();
  }

  /** The restore is the test of a backup. */
  @Test
  void shardThatKeepsItsQuorumServesThroughRestartsOfSingleOwners() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(30);

    for (SimulatedNode node : cluster.getNodes()) {
      node.restart();
      sendNotices(20);
    }

    assertCommitted(startCommit(addClient(), APPEND));
    verifyRecord(2, "10x");
  }

  private void sendNotices(int seconds) {
    SimulatedClient sender = cluster.addClient();
    for (long endMillis = ageMillis + 1_000L * seconds; ageMillis < endMillis; ) {
      RestoreNotice.Builder notice =
          RestoreNotice.newBuilder().setGeneration(8).setAgeMillis(ageMillis);
      sender
          .getSession()
          .getContext()
          .send(nodeA.getHost().getPeer(), Message.newBuilder().setRestoreNotice(notice));
      cluster.runFor(Duration.ofMillis(INTERVAL_MILLIS));
      ageMillis += INTERVAL_MILLIS;
    }
  }
}
