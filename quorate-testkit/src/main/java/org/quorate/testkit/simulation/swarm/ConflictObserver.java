package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Finds the network's chain among those that a conflict has stopped (R7): the one whose heartbeats
 * came first. Keeps that chain, as an operator would.
 */
final class ConflictObserver implements MessageObserver {
  private final SimulatedCluster cluster;

  /** In the order of their first heartbeats. */
  private final Set<RoleId> roles = new LinkedHashSet<>();

  private long firstStopMillis = Long.MAX_VALUE;
  private boolean hasSeenReport;
  private boolean isRecovering;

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
    if (!hasSeenReport || !cluster.getShardMap().getEntries().isEmpty()) {
      return List.of();
    }
    List<Route> routes = listLatestRivalRoutes();
    return routes.stream().filter(route -> isOlderThanRivals(route, routes)).toList();
  }

  /** Returns whether conflicts have stopped every shard, or {@link #keepRoutes} is running. */
  boolean isOutageInProgress() {
    return isRecovering || !listStoppedRoutes().isEmpty();
  }

  /**
   * Runs {@code recover --keep} for each branch of {@code keptRoutes} that still has a conflict.
   */
  void keepRoutes(List<Route> keptRoutes) {
    isRecovering = true;
    SimulatedClient operator = cluster.addClient();
    for (Route route : keptRoutes) {
      List<ConflictingBranch> branches = operator.getNetworkStatus().findConflictingBranches();
      String branchName = Branches.formatBranch(route);
      if (Iterables.any(branches, branch -> branch.getName().equals(branchName))) {
        cluster.logEvent("the operator keeps branch " + branchName);
        List<String> failures = operator.startKeepingRecovery(branchName).awaitResult().failures();
        if (!failures.isEmpty()) {
          throw new SimulationFailure("not_kept", "branch " + branchName + ": " + failures);
        }
      }
    }
    isRecovering = false;
  }

  /** Returns whether a conflict had stopped a node at {@code millis}. */
  boolean hasStoppedBy(long millis) {
    return firstStopMillis <= millis;
  }

  /** A replica that is already suspended counts no stop. */
  private boolean hasStoppedNode() {
    return cluster.getNodes().stream()
        .anyMatch(node -> node.getCounters().getCounts().containsKey("conflicts_stored"));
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

  private boolean isOlderThanRivals(Route route, List<Route> routes) {
    List<Route> rivals =
        routes.stream().filter(other -> Branches.isConflict(route, other)).toList();
    return !rivals.isEmpty()
        && rivals.stream()
            .noneMatch(
                rival -> findFirstRoleIndex(rival, route) < findFirstRoleIndex(route, rival));
  }

  /** Returns the number of roles if the chain has sent no heartbeat, as with a sole owner. */
  private int findFirstRoleIndex(Route own, Route rival) {
    int index = Iterables.indexOf(roles, role -> isOnlyInChain(role, own, rival));
    return index < 0 ? roles.size() : index;
  }

  private static boolean isOnlyInChain(RoleId role, Route own, Route rival) {
    return Shards.overlaps(role.getShard(), own.getShard())
        && Branches.mayDescendFrom(own, role)
        && !Branches.mayDescendFrom(rival, role);
  }
}
