package org.quorate.protocol.routing;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;

/** The newest known route of each shard. No reply of an earlier configuration counts (R3). */
public final class RouteCache {
  /** A shard without a new reply for this long counts as unavailable. */
  public static final long STALL_MILLIS = 8_000;

  private static final int MAX_ROUTE_COUNT = 65_536;
  private static final int DISTANT_ANCESTOR_LEVEL_COUNT = 7;
  private static final int MAX_BARRIER_HASH_COUNT = 256;
  private static final int MAX_FORK_COUNT = 256;
  private static final long OUTAGE_MEMORY_MILLIS = 60_000;

  private final Map<Long, ShardRoute> routesByShard = new BoundedMap<>(MAX_ROUTE_COUNT);
  private final Map<Long, Long> outageMillisByShard = new BoundedMap<>(MAX_ROUTE_COUNT);

  /** When calls first and last found each shard silent, since a majority last replied. */
  private final Map<Long, Range<Long>> silenceMillisByShard = new BoundedMap<>(MAX_ROUTE_COUNT);

  /** The proper ancestors of the cached shards. */
  private final Set<Long> splitShards =
      Collections.newSetFromMap(new BoundedMap<>(MAX_ROUTE_COUNT));

  /**
   * A client leaves a revival that does not answer, because all its owners may be lost. It does so
   * before its call stalls, because a process may end with that call and store the old route. It
   * never leaves an opened revival for a lower version floor, because its versions would fall.
   */
  private BiPredicate<ShardRoute, Route> conflictPolicy =
      (cached, offered) ->
          isSilentFor(cached.getShard(), STALL_MILLIS / 2)
              && RevivalIds.hasRevivalConflict(cached.wire(), offered)
              && (cached.wire().hasLostEpoch()
                  || offered.getVersionFloor() > cached.wire().getVersionFloor());

  /** Where the forks that this cache has met began. No quorum of their descendants counts. */
  private final Set<Resumption> forkResumptions =
      Collections.newSetFromMap(new BoundedMap<>(MAX_FORK_COUNT));

  private ImmutableSet<Long> barrierHashes = ImmutableSet.of();
  private UnaryOperator<ShardRoute> interner = route -> route;
  private int maxDepth;
  private long maxGeneration;
  private final KeyLayout layout;

  /** The routes from an earlier process that no call has used yet. Only ever shrinks. */
  private final Set<ShardRoute> unconfirmedRoutes = new HashSet<>();

  /** Creates a cache that is asked for positions, or for keys in no partition. */
  public RouteCache() {
    this(KeyLayout.UNPARTITIONED);
  }

  /** Creates the cache of a network with {@code layout}. */
  public RouteCache(KeyLayout layout) {
    this.layout = layout;
  }

  public KeyLayout getLayout() {
    return layout;
  }

  /** Returns the position of {@code key} in this network. */
  public long computePosition(ByteString key) {
    return layout.computePosition(key);
  }

  /**
   * Returns a snapshot of the latest values of {@code Vote.barrier_hash} that this peer has seen.
   */
  public ImmutableSet<Long> getBarrierHashes() {
    return barrierHashes;
  }

  public void addBarrierHash(long hash) {
    barrierHashes =
        FluentIterable.of(hash).append(barrierHashes).limit(MAX_BARRIER_HASH_COUNT).toSet();
  }

  /** Sets the test of whether an offered route replaces a cached one with which it conflicts. */
  public void setConflictPolicy(BiPredicate<ShardRoute, Route> policy) {
    conflictPolicy = policy;
  }

  /** Makes this cache store the equal route that {@code sharedRoutes} returns for each new one. */
  public void setInterner(UnaryOperator<ShardRoute> sharedRoutes) {
    interner = sharedRoutes;
  }

  /** Returns the route of the longest known prefix of {@code position}, or null. */
  public @Nullable ShardRoute findRoute(long position) {
    for (int depth = maxDepth; depth >= 0; depth--) {
      ShardRoute route = routesByShard.get(Shards.getShardAt(position, depth));
      if (route != null) {
        return route;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code route} has split, and is far shallower than the deepest cached route.
   */
  public boolean isDistantAncestor(ShardRoute route) {
    return maxDepth - Shards.getDepth(route.getShard()) >= DISTANT_ANCESTOR_LEVEL_COUNT
        && splitShards.contains(route.getShard());
  }

  /** Returns the owners of {@code key}, or none if its route is not known. */
  public List<Peer> findOwners(ByteString key) {
    ShardRoute route = findRoute(computePosition(key));
    return route == null ? ImmutableList.of() : route.owners();
  }

  /** Returns whether the shard of {@code shardKey} is known, and lacks one of {@code keys}. */
  public boolean hasKeyOutsideShard(ByteString shardKey, Set<ByteString> keys) {
    ShardRoute route = findRoute(computePosition(shardKey));
    return route != null
        && !keys.stream()
            .allMatch(key -> Shards.containsPosition(route.getShard(), computePosition(key)));
  }

  /**
   * Stores {@code route} unless it is a fork, conflicts with a cached route, or its shard has a
   * route of the same or a later epoch on the same chain.
   *
   * @return whether the cache changed
   * @throws IllegalArgumentException if {@code route} is malformed
   */
  public boolean addRoute(Route route) {
    ShardRoute known = routesByShard.get(route.getShard());
    if (known != null
        && known.getEpoch() >= route.getEpoch()
        && !Branches.isFork(known.wire(), route)
        && !Branches.isConflict(known.wire(), route)) {
      recordFork(route, known.wire());
      return false;
    }
    ShardRoute decoded = ShardRoute.decode(route);
    ShardRoute prevailing = findPrevailingRoute(route);
    if (prevailing != null) {
      recordFork(route, prevailing.wire());
      return false;
    }
    if (!resolveConflict(route)) {
      return false;
    }
    if (hasOverlappingRoute(route.getShard(), cached -> Branches.isFork(cached, route))) {
      routesByShard.values().forEach(cached -> recordFork(cached.wire(), route));
      routesByShard.values().removeIf(cached -> Branches.isFork(cached.wire(), route));
    }
    // A revived shard replaces the children that its lost owners may have chosen.
    long generation = Epochs.getGeneration(route.getEpoch());
    for (long ancestor = decoded.getShard() >>> 1;
        ancestor != 0 && generation < maxGeneration;
        ancestor >>>= 1) {
      ShardRoute outer = routesByShard.get(ancestor);
      if (outer != null && Epochs.getGeneration(outer.getEpoch()) > generation) {
        return false;
      }
    }
    if (generation > 0) {
      routesByShard
          .values()
          .removeIf(
              inner ->
                  Shards.containsShard(route.getShard(), inner.getShard())
                      && Epochs.getGeneration(inner.getEpoch()) < generation);
    }
    storeRoute(decoded);
    return true;
  }

  private void recordFork(Route route, Route other) {
    Resumption resumption = Branches.findForkResumption(route, other);
    if (resumption != null) {
      forkResumptions.add(resumption);
    }
  }

  /** An adoption may have made the stores of a fork the network. */
  private boolean followsKnownFork(Route route) {
    if (forkResumptions.isEmpty()) {
      return false;
    }
    Resumption adoption = Adoptions.findLatestAdoption(route);
    return Iterables.any(
        route.getResumptionsList(),
        entry ->
            forkResumptions.contains(entry)
                && (adoption == null || adoption.getEpoch() < entry.getEpoch()));
  }

  /** Returns the routes that overlap one of {@code known}, and have a later epoch. */
  public List<Route> listLaterRoutes(List<RoleId> known) {
    List<Route> later = new ArrayList<>();
    for (ShardRoute route : getRoutes()) {
      if (Iterables.any(
          known,
          id ->
              Shards.overlaps(id.getShard(), route.getShard())
                  && id.getEpoch() < route.getEpoch())) {
        later.add(route.wire());
      }
    }
    return later;
  }

  /** Returns whether a cached route shows that {@code route} is outside the chosen chain. */
  public boolean isFork(Route route) {
    return findPrevailingRoute(route) != null;
  }

  /** Returns a cached route that shows {@code route} to be a fork, or null. */
  public @Nullable ShardRoute findPrevailingRoute(Route route) {
    return findOverlappingRoute(route.getShard(), cached -> Branches.isFork(route, cached));
  }

  /**
   * Applies the conflict policy to the valid {@code offered}, and returns whether no cached route
   * conflicts with it afterwards.
   */
  public boolean resolveConflict(Route offered) {
    ShardRoute rival = findConflictingRoute(offered);
    if (rival == null) {
      return true;
    }
    if (!conflictPolicy.test(rival, offered)) {
      return false;
    }
    routesByShard.values().removeIf(cached -> Branches.isConflict(cached.wire(), offered));
    clearOutage(rival.getShard());
    return true;
  }

  /** Returns whether {@code route} is a fork, or conflicts with a cached route. */
  public boolean isOutsideChain(Route route) {
    return isFork(route) || findConflictingRoute(route) != null;
  }

  /**
   * Returns a cached route that conflicts with {@code route}, or null if there is none or {@code
   * route} is a fork. That of a shard whose descendants are cached does not count.
   */
  public @Nullable ShardRoute findConflictingRoute(Route route) {
    ShardRoute rival =
        findOverlappingRoute(
            route.getShard(),
            cached ->
                Branches.isConflict(cached, route)
                    && isLongestPrefix(
                        cached.getShard(), Math.max(cached.getShard(), route.getShard())));
    return rival == null || isFork(route) ? null : rival;
  }

  /** Returns whether the route of either end of {@code innerShard} is that of {@code shard}. */
  private boolean isLongestPrefix(long shard, long innerShard) {
    return Stream.of(
            findRoute(Shards.getStart(innerShard)), findRoute(Shards.getEnd(innerShard) - 1))
        .anyMatch(end -> end != null && end.getShard() == shard);
  }

  /** Returns whether a cached route shows that the quorum of {@code origin} no longer counts. */
  public boolean isReplaced(QuorumOrigin origin) {
    return hasOverlappingRoute(
        origin.getShard(),
        cached ->
            QuorumOrigins.contradictsOrigin(cached, origin)
                || (followsKnownFork(cached)
                    && Branches.getRoleId(cached).getBranch() == origin.getBranch()));
  }

  private boolean hasOverlappingRoute(long shard, Predicate<Route> predicate) {
    return findOverlappingRoute(shard, predicate) != null;
  }

  /** Tests the routes within {@code shard}, and that of its nearest ancestor if it has none. */
  private @Nullable ShardRoute findOverlappingRoute(long shard, Predicate<Route> predicate) {
    long nearest = shard;
    while (nearest != 0 && !routesByShard.containsKey(nearest)) {
      nearest >>>= 1;
    }
    ShardRoute outer = nearest == shard ? null : findMatchingRoute(nearest, predicate);
    return outer != null ? outer : findRouteWithin(shard, predicate);
  }

  private @Nullable ShardRoute findRouteWithin(long shard, Predicate<Route> predicate) {
    ShardRoute found = findMatchingRoute(shard, predicate);
    if (found != null || !splitShards.contains(shard)) {
      return found;
    }
    found = findRouteWithin(2 * shard, predicate);
    return found != null ? found : findRouteWithin(2 * shard + 1, predicate);
  }

  private @Nullable ShardRoute findMatchingRoute(long shard, Predicate<Route> predicate) {
    ShardRoute cached = routesByShard.get(shard);
    return cached != null && predicate.test(cached.wire()) ? cached : null;
  }

  /** Stores {@code route} whatever its epoch, as when an owner's address has changed. */
  public void replaceRoute(Route route) {
    storeRoute(ShardRoute.decode(route));
  }

  private void storeRoute(ShardRoute route) {
    ShardRoute previous = routesByShard.put(route.getShard(), interner.apply(route));
    if (previous != null && !previous.wire().equals(route.wire())) {
      clearOutage(route.getShard());
    }
    for (long ancestor = route.getShard() >>> 1; ancestor != 0; ancestor >>>= 1) {
      splitShards.add(ancestor);
    }
    maxGeneration = Math.max(maxGeneration, Epochs.getGeneration(route.getEpoch()));
    maxDepth = Math.max(maxDepth, Shards.getDepth(route.getShard()));
  }

  /** Records that a call gave up because no majority of the owners of {@code shard} replied. */
  public void recordOutage(long shard, long nowMillis) {
    outageMillisByShard.put(shard, nowMillis);
  }

  /** Records that a call has retransmitted to {@code shard}, and no majority has replied. */
  public void recordSilence(long shard, long nowMillis) {
    silenceMillisByShard.merge(shard, Range.singleton(nowMillis), Range::span);
  }

  /** Returns the shard of {@code key} if a call has found it silent since its last quorum. */
  public @Nullable Long findSilentShard(ByteString key) {
    ShardRoute route = silenceMillisByShard.isEmpty() ? null : findRoute(computePosition(key));
    return route != null && silenceMillisByShard.containsKey(route.getShard())
        ? route.getShard()
        : null;
  }

  /** Returns whether one call or successive ones have found {@code shard} silent for too long. */
  public boolean isSilent(long shard) {
    return isSilentFor(shard, STALL_MILLIS);
  }

  private boolean isSilentFor(long shard, long durationMillis) {
    Range<Long> silence = silenceMillisByShard.get(shard);
    return outageMillisByShard.containsKey(shard)
        || (silence != null && silence.upperEndpoint() - silence.lowerEndpoint() > durationMillis);
  }

  /** Records that a majority of the owners of {@code shard} has replied. */
  public void clearOutage(long shard) {
    if (!silenceMillisByShard.isEmpty()) {
      silenceMillisByShard.remove(shard);
    }
    if (!outageMillisByShard.isEmpty()) {
      outageMillisByShard.remove(shard);
    }
  }

  /** Returns whether {@code shard} had an outage within the last minute that has not ended. */
  public boolean hasRecentOutage(long shard, long nowMillis) {
    Long outageMillis = outageMillisByShard.get(shard);
    return outageMillis != null && nowMillis - outageMillis < OUTAGE_MEMORY_MILLIS;
  }

  /** Returns the depth of the deepest shard that has been cached. */
  public int getMaxDepth() {
    return maxDepth;
  }

  /** Returns whether every position has a route. */
  public boolean isComplete() {
    long position = 0;
    while (position < Shards.POSITION_LIMIT) {
      ShardRoute route = findRoute(position);
      if (route == null) {
        return false;
      }
      position = Shards.getEnd(route.getShard());
    }
    return true;
  }

  /** Makes the first use of each cached route request the current one too. */
  public void markRoutesUnconfirmed() {
    unconfirmedRoutes.addAll(getRoutes());
  }

  /** Returns true once for each route that {@link #markRoutesUnconfirmed} has marked. */
  public boolean removeUnconfirmedMark(ShardRoute route) {
    return !unconfirmedRoutes.isEmpty() && unconfirmedRoutes.remove(route);
  }

  /** Returns the number of cached routes. */
  public int countRoutes() {
    return routesByShard.size();
  }

  /** Returns every cached route, those of shards that have since split included. */
  public List<ShardRoute> getRoutes() {
    return new ArrayList<>(routesByShard.values());
  }
}
