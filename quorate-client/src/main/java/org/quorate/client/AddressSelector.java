package org.quorate.client;

import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/**
 * Chooses between the two addresses of a dual-stack node. Nodes verify only their IPv4 addresses,
 * so a client uses those once any IPv4 datagram has arrived. Until then it tries both.
 */
final class AddressSelector extends ForwardingNetwork {
  private static final int MAX_PEER_COUNT = 4_096;

  private record DualStackPeer(Peer named, boolean hasAnswered) {}

  /** Keyed by a node's key and IPv6 address. */
  private final Map<Peer, DualStackPeer> peers = new BoundedMap<>(MAX_PEER_COUNT);

  private boolean hasIpv4;

  AddressSelector(Network network) {
    super(network);
  }

  /** Returns {@code sender} as routes name it. */
  Peer recordSender(Peer sender) {
    hasIpv4 |= sender.address().getAddress() instanceof Inet4Address;
    DualStackPeer peer =
        peers.computeIfPresent(sender, (unused, known) -> new DualStackPeer(known.named(), true));
    return peer == null ? sender : peer.named().withPrincipal(sender.principal());
  }

  /** Forgets which addresses work, after the device may have changed networks. */
  void resetState() {
    hasIpv4 = false;
    peers.clear();
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    InetSocketAddress ipv6Address = peer.ipv6Address();
    if (ipv6Address != null && !hasIpv4) {
      Peer overIpv6 = new Peer(peer.publicKey(), ipv6Address);
      super.send(overIpv6, message, expectedReplyBytes);
      if (peers
          .compute(
              overIpv6,
              (unused, known) -> new DualStackPeer(peer, known != null && known.hasAnswered()))
          .hasAnswered()) {
        return;
      }
    }
    super.send(peer, message, expectedReplyBytes);
  }
}
