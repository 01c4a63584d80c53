package org.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Follows every shard's owners, and measures for how long some of them are offline. */
final class QuorumMonitor implements MessageObserver {
  private static final double YEAR_MILLIS = 365 * 86_400_000.0;
  private static final int MINORITY = Shards.OWNER_COUNT / 2;

  /** A shard's latest configuration. */
  private static final class Shard {
    long epoch;
    List<SimulatedHost> owners = List.of();
    int offlineCount;
    long changeMillis;
  }

  private final SimulatedCluster cluster;
  private final Map<Long, Shard> shards = new HashMap<>();
  private final SetMultimap<SimulatedHost, Shard> shardsByOwner = LinkedHashMultimap.create();
  private final Set<SimulatedHost> offlineHosts = new HashSet<>();

  /** The time that shards have spent with each number of offline owners. */
  private final long[] shardMillis = new long[Shards.OWNER_COUNT + 1];

  private long ownerFailureCount;
  private int lostQuorumCount;

  QuorumMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getShardMap().getEntries().forEach(entry -> recordRoute(entry.getRoute()));
    // A forwarding pointer can repeat a handoff of a shard that had split before the start.
    for (long shard : List.copyOf(shards.keySet())) {
      for (long ancestor = shard / 2; ancestor >= Shards.ROOT; ancestor /= 2) {
        recordRoute(Route.newBuilder().setShard(ancestor).setEpoch(Long.MAX_VALUE).build());
      }
    }
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasHandoff()) {
      List<Configuration> successors = message.getHandoff().getSuccessors().getConfigurationsList();
      successors.forEach(successor -> recordRoute(successor.getRoute()));
      // This ends a shard that has split, and is outranked otherwise.
      recordRoute(
          message.getHandoff().getPredecessor().getRoute().toBuilder()
              .clearOwners()
              .setEpoch(successors.get(0).getRoute().getEpoch())
              .build());
    }
  }

  boolean isOffline(SimulatedHost host) {
    return offlineHosts.contains(host);
  }

  void setOffline(SimulatedHost host, boolean isOffline) {
    if (isOffline) {
      offlineHosts.add(host);
      ownerFailureCount += shardsByOwner.get(host).size();
    } else {
      offlineHosts.remove(host);
    }
    shardsByOwner.get(host).forEach(this::updateShard);
  }

  int getLostQuorumCount() {
    return lostQuorumCount;
  }

  int countShards() {
    return (int) shards.values().stream().filter(shard -> !shard.owners.isEmpty()).count();
  }

  /**
   * Adds the measurements to {@code report}.
   *
   * @param sizeFactor scales the estimate of lost quorums to a larger network
   */
  void addMeasurements(ObjectNode report, double estimatedShardCount) {
    shards.values().forEach(this::updateShard);
    ArrayNode seconds = report.putArray("shard_seconds_by_offline_owner_count");
    double offlineMillis = 0;
    for (int count = 0; count < shardMillis.length; count++) {
      seconds.add(shardMillis[count] / 1e3);
      offlineMillis += (double) count * shardMillis[count];
    }
    double failureRate =
        (double) ownerFailureCount / Shards.OWNER_COUNT / LongStream.of(shardMillis).sum();
    // A run rarely has 3 owners offline. That time is extrapolated as for independent failures.
    double extrapolatedMillis =
        5.0 / 9 * shardMillis[2] * shardMillis[2] / Math.max(shardMillis[1], 1);
    double lossCount =
        Math.max((double) shardMillis[MINORITY], extrapolatedMillis) * (MINORITY + 1) * failureRate;
    report
        .put("owner_failure_count", ownerFailureCount)
        .put("mean_repair_seconds", offlineMillis / 1e3 / Math.max(ownerFailureCount, 1))
        .put("lost_quorum_count", lostQuorumCount)
        .put(
            "estimated_lost_quorums_per_year_at_40000_online_nodes",
            lossCount * estimatedShardCount * YEAR_MILLIS / LongStream.of(shardMillis).sum());
  }

  private void recordRoute(Route route) {
    Shard shard = shards.computeIfAbsent(route.getShard(), unused -> new Shard());
    if (route.getEpoch() > shard.epoch) {
      updateShard(shard);
      shard.owners.forEach(owner -> shardsByOwner.remove(owner, shard));
      shard.epoch = route.getEpoch();
      shard.owners =
          route.getOwnersList().stream()
              .map(
                  owner ->
                      requireNonNull(cluster.getNetwork().findHost(Peer.decode(owner).address())))
              .toList();
      shard.owners.forEach(owner -> shardsByOwner.put(owner, shard));
      updateShard(shard);
    }
  }

  private void updateShard(Shard shard) {
    long nowMillis = cluster.getQueue().getMillis();
    shardMillis[shard.offlineCount] += shard.owners.isEmpty() ? 0 : nowMillis - shard.changeMillis;
    shard.changeMillis = nowMillis;
    int offlineCount = (int) shard.owners.stream().filter(offlineHosts::contains).count();
    int minority = shard.owners.size() / 2;
    lostQuorumCount += offlineCount > minority && shard.offlineCount <= minority ? 1 : 0;
    shard.offlineCount = offlineCount;
  }
}
