package org.quorate.client.status;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.SetMultimap;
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
import org.quorate.protocol.wire.Configuration;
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

  /** Like the other overload, after every owner was asked. */
  NetworkStatus computeStatus(
      Map<ByteString, NodeStatus> reachableNodes, List<NodeStatus> unreachableNodes) {
    return computeStatus(reachableNodes, unreachableNodes, owner -> false);
  }

  /**
   * Combines the map with the nodes that answered, which are keyed by public key.
   *
   * @param isUnasked tests for the owners whose lack of an answer means nothing
   */
  NetworkStatus computeStatus(
      Map<ByteString, NodeStatus> reachableNodes,
      List<NodeStatus> unreachableNodes,
      Predicate<Peer> isUnasked) {
    Map<ByteString, NodeStatus> nodes = new LinkedHashMap<>(reachableNodes);
    unreachableNodes.forEach(node -> nodes.putIfAbsent(node.peer().publicKey(), node));
    UnaskedOwners unasked = new UnaskedOwners(isUnasked, reachableNodes);
    Set<ByteString> unaskedKeys = new HashSet<>();
    int ownerCount = computeOwnerCount(nodes.values(), NodeStatus::isOrBecomesEligible);

    boolean awaitsZone =
        canSpreadOwners(nodes.values(), NodeStatus::isOrBecomesEligible, ownerCount)
            && !canSpreadOwners(nodes.values(), NodeStatus::isEligible, ownerCount);
    List<ShardStatus> shards = new ArrayList<>();
    for (ShardRoute route : leafRoutes) {
      for (Peer owner : route.owners()) {
        if (!nodes.containsKey(owner.publicKey()) && unasked.containsOwner(owner)) {
          unaskedKeys.add(owner.publicKey());
        } else {
          nodes.putIfAbsent(owner.publicKey(), new NodeStatus(owner, null));
        }
      }
      shards.add(computeShardStatus(route, nodes, unasked, ownerCount, awaitsZone));
    }
    return new NetworkStatus(
        shards,
        unroutedShards,
        new ArrayList<>(nodes.values()),
        ImmutableList.of(),
        unaskedKeys.size());
  }

  /** Returns how many owners a shard can have among the {@code nodes} that match {@code filter}. */
  static int computeOwnerCount(Collection<NodeStatus> nodes, Predicate<NodeStatus> filter) {
    long machineCount = countMachines(nodes, filter);
    long maxCount = 2 * countMachines(nodes, filter.and(node -> !node.isVolunteer())) - 1;
    return (int) Longs.min(Shards.OWNER_COUNT, (machineCount - 1) | 1, maxCount);
  }

  /**
   * Returns whether the matching {@code nodes} can be {@code ownerCount} owners with no majority of
   * a zone.
   */
  static boolean canSpreadOwners(
      Collection<NodeStatus> nodes, Predicate<NodeStatus> filter, int ownerCount) {
    SetMultimap<String, Long> machinesByZone = HashMultimap.create();
    nodes.stream()
        .filter(filter)
        .forEach(node -> machinesByZone.put(node.getZone(), node.getMachineId()));
    return machinesByZone.asMap().values().stream()
            .mapToInt(machines -> Math.min(machines.size(), ownerCount / 2))
            .sum()
        >= ownerCount;
  }

  private static long countMachines(Collection<NodeStatus> nodes, Predicate<NodeStatus> filter) {
    return nodes.stream().filter(filter).map(NodeStatus::getMachineId).distinct().count();
  }

  private static ShardStatus computeShardStatus(
      ShardRoute route,
      Map<ByteString, NodeStatus> nodes,
      UnaskedOwners unasked,
      int targetOwnerCount,
      boolean awaitsZone) {
    List<StatusReply.Role> roles = new ArrayList<>();
    List<NodeStatus> writableOwners = new ArrayList<>();
    List<Peer> unknownOwners = new ArrayList<>();
    for (Peer owner : route.owners()) {
      NodeStatus node = nodes.get(owner.publicKey());
      if (node == null) {
        unknownOwners.add(owner);
        continue;
      }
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
    List<String> waitReasons = listWaitReasons(route.owners().size() - unknownOwners.size(), roles);
    int activeCount = 0;
    Configuration healthy = UnaskedOwners.findHealthyConfiguration(roles);
    if (healthy != null && waitReasons.isEmpty()) {
      unknownOwners.forEach(owner -> writableOwners.add(unasked.describeOwner(healthy, owner)));
      activeCount = unknownOwners.size();
      unknownOwners.clear();
    }
    if (!unknownOwners.isEmpty()) {
      waitReasons.add("the timeout ended before every owner was asked");
    } else if (waitReasons.isEmpty() && route.owners().size() < targetOwnerCount) {
      waitReasons.add(
          "it grows to " + targetOwnerCount + " owners once the running nodes are eligible");
    } else if (waitReasons.isEmpty()
        && awaitsZone
        && !canSpreadOwners(writableOwners, owner -> true, route.owners().size())) {
      waitReasons.add("one zone has its majority until the running nodes are eligible");
    }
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
        route,
        activeCount,
        writableOwners,
        joiningCount,
        unknownOwners.size(),
        waitReasons,
        recordCount,
        recordBytes);
  }

  private static List<String> listWaitReasons(int askedOwnerCount, List<StatusReply.Role> roles) {
    Set<String> reasons = new LinkedHashSet<>();
    if (roles.size() < askedOwnerCount) {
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
