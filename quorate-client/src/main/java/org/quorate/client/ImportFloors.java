package org.quorate.client;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Keys;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Route;

/**
 * The {@link VersionFloors} of one batch of an import, from the routes that have served its read.
 */
final class ImportFloors {
  private final ClientConnection connection;
  private final List<String> keys;
  private final long timeoutMillis;
  private final Map<Route, Route> extendedRoutes = new HashMap<>();
  private Map<String, Route> routesByKey;

  ImportFloors(ClientConnection connection, List<String> keys, long timeoutMillis) {
    this.connection = connection;
    this.keys = keys;
    this.timeoutMillis = timeoutMillis;
    this.routesByKey = readCachedRoutes();
  }

  /** Returns the route of {@code key}, which a read has just returned with {@code version}. */
  Route findRoute(String key, long version) {
    if (version % VersionFloors.ALIGNMENT == 0 && version > getCachedRoute(key).getVersionFloor()) {
      // The owners' replies may have arrived without their newer route.
      ClientConnection.waitForResult(
          connection.<ShardRoute>startOptionalOperation(
              timeoutMillis,
              (session, callback) ->
                  session.refreshRoute(computePosition(key), timeoutMillis, callback)));
      routesByKey = readCachedRoutes();
    }
    return getCachedRoute(key);
  }

  /**
   * Like the other overload, with the floors of {@code exportedRoutes}, which the shard lists only
   * from the import's first write.
   */
  Route findRoute(String key, long version, List<Route> exportedRoutes) {
    Route route = findRoute(key, version);
    return route.getVersionFloor() == 0
        ? route
        : extendedRoutes.computeIfAbsent(
            route,
            unused ->
                VersionFloors.addEarlierFloors(
                    route, VersionFloors.listFloors(exportedRoutes, route.getShard())));
  }

  private Route getCachedRoute(String key) {
    return routesByKey.getOrDefault(key, Route.getDefaultInstance());
  }

  private Map<String, Route> readCachedRoutes() {
    return ClientConnection.waitForResult(
        connection.<Map<String, Route>>startOperation(
            ImmutableMap.of(),
            (session, callback) ->
                callback.accept(
                    Maps.toMap(
                        keys,
                        key -> {
                          ShardRoute route =
                              session.getRouteCache().findRoute(computePosition(key));
                          return route == null ? Route.getDefaultInstance() : route.wire();
                        }))));
  }

  private long computePosition(String key) {
    return connection.getLayout().computePosition(Keys.encodeKey(key));
  }
}
