package org.quorate.node.dht;

import com.google.common.primitives.Longs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;

/**
 * Sweeps the key space for missing and old routes while clients are asking this node for routes
 * that they lack. Each request pays for a limited number of lookups, so in a large network only the
 * nodes that many clients ask hold the whole map.
 */
final class RouteWarmer {
  /** The sweep checks routes older than this, and stops after this long with no request. */
  static final long MAX_AGE_MILLIS = 300_000;

  private static final long STEP_INTERVAL_MILLIS = 100;
  private static final long SWEEP_INTERVAL_MILLIS = 2_000;
  private static final int MIN_LOOKUPS_PER_STEP = 3;
  private static final int MAX_LOOKUPS_PER_STEP = 24;
  private static final int TARGET_STEPS_PER_SWEEP = 128;
  private static final int MAX_LOOKUP_BUDGET = 512;

  /** About 1,800 nodes, where a few budgets cover the whole map. */
  private static final int MAX_SMALL_DEPTH = 8;

  private static final int REGIONS_PER_STEP = 128;

  private final Environment environment;
  private final RoutingTable table;
  private final RouteMap routes;
  private final NetworkSizeEstimator sizeEstimator;
  private final SharedRouteLookups routeLookups;
  private long requestedAtMillis;
  private int lookupBudget;
  private long position;
  private boolean running;

  RouteWarmer(
      Environment environment,
      RoutingTable table,
      RouteMap routes,
      SharedRouteLookups routeLookups,
      NetworkSizeEstimator sizeEstimator) {
    this.sizeEstimator = sizeEstimator;
    this.table = table;
    this.environment = environment;
    this.routes = routes;
    this.routeLookups = routeLookups;
  }

  /** Records a client's request, and starts sweeping if necessary. */
  void recordRequest(boolean isListing) {
    requestedAtMillis = environment.getMonotonicMillis();
    // Clients also ask the owners that they have used, so in a large network every node is asked.
    lookupBudget =
        isListing || isNetworkSmall()
            ? MAX_LOOKUP_BUDGET
            : Math.min(MAX_LOOKUP_BUDGET, lookupBudget + 1);
    if (!running) {
      running = true;
      environment.scheduler().schedule(STEP_INTERVAL_MILLIS, this::runStep);
    }
  }

  /** Records that this node coordinates for a member. In a large network it does not sweep. */
  void recordDelegation() {
    if (isNetworkSmall()) {
      recordRequest(/* isListing= */ false);
    }
  }

  /**
   * The estimate lags after a start, and the neighbors' density is noisy, so both have to agree.
   */
  private boolean isNetworkSmall() {
    return table.estimateDepth(Shards.OWNER_COUNT) <= MAX_SMALL_DEPTH
        && sizeEstimator.getNodeCount() <= Shards.OWNER_COUNT << MAX_SMALL_DEPTH;
  }

  private void runStep() {
    if (lookupBudget == 0
        || environment.getMonotonicMillis() - requestedAtMillis > MAX_AGE_MILLIS) {
      running = false;
      return;
    }
    long estimatedShardCount = 1L << table.estimateDepth(Shards.OWNER_COUNT);
    long maxLookupCount =
        Longs.constrainToRange(
            estimatedShardCount / TARGET_STEPS_PER_SWEEP,
            MIN_LOOKUPS_PER_STEP,
            MAX_LOOKUPS_PER_STEP);
    long finalBudget = Math.max(0, lookupBudget - maxLookupCount);
    for (int index = 0; index < REGIONS_PER_STEP && lookupBudget > finalBudget; index++) {
      long end = Shards.getEnd(routeLookups.estimateShard(position));
      if (routes.getAgeMillis(position) > MAX_AGE_MILLIS) {
        routeLookups.lookUpRoute(position, 0, () -> {});
        lookupBudget--;
      }
      position = end % Shards.POSITION_LIMIT;
      if (position == 0) {
        environment.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::runStep);
        return;
      }
    }
    environment.scheduler().schedule(STEP_INTERVAL_MILLIS, this::runStep);
  }
}
