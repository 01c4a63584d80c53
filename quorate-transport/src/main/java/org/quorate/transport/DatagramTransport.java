package org.quorate.transport;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns messages into encrypted datagrams and back. Deterministic and socket-free; every method is
 * called on the scheduler's loop.
 *
 * <p>A message that fits in one datagram is sent once. A larger one is retransmitted selectively,
 * and sending it again while that lasts has no effect.
 */
public final class DatagramTransport implements Network {
  /** The largest UDP payload. */
  public static final int MAX_DATAGRAM_BYTES = 1_200;

  private static final Logger LOGGER = LoggerFactory.getLogger(DatagramTransport.class);
  private static final int MAX_LOCAL_MESSAGES = 65_536;
  private static final Frame CHALLENGE_RESPONSE = new Frame.Ping(/* isChallenge= */ false);
  private static final ByteString PADDING = ByteString.copyFrom(new byte[MAX_DATAGRAM_BYTES]);

  private record LocalMessage(Peer sender, Message message) {}

  private final TransportContext context;
  private final ByteString localKey;
  private final MessageHandler handler;
  private final ConnectionTable connections;
  private final DatagramReader reader;
  private final WireVersions versions;
  private final Outbox outbox;
  private final Principal localPrincipal;
  private final CredentialExchange credentials;
  private final BulkSender.Shared bulkState;
  private final Reassembler reassembler;
  private final ArrayDeque<LocalMessage> localMessages = new ArrayDeque<>();
  private final Set<Message.BodyCase> oversizedKinds = EnumSet.noneOf(Message.BodyCase.class);
  private Timer flushTimer = Timer.NONE;
  private long localMessageCount;
  private boolean closed;

  // A message to several peers is encoded once, and its transfers share the bytes.
  private @Nullable Message lastMessage;
  private byte[] lastEncoding = {};

  /** Creates the transport of {@code membership}. */
  public DatagramTransport(
      TransportContext context, Membership membership, DatagramSink sink, MessageHandler handler) {
    this.context = context;
    this.handler = handler;
    localKey = membership.identity.getPublicKey();
    localPrincipal = membership.invite.getPrincipal();
    KeyRing keyRing =
        new KeyRing(membership, context.options().maxCachedKeys(), context.counters());
    DatagramCipher cipher = new DatagramCipher();
    DatagramWriter writer = new DatagramWriter(keyRing, cipher, sink, context);
    outbox = new Outbox(context, writer, this::requestFlush);
    credentials = new CredentialExchange(membership, keyRing, outbox, context.counters());
    connections = new ConnectionTable(context, keyRing, outbox::discardQueued);
    versions = new WireVersions(context, keyRing, sink);
    reader = new DatagramReader(context, keyRing, cipher, connections, versions);
    bulkState = new BulkSender.Shared(context, outbox);
    reassembler = new Reassembler(context, outbox);
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    if (dropIfOversized(message, MAX_MESSAGE_BYTES)) {
      return;
    }
    Connection connection = routeMessage(peer, message);
    if (connection == null) {
      return;
    }
    credentials.prepareSend(connection, connection.lastUsedMillis);
    byte[] encoded = encodeMessage(padLivenessMessage(connection, message));
    if (peer.publicKey().equals(Peer.UNKNOWN_KEY)) {
      encoded = credentials.signAnyNodeMessage(encoded);
    }
    reassembler.sendDeferredAcks(connection, connection.lastUsedMillis);
    if (encoded.length <= Frame.Whole.MAX_MESSAGE_BYTES) {
      outbox.queueFrame(
          connection, new Frame.Whole(encoded), expectedReplyBytes, SheddingRanks.getRank(message));
      return;
    }
    if (connection.bulkSender == null) {
      connection.bulkSender = new BulkSender(bulkState, connection);
    }
    connection.bulkSender.addMessage(encoded, isBackground(message), getPageRequestId(message));
  }

  /**
   * Makes a liveness message a transfer while the path passes only small datagrams. The failure
   * detector or the copy then gives this peer up, and the first acknowledgement ends the padding.
   * The reply to a client's padded probe is padded too, so that it tests both directions.
   */
  private Message padLivenessMessage(Connection connection, Message message) {
    // An empty page answers the probe of a copy or an export.
    boolean needsPadding =
        message.hasRouteUpdate()
            ? connection.probeRequestId != 0 && message.getRequestId() == connection.probeRequestId
            : (message.hasHeartbeat() || isBackground(message))
                && connection.passesOnlySmallDatagrams(context.getNowMillis());
    if (!needsPadding || message.getSerializedSize() > Frame.Whole.MAX_MESSAGE_BYTES) {
      return message;
    }
    context.counters().increment(TransportCounters.MESSAGES_PADDED);
    return message.toBuilder().setPadding(PADDING).build();
  }

  /** Returns the ID of the request that a page of a shard copy answers; 0 for other messages. */
  private static long getPageRequestId(Message message) {
    return message.hasRangeReply() || message.hasDeltaReply() || message.hasListReply()
        ? message.getRequestId()
        : 0;
  }

  /** Returns whether {@code message} is a page of a shard copy or of an export. */
  private static boolean isBackground(Message message) {
    return message.hasRangeReply() || message.hasScanReply();
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    // The receiver cannot ask a closed port for the credential.
    Frame presentation = credentials.getPresentation();
    if (dropIfOversized(message, Frame.Whole.MAX_MESSAGE_BYTES - presentation.getEncodedBytes())) {
      return;
    }
    Connection connection = routeMessage(peer, message);
    if (connection != null) {
      outbox.sendFromFreshPort(connection, presentation, new Frame.Whole(message.toByteArray()));
    }
  }

  @Override
  public Principal getLocalPrincipal() {
    return localPrincipal;
  }

  @Override
  public boolean isReceivingFrom(Peer peer) {
    return reassembler.isReceivingFrom(peer.publicKey());
  }

  @Override
  public long getReceivedBytes(Peer peer) {
    return reassembler.getReceivedBytes(peer.publicKey());
  }

  @Override
  public long getPendingBytes() {
    return bulkState.getPendingBytes();
  }

  /** Returns the shedding rank that the header of {@code datagram} states, unauthenticated. */
  public static int parseRank(byte[] datagram) {
    return Header.parseRank(datagram);
  }

  /** Handles any bytes from {@code source}, and passes their messages to the handler. */
  public void receiveDatagram(InetSocketAddress source, byte[] datagram) {
    if (closed) {
      return;
    }
    context.counters().increment(TransportCounters.DATAGRAMS_RECEIVED);
    context.counters().add(TransportCounters.BYTES_RECEIVED, datagram.length);
    long nowMillis = context.getNowMillis();
    DatagramReader.Accepted accepted = reader.readDatagram(source, datagram, nowMillis);
    if (accepted == null) {
      return;
    }
    Connection connection = accepted.connection();
    List<byte[]> messages = new ArrayList<>();
    updateValidation(connection, accepted.header(), datagram.length, nowMillis);
    if (Iterables.getFirst(accepted.frames(), null) instanceof Frame.Presentation presentation) {
      credentials.handlePresentation(connection, accepted.pairing(), presentation);
    }
    for (Frame frame : accepted.frames()) {
      handleFrame(accepted, frame, messages, nowMillis);
    }
    ByteString claims = accepted.pairing().claims;
    if (claims == null) {
      if (!messages.isEmpty()) {
        outbox.holdMessages(connection, messages);
        credentials.requestCredential(connection);
      }
      return;
    }
    if (!connection.isAddressTrusted()
        && !accepted.header().hasFlag(Header.FRESH_PORT)
        && connections.isActiveElsewhere(connection, nowMillis)) {
      // This could be a replay that is older than the replay windows. Delivering it would tell the
      // handler that an active peer has moved to the replayer's address.
      outbox.holdMessages(connection, messages);
      return;
    }
    if (!accepted.pairing().isAnyNode) {
      outbox.releaseMessages(connection, messages);
    }
    // The handler runs last, so that its exceptions leave the transport consistent.
    for (byte[] message : messages) {
      deliverMessage(connection, claims, message);
    }
  }

  /** Tells the transport that its datagrams now have another source address. */
  public void resetLocalAddress() {
    connections.resetLocalAddress();
  }

  /** Sends the queued small messages, then cancels all timers and ignores all further input. */
  public void close() {
    if (!closed) {
      closed = true;
      outbox.flushAll();
      flushTimer.cancel();
      localMessages.clear();
      connections.close();
      reassembler.close();
    }
  }

  @Nullable String findVersionMismatch() {
    return versions.findMismatch();
  }

  void setMismatchListener(Consumer<VersionMismatch> listener) {
    versions.setListener(listener);
  }

  /** Returns how many messages this transport has sent to itself. */
  long getLocalMessageCount() {
    return localMessageCount;
  }

  long getReassemblyBytes() {
    return reassembler.getReservedBytes();
  }

  /** An exception would restart every owner that builds the same reply, and again after that. */
  private boolean dropIfOversized(Message message, int maxBytes) {
    if (message.getSerializedSize() <= maxBytes) {
      return false;
    }
    context.counters().increment(TransportCounters.MESSAGES_OVERSIZED);
    if (oversizedKinds.add(message.getBodyCase())) {
      LOGGER.error(
          "Dropped a {} message of {} bytes; the limit is {}. This is a defect. {} counts further ones.",
          message.getBodyCase(),
          message.getSerializedSize(),
          maxBytes,
          TransportCounters.MESSAGES_OVERSIZED);
    }
    return true;
  }

  /** Returns the connection to send on, or null if the message was queued locally or dropped. */
  private @Nullable Connection routeMessage(Peer peer, Message message) {
    if (closed) {
      return null;
    }
    if (!peer.publicKey().equals(localKey)) {
      Connection connection = connections.findOrCreate(peer, context.getNowMillis());
      if (connection == null) {
        context.counters().increment(TransportCounters.MESSAGES_UNDELIVERABLE);
      }
      return connection;
    }
    if (localMessages.size() < MAX_LOCAL_MESSAGES) {
      localMessageCount++;
      localMessages.add(new LocalMessage(peer.withPrincipal(getLocalPrincipal()), message));
      requestFlush();
    } else {
      context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost more than encoding.
  private byte[] encodeMessage(Message message) {
    if (message != lastMessage) {
      lastMessage = message;
      lastEncoding = message.toByteArray();
    }
    return lastEncoding;
  }

  private void requestFlush() {
    if (flushTimer == Timer.NONE) {
      flushTimer = context.scheduler().schedule(0, this::flush);
    }
  }

  /** Delivers local messages first, so that what their handlers send shares the datagrams. */
  private void flush() {
    try {
      for (int count = localMessages.size(); count > 0 && !closed; count--) {
        LocalMessage local = localMessages.remove();
        handler.handleMessage(local.sender(), local.message());
      }
    } finally {
      outbox.flushAll();
      flushTimer = Timer.NONE;
      lastMessage = null;
      lastEncoding = new byte[0];
      if (!localMessages.isEmpty()) {
        requestFlush();
      }
    }
  }

  private void updateValidation(
      Connection connection, Header header, int datagramBytes, long nowMillis) {
    boolean wasValidated = connection.isValidated();
    connection.recordReceived(header, datagramBytes, nowMillis);
    if (connection.challengeTimer != Timer.NONE) {
      outbox.scheduleFlush(connection);
    }
    if (connection.isValidated() && !wasValidated) {
      connections.recordValidated(connection);
    }
  }

  private void handleFrame(
      DatagramReader.Accepted accepted, Frame frame, List<byte[]> messages, long nowMillis) {
    Connection connection = accepted.connection();
    boolean isAnyNode = accepted.pairing().isAnyNode;
    byte[] message = null;
    if (frame instanceof Frame.Whole whole) {
      message = whole.message();
    } else if (frame instanceof Frame.Chunk chunk) {
      message = reassembler.addChunk(connection, chunk, isAnyNode, nowMillis);
    } else if (frame instanceof Frame.Ack ack && !isAnyNode) {
      bulkState.handleAck(connection.remote.publicKey(), ack, nowMillis);
    } else if (frame instanceof Frame.Ping ping && ping.isChallenge()) {
      outbox.queueFrame(connection, CHALLENGE_RESPONSE, 0);
    }
    if (message != null && isAnyNode) {
      message = credentials.verifyAnyNodeMessage(accepted.pairing(), message);
      context.counters().add(TransportCounters.DROPPED_UNAUTHENTIC, message == null ? 1 : 0);
    }
    if (message != null) {
      messages.add(message);
    }
  }

  private void deliverMessage(Connection connection, ByteString claims, byte[] encoded) {
    Message message;
    try {
      message = Message.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      context.counters().increment(TransportCounters.MESSAGES_MALFORMED);
      return;
    }
    if (!closed) {
      if (message.hasCredentialRejection()) {
        // The remote side may hold an earlier credential of this identity.
        credentials.presentCredential(connection);
      }
      if (message.hasRouteRequest() && !message.getPadding().isEmpty()) {
        connection.probeRequestId = message.getRequestId();
      }
      handler.handleMessage(connection.getSender(claims), message);
    }
  }
}
