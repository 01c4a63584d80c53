package org.quorate.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.quorate.protocol.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The IP addresses of this machine. */
public final class LocalAddresses {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalAddresses.class);

  private LocalAddresses() {}

  /** Returns the addresses that other networks could reach, public ones first. */
  public static List<InetAddress> listAddresses() {
    List<InetAddress> addresses = new ArrayList<>();
    try {
      for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        for (InetAddress address : Collections.list(device.getInetAddresses())) {
          if (!address.isLoopbackAddress() && !address.isLinkLocalAddress() && device.isUp()) {
            // The copy has no IPv6 scope, which means nothing on another machine.
            addresses.add(InetAddress.getByAddress(address.getAddress()));
          }
        }
      }
    } catch (IOException exception) {
      LOGGER.debug("Cannot list the network interfaces: {}", exception.toString());
    }
    // The platform lists an interface's newest address first, which may be a temporary one.
    Collections.reverse(addresses);
    addresses.sort(Comparator.comparing(Peer::isPrivateAddress));
    return addresses;
  }
}
