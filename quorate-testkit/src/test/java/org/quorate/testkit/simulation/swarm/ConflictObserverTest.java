package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** A random run excuses an outage only if a conflict with a fork has caused it. */
class ConflictObserverTest {
  private static final Duration GROWTH_TIME = Duration.ofSeconds(120);

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(3, ClusterSettings.createDefault(1).withoutInvariantChecks());
  private final List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
  private final ConflictObserver conflicts = new ConflictObserver(cluster);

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
