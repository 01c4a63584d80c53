package org.quorate.node.dht;

import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;

/**
 * Fills the route map ahead of clients' requests. In a small network, each request pays for a sweep
 * of the key space for missing and old routes. In a large one, a node sweeps only the range of a
 * listing, and downloads the whole map once its misses have cost more than that.
 */
final class RouteWarmer {
  /** The sweep checks routes older than this, and stops after this long with no request. */
  static final long MAX_AGE_MILLIS = 300_000;

  private static final long STEP_INTERVAL_MILLIS = 100;
  private static final long SWEEP_INTERVAL_MILLIS = 2_000;
  private static final int SMALL_NETWORK_LOOKUPS_PER_STEP = 3;
  private static final int LARGE_NETWORK_LOOKUPS_PER_STEP = 24;
  private static final int MAX_LOOKUP_BUDGET = 512;

  /** About 1,800 nodes, where a few budgets cover the whole map. */
  private static final int MAX_SMALL_DEPTH = 8;

  /** This many lookups transfer about 600 kB, twice a map of 1,024 shards. */
  private static final int DOWNLOAD_MISS_COUNT = 32;

  private static final int REGIONS_PER_STEP = 128;

  private final Environment environment;
  private final RoutingTable table;
  private final RouteMap routes;
  private final NetworkSizeEstimator sizeEstimator;
  private final SharedRouteLookups routeLookups;
  private final RemoteRouteMaps remoteMaps;
  private long requestedAtMillis;
  private int lookupBudget;
  private long position;
  private long sweepStart;
  private long sweepEnd = Shards.POSITION_LIMIT;
  private boolean hasFoundOldRoute;
  private boolean running;
  private long missIntervalEndMillis = Long.MIN_VALUE;
  private int missCount;

  RouteWarmer(
      Environment environment,
      RoutingTable table,
      RouteMap routes,
      SharedRouteLookups routeLookups,
      NetworkSizeEstimator sizeEstimator,
      RemoteRouteMaps remoteMaps) {
    this.remoteMaps = remoteMaps;
    this.sizeEstimator = sizeEstimator;
    this.table = table;
    this.environment = environment;
    this.routes = routes;
    this.routeLookups = routeLookups;
  }

  /** Records that a client, or a member's call on this node, may need any route. */
  void recordDemand() {
    if (isNetworkSmall()) {
      startSweep(0, Shards.POSITION_LIMIT);
    }
  }

  /** Records that a client lists the routes of [{@code start}, {@code end}). */
  void recordListing(long start, long end) {
    if (isNetworkSmall()) {
      position = running ? position : start;
      startSweep(0, Shards.POSITION_LIMIT);
    } else {
      position = start;
      startSweep(start, end);
    }
  }

  /** Records that a client or a job of this node has to wait for a missing route. */
  void recordMiss() {
    if (environment.getMonotonicMillis() >= missIntervalEndMillis) {
      missIntervalEndMillis = environment.getMonotonicMillis() + MAX_AGE_MILLIS;
      missCount = 0;
    }
    if (++missCount == DOWNLOAD_MISS_COUNT && !isNetworkSmall()) {
      remoteMaps.downloadMap();
    }
  }

  private void startSweep(long start, long end) {
    sweepStart = start;
    sweepEnd = end;
    requestedAtMillis = environment.getMonotonicMillis();
    lookupBudget = MAX_LOOKUP_BUDGET;
    if (!running) {
      running = true;
      environment.scheduler().schedule(STEP_INTERVAL_MILLIS, this::runStep);
    }
  }

  /**
   * The estimate lags after a start, and the neighbors' density is noisy, so both have to agree.
   */
  boolean isNetworkSmall() {
    return table.estimateDepth(Shards.OWNER_COUNT) <= MAX_SMALL_DEPTH
        && sizeEstimator.getNodeCount() <= Shards.OWNER_COUNT << MAX_SMALL_DEPTH;
  }

  private void runStep() {
    if (lookupBudget == 0
        || environment.getMonotonicMillis() - requestedAtMillis > MAX_AGE_MILLIS) {
      running = false;
      return;
    }
    boolean isSmall = isNetworkSmall();
    int maxLookupCount = isSmall ? SMALL_NETWORK_LOOKUPS_PER_STEP : LARGE_NETWORK_LOOKUPS_PER_STEP;
    long finalBudget = Math.max(0, lookupBudget - maxLookupCount);
    long delayMillis = STEP_INTERVAL_MILLIS;
    for (int index = 0; index < REGIONS_PER_STEP && lookupBudget > finalBudget; index++) {
      long prefix = routeLookups.estimateShard(position);
      boolean isOld = routes.getAgeMillis(position) > MAX_AGE_MILLIS;
      hasFoundOldRoute |= isOld;
      if (isOld && !routeLookups.hasLookup(prefix)) {
        routeLookups.lookUpRoute(position, 0, () -> {});
        lookupBudget--;
      }
      position = Shards.getEnd(prefix);
      if (position >= sweepEnd) {
        // A prefix may span several shards, of which a lookup finds one. A listing waits for all.
        delayMillis = hasFoundOldRoute && !isSmall ? STEP_INTERVAL_MILLIS : SWEEP_INTERVAL_MILLIS;
        position = sweepStart;
        hasFoundOldRoute = false;
        break;
      }
    }
    environment.scheduler().schedule(delayMillis, this::runStep);
  }
}
