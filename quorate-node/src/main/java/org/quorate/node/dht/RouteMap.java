package org.quorate.node.dht;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Adoptions;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.FindPeersReply;
import org.quorate.protocol.wire.RouteRequest;

/** The {@link RouteCache} together with how recently each route was checked against an owner. */
final class RouteMap {
  /** The age of a route that was never checked. */
  static final long UNKNOWN_AGE = Long.MAX_VALUE;

  private static final int MAX_SHARD_COUNT = 65_536;

  private final Environment environment;
  private final RouteCache cache;
  private final LongPredicate ownsPosition;
  private final Map<Long, Long> checkTimesByRegion = new BoundedMap<>(MAX_SHARD_COUNT);
  private final Set<Long> confirmedShards =
      Collections.newSetFromMap(new BoundedMap<>(MAX_SHARD_COUNT));

  RouteMap(Environment environment, RouteCache cache, LongPredicate ownsPosition) {
    this.environment = environment;
    this.cache = cache;
    this.ownsPosition = ownsPosition;
  }

  /** Returns the best known route, which may be that of a shard that has split. */
  @Nullable ShardRoute findRoute(long position) {
    return cache.findRoute(position);
  }

  /** Returns the epoch of the best known route, or 0. */
  long getEpoch(long position) {
    ShardRoute route = findRoute(position);
    return route == null ? 0 : route.getEpoch();
  }

  boolean isOwner(long position) {
    return ownsPosition.test(position);
  }

  /**
   * Returns the shortest prefix of {@code position} that may still be one shard. It is the shard of
   * the best known route, unless the cache shows that this shard has split.
   */
  long findRegion(long position) {
    ShardRoute route = findRoute(position);
    long region = route == null ? Shards.ROOT : route.getShard();
    while (Shards.getDepth(region) < Shards.MAX_DEPTH
        && !(Objects.equals(findRoute(Shards.getStart(region)), route)
            && Objects.equals(findRoute(Shards.getEnd(region) - 1), route))) {
      region = Shards.getShardAt(position, Shards.getDepth(region) + 1);
    }
    return region;
  }

  /** Returns whether the cache has a route above {@code epoch} that is not known to have split. */
  boolean hasNewerRoute(long position, long epoch) {
    ShardRoute route = findRoute(position);
    return route != null
        && (epoch == 0 || route.getEpoch() > epoch)
        && route.getShard() == findRegion(position);
  }

  /** Returns the time since the route of {@code position} was checked, or {@link #UNKNOWN_AGE}. */
  long getAgeMillis(long position) {
    if (isOwner(position)) {
      return 0;
    }
    Long checkedAtMillis = checkTimesByRegion.get(findRegion(position));
    return checkedAtMillis == null
        ? UNKNOWN_AGE
        : environment.getMonotonicMillis() - checkedAtMillis;
  }

  /** Sets the age of the route of {@code position}. */
  void setAgeMillis(long position, long ageMillis) {
    checkTimesByRegion.put(findRegion(position), environment.getMonotonicMillis() - ageMillis);
  }

  /** Returns the part of a request that asks for a newer route of {@code position}. */
  RouteRequest.Target createTarget(long position) {
    return RouteRequest.Target.newBuilder()
        .setPosition(position)
        .setKnownEpoch(getEpoch(position))
        .build();
  }

  /**
   * Adds the route of {@code target} to {@code reply} if it is newer or authoritative. An adopted
   * chain may replace a route of a higher epoch.
   */
  void attachRoute(RouteRequest.Target target, FindPeersReply.Builder reply) {
    ShardRoute route = findRoute(target.getPosition());
    boolean owner = isOwner(target.getPosition());
    if (route != null
        && (owner
            || route.getEpoch() > target.getKnownEpoch()
            || (route.getEpoch() < target.getKnownEpoch()
                && Adoptions.findGenerationStart(route.wire()) != null))) {
      reply.setRoute(route.wire()).setFromOwner(owner);
    }
  }

  /**
   * Caches the route that {@code reply} carries for {@code position}.
   *
   * @throws IllegalArgumentException if the route is malformed
   */
  void learnRoute(long position, FindPeersReply reply) {
    cache.addRoute(reply.getRoute());
    if (isConfirmation(position, reply) && !isOwner(position)) {
      // An owner has the current addresses, which can change within an epoch.
      cache.replaceRoute(reply.getRoute());
      setAgeMillis(position, 0);
      confirmedShards.add(reply.getRoute().getShard());
    }
  }

  /** Returns whether an active owner has confirmed the shard that {@code position} is known in. */
  boolean isConfirmed(long position) {
    return isOwner(position) || confirmedShards.contains(findRegion(position));
  }

  /** Returns whether {@code reply} is from an active owner of the best known route. */
  boolean isConfirmation(long position, FindPeersReply reply) {
    ShardRoute route = findRoute(position);
    return reply.getFromOwner()
        && route != null
        && Branches.getRoleId(route.wire()).equals(Branches.getRoleId(reply.getRoute()));
  }
}
