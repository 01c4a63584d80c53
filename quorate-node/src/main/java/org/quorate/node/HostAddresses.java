package org.quorate.node;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.quorate.node.dht.AddressPolicy;
import org.quorate.protocol.Peer;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.LocalAddresses;

/** Reads the {@link AddressPolicy} of a node from its configuration, DNS and its interfaces. */
final class HostAddresses {
  private final NodeConfig config;
  private final Peer boundPeer;
  private final BootstrapAddresses advertised;

  HostAddresses(NodeConfig config, Peer boundPeer) {
    this.config = config;
    this.boundPeer = boundPeer;
    advertised = new BootstrapAddresses(config.formatAdvertiseAddresses(getPort()));
  }

  /** Returns the IP addresses at which the socket receives. */
  List<InetAddress> listLocalAddresses() {
    InetAddress listenAddress = config.listenAddress.getAddress();
    if (!listenAddress.isAnyLocalAddress()) {
      return ImmutableList.of(listenAddress);
    }
    List<InetAddress> addresses = LocalAddresses.listAddresses();
    return addresses.isEmpty() ? ImmutableList.of(InetAddress.getLoopbackAddress()) : addresses;
  }

  /** Until an advertised name resolves, the node learns its address as if it had none. */
  AddressPolicy createPolicy(List<InetAddress> localAddresses) {
    List<InetSocketAddress> addresses = Lists.transform(advertised.getPeers(), Peer::address);
    boolean learnsAddress = addresses.isEmpty();
    if (learnsAddress) {
      addresses = Lists.transform(localAddresses, ip -> new InetSocketAddress(ip, getPort()));
    }
    InetSocketAddress ipv4 =
        Iterables.find(addresses, address -> address.getAddress() instanceof Inet4Address, null);
    InetSocketAddress ipv6 =
        Iterables.find(addresses, address -> address.getAddress() instanceof Inet6Address, null);
    InetAddress listenAddress = config.listenAddress.getAddress();
    Peer configured;
    if (ipv4 == null || ipv6 == null) {
      configured = new Peer(boundPeer.publicKey(), addresses.get(0));
    } else if (listenAddress.isAnyLocalAddress()) {
      configured = new Peer(boundPeer.publicKey(), ipv4, ipv6);
    } else {
      configured =
          new Peer(boundPeer.publicKey(), listenAddress instanceof Inet4Address ? ipv4 : ipv6);
    }
    return new AddressPolicy(configured, learnsAddress, config.mappedPortSource.getAsInt());
  }

  List<String> getWarnings() {
    return Lists.transform(
        advertised.getUnresolvedAddresses(),
        address -> "The host of advertise address " + address + " does not resolve.");
  }

  private int getPort() {
    return boundPeer.address().getPort();
  }
}
