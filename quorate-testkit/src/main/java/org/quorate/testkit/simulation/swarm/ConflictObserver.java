package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Finds the network's chain among those that a conflict has stopped (R7): the one whose heartbeats
 * came first.
 */
final class ConflictObserver implements MessageObserver {
  private final SimulatedCluster cluster;

  /** In the order of their first heartbeats. */
  private final Set<RoleId> roles = new LinkedHashSet<>();

  private long firstStopMillis = Long.MAX_VALUE;
  private boolean hasSeenReport;

  ConflictObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    hasSeenReport |= message.hasConflictReport();
    if (hasSeenReport && firstStopMillis == Long.MAX_VALUE && hasStoppedNode()) {
      firstStopMillis = cluster.getQueue().getMillis();
    }
    for (Heartbeat.Entry entry : message.getHeartbeat().getEntriesList()) {
      // A member's client may forge heartbeats.
      if (!sender.isOutboundOnly()
          && (entry.getPhase() == RolePhase.ROLE_ACTIVE
              || entry.getPhase() == RolePhase.ROLE_JOINING)) {
        roles.add(entry.getRole());
      }
    }
  }

  /**
   * Returns the last routes of the older chains if conflicts have stopped every shard. Returns none
   * otherwise.
   */
  List<Route> listStoppedRoutes() {
    List<Route> routes = listLatestRivalRoutes();
    Set<Route> stoppedRoutes = new LinkedHashSet<>();
    for (Route route : routes) {
      for (Route rival : Iterables.filter(routes, other -> Branches.isConflict(route, other))) {
        stoppedRoutes.add(
            findFirstRoleIndex(rival, route) < findFirstRoleIndex(route, rival) ? rival : route);
      }
    }
    return cluster.getShardMap().getEntries().isEmpty() ? List.copyOf(stoppedRoutes) : List.of();
  }

  /** Returns whether a conflict had stopped a node at {@code millis}. */
  boolean hasStoppedBy(long millis) {
    return firstStopMillis <= millis;
  }

  private boolean hasStoppedNode() {
    return cluster.getNodes().stream()
        .anyMatch(node -> node.getCounters().getCounts().containsKey("conflict_stops"));
  }

  private List<Route> listLatestRivalRoutes() {
    List<Route> latest = new ArrayList<>();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      for (Route route : node.getStatus().getRivalRoutesList()) {
        if (!Iterables.any(latest, known -> Branches.supersedesRoute(known, route))) {
          latest.removeIf(known -> Branches.supersedesRoute(route, known));
          latest.add(route);
        }
      }
    }
    return latest;
  }

  private int findFirstRoleIndex(Route own, Route rival) {
    return Iterables.indexOf(roles, role -> isOnlyInChain(role, own, rival));
  }

  private static boolean isOnlyInChain(RoleId role, Route own, Route rival) {
    return Shards.overlaps(role.getShard(), own.getShard())
        && Branches.mayDescendFrom(own, role)
        && !Branches.mayDescendFrom(rival, role);
  }
}
