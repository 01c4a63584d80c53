package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/**
 * Rolls a minority of the nodes back to any earlier images, witnessed or not. R7 covers that while
 * the rest of the network is reachable, so all other faults end until those nodes have rejoined.
 */
final class MinorityRollbacks {
  private static final int IMAGE_COUNT = 6;
  private static final long POLL_INTERVAL_MILLIS = 500;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final NetworkFaults networkFaults;
  private final List<Map<SimulatedNode, DiskImage>> backups = new ArrayList<>();
  private final List<SimulatedNode> victims = new ArrayList<>();

  /** Starts to back up the nodes, more often while the network is young. */
  MinorityRollbacks(FaultContext context, NetworkFaults networkFaults) {
    this.context = context;
    this.cluster = context.cluster;
    this.networkFaults = networkFaults;
    if (context.plan.faults().contains(FaultKind.MINORITY_ROLLBACK)) {
      for (int index = 0; index < IMAGE_COUNT; index++) {
        context.scheduleStep(
            context.choices.drawLogUniform(100, context.plan.faultPhaseMillis()),
            () -> backups.add(Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk)));
      }
    }
  }

  /** Returns whether no other fault may start, because a restored node has not rejoined. */
  boolean isInProgress() {
    victims.removeIf(this::hasRejoined);
    return !victims.isEmpty();
  }

  /** Rolls back some nodes, usually during a power cut, and returns whether there were any. */
  boolean rollBackNodes() {
    if (backups.isEmpty()) {
      return false;
    }
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(node -> !context.budget.isRemoved(node)).toList();
    Map<SimulatedNode, DiskImage> commonBackup = context.choices.drawElement(backups);
    for (SimulatedNode node : context.choices.drawElements(nodes, (nodes.size() - 1) / 2)) {
      DiskImage image =
          (context.choices.drawChance(0.7) ? commonBackup : context.choices.drawElement(backups))
              .get(node);
      if (image != null && context.budget.permitsLoss(node)) {
        node.rollBackDisk(image);
        victims.add(node);
      }
    }
    if (victims.isEmpty()) {
      return false;
    }
    List<SimulatedNode> stopped = context.choices.drawChance(0.7) ? nodes : List.copyOf(victims);
    stopped.forEach(SimulatedNode::crash);
    context.runPendingRepairs();
    // The repairs have started the nodes that earlier faults had stopped.
    stopped.forEach(SimulatedNode::crash);
    startWhenReachable(stopped);
    return true;
  }

  private void startWhenReachable(List<SimulatedNode> nodes) {
    if (networkFaults.hasDelayedDatagrams()) {
      cluster.getQueue().scheduleMillis(POLL_INTERVAL_MILLIS, () -> startWhenReachable(nodes));
      return;
    }
    nodes.stream()
        .filter(node -> !node.isRunning() && !context.budget.isRemoved(node))
        .forEach(SimulatedNode::start);
  }

  private boolean hasRejoined(SimulatedNode node) {
    if (!node.isRunning()) {
      return context.budget.isRemoved(node);
    }
    return Stream.concat(
            context.budget.getNeededConfigurations().stream(),
            node.getStatus().getRolesList().stream().map(StatusReply.Role::getConfiguration))
        .noneMatch(configuration -> LossBudget.namesLostIncarnation(configuration, node));
  }
}
