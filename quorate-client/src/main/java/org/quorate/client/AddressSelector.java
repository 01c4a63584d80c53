package org.quorate.client;

import com.google.common.collect.Iterables;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/**
 * Chooses the path to a node that has an IPv4 address: IPv4, its own IPv6 address, or NAT64.
 *
 * <p>Only replies show that a path works, and unanswered requests end that evidence. Nodes verify
 * only their IPv4 addresses, so a client uses those while IPv4 works. Otherwise it uses a working
 * IPv6 path to the node, or tries every path.
 */
final class AddressSelector extends ForwardingNetwork {
  static final long REPLY_TIMEOUT_MILLIS = 2_000;

  private static final int MAX_ADDRESS_COUNT = 8_192;

  /** Whether a path has delivered a message, and no request on it has timed out since. */
  private static final class PathState {
    private long validUntilMillis = Long.MIN_VALUE;

    void recordArrival() {
      validUntilMillis = Long.MAX_VALUE;
    }

    void recordSend(Message message, long nowMillis) {
      if (message.getRequestId() != 0) {
        validUntilMillis = Math.min(validUntilMillis, nowMillis + REPLY_TIMEOUT_MILLIS);
      }
    }

    boolean isWorking(long nowMillis) {
      return nowMillis < validUntilMillis;
    }
  }

  /** One IPv6 {@code address} of the node that routes call {@code named}. */
  private record Ipv6Path(InetSocketAddress address, Peer named, PathState state) {}

  private final LongSupplier monotonicMillis;
  private final Supplier<@Nullable Nat64Prefix> nat64Prefix;
  private final Map<InetSocketAddress, Ipv6Path> ipv6Paths = new BoundedMap<>(MAX_ADDRESS_COUNT);
  private PathState ipv4State = new PathState();

  AddressSelector(
      Network network, LongSupplier monotonicMillis, Supplier<@Nullable Nat64Prefix> nat64Prefix) {
    super(network);
    this.monotonicMillis = monotonicMillis;
    this.nat64Prefix = nat64Prefix;
  }

  /** Returns {@code sender} as routes name it. */
  Peer recordSender(Peer sender) {
    if (sender.address().getAddress() instanceof Inet4Address) {
      ipv4State.recordArrival();
      return sender;
    }
    Ipv6Path path = ipv6Paths.get(sender.address());
    if (path == null) {
      return sender;
    }
    Peer named = path.named();
    if (!named.publicKey().equals(sender.publicKey())
        && !named.publicKey().equals(Peer.UNKNOWN_KEY)) {
      return sender;
    }
    path.state().recordArrival();
    return new Peer(sender.publicKey(), named.address(), named.ipv6Address(), sender.principal());
  }

  /** Forgets which paths work, after the device may have changed networks. */
  void resetState() {
    ipv4State = new PathState();
    ipv6Paths.clear();
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    if (peer.address().getAddress() instanceof Inet4Address) {
      long nowMillis = monotonicMillis.getAsLong();
      if (!ipv4State.isWorking(nowMillis)
          && sendOverIpv6(peer, message, expectedReplyBytes, nowMillis)) {
        return;
      }
      ipv4State.recordSend(message, nowMillis);
    }
    super.send(peer, message, expectedReplyBytes);
  }

  /** Uses a working IPv6 path to {@code peer}, or else all of them. Returns whether one works. */
  private boolean sendOverIpv6(Peer peer, Message message, int expectedReplyBytes, long nowMillis) {
    List<Ipv6Path> paths = listIpv6Paths(peer);
    int workingIndex = Iterables.indexOf(paths, path -> path.state().isWorking(nowMillis));
    for (Ipv6Path path : workingIndex < 0 ? paths : paths.subList(workingIndex, workingIndex + 1)) {
      path.state().recordSend(message, nowMillis);
      super.send(new Peer(peer.publicKey(), path.address()), message, expectedReplyBytes);
    }
    return workingIndex >= 0;
  }

  private List<Ipv6Path> listIpv6Paths(Peer peer) {
    List<Ipv6Path> paths = new ArrayList<>(2);
    InetSocketAddress ipv6Address = peer.ipv6Address();
    if (ipv6Address != null) {
      paths.add(updatePath(ipv6Address, peer));
    }
    InetAddress ipv4Address = peer.address().getAddress();
    // Behind the translator, a private address belongs to an unrelated host.
    Nat64Prefix prefix = Peer.isPrivateAddress(ipv4Address) ? null : nat64Prefix.get();
    if (prefix != null) {
      InetAddress translated = prefix.translateAddress(ipv4Address);
      paths.add(updatePath(new InetSocketAddress(translated, peer.address().getPort()), peer));
    }
    return paths;
  }

  private Ipv6Path updatePath(InetSocketAddress address, Peer named) {
    Ipv6Path known = ipv6Paths.get(address);
    Ipv6Path path = new Ipv6Path(address, named, known == null ? new PathState() : known.state());
    ipv6Paths.put(address, path);
    return path;
  }
}
