package org.quorate.testkit.simulation.swarm;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;

/**
 * The configurations that are no fork's, whichever chain the nodes prefer: those from before the
 * first fork, and their successors by handoffs without a resumption.
 */
final class NetworkChain {
  private final Set<RoleId> roles = new HashSet<>();

  /** Only the routes that have no successor in this chain. */
  private final Map<RoleId, Route> routesByRole = new LinkedHashMap<>();

  void recordHandoff(Handoff handoff, boolean mayHaveForked) {
    RoleId predecessor = Branches.getRoleId(handoff.getPredecessor().getRoute());
    for (Configuration successor : handoff.getSuccessors().getConfigurationsList()) {
      RoleId role = Branches.getRoleId(successor.getRoute());
      boolean continuesChain =
          !mayHaveForked
              || (roles.contains(predecessor) && role.getBranch() == predecessor.getBranch());
      if (continuesChain && roles.add(role)) {
        routesByRole.remove(predecessor);
        routesByRole.put(role, successor.getRoute());
      }
    }
  }

  /** Returns the routes of this chain, and those of {@code serving} that continue it. */
  List<Route> mergeRoutes(List<Route> serving) {
    return Stream.concat(
            routesByRole.values().stream(), serving.stream().filter(route -> !hasDiverged(route)))
        .toList();
  }

  /** Returns whether {@code route} neither precedes nor follows a route of this chain. */
  boolean hasDiverged(Route route) {
    return routesByRole.values().stream()
        .anyMatch(
            known ->
                Shards.overlaps(known.getShard(), route.getShard())
                    && !Branches.mayDescendFrom(route, Branches.getRoleId(known))
                    && !Branches.mayDescendFrom(known, Branches.getRoleId(route)));
  }
}
