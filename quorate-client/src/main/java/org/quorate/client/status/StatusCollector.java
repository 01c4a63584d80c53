package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.RouteListing;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.protocol.wire.StatusRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the shard map and asks every owner and its neighbors for their status. A reply can name
 * a later epoch than the map, so the collector repeats until it has asked every owner of the latest
 * known epochs. Runs on the session's event loop.
 */
public final class StatusCollector {
  /** Which nodes are asked. */
  public enum Scope {
    /** In a large network, one owner of each shard, and the others only if it reports a problem. */
    HEALTH,
    /**
     * Every node, as a search for copies needs. One that is not asked in time counts as
     * unreachable.
     */
    ALL_NODES
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(StatusCollector.class);
  private static final int MAX_PARALLEL_REQUEST_COUNT = 64;
  private static final int MAX_PARALLEL_SAMPLE_COUNT = 256;

  /** A network with this many routes of a large map has about 1,300 nodes or more. */
  private static final int MIN_LARGE_ROUTE_COUNT = 64;

  private static final int MAX_KNOWN_ROLE_COUNT = 256;
  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;

  private final ClientSession session;
  private final Scheduler scheduler;
  private final Scope scope;
  private final Timer deadline;

  /** An owner that was asked less than this before the deadline counts as not asked. */
  private final long minSilenceMillis;

  /** A request that has ended counts as sent long ago. */
  private final Map<ByteString, Long> askedMillisByKey = new HashMap<>();

  private final Consumer<NetworkStatus> callback;
  private final Set<Peer> knownPeers = new HashSet<>();
  private final Set<InetSocketAddress> answeredAddresses = new HashSet<>();
  private final Queue<Peer> queuedPeers = new ArrayDeque<>();
  private final Map<ByteString, NodeStatus> reachableNodes = new LinkedHashMap<>();
  private final List<NodeStatus> unreachableNodes = new ArrayList<>();
  private final Set<ShardRoute> recheckedRoutes = new HashSet<>();
  private int pendingRequestCount;
  private boolean hasRequestedLaterRoutes;
  private boolean isFinished;
  private boolean isSampling;
  private boolean hasStarted;

  /** The request of the current round. */
  private StatusRequest request = StatusRequest.getDefaultInstance();

  private StatusCollector(
      ClientSession session,
      Scheduler scheduler,
      Scope scope,
      long timeoutMillis,
      Consumer<NetworkStatus> callback) {
    this.session = session;
    this.scheduler = scheduler;
    this.scope = scope;
    minSilenceMillis = Math.min(REQUEST_TIMEOUT_MILLIS, timeoutMillis / 4);
    this.callback = callback;
    this.deadline = scheduler.schedule(timeoutMillis, this::reportStatus);
  }

  /**
   * Passes the network's status to {@code callback} within {@code timeoutMillis}. An owner that has
   * not answered by then, or within 3 seconds of being asked, counts as unreachable, unless {@code
   * scope} lets it count as not asked.
   *
   * @param additionalPeers nodes to ask even if they own nothing; their keys may be unknown
   */
  public static void collectStatus(
      ClientSession session,
      Scheduler scheduler,
      Scope scope,
      List<Peer> additionalPeers,
      long timeoutMillis,
      Consumer<NetworkStatus> callback) {
    StatusCollector collector =
        new StatusCollector(session, scheduler, scope, timeoutMillis, callback);
    // An incomplete download shows in the result as unrouted shards.
    session.fetchAllRoutes(timeoutMillis / 2, unused -> collector.startFirstRound(additionalPeers));
    // In a large map, a few slow lookups would delay everything else.
    scheduler.schedule(
        timeoutMillis / 5,
        () -> {
          if (collector.shouldSample(new ShardMap(session.getRouteCache().getRoutes()))) {
            collector.startFirstRound(additionalPeers);
          }
        });
  }

  private void startFirstRound(List<Peer> additionalPeers) {
    if (!hasStarted) {
      hasStarted = true;
      startRound(additionalPeers);
    }
  }

  private boolean shouldSample(ShardMap shardMap) {
    return scope == Scope.HEALTH
        && shardMap.getLeafRoutes().stream()
                .filter(route -> RouteListing.isOfLargeMap(route.wire()))
                .count()
            >= MIN_LARGE_ROUTE_COUNT;
  }

  private void startRound(List<Peer> additionalPeers) {
    if (isFinished) {
      return;
    }
    request = StatusRequest.getDefaultInstance();
    ShardMap shardMap = new ShardMap(session.getRouteCache().getRoutes());
    isSampling = shouldSample(shardMap);
    if (isSampling) {
      enqueueSample(computeStatus(shardMap));
    } else {
      shardMap.getLeafRoutes().forEach(route -> route.owners().forEach(this::enqueuePeer));
    }
    additionalPeers.forEach(this::enqueuePeer);
    if (queuedPeers.isEmpty() && !computeStatus(shardMap).isAvailable()) {
      computeStatus(shardMap).shards().forEach(this::recheckShard);
    }
    sendRequests();
    if (pendingRequestCount == 0 && !hasRequestedLaterRoutes) {
      requestLaterRoutes(computeStatus(shardMap));
    }
    if (pendingRequestCount == 0) {
      reportStatus();
    }
  }

  /** One answer covers every shard of its node. */
  private void enqueueSample(NetworkStatus status) {
    for (ShardStatus shard : status.shards()) {
      List<Peer> owners = shard.route().owners();
      if (shard.unknownOwnerCount() < owners.size() && shard.unknownOwnerCount() > 0) {
        owners.forEach(this::enqueuePeer);
      } else if (shard.unknownOwnerCount() > 0 && !Iterables.any(owners, knownPeers::contains)) {
        // Only the first owner knows whether a move is due.
        enqueuePeer(owners.get(0));
      }
    }
    // The owners next to a gap in the map are near it, and own its shards or have their routes.
    for (long gap : status.unroutedShards()) {
      for (long position : new long[] {Shards.getStart(gap ^ 1), Shards.getEnd(gap ^ 1) - 1}) {
        ShardRoute adjacent = session.getRouteCache().findRoute(position);
        if (adjacent != null) {
          adjacent.owners().forEach(this::enqueuePeer);
        }
      }
    }
  }

  private NetworkStatus computeStatus(ShardMap shardMap) {
    return shardMap.computeStatus(reachableNodes, unreachableNodes, this::isUnasked);
  }

  private boolean isUnasked(Peer owner) {
    Long askedMillis = askedMillisByKey.get(owner.publicKey());
    return scope == Scope.HEALTH
        && (askedMillis == null || scheduler.getMonotonicMillis() - askedMillis < minSilenceMillis);
  }

  /**
   * The owners of a shard without a quorum may have told only a few nodes of their last handoff.
   */
  private void requestLaterRoutes(NetworkStatus status) {
    hasRequestedLaterRoutes = true;
    List<RoleId> known = new ArrayList<>();
    status
        .unroutedShards()
        .forEach(shard -> known.add(RoleId.newBuilder().setShard(shard).build()));
    for (ShardStatus shard : status.shards()) {
      if (!shard.hasActiveMajority() && !status.isPausedForHandoff(shard)) {
        known.add(Branches.getRoleId(shard.route().wire()));
      }
    }
    if (known.isEmpty()) {
      return;
    }
    request =
        StatusRequest.newBuilder()
            .addAllKnownRoles(Iterables.limit(known, MAX_KNOWN_ROLE_COUNT))
            .build();
    reachableNodes.values().forEach(node -> queuedPeers.add(node.peer()));
    sendRequests();
  }

  private void reportStatus() {
    isFinished = true;
    deadline.cancel();
    queuedPeers.clear();
    ShardMap shardMap = new ShardMap(session.getRouteCache().getRoutes());
    NetworkStatus status = computeStatus(shardMap);
    callback.accept(
        new NetworkStatus(
            status.shards(),
            status.unroutedShards(),
            status.nodes(),
            findUnreachableInviteAddresses(status.nodes()),
            status.unaskedOwnerCount()));
  }

  /** A host name with several IP addresses is one node, which needs to answer at only one. */
  private List<String> findUnreachableInviteAddresses(List<NodeStatus> nodes) {
    Set<InetSocketAddress> listedAddresses = new HashSet<>(answeredAddresses);
    nodes.forEach(node -> listedAddresses.addAll(node.peer().getAddresses()));
    Set<String> addresses = new LinkedHashSet<>();
    session
        .getBootstrapPeers()
        .getPeersByAddress()
        .forEach(
            (address, peers) -> {
              if (peers.isEmpty()) {
                addresses.add(address);
              } else if (knownPeers.containsAll(peers)
                  && Collections.disjoint(listedAddresses, Lists.transform(peers, Peer::address))) {
                addresses.add(peers.get(0).formatAddress());
              }
            });
    return ImmutableList.copyOf(addresses);
  }

  /** A handoff may have ended since the owners answered, so they are asked once more. */
  private void recheckShard(ShardStatus shard) {
    if (shard.hasQuorum() || !recheckedRoutes.add(shard.route())) {
      return;
    }
    for (Peer owner : shard.route().owners()) {
      NodeStatus node = reachableNodes.get(owner.publicKey());
      if (node != null) {
        queuedPeers.add(node.peer());
      }
    }
  }

  private void enqueuePeer(Peer peer) {
    if (!reachableNodes.containsKey(peer.publicKey()) && knownPeers.add(peer)) {
      queuedPeers.add(peer);
    }
  }

  private void sendRequests() {
    int maxCount = isSampling ? MAX_PARALLEL_SAMPLE_COUNT : MAX_PARALLEL_REQUEST_COUNT;
    while (pendingRequestCount < maxCount && !queuedPeers.isEmpty()) {
      pendingRequestCount++;
      Peer peer = queuedPeers.remove();
      askedMillisByKey.putIfAbsent(peer.publicKey(), scheduler.getMonotonicMillis());
      session
          .getRequester()
          .call(
              peer,
              Message.newBuilder().setStatusRequest(request),
              REQUEST_TIMEOUT_MILLIS,
              reply ->
                  handleReply(
                      peer,
                      reply == null || !reply.hasStatusReply() ? null : reply.getStatusReply()));
    }
  }

  private void handleReply(Peer askedPeer, @Nullable StatusReply reply) {
    if (isFinished) {
      return;
    }
    pendingRequestCount--;
    askedMillisByKey.put(askedPeer.publicKey(), Long.MIN_VALUE / 2);
    if (reply != null) {
      answeredAddresses.add(askedPeer.address());
      addReply(reply);
    }
    sendRequests();
    if (pendingRequestCount == 0) {
      startRound(ImmutableList.of());
    }
  }

  private void addReply(StatusReply reply) {
    try {
      if (request.getKnownRolesCount() > 0) {
        reply.getLaterRoutesList().forEach(session.getRouteCache()::addRoute);
        return;
      }
      Peer peer = Peer.decode(reply.getNode().getPeer());
      for (StatusReply.Role role : reply.getRolesList()) {
        session.getRouteCache().addRoute(role.getConfiguration().getRoute());
        // The owners of an unfinished handoff's predecessor may hold the only copies.
        for (Route adjacent : role.getAdjacentRoutesList()) {
          session.getRouteCache().addRoute(adjacent);
          ShardRoute.decode(adjacent).owners().forEach(this::enqueuePeer);
        }
      }
      reply
          .getRivalRoutesList()
          .forEach(rival -> ShardRoute.decode(rival).owners().forEach(this::enqueuePeer));
      // Only the DHT knows the nodes that own nothing, and the owners that have moved.
      if (!isSampling) {
        Iterables.concat(reply.getNeighborsList(), reply.getIneligibleNeighborsList())
            .forEach(neighbor -> enqueuePeer(Peer.decode(neighbor)));
      }
      for (StatusReply.UnreachableNode node : reply.getUnreachableNodesList()) {
        unreachableNodes.add(new NodeStatus(Peer.decode(node.getPeer()), null, node.getProblem()));
      }
      NodeStatus node = new NodeStatus(peer, reply);
      node.listHeldRoutes().forEach(ShardRoute::decode);
      reachableNodes.put(peer.publicKey(), node);
    } catch (IllegalArgumentException exception) {
      LOGGER.warn("Dropped a malformed status reply: {}", exception.getMessage());
    }
  }
}
