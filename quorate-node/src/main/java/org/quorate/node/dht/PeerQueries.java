package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.RetransmittedCall;
import org.quorate.protocol.rpc.RetryPolicy;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.FindPeersReply;
import org.quorate.protocol.wire.FindPeersRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.NodeState;

/** Sends each {@link FindPeersRequest} up to four times and matches its reply. */
final class PeerQueries {
  /** The largest encoded reply. It leaves room for the transport's header in one datagram. */
  static final int MAX_REPLY_BYTES = 1_080;

  // Upper bounds on the parts of a reply, with dual-stack peers.
  private static final int BASE_REPLY_BYTES = 190;
  private static final int ROUTE_BYTES = 432;
  private static final int PEER_BYTES = 58;

  /** The low bits of a request ID number the transmission, so every reply yields a round trip. */
  private static final int TRANSMISSION_MASK = 7;

  private static final int MAX_SEND_COUNT = 4;
  private static final double TIMEOUT_ROUND_TRIP_COUNT = 3.5;

  private static final long MIN_TIMEOUT_MILLIS = 1_000;

  /** A later reply is from a peer that is paused or overloaded, and not behind a slow link. */
  private static final long MAX_LATE_SAMPLE_MILLIS = 5_000;

  private static final int MAX_EXPIRED_COUNT = 128;

  /** A validated reply and the contact that its sender advertises. */
  record Response(Contact contact, FindPeersReply reply, List<Contact> peers) {}

  /** Receives the result of one query. */
  interface Listener {
    /** Receives the response, or null after the timeout. */
    void handleResult(@Nullable Response response);

    /** Called at most once, before the result, when the first retransmission is due. */
    default void handleDelay() {}
  }

  /** Sees every response before its listener does. */
  interface Observer {
    void observeResponse(FindPeersRequest request, Response response, long roundTripMillis);
  }

  private final Environment environment;
  private final RoutingTable table;
  private final Supplier<NodeState> ownState;
  private final Observer observer;
  private final Map<Long, Query> queriesById = new HashMap<>();
  private final Map<Long, Query> expiredQueriesById = new BoundedMap<>(MAX_EXPIRED_COUNT);

  /** By public key, the monotonic time of a peer's first late reply since its last timely one. */
  private final Map<ByteString, Long> lateReplyMillisByKey = new BoundedMap<>(MAX_EXPIRED_COUNT);

  /** Its own estimate, because these replies wait for no sync and come from other peers. */
  private final RetryPolicy policy;

  PeerQueries(
      Environment environment,
      RoutingTable table,
      Supplier<NodeState> ownState,
      Observer observer) {
    this.environment = environment;
    this.policy = new RetryPolicy(environment);
    this.table = table;
    this.ownState = ownState;
    this.observer = observer;
  }

  /** Exchanges node states with {@code peer}. */
  void sendPing(Peer peer) {
    sendQuery(peer, FindPeersRequest.newBuilder(), response -> {});
  }

  /** Sends {@code request} with this node's state. The listener runs in a later task. */
  void sendQuery(Peer peer, FindPeersRequest.Builder request, Listener listener) {
    startQuery(new Query(peer, request, /* intervalMillis= */ 0, listener));
  }

  /** Pings {@code peer}, and spreads the transmissions evenly over {@code timeoutMillis}. */
  void sendProbes(Peer peer, long timeoutMillis, Listener listener) {
    startQuery(
        new Query(peer, FindPeersRequest.newBuilder(), timeoutMillis / MAX_SEND_COUNT, listener));
  }

  private void startQuery(Query query) {
    queriesById.put(query.id, query);
    environment.counters().increment("dht_queries");
    query.start();
  }

  /**
   * Completes the query that {@code reply} answers, if it is still pending. A late reply only
   * measures the round trip.
   *
   * @throws IllegalArgumentException if {@code reply} is malformed
   */
  void handleReply(Contact sender, long requestId, FindPeersReply reply) {
    long queryId = requestId & ~TRANSMISSION_MASK;
    Query query = queriesById.getOrDefault(queryId, expiredQueriesById.get(queryId));
    int transmissionIndex = (int) (requestId & TRANSMISSION_MASK) - 1;
    if (query == null || transmissionIndex < 0 || transmissionIndex >= query.getSendCount()) {
      return;
    }
    ByteString expectedKey = query.peer.publicKey();
    if (!expectedKey.equals(Peer.UNKNOWN_KEY) && !expectedKey.equals(sender.peer().publicKey())) {
      return;
    }
    long roundTripMillis = environment.getMonotonicMillis() - query.sentAtMillis[transmissionIndex];
    if (query.isClosed()) {
      sampleLateReply(sender.peer().publicKey(), query.sentAtMillis[0], roundTripMillis);
      return;
    }
    checkArgument(
        reply.getPeersCount() <= query.request.getMaxPeerCount(),
        "reply has %s peers, limit %s",
        reply.getPeersCount(),
        query.request.getMaxPeerCount());
    Response response =
        new Response(
            sender,
            reply,
            ImmutableList.copyOf(Lists.transform(reply.getPeersList(), Contact::decode)));
    lateReplyMillisByKey.remove(sender.peer().publicKey());
    observer.observeResponse(query.request, response, roundTripMillis);
    policy.getRoundTrip().addSample(roundTripMillis);
    query.close();
    query.listener.handleResult(response);
  }

  /**
   * Raises the timeout on links whose round trip exceeds it. The queries that span one pause all
   * start before the first late reply, and are not sampled.
   */
  private void sampleLateReply(ByteString senderKey, long startMillis, long roundTripMillis) {
    Long firstMillis =
        lateReplyMillisByKey.putIfAbsent(senderKey, environment.getMonotonicMillis());
    if (firstMillis != null
        && startMillis >= firstMillis
        && roundTripMillis <= MAX_LATE_SAMPLE_MILLIS) {
      policy.getRoundTrip().addSample(roundTripMillis);
    }
  }

  private final class Query extends RetransmittedCall {
    final long id = environment.createId() & ~TRANSMISSION_MASK;
    final long[] sentAtMillis = new long[MAX_SEND_COUNT];

    /** The time between transmissions, or 0 if it follows the round trip. */
    final long intervalMillis;

    final long timeoutMillis;
    final Peer peer;
    final FindPeersRequest request;
    final Listener listener;

    Query(Peer peer, FindPeersRequest.Builder request, long intervalMillis, Listener listener) {
      super(environment.scheduler(), policy::computeDelayMillis);
      this.peer = peer;
      this.request = request.setSender(ownState.get()).build();
      this.intervalMillis = intervalMillis;
      this.timeoutMillis =
          Longs.max(
              MIN_TIMEOUT_MILLIS,
              Math.round(TIMEOUT_ROUND_TRIP_COUNT * policy.computeDelayMillis(1)),
              MAX_SEND_COUNT * intervalMillis);
      this.listener = listener;
    }

    @Override
    protected void sendRequests() {
      if (getSendCount() > MAX_SEND_COUNT) {
        // The clock is truncated to milliseconds, so the last timer can precede the timeout.
        return;
      }
      sentAtMillis[getSendCount() - 1] = environment.getMonotonicMillis();
      int replyBytes =
          BASE_REPLY_BYTES
              + request.getMaxPeerCount() * PEER_BYTES
              + (request.hasRouteTarget() ? ROUTE_BYTES : 0);
      Message message =
          Message.newBuilder()
              .setRequestId(id | getSendCount())
              .setFindPeersRequest(
                  intervalMillis > 0
                      ? request.toBuilder().setSender(ownState.get()).build()
                      : request)
              .build();
      environment.network().send(peer, message, Math.min(replyBytes, MAX_REPLY_BYTES));
    }

    @Override
    protected void prepareRetransmission() {
      if (getSendCount() == 1) {
        listener.handleDelay();
      }
    }

    /** A lookup waits for its dead peers, so the few transmissions do not back off. */
    @Override
    protected long computeRetransmitMillis() {
      if (intervalMillis > 0) {
        return intervalMillis;
      }
      return getSendCount() < MAX_SEND_COUNT
          ? policy.computeDelayMillis(1) / Math.min(getSendCount(), 2)
          : timeoutMillis;
    }

    @Override
    protected long getRemainingMillis() {
      return timeoutMillis - getElapsedMillis();
    }

    @Override
    protected void releaseResources() {
      queriesById.remove(id);
    }

    @Override
    protected void handleExpiry() {
      environment.counters().increment("dht_query_timeouts");
      expiredQueriesById.put(id, this);
      // R11: this node's own queue may have dropped the reply.
      if (!environment.load().isOverloaded()) {
        table.recordFailure(peer, sentAtMillis[0]);
      }
      listener.handleResult(null);
    }
  }
}
