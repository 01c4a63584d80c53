package org.quorate.transport;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a member that uses another wire version which one this peer uses, and reports the latest
 * such mismatch. The layout of the notice is the same in every version.
 */
final class WireVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(WireVersions.class);

  /** A zero byte and the version, which a membership tag follows. */
  private static final int TAGGED_BYTES = 2;

  private static final int NOTICE_BYTES = TAGGED_BYTES + Integer.BYTES;
  private static final long MEMORY_MILLIS = 60_000;

  private record Mismatch(String description, long expiryMillis) {}

  private final TransportContext context;
  private final KeyRing keyRing;
  private final DatagramSink sink;
  private volatile @Nullable Mismatch mismatch;
  private volatile Consumer<VersionMismatch> listener = found -> {};

  WireVersions(TransportContext context, KeyRing keyRing, DatagramSink sink) {
    this.context = context;
    this.keyRing = keyRing;
    this.sink = sink;
  }

  void setListener(Consumer<VersionMismatch> listener) {
    this.listener = listener;
  }

  /** Answers a long header of another version, whose membership tag is valid. */
  void rejectHeader(InetSocketAddress source, Header header) {
    recordMismatch(source, header.version());
    ByteBuffer notice =
        ByteBuffer.allocate(NOTICE_BYTES).putShort((short) context.options().wireVersion());
    notice.putInt(keyRing.computeMembershipTag(notice.array(), TAGGED_BYTES, header.senderKey()));
    sink.sendDatagram(
        new Peer(header.senderKey(), source), notice.array(), NOTICE_BYTES, /* freshPort= */ false);
  }

  /** Returns whether {@code datagram} is a member's notice for this peer. */
  boolean handleNotice(InetSocketAddress source, byte[] datagram) {
    boolean isNotice =
        datagram.length == NOTICE_BYTES
            && datagram[0] == 0
            && ByteBuffer.wrap(datagram).getInt(TAGGED_BYTES)
                == keyRing.computeMembershipTag(datagram, TAGGED_BYTES, keyRing.getLocalKey());
    if (isNotice) {
      recordMismatch(source, datagram[1]);
    }
    return isNotice;
  }

  /** Returns a sentence about a mismatch within the last minute, or null. Thread-safe. */
  @Nullable String findMismatch() {
    Mismatch latest = mismatch;
    return latest == null || context.getNowMillis() >= latest.expiryMillis()
        ? null
        : latest.description();
  }

  private void recordMismatch(InetSocketAddress source, int remoteVersion) {
    VersionMismatch found =
        new VersionMismatch(source, context.options().wireVersion(), remoteVersion);
    String description = found.formatDescription();
    if (findMismatch() == null) {
      LOGGER.warn("{}", description);
    }
    mismatch = new Mismatch(description, context.getNowMillis() + MEMORY_MILLIS);
    listener.accept(found);
  }
}
