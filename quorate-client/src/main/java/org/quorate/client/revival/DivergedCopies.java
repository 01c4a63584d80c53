package org.quorate.client.revival;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * Finds the copies of a shard that belong to a fork (R7). A merge keeps the highest version of each
 * record, so their rows could replace the commits of the chosen chain.
 */
final class DivergedCopies {
  private DivergedCopies() {}

  /**
   * Returns those of {@code holders} whose rows have diverged from the complete copy of another
   * holder. At least one holder is not returned.
   */
  static List<NodeStatus> findDivergedHolders(
      List<NodeStatus> holders, long shard, @Nullable ShardRoute lostRoute) {
    List<NodeStatus> remaining = new ArrayList<>(holders);
    List<NodeStatus> diverged = new ArrayList<>();
    for (NodeStatus holder : holders) {
      List<Route> rivals = new ArrayList<>();
      for (NodeStatus other : remaining) {
        if (!other.equals(holder)) {
          rivals.addAll(listCompleteRoutes(other, shard));
        }
      }
      if (Iterables.any(rivals, rival -> hasDiverged(holder, shard, rival, lostRoute))) {
        remaining.remove(holder);
        diverged.add(holder);
      }
    }
    return diverged;
  }

  /** Returns whether {@code fence} is merged, and {@code node} has not rejoined the lost chain. */
  static boolean hasMergedCopy(NodeStatus node, Fence fence) {
    return fence.getMerged()
        && !Iterables.any(
            node.listHeldRoutes(), held -> RevivalIds.hasOvertaken(held, fence.getRoute()));
  }

  private static boolean hasDiverged(
      NodeStatus holder, long shard, Route rival, @Nullable ShardRoute lostRoute) {
    List<StatusReply.Role> roles = RevivalPlan.findRoles(holder, shard);
    for (StatusReply.Role role : roles) {
      Route route = role.getConfiguration().getRoute();
      if (role.getMayHaveDiverged()
          && (rival.getEpoch() > route.getEpoch() || !role.getActivated())
          && Branches.mayDescendFrom(rival, Branches.getRoleId(route))) {
        return true;
      }
    }
    List<Route> routes = listCompleteRoutes(holder, shard);
    for (StatusReply.Role role :
        roles.isEmpty() ? RevivalPlan.findFormerRoles(holder, shard) : roles) {
      routes.add(role.getConfiguration().getRoute());
    }
    return routes.stream()
        .max(Comparator.comparingLong(Route::getEpoch))
        .filter(
            latest ->
                Branches.isFork(latest, rival)
                    || (Branches.isConflict(latest, rival)
                        && (lostRoute == null
                            || !Branches.mayDescendFrom(
                                lostRoute.wire(), Branches.getRoleId(latest)))))
        .isPresent();
  }

  /** Returns the routes in which {@code node} became active, or whose revival merged its rows. */
  private static List<Route> listCompleteRoutes(NodeStatus node, long shard) {
    List<Route> routes = new ArrayList<>();
    for (StatusReply.Role role : node.getRoles()) {
      if (role.getActivated()) {
        routes.add(role.getConfiguration().getRoute());
      }
      for (Fence fence : role.getFencesList()) {
        if (hasMergedCopy(node, fence)) {
          routes.add(fence.getRoute());
        }
      }
    }
    routes.removeIf(route -> !Shards.containsShard(route.getShard(), shard));
    return routes;
  }
}
