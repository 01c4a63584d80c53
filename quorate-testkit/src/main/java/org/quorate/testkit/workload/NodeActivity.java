package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.StatusReply;

/**
 * Adds up what nodes have counted and timed during a measurement, from their successive statuses. A
 * restart loses only what the node counted after its last status.
 */
public final class NodeActivity {
  /** The prefix of the nodes' counters. */
  public static final String COUNTER_PREFIX = "node.";

  /** The prefix of the nodes' durations: {@code NAME.sum}, and {@code NAME.INDEX} for a bucket. */
  public static final String WAIT_PREFIX = "node_wait.";

  /** The mean of each duration of the node at {@code address}, in milliseconds. */
  public record NodeWaits(String address, Map<String, Double> meanMillis) {}

  private static final class Node {
    private final Measurements totals = new Measurements();
    private Map<String, Long> latestCounts = Map.of();
    private StatusReply latestStatus = StatusReply.getDefaultInstance();
    private long latestMicros;
  }

  private final long startMicros;
  private final Map<ByteString, Node> nodesByKey = new LinkedHashMap<>();

  /** Counts an older node from its first status on, and a node that starts later from its start. */
  public NodeActivity(long startMicros) {
    this.startMicros = startMicros;
  }

  /** Adds what {@code status}, which has arrived at {@code nowMicros}, shows to be new. */
  public void addStatus(StatusReply status, long nowMicros) {
    long processStartMicros = nowMicros - status.getUptimeMillis() * 1_000;
    Map<String, Long> counts = listCounts(status);
    Node node = nodesByKey.computeIfAbsent(decodePeer(status).publicKey(), unused -> new Node());
    if (!node.latestStatus.hasNode()) {
      node.latestCounts = processStartMicros > startMicros ? Map.of() : counts;
    } else if (node.latestCounts.entrySet().stream()
        .anyMatch(count -> counts.getOrDefault(count.getKey(), 0L) < count.getValue())) {
      if (processStartMicros < node.latestMicros) {
        // The same process has already sent a later status.
        return;
      }
      node.latestCounts = Map.of();
    }
    counts.forEach(
        (name, count) ->
            node.totals.addCount(name, count - node.latestCounts.getOrDefault(name, 0L)));
    node.latestCounts = counts;
    node.latestStatus = status;
    node.latestMicros = nowMicros;
  }

  /** Adds the totals of all nodes so far to {@code target}. */
  public void addTotals(Measurements target) {
    nodesByKey.values().forEach(node -> target.addAll(node.totals));
  }

  /** Returns the mean durations of each node so far. */
  public List<NodeWaits> listNodeWaits() {
    return nodesByKey.values().stream().map(NodeActivity::summarizeWaits).toList();
  }

  /** Returns the durations of the histogram {@code name}, each as the upper bound of its bucket. */
  public static LatencyHistogram decodeWaits(Measurements measurements, String name) {
    Map<Integer, Long> countsByMillis = new HashMap<>();
    measurements
        .selectCounts(WAIT_PREFIX + name + ".")
        .headMap("sum")
        .forEach((index, count) -> countsByMillis.put(1 << Integer.parseInt(index), count));
    return new LatencyHistogram(countsByMillis);
  }

  /** Returns the sum of the durations of the histogram {@code name}. */
  public static long getWaitSumMillis(Measurements measurements, String name) {
    return measurements.getCount(WAIT_PREFIX + name + ".sum");
  }

  private static NodeWaits summarizeWaits(Node node) {
    Map<String, Double> means = new HashMap<>();
    for (String name : node.latestStatus.getDurationsMap().keySet()) {
      long count = decodeWaits(node.totals, name).getCount();
      if (count > 0) {
        means.put(name, (double) getWaitSumMillis(node.totals, name) / count);
      }
    }
    return new NodeWaits(decodePeer(node.latestStatus).formatAddress(), means);
  }

  private static Peer decodePeer(StatusReply status) {
    return Peer.decode(status.getNode().getPeer());
  }

  private static Map<String, Long> listCounts(StatusReply status) {
    Map<String, Long> counts = new HashMap<>();
    status.getCountersMap().forEach((name, count) -> counts.put(COUNTER_PREFIX + name, count));
    status
        .getDurationsMap()
        .forEach(
            (name, durations) -> {
              counts.put(WAIT_PREFIX + name + ".sum", durations.getSumMillis());
              for (int index = 0; index < durations.getCountsCount(); index++) {
                counts.put(WAIT_PREFIX + name + "." + index, durations.getCounts(index));
              }
            });
    return counts;
  }
}
