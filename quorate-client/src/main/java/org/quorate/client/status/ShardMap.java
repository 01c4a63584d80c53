package org.quorate.client.status;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** The partition of the key space that a set of routes implies: a child supersedes its parent. */
final class ShardMap {
  private final List<ShardRoute> leafRoutes = new ArrayList<>();
  private final List<Long> unroutedShards = new ArrayList<>();

  /** Creates the map of {@code routes}, which has at most one route for each shard. */
  ShardMap(List<ShardRoute> routes) {
    Map<Long, ShardRoute> routesByShard = new HashMap<>();
    Set<Long> splitShards = new HashSet<>();
    for (ShardRoute route : routes) {
      routesByShard.put(route.getShard(), route);
      for (long parent = route.getShard() >>> 1; parent != 0; parent >>>= 1) {
        splitShards.add(parent);
      }
    }
    addLeaves(Shards.ROOT, routesByShard, splitShards);
  }

  private void addLeaves(long shard, Map<Long, ShardRoute> routesByShard, Set<Long> splitShards) {
    ShardRoute route = routesByShard.get(shard);
    if (splitShards.contains(shard)) {
      addLeaves(shard << 1, routesByShard, splitShards);
      addLeaves(shard << 1 | 1, routesByShard, splitShards);
    } else if (route != null) {
      leafRoutes.add(route);
    } else {
      unroutedShards.add(shard);
    }
  }

  /** Returns the routes of the shards that are not known to have split. */
  List<ShardRoute> getLeafRoutes() {
    return leafRoutes;
  }

  /** Combines the map with the nodes that answered, which are keyed by public key. */
  NetworkStatus computeStatus(
      Map<ByteString, NodeStatus> reachableNodes, List<NodeStatus> unreachableNodes) {
    Map<ByteString, NodeStatus> nodes = new LinkedHashMap<>(reachableNodes);
    unreachableNodes.forEach(node -> nodes.putIfAbsent(node.peer().publicKey(), node));
    int ownerCount = computeOwnerCount(nodes.values(), NodeStatus::isOrBecomesEligible);
    List<ShardStatus> shards = new ArrayList<>();
    for (ShardRoute route : leafRoutes) {
      List<StatusReply.Role> roles = new ArrayList<>();
      List<NodeStatus> writableOwners = new ArrayList<>();
      for (Peer owner : route.owners()) {
        NodeStatus node =
            nodes.computeIfAbsent(owner.publicKey(), unused -> new NodeStatus(owner, null));
        for (StatusReply.Role role : node.getRoles()) {
          if (Branches.getRoleId(role.getConfiguration().getRoute())
              .equals(Branches.getRoleId(route.wire()))) {
            roles.add(role);
            if (role.getPhase() == RolePhase.ROLE_ACTIVE && !role.getUnwritable()) {
              writableOwners.add(node);
            }
          }
        }
      }
      List<String> waitReasons = listWaitReasons(route, roles);
      if (waitReasons.isEmpty() && route.owners().size() < ownerCount) {
        waitReasons.add(
            "it grows to " + ownerCount + " owners once the running nodes are eligible");
      }
      shards.add(computeShardStatus(route, roles, writableOwners, waitReasons));
    }
    return new NetworkStatus(shards, unroutedShards, new ArrayList<>(nodes.values()));
  }

  /** Returns how many owners a shard can have among the {@code nodes} that match {@code filter}. */
  static int computeOwnerCount(Collection<NodeStatus> nodes, Predicate<NodeStatus> filter) {
    long machineCount = countMachines(nodes, filter);
    long maxCount = 2 * countMachines(nodes, filter.and(node -> !node.isVolunteer())) - 1;
    return (int) Longs.min(Shards.OWNER_COUNT, (machineCount - 1) | 1, maxCount);
  }

  private static long countMachines(Collection<NodeStatus> nodes, Predicate<NodeStatus> filter) {
    return nodes.stream().filter(filter).map(NodeStatus::getMachineId).distinct().count();
  }

  private static ShardStatus computeShardStatus(
      ShardRoute route,
      List<StatusReply.Role> roles,
      List<NodeStatus> writableOwners,
      List<String> waitReasons) {
    int activeCount = 0;

    int joiningCount = 0;
    long recordCount = 0;
    long recordBytes = 0;
    for (StatusReply.Role role : roles) {
      if (role.getPhase() == RolePhase.ROLE_ACTIVE) {
        activeCount++;

        recordCount = Math.max(recordCount, role.getRecordCount());
        recordBytes = Math.max(recordBytes, role.getRecordBytes());
      } else if (role.getPhase() == RolePhase.ROLE_JOINING) {
        joiningCount++;
      }
    }
    return new ShardStatus(
        route, activeCount, writableOwners, joiningCount, waitReasons, recordCount, recordBytes);
  }

  private static List<String> listWaitReasons(ShardRoute route, List<StatusReply.Role> roles) {
    Set<String> reasons = new LinkedHashSet<>();
    if (roles.size() < route.owners().size()) {
      reasons.add("an owner does not answer, or does not know this epoch");
    }
    for (StatusReply.Role role : roles) {
      if (role.getPhase() == RolePhase.ROLE_JOINING) {
        reasons.add("an owner is copying the shard");
      } else if (role.getPhase() == RolePhase.ROLE_SUSPENDED) {
        reasons.add("an owner has stopped voting, and has yet to rejoin");
      } else if (role.getPhase() != RolePhase.ROLE_ACTIVE) {
        reasons.add("a handoff is in progress");
      } else if (!role.getAtTarget()) {
        reasons.add(role.getWaitReason());
      }
      if (role.getLacksOutcomes()) {
        reasons.add("an owner has yet to copy the outcomes of old transactions");
      }
    }
    return new ArrayList<>(reasons);
  }
}
