package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.NodeActivity;
import org.quorate.testkit.workload.NodeActivity.NodeWaits;

/** The part of the time table about the waits inside nodes. */
final class NodeWaitReport {
  /** The waits that a durable request has at each node, whatever its rivals do. */
  private static final List<String> LOCAL_WAITS = List.of("batch_wait", "queue_wait", "sync");

  /** A slow node's local waits exceed those of the median node by this much. */
  private static final double SLOW_EXCESS_MILLIS = 50;

  private final Measurements measurements;
  private final List<NodeWaits> nodes;

  NodeWaitReport(ShareResult result) {
    measurements = result.measurements();
    nodes = result.machines().stream().flatMap(machine -> machine.nodeWaits().stream()).toList();
  }

  /** Adds each duration that the nodes report. A quantile is the upper bound of its bucket. */
  void addWaits(ObjectNode target, long bookingCount) {
    SortedSet<String> names = new TreeSet<>();
    nodes.forEach(node -> names.addAll(node.meanMillis().keySet()));
    for (String name : names) {
      LatencyHistogram waits = NodeActivity.decodeWaits(measurements, name);
      target
          .putObject(name)
          .put("count_per_booking", Report.divide(waits.getCount(), bookingCount))
          .put(
              "mean_ms",
              Report.divide(NodeActivity.getWaitSumMillis(measurements, name), waits.getCount()))
          .put("p50_ms", waits.computeQuantile(0.5))
          .put("p90_ms", waits.computeQuantile(0.9))
          .put("p99_ms", waits.computeQuantile(0.99))
          .put(
              "max_node_mean_ms",
              nodes.stream().mapToDouble(node -> getMean(node, name)).max().orElseThrow());
    }
  }

  /** Returns the addresses of the slow nodes. */
  SortedSet<String> findSlowNodes() {
    double[] sums = nodes.stream().mapToDouble(NodeWaitReport::sumLocalWaits).sorted().toArray();
    return nodes.stream()
        .filter(node -> sumLocalWaits(node) > sums[sums.length / 2] + SLOW_EXCESS_MILLIS)
        .map(NodeWaits::address)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static double sumLocalWaits(NodeWaits node) {
    return LOCAL_WAITS.stream().mapToDouble(name -> getMean(node, name)).sum();
  }

  private static double getMean(NodeWaits node, String name) {
    return node.meanMillis().getOrDefault(name, 0.0);
  }
}
