package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;
import static org.quorate.testkit.simulation.network.MessageFilters.matchSender;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * The first quorum that locks an ID's receipt is that of an owner's abort, after more than 30 s.
 */
class SettlementMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String KEY = "key";
  private static final Map<String, Long> POSTPONED_COUNTS =
      Map.of("settlement_postponed", 1L, "settlement_of_minority_id", 1L);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final Counters counters = new Counters();
  private final LockGrantObserver lockGrants =
      new LockGrantObserver(cluster.getQueue(), new RollbackObserver(cluster));

  @Test
  void acceptsLateAbortIfCallHasHadNoLock() {
    MessageRule proposals = startLateAbort(/* deliversLockRequest= */ false);

    cluster.getQueue().scheduleMillis(2_000, proposals::release);
    cluster.runFor(TIMEOUT);

    assertThat(counters.getCounts()).isEqualTo(POSTPONED_COUNTS);
  }

  @Test
  void rejectsAbortThatHasNoOutcomeWithinBoundOfItsLock() {
    startLateAbort(/* deliversLockRequest= */ false);

    cluster.runFor(Duration.ofSeconds(28));

    assertLateSettlement(() -> cluster.runFor(Duration.ofSeconds(4)));
  }

  @Test
  void countsFromReturnOfOnlyOwnerThatHasGrantedCallLock() {
    pauseInformedOwner(/* deliversLockRequest= */ true);
    cluster.dropMessages(envelope -> envelope.message().getLockRequest().getAbortsTransaction());

    cluster.runFor(Duration.ofSeconds(28));

    assertLateSettlement(() -> cluster.runFor(Duration.ofSeconds(4)));
  }

  @Test
  void acceptsAbortAfterReturnOfOnlyOwnerThatHasGrantedCallLock() {
    pauseInformedOwner(/* deliversLockRequest= */ true);

    cluster.runFor(TIMEOUT);

    assertThat(counters.getCounts()).isEqualTo(POSTPONED_COUNTS);
  }

  /**
   * Returns, once a quorum has locked the receipt for an abort, the rule that holds its proposal.
   */
  private MessageRule startLateAbort(boolean deliversLockRequest) {
    TransactionId id = pauseInformedOwner(deliversLockRequest);
    MessageRule proposals = cluster.holdMessages(matchKind(Message.BodyCase.REGISTER_REQUEST));
    cluster.waitUntil(
        () -> lockGrants.hasReceiptLock(ByteString.copyFrom(id.toByteArray())), TIMEOUT);
    return proposals;
  }

  /** Pauses the only node that has heard of the returned ID for 35 s. */
  private TransactionId pauseInformedOwner(boolean deliversLockRequest) {
    SimulatedNode node = cluster.getNodes().get(0);
    SimulatedClient client = cluster.addClient();
    client.readSnapshot(List.of(KEY));
    startMonitor();
    Partition partition = cluster.isolatePeers(List.of(client, node));
    if (!deliversLockRequest) {
      cluster.dropMessages(
          matchSender(client.getHost()).and(matchKind(Message.BodyCase.LOCK_REQUEST)));
    }
    TransactionId id = client.createTransactionId();
    client.startCommit(id, TransactionRequest.newBuilder().put(KEY, "1").build()).awaitResult();
    cluster.runFor(Duration.ofSeconds(1));
    client.crash();
    node.pause();
    cluster.runFor(Duration.ofSeconds(35));
    partition.heal();
    node.resume();
    return id;
  }

  private void startMonitor() {
    ClusterHealth health = new ClusterHealth(cluster);
    QuorumMonitor quorums = new QuorumMonitor(cluster, health, new LossBudget(cluster, health));
    cluster.getNetwork().addObserver(lockGrants);
    new SettlementMonitor(cluster, quorums, lockGrants, counters).start();
  }

  private static void assertLateSettlement(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SimulationFailure.class,
            failure -> assertThat(failure.getKind()).isEqualTo("late_settlement"));
  }
}
