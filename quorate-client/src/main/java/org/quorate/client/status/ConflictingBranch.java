package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;

/**
 * One of several chains of a shard, between which only an operator can choose (R7).
 *
 * @param route the latest known route of the chain
 * @param holders the nodes that answered and have a copy from after the chains diverged
 */
public record ConflictingBranch(ShardRoute route, List<Peer> holders) {
  /** Returns the name by which an operator keeps this branch. */
  public String getName() {
    return Branches.formatBranch(route.wire());
  }

  /**
   * Returns whether keeping {@code branchName} keeps this branch. The shards of one chain have
   * different names if they have resumed since they split, and are kept together against a rival
   * that overlaps both. So are the shards of one revival.
   */
  public boolean isKeptWith(String branchName, List<ConflictingBranch> branches) {
    for (ConflictingBranch named :
        Iterables.filter(branches, branch -> branch.getName().equals(branchName))) {
      if (named.equals(this)
          || sharesRevival(named, branches)
          || Iterables.any(branches, rival -> sharesDivergence(named, rival))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether this branch and {@code other} list a revival that none of their rivals does.
   */
  private boolean sharesRevival(ConflictingBranch other, List<ConflictingBranch> branches) {
    Set<Long> sharedIds = new HashSet<>(route.wire().getRevivalIdsList());
    sharedIds.retainAll(other.route.wire().getRevivalIdsList());
    for (ConflictingBranch rival : branches) {
      if (Branches.isConflict(rival.route.wire(), route.wire())
          || Branches.isConflict(rival.route.wire(), other.route.wire())) {
        sharedIds.removeAll(rival.route.wire().getRevivalIdsList());
      }
    }
    return !sharedIds.isEmpty();
  }

  private boolean sharesDivergence(ConflictingBranch other, ConflictingBranch rival) {
    Resumption own = Branches.findRivalResumption(rival.route.wire(), route.wire());
    return own != null
        && !Shards.overlaps(route.getShard(), other.route.getShard())
        && own.equals(Branches.findRivalResumption(rival.route.wire(), other.route.wire()));
  }

  /** Returns the command that keeps this branch. */
  public String formatKeepCommand() {
    return "quorate recover --invite FILE --keep " + getName();
  }

  static List<ConflictingBranch> findBranches(NetworkStatus status) {
    List<Route> routes = listLatestRoutes(status);
    List<ConflictingBranch> branches = new ArrayList<>();
    for (Route route : routes) {
      List<Route> rivals =
          ImmutableList.copyOf(
              Iterables.filter(routes, other -> Branches.isConflict(route, other)));
      List<Peer> holders = new ArrayList<>();
      for (NodeStatus node : status.nodes()) {
        if (Iterables.any(node.listHeldRoutes(), held -> isOnBranch(held, route, rivals))) {
          holders.add(node.peer());
        }
      }
      if (!rivals.isEmpty()) {
        branches.add(new ConflictingBranch(ShardRoute.decode(route), holders));
      }
    }
    branches.sort(
        Comparator.comparingLong(
                (ConflictingBranch branch) -> Shards.getStart(branch.route().getShard()))
            .thenComparing(ConflictingBranch::getName));
    return branches;
  }

  private static boolean isOnBranch(Route held, Route latest, List<Route> rivals) {
    return Shards.overlaps(held.getShard(), latest.getShard())
        && !Branches.isConflict(held, latest)
        && !Branches.isFork(held, latest)
        && Iterables.any(rivals, rival -> Branches.isConflict(held, rival));
  }

  /** Returns the latest route of each chain, in the shards that any two routes conflict in. */
  private static List<Route> listLatestRoutes(NetworkStatus status) {
    RouteCache cache = new RouteCache();
    List<Route> known = status.listKnownRoutes();
    known.forEach(cache::addRoute);
    List<Route> refused = new ArrayList<>(known);
    refused.removeIf(route -> cache.findConflictingRoute(route) == null);
    Map<RoleId, Route> routesById = new LinkedHashMap<>();
    for (Route route : known) {
      if (Iterables.any(refused, other -> Shards.overlaps(route.getShard(), other.getShard()))) {
        routesById.putIfAbsent(Branches.getRoleId(route), route);
      }
    }
    List<Route> latest = new ArrayList<>(routesById.values());
    latest.removeIf(
        route ->
            Iterables.any(
                routesById.values(), other -> !other.equals(route) && isLater(other, route)));
    return latest;
  }

  private static boolean isLater(Route later, Route route) {
    boolean isDescendant =
        later.getEpoch() > route.getEpoch()
            && Epochs.getGeneration(later.getEpoch()) == Epochs.getGeneration(route.getEpoch())
            && Shards.containsShard(route.getShard(), later.getShard())
            && Branches.mayDescendFrom(later, Branches.getRoleId(route))
            && !Branches.isConflict(later, route);
    return isDescendant || Branches.isFork(route, later) || Branches.supersedesRoute(later, route);
  }
}
