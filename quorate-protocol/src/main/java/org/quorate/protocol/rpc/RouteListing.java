package org.quorate.protocol.rpc;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;

/** Downloads the whole shard map. */
public record RouteListing(Environment environment, RouteRequester requester) {
  private static final int MAX_LISTING_COUNT = 8;

  /** A map of 2^8 routes has about 80 kB, the traffic of one or two transactions. */
  private static final int MAX_PREFETCH_DEPTH = 8;

  private static final long PREFETCH_TIMEOUT_MILLIS = 30_000;

  /** Downloads the shard map in the background, if it is small and {@code routes} has gaps. */
  void prefetchSmallMap(RouteCache routes) {
    if (!routes.isComplete()
        && Iterables.any(
            routes.getRoutes(), route -> Shards.getDepth(route.getShard()) <= MAX_PREFETCH_DEPTH)) {
      environment.counters().increment("route_prefetches");
      fetchAllRoutes(environment.getMonotonicMillis() + PREFETCH_TIMEOUT_MILLIS, isFetched -> {});
    }
  }

  /** Downloads the first page of the shard map, and then the rest in parallel ranges. */
  public void fetchAllRoutes(long deadlineMillis, Consumer<Boolean> callback) {
    fetchRange(0, Shards.POSITION_LIMIT, MAX_LISTING_COUNT, deadlineMillis, callback);
  }

  /** Divides [{@code start}, {@code end}) among {@code listingCount} parallel listings. */
  private void fetchRanges(
      long start, long end, int listingCount, long deadlineMillis, Consumer<Boolean> callback) {
    List<Boolean> results = new ArrayList<>();
    long step = (end - start) / listingCount;
    for (int index = 0; index < listingCount; index++) {
      long rangeEnd = index == listingCount - 1 ? end : start + (index + 1) * step;
      fetchRange(
          start + index * step,
          rangeEnd,
          1,
          deadlineMillis,
          answered -> {
            results.add(answered);
            if (results.size() == listingCount) {
              callback.accept(!results.contains(false));
            }
          });
    }
  }

  private void fetchRange(
      long position,
      long end,
      int maxListingCount,
      long deadlineMillis,
      Consumer<Boolean> callback) {
    if (position >= end) {
      callback.accept(true);
      return;
    }
    long[] nextPosition = {position};
    requester.sendRequest(
        RouteRequest.newBuilder().setListFrom(position).setListTo(end - 1),
        deadlineMillis - environment.getMonotonicMillis(),
        update -> {
          for (Route route : update.getRoutesList()) {
            if (Shards.containsPosition(route.getShard(), nextPosition[0])) {
              nextPosition[0] = Shards.getEnd(route.getShard());
            }
          }
          return nextPosition[0] > position;
        },
        answered -> {
          if (answered) {
            long pageCount = (end - nextPosition[0]) / (nextPosition[0] - position) + 1;
            int listingCount = (int) Longs.constrainToRange(pageCount, 1, maxListingCount);
            fetchRanges(nextPosition[0], end, listingCount, deadlineMillis, callback);
          } else {
            callback.accept(false);
          }
        });
  }
}
