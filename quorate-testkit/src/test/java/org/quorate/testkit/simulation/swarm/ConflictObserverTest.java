package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Rollback;

/**
 * A random run excuses an outage only if a conflict with a fork has caused it, and then audits the
 * older chain.
 */
class ConflictObserverTest {
  private static final String KEY = "key";
  private static final Duration GROWTH_TIME = Duration.ofSeconds(120);

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(3, ClusterSettings.createDefault(1).withoutInvariantChecks());
  private final List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
  private final ConflictObserver conflicts = new ConflictObserver(cluster);
  private final RollbackObserver rollbacks = new RollbackObserver(cluster);

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void excusesOutageOnceForkHasStoppedNetwork(int joinerCount) {
    startFork(joinerCount);
    Route networkRoute = getRoute(founders.get(2));
    assertThat(conflicts.listStoppedRoutes()).isEmpty();

    long healMillis = cluster.getQueue().getMillis();
    cluster.getNetwork().healPartitions();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(conflicts.listStoppedRoutes()).containsExactly(networkRoute);
    assertThat(conflicts.hasStoppedBy(healMillis - 1)).isFalse();
    assertThat(conflicts.hasStoppedBy(cluster.getQueue().getMillis())).isTrue();
  }

  /** A sole owner sends no heartbeat. */
  @Test
  void takesNoSoleOwnerForOlderChain() {
    SimulatedCluster grown = SimulatedCluster.startNodes(1, cluster.getSettings());
    ConflictObserver observer = new ConflictObserver(grown);
    grown.getNetwork().addObserver(observer);
    SimulatedNode founder = grown.getNodes().get(0);
    founder.crash();
    DiskImage image = founder.captureDisk();
    founder.start();
    SimulatedNode joiner = grown.addNodes(2).get(0);
    grown.runFor(GROWTH_TIME);
    founder.rollBackDisk(image);
    grown.isolatePeers(List.of(founder));
    founder.start();
    grown.runFor(GROWTH_TIME);

    grown.getNetwork().healPartitions();
    grown.runFor(Duration.ofSeconds(30));

    assertThat(observer.listStoppedRoutes()).containsExactly(getRoute(joiner));
  }

  @Test
  void auditPassesAfterOlderChainIsKept() {
    stopChainsWithCommits();

    conflicts.keepRoutes(conflicts.listStoppedRoutes());

    assertThat(auditRecord()).isEqualTo("network");
    assertThat(KnownIssues.attributeViolations(cluster, rollbacks)).isEqualTo(KnownIssues.FORK);
  }

  @Test
  void auditFailsIfRevivalLosesCommitOfOlderChain() {
    stopChainsWithCommits();

    conflicts.keepRoutes(List.of(getRoute(founders.get(0))));

    assertThat(auditRecord()).isEqualTo("fork");
    assertThatThrownBy(() -> KnownIssues.attributeViolations(cluster, rollbacks))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageStartingWith("history_lost_commit");
  }

  private void stopChainsWithCommits() {
    cluster.getNetwork().addObserver(rollbacks);
    startFork(/* joinerCount= */ 0);
    SimulatedClient forkClient = cluster.addClient();
    cluster.getNetwork().healPartitions();
    cluster.isolatePeers(List.of(founders.get(0), founders.get(1), forkClient));
    TransactionRequest request = TransactionRequest.newBuilder().put(KEY, "fork").build();
    assertThat(forkClient.commit(request).isCommitted()).isTrue();
    cluster.setBootstrapNodes(founders.subList(2, 3));
    cluster.writeRecords(Map.of(KEY, "network"));

    cluster.getNetwork().healPartitions();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(conflicts.isOutageInProgress()).isTrue();
    rollbacks.setStoppedRoutes(conflicts.listStoppedRoutes());
  }

  private @Nullable String auditRecord() {
    assertThat(conflicts.isOutageInProgress()).isFalse();
    long startMicros = cluster.getRecorder().getMicros();
    Map<String, VersionedValue> records = cluster.addClient().readSnapshot(List.of(KEY));
    cluster.getRecorder().recordAudit(startMicros, records);
    return requireNonNull(records.get(KEY)).getString();
  }

  /** Both chains resume the epoch in which the founders were stopped. */
  private void startFork(int joinerCount) {
    cluster.getNetwork().addObserver(conflicts);
    List<SimulatedNode> forkNodes = new ArrayList<>(founders.subList(0, 2));
    founders.forEach(SimulatedNode::crash);
    List<DiskImage> images = forkNodes.stream().map(SimulatedNode::captureDisk).toList();
    founders.forEach(SimulatedNode::start);
    cluster.addNodes(2);
    cluster.runFor(GROWTH_TIME);
    forkNodes.get(0).rollBackDisk(images.get(0));
    forkNodes.get(1).rollBackDisk(images.get(1));
    long nowMicros = cluster.getQueue().getMicros();
    rollbacks.recordTrigger(new Rollback(founders.get(0).getHost(), Range.closed(0L, nowMicros)));
    cluster.setBootstrapNodes(List.copyOf(forkNodes));
    forkNodes.forEach(SimulatedNode::start);
    forkNodes.addAll(cluster.addNodes(joinerCount));
    cluster.isolatePeers(forkNodes);
    cluster.runFor(GROWTH_TIME);
  }

  private static Route getRoute(SimulatedNode node) {
    return node.getStatus().getRoles(0).getConfiguration().getRoute();
  }
}
