package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.testkit.simulation.GrayFailure;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Knows which nodes are usable, from the faults that the simulator has injected. It consults no
 * node's failure detector.
 */
final class ClusterHealth {
  private static final long MAX_CLOCK_ERROR_MILLIS = 5_000;

  /** Covers the errors of clocks that count as right, and half the round trip of a slow sample. */
  static final long NETWORK_TIME_TOLERANCE_MILLIS = MAX_CLOCK_ERROR_MILLIS + 15_000;

  private final SimulatedCluster cluster;
  private final Multiset<SimulatedNode> impairedNodes = HashMultiset.create();
  private final Map<SimulatedHost, Long> lastFaultMillis = new HashMap<>();
  private final Map<SimulatedNode, Integer> startCounts = new HashMap<>();

  /** The repaired nodes that are still in a task that began while they were impaired. */
  private final Set<SimulatedNode> busyNodes = new HashSet<>();

  private int networkFaultCount;
  private boolean hadWrongClockMajority;

  ClusterHealth(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Counts {@code nodes} as unusable until the result, which also runs {@code repair}, is run. */
  Runnable markImpaired(List<SimulatedNode> nodes, Runnable repair) {
    impairedNodes.addAll(nodes);
    return () -> {
      findUsableNodes();
      nodes.forEach(impairedNodes::remove);
      nodes.stream()
          .filter(node -> node.isRunning() && node.isInLongTask())
          .forEach(busyNodes::add);
      repair.run();
    };
  }

  /** Starts {@code failure}, and returns what ends it. A cut link impairs neither of its ends. */
  Runnable injectGrayFailure(GrayFailure failure, SimulatedNode victim) {
    return markImpaired(
        failure == GrayFailure.CUT_LINK ? List.of() : List.of(victim),
        failure.injectInto(cluster, victim));
  }

  /** Like {@link #markImpaired}, for all nodes, later ones included. */
  Runnable markNetworkImpaired(Runnable repair) {
    networkFaultCount++;
    return () -> {
      findUsableNodes();
      networkFaultCount--;
      repair.run();
    };
  }

  /**
   * Returns running, unimpaired nodes that all reach each other, and records a fault of the rest.
   * There are none while half of the clocks are wrong.
   */
  Set<SimulatedNode> findUsableNodes() {
    List<SimulatedNode> running = cluster.getRunningNodes();
    busyNodes.removeIf(node -> !node.isRunning() || !node.isInLongTask());
    Set<SimulatedNode> usable = new LinkedHashSet<>();
    boolean hasWrongClockMajority =
        2 * SimulatedCluster.countMachines(running.stream().filter(this::hasWrongClock).toList())
            >= SimulatedCluster.countMachines(running);
    hadWrongClockMajority |=
        hasWrongClockMajority && running.stream().anyMatch(this::hasWrongClock);
    if (networkFaultCount == 0 && !hasWrongClockMajority) {
      running.stream()
          .filter(
              node ->
                  !node.isPaused() && !impairedNodes.contains(node) && !busyNodes.contains(node))
          .forEach(usable::add);
      removeDisconnectedNodes(usable);
    }
    for (SimulatedNode node : cluster.getNodes()) {
      int startCount = node.getHost().getStartCount();
      boolean restarted = requireNonNullElse(startCounts.put(node, startCount), 1) < startCount;
      if (restarted || !usable.contains(node)) {
        lastFaultMillis.put(node.getHost(), cluster.getQueue().getMillis());
      }
    }
    return usable;
  }

  /** Returns whether {@link #findUsableNodes} has ever found half of the clocks wrong. */
  boolean hadWrongClockMajority() {
    return hadWrongClockMajority;
  }

  /** Returns whether {@code node} was unusable or restarted in the last {@code windowMillis}. */
  boolean hasRecentFault(SimulatedNode node, long windowMillis) {
    findUsableNodes();
    return getLastFaultMillis(node.getHost()) >= cluster.getQueue().getMillis() - windowMillis;
  }

  /** Returns when {@link #findUsableNodes} last recorded a fault on {@code host}, or -infinity. */
  long getLastFaultMillis(SimulatedHost host) {
    return lastFaultMillis.getOrDefault(host, Long.MIN_VALUE);
  }

  private boolean hasWrongClock(SimulatedNode node) {
    long trueMillis = SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis();
    return Math.abs(node.getHost().getWallClockMillis() - trueMillis) > MAX_CLOCK_ERROR_MILLIS;
  }

  /** Removes the node with the most cut links, until no link is cut. */
  private void removeDisconnectedNodes(Set<SimulatedNode> nodes) {
    while (true) {
      Multiset<SimulatedNode> cutLinkCounts = LinkedHashMultiset.create();
      for (SimulatedNode sender : nodes) {
        for (SimulatedNode recipient : nodes) {
          if (!sender.equals(recipient)
              && cluster.getNetwork().isBlocked(sender.getHost(), recipient.getHost())) {
            cutLinkCounts.add(sender);
            cutLinkCounts.add(recipient);
          }
        }
      }
      if (cutLinkCounts.isEmpty()) {
        return;
      }
      nodes.remove(
          Collections.max(cutLinkCounts.elementSet(), Comparator.comparing(cutLinkCounts::count)));
    }
  }
}
