package org.quorate.client;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Keys;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.routing.ShardRoute;

/**
 * The {@link VersionFloors} of one batch of an import, from the routes that have served its read.
 */
final class ImportFloors {
  private final ClientConnection connection;
  private final List<String> keys;
  private final long timeoutMillis;
  private Map<String, Long> floorsByKey;

  ImportFloors(ClientConnection connection, List<String> keys, long timeoutMillis) {
    this.connection = connection;
    this.keys = keys;
    this.timeoutMillis = timeoutMillis;
    this.floorsByKey = readCachedFloors();
  }

  /** Returns the floor of {@code key}, which a read has just returned with {@code version}. */
  long findFloor(String key, long version) {
    if (version % VersionFloors.STEP == 0 && version > floorsByKey.getOrDefault(key, 0L)) {
      // The owners' replies may have arrived without their newer route.
      ClientConnection.waitForResult(
          connection.<ShardRoute>startOptionalOperation(
              timeoutMillis,
              (session, callback) ->
                  session.refreshRoute(computePosition(key), timeoutMillis, callback)));
      floorsByKey = readCachedFloors();
    }
    return floorsByKey.getOrDefault(key, 0L);
  }

  private Map<String, Long> readCachedFloors() {
    return ClientConnection.waitForResult(
        connection.<Map<String, Long>>startOperation(
            ImmutableMap.of(),
            (session, callback) ->
                callback.accept(
                    Maps.toMap(
                        keys,
                        key -> {
                          ShardRoute route =
                              session.getRouteCache().findRoute(computePosition(key));
                          return route == null ? 0 : route.wire().getVersionFloor();
                        }))));
  }

  private static long computePosition(String key) {
    return Keys.computePosition(Keys.encodeKey(key));
  }
}
