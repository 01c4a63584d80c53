package org.quorate.client.revival;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.client.status.ShardStatus;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.FormerOwners;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * How one shard without a quorum would be revived.
 *
 * @param configuration the revived configuration, with one owner, and without its revival ID
 * @param lostRoute the shard's latest known route, or null if no node knows one
 * @param missingOwners the owners in {@code lostRoute} that have no copy or do not answer
 * @param survivors the nodes that have a copy, in any epoch or phase; empty if none is left
 * @param divergedPeers the nodes whose copy belongs to a fork, a conflicting branch or an earlier
 *     generation, and is not merged
 * @param hasOnlyFormerOwners true if every survivor had handed the shard off
 * @param isNetworkKnown false if the nodes that answered have no copy and know no route at all.
 *     They may be new nodes that have not found the network, so the revival is refused.
 */
public record RevivalPlan(
    Configuration configuration,
    @Nullable ShardRoute lostRoute,
    List<Peer> missingOwners,
    List<Peer> survivors,
    List<Peer> divergedPeers,
    boolean hasOnlyFormerOwners,
    boolean isNetworkKnown) {

  /** Returns a plan for each shard that has no quorum and no conflict; none if no node answered. */
  public static List<RevivalPlan> createPlans(NetworkStatus status) {
    return createPlans(status, /* createsEmpty= */ false);
  }

  /**
   * Like the other overload.
   *
   * @param createsEmpty whether a shard that only former owners have is planned as having no copy
   */
  public static List<RevivalPlan> createPlans(NetworkStatus status, boolean createsEmpty) {
    List<RevivalPlan> plans = new ArrayList<>();
    List<NodeStatus> nodes =
        status.nodes().stream().filter(NodeStatus::isReachable).collect(toImmutableList());
    if (!nodes.isEmpty()) {
      for (long shard : status.unroutedShards()) {
        plans.add(createPlan(status, nodes, shard, null, createsEmpty));
      }
      for (ShardStatus shard : status.shards()) {
        if (!shard.hasActiveMajority()) {
          plans.add(
              createPlan(status, nodes, shard.route().getShard(), shard.route(), createsEmpty));
        }
      }
    }
    for (ConflictingBranch branch : status.findConflictingBranches()) {
      if (!branch.holders().isEmpty()) {
        plans.removeIf(plan -> Shards.overlaps(plan.getShard(), branch.route().getShard()));
      }
    }
    return plans;
  }

  /**
   * Returns a plan for each shard of the conflicting branch {@code branchName}. It uses only that
   * branch's copies, because one version can have two values. A shard that has been merged needs no
   * plan.
   *
   * @throws IllegalArgumentException if no conflict has that branch, or it cannot be kept
   */
  public static List<RevivalPlan> createKeepingPlans(NetworkStatus status, String branchName) {
    List<ConflictingBranch> branches = status.findConflictingBranches();
    List<RevivalPlan> plans = new ArrayList<>();
    for (ConflictingBranch branch : branches) {
      if (branch.isKeptWith(branchName, branches)) {
        List<NodeStatus> holders = new ArrayList<>(status.nodes());
        holders.removeIf(node -> !branch.holders().contains(node.peer()));
        checkArgument(
            !holders.isEmpty(),
            "no node that answered has a copy of branch %s; start its owners",
            branchName);
        ShardRoute route = branch.route();
        checkArgument(
            !Iterables.any(status.shards(), shard -> hasReplaced(shard, route)),
            "a revival has replaced a part of branch %s, and has a quorum; keep another branch",
            branchName);
        plans.add(createPlan(status, holders, route.getShard(), route, /* createsEmpty= */ false));
      }
    }
    checkArgument(
        !plans.isEmpty()
            || Iterables.any(
                status.findPendingRevivals(),
                closed -> isKeeping(closed.getPendingRevival(), branchName)),
        "no shard has a conflict with branch %s; the conflicting branches are %s",
        branchName,
        ImmutableSet.copyOf(Lists.transform(branches, ConflictingBranch::getName)));
    return plans;
  }

  private static boolean isKeeping(PendingRevival pending, String branchName) {
    return pending.hasKeptRoute()
        && Branches.formatBranch(pending.getKeptRoute()).equals(branchName);
  }

  private static boolean hasReplaced(ShardStatus shard, ShardRoute route) {
    return shard.hasActiveMajority()
        && Shards.overlaps(shard.route().getShard(), route.getShard())
        && shard.route().getEpoch() > route.getEpoch()
        && !Branches.isConflict(shard.route().wire(), route.wire());
  }

  public long getShard() {
    return configuration.getRoute().getShard();
  }

  /** Returns whether {@code other} describes the same loss, with the same survivors. */
  public boolean hasSameLoss(RevivalPlan other) {
    return getShard() == other.getShard()
        && Objects.equals(lostRoute, other.lostRoute)
        && new HashSet<>(survivors).equals(new HashSet<>(other.survivors));
  }

  /** Plans with the copies of the latest generation on {@code nodes}. All others are diverged. */
  private static RevivalPlan createPlan(
      NetworkStatus status,
      List<NodeStatus> nodes,
      long shard,
      @Nullable ShardRoute lostRoute,
      boolean createsEmpty) {
    // The rows of different generations are different histories, which must not be merged.
    long roleGeneration =
        nodes.stream().mapToLong(node -> findGeneration(node, shard)).max().orElse(-1);
    // Rows without a role cannot be merged, so only the new owner's own are used.
    NodeStatus orphan =
        Collections.max(nodes, Comparator.comparingLong(node -> countOrphanedShards(node, shard)));
    boolean usesOrphan = roleGeneration < 0 && countOrphanedShards(orphan, shard) > 0;
    long formerGeneration =
        nodes.stream().mapToLong(node -> findFormerGeneration(node, shard)).max().orElse(-1);
    long generation =
        usesOrphan ? 0 : roleGeneration >= 0 || createsEmpty ? roleGeneration : formerGeneration;
    List<NodeStatus> holders = new ArrayList<>(nodes);
    holders.removeIf(
        node ->
            findGeneration(node, shard) != generation
                && (findGeneration(node, shard) >= 0
                    || findFormerGeneration(node, shard) != generation));
    if (usesOrphan) {
      // After a revival, the generation of orphaned rows is unknown.
      boolean wasRevived = lostRoute != null && Epochs.getGeneration(lostRoute.getEpoch()) > 0;
      holders.removeIf(node -> wasRevived || node.equals(orphan));
      holders.add(orphan);
    }
    List<NodeStatus> diverged = DivergedCopies.findDivergedHolders(holders, shard, lostRoute);
    Set<Peer> plannedPeers = new HashSet<>(Lists.transform(holders, NodeStatus::peer));
    holders.removeAll(diverged);
    for (NodeStatus node : status.nodes()) {
      if (!plannedPeers.contains(node.peer()) && !findRoles(node, shard).isEmpty()) {
        diverged.add(node);
      }
    }
    long point = Shards.computePoint(shard);
    NodeStatus owner =
        usesOrphan
            ? orphan
            : Collections.min(
                holders,
                Comparator.comparing((NodeStatus node) -> findGeneration(node, shard) < 0)
                    .thenComparing(node -> !node.isEligible())
                    .thenComparingLong(node -> node.peer().computePosition() ^ point));
    Configuration.Builder configuration =
        Configuration.newBuilder()
            .setRoute(
                Route.newBuilder()
                    .setShard(shard)
                    .setEpoch(Epochs.computeRevivalEpoch(findHighestEpoch(status)))
                    .setLostEpoch(findLostEpoch(status, shard))
                    .addAllRevivalIds(listKnownRevivals(status, shard, lostRoute))
                    .addOwners(owner.peer().encode()))
            .setAwaitsImport(generation < 0)
            .setPendingRevival(createPendingRevival(status, holders, shard, lostRoute))
            .addIncarnations(requireNonNull(owner.reply()).getNode().getIncarnation());
    long latestEpoch = 0;
    long adoptedRevivalMillis = 0;
    for (NodeStatus holder : holders) {
      List<StatusReply.Role> roles = new ArrayList<>(findRoles(holder, shard));
      if (generation >= 0) {
        roles.addAll(findFormerRoles(holder, shard));
      }
      for (StatusReply.Role role : roles) {
        Configuration held = role.getConfiguration();
        if (held.getRoute().getEpoch() > latestEpoch) {
          latestEpoch = held.getRoute().getEpoch();
          configuration
              .setAwaitsImport(held.getAwaitsImport())
              .clearFormerOwners()
              .addAllFormerOwners(FormerOwners.listFormerOwners(held, configuration.getRoute()));
          copyFloors(held.getRoute(), configuration);
        }
        adoptedRevivalMillis =
            Math.max(
                adoptedRevivalMillis,
                held.hasAdoptedRevivalMillis()
                    ? held.getAdoptedRevivalMillis()
                    : held.getRevivalMillis());
        // A watermark of 0 is not kept, because the holder may have missed an import.
        long importMillis = held.getRoute().getImportWatermarkMillis();
        if (importMillis > configuration.getRoute().getImportWatermarkMillis()) {
          configuration.setRoute(
              configuration.getRoute().toBuilder().setImportWatermarkMillis(importMillis));
        }
        configuration
            .setRevivalMillis(Math.max(configuration.getRevivalMillis(), held.getRevivalMillis()))
            .setMinorityRevivalEpoch(
                Math.max(configuration.getMinorityRevivalEpoch(), held.getMinorityRevivalEpoch()))
            .setLockWatermarkMillis(
                Math.max(configuration.getLockWatermarkMillis(), held.getLockWatermarkMillis()))
            .setDeleteWatermarkMillis(
                Math.max(
                    configuration.getDeleteWatermarkMillis(), held.getDeleteWatermarkMillis()));
      }
    }
    if (generation >= 0 && shard != Shards.ROOT && precedesAdoptionCheck(status)) {
      configuration.setAwaitsAdoptionCheck(true).setAdoptedRevivalMillis(adoptedRevivalMillis);
    }
    if (lostRoute != null && generation < 0) {
      // An import then keeps only each version's distance from these floors.
      copyFloors(lostRoute.wire(), configuration);
    }
    if (lostRoute != null) {
      Configuration lost = configuration.build().toBuilder().setRoute(lostRoute.wire()).build();
      configuration
          .clearFormerOwners()
          .addAllFormerOwners(FormerOwners.listLostOwners(lost, configuration.getRoute()));
    }
    List<Peer> survivors =
        generation < 0
            ? ImmutableList.of()
            : ImmutableList.copyOf(Lists.transform(holders, NodeStatus::peer));
    List<Peer> missingOwners =
        new ArrayList<>(lostRoute == null ? ImmutableList.of() : lostRoute.owners());
    for (Peer survivor : survivors) {
      missingOwners.removeIf(missing -> missing.publicKey().equals(survivor.publicKey()));
    }
    if (lostRoute == null
        || missingOwners.size() >= Shards.getQuorumSize(lostRoute.owners().size())
        || !hasActivatedMajority(holders, shard)) {
      configuration.setMinorityRevivalEpoch(configuration.getRoute().getEpoch());
    }
    return new RevivalPlan(
        configuration.build(),
        lostRoute,
        missingOwners,
        survivors,
        ImmutableList.copyOf(Lists.transform(diverged, NodeStatus::peer)),
        roleGeneration < 0 && !usesOrphan && generation >= 0,
        generation >= 0 || !status.shards().isEmpty());
  }

  /** Returns whether the network is adopted, and none of its shards has opened since. */
  private static boolean precedesAdoptionCheck(NetworkStatus status) {
    List<StatusReply.Role> roles =
        status.nodes().stream()
            .flatMap(node -> node.getRoles().stream())
            .collect(toImmutableList());
    Predicate<StatusReply.Role> isUnchecked =
        role -> role.getAdopted() || role.getConfiguration().getAwaitsAdoptionCheck();
    return roles.stream().anyMatch(isUnchecked)
        && roles.stream()
            .filter(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)
            .allMatch(isUnchecked);
  }

  private static void copyFloors(Route source, Configuration.Builder configuration) {
    configuration.setRoute(
        configuration.getRoute().toBuilder()
            .setVersionFloor(source.getVersionFloor())
            .clearEarlierVersionFloors()
            .addAllEarlierVersionFloors(source.getEarlierVersionFloorsList()));
  }

  /**
   * Returns whether {@code holders} have the complete copies of a majority of one configuration.
   */
  private static boolean hasActivatedMajority(List<NodeStatus> holders, long shard) {
    Multiset<Route> routes = HashMultiset.create();
    for (NodeStatus holder : holders) {
      findRoles(holder, shard).stream()
          .filter(StatusReply.Role::getActivated)
          .forEach(role -> routes.add(role.getConfiguration().getRoute()));
    }
    return containsMajority(routes);
  }

  /**
   * Returns whether {@code heldRoutes}, one for each role, has a majority of some route's owners.
   */
  static boolean containsMajority(Multiset<Route> heldRoutes) {
    return Iterables.any(
        heldRoutes,
        route -> heldRoutes.count(route) >= Shards.getQuorumSize(route.getOwnersCount()));
  }

  private static PendingRevival createPendingRevival(
      NetworkStatus status, List<NodeStatus> holders, long shard, @Nullable ShardRoute lostRoute) {
    // All shards count, because nobody may remember the route of the lost one.
    long highestFloor =
        Stream.concat(
                status.shards().stream().map(other -> other.route().wire()),
                status.nodes().stream()
                    .filter(NodeStatus::isReachable)
                    .flatMap(
                        node ->
                            Stream.concat(
                                node.getRoles().stream(), findFormerRoles(node, shard).stream()))
                    .map(role -> role.getConfiguration().getRoute()))
            .mapToLong(Route::getVersionFloor)
            .reduce(0, Math::max);
    for (NodeStatus node : status.nodes()) {
      for (StatusReply.Role role : findRoles(node, shard)) {
        for (Fence fence : role.getFencesList()) {
          highestFloor = Math.max(highestFloor, fence.getVersionFloor());
        }
      }
    }
    // An unfinished revival may have taken later writes than the commits that it had lost.
    long mergedTimestamp =
        holders.stream()
            .flatMap(holder -> findRoles(holder, shard).stream())
            .map(StatusReply.Role::getConfiguration)
            .filter(Configuration::hasPendingRevival)
            .mapToLong(held -> held.getPendingRevival().getMergedTimestamp())
            .reduce(Records.TIMESTAMP_LIMIT, Math::min);
    PendingRevival.Builder pending = PendingRevival.newBuilder();
    if (lostRoute != null
        && Iterables.any(
            status.listKnownRoutes(), route -> Branches.isConflict(route, lostRoute.wire()))) {
      pending.setKeptRoute(lostRoute.wire());
      Route rival = findOnlyRival(status, lostRoute.wire());
      if (rival != null) {
        pending.setDiscardedRole(Branches.getRoleId(rival));
      }
    }
    return pending
        .setTakesLostWrites(true)
        .setVersionFloor(highestFloor)
        .setMergedTimestamp(mergedTimestamp)
        .build();
  }

  /**
   * Returns the only rival of {@code kept}, or null if a client may have used routes of both
   * branches: a rival whose majority is silent may have split, a client can leave one revival for
   * another, and an unopened revival does not show the rivals of its predecessor.
   */
  private static @Nullable Route findOnlyRival(NetworkStatus status, Route kept) {
    List<ConflictingBranch> rivals = new ArrayList<>(status.findConflictingBranches());
    rivals.removeIf(branch -> !Branches.isConflict(branch.route().wire(), kept));
    if (rivals.size() != 1 || kept.hasLostEpoch()) {
      return null;
    }
    ShardRoute rival = rivals.get(0).route();
    long holderCount = rival.owners().stream().filter(rivals.get(0).holders()::contains).count();
    return holderCount >= Shards.getQuorumSize(rival.owners().size())
            && RevivalIds.getLatestId(rival.wire()) == RevivalIds.getLatestId(kept)
        ? rival.wire()
        : null;
  }

  private static long countOrphanedShards(NodeStatus node, long shard) {
    return requireNonNull(node.reply()).getOrphanedShardsList().stream()
        .filter(orphaned -> Shards.overlaps(orphaned, shard))
        .count();
  }

  /** Returns the generation of the rows of {@code shard} on {@code node}, or -1 if it has none. */
  private static long findGeneration(NodeStatus node, long shard) {
    long generation = -1;
    for (StatusReply.Role role : findRoles(node, shard)) {
      generation =
          Math.max(generation, Epochs.getGeneration(role.getConfiguration().getRoute().getEpoch()));
      for (Fence fence : role.getFencesList()) {
        if (DivergedCopies.hasMergedCopy(node, fence)
            && Shards.containsShard(fence.getRoute().getShard(), shard)) {
          generation = Math.max(generation, Epochs.getGeneration(fence.getRoute().getEpoch()));
        }
      }
    }
    return generation;
  }

  /** Like {@link #findGeneration}, for the rows of retired roles. */
  private static long findFormerGeneration(NodeStatus node, long shard) {
    return findFormerRoles(node, shard).stream()
        .mapToLong(role -> Epochs.getGeneration(role.getConfiguration().getRoute().getEpoch()))
        .max()
        .orElse(-1);
  }

  static List<StatusReply.Role> findRoles(NodeStatus node, long shard) {
    return filterRoles(node.getRoles(), shard);
  }

  static List<StatusReply.Role> findFormerRoles(NodeStatus node, long shard) {
    return filterRoles(requireNonNull(node.reply()).getFormerRolesList(), shard);
  }

  private static List<StatusReply.Role> filterRoles(List<StatusReply.Role> roles, long shard) {
    return roles.stream()
        .filter(role -> Shards.overlaps(role.getConfiguration().getRoute().getShard(), shard))
        .collect(toImmutableList());
  }

  /** Looks at all shards, because nobody may remember the route of the lost one. */
  private static long findHighestEpoch(NetworkStatus status) {
    return listRoutesAndFences(status).stream().mapToLong(Route::getEpoch).max().orElse(0);
  }

  private static long findLostEpoch(NetworkStatus status, long shard) {
    return status.listKnownRoutes().stream()
        .filter(route -> Shards.overlaps(route.getShard(), shard))
        .mapToLong(RevivalIds::getLastOpenEpoch)
        .reduce(0, Math::max);
  }

  /** Without {@code lostRoute}, only other shards show the revivals of a common ancestor. */
  private static List<Long> listKnownRevivals(
      NetworkStatus status, long shard, @Nullable ShardRoute lostRoute) {
    List<Route> routes = listRoutesAndFences(status);
    routes.removeIf(route -> lostRoute != null && !Shards.overlaps(route.getShard(), shard));
    routes.sort(
        Comparator.comparing((Route route) -> Shards.overlaps(route.getShard(), shard))
            .thenComparingLong(Route::getEpoch));
    return RevivalIds.collectIds(routes);
  }

  private static List<Route> listRoutesAndFences(NetworkStatus status) {
    List<Route> routes = new ArrayList<>(status.listKnownRoutes());
    for (NodeStatus node : status.nodes()) {
      for (StatusReply.Role role : node.getRoles()) {
        routes.addAll(Lists.transform(role.getFencesList(), Fence::getRoute));
      }
    }
    return routes;
  }
}
