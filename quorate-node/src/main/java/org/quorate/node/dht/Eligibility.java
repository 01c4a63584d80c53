package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.ReachabilityProbe;
import org.quorate.protocol.wire.ReachabilityRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node may own shards, and sends the probes by which other nodes decide.
 *
 * <p>A node is reachable once a probe from a port that it never contacted arrives at its advertised
 * address. It is eligible if it is reachable, has been up long enough and is not draining.
 */
final class Eligibility {
  private static final Logger LOGGER = LoggerFactory.getLogger(Eligibility.class);
  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** After this many requests with no probe, the node reports that it is unreachable. */
  private static final int WARNING_REQUEST_COUNT = 6;

  private static final int MAX_PROBES_PER_SECOND = 200;

  private final Environment environment;
  private final Peer self;
  private final RoutingTable table;
  private final Runnable changeListener;
  private final long token;
  private NodeState state;
  private boolean reached;
  private boolean uptimeElapsed;
  private boolean startedAlone;
  private boolean draining;
  private @Nullable Peer latestResponder;
  private @Nullable Peer observedSelf;
  private int requestCount;
  private long probeSecond;
  private int probeCount;

  Eligibility(
      Environment environment,
      Peer self,
      long incarnation,
      RoutingTable table,
      Runnable changeListener) {
    this.environment = environment;
    this.self = self;
    this.table = table;
    this.changeListener = changeListener;
    token = environment.createId();
    state =
        NodeState.newBuilder()
            .setInfo(PeerInfo.newBuilder().setPeer(self.encode()).setIncarnation(incarnation))
            .build();
  }

  void setUptimeElapsed(boolean value) {
    uptimeElapsed = value;
    updateState();
  }

  NodeState getState() {
    return state;
  }

  void setDraining(boolean value) {
    draining = value;
    updateState();
  }

  /** Makes a node with no peer to probe it eligible, until peers join and fail to reach it. */
  void markAlone() {
    startedAlone = true;
    updateState();
  }

  /** Records that a peer answered. The first one starts the reachability check. */
  void recordResponder(Peer responder, ByteString observedPeer) {
    if (!observedPeer.isEmpty()) {
      observedSelf = Peer.decode(observedPeer);
    }
    boolean first = latestResponder == null;
    latestResponder = responder;
    if (first) {
      requestProbe(MIN_RETRY_MILLIS);
    }
  }

  /**
   * Relays {@code request} to a third peer, or sends the probe.
   *
   * @throws IllegalArgumentException if the target is malformed or has another key than the sender
   */
  void handleRequest(Peer sender, ReachabilityRequest request) {
    Peer target = Peer.decode(request.getTarget());
    if (!request.getRelayed()) {
      checkArgument(
          target.publicKey().equals(sender.publicKey()),
          "reachability target %s is not the sender %s",
          target,
          sender);
      if (!isSameHost(target.address().getAddress(), sender.address().getAddress())) {
        // A mistaken advertised address must not direct datagrams at an unrelated host.
        return;
      }
      Peer relay = choosePeer(target);
      if (relay != null) {
        sendRequest(relay, request.toBuilder().setRelayed(true));
        return;
      }
    }
    if (acquireProbePermit()) {
      ReachabilityProbe.Builder probe = ReachabilityProbe.newBuilder().setToken(request.getToken());
      environment
          .network()
          .sendFromFreshPort(target, Message.newBuilder().setReachabilityProbe(probe).build());
    }
  }

  void handleProbe(ReachabilityProbe probe) {
    if (probe.getToken() == token) {
      reached = true;
      updateState();
    }
  }

  /** Returns why peers cannot reach this node, or null if that is not known to be so. */
  @Nullable String getWarning() {
    if (!isUnreachable()) {
      return null;
    }
    return "No peer has reached this node at its advertised address "
        + self.formatAddress()
        + (observedSelf == null ? "" : " (peers see it as " + observedSelf.formatAddress() + ")")
        + ", so it stays a client and owns no shards: it is behind a NAT or firewall that blocks"
        + " inbound UDP, or --advertise is wrong.";
  }

  private boolean isUnreachable() {
    return !reached && requestCount >= WARNING_REQUEST_COUNT;
  }

  private void requestProbe(long retryMillis) {
    if (reached) {
      return;
    }
    Peer chosen = choosePeer(self);
    Peer prober = chosen != null ? chosen : requireNonNull(latestResponder);
    sendRequest(prober, ReachabilityRequest.newBuilder().setTarget(self.encode()).setToken(token));
    requestCount++;
    if (requestCount == WARNING_REQUEST_COUNT) {
      LOGGER.warn("{}", getWarning());
    }
    updateState();
    // The first retries are frequent, so that a lost datagram delays a join very little.
    long nextMillis = requestCount < 3 ? retryMillis : Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
    environment.scheduler().schedule(retryMillis, () -> requestProbe(nextMillis));
  }

  private void sendRequest(Peer peer, ReachabilityRequest.Builder request) {
    environment.network().send(peer, Message.newBuilder().setReachabilityRequest(request).build());
  }

  /** Returns a random peer of the table other than {@code excluded}, or null. */
  private @Nullable Peer choosePeer(Peer excluded) {
    List<Peer> peers = new ArrayList<>();
    table.getEntries().forEach(entry -> peers.add(entry.contact().peer()));
    peers.removeIf(peer -> peer.publicKey().equals(excluded.publicKey()));
    return peers.isEmpty() ? null : peers.get(environment.random().nextInt(peers.size()));
  }

  private boolean acquireProbePermit() {
    long second = environment.getMonotonicMillis() / 1_000;
    if (second != probeSecond) {
      probeSecond = second;
      probeCount = 0;
    }
    return ++probeCount <= MAX_PROBES_PER_SECOND;
  }

  private void updateState() {
    boolean reachable = reached || (startedAlone && !isUnreachable());
    boolean eligible = reachable && (uptimeElapsed || startedAlone) && !draining;
    if (reachable != state.getReachable() || eligible != state.getInfo().getEligible()) {
      state =
          NodeState.newBuilder()
              .setInfo(state.getInfo().toBuilder().setEligible(eligible))
              .setReachable(reachable)
              .setVersion(state.getVersion() + 1)
              .build();
      changeListener.run();
    }
  }

  private static boolean isSameHost(InetAddress first, InetAddress second) {
    return first.equals(second) || (first.isLoopbackAddress() && second.isLoopbackAddress());
  }
}
