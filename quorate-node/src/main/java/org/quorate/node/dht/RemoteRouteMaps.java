package org.quorate.node.dht;

import java.util.function.Consumer;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.rpc.BootstrapResolver;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.rpc.RouteListing;
import org.quorate.protocol.rpc.RouteRequester;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.runtime.Environment;

/** Gets routes from other nodes' caches, with the requests of a client. See journal/scale.md. */
final class RemoteRouteMaps {
  private static final long DOWNLOAD_TIMEOUT_MILLIS = 120_000;

  private final Environment environment;
  private final BootstrapResolver resolver;
  private final RouteListing listing;

  RemoteRouteMaps(
      Environment environment, Requester requester, RouteCache routes, BootstrapPeers peers) {
    this.environment = environment;
    // The node's own clock must not follow the network time in replies, which derives from it.
    NetworkClock replyClock = new NetworkClock(environment.scheduler());
    RouteRequester routeRequester =
        new RouteRequester(environment, requester, routes, replyClock, peers);
    resolver = new BootstrapResolver(environment, routeRequester, routes, replyClock);
    listing = new RouteListing(environment, routeRequester);
  }

  /**
   * Runs {@code callback} once a node has sent a route of {@code position} or {@code lookup} has
   * ended, or never. The lookup starts after {@code lookupDelayMillis} without a reply.
   */
  void requestRoute(
      long position, long lookupDelayMillis, Consumer<Runnable> lookup, Runnable callback) {
    boolean[] hasResult = {false};
    Runnable onFirstResult =
        () -> {
          if (!hasResult[0]) {
            hasResult[0] = true;
            callback.run();
          }
        };
    resolver.resolveRoute(position, /* knownEpoch= */ 0, onFirstResult);
    environment
        .scheduler()
        .schedule(
            lookupDelayMillis,
            () -> {
              if (!hasResult[0]) {
                lookup.accept(onFirstResult);
              }
            });
  }

  void downloadMap() {
    environment.counters().increment("dht_map_downloads");
    listing.fetchAllRoutes(
        environment.getMonotonicMillis() + DOWNLOAD_TIMEOUT_MILLIS, isFetched -> {});
  }
}
