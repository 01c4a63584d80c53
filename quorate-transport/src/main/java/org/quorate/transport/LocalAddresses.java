package org.quorate.transport;

import java.net.InetAddress;
import java.util.Collections;
import org.slf4j.LoggerFactory;
import org.slf4j.Logger;
import java.util.List;
import java.util.ArrayList;
import java.io.IOException;
import java.util.Comparator;
import java.net.NetworkInterface;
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
    addresses.sort(Comparator.comparing(LocalAddresses::isPrivate));
    return addresses;
  }

  /** Returns whether {@code address} has a meaning only within one machine, site or carrier. */
  public static boolean isPrivate(InetAddress address) {
    byte[] bytes = address.getAddress();
    boolean isCarrierOrUniqueLocal =
        bytes.length == 4 ? bytes[0] == 100 && (bytes[1] & 0xc0) == 64 : (bytes[0] & 0xfe) == 0xfc;
    return isCarrierOrUniqueLocal
        || address.isSiteLocalAddress()
        || address.isLinkLocalAddress()
        || address.isLoopbackAddress();
  }
}
