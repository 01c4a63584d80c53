package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks that no handoff gives the volunteers a majority, and that in the end no zone has one where
 * the running nodes allow that. It uses the simulator's settings, and not what the nodes announce.
 */
public record PlacementCheck(SimulatedCluster cluster) implements MessageObserver {
  private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(5);

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (sender.isOutboundOnly() || !message.hasHandoff()) {
      return;
    }
    for (Configuration successor : message.getHandoff().getSuccessors().getConfigurationsList()) {
      Route route = successor.getRoute();
      if (hasVolunteerMajority(route)
          && !hasVolunteerMajority(message.getHandoff().getPredecessor().getRoute())) {
        throw new SimulationFailure(
            "volunteer_majority",
            "shard '%s' epoch %d has the owners %s"
                .formatted(
                    Shards.formatPrefix(route.getShard()), route.getEpoch(), listOwners(route)));
      }
    }
  }

  /** Runs until no zone has an avoidable majority. Every node must have a named zone. */
  public void waitUntilSpread() {
    if (!cluster.pollUntil(this::isSpread, Duration.ofSeconds(1), MOVE_TIMEOUT)) {
      throw new SimulationFailure(
          "zone_majority", "after " + MOVE_TIMEOUT + ", " + cluster.getShardMap());
    }
    cluster.waitUntilSettled();
  }

  private boolean isSpread() {
    List<SimulatedNode> running = cluster.getRunningNodes();
    List<SimulatedNode> servers = running.stream().filter(node -> !node.isVolunteer()).toList();
    for (ShardMap.Entry shard : cluster.getShardMap().getEntries()) {
      int ownerCount = shard.getRoute().getOwnersCount();
      int minority = ownerCount / 2;
      boolean isPossible =
          Math.min(countUsable(running, minority), countUsable(servers, minority) + minority)
              >= ownerCount;
      if (isPossible && countUsable(listOwners(shard.getRoute()), minority) < ownerCount) {
        return false;
      }
    }
    return true;
  }

  /** Returns the machines of {@code nodes}, counting at most {@code maxPerZone} in each zone. */
  private static int countUsable(List<SimulatedNode> nodes, int maxPerZone) {
    return nodes.stream().collect(Collectors.groupingBy(SimulatedNode::getZone)).values().stream()
        .mapToInt(zone -> Math.min(maxPerZone, SimulatedCluster.countMachines(zone)))
        .sum();
  }

  private boolean hasVolunteerMajority(Route route) {
    return SimulatedCluster.countMachines(
            listOwners(route).stream().filter(SimulatedNode::isVolunteer).toList())
        > route.getOwnersCount() / 2;
  }

  private List<SimulatedNode> listOwners(Route route) {
    List<ByteString> ownerKeys = RollbackWitnesses.listOwnerKeys(route);
    return cluster.getNodes().stream()
        .filter(node -> ownerKeys.contains(node.getHost().getPublicKey()))
        .toList();
  }
}
