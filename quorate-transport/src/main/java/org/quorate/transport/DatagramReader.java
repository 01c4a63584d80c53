package org.quorate.transport;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;

/**
 * Authenticates inbound datagrams. The checks run in order of cost, and no connection or replay
 * window changes before the Poly1305 tag is verified.
 */
final class DatagramReader {
  private static final int MAX_LONG_HEADER_SESSIONS = 16_384;

  private final TransportContext context;
  private final KeyRing keyRing;
  private final DatagramCipher cipher;
  private final ConnectionTable connections;
  private final WireVersions versions;
  private final TokenBucket keyAgreementLimit;

  /** Indexed by session ID alone, so that a replay from another address is recognized too. */
  private final Map<Long, ReplayWindow> longHeaderWindows =
      new BoundedMap<>(MAX_LONG_HEADER_SESSIONS);

  /** The content of an authentic datagram, and the connection with its source address. */
  record Accepted(Connection connection, Header header, List<Frame> frames) {}

  DatagramReader(
      TransportContext context,
      KeyRing keyRing,
      DatagramCipher cipher,
      ConnectionTable connections,
      WireVersions versions) {
    this.versions = versions;
    this.context = context;
    this.keyRing = keyRing;
    this.cipher = cipher;
    this.connections = connections;
    long rate = context.options().keyAgreementsPerSecond();
    keyAgreementLimit = new TokenBucket(rate, rate, context.getNowMillis());
  }

  /** Returns null, and counts the reason, if the datagram is dropped. */
  @Nullable Accepted readDatagram(InetSocketAddress source, byte[] datagram, long nowMillis) {
    Header header = Header.parse(datagram);
    if (header == null) {
      return dropDatagram(
          versions.handleNotice(source, datagram)
              ? TransportCounters.DROPPED_VERSION
              : TransportCounters.DROPPED_MALFORMED);
    }
    if (header.version() == context.options().wireVersion()) {
      return authenticateDatagram(source, header, datagram, nowMillis);
    }
    if (!hasMembershipTag(header, datagram)) {
      return dropDatagram(TransportCounters.DROPPED_MALFORMED);
    }
    versions.rejectHeader(source, header);
    return dropDatagram(TransportCounters.DROPPED_VERSION);
  }

  private @Nullable Accepted authenticateDatagram(
      InetSocketAddress source, Header header, byte[] datagram, long nowMillis) {
    Connection addressed =
        header.hasFlag(Header.LONG) ? null : connections.findByLocalId(header.token());
    if (addressed == null && !hasMembershipTag(header, datagram)) {
      return dropDatagram(TransportCounters.DROPPED_FOREIGN);
    }
    Map<Long, ReplayWindow> windows =
        addressed == null ? longHeaderWindows : addressed.getShortHeaderWindows();
    ReplayWindow window = windows.get(header.sessionId());
    if (window != null && window.containsSequence(header.sequence())) {
      return dropDatagram(TransportCounters.DROPPED_REPLAYED);
    }
    Peer sender =
        new Peer(addressed == null ? header.senderKey() : addressed.remote.publicKey(), source);
    if (sender.publicKey().equals(Peer.UNKNOWN_KEY)) {
      return dropDatagram(TransportCounters.DROPPED_MALFORMED);
    }
    Connection known = connections.findByPeer(sender, nowMillis);
    if (!isWithinRateLimits(header, known, nowMillis)) {
      return dropDatagram(TransportCounters.DROPPED_OVERLOAD);
    }
    byte[] payload = openPayload(header, datagram, addressed == null ? known : addressed);
    if (payload == null) {
      return dropDatagram(TransportCounters.DROPPED_UNAUTHENTIC);
    }
    if (window == null) {
      window = new ReplayWindow();
      windows.put(header.sessionId(), window);
    }
    window.addSequence(header.sequence());
    return acceptPayload(
        known != null ? known : connections.findOrCreate(sender, /* outbound= */ false, nowMillis),
        header,
        payload);
  }

  private @Nullable Accepted acceptPayload(
      @Nullable Connection connection, Header header, byte[] payload) {
    if (connection == null) {
      return dropDatagram(TransportCounters.DROPPED_UNAUTHENTIC);
    }
    connection.inboundLimit.consumeTokens(1);
    List<Frame> frames = Frame.parseAll(payload);
    return frames == null
        ? dropDatagram(TransportCounters.DROPPED_MALFORMED)
        : new Accepted(connection, header, frames);
  }

  private boolean hasMembershipTag(Header header, byte[] datagram) {
    ByteString receiverKey =
        header.hasFlag(Header.ANY_MEMBER) ? Peer.UNKNOWN_KEY : keyRing.getLocalKey();
    return header.hasFlag(Header.LONG)
        && header.token()
            == keyRing.computeMembershipTag(datagram, Header.TAGGED_BYTES, receiverKey);
  }

  private boolean isWithinRateLimits(Header header, @Nullable Connection known, long nowMillis) {
    if (known != null && known.inboundLimit.getDelayMillis(nowMillis) > 0) {
      return false;
    }
    boolean asAnyMember = header.hasFlag(Header.ANY_MEMBER);
    if (!header.hasFlag(Header.LONG)
        || (known != null && !asAnyMember)
        || keyRing.hasPairKey(header.senderKey(), asAnyMember)) {
      return true;
    }
    if (keyAgreementLimit.getDelayMillis(nowMillis) > 0) {
      return false;
    }
    // A reply under the local key needs a second agreement.
    keyAgreementLimit.consumeTokens(asAnyMember ? 2 : 1);
    return true;
  }

  private byte @Nullable [] openPayload(
      Header header, byte[] datagram, @Nullable Connection connection) {
    boolean asAnyMember = header.hasFlag(Header.ANY_MEMBER);
    byte[] pairKey =
        connection != null && !asAnyMember
            ? connection.pairKey
            : keyRing.getPairKey(header.senderKey(), asAnyMember);
    return pairKey == null
        ? null
        : cipher.openPayload(pairKey, datagram, Header.getLength(header.flags()));
  }

  private @Nullable Accepted dropDatagram(String counterName) {
    context.counters().increment(counterName);
    return null;
  }
}
