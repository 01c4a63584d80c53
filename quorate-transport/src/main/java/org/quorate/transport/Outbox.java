package org.quorate.transport;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Timer;

/** Packs queued frames into datagrams, pads requests and enforces the amplification limit. */
final class Outbox {
  /** Bounds the bytes that wait for address validation, for one connection and for all. */
  private static final int MAX_QUEUED_BYTES = 64 * 1024;

  private static final int MAX_TOTAL_QUEUED_BYTES = 2 * 1024 * 1024;

  /** Approximates the heap that a queued frame uses beyond its encoded size. */
  private static final int FRAME_HEAP_BYTES = 40;

  private static final int MAX_PADDED_BYTES = 4 * DatagramTransport.MAX_DATAGRAM_BYTES;
  private static final long CHALLENGE_INTERVAL_MILLIS = 700;
  private static final Frame CHALLENGE = new Frame.Ping(/* isChallenge= */ true);

  /** The part of the allowance that replies leave unused: enough for two challenges. */
  private static final int CHALLENGE_RESERVE_BYTES =
      2 * (DatagramWriter.getOverheadBytes(0) + Frame.PREFIX_BYTES);

  private final TransportContext context;
  private final DatagramWriter writer;
  private final Runnable requestFlush;
  private final ArrayDeque<Connection> pendingConnections = new ArrayDeque<>();
  private int totalQueuedBytes;

  Outbox(TransportContext context, DatagramWriter writer, Runnable requestFlush) {
    this.context = context;
    this.writer = writer;
    this.requestFlush = requestFlush;
  }

  /** Queues {@code frame} for the next flush. */
  void queueFrame(Connection connection, Frame frame, int expectedReplyBytes) {
    queueFrame(connection, frame, expectedReplyBytes, SheddingRanks.EXEMPT);
  }

  /** Does so for a message with the shedding rank {@code rank}. */
  void queueFrame(Connection connection, Frame frame, int expectedReplyBytes, int rank) {
    if (isQueueFull(connection)) {
      flushConnection(connection, context.getNowMillis());
      if (!connection.queuedFrames.isEmpty() && isQueueFull(connection)) {
        context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
        return;
      }
    }
    connection.queuedFrames.add(frame);
    connection.queuedRank =
        connection.queuedRank == null ? rank : Math.min(connection.queuedRank, rank);
    recordQueuedFrame(connection, frame, expectedReplyBytes);
  }

  /** Queues {@code frame} ahead of all others, in place of a presentation that is there. */
  void queuePresentation(Connection connection, Frame.Presentation frame, int expectedReplyBytes) {
    if (connection.queuedFrames.peek() instanceof Frame.Presentation queued) {
      if (queued.isRequest() || !frame.isRequest()) {
        return;
      }
      pollFrame(connection, Integer.MAX_VALUE);
    }
    connection.queuedFrames.addFirst(frame);
    recordQueuedFrame(connection, frame, expectedReplyBytes);
  }

  private void recordQueuedFrame(Connection connection, Frame frame, int expectedReplyBytes) {
    addQueuedBytes(connection, frame.getEncodedBytes() + FRAME_HEAP_BYTES);
    if (expectedReplyBytes > 0) {
      long datagramCount = Frame.Chunk.countChunks(expectedReplyBytes);
      connection.expectedReplyBytes +=
          expectedReplyBytes
              + datagramCount * (DatagramTransport.MAX_DATAGRAM_BYTES - Frame.Chunk.DATA_BYTES);
    }
    scheduleFlush(connection);
  }

  /** Withholds inbound {@code messages} and has the address of {@code connection} validated. */
  void holdMessages(Connection connection, List<byte[]> messages) {
    for (byte[] message : messages) {
      if (isQueueFull(connection) || message.length > MAX_QUEUED_BYTES) {
        context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
      } else {
        connection.heldMessages.add(message);
        addQueuedBytes(connection, message.length + FRAME_HEAP_BYTES);
      }
    }
    challengeAddress(connection);
  }

  /** Moves the withheld messages of {@code connection} to {@code messages}. */
  void releaseMessages(Connection connection, List<byte[]> messages) {
    if (connection.heldMessages.isEmpty()) {
      return;
    }
    messages.addAll(0, connection.heldMessages);
    for (byte[] message : connection.heldMessages) {
      addQueuedBytes(connection, -message.length - FRAME_HEAP_BYTES);
    }
    connection.heldMessages.clear();
  }

  void scheduleFlush(Connection connection) {
    if (!connection.flushPending) {
      connection.flushPending = true;
      pendingConnections.add(connection);
      requestFlush.run();
    }
  }

  /** Sends what is queued: first the small frames of all connections, then their chunks. */
  void flushAll() {
    long nowMillis = context.getNowMillis();
    for (Connection connection : pendingConnections) {
      flushConnection(connection, nowMillis);
    }
    while (!pendingConnections.isEmpty()) {
      Connection connection = pendingConnections.remove();
      connection.flushPending = false;
      if (connection.bulkSender != null) {
        connection.bulkSender.sendChunks();
      }
    }
  }

  /** Sends {@code frame} at once, or starts validation and returns false if the limit forbids. */
  boolean sendFrameNow(Connection connection, Frame frame, long nowMillis) {
    int flags = connection.getHeaderFlags(nowMillis);
    if (frame.getEncodedBytes() > getPayloadLimit(connection, flags, nowMillis)) {
      challengeAddress(connection);
      return false;
    }
    writer.addFrame(frame);
    writer.sendDatagram(connection, flags);
    return true;
  }

  void sendFromFreshPort(Connection connection, Frame presentation, Frame frame) {
    if (DatagramWriter.getOverheadBytes(Header.LONG)
            + presentation.getEncodedBytes()
            + frame.getEncodedBytes()
        > connection.getSendAllowanceBytes(context.getNowMillis())) {
      context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
      challengeAddress(connection);
      return;
    }
    writer.addFrame(presentation);
    writer.addFrame(frame);
    writer.sendDatagram(connection, Header.LONG | Header.FRESH_PORT);
  }

  /** Sends challenges, as far as the allowance lasts, until the address is validated. */
  void challengeAddress(Connection connection) {
    if (connection.challengeTimer != Timer.NONE || connection.isValidated()) {
      return;
    }
    long nowMillis = context.getNowMillis();
    if (!connection.wasHeardRecently(nowMillis)) {
      discardQueued(connection);
      return;
    }
    int flags = connection.getHeaderFlags(nowMillis);
    if (DatagramWriter.getOverheadBytes(flags) + CHALLENGE.getEncodedBytes()
        <= connection.getSendAllowanceBytes(nowMillis)) {
      context.counters().increment(TransportCounters.CHALLENGES_SENT);
      writer.addFrame(CHALLENGE);
      writer.sendDatagram(connection, flags);
    }
    long delayMillis =
        Math.min(CHALLENGE_INTERVAL_MILLIS, connection.getReplyWindowEndMillis() - nowMillis);
    connection.challengeTimer =
        context
            .scheduler()
            .schedule(
                delayMillis,
                () -> {
                  connection.challengeTimer = Timer.NONE;
                  challengeAddress(connection);
                });
  }

  /** Drops everything that waits on {@code connection}. */
  void discardQueued(Connection connection) {
    if (!connection.queuedFrames.isEmpty()) {
      context
          .counters()
          .add(TransportCounters.MESSAGES_UNDELIVERABLE, connection.queuedFrames.size());
    }
    connection.challengeTimer.cancel();
    connection.challengeTimer = Timer.NONE;
    connection.queuedFrames.clear();
    connection.heldMessages.clear();
    connection.expectedReplyBytes = 0;
    addQueuedBytes(connection, -connection.queuedBytes);
    if (connection.bulkSender != null) {
      connection.bulkSender.abortTransfers();
    }
  }

  private void flushConnection(Connection connection, long nowMillis) {
    int flags = connection.getHeaderFlags(nowMillis);
    int overheadBytes = DatagramWriter.getOverheadBytes(flags);
    int rank = connection.queuedRank == null ? SheddingRanks.EXEMPT : connection.queuedRank;
    connection.queuedRank = null;
    int missingBytes = takePaddedBytes(connection, nowMillis);
    while (!connection.queuedFrames.isEmpty() || missingBytes > 0) {
      int payloadLimit = getPayloadLimit(connection, flags, nowMillis);
      Frame frame = pollFrame(connection, payloadLimit);
      while (frame != null) {
        writer.addFrame(frame);
        frame = pollFrame(connection, payloadLimit - writer.getPayloadBytes());
      }
      if (connection.queuedFrames.isEmpty()) {
        writer.addPadding(Math.min(payloadLimit, missingBytes - overheadBytes));
      }
      if (writer.getPayloadBytes() == 0) {
        break;
      }
      missingBytes -= writer.sendDatagram(connection, flags, rank);
    }
    if (!connection.queuedFrames.isEmpty()) {
      connection.queuedRank = rank;
      challengeAddress(connection);
    }
  }

  /** Returns how many bytes must be sent for the expected replies to fit the remote allowance. */
  private static int takePaddedBytes(Connection connection, long nowMillis) {
    long replyBytes = connection.expectedReplyBytes;
    connection.expectedReplyBytes = 0;
    if (replyBytes == 0 || !connection.needsPadding(nowMillis)) {
      return 0;
    }
    long paddedBytes = (replyBytes + CHALLENGE_RESERVE_BYTES) / Connection.AMPLIFICATION_FACTOR + 1;
    // A longer reply waits for validation whatever the padding.
    return paddedBytes > MAX_PADDED_BYTES ? 0 : (int) paddedBytes;
  }

  private static int getPayloadLimit(Connection connection, int flags, long nowMillis) {
    long allowanceBytes = connection.getSendAllowanceBytes(nowMillis) - CHALLENGE_RESERVE_BYTES;
    return (int) Math.min(DatagramTransport.MAX_DATAGRAM_BYTES, allowanceBytes)
        - DatagramWriter.getOverheadBytes(flags);
  }

  private @Nullable Frame pollFrame(Connection connection, int maxBytes) {
    Frame frame = connection.queuedFrames.peek();
    if (frame == null || frame.getEncodedBytes() > maxBytes) {
      return null;
    }
    addQueuedBytes(connection, -frame.getEncodedBytes() - FRAME_HEAP_BYTES);
    return connection.queuedFrames.remove();
  }

  private boolean isQueueFull(Connection connection) {
    return connection.queuedBytes > MAX_QUEUED_BYTES || totalQueuedBytes > MAX_TOTAL_QUEUED_BYTES;
  }

  private void addQueuedBytes(Connection connection, int bytes) {
    connection.queuedBytes += bytes;
    totalQueuedBytes += bytes;
  }
}
