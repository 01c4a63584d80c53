package org.quorate.node.dht;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;

/**
 * Runs at most one {@link RouteLookup} for each part of the key space, with a pause after each. The
 * pause grows while successive lookups find no later epoch, as for a shard without a quorum.
 */
final class SharedRouteLookups {
  /** A route that is requested and older than this is checked in the background. */
  static final long REFRESH_AGE_MILLIS = 60_000;

  private static final long FAILURE_RETRY_MILLIS = 5_000;
  private static final long PAUSE_MILLIS = 250;
  private static final long MAX_PAUSE_MILLIS = 4_000;

  /** A lookup that ends this long after the previous one gets the shortest pause. */
  private static final long FUTILE_MEMORY_MILLIS = 10_000;

  private static final int MAX_GROUP_COUNT = 512;
  private static final int MAX_WAITER_COUNT = 8_192;

  // R11: a budget for the lookups that only confirm the caller's route, as after a late reply.
  private static final long FUTILE_COST_MILLIS = 500;
  private static final long MAX_FUTILE_DEBT_MILLIS = 5_000;

  private record Waiter(long position, long knownEpoch, Runnable callback) {}

  /** The latest lookup of a prefix, which has found nothing later than {@code epoch}. */
  private record FutileLookup(long epoch, long endMillis, long pauseMillis) {}

  private final Environment environment;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final LookupFactory lookups;
  private final RouteMap routes;

  /** Runs after each lookup in which no owner has confirmed a route. */
  private final Runnable onUnconfirmed;

  /** Has an entry while the prefix's lookup runs, and during the pause that follows. */
  private final Map<Long, List<Waiter>> waitersByPrefix = new HashMap<>();

  private final Map<Long, FutileLookup> futileLookupsByPrefix = new BoundedMap<>(MAX_GROUP_COUNT);
  private int waiterCount;
  private long futileUntilMillis;

  SharedRouteLookups(
      Environment environment,
      RoutingTable table,
      PeerQueries queries,
      LookupFactory lookups,
      RouteMap routes,
      Runnable onUnconfirmed) {
    this.environment = environment;
    this.table = table;
    this.queries = queries;
    this.lookups = lookups;
    this.routes = routes;
    this.onUnconfirmed = onUnconfirmed;
  }

  /** Returns the prefix of {@code position} whose positions probably belong to one shard. */
  long estimateShard(long position) {
    long region = routes.findRegion(position);
    if (routes.hasNewerRoute(position, 0)
        && routes.getAgeMillis(position) != RouteMap.UNKNOWN_AGE) {
      return region;
    }
    int depth = Math.min(table.estimateDepth(Shards.OWNER_COUNT), Shards.MAX_GROWTH_DEPTH);
    return Shards.getShardAt(position, Math.max(Shards.getDepth(region), depth));
  }

  /** Returns whether the lookup of {@code prefix}, or the pause after it, has yet to end. */
  boolean hasLookup(long prefix) {
    return waitersByPrefix.containsKey(prefix);
  }

  /** Starts or joins a lookup. {@code callback} runs when it ends, or never under overload. */
  void lookUpRoute(long position, long knownEpoch, Runnable callback) {
    long prefix = estimateShard(position);
    List<Waiter> waiters = waitersByPrefix.get(prefix);
    // R11: under overload, most lookups of a known route come from timeouts, and find nothing new.
    int maxGroupCount =
        knownEpoch > 0 && environment.load().isOverloaded()
            ? 1
            : environment.load().scaleBudget(MAX_GROUP_COUNT);
    boolean isOverBudget =
        knownEpoch > 0
            && knownEpoch == routes.getEpoch(position)
            && futileUntilMillis - environment.getMonotonicMillis() > MAX_FUTILE_DEBT_MILLIS;
    if (isOverBudget
        || waiterCount >= MAX_WAITER_COUNT
        || (waiters == null && waitersByPrefix.size() >= maxGroupCount)) {
      environment.counters().increment("dht_route_lookups_shed");
      return;
    }
    waiterCount++;
    Waiter waiter = new Waiter(position, knownEpoch, callback);
    if (waiters != null) {
      waiters.add(waiter);
    } else {
      startLookup(prefix, Lists.newArrayList(waiter));
    }
  }

  private void startLookup(long prefix, List<Waiter> waiters) {
    waitersByPrefix.put(prefix, waiters);
    Waiter first = waiters.get(0);
    new RouteLookup(
            environment,
            table,
            queries,
            lookups,
            routes,
            first.position(),
            first.knownEpoch(),
            confirmed -> finishLookup(prefix, waiters, confirmed))
        .start();
  }

  private boolean isNamedOwner(long position) {
    ShardRoute route = routes.findRoute(position);
    return route != null
        && Iterables.any(
            route.owners(), owner -> owner.computePosition() == table.getOwnPosition());
  }

  /** Returns the pause after a lookup of {@code prefix} that has found only {@code epoch}. */
  private long recordFutileLookup(long prefix, long epoch) {
    long nowMillis = environment.getMonotonicMillis();
    FutileLookup previous = futileLookupsByPrefix.get(prefix);
    long pauseMillis =
        previous != null
                && previous.epoch() == epoch
                && nowMillis - previous.endMillis() < FUTILE_MEMORY_MILLIS
            ? Math.min(4 * previous.pauseMillis(), MAX_PAUSE_MILLIS)
            : PAUSE_MILLIS;
    futileLookupsByPrefix.put(prefix, new FutileLookup(epoch, nowMillis, pauseMillis));
    return pauseMillis;
  }

  private void finishLookup(long prefix, List<Waiter> waiters, boolean confirmed) {
    long position = waiters.get(0).position();
    if (!confirmed) {
      routes.setAgeMillis(position, REFRESH_AGE_MILLIS - FAILURE_RETRY_MILLIS);
      onUnconfirmed.run();
    }
    long epoch = routes.getEpoch(position);
    boolean isUnchanged = epoch > 0 && waiters.get(0).knownEpoch() == epoch;
    // An owner that waits to resume relies on its repeated lookups to find a later epoch (R7).
    boolean isFutile = isUnchanged && !isNamedOwner(position);
    if (isFutile || (isUnchanged && confirmed)) {
      futileUntilMillis =
          Math.max(futileUntilMillis, environment.getMonotonicMillis()) + FUTILE_COST_MILLIS;
    }
    List<Waiter> nextWaiters = new ArrayList<>();
    waitersByPrefix.put(prefix, nextWaiters);
    environment
        .scheduler()
        .schedule(
            isFutile ? recordFutileLookup(prefix, epoch) : PAUSE_MILLIS,
            () -> {
              waitersByPrefix.remove(prefix);
              if (!nextWaiters.isEmpty()) {
                startLookup(prefix, nextWaiters);
              }
            });
    waiterCount -= waiters.size();
    long region = routes.findRegion(position);
    for (Waiter waiter : waiters) {
      if (Shards.containsPosition(region, waiter.position())) {
        waiter.callback().run();
      } else {
        // The prefix spans several shards, and the lookup has found another one.
        lookUpRoute(waiter.position(), waiter.knownEpoch(), waiter.callback());
      }
    }
  }
}
