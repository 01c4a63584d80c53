package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.RouteListing;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.RouteUpdate;

/** Answers {@link RouteRequest}s from clients. */
final class RouteService {
  static final int MAX_TARGET_COUNT = 4_096;
  static final int MAX_LIST_BYTES = 48 * 1024;

  /** This many routes fit in one message, even with the most resumptions. */
  private static final int MAX_REPLY_ROUTE_COUNT = 64;

  private static final long MAX_SHALLOW_AGE_MILLIS = 2_000;

  private final Environment environment;
  private final RoutingTable table;
  private final NetworkClock clock;
  private final BooleanSupplier hasTimeAgreement;
  private final RouteMap routes;
  private final SharedRouteLookups routeLookups;
  private final RouteWarmer warmer;

  RouteService(
      Environment environment,
      NetworkClock clock,
      BooleanSupplier hasTimeAgreement,
      RoutingTable table,
      RouteMap routes,
      SharedRouteLookups routeLookups,
      RouteWarmer warmer) {
    this.environment = environment;
    this.clock = clock;
    this.hasTimeAgreement = hasTimeAgreement;
    this.table = table;
    this.routes = routes;
    this.routeLookups = routeLookups;
    this.warmer = warmer;
  }

  /**
   * Rejects a position from a peer that is not a 62-bit hash.
   *
   * @throws IllegalArgumentException if {@code position} is out of range
   */
  static void checkPosition(long position) {
    checkArgument(
        position >= 0 && position < Shards.POSITION_LIMIT,
        "position must be in [0, 2^62), got %s",
        position);
  }

  /**
   * Answers the known targets at once, and each other one when its lookup ends.
   *
   * @throws IllegalArgumentException if a position or the number of targets is out of range
   */
  void handleRequest(Peer client, long requestId, RouteRequest request) {
    checkArgument(
        request.getTargetsCount() <= MAX_TARGET_COUNT,
        "route request has %s targets, limit %s",
        request.getTargetsCount(),
        MAX_TARGET_COUNT);
    checkPosition(request.getListFrom());
    checkPosition(request.getListTo());
    request.getTargetsList().forEach(target -> checkPosition(target.getPosition()));
    Responder responder = new Responder(client, requestId, request.getElapsedMillis());
    if (request.getTargetsCount() == 0 && !request.hasListFrom()) {
      responder.sendRoutes(ImmutableList.of());
      return;
    }
    if (Iterables.any(request.getTargetsList(), target -> target.getKnownEpoch() == 0)) {
      warmer.recordDemand();
    }
    Set<Route> knownRoutes = new LinkedHashSet<>();
    for (RouteRequest.Target target : request.getTargetsList()) {
      long position = target.getPosition();
      ShardRoute route = routes.findRoute(position);
      boolean current =
          routes.isOwner(position) && routes.getEpoch(position) >= target.getKnownEpoch();
      if (route == null
          || !(current
              || (routes.hasNewerRoute(position, target.getKnownEpoch())
                  && !isFormerAncestor(route, position)))) {
        if (target.getKnownEpoch() == 0) {
          warmer.recordMiss();
        }
        routeLookups.lookUpRoute(
            position, target.getKnownEpoch(), () -> responder.sendRouteOnce(position));
        continue;
      }
      knownRoutes.add(route.wire());
      if (isDueForRefresh(position)) {
        routeLookups.lookUpRoute(position, 0, () -> responder.sendRouteOnce(position));
      }
    }
    Iterables.partition(knownRoutes, MAX_REPLY_ROUTE_COUNT).forEach(responder::sendRoutes);
    if (request.hasListFrom()) {
      long start = request.getListFrom();
      long end = request.hasListTo() ? request.getListTo() + 1 : Shards.POSITION_LIMIT;
      warmer.recordListing(start, end);
      if (isListable(start)) {
        responder.sendRoutes(listRoutes(start, end));
      } else {
        routeLookups.lookUpRoute(start, 0, () -> responder.sendRoutes(listRoutes(start, end)));
      }
    }
  }

  /** Returns consecutive routes from {@code start}, up to the first that needs a lookup. */
  private List<Route> listRoutes(long start, long end) {
    List<Route> list = new ArrayList<>();
    int listBytes = 0;
    long position = start;
    do {
      ShardRoute route = routes.findRoute(position);
      if (route == null) {
        break;
      }
      listBytes += route.wire().getSerializedSize();
      if (listBytes > MAX_LIST_BYTES) {
        break;
      }
      list.add(route.wire());
      if (isDueForRefresh(position)) {
        routeLookups.lookUpRoute(position, 0, () -> {});
      }
      position = Shards.getEnd(routes.findRegion(position));
    } while (position < end && isListable(position));
    return list;
  }

  /** An unchecked route may be that of a shard that has split, and would hide its descendants. */
  private boolean isListable(long position) {
    ShardRoute route = routes.findRoute(position);
    return route != null
        && routes.getAgeMillis(position)
            <= (hasProbablySplit(route) ? MAX_SHALLOW_AGE_MILLIS : 2 * RouteWarmer.MAX_AGE_MILLIS);
  }

  /**
   * Returns whether a shard of this size would hold about as many peers as this node's neighbors.
   */
  private boolean hasProbablySplit(ShardRoute route) {
    int neighborDepth =
        Math.min(table.estimateDepth(RoutingTable.NEIGHBOR_COUNT), Shards.MAX_GROWTH_DEPTH - 1);
    return neighborDepth > 0 && Shards.getDepth(route.getShard()) <= neighborDepth;
  }

  /** In a large network, such a route would cost a client a redirect for each level of splits. */
  private boolean isFormerAncestor(ShardRoute route, long position) {
    return !warmer.isNetworkSmall()
        && !RouteListing.isOfLargeMap(route.wire())
        && !isListable(position);
  }

  private boolean isDueForRefresh(long position) {
    return routes.getAgeMillis(position) > SharedRouteLookups.REFRESH_AGE_MILLIS;
  }

  /** Sends the replies to one request. */
  private final class Responder {
    private final Peer client;
    private final long requestId;
    private final long startMillis;
    private final Set<Route> sentRoutes = new HashSet<>();

    Responder(Peer client, long requestId, int elapsedMillis) {
      this.startMillis = environment.getMonotonicMillis() - elapsedMillis;
      this.client = client;
      this.requestId = requestId;
    }

    /** Sends the best known route unless an earlier reply had it; an empty reply if none. */
    void sendRouteOnce(long position) {
      ShardRoute route = routes.findRoute(position);
      if (route == null) {
        sendRoutes(ImmutableList.of());
      } else if (!sentRoutes.contains(route.wire())) {
        sendRoutes(ImmutableList.of(route.wire()));
      }
    }

    void sendRoutes(Collection<Route> replyRoutes) {
      sentRoutes.addAll(replyRoutes);
      RouteUpdate.Builder update =
          RouteUpdate.newBuilder()
              .addAllRoutes(replyRoutes)
              .setElapsedMillis((int) (environment.getMonotonicMillis() - startMillis))
              .setNetworkTimeMillis(hasTimeAgreement.getAsBoolean() ? clock.getMillis() : 0)
              .setIdFloorMillis(clock.getIdFloorMillis());
      environment
          .network()
          .send(
              client, Message.newBuilder().setRequestId(requestId).setRouteUpdate(update).build());
    }
  }
}
