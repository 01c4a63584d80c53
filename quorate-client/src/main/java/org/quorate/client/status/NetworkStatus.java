package org.quorate.client.status;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * The health of a network. Nodes answer at different times, so this is not a snapshot.
 *
 * @param shards the shards whose route is known, in the order of their prefixes
 * @param unroutedShards the prefixes for which no node gave a route; see {@link
 *     org.quorate.protocol.Shards}
 * @param nodes the owners of the shards, and the other nodes that were asked and answered
 * @param unreachableInviteAddresses HOST:PORT of each node of the invite that did not answer and is
 *     not in {@code nodes}. An invite holds no node's ID
 * @param unaskedOwnerCount the owners that {@code nodes} omits, because the network is large or the
 *     timeout ended
 */
public record NetworkStatus(
    List<ShardStatus> shards,
    List<Long> unroutedShards,
    List<NodeStatus> nodes,
    List<String> unreachableInviteAddresses,
    int unaskedOwnerCount) {
  /** Creates a status for which every owner was asked. */
  public NetworkStatus(
      List<ShardStatus> shards,
      List<Long> unroutedShards,
      List<NodeStatus> nodes,
      List<String> unreachableInviteAddresses) {
    this(shards, unroutedShards, nodes, unreachableInviteAddresses, /* unaskedOwnerCount= */ 0);
  }

  /** Creates a status with no unreachable invite address. */
  public NetworkStatus(
      List<ShardStatus> shards, List<Long> unroutedShards, List<NodeStatus> nodes) {
    this(shards, unroutedShards, nodes, ImmutableList.of());
  }

  /** Copies the lists. */
  public NetworkStatus {
    shards = ImmutableList.copyOf(shards);
    unroutedShards = ImmutableList.copyOf(unroutedShards);
    nodes = ImmutableList.copyOf(nodes);
    unreachableInviteAddresses = ImmutableList.copyOf(unreachableInviteAddresses);
  }

  /** Returns the shards that cannot serve requests, without those of {@link #findUnknownShards}. */
  public List<Long> findShardsWithoutQuorum() {
    return findUnconfirmedShards(/* isUnknown= */ false);
  }

  /** Returns the shards that may or may not have a quorum, because too few nodes were asked. */
  public List<Long> findUnknownShards() {
    return findUnconfirmedShards(/* isUnknown= */ true);
  }

  private List<Long> findUnconfirmedShards(boolean isUnknown) {
    // A node that was not asked may have the missing routes.
    boolean areUnroutedUnknown = unaskedOwnerCount > 0;
    List<Long> found =
        new ArrayList<>(areUnroutedUnknown == isUnknown ? unroutedShards : ImmutableList.of());
    for (ShardStatus shard : shards) {
      if (!shard.hasQuorum() && shard.isUnknown() == isUnknown) {
        found.add(shard.route().getShard());
      }
    }
    return found;
  }

  /**
   * Returns the current configurations that serve no application, because a new network lacks three
   * owners, a revival or an adoption has not finished, or an empty shard awaits an import.
   */
  public Set<Configuration> findClosedConfigurations() {
    Set<Configuration> closed = new LinkedHashSet<>();
    for (NodeStatus node : nodes) {
      for (StatusReply.Role role : node.getRoles()) {
        Configuration configuration = role.getConfiguration();
        if ((configuration.getAwaitsOwners()
                || configuration.getAwaitsImport()
                || configuration.getAwaitsAdoptionCheck()
                || configuration.hasPendingRevival())
            && shards.stream()
                .anyMatch(shard -> shard.route().wire().equals(configuration.getRoute()))) {
          closed.add(configuration);
        }
      }
    }
    return closed;
  }

  /** Returns the current configurations whose revival has not finished. */
  public List<Configuration> findPendingRevivals() {
    return findClosedConfigurations().stream()
        .filter(Configuration::hasPendingRevival)
        .collect(toImmutableList());
  }

  /** Returns the latest cutoff of the revocations that the answering nodes have, or 0. */
  public long findLatestRevocationMillis() {
    long latestMillis = 0;
    for (NodeStatus node : nodes) {
      StatusReply reply = node.reply();
      if (reply != null) {
        latestMillis = Math.max(latestMillis, reply.getLatestRevocationMillis());
      }
    }
    return latestMillis;
  }

  /** Returns the chains that conflict with another one, in the order of their prefixes. */
  public List<ConflictingBranch> findConflictingBranches() {
    return ConflictingBranch.findBranches(this);
  }

  /**
   * Returns the routes of the shards, and then those of any chain or epoch that a node has named.
   */
  public List<Route> listKnownRoutes() {
    Set<Route> routes = new LinkedHashSet<>();
    shards.forEach(shard -> routes.add(shard.route().wire()));
    for (NodeStatus node : nodes) {
      routes.addAll(node.listHeldRoutes());
      routes.addAll(node.getRivalRoutes());
      node.getRoles().forEach(role -> routes.addAll(role.getAdjacentRoutesList()));
    }
    return ImmutableList.copyOf(routes);
  }

  /** Returns whether every key is known to belong to an open shard with a quorum. */
  public boolean isAvailable() {
    return findShardsWithoutQuorum().isEmpty()
        && findUnknownShards().isEmpty()
        && findClosedConfigurations().isEmpty();
  }

  /** Returns whether every key belongs to a shard whose target owners are all active. */
  public boolean isAtTarget() {
    return unroutedShards.isEmpty() && shards.stream().allMatch(ShardStatus::isAtTarget);
  }

  /**
   * Returns how many more machines may fail, whichever they are, before a shard loses its quorum.
   */
  public int getFaultTolerance() {
    return unroutedShards.isEmpty()
        ? shards.stream().mapToInt(ShardStatus::getFaultTolerance).min().orElse(0)
        : 0;
  }

  /** Returns the zones whose loss would cost a shard its quorum, sorted by name. */
  public List<String> findCriticalZones() {
    Set<String> zones = new TreeSet<>();
    for (ShardStatus shard : shards) {
      for (NodeStatus owner : shard.writableOwners()) {
        String zone = owner.getZone();
        if (!zones.contains(zone) && shard.dependsOnNodes(node -> node.getZone().equals(zone))) {
          zones.add(zone);
        }
      }
    }
    return ImmutableList.copyOf(zones);
  }

  /** Returns whether the loss of all volunteers would cost a shard its quorum. */
  public boolean dependsOnVolunteers() {
    return shards.stream().anyMatch(shard -> shard.dependsOnNodes(NodeStatus::isVolunteer));
  }

  /**
   * Returns the node with the key of {@code peer}; one that is not listed counts as unreachable.
   */
  public NodeStatus getNode(Peer peer) {
    return Iterables.tryFind(nodes, node -> node.peer().publicKey().equals(peer.publicKey()))
        .or(new NodeStatus(peer, null));
  }

  /** Returns whether {@code shard} lacks a quorum only because its owners are in a handoff. */
  public boolean isPausedForHandoff(ShardStatus shard) {
    if (shard.hasActiveMajority()) {
      return false;
    }
    ShardRoute route = shard.route();
    long sealedCount =
        nodes.stream()
            .flatMap(node -> node.getRoles().stream())
            .filter(role -> role.getPhase() == RolePhase.ROLE_SEALED)
            .map(role -> role.getConfiguration().getRoute())
            .filter(
                other ->
                    other.getShard() == route.getShard() && other.getEpoch() == route.getEpoch())
            .count();
    return shard.activeOwnerCount() + shard.joiningOwnerCount() + sealedCount
        >= Shards.getQuorumSize(route.owners().size());
  }

  /** Returns the recent commits of all clients, as the reachable nodes report them. */
  public NetworkActivity computeActivity() {
    return NetworkActivity.mergeReports(nodes);
  }

  /** Returns the nodes that answered. */
  public List<Peer> listReachablePeers() {
    return nodes.stream()
        .filter(NodeStatus::isReachable)
        .map(NodeStatus::peer)
        .collect(toImmutableList());
  }

  /** Returns how many nodes answered. */
  public long countReachableNodes() {
    return nodes.stream().filter(NodeStatus::isReachable).count();
  }
}
