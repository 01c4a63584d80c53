package org.quorate.client;

import com.google.common.net.InetAddresses;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * The IPv6 prefix under which a NAT64 translator reaches IPv4 hosts (RFC 6052).
 *
 * @param sampleAddress any address under the prefix
 * @param byteCount the length of the prefix
 */
record Nat64Prefix(Inet6Address sampleAddress, int byteCount) {
  /** This name has only IPv4 addresses, so any IPv6 address of it is synthesized (RFC 7050). */
  static final String DISCOVERY_HOST = "ipv4only.arpa";

  private static final InetAddress DISCOVERY_ADDRESS = InetAddresses.forString("192.0.0.170");
  private static final int[] BYTE_COUNTS = {12, 8, 7, 6, 5, 4};

  /** This byte of an address is always zero, and the embedded address skips it. */
  private static final int RESERVED_INDEX = 8;

  /** Returns the prefix in the {@code addresses} of {@link #DISCOVERY_HOST}, or null. */
  static @Nullable Nat64Prefix findPrefix(InetAddress... addresses) {
    for (InetAddress address : addresses) {
      if (address instanceof Inet6Address sample
          && !sample.isMulticastAddress()
          && !sample.isLinkLocalAddress()) {
        for (int byteCount : BYTE_COUNTS) {
          Nat64Prefix prefix = new Nat64Prefix(sample, byteCount);
          if (prefix.translateAddress(DISCOVERY_ADDRESS).equals(sample)) {
            return prefix;
          }
        }
      }
    }
    return null;
  }

  /** Returns the IPv6 address that reaches {@code ipv4Address}. */
  InetAddress translateAddress(InetAddress ipv4Address) {
    byte[] bytes = sampleAddress.getAddress();
    int index = byteCount;
    for (byte part : ipv4Address.getAddress()) {
      index += index == RESERVED_INDEX ? 1 : 0;
      bytes[index++] = part;
    }
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException exception) {
      throw new AssertionError("an IPv6 address has " + bytes.length + " bytes", exception);
    }
  }
}
