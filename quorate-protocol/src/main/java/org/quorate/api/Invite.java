package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Generations;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.InviteData;

/**
 * Everything needed to join a network: its ID, its genesis parameters, some bootstrap addresses,
 * and either the network's secret (a <em>full</em> invite) or the credential of a member or a node.
 * Immutable. Error messages and {@link #toString} never contain the secret.
 */
public final class Invite {
  /** The longest text that {@link #parse} accepts, whitespace included. */
  public static final int MAX_TEXT_LENGTH = 32 * 1024;

  /** The most bootstrap addresses in one invite. */
  public static final int MAX_BOOTSTRAP_ADDRESSES = 64;

  /** Retention of 7 days, eligibility after 30 seconds, a split at 64 MiB, and partitions. */
  public static final Genesis DEFAULT_GENESIS =
      Genesis.newBuilder()
          .setRetentionMillis(TimeUnit.DAYS.toMillis(7))
          .setEligibilityMillis(TimeUnit.SECONDS.toMillis(30))
          .setSplitBytes(64L * 1024 * 1024)
          .setPartitioned(true)
          .build();

  private static final String PREFIX = "quorate:";
  private static final int FORMAT_VERSION = 2;
  private static final int SECRET_BYTES = 32;
  private static final int CHECKSUM_LENGTH = 8;
  private static final int MAX_ADDRESS_LENGTH = 260;
  private static final int MAX_EARLIER_GENERATION_COUNT = 4;
  private static final BaseEncoding BASE64 = BaseEncoding.base64Url().omitPadding();
  private static final CharMatcher IGNORED = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));
  private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange('!', '~');

  private final InviteData data;
  private final Principal principal;

  private Invite(InviteData data) {
    checkArgument(
        data.getFormatVersion() == FORMAT_VERSION,
        "invite has format version %s; this release reads versions 1 to %s",
        data.getFormatVersion(),
        FORMAT_VERSION);
    principal =
        data.hasCredential()
            ? Credentials.decodeClaims(data.getCredential().getClaims())
            : Principal.ADMINISTRATOR;
    if (principal.kind() == Principal.Kind.ADMINISTRATOR) {
      checkKeySize("secret", data.getSecret());
    } else {
      checkKeySize("private key", data.getPrivateKey());
      checkKeySize("authority key", data.getAuthorityKey());
    }
    if (data.hasCredential()) {
      checkKeySize("member secret", data.getMemberSecret());
      checkKeySize("any-node key", data.getAnyNodeKey());
    }
    checkGenesis(data.getGenesis());
    checkAddresses(data.getBootstrapAddressesList());
    this.data = data;
  }

  /**
   * Creates the invite of a new network, with a random secret.
   *
   * @param bootstrapAddresses HOST:PORT of some nodes, with IPv6 literals in brackets
   * @throws IllegalArgumentException if an address or a genesis parameter is invalid
   */
  public static Invite create(List<String> bootstrapAddresses, Genesis genesis) {
    byte[] secret = new byte[SECRET_BYTES];
    SecureRandom random = new SecureRandom();
    random.nextBytes(secret);
    return new Invite(
        InviteData.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setSecret(ByteString.copyFrom(secret))
            .setNetworkId(random.nextLong())
            .setGenesis(genesis)
            .addAllBootstrapAddresses(bootstrapAddresses)
            .build());
  }

  /**
   * Parses the result of {@link #encode}, ignoring whitespace, line breaks and byte order marks.
   *
   * @throws IllegalArgumentException if {@code text} is not a complete invite of a known version
   */
  public static Invite parse(String text) {
    return new Invite(decodeData(text));
  }

  /**
   * Returns the {@link #getNetworkId} of an invite of any format version, a later one included.
   *
   * @throws IllegalArgumentException if {@code text} is not a complete invite
   */
  public static String parseNetworkId(String text) {
    return formatNetworkId(decodeData(text));
  }

  private static String formatNetworkId(InviteData data) {
    return String.format("%016x", data.getNetworkId());
  }

  /**
   * Every format version keeps this envelope and the fields of the network ID, the generations and
   * the addresses, for HTTP clients.
   */
  private static InviteData decodeData(String text) {
    checkArgument(
        text.length() <= MAX_TEXT_LENGTH,
        "invite has %s characters; the limit is %s",
        text.length(),
        MAX_TEXT_LENGTH);
    String compact = IGNORED.removeFrom(text);
    checkArgument(!compact.isEmpty(), "invite is empty");
    checkArgument(compact.startsWith(PREFIX), "invite does not start with \"%s\"", PREFIX);
    int checksumIndex = Math.max(PREFIX.length(), compact.length() - CHECKSUM_LENGTH);
    String body = compact.substring(PREFIX.length(), checksumIndex);
    checkArgument(
        compact.substring(checksumIndex).equals(computeChecksum(body)),
        "invite is truncated or mistyped: the checksum of its %s characters does not match",
        compact.length());
    checkArgument(BASE64.canDecode(body), "invite is not valid base64url");
    try {
      return upgradeData(InviteData.parseFrom(BASE64.decode(body)));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("invite content is malformed", exception);
    }
  }

  /** Returns the invite with the content {@code data}. Applications use {@link #parse}. */
  public static Invite fromData(InviteData data) {
    return new Invite(data);
  }

  /** Returns the content with its secrets, the derived ones too. It may change with any release. */
  public InviteData getData() {
    if (data.hasCredential()) {
      return data;
    }
    byte[] secret = data.getSecret().toByteArray();
    return data.toBuilder()
        .setMemberSecret(ByteString.copyFrom(deriveKey(secret, "quorate member")))
        .setAnyNodeKey(ByteString.copyFrom(deriveKey(secret, "quorate any node")))
        .build();
  }

  /** Returns who holds this invite, and what it allows. */
  public Principal getPrincipal() {
    return principal;
  }

  /** Returns the text form, one line that contains the secret. */
  public String encode() {
    return encodeData(data);
  }

  private static String encodeData(InviteData data) {
    String body = BASE64.encode(data.toByteArray());
    return PREFIX + body + computeChecksum(body);
  }

  /** Returns an invite to the same network with other bootstrap addresses. */
  public Invite withBootstrapAddresses(List<String> bootstrapAddresses) {
    return new Invite(
        data.toBuilder()
            .clearBootstrapAddresses()
            .addAllBootstrapAddresses(bootstrapAddresses)
            .build());
  }

  /** Returns an invite to another generation of the same network, which remembers this one. */
  public Invite withGeneration(long generation) {
    return new Invite(changeGeneration(data, generation).build());
  }

  /** Returns this invite with the generation of {@code other}, and its earlier generations. */
  public Invite withGenerationOf(Invite other) {
    return new Invite(
        setGenerations(data, other.getGeneration(), other.data.getEarlierGenerationsList())
            .build());
  }

  /**
   * Applies {@link #withGeneration} and {@link #withBootstrapAddresses} to the text of an invite of
   * any format version, a later one included.
   *
   * @throws IllegalArgumentException if {@code text} is not a complete invite, or an address is
   *     invalid
   */
  public static String convertText(String text, long generation, List<String> bootstrapAddresses) {
    checkAddresses(bootstrapAddresses);
    return encodeData(
        changeGeneration(decodeData(text), generation)
            .clearBootstrapAddresses()
            .addAllBootstrapAddresses(bootstrapAddresses)
            .build());
  }

  private static InviteData.Builder changeGeneration(InviteData data, long generation) {
    Set<Long> earlierGenerations = new LinkedHashSet<>();
    earlierGenerations.add(data.getGeneration());
    earlierGenerations.addAll(data.getEarlierGenerationsList());
    earlierGenerations.remove(0L);
    earlierGenerations.remove(generation);
    return setGenerations(
        data, generation, Iterables.limit(earlierGenerations, MAX_EARLIER_GENERATION_COUNT));
  }

  private static InviteData.Builder setGenerations(
      InviteData data, long generation, Iterable<Long> earlierGenerations) {
    return data.toBuilder()
        .setGeneration(generation)
        .clearEarlierGenerations()
        .addAllEarlierGenerations(earlierGenerations);
  }

  /**
   * Returns the number that separates an adopted copy of a network from its original: peers of
   * different generations cannot exchange messages. A new network has generation 0.
   */
  public long getGeneration() {
    return data.getGeneration();
  }

  /** Returns the secret that keys all traffic of this generation. It does not reveal the invite. */
  public byte[] getSecret() {
    byte[] memberSecret = getData().getMemberSecret().toByteArray();
    return deriveKey(memberSecret, "quorate generation " + getGeneration());
  }

  /** Returns 16 hexadecimal digits that identify the network for life, and are safe to log. */
  public String getNetworkId() {
    return formatNetworkId(data);
  }

  /** Returns the parameters that were fixed when the network was created or restored. */
  public Genesis getGenesis() {
    return Generations.isPartitioned(getGeneration())
        ? data.getGenesis().toBuilder().setPartitioned(true).build()
        : data.getGenesis();
  }

  /** Returns the bootstrap addresses as HOST:PORT. */
  public List<String> getBootstrapAddresses() {
    return data.getBootstrapAddressesList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Invite invite && data.equals(invite.data);
  }

  @Override
  public int hashCode() {
    return getNetworkId().hashCode();
  }

  @Override
  public String toString() {
    return "Invite[network=" + getNetworkId() + ", bootstrap=" + getBootstrapAddresses() + "]";
  }

  private static InviteData upgradeData(InviteData data) {
    return data.getFormatVersion() == 1 && data.getSecret().size() == SECRET_BYTES
        ? data.toBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setNetworkId(deriveVersion1NetworkId(data))
            .build()
        : data;
  }

  private static long deriveVersion1NetworkId(InviteData data) {
    return Longs.fromByteArray(deriveKey(data.getSecret().toByteArray(), "quorate network id"));
  }

  private static byte[] deriveKey(byte[] parentKey, String label) {
    return Hashing.hmacSha256(parentKey).hashString(label, StandardCharsets.UTF_8).asBytes();
  }

  private static String computeChecksum(String body) {
    return Hashing.crc32().hashString(body, StandardCharsets.UTF_8).toString();
  }

  private static void checkKeySize(String name, ByteString key) {
    checkArgument(
        key.size() == SECRET_BYTES,
        "invite %s has %s bytes; expected %s",
        name,
        key.size(),
        SECRET_BYTES);
  }

  private static void checkGenesis(Genesis genesis) {
    checkArgument(
        genesis.getRetentionMillis() > 0,
        "retentionMillis must be positive, got %s",
        genesis.getRetentionMillis());
    checkArgument(
        genesis.getEligibilityMillis() >= 0,
        "eligibilityMillis must not be negative, got %s",
        genesis.getEligibilityMillis());
    checkArgument(
        genesis.getSplitBytes() > 0,
        "splitBytes must be positive, got %s",
        genesis.getSplitBytes());
  }

  private static void checkAddresses(List<String> addresses) {
    checkArgument(
        addresses.size() <= MAX_BOOTSTRAP_ADDRESSES,
        "invite has %s bootstrap addresses; the limit is %s",
        addresses.size(),
        MAX_BOOTSTRAP_ADDRESSES);
    addresses.forEach(Invite::checkAddress);
  }

  private static void checkAddress(String address) {
    checkArgument(
        address.length() <= MAX_ADDRESS_LENGTH,
        "bootstrap address has %s characters; the limit is %s",
        address.length(),
        MAX_ADDRESS_LENGTH);
    checkArgument(
        PRINTABLE_ASCII.matchesAllOf(address),
        "bootstrap address has a character outside printable ASCII at index %s",
        PRINTABLE_ASCII.negate().indexIn(address));
    HostAndPort parsed = HostAndPort.fromString(address);
    checkArgument(
        !parsed.getHost().isEmpty() && parsed.getPortOrDefault(0) > 0,
        "bootstrap address must be HOST:PORT with a port from 1 to 65535, got \"%s\"",
        address);
  }
}
