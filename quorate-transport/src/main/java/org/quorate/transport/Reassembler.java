package org.quorate.transport;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.runtime.Timer;

/** Reassembles and acknowledges the multi-datagram messages of all senders, in bounded memory. */
final class Reassembler {
  static final long ACK_DELAY_MILLIS = 10;
  private static final int CHUNKS_PER_ACK = 4;
  private static final long IDLE_TIMEOUT_MILLIS = 15_000;
  private static final long MAX_CHUNK_GAP_MILLIS = 3_000;
  private static final int MAX_COUNTED_SENDERS = 1_024;
  private static final int MAX_FINISHED_TRANSFERS = 2_048;

  /** The address is not part of the key, so a transfer survives a change of address. */
  private record TransferKey(ByteString senderKey, int transferId, boolean isAnyNode) {
    // The generated equals and hashCode use method handles, which only the C2 compiler inlines.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TransferKey key
          && transferId == key.transferId
          && isAnyNode == key.isAnyNode
          && senderKey.equals(key.senderKey);
    }

    @Override
    public int hashCode() {
      return 31 * senderKey.hashCode() + transferId;
    }
  }

  private static final class Transfer {
    final TransferKey key;
    final BitSet received = new BitSet();

    /** Null once the message was delivered or refused. */
    byte @Nullable [] message;

    Connection connection;
    int missingCount;
    int unacknowledgedCount;
    int timestamp;
    long receivedMillis;
    boolean ackPending;

    /** The short last chunk alone also crosses a path that can never complete the transfer. */
    boolean hasFullChunk;

    Transfer(TransferKey key, Connection connection) {
      this.key = key;
      this.connection = connection;
    }

    boolean isShort() {
      return received.length() <= CHUNKS_PER_ACK;
    }
  }

  private final TransportContext context;
  private final Outbox outbox;

  /** Least recently active first. */
  private final Map<TransferKey, Transfer> transfers = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<TransferKey, Boolean> finished = new BoundedMap<>(MAX_FINISHED_TRANSFERS);
  private final Map<ByteString, Long> bytesBySender = new HashMap<>();
  private final List<Transfer> pendingAcks = new ArrayList<>();
  private final Map<ByteString, Long> receivedBytesBySender = new BoundedMap<>(MAX_COUNTED_SENDERS);
  private long totalBytes;
  private Timer ackTimer = Timer.NONE;
  private Timer expiryTimer = Timer.NONE;

  Reassembler(TransportContext context, Outbox outbox) {
    this.context = context;
    this.outbox = outbox;
  }

  /** Returns the message if {@code chunk} completes it. */
  byte @Nullable [] addChunk(
      Connection connection, Frame.Chunk chunk, boolean isAnyNode, long nowMillis) {
    TransferKey key = new TransferKey(connection.remote.publicKey(), chunk.transferId(), isAnyNode);
    Transfer transfer = transfers.get(key);
    if (transfer == null) {
      transfer = startTransfer(key, connection, chunk.messageBytes());
    }
    transfer.connection = connection;
    transfer.timestamp = chunk.timestamp();
    transfer.receivedMillis = nowMillis;
    byte[] message = transfer.message;
    if (message == null) {
      sendAck(transfer, nowMillis);
      return null;
    }
    if (message.length != chunk.messageBytes()) {
      context.counters().increment(TransportCounters.DROPPED_MALFORMED);
      return null;
    }
    if (!transfer.received.get(chunk.index())) {
      transfer.received.set(chunk.index());
      transfer.missingCount--;
      transfer.hasFullChunk |= chunk.data().length == Frame.Chunk.DATA_BYTES;
      receivedBytesBySender.merge(key.senderKey(), (long) chunk.data().length, Long::sum);
      int offset = chunk.index() * Frame.Chunk.DATA_BYTES;
      System.arraycopy(chunk.data(), 0, message, offset, chunk.data().length);
    }
    boolean complete = transfer.missingCount == 0;
    if (complete) {
      removeTransfer(transfer);
      finished.put(key, true);
    }
    if (complete && transfer.isShort()) {
      transfer.unacknowledgedCount++;
      connection.hasDeferredAck = true;
    } else if (complete || ++transfer.unacknowledgedCount >= CHUNKS_PER_ACK) {
      sendAck(transfer, nowMillis);
    }
    scheduleAck(transfer);
    return complete ? message : null;
  }

  /** Lets the last acknowledgement of a short transfer share the datagram of its reply. */
  void sendDeferredAcks(Connection connection, long nowMillis) {
    if (!connection.hasDeferredAck) {
      return;
    }
    connection.hasDeferredAck = false;
    for (Transfer transfer : pendingAcks) {
      if (transfer.connection.equals(connection) && transfer.unacknowledgedCount > 0) {
        sendAck(transfer, nowMillis);
      }
    }
  }

  boolean isReceivingFrom(ByteString senderKey) {
    long cutoffMillis = context.getNowMillis() - MAX_CHUNK_GAP_MILLIS;
    return bytesBySender.containsKey(senderKey)
        && Iterables.any(
            transfers.values(),
            transfer ->
                transfer.receivedMillis > cutoffMillis
                    && transfer.hasFullChunk
                    && transfer.key.senderKey().equals(senderKey));
  }

  long getReceivedBytes(ByteString senderKey) {
    return receivedBytesBySender.getOrDefault(senderKey, 0L);
  }

  long getReservedBytes() {
    return totalBytes;
  }

  void close() {
    ackTimer.cancel();
    expiryTimer.cancel();
  }

  /** Returns a transfer without a buffer if it has finished before or does not fit. */
  private Transfer startTransfer(TransferKey key, Connection connection, int messageBytes) {
    Transfer transfer = new Transfer(key, connection);
    if (finished.containsKey(key)) {
      return transfer;
    }
    long senderBytes = bytesBySender.getOrDefault(key.senderKey(), 0L);
    if (!context.options().admitsTransfer(messageBytes, senderBytes, totalBytes)) {
      context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
      finished.put(key, true);
      return transfer;
    }
    bytesBySender.put(key.senderKey(), senderBytes + messageBytes);
    totalBytes += messageBytes;
    transfer.message = new byte[messageBytes];
    transfer.missingCount = Frame.Chunk.countChunks(messageBytes);
    transfers.put(key, transfer);
    if (expiryTimer == Timer.NONE) {
      expiryTimer = context.scheduler().schedule(IDLE_TIMEOUT_MILLIS, this::removeIdle);
    }
    return transfer;
  }

  private void removeTransfer(Transfer transfer) {
    long bytes = transfer.message == null ? 0 : transfer.message.length;
    transfer.message = null;
    transfers.remove(transfer.key);
    totalBytes -= bytes;
    bytesBySender.computeIfPresent(
        transfer.key.senderKey(), (unused, total) -> total == bytes ? null : total - bytes);
  }

  private void removeIdle() {
    expiryTimer = Timer.NONE;
    while (!transfers.isEmpty()) {
      Transfer oldest = transfers.values().iterator().next();
      long delayMillis = oldest.receivedMillis + IDLE_TIMEOUT_MILLIS - context.getNowMillis();
      if (delayMillis > 0) {
        expiryTimer = context.scheduler().schedule(delayMillis, this::removeIdle);
        return;
      }
      context.counters().increment(TransportCounters.MESSAGES_UNDELIVERABLE);
      removeTransfer(oldest);
    }
  }

  private void scheduleAck(Transfer transfer) {
    if (pendingAcks.isEmpty()) {
      ackTimer = context.scheduler().schedule(ACK_DELAY_MILLIS, this::sendPendingAcks);
    }
    if (!transfer.ackPending) {
      transfer.ackPending = true;
      pendingAcks.add(transfer);
    }
  }

  private void sendPendingAcks() {
    long nowMillis = context.getNowMillis();
    for (Transfer transfer : pendingAcks) {
      transfer.ackPending = false;
      // No later acknowledgement covers the loss of the last, so a long transfer repeats it.
      if (transfer.unacknowledgedCount > 0 || (transfer.message == null && !transfer.isShort())) {
        sendAck(transfer, nowMillis);
      }
    }
    pendingAcks.clear();
  }

  private void sendAck(Transfer transfer, long nowMillis) {
    transfer.unacknowledgedCount = 0;
    int firstMissing =
        transfer.message == null ? Frame.Ack.FINISHED : transfer.received.nextClearBit(0);
    BitSet received =
        transfer.received.get(firstMissing, Math.max(firstMissing, transfer.received.length()));
    int timestamp = (int) (transfer.timestamp + nowMillis - transfer.receivedMillis);
    outbox.queueFrame(
        transfer.connection,
        new Frame.Ack(transfer.key.transferId(), timestamp, firstMissing, received),
        0);
  }
}
