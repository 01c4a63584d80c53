package org.quorate.transport;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Counters;

/** Collects frames into a payload, then seals it and passes the datagram to the sink. */
final class DatagramWriter {
  private final KeyRing keyRing;
  private final DatagramCipher cipher;
  private final DatagramSink sink;
  private final Counters counters;
  private final int wireVersion;
  private final ByteBuffer payload = ByteBuffer.allocate(DatagramTransport.MAX_DATAGRAM_BYTES);
  private final byte[] datagram = new byte[DatagramTransport.MAX_DATAGRAM_BYTES];

  DatagramWriter(
      KeyRing keyRing, DatagramCipher cipher, DatagramSink sink, TransportContext context) {
    this.keyRing = keyRing;
    this.cipher = cipher;
    this.sink = sink;
    counters = context.counters();
    wireVersion = context.options().wireVersion();
  }

  static int getOverheadBytes(int flags) {
    return Header.getLength(flags) + DatagramCipher.TAG_BYTES;
  }

  int getPayloadBytes() {
    return payload.position();
  }

  void addFrame(Frame frame) {
    frame.writeTo(payload);
  }

  /** Extends the payload with zeros to at least {@code payloadBytes}. */
  void addPadding(int payloadBytes) {
    if (payloadBytes > payload.position()) {
      Arrays.fill(payload.array(), payload.position(), payloadBytes, (byte) 0);
      ((Buffer) payload).position(payloadBytes);
    }
  }

  /** Sends the payload and starts an empty one. Returns the length of the datagram. */
  int sendDatagram(Connection connection, int connectionFlags) {
    return sendDatagram(connection, connectionFlags, SheddingRanks.EXEMPT);
  }

  /** Does so with the shedding rank {@code rank}. */
  int sendDatagram(Connection connection, int connectionFlags, int rank) {
    Peer remote = connection.remote;
    int flags =
        connectionFlags | (remote.publicKey().equals(Peer.UNKNOWN_KEY) ? Header.ANY_NODE : 0);
    boolean isLong = (flags & Header.LONG) != 0;
    ByteString senderKey = isLong ? keyRing.getLocalKey() : ByteString.EMPTY;
    new Header(
            wireVersion,
            flags,
            connection.sessionId,
            connection.nextSequence++,
            senderKey,
            keyRing.getLocalInstanceId(),
            connection.getRemoteId(),
            rank)
        .writeTo(ByteBuffer.wrap(datagram));
    if (isLong) {
      int tag = keyRing.computeMembershipTag(datagram, Header.TAGGED_BYTES, remote.publicKey());
      System.arraycopy(Ints.toByteArray(tag), 0, datagram, Header.TAGGED_BYTES, Integer.BYTES);
    }
    int length =
        cipher.sealPayload(
            connection.pairing.sendKey,
            datagram,
            Header.getLength(flags),
            payload.array(),
            payload.position());
    ((Buffer) payload).clear();
    connection.recordSent(length);
    counters.increment(TransportCounters.DATAGRAMS_SENT);
    counters.add(TransportCounters.BYTES_SENT, length);
    sink.sendDatagram(remote, datagram, length, (flags & Header.FRESH_PORT) != 0);
    return length;
  }
}
