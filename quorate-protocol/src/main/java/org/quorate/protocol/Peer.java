package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.api.NodeAddress;
import org.quorate.api.Principal;

/**
 * A public key and a UDP address. Encoded as 32 key bytes, a 4 or 16 byte IP and a 2 byte port.
 *
 * @param ipv6Address a second address for clients without IPv4, or null. It is encoded after an
 *     IPv4 {@code address}, and {@link #equals} ignores it.
 * @param principal what the transport authenticated, for the sender of a received message, and
 *     otherwise {@link Principal#ANONYMOUS}. It is not encoded, and {@link #equals} ignores it.
 */
public record Peer(
    ByteString publicKey,
    InetSocketAddress address,
    @Nullable InetSocketAddress ipv6Address,
    Principal principal) {
  /** The length of a public key. */
  public static final int KEY_BYTES = 32;

  /** Addresses whichever node listens at an address, such as one from an invite. */
  public static final ByteString UNKNOWN_KEY = ByteString.copyFrom(new byte[KEY_BYTES]);

  private static final int ID_BYTES = 16;
  private static final int IPV4_ADDRESS_BYTES = 6;
  private static final int IPV6_ADDRESS_BYTES = 18;
  private static final int DUAL_STACK_BYTES = KEY_BYTES + IPV4_ADDRESS_BYTES + IPV6_ADDRESS_BYTES;

  /** Creates a peer with one address. */
  public Peer(ByteString publicKey, InetSocketAddress address) {
    this(publicKey, address, null);
  }

  /** Creates a peer that is not authenticated. */
  public Peer(
      ByteString publicKey, InetSocketAddress address, @Nullable InetSocketAddress ipv6Address) {
    this(publicKey, address, ipv6Address, Principal.ANONYMOUS);
  }

  /** Returns this peer, authenticated as {@code authenticated}. */
  public Peer withPrincipal(Principal authenticated) {
    return new Peer(publicKey, address, ipv6Address, authenticated);
  }

  /**
   * Decodes a peer.
   *
   * @throws IllegalArgumentException if {@code encoded} has an invalid length
   */
  public static Peer decode(ByteString encoded) {
    checkEncoding(encoded);
    byte[] bytes = encoded.toByteArray();
    boolean isDualStack = bytes.length == DUAL_STACK_BYTES;
    int addressEnd = isDualStack ? KEY_BYTES + IPV4_ADDRESS_BYTES : bytes.length;
    return new Peer(
        ByteString.copyFrom(bytes, 0, KEY_BYTES),
        decodeAddress(bytes, KEY_BYTES, addressEnd),
        isDualStack ? decodeAddress(bytes, addressEnd, bytes.length) : null);
  }

  /**
   * Checks that {@link #decode} accepts {@code encoded}.
   *
   * @throws IllegalArgumentException if {@code encoded} has an invalid length
   */
  public static void checkEncoding(ByteString encoded) {
    int size = encoded.size();
    checkArgument(
        size == KEY_BYTES + IPV4_ADDRESS_BYTES
            || size == KEY_BYTES + IPV6_ADDRESS_BYTES
            || size == DUAL_STACK_BYTES,
        "invalid encoded peer length %s",
        size);
  }

  /** Returns the wire form. */
  public ByteString encode() {
    return ByteString.copyFrom(
        Bytes.concat(publicKey.toByteArray(), encodeAddress(address), encodeAddress(ipv6Address)));
  }

  /** Returns {@link #address}, and {@link #ipv6Address} if there is one. */
  public List<InetSocketAddress> getAddresses() {
    return ipv6Address == null ? ImmutableList.of(address) : ImmutableList.of(address, ipv6Address);
  }

  /** Like {@link #equals}, but compares {@link #ipv6Address} too. */
  public boolean isIdenticalTo(Peer other) {
    return equals(other) && Objects.equals(ipv6Address, other.ipv6Address);
  }

  /** Returns the peer ID, a hash of the public key, in hexadecimal. */
  public String getId() {
    return BaseEncoding.base16().lowerCase().encode(hashPublicKey(), 0, ID_BYTES);
  }

  /** Returns the peer ID's position in the key space. Computes a hash on each call. */
  public long computePosition() {
    return Longs.fromByteArray(hashPublicKey()) >>> (Long.SIZE - Shards.POSITION_BITS);
  }

  /** Returns the address as HOST:PORT. */
  public String formatAddress() {
    return formatAddress(address);
  }

  /** Returns the IP address and the port of {@code address} as HOST:PORT. */
  public static String formatAddress(InetSocketAddress address) {
    return HostAndPort.fromParts(
            InetAddresses.toAddrString(address.getAddress()), address.getPort())
        .toString();
  }

  private static byte[] encodeAddress(@Nullable InetSocketAddress address) {
    return address == null
        ? new byte[0]
        : Bytes.concat(
            address.getAddress().getAddress(),
            new byte[] {(byte) (address.getPort() >> 8), (byte) address.getPort()});
  }

  private static InetSocketAddress decodeAddress(byte[] bytes, int start, int end) {
    int port = (bytes[end - 2] & 0xff) << 8 | (bytes[end - 1] & 0xff);
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(Arrays.copyOfRange(bytes, start, end - 2)), port);
    } catch (UnknownHostException exception) {
      throw new IllegalArgumentException("invalid IP address in encoded peer", exception);
    }
  }

  private byte[] hashPublicKey() {
    return Hashing.sha256().hashBytes(publicKey.toByteArray()).asBytes();
  }

  // The generated equals and hashCode use method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Peer peer
        && address.equals(peer.address)
        && publicKey.equals(peer.publicKey);
  }

  @Override
  public int hashCode() {
    return 31 * publicKey.hashCode() + address.hashCode();
  }

  @Override
  public String toString() {
    return toNodeAddress().toString();
  }

  /** Returns the form of the public API. */
  public NodeAddress toNodeAddress() {
    return new NodeAddress(getId(), formatAddress());
  }

  /** Returns whether {@code address} has a meaning only within one machine, site or carrier. */
  public static boolean isPrivateAddress(InetAddress address) {
    byte[] bytes = address.getAddress();
    boolean isCarrierOrUniqueLocal =
        bytes.length == 4 ? bytes[0] == 100 && (bytes[1] & 0xc0) == 64 : (bytes[0] & 0xfe) == 0xfc;
    return isCarrierOrUniqueLocal
        || address.isSiteLocalAddress()
        || address.isLinkLocalAddress()
        || address.isLoopbackAddress();
  }
}
