package org.quorate.protocol.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.RouteResolver;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.RouteUpdate;

/** A client's source of routes and network time: it asks any node, with no DHT of its own. */
public final class BootstrapResolver implements RouteResolver {
  /** See {@link #renewIdFloor}. */
  public static final long ID_FLOOR_VALIDITY_MILLIS = 10_000;

  private static final int MAX_TARGET_COUNT = 64;
  private static final int MAX_WAITER_COUNT = 16_384;
  private static final long REQUEST_TIMEOUT_MILLIS = 4_000;
  private static final long WARM_UP_TIMEOUT_MILLIS = 3_000;

  private final Environment environment;
  private final RouteRequester requester;
  private final RouteCache routes;
  private final NetworkClock clock;

  /** The epoch and callbacks of each position that is queued or requested. */
  private final Map<Long, Lookup> lookups = new LinkedHashMap<>();

  private final List<Long> queuedPositions = new ArrayList<>();
  private int waiterCount;
  private boolean isVerifyingClock;
  private boolean isClockInvalid;
  private boolean hasPrefetched;
  private long idFloorRenewalMillis;

  private record Lookup(long knownEpoch, List<Runnable> callbacks) {}

  public BootstrapResolver(
      Environment environment, RouteRequester requester, RouteCache routes, NetworkClock clock) {
    this.environment = environment;
    this.requester = requester;
    this.routes = routes;
    this.clock = clock;
    idFloorRenewalMillis = environment.scheduler().getMonotonicMillis();
  }

  @Override
  public void resolveRoute(long position, long knownEpoch, Runnable callback) {
    if (waiterCount >= MAX_WAITER_COUNT) {
      return;
    }
    Lookup lookup = lookups.get(position);
    if (lookup == null) {
      lookup = new Lookup(knownEpoch, new ArrayList<>());
      lookups.put(position, lookup);
      if (queuedPositions.isEmpty()) {
        environment.scheduler().schedule(0, this::sendQueuedLookups);
      }
      queuedPositions.add(position);
    }
    waiterCount++;
    lookup.callbacks().add(callback);
  }

  @Override
  public void observeNetworkTime(Peer peer, long networkMillis, long roundTripMillis) {
    prefetchSmallMap(peer);
    // An owner's time may lack agreement, so it only refines that of a route reply.
    if (clock.isContradicted(networkMillis, roundTripMillis)) {
      verifyClock();
    } else if (clock.isSynchronized() && NetworkClock.isPrecise(roundTripMillis)) {
      clock.addSample(peer, networkMillis, roundTripMillis);
    }
  }

  /** Learns the network time and a small shard map in the background. A failure is ignored. */
  public void startWarmUp() {
    long position = environment.random().nextLong() & (Shards.POSITION_LIMIT - 1);
    requester.sendRequest(
        RouteRequest.newBuilder().addTargets(createTarget(position, 0)),
        WARM_UP_TIMEOUT_MILLIS,
        update -> true,
        answered -> {
          ShardRoute route = routes.findRoute(position);
          if (answered && route != null) {
            prefetchSmallMap(
                route.owners().get(environment.random().nextInt(route.owners().size())));
          }
        });
  }

  /** Asks some nodes for an empty reply, and passes whether any got the padded request. */
  public void sendProbe(int paddingBytes, long timeoutMillis, Consumer<Boolean> callback) {
    requester.sendProbe(paddingBytes, timeoutMillis, callback);
  }

  /** The download goes to {@code owner}, which spares the few nodes that every invite names. */
  private void prefetchSmallMap(Peer owner) {
    requester.rememberPeer(owner);
    if (!hasPrefetched) {
      hasPrefetched = true;
      new RouteListing(environment, requester).prefetchSmallMap(routes);
    }
  }

  /** Asks for the network time anew, because an owner has contradicted it. */
  private void verifyClock() {
    if (!isVerifyingClock) {
      isVerifyingClock = true;
      requester.requestTime(
          RouteRequest.newBuilder(), REQUEST_TIMEOUT_MILLIS, answered -> isVerifyingClock = false);
    }
  }

  @Override
  public void invalidateClock() {
    isClockInvalid = true;
  }

  @Override
  public void synchronizeClock(long timeoutMillis, Consumer<Boolean> callback) {
    synchronizeClock(ImmutableList.of(), timeoutMillis, callback);
  }

  @Override
  public void synchronizeClock(
      Collection<String> keys, long timeoutMillis, Consumer<Boolean> callback) {
    if (clock.isSynchronized() && !isClockInvalid) {
      callback.accept(true);
      return;
    }
    RouteRequest.Builder request = RouteRequest.newBuilder();
    for (String key : Iterables.limit(keys, MAX_TARGET_COUNT)) {
      long position = routes.computePosition(ByteString.copyFromUtf8(key));
      ShardRoute cached = routes.findRoute(position);
      if (cached == null || routes.removeUnconfirmedMark(cached)) {
        request.addTargets(createTarget(position, 0));
      }
    }
    requester.requestTime(
        request,
        timeoutMillis,
        answered -> {
          isClockInvalid &= !answered;
          callback.accept(answered);
        });
  }

  /**
   * Like {@link #synchronizeClock}, but also asks a node if the last such request has ended more
   * than {@link #ID_FLOOR_VALIDITY_MILLIS} ago. An import may have raised the ID floor since.
   */
  public void renewIdFloor(long timeoutMillis, Runnable onEnd) {
    if (environment.scheduler().getMonotonicMillis() - idFloorRenewalMillis
        < ID_FLOOR_VALIDITY_MILLIS) {
      synchronizeClock(timeoutMillis, answered -> onEnd.run());
      return;
    }
    requester.requestTime(
        RouteRequest.newBuilder(),
        timeoutMillis,
        answered -> {
          idFloorRenewalMillis = environment.scheduler().getMonotonicMillis();
          onEnd.run();
        });
  }

  /** Asks a node to look up the route of {@code position} anew. */
  public void refreshRoute(long position, long timeoutMillis, Consumer<Boolean> callback) {
    requester.sendRequest(
        RouteRequest.newBuilder().addTargets(createTarget(position, Long.MAX_VALUE)),
        timeoutMillis,
        update -> findCoveringRoute(update, position) != null,
        callback);
  }

  private void sendQueuedLookups() {
    for (List<Long> batch : Lists.partition(queuedPositions, MAX_TARGET_COUNT)) {
      Set<Long> unanswered = new LinkedHashSet<>(batch);
      RouteRequest.Builder request = RouteRequest.newBuilder();
      for (long position : batch) {
        request.addTargets(
            createTarget(position, requireNonNull(lookups.get(position)).knownEpoch()));
      }
      requester.sendRequest(
          request,
          REQUEST_TIMEOUT_MILLIS,
          update -> {
            for (long position : new ArrayList<>(unanswered)) {
              Route route = findCoveringRoute(update, position);
              if (route != null) {
                unanswered.remove(position);
                replaceFailingRoute(position, route);
                finishLookup(position);
              }
            }
            return unanswered.isEmpty();
          },
          answered -> unanswered.forEach(this::removeLookup));
    }
    queuedPositions.clear();
  }

  /** Owners may move within an epoch. A route of an earlier epoch never replaces a cached one. */
  private void replaceFailingRoute(long position, Route route) {
    ShardRoute cached = routes.findRoute(position);
    if (cached != null
        && cached.getEpoch() == requireNonNull(lookups.get(position)).knownEpoch()
        && !cached.wire().equals(route)
        && Branches.getRoleId(cached.wire()).equals(Branches.getRoleId(route))) {
      routes.replaceRoute(route);
    }
  }

  private void finishLookup(long position) {
    List<Runnable> callbacks = removeLookup(position);
    environment.scheduler().schedule(0, () -> callbacks.forEach(Runnable::run));
  }

  /** Returns the callbacks of the lookup of {@code position}, without running them. */
  private List<Runnable> removeLookup(long position) {
    List<Runnable> callbacks = requireNonNull(lookups.remove(position)).callbacks();
    waiterCount -= callbacks.size();
    return callbacks;
  }

  private RouteRequest.Target.Builder createTarget(long position, long knownEpoch) {
    ShardRoute cached = routes.findRoute(position);
    RouteRequest.Target.Builder target = RouteRequest.Target.newBuilder();
    if (cached != null) {
      target.setKnownChain(Branches.summarizeChain(cached.wire()));
    }
    return target.setPosition(position).setKnownEpoch(knownEpoch);
  }

  static @Nullable Route findCoveringRoute(RouteUpdate update, long position) {
    return Iterables.find(
        update.getRoutesList(), route -> Shards.containsPosition(route.getShard(), position), null);
  }
}
