package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.TrafficCounter;
import org.quorate.transport.TransportCounters;

/** The state and the upkeep traffic of the nodes of an idle, simulated network. */
final class Footprint implements MessageObserver {
  private final TrafficCounter traffic = new TrafficCounter();
  private final Map<SimulatedHost, Long> sentBytesByHost = new HashMap<>();
  private final ObjectNode root = JsonNodeFactory.instance.objectNode();

  private Footprint() {}

  /** Runs {@code cluster} for {@code duration}, and returns the fields that the manual lists. */
  static JsonNode measureIdleCluster(SimulatedCluster cluster, Duration duration) {
    Footprint footprint = new Footprint();
    footprint.addTraffic(cluster, duration);
    // A few shards still move as news of spare room spreads, and a moving one lacks active owners.
    cluster.waitUntilSettled();
    footprint.addState(cluster.getRunningNodes());
    footprint.addRouteMap(cluster.getShardMap());
    return footprint.root;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    traffic.observeSend(sender, recipient, message);
    sentBytesByHost.merge(sender, (long) message.getSerializedSize(), Long::sum);
  }

  private void addTraffic(SimulatedCluster cluster, Duration duration) {
    long initialBytes = cluster.sumCounters().getOrDefault(TransportCounters.BYTES_SENT, 0L);
    cluster.getNetwork().addObserver(this);
    cluster.runFor(duration);
    cluster.getNetwork().removeObserver(this);
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    double seconds = duration.toMillis() / 1e3;
    double nodeSeconds = nodes.size() * seconds;
    Long finalBytes = cluster.sumCounters().get(TransportCounters.BYTES_SENT);
    root.put(
        "datagram_bytes_per_second",
        finalBytes == null ? null : (finalBytes - initialBytes) / nodeSeconds);
    root.put(
        "messages_per_second",
        traffic.getMessageCounts().values().stream().mapToLong(Long::longValue).sum()
            / nodeSeconds);
    addDistribution(
        "message_bytes_per_second",
        nodes,
        node -> sentBytesByHost.getOrDefault(node.getHost(), 0L) / seconds);
    ObjectNode kinds = root.putObject("message_bytes_per_second_by_kind");
    traffic.getByteCounts().forEach((kind, bytes) -> kinds.put(kind, bytes / nodeSeconds));
  }

  private void addState(List<SimulatedNode> nodes) {
    List<StatusReply> statuses = nodes.stream().map(SimulatedNode::getStatus).toList();
    addDistribution("roles", statuses, StatusReply::getRolesCount);
    addDistribution("routing_entries", statuses, StatusReply::getRoutingEntryCount);
    addDistribution("cached_routes", statuses, StatusReply::getCachedRouteCount);
    addDistribution("stored_metadata_bytes", nodes, Footprint::sumMetadataBytes);
    addDistribution(
        "key_space_share",
        statuses,
        status -> sumOwnedFraction(status) * nodes.size() / Shards.OWNER_COUNT);
  }

  private void addRouteMap(ShardMap shards) {
    root.put(
        "route_map_bytes",
        shards.getEntries().stream()
            .mapToLong(entry -> entry.getRoute().getSerializedSize())
            .sum());
  }

  private <T> void addDistribution(String name, List<T> items, ToDoubleFunction<T> measure) {
    double[] values = items.stream().mapToDouble(measure).toArray();
    Stats stats = Stats.of(values);
    root.putObject(name)
        .put("mean", stats.mean())
        .put("p50", Quantiles.median().compute(values))
        .put("p99", Quantiles.percentiles().index(99).compute(values))
        .put("max", stats.max());
  }

  private static double sumOwnedFraction(StatusReply status) {
    return status.getRolesList().stream()
        .filter(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)
        .mapToDouble(
            role ->
                Math.scalb(1.0, -Shards.getDepth(role.getConfiguration().getRoute().getShard())))
        .sum();
  }

  /** Returns the size of the stored entries other than records and receipts. */
  private static long sumMetadataBytes(SimulatedNode node) {
    return node.getStorage().getVisibleEntries().entrySet().stream()
        .filter(
            entry ->
                !NodeStore.Table.RECORDS.containsKey(entry.getKey())
                    && !NodeStore.Table.OUTCOMES.containsKey(entry.getKey()))
        .mapToLong(entry -> entry.getKey().size() + entry.getValue().size())
        .sum();
  }
}
