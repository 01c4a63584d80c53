package org.quorate.node.sync;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteUpdate;

/**
 * The configurations whose rows this node has copied without a replica that names their chain. The
 * rows outlast a copy and a restart, so these are durable too (R7).
 */
final class CopySources {
  private static final ByteString KEY = NodeStore.createMetadataKey("copy-sources");

  private final NodeStore store;
  private final List<Route> routes;

  CopySources(NodeStore store) {
    this.store = store;
    routes = new ArrayList<>(store.getMessage(KEY, RouteUpdate.parser()).getRoutesList());
  }

  /**
   * Stores {@code source} in place of an earlier one of its shard, which has passed the check for
   * forks.
   */
  void addSource(Route source) {
    routes.removeIf(
        route -> route.getShard() == source.getShard() && route.getEpoch() <= source.getEpoch());
    routes.add(source);
    writeRoutes();
  }

  /** Removes and returns the sources that satisfy {@code predicate}. */
  List<Route> removeSources(Predicate<Route> predicate) {
    List<Route> removed = new ArrayList<>(routes);
    removed.removeIf(predicate.negate());
    if (routes.removeAll(removed)) {
      writeRoutes();
    }
    return removed;
  }

  /** Returns the sources in {@code shard} whose generation is later than that of {@code epoch}. */
  Collection<Route> findLaterGenerations(long shard, long epoch) {
    return Collections2.filter(
        routes,
        route ->
            Shards.overlaps(route.getShard(), shard)
                && Epochs.getGeneration(route.getEpoch()) > Epochs.getGeneration(epoch));
  }

  private void writeRoutes() {
    store.putMessage(KEY, RouteUpdate.newBuilder().addAllRoutes(routes).build());
  }
}
