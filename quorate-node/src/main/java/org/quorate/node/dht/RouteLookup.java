package org.quorate.node.dht;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerQueries.Response;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.FindPeersRequest;

/**
 * One search for an active owner of a position.
 *
 * <p>It asks the owners of the best known route, and those of each newer route that it learns. If
 * the first of them does not confirm, it also runs Kademlia lookups: of the point of the probable
 * shard in a large network, then of the position, of the point of the known route's shard, and of
 * the points of ever shorter prefixes of the position.
 */
final class RouteLookup {
  private static final int RESULT_COUNT = 8;

  private final Environment environment;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final LookupFactory lookups;
  private final RouteMap routes;
  private final long position;
  private final long knownEpoch;
  private final Consumer<Boolean> callback;
  private final Set<Long> visitedPoints = new HashSet<>();
  private final Deque<Peer> unaskedOwners = new ArrayDeque<>();
  private long askedEpoch = -1;
  private int pendingOwnerCount;
  private @Nullable Lookup lookup;
  private boolean lookupsEnded;
  private boolean confirmed;
  private boolean finished;

  /**
   * Creates a search that ends early if an owner confirms a route above {@code knownEpoch}. The
   * callback runs in a later task, and learns whether an owner confirmed any route.
   */
  RouteLookup(
      Environment environment,
      RoutingTable table,
      PeerQueries queries,
      LookupFactory lookups,
      RouteMap routes,
      long position,
      long knownEpoch,
      Consumer<Boolean> callback) {
    this.environment = environment;
    this.table = table;
    this.queries = queries;
    this.lookups = lookups;
    this.routes = routes;
    this.position = position;
    this.knownEpoch = knownEpoch;
    this.callback = callback;
  }

  void start() {
    environment.counters().increment("dht_route_lookups");
    askOwnersOfNewRoute();
    if (pendingOwnerCount == 0 || !routes.hasNewerRoute(position, knownEpoch)) {
      startLookups();
    }
  }

  private void askOwnersOfNewRoute() {
    ShardRoute route = routes.findRoute(position);
    if (route == null || route.getEpoch() <= askedEpoch) {
      return;
    }
    askedEpoch = route.getEpoch();
    List<Peer> owners = new ArrayList<>(route.owners());
    owners.removeIf(owner -> owner.computePosition() == table.getOwnPosition());
    Collections.shuffle(owners, environment.random());
    unaskedOwners.clear();
    unaskedOwners.addAll(owners);
    if (!unaskedOwners.isEmpty()) {
      askOwner(unaskedOwners.remove());
    }
  }

  private void askOwner(Peer owner) {
    pendingOwnerCount++;
    queries.sendQuery(
        owner,
        FindPeersRequest.newBuilder().setRouteTarget(routes.createTarget(position)),
        new PeerQueries.Listener() {
          @Override
          public void handleDelay() {
            widenSearch();
          }

          @Override
          public void handleResult(@Nullable Response response) {
            pendingOwnerCount--;
            if (response != null) {
              handleResponse(response);
            }
            widenSearch();
            finishIfExhausted();
          }
        });
  }

  private void widenSearch() {
    while (!finished && !unaskedOwners.isEmpty()) {
      askOwner(unaskedOwners.remove());
    }
    startLookups();
  }

  private void startLookups() {
    if (!finished && lookup == null) {
      lookUpPoint(
          hasShardsOfManyNodes()
              ? Shards.computePoint(Shards.getShardAt(position, estimateDepth()))
              : position);
    }
  }

  /** In such a network, the peers that are closest to a position do not own it. */
  private boolean hasShardsOfManyNodes() {
    return table.estimateDepth(RESULT_COUNT) >= Shards.MAX_GROWTH_DEPTH - 1;
  }

  private int estimateDepth() {
    return Math.max(Shards.getDepth(routes.findRegion(position)), Shards.MAX_GROWTH_DEPTH);
  }

  private void lookUpPoint(long point) {
    visitedPoints.add(point);
    Lookup next = lookups.createLookup(point, RESULT_COUNT);
    lookup = next;
    next.addTableSeeds();
    next.setRouteTarget(routes.createTarget(position));
    next.setResponseListener(this::handleResponse);
    next.start(
        results -> {
          // A lookup with fewer results than requested has queried every live peer.
          Long nextPoint = confirmed || results.size() < RESULT_COUNT ? null : findNextPoint();
          if (nextPoint != null) {
            lookUpPoint(nextPoint);
          } else {
            lookupsEnded = true;
            finishIfExhausted();
          }
        });
  }

  private @Nullable Long findNextPoint() {
    // Data, load or an earlier release may have split the shard further.
    if (!visitedPoints.contains(position)) {
      return position;
    }
    List<Long> shards = new ArrayList<>();
    ShardRoute route = routes.findRoute(position);
    if (route != null) {
      shards.add(routes.findRegion(position));
    }
    int minDepth = route == null ? 0 : Shards.getDepth(route.getShard());
    int maxDepth = Math.min(table.estimateDepth(RESULT_COUNT), Shards.MAX_DEPTH);
    for (int depth = maxDepth; depth >= minDepth; depth--) {
      shards.add(Shards.getShardAt(position, depth));
    }
    return Iterables.find(
        Lists.transform(shards, Shards::computePoint),
        point -> !visitedPoints.contains(point),
        null);
  }

  private void handleResponse(Response response) {
    if (finished) {
      return;
    }
    if (routes.isConfirmation(position, response.reply())) {
      confirmed = true;
      // An owner that confirms the caller's own epoch may be cut off from a newer one.
      if (knownEpoch == 0 || routes.getEpoch(position) > knownEpoch) {
        finishSearch();
        return;
      }
    }
    askOwnersOfNewRoute();
  }

  private void finishIfExhausted() {
    if (!finished && lookupsEnded && (confirmed || pendingOwnerCount == 0)) {
      finishSearch();
    }
  }

  private void finishSearch() {
    finished = true;
    if (lookup != null) {
      lookup.cancel();
    }
    callback.accept(confirmed);
  }
}
