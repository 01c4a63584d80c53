package org.quorate.protocol.rpc;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;

/** Downloads the whole shard map. */
public record RouteListing(Environment environment, RouteRequester requester) {
  private static final int MAX_LISTING_COUNT = 8;

  /** From about 1,300 nodes, few nodes hold the map, and one node would take long to look it up. */
  private static final int MIN_LARGE_DEPTH = 10;

  // A large map is divided into at most 2^6 regions of at least 2^7 routes, about one page.
  private static final int MAX_REGION_DEPTH = 6;
  private static final int PAGE_DEPTH = 7;

  /** A map of 2^8 routes has about 80 kB, the traffic of one or two transactions. */
  private static final int MAX_PREFETCH_DEPTH = 8;

  private static final long PREFETCH_TIMEOUT_MILLIS = 30_000;

  /** Downloads the shard map in the background, if it is small and {@code routes} has gaps. */
  void prefetchSmallMap(RouteCache routes) {
    if (!routes.isComplete()
        && routes.getMaxDepth() < MIN_LARGE_DEPTH
        && Iterables.any(
            routes.getRoutes(), route -> Shards.getDepth(route.getShard()) <= MAX_PREFETCH_DEPTH)) {
      environment.counters().increment("route_prefetches");
      fetchAllRoutes(environment.getMonotonicMillis() + PREFETCH_TIMEOUT_MILLIS, isFetched -> {});
    }
  }

  /**
   * Returns whether {@code route} is as deep as those of a network of about 1,300 nodes or more.
   */
  public static boolean isOfLargeMap(Route route) {
    return Shards.getDepth(route.getShard()) >= MIN_LARGE_DEPTH;
  }

  /** Downloads the first page of the shard map, and then the rest in parallel ranges. */
  public void fetchAllRoutes(long deadlineMillis, Consumer<Boolean> callback) {
    fetchRange(0, Shards.POSITION_LIMIT, ImmutableList.of(), deadlineMillis, callback);
  }

  /** Divides the rest of a small map, whose first page ends at {@code start}, among listings. */
  private void fetchRanges(long start, long deadlineMillis, Consumer<Boolean> callback) {
    long end = Shards.POSITION_LIMIT;
    int listingCount = (int) Math.min((end - start) / start + 1, MAX_LISTING_COUNT);
    Consumer<Boolean> onRange = joinResults(listingCount, callback);
    long step = (end - start) / listingCount;
    for (int index = 0; index < listingCount; index++) {
      long rangeEnd = index == listingCount - 1 ? end : start + (index + 1) * step;
      fetchRange(start + index * step, rangeEnd, ImmutableList.of(), deadlineMillis, onRange);
    }
  }

  /**
   * Lists each prefix of {@code depth} bits at an owner of its first shard, whose lookups there are
   * short. All clients choose the same owners, and so share their caches.
   */
  private void fetchRegions(int depth, long deadlineMillis, Consumer<Boolean> callback) {
    Set<Long> unresolvedRegions = new LinkedHashSet<>();
    RouteRequest.Builder request = RouteRequest.newBuilder();
    for (long region = 1L << depth; region < 2L << depth; region++) {
      unresolvedRegions.add(region);
      request.addTargets(RouteRequest.Target.newBuilder().setPosition(Shards.getStart(region)));
    }
    Consumer<Boolean> onRegion = joinResults(unresolvedRegions.size(), callback);
    requester.sendRequest(
        request,
        deadlineMillis - environment.getMonotonicMillis(),
        update -> {
          for (long region : ImmutableList.copyOf(unresolvedRegions)) {
            long start = Shards.getStart(region);
            Route route = BootstrapResolver.findCoveringRoute(update, start);
            if (route != null) {
              unresolvedRegions.remove(region);
              List<Peer> owners = new ArrayList<>(ShardRoute.decode(route).owners());
              fetchRange(start, Shards.getEnd(region), owners, deadlineMillis, onRegion);
            }
          }
          return unresolvedRegions.isEmpty();
        },
        answered -> unresolvedRegions.forEach(region -> onRegion.accept(false)));
  }

  /** Returns a consumer that passes whether all of its {@code resultCount} results are true. */
  private static Consumer<Boolean> joinResults(int resultCount, Consumer<Boolean> callback) {
    List<Boolean> results = new ArrayList<>();
    return result -> {
      results.add(result);
      if (results.size() == resultCount) {
        callback.accept(!results.contains(false));
      }
    };
  }

  private void fetchRange(
      long position, long end, List<Peer> owners, long deadlineMillis, Consumer<Boolean> callback) {
    if (position >= end) {
      callback.accept(true);
      return;
    }
    long[] nextPosition = {position};
    List<Route> page = new ArrayList<>();
    requester.requestPage(
        RouteRequest.newBuilder().setListFrom(position).setListTo(end - 1),
        owners,
        deadlineMillis - environment.getMonotonicMillis(),
        update -> {
          for (Route route : update.getRoutesList()) {
            if (Shards.containsPosition(route.getShard(), nextPosition[0])) {
              nextPosition[0] = Shards.getEnd(route.getShard());
              page.add(route);
            }
          }
          return !page.isEmpty();
        },
        answered -> {
          if (!answered) {
            callback.accept(false);
          } else if (end - position < Shards.POSITION_LIMIT || nextPosition[0] == end) {
            fetchRange(nextPosition[0], end, owners, deadlineMillis, callback);
          } else if (Iterables.all(page, RouteListing::isOfLargeMap)) {
            int depth = Shards.getDepth(page.get(0).getShard()) - PAGE_DEPTH;
            fetchRegions(Math.min(depth, MAX_REGION_DEPTH), deadlineMillis, callback);
          } else {
            fetchRanges(nextPosition[0], deadlineMillis, callback);
          }
        });
  }
}
