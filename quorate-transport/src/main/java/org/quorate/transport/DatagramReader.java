package org.quorate.transport;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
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
  private final TransportContext context;
  private final KeyRing keyRing;
  private final DatagramCipher cipher;
  private final ConnectionTable connections;
  private final WireVersions versions;
  private final TokenBucket keyAgreementLimit;

  /** Indexed by session ID alone, so that a replay from another address is recognized too. */
  private final Map<Long, ReplayWindow> longHeaderWindows;

  /**
   * The content of an authentic datagram, the connection with its source address, and the pairing
   * that opened it.
   */
  record Accepted(Connection connection, Pairing pairing, Header header, List<Frame> frames) {}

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
    longHeaderWindows = new BoundedMap<>(context.options().maxCachedKeys());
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
    Pairing cached = addressed == null ? findPairing(header, known) : addressed.pairing;
    if (!isWithinRateLimits(header, known, /* needsAgreement= */ cached == null, nowMillis)) {
      return dropDatagram(TransportCounters.DROPPED_OVERLOAD);
    }
    Pairing pairing =
        cached != null
            ? cached
            : keyRing.derivePairing(
                header.senderKey(), header.instanceId(), header.hasFlag(Header.ANY_NODE));
    ByteBuffer payload =
        pairing == null
            ? null
            : cipher.openPayload(pairing.receiveKey, datagram, Header.getLength(header.flags()));
    if (pairing == null || payload == null) {
      return dropDatagram(TransportCounters.DROPPED_UNAUTHENTIC);
    }
    if (window == null) {
      window = new ReplayWindow();
      windows.put(header.sessionId(), window);
    }
    window.addSequence(header.sequence());
    if (cached == null) {
      keyRing.storePairing(pairing, null);
    }
    return acceptPayload(
        selectConnection(sender, known, pairing, nowMillis), pairing, header, payload);
  }

  /** Returns the known pairing that opens a datagram with the long {@code header}, or null. */
  private @Nullable Pairing findPairing(Header header, @Nullable Connection known) {
    boolean isAnyNode = header.hasFlag(Header.ANY_NODE);
    Pairing pairing =
        known == null || isAnyNode
            ? keyRing.findPairing(header.senderKey(), isAnyNode)
            : known.pairing;
    return pairing != null && pairing.remoteInstanceId == header.instanceId() ? pairing : null;
  }

  /**
   * Returns the connection on which to answer {@code sender}. One that was opened to a member's key
   * without its instance ID has wrong keys, and is replaced.
   */
  private @Nullable Connection selectConnection(
      Peer sender, @Nullable Connection known, Pairing opener, long nowMillis) {
    if (known != null) {
      if (opener.isAnyNode || known.pairing.remoteInstanceId == opener.remoteInstanceId) {
        return known;
      }
      connections.removeConnection(known);
    }
    Pairing pairing =
        opener.isAnyNode ? keyRing.getPairing(opener.remoteKey, opener.remoteInstanceId) : opener;
    return pairing == null
        ? null
        : connections.createConnection(sender, pairing, /* outbound= */ false, nowMillis);
  }

  private @Nullable Accepted acceptPayload(
      @Nullable Connection connection, Pairing pairing, Header header, ByteBuffer payload) {
    if (connection == null) {
      return dropDatagram(TransportCounters.DROPPED_UNAUTHENTIC);
    }
    connection.inboundLimit.consumeTokens(1);
    List<Frame> frames = Frame.parseAll(payload);
    return frames == null
        ? dropDatagram(TransportCounters.DROPPED_MALFORMED)
        : new Accepted(connection, pairing, header, frames);
  }

  private boolean hasMembershipTag(Header header, byte[] datagram) {
    ByteString receiverKey =
        header.hasFlag(Header.ANY_NODE) ? Peer.UNKNOWN_KEY : keyRing.getLocalKey();
    return header.hasFlag(Header.LONG)
        && header.token()
            == keyRing.computeMembershipTag(datagram, Header.TAGGED_BYTES, receiverKey);
  }

  private boolean isWithinRateLimits(
      Header header, @Nullable Connection known, boolean needsAgreement, long nowMillis) {
    if (known != null && known.inboundLimit.getDelayMillis(nowMillis) > 0) {
      return false;
    }
    if (!needsAgreement) {
      return true;
    }
    if (keyAgreementLimit.getDelayMillis(nowMillis) > 0) {
      return false;
    }
    // A reply under the local key needs a second agreement.
    keyAgreementLimit.consumeTokens(header.hasFlag(Header.ANY_NODE) ? 2 : 1);
    return true;
  }

  private @Nullable Accepted dropDatagram(String counterName) {
    context.counters().increment(counterName);
    return null;
  }
}
