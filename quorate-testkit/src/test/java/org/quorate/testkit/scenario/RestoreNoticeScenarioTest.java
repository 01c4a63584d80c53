package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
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

  @Test
  void eachNodeForwardsNoticesOfTwoRestoresOnce() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::restart);
    sendNotices(20);
    runSeconds(1);
    AtomicInteger forwardedCount = new AtomicInteger();
    // The limit ends a loop, which would exhaust the heap.
    dropMessages(
        envelope ->
            envelope.message().getRestoreNotice().getIsForwarded()
                && forwardedCount.incrementAndGet() > 1_000);

    SimulatedClient sender = cluster.addClient();
    sendNotice(sender, /* generation= */ 8);
    sendNotice(sender, /* generation= */ 9);
    runSeconds(10);

    // Two notices pass from each of three nodes to the two others.
    assertThat(forwardedCount).hasValue(12);
  }

  private void sendNotice(SimulatedClient sender, long generation) {
    RestoreNotice.Builder notice =
        RestoreNotice.newBuilder().setGeneration(generation).setAgeMillis(ageMillis);
    sender
        .getSession()
        .getContext()
        .send(nodeA.getHost().getPeer(), Message.newBuilder().setRestoreNotice(notice));
  }

  private void sendNotices(int seconds) {
    SimulatedClient sender = cluster.addClient();
    for (long endMillis = ageMillis + 1_000L * seconds; ageMillis < endMillis; ) {
      sendNotice(sender, /* generation= */ 8);
      cluster.runFor(Duration.ofMillis(INTERVAL_MILLIS));
      ageMillis += INTERVAL_MILLIS;
    }
  }
}
