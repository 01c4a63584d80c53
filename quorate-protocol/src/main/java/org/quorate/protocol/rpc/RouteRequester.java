package org.quorate.protocol.rpc;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.RouteUpdate;

/** Sends a client's route requests to any nodes that answer, and caches the routes they return. */
public final class RouteRequester {
  private static final int PEERS_PER_REQUEST = 2;

  /** A new client asks this many nodes of its invite, and keeps using the first that answers. */
  private static final int PEERS_PER_FIRST_REQUEST = 4;

  private static final int RECENT_PEER_COUNT = 8;

  /** How often a listing goes to the invite's nodes, which hold the map, before it tries others. */
  private static final int INVITE_LISTING_SEND_COUNT = 4;

  /** A listing at owners goes twice to each of three, before it tries other nodes. */
  private static final int OWNER_LISTING_SEND_COUNT = 6;

  private static final int EXPECTED_ROUTE_BYTES = 320;

  /** The routes of a deeper map do not fit the first flight of a transfer. */
  private static final int MAX_PADDED_DEPTH = 5;

  private final Environment environment;
  private final Requester requester;
  private final RouteCache routes;
  private final NetworkClock clock;
  private final BootstrapPeers bootstrapSource;
  private int bootstrapIndex = -1;

  /** The node that completed the latest lookup first: it is near, and has the routes at hand. */
  private @Nullable Peer fastestPeer;

  /** Whether that node had the routes of a large map in its cache, as few nodes do. */
  private boolean hasFastestPeerLargeMap;

  /** The nodes that answered last, newest first. Under churn they outlive the invite's. */
  private final Deque<Peer> recentPeers = new ArrayDeque<>();

  public RouteRequester(
      Environment environment,
      Requester requester,
      RouteCache routes,
      NetworkClock clock,
      BootstrapPeers bootstrapSource) {
    this.environment = environment;
    this.requester = requester;
    this.routes = routes;
    this.clock = clock;
    this.bootstrapSource = bootstrapSource;
  }

  /**
   * Passes true once a reply satisfies {@code isAnswered}, or false after {@code timeoutMillis}.
   */
  void sendRequest(
      RouteRequest.Builder request,
      long timeoutMillis,
      Predicate<RouteUpdate> isAnswered,
      Consumer<Boolean> callback) {
    new Request(request, timeoutMillis, (update, hasTime) -> isAnswered.test(update), callback)
        .start();
  }

  /**
   * Like {@link #sendRequest}, for a listing that goes to {@code owners} first. Moves the owner
   * that answers to index 0, because it has started the lookups for the following pages.
   */
  void requestPage(
      RouteRequest.Builder request,
      List<Peer> owners,
      long timeoutMillis,
      Predicate<RouteUpdate> isAnswered,
      Consumer<Boolean> callback) {
    Request page =
        new Request(request, timeoutMillis, (update, hasTime) -> isAnswered.test(update), callback);
    page.owners = owners;
    page.start();
  }

  /** Like {@link #sendRequest}, for the first reply that tells the network time. */
  void requestTime(RouteRequest.Builder request, long timeoutMillis, Consumer<Boolean> callback) {
    new Request(request, timeoutMillis, (update, hasTime) -> hasTime, callback).start();
  }

  /** Passes whether any node answers an empty request with {@code paddingBytes} of padding. */
  void sendProbe(int paddingBytes, long timeoutMillis, Consumer<Boolean> callback) {
    Request probe =
        new Request(RouteRequest.newBuilder(), timeoutMillis, (update, hasTime) -> true, callback);
    probe.padding = ByteString.copyFrom(new byte[paddingBytes]);
    probe.start();
  }

  /** Records that {@code peer} has just answered. */
  void rememberPeer(Peer peer) {
    recentPeers.remove(peer);
    recentPeers.addFirst(peer);
    if (recentPeers.size() > RECENT_PEER_COUNT) {
      recentPeers.removeLast();
    }
  }

  /** Returns a node of the invite or, half of the time, an owner from the cache. */
  private @Nullable Peer drawPeer(boolean prefersBootstrap) {
    Random random = environment.random();
    List<Peer> bootstrapPeers = bootstrapSource.getPeers();
    if (!prefersBootstrap && random.nextBoolean() || bootstrapPeers.isEmpty()) {
      List<ShardRoute> cached = routes.getRoutes();
      if (!cached.isEmpty()) {
        List<Peer> owners = cached.get(random.nextInt(cached.size())).owners();
        return owners.get(random.nextInt(owners.size()));
      }
    }
    if (bootstrapPeers.isEmpty()) {
      return null;
    }
    // Taking them in turn finds the one live node of an old invite within a few transmissions.
    bootstrapIndex =
        bootstrapIndex < 0
            ? random.nextInt(bootstrapPeers.size())
            : (bootstrapIndex + 1) % bootstrapPeers.size();
    return bootstrapPeers.get(bootstrapIndex);
  }

  /** One route request, sent to other nodes at each retransmission. */
  private final class Request extends RetransmittedCall {
    private final Message message;
    private final long timeoutMillis;

    /** Gets each reply, and whether it told the network time. */
    private final BiPredicate<RouteUpdate, Boolean> isAnswered;

    private final Consumer<Boolean> callback;
    private ByteString padding = ByteString.EMPTY;
    private List<Peer> owners = ImmutableList.of();

    Request(
        RouteRequest.Builder request,
        long timeoutMillis,
        BiPredicate<RouteUpdate, Boolean> isAnswered,
        Consumer<Boolean> callback) {
      super(environment.scheduler(), requester.getPolicy()::computeUnansweredDelayMillis);
      this.timeoutMillis = timeoutMillis;
      this.isAnswered = isAnswered;
      this.callback = callback;
      this.message =
          Message.newBuilder()
              .setRequestId(requester.registerHandler(this::handleReply))
              .setRouteRequest(request)
              .build();
    }

    private boolean isSentToOwner() {
      return !owners.isEmpty() && getSendCount() <= OWNER_LISTING_SEND_COUNT;
    }

    private Set<Peer> selectPeers() {
      int retryCount = getSendCount() - 1;
      if (Iterables.any(owners, environment.network()::isReceivingFrom)) {
        return ImmutableSet.of();
      }
      if (isSentToOwner()) {
        return ImmutableSet.of(owners.get(retryCount / 2 % owners.size()));
      }
      Set<Peer> peers = new LinkedHashSet<>();
      boolean isLarge = message.getRouteRequest().hasListFrom();
      int peerCount = isLarge ? 1 + retryCount / 2 : PEERS_PER_REQUEST + retryCount;
      if (retryCount == 0 && !isLarge) {
        if (fastestPeer != null) {
          peers.add(fastestPeer);
        }
        // Any other recent peer would run a lookup for each target, and answer too late.
        if (!hasFastestPeerLargeMap) {
          peers.addAll(
              requester
                  .getShardLatencies()
                  .selectNearestOwners(ImmutableList.copyOf(recentPeers), 1));
        }
        peerCount = peers.isEmpty() ? PEERS_PER_FIRST_REQUEST : peers.size() + 1;
      } else if (!recentPeers.isEmpty() && (retryCount == 0 || !isLarge)) {
        peers.add(Iterables.get(recentPeers, retryCount % recentPeers.size()));
      }
      for (int index = peers.size(); index < Math.min(peerCount, 8); index++) {
        // On a slow link, a call stalls after the first retransmission.
        boolean needsInviteNode =
            retryCount == 0
                ? index <= 1
                : index == peerCount - 1 && Collections.disjoint(peers, bootstrapSource.getPeers());
        Peer peer =
            drawPeer(
                /* prefersBootstrap= */ isLarge
                    ? retryCount < INVITE_LISTING_SEND_COUNT
                    : needsInviteNode);
        if (peer != null) {
          peers.add(peer);
        }
      }
      return peers;
    }

    @Override
    protected void sendRequests() {
      // Without padding, a listing waits a round trip for the validation of this address.
      int routeCount =
          message.getRouteRequest().hasListFrom()
              ? 1 << Math.min(routes.getMaxDepth() + 1, MAX_PADDED_DEPTH)
              : message.getRouteRequest().getTargetsCount();
      int replyBytes = routeCount * EXPECTED_ROUTE_BYTES;
      Message dated =
          message.toBuilder()
              .setPadding(padding)
              .setRouteRequest(
                  message.getRouteRequest().toBuilder().setElapsedMillis((int) getElapsedMillis()))
              .build();
      selectPeers().forEach(peer -> environment.network().send(peer, dated, replyBytes));
    }

    @Override
    protected long computeRetransmitMillis() {
      return super.computeRetransmitMillis()
          * (message.getRouteRequest().hasListFrom() && !isSentToOwner() ? 3 : 1);
    }

    @Override
    protected long getRemainingMillis() {
      return timeoutMillis - getElapsedMillis();
    }

    @Override
    protected void handleExpiry() {
      callback.accept(false);
    }

    @Override
    protected void releaseResources() {
      requester.unregisterHandler(message.getRequestId());
    }

    private void handleReply(Peer sender, Message reply) {
      RouteUpdate update = reply.getRouteUpdate();
      update.getRoutesList().forEach(routes::addRoute);
      rememberPeer(sender);
      clock.raiseIdFloor(update.getIdFloorMillis());
      // A listing spends several round trips in transfer after the node has read its clock.
      boolean hasTime = !message.getRouteRequest().hasListFrom() && sampleClock(sender, update);
      if (isAnswered.test(update, hasTime)) {
        if (!message.getRouteRequest().hasListFrom()) {
          fastestPeer = sender;
          hasFastestPeerLargeMap =
              update.getElapsedMillis() == 0
                  && Iterables.any(update.getRoutesList(), RouteListing::isOfLargeMap);
        } else if (owners.contains(sender)) {
          Collections.swap(owners, 0, owners.indexOf(sender));
        }
        close();
        callback.accept(true);
      }
    }

    /** Returns false if {@code update} has no time, or has arrived too late to tell it. */
    private boolean sampleClock(Peer sender, RouteUpdate update) {
      long networkMillis = update.getNetworkTimeMillis();
      long roundTripMillis = Math.max(getElapsedMillis() - update.getElapsedMillis(), 0);
      if (networkMillis == 0 || !NetworkClock.isPrecise(roundTripMillis)) {
        return false;
      }
      if (!clock.isSynchronized() || clock.isContradicted(networkMillis, roundTripMillis)) {
        clock.replaceSamples(sender, networkMillis, roundTripMillis);
        requester.getRoundTrip().addSample(roundTripMillis);
        if (environment.network().getLocalPrincipal().isMember()) {
          // Its first function needs a delegate before any owner has answered.
          requester.getShardLatencies().addOwnerSample(sender, roundTripMillis);
        }
      }
      return true;
    }
  }
}
