package org.quorate.transport;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The IP addresses of this machine. */
public final class LocalAddresses {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalAddresses.class);

  /**
   * Linux's {@code IFA_F_DEPRECATED}, which an address keeps after its prefix has been replaced.
   */
  private static final long DEPRECATED_FLAG = 0x20;

  private LocalAddresses() {}

  /** Returns the addresses that other networks could reach, the preferred ones first. */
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
    return sortAddresses(addresses, readIpv6Table());
  }

  /**
   * Returns {@code addresses} with public ones before private ones, and in each of those groups the
   * ones that {@code ipv6Table} marks as deprecated last.
   */
  static List<InetAddress> sortAddresses(List<InetAddress> addresses, List<String> ipv6Table) {
    Set<String> deprecated = new HashSet<>();
    for (String line : ipv6Table) {
      // The columns are the address, device index, prefix length, scope, flags and device name.
      List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      Long flags = columns.size() > 4 ? Longs.tryParse(columns.get(4), 16) : null;
      if (flags != null && (flags & DEPRECATED_FLAG) != 0) {
        deprecated.add(columns.get(0));
      }
    }
    List<InetAddress> sorted = new ArrayList<>(addresses);
    sorted.sort(
        Comparator.comparing(Peer::isPrivateAddress)
            .thenComparing(
                address ->
                    deprecated.contains(
                        BaseEncoding.base16().lowerCase().encode(address.getAddress()))));
    return sorted;
  }

  /** Java reports no address flags. The table is empty on other systems than Linux. */
  private static List<String> readIpv6Table() {
    try {
      return Files.readAllLines(Paths.get("/proc/net/if_inet6"), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      LOGGER.debug("Cannot read the flags of the IPv6 addresses: {}", exception.toString());
      return ImmutableList.of();
    }
  }
}
