package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;
import static org.quorate.testkit.simulation.network.MessageFilters.matchRecipient;
import static org.quorate.testkit.simulation.network.MessageFilters.matchSender;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** Situations that must not fail a random run, because the cluster keeps its guarantees. */
class FalseFailureTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String KEY = "key";

  @Test
  void measuresSettlementFromReleaseThatIsFirstDeliveredMessage() {
    SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
    ClusterHealth health = new ClusterHealth(cluster);
    QuorumMonitor quorums = new QuorumMonitor(cluster, health, new LossBudget(cluster, health));
    LockGrantObserver lockGrants =
        new LockGrantObserver(cluster.getQueue(), new RollbackObserver(cluster));
    Counters counters = new Counters();
    SimulatedClient client = cluster.addClient();
    client.readSnapshot(List.of(KEY));
    cluster.getNetwork().addObserver(lockGrants);
    new SettlementMonitor(cluster, quorums, lockGrants, counters).start();
    MessageRule releases = cluster.holdMessages(matchKind(Message.BodyCase.OUTCOME_ANNOUNCEMENT));
    cluster.dropMessages(
        matchSender(client.getHost())
            .and(matchKind(Message.BodyCase.LOCK_REQUEST, Message.BodyCase.PROGRESS)));
    client
        .startCommit(
            client.createTransactionId(), TransactionRequest.newBuilder().put(KEY, "1").build())
        .awaitResult();
    cluster.runFor(TIMEOUT);

    // The owners' abort holds its receipt lock across a sample of the monitor.
    MessageRule proposals = cluster.holdMessages(matchKind(Message.BodyCase.REGISTER_REQUEST));
    releases.release();
    cluster.waitUntil(() -> proposals.getMatchCount() > 0, TIMEOUT);
    cluster.getQueue().scheduleMillis(2_000, proposals::release);

    assertThatCode(() -> cluster.runFor(TIMEOUT)).doesNotThrowAnyException();
    assertThat(counters.getCounts())
        .isEqualTo(Map.of("settlement_in_time", 1L, "settlement_of_minority_id", 1L));
  }

  @Test
  void countsCopyingNodeThatUrgentRepairProposes() {
    SimulatedCluster cluster = SimulatedCluster.startNodes(6, 1);
    cluster.writeRecords(Map.of(KEY, "1"));
    cluster.waitUntilSettled();
    LossBudget budget = new LossBudget(cluster, new ClusterHealth(cluster));
    cluster.getNetwork().addObserver(budget);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    SimulatedNode spare = Iterables.find(cluster.getNodes(), node -> !owners.contains(node));
    cluster.dropMessages(
        matchRecipient(spare.getHost())
            .and(matchKind(Message.BodyCase.RANGE_REPLY, Message.BodyCase.DELTA_REPLY)));
    MessageRule prepares = cluster.holdMessages(matchKind(Message.BodyCase.SUCCESSOR_REQUEST));
    for (SimulatedNode owner : owners.subList(3, 5)) {
      owner.crash();
      budget.removeNode(owner);
    }
    cluster.waitUntil(() -> prepares.getMatchCount() > 0, TIMEOUT);

    boolean permitsLoss = budget.permitsLoss(spare);

    prepares.release();
    cluster.waitUntil(() -> isNamedAsOwner(budget, spare), TIMEOUT);
    assertThat(permitsLoss).as("permitsLoss of a third candidate, with 5 owners").isFalse();
  }

  @Test
  void countsSlowNodeAsUnusableUntilItsLongTaskEnds() {
    SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
    ClusterHealth health = new ClusterHealth(cluster);
    SimulatedNode node = cluster.getNodes().get(0);
    node.getHost().setCpuSlowdown(1e6);
    Runnable repair = health.markImpaired(List.of(node), () -> node.getHost().setCpuSlowdown(1));
    cluster.waitUntil(node::isInLongTask, TIMEOUT);

    repair.run();

    assertThat(health.findUsableNodes()).doesNotContain(node);
    cluster.waitUntil(() -> !node.isInLongTask(), TIMEOUT.multipliedBy(10));
    assertThat(health.findUsableNodes()).contains(node);
  }

  private static boolean isNamedAsOwner(LossBudget budget, SimulatedNode node) {
    return budget.getNeededConfigurations().stream()
        .flatMap(configuration -> configuration.getRoute().getOwnersList().stream())
        .anyMatch(owner -> Peer.decode(owner).publicKey().equals(node.getHost().getPublicKey()));
  }
}
