package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNullElse;
import static org.quorate.protocol.routing.Branches.getRoleId;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Records when each part of the key space last lacked a quorum of usable, intact owners. */
final class QuorumMonitor {
  private final SimulatedCluster cluster;
  private final ClusterHealth health;
  private final LossBudget budget;
  private final RangeMap<Long, Long> outageMillisByPosition = TreeRangeMap.create();

  /** The incarnations that the usable owners of each configuration ran at the last sample. */
  private Map<RoleId, List<Long>> previousIncarnations = Map.of();

  private Set<Long> shardsWithoutQuorum = Set.of();
  private Map<SimulatedNode, StatusReply> usableStatuses = Map.of();
  private BooleanSupplier isNetworkStopped = () -> false;

  QuorumMonitor(SimulatedCluster cluster, ClusterHealth health, LossBudget budget) {
    this.cluster = cluster;
    this.health = health;
    this.budget = budget;
  }

  /** No shard has a quorum in a sample for which {@code isNetworkStopped} is true. */
  void setStopCondition(BooleanSupplier isNetworkStopped) {
    this.isNetworkStopped = isNetworkStopped;
  }

  /**
   * Samples every configuration that is still needed. An outage lasts until the first sample with a
   * quorum. A majority that has restarted, even in turn, is an outage of no duration.
   */
  void sampleQuorums() {
    usableStatuses = Maps.toMap(health.findUsableNodes(), SimulatedNode::getStatus);
    Map<SimulatedNode, Long> incarnations =
        Maps.transformValues(usableStatuses, status -> status.getNode().getIncarnation());
    Map<RoleId, List<Long>> incarnationsByRole = new HashMap<>();
    Set<Long> lostShards = new HashSet<>();
    shardsWithoutQuorum.forEach(this::recordOutage);
    for (Configuration configuration : budget.getNeededConfigurations()) {
      Route route = configuration.getRoute();
      List<Long> named = configuration.getIncarnationsList();
      List<Long> running =
          List.copyOf(
              Maps.filterKeys(incarnations, node -> named.stream().anyMatch(node::hasIntactState))
                  .values());
      RoleId role = getRoleId(route);
      incarnationsByRole.put(role, running);
      int quorumSize = Shards.getQuorumSize(route.getOwnersCount());
      if (running.size() < quorumSize || configuration.getAwaitsOwners()) {
        lostShards.add(route.getShard());
      } else if (running.stream().filter(named::contains).count() < quorumSize
          && !running.equals(previousIncarnations.get(role))) {
        recordOutage(route.getShard());
      }
    }
    if (isNetworkStopped.getAsBoolean()) {
      lostShards.add(Shards.ROOT);
    }
    lostShards.forEach(this::recordOutage);
    shardsWithoutQuorum = lostShards;
    previousIncarnations = incarnationsByRole;
  }

  /** Returns the last time at which a shard of {@code keys} had no quorum, or 0. */
  long getLastOutageMillis(Set<ByteString> keys) {
    return keys.stream()
        .mapToLong(
            key ->
                requireNonNullElse(
                    outageMillisByPosition.get(
                        cluster.getSettings().getLayout().computePosition(key)),
                    0L))
        .reduce(0, Math::max);
  }

  /** Returns the last time at which the node on {@code host} was unusable or restarted, or 0. */
  long getLastFaultMillis(SimulatedHost host) {
    return Math.max(0, health.getLastFaultMillis(host));
  }

  /** Returns whether {@code node} was usable and served {@code key} at the last sample. */
  boolean isActiveOwner(SimulatedNode node, ByteString key) {
    long position = cluster.getSettings().getLayout().computePosition(key);
    return Iterables.any(
        usableStatuses.getOrDefault(node, StatusReply.getDefaultInstance()).getRolesList(),
        role ->
            role.getPhase() == RolePhase.ROLE_ACTIVE
                && Shards.containsPosition(
                    role.getConfiguration().getRoute().getShard(), position));
  }

  private void recordOutage(long shard) {
    outageMillisByPosition.put(
        Range.closedOpen(Shards.getStart(shard), Shards.getEnd(shard)),
        cluster.getQueue().getMillis());
  }
}
