package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.Locale;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.OwnerPlacement;
import org.quorate.protocol.wire.Placement;

/**
 * Identifies the machines that may fail together, such as those of one data center. A node's
 * <em>zone</em> is the name that an operator has given it, or else its IPv4 /16 or IPv6 /32.
 */
public final class Zones {
  /** The longest name of a zone. */
  public static final int MAX_NAME_LENGTH = 64;

  /** Has no slash, so that no name equals the zone of an address. */
  private static final CharMatcher NAME_CHARACTERS =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.anyOf("._-"));

  private Zones() {}

  /**
   * Returns {@code name}.
   *
   * @throws IllegalArgumentException unless it has 1 to 64 ASCII letters, digits, '.', '_' or '-'
   */
  public static String checkName(String name) {
    checkArgument(
        !name.isEmpty() && name.length() <= MAX_NAME_LENGTH,
        "zone must have 1 to %s characters, got %s",
        MAX_NAME_LENGTH,
        name.length());
    int invalidIndex = NAME_CHARACTERS.negate().indexIn(name);
    checkArgument(
        invalidIndex < 0,
        "zone may have only ASCII letters, digits, '.', '_' and '-', but has another character at index %s",
        invalidIndex);
    return name;
  }

  /** Returns what a node announces whose zone has {@code name}, which is empty if it has none. */
  public static Placement createPlacement(String name, boolean isVolunteer) {
    return Placement.newBuilder()
        .setZoneHash(name.isEmpty() ? 0 : Hashing.sha256().hashString(name, UTF_8).asInt() | 1)
        .setVolunteer(isVolunteer)
        .build();
  }

  /** Returns the placement of the owner that has {@code position}. */
  public static Placement getPlacement(Configuration configuration, long position) {
    for (OwnerPlacement owner : configuration.getPlacementsList()) {
      if (owner.getPosition() == position) {
        return owner.getPlacement();
      }
    }
    return Placement.getDefaultInstance();
  }

  /** Returns whether an operator has named the zone of the node with {@code placement}. */
  public static boolean isNamed(Placement placement) {
    return placement.getZoneHash() != 0;
  }

  /** Returns a number that is equal for the nodes of one zone. */
  public static long getZoneId(Placement placement, Peer node) {
    if (isNamed(placement)) {
      return placement.getZoneHash();
    }
    InetAddress address = node.address().getAddress();
    long prefix = Ints.fromByteArray(address.getAddress()) & 0xffff_ffffL;
    return address instanceof Inet4Address ? 1L << 32 | prefix >>> 16 : 2L << 32 | prefix;
  }

  /** Returns the zone of a node without a named one, such as {@code 10.1.0.0/16}. */
  public static String formatAddressZone(Peer node) {
    InetAddress address = node.address().getAddress();
    int prefix = Ints.fromByteArray(address.getAddress());
    return address instanceof Inet4Address
        ? String.format(Locale.ROOT, "%d.%d.0.0/16", prefix >>> 24, prefix >>> 16 & 0xff)
        : String.format(Locale.ROOT, "%x:%x::/32", prefix >>> 16, prefix & 0xffff);
  }
}
