package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusCollector.class);
  private static final int MAX_PARALLEL_REQUEST_COUNT = 64;
  private static final int MAX_KNOWN_ROLE_COUNT = 256;
  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;

  private final ClientSession session;
  private final Timer deadline;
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

  /** The request of the current round. */
  private StatusRequest request = StatusRequest.getDefaultInstance();

  private StatusCollector(
      ClientSession session,
      Scheduler scheduler,
      long timeoutMillis,
      Consumer<NetworkStatus> callback) {
    this.session = session;
    this.callback = callback;
    this.deadline = scheduler.schedule(timeoutMillis, this::reportStatus);
  }

  /**
   * Passes the network's status to {@code callback} within {@code timeoutMillis}. An owner that has
   * not answered by then, or within 3 seconds of being asked, counts as unreachable.
   *
   * @param additionalPeers nodes to ask even if they own nothing; their keys may be unknown
   */
  public static void collectStatus(
      ClientSession session,
      Scheduler scheduler,
      List<Peer> additionalPeers,
      long timeoutMillis,
      Consumer<NetworkStatus> callback) {
    StatusCollector collector = new StatusCollector(session, scheduler, timeoutMillis, callback);
    // An incomplete download shows in the result as unrouted shards.
    session.fetchAllRoutes(timeoutMillis / 2, unused -> collector.startRound(additionalPeers));
  }

  private void startRound(List<Peer> additionalPeers) {
    if (isFinished) {
      return;
    }
    request = StatusRequest.getDefaultInstance();
    ShardMap shardMap = new ShardMap(session.getRouteCache().getRoutes());
    for (ShardRoute route : shardMap.getLeafRoutes()) {
      route.owners().forEach(this::enqueuePeer);
    }
    additionalPeers.forEach(this::enqueuePeer);
    if (queuedPeers.isEmpty()
        && !shardMap.computeStatus(reachableNodes, unreachableNodes).isAvailable()) {
      shardMap.computeStatus(reachableNodes, unreachableNodes).shards().forEach(this::recheckShard);
    }
    sendRequests();
    if (pendingRequestCount == 0 && !hasRequestedLaterRoutes) {
      requestLaterRoutes(shardMap.computeStatus(reachableNodes, unreachableNodes));
    }
    if (pendingRequestCount == 0) {
      reportStatus();
    }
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
    NetworkStatus status = shardMap.computeStatus(reachableNodes, unreachableNodes);
    callback.accept(
        new NetworkStatus(
            status.shards(),
            status.unroutedShards(),
            status.nodes(),
            findUnreachableInviteAddresses(status.nodes())));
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
    while (pendingRequestCount < MAX_PARALLEL_REQUEST_COUNT && !queuedPeers.isEmpty()) {
      pendingRequestCount++;
      Peer peer = queuedPeers.remove();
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
      Iterables.concat(reply.getNeighborsList(), reply.getIneligibleNeighborsList())
          .forEach(neighbor -> enqueuePeer(Peer.decode(neighbor)));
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
