package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Decides whether a fork was entitled to stop the network (R7). It finds each chain's nodes in
 * their heartbeats, and does not use the participants that the configurations list.
 */
final class ConflictObserver implements MessageObserver {
  private final SimulatedCluster cluster;

  /** The roles are in the order of their first heartbeats. */
  private final SetMultimap<RoleId, ByteString> nodeKeysByRole = LinkedHashMultimap.create();

  private final Map<Resumption, Long> statedMillisByResumption = new HashMap<>();
  private long maxClockErrorMillis;

  ConflictObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (!sender.isOutboundOnly()) {
      long trueMillis = SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis();
      maxClockErrorMillis =
          Math.max(maxClockErrorMillis, Math.abs(sender.getWallClockMillis() - trueMillis));
    }
    for (Configuration successor : message.getHandoff().getSuccessors().getConfigurationsList()) {
      if (successor.getResumptionTimesCount() > 0 && !sender.isOutboundOnly()) {
        statedMillisByResumption.putIfAbsent(
            Iterables.getLast(successor.getRoute().getResumptionsList()),
            successor.getResumptionTimes(successor.getResumptionTimesCount() - 1).getMillis());
      }
    }
    for (Heartbeat.Entry entry : message.getHeartbeat().getEntriesList()) {
      // A member's client may forge heartbeats.
      if (!sender.isOutboundOnly()
          && (entry.getPhase() == RolePhase.ROLE_ACTIVE
              || entry.getPhase() == RolePhase.ROLE_JOINING)) {
        nodeKeysByRole.put(entry.getRole(), sender.getPublicKey());
      }
    }
  }

  /**
   * Returns the last routes of the older chains if conflicts have stopped every shard. Returns none
   * otherwise, or if one of those chains had to prevail.
   */
  List<Route> listStoppedRoutes() {
    List<Route> routes = listLatestRivalRoutes();
    Set<Route> stoppedRoutes = new LinkedHashSet<>();
    for (Route route : routes) {
      for (Route rival : Iterables.filter(routes, other -> Branches.isConflict(route, other))) {
        Route older = findStoppableRoute(route, rival);
        if (older == null) {
          return List.of();
        }
        stoppedRoutes.add(older);
      }
    }
    return cluster.getShardMap().getEntries().isEmpty() ? List.copyOf(stoppedRoutes) : List.of();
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

  /**
   * Returns the route of the older chain, or null if that chain alone is independent and no wrong
   * clock has dated it after the other.
   */
  @Nullable Route findStoppableRoute(Route first, Route second) {
    if (findFirstRoleIndex(second, first) < findFirstRoleIndex(first, second)) {
      return findStoppableRoute(/* first= */ second, /* second= */ first);
    }
    long inversionMillis = getStatedMillis(first, second) - getStatedMillis(second, first);
    boolean isInvertedByClocks = inversionMillis > 0 && inversionMillis <= 2 * maxClockErrorMillis;
    return isIndependent(first, second) && !isIndependent(second, first) && !isInvertedByClocks
        ? null
        : first;
  }

  private long getStatedMillis(Route own, Route rival) {
    return statedMillisByResumption.getOrDefault(Branches.findRivalResumption(rival, own), 0L);
  }

  private int findFirstRoleIndex(Route own, Route rival) {
    return Iterables.indexOf(nodeKeysByRole.keySet(), role -> isOnlyInChain(role, own, rival));
  }

  private boolean isIndependent(Route own, Route rival) {
    Set<Long> machineIds = collectMachineIds(RollbackWitnesses.listOwnerKeys(own));
    machineIds.retainAll(collectMachineIds(listNodeKeys(own, rival)));
    machineIds.removeAll(collectMachineIds(listNodeKeys(rival, own)));
    return machineIds.size() >= Shards.getQuorumSize(own.getOwnersCount());
  }

  private Set<Long> collectMachineIds(Collection<ByteString> nodeKeys) {
    return cluster.getNodes().stream()
        .filter(node -> nodeKeys.contains(node.getHost().getPublicKey()))
        .map(SimulatedNode::getMachineId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Collection<ByteString> listNodeKeys(Route own, Route rival) {
    return Multimaps.filterKeys(nodeKeysByRole, role -> isOnlyInChain(role, own, rival)).values();
  }

  private static boolean isOnlyInChain(RoleId role, Route own, Route rival) {
    return Shards.overlaps(role.getShard(), own.getShard())
        && Branches.mayDescendFrom(own, role)
        && !Branches.mayDescendFrom(rival, role);
  }
}
