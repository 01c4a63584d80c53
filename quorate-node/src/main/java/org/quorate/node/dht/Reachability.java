package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.RetransmittedCall;
import org.quorate.protocol.rpc.RetryPolicy;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.FindPeersRequest;
import org.quorate.protocol.wire.ReachabilityProbe;
import org.quorate.protocol.wire.ReachabilityRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the address at which peers reach this node, and checks it again from time to time.
 *
 * <p>A check asks a peer to have a third one probe each candidate address from a port that this
 * node has never contacted. It repeats, with backoff, until a probe arrives. A probe from this
 * node's own machine passes no firewall, so it counts only until another machine has answered.
 */
final class Reachability {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reachability.class);
  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 60_000;
  private static final long CHECK_INTERVAL_MILLIS = 120_000;

  /** The first rounds are frequent, and try only the current address. */
  private static final int FIRST_ROUND_COUNT = 2;

  /** After this many rounds, a node that was never reached reports that. */
  private static final int WARNING_ROUND_COUNT = 5;

  /** Loss and partitions must not end reachability, so only rounds whose peer answered count. */
  private static final int LAPSE_ROUND_COUNT = 7;

  /** The same for a node that only its siblings have reached, and that may already own shards. */
  private static final int UNCONFIRMED_LAPSE_ROUND_COUNT = WARNING_ROUND_COUNT - FIRST_ROUND_COUNT;

  private static final int REPORT_NEIGHBOR_COUNT = 3;

  private final Environment environment;
  private final RoutingTable table;
  private final ProbeService probes;
  private final PeerQueries queries;
  private final Runnable changeListener;
  private Peer self;
  private AddressPolicy policy;
  private @Nullable InetSocketAddress observedAddress;
  private @Nullable Peer latestResponder;
  private boolean hasOtherMachineAnswered;
  private boolean wasReached;
  private boolean wasReachedOnlyBySibling;
  private long token;

  /** Stops the running check, or the wait for the next one. */
  private Timer timer = Timer.NONE;

  // These two count the rounds since the last probe.
  private int failedRoundCount;
  private int answeredRoundCount;

  Reachability(
      Environment environment,
      Peer self,
      RoutingTable table,
      ProbeService probes,
      PeerQueries queries,
      Runnable changeListener) {
    this.environment = environment;
    this.self = self;
    this.table = table;
    this.probes = probes;
    this.queries = queries;
    this.changeListener = changeListener;
    policy = new AddressPolicy(self, /* learnsAddress= */ false, /* mappedPort= */ 0);
    token = environment.createId();
  }

  Peer getSelf() {
    return self;
  }

  boolean hasOtherMachineAnswered() {
    return hasOtherMachineAnswered;
  }

  /** Returns whether this node counts as reached only because no other machine has answered it. */
  boolean isReachedProvisionally() {
    return wasReached && !hasOtherMachineAnswered;
  }

  boolean isReached() {
    return wasReached && !hasLapsed();
  }

  /** Returns whether the checks have failed for long enough to report it. */
  boolean isUnreachable() {
    return wasReached ? hasLapsed() : failedRoundCount >= WARNING_ROUND_COUNT;
  }

  /** Returns whether peers that answer this node have repeatedly failed to reach it. */
  boolean hasLapsed() {
    return answeredRoundCount
        >= (wasReachedOnlyBySibling ? UNCONFIRMED_LAPSE_ROUND_COUNT : LAPSE_ROUND_COUNT);
  }

  void setPolicy(AddressPolicy next) {
    boolean hasMoved = !next.configured().isIdenticalTo(policy.configured());
    if (!hasMoved && next.equals(policy)) {
      return;
    }
    policy = next;
    if (hasMoved) {
      observedAddress = null;
      self = policy.learnsAddress() && wasReached ? self : policy.configured();
      changeListener.run();
    }
    startCheck();
  }

  /**
   * Records that a peer answered. The first one, and the first of another machine, start a check.
   */
  void recordResponder(long machineId, Peer responder, ByteString observedPeer) {
    boolean isOtherMachine = machineId != table.getOwnMachineId();
    // The only other machine may have stopped before its first probe.
    boolean isAloneAgain =
        !wasReached && isUnreachable() && answeredRoundCount == 0 && !table.hasOtherMachine();
    if (hasOtherMachineAnswered && !isOtherMachine && !isAloneAgain) {
      return;
    }
    boolean isFirst = latestResponder == null || isOtherMachine != hasOtherMachineAnswered;
    if (!observedPeer.isEmpty()) {
      recordObservation(Peer.decode(observedPeer).address());
    }
    latestResponder = responder;
    hasOtherMachineAnswered = isOtherMachine;
    if (isFirst) {
      startCheck();
      if (wasReached) {
        wasReached = false;
        changeListener.run();
      }
    }
  }

  /** Records the source address that a peer has seen. A neighbor on the LAN sees a private one. */
  void recordObservation(InetSocketAddress address) {
    InetSocketAddress previous = observedAddress;
    if (isIpv4(address) != isIpv4(policy.configured().address())
        || (previous != null && isMoreLocal(address, previous))) {
      return;
    }
    observedAddress = address;
    // A NAT may use another port for each peer.
    if (previous == null || !previous.getAddress().equals(address.getAddress())) {
      startCheck();
    }
  }

  void handleProbe(ReachabilityProbe probe) {
    if (probe.getToken() != token) {
      return;
    }
    Peer reached = Peer.decode(probe.getTarget());
    checkArgument(reached.publicKey().equals(self.publicKey()), "probe for %s", reached);
    if (!reached.equals(self) || isUnreachable()) {
      LOGGER.info("Peers reach this node at {}", reached.formatAddress());
    }
    self = reached;
    wasReached = true;
    wasReachedOnlyBySibling = !hasOtherMachineAnswered;
    failedRoundCount = 0;
    answeredRoundCount = 0;
    token++;
    timer.cancel();
    timer = environment.scheduler().schedule(CHECK_INTERVAL_MILLIS, this::startCheck);
    changeListener.run();
  }

  /** Returns why peers cannot reach this node, or null if that is not known to be so. */
  @Nullable String getWarning() {
    if (!isUnreachable()) {
      return null;
    }
    return "No peer can reach this node at "
        + self.formatAddress()
        + (observedAddress == null
            ? ""
            : " (peers see it as " + Peer.formatAddress(observedAddress) + ")")
        + ", so it takes no shards: a NAT or firewall blocks inbound UDP"
        + (policy.learnsAddress()
            ? ". Use --map-port, or forward the port on every router."
            : ", or --advertise is wrong.");
  }

  private void startCheck() {
    if (latestResponder != null) {
      token++;
      timer.cancel();
      Check check = new Check();
      timer = check::close;
      check.start();
    }
  }

  /** The rounds since the candidates last changed. */
  private final class Check extends RetransmittedCall {
    private int answeredSendCount;

    Check() {
      super(
          environment.scheduler(),
          sendCount ->
              RetryPolicy.computeBackoffMillis(sendCount, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS));
    }

    @Override
    protected void sendRequests() {
      int sendCount = getSendCount();
      Peer chosen = probes.choosePeer(table.getOwnMachineId());
      Peer helper = chosen != null ? chosen : requireNonNull(latestResponder);
      for (Peer candidate : listCandidates(helper, sendCount - 1)) {
        probes.sendRequest(
            helper,
            ReachabilityRequest.newBuilder()
                .setTarget(candidate.encode())
                .setToken(token)
                .setIsAdvertised(!policy.learnsAddress())
                .setMachineId(
                    table.getOwnMachineId() == table.getOwnPosition()
                        ? 0
                        : table.getOwnMachineId()));
      }
      if (sendCount > FIRST_ROUND_COUNT) {
        queries.sendQuery(
            helper,
            FindPeersRequest.newBuilder(),
            response ->
                answeredSendCount = Math.max(answeredSendCount, response == null ? 0 : sendCount));
      }
    }

    @Override
    protected void prepareRetransmission() {
      failRound(answeredSendCount == getSendCount());
    }
  }

  private void failRound(boolean hasAnswered) {
    boolean wasUnreachable = isUnreachable();
    failedRoundCount++;
    answeredRoundCount += hasAnswered ? 1 : 0;
    changeListener.run();
    if (isUnreachable()) {
      if (!wasUnreachable) {
        LOGGER.warn("{}", getWarning());
      }
      Iterables.limit(table.getEntries(), REPORT_NEIGHBOR_COUNT)
          .forEach(entry -> queries.sendPing(entry.contact().peer()));
    }
  }

  private Set<Peer> listCandidates(Peer helper, int roundIndex) {
    Peer configured = policy.configured();
    if (!policy.learnsAddress()) {
      return ImmutableSet.of(configured);
    }
    InetSocketAddress observed = observedAddress == null ? configured.address() : observedAddress;
    List<InetSocketAddress> addresses = new ArrayList<>();
    if (!isMoreLocal(self.address(), observed)) {
      addresses.add(self.address());
    }
    if (addresses.isEmpty() || roundIndex >= FIRST_ROUND_COUNT) {
      if (policy.mappedPort() != 0) {
        addresses.add(new InetSocketAddress(observed.getAddress(), policy.mappedPort()));
      }
      addresses.add(new InetSocketAddress(observed.getAddress(), configured.address().getPort()));
    }
    // Last come a port that only outbound traffic keeps open, and a network without IPv4.
    if (roundIndex >= 2 * FIRST_ROUND_COUNT) {
      InetSocketAddress ipv6Address = configured.ipv6Address();
      addresses.add(ipv6Address == null || isIpv4(helper.address()) ? observed : ipv6Address);
    }
    return ImmutableSet.copyOf(
        Lists.transform(
            addresses,
            address ->
                new Peer(
                    self.publicKey(), address, isIpv4(address) ? configured.ipv6Address() : null)));
  }

  private static boolean isIpv4(InetSocketAddress address) {
    return address.getAddress() instanceof Inet4Address;
  }

  static boolean isMoreLocal(InetSocketAddress first, InetSocketAddress second) {
    return Peer.isPrivateAddress(first.getAddress()) && !Peer.isPrivateAddress(second.getAddress());
  }
}
