package org.quorate.transport;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;

/** Sends the multi-datagram messages of one connection, the shortest remainder first. */
final class BulkSender {
  private static final int MAX_TRANSFERS = 1_024;
  private static final long ABORT_TIMEOUT_MILLIS = 15_000;

  /** After this long without a transfer, the window describes a path that may have changed. */
  private static final long IDLE_RESTART_MILLIS = 5_000;

  /** A request of this size is repeated by its sender, like one that fits a datagram. */
  private static final int MAX_REPEATED_BYTES = 4 * Frame.Chunk.DATA_BYTES;

  /** R11: a slow receiver would otherwise get every such request, long after its call has ended. */
  private static final long MAX_REPEATED_QUEUE_MILLIS = 3_000;

  private static final int TIMESTAMP_MASK = 0xffff;

  /** The state that the senders of one endpoint share. */
  static final class Shared {
    private final TransportContext context;
    private final Outbox outbox;
    private final TokenBucket bandwidthLimit;
    private final Map<Integer, Transfer> transfersById = new HashMap<>();
    private int nextTransferId;
    private long pendingBytes;

    Shared(TransportContext context, Outbox outbox) {
      this.context = context;
      this.outbox = outbox;
      long rate = context.options().bulkBytesPerSecond();
      bandwidthLimit = new TokenBucket(rate, 1 + rate / 50.0, context.getNowMillis());
      // A restarted peer must not reuse an ID that the receiver remembers as finished.
      nextTransferId = context.random().nextInt();
    }

    long getPendingBytes() {
      return pendingBytes;
    }

    /** Ignores the source address, since a host with several addresses may answer from another. */
    void handleAck(ByteString senderKey, Frame.Ack ack, long nowMillis) {
      Transfer transfer = transfersById.get(ack.transferId());
      if (transfer == null) {
        return;
      }
      ByteString expectedKey = transfer.sender.connection.remote.publicKey();
      if (expectedKey.equals(senderKey) || expectedKey.equals(Peer.UNKNOWN_KEY)) {
        transfer.sender.applyAck(transfer, ack, nowMillis);
      }
    }
  }

  /**
   * Each chunk is in exactly one state: unsent (which includes lost), in flight or acknowledged.
   */
  private static final class Transfer {
    final BulkSender sender;
    final int id;
    final byte[] message;
    final BitSet unsent = new BitSet();
    final BitSet inFlight = new BitSet();
    int remainingCount;
    boolean isBackground;
    long pageRequestId;

    /** When the transfer is dropped, unless it has started. */
    long expiryMillis = Long.MAX_VALUE;

    Transfer(BulkSender sender, int id, byte[] message) {
      this.sender = sender;
      this.id = id;
      this.message = message;
      remainingCount = Frame.Chunk.countChunks(message.length);
      unsent.set(0, remainingCount);
    }

    Frame createChunk(int index, long nowMillis) {
      int offset = index * Frame.Chunk.DATA_BYTES;
      int end = offset + Frame.Chunk.getDataBytes(message.length, index);
      int timestamp = (int) nowMillis & TIMESTAMP_MASK;
      return new Frame.Chunk(
          id, message.length, index, timestamp, Arrays.copyOfRange(message, offset, end));
    }
  }

  private record SentChunk(Transfer transfer, int index, long sentMillis) {}

  private final Shared shared;
  private final Connection connection;
  private CongestionWindow window;
  private final List<Transfer> transfers = new ArrayList<>();

  /** In order of sending; acknowledged entries are removed once they reach the head. */
  private final ArrayDeque<SentChunk> sentChunks = new ArrayDeque<>();

  private int inFlightCount;
  private long pendingBytes;
  private long progressMillis;

  /** When the latest acknowledged chunk was sent. */
  private long acknowledgedSentMillis = Long.MIN_VALUE;

  /** When the first full chunk was sent since one was last acknowledged. It outlasts transfers. */
  private long firstUnacknowledgedMillis = Long.MAX_VALUE;

  private long timeoutMillis = Long.MIN_VALUE;
  private Timer timer = Timer.NONE;

  BulkSender(Shared shared, Connection connection) {
    this.shared = shared;
    this.connection = connection;
    window = new CongestionWindow(shared.context.getNowMillis());
  }

  /**
   * Adds a transfer, unless an equal one is in progress or memory is exhausted.
   *
   * @param pageRequestId unless 0, a transfer with this value counts as equal. Each retransmitted
   *     request gets a newer page, and those would crowd out the first ones on a slow link.
   */
  void addMessage(byte[] message, boolean isBackground, long pageRequestId) {
    for (Transfer transfer : transfers) {
      if ((pageRequestId != 0 && transfer.pageRequestId == pageRequestId)
          || Arrays.equals(transfer.message, message)) {
        if (transfer.message.length <= MAX_REPEATED_BYTES && !isBackground) {
          transfer.expiryMillis = Math.max(transfer.expiryMillis, computeExpiryMillis());
          repeatChunks(transfer);
        }
        return;
      }
    }
    if (transfers.size() >= MAX_TRANSFERS
        || !shared
            .context
            .options()
            .admitsTransfer(message.length, pendingBytes, shared.pendingBytes)) {
      shared.context.counters().increment(TransportCounters.MESSAGES_OVERFLOW);
      return;
    }
    if (transfers.isEmpty()) {
      long nowMillis = shared.context.getNowMillis();
      if (nowMillis - progressMillis > IDLE_RESTART_MILLIS) {
        window = new CongestionWindow(nowMillis);
        sentChunks.clear();
      }
      progressMillis = nowMillis;
    }
    Transfer transfer = new Transfer(this, shared.nextTransferId++, message);
    transfer.isBackground = isBackground;
    transfer.pageRequestId = pageRequestId;
    if (message.length <= MAX_REPEATED_BYTES && !isBackground) {
      transfer.expiryMillis = computeExpiryMillis();
    }
    transfers.add(transfer);
    shared.transfersById.put(transfer.id, transfer);
    addPendingBytes(message.length);
    shared.outbox.scheduleFlush(connection);
  }

  /** Returns whether no full chunk has been acknowledged within the timeout of a transfer. */
  boolean losesFullChunks(long nowMillis) {
    return firstUnacknowledgedMillis <= nowMillis - ABORT_TIMEOUT_MILLIS;
  }

  private long computeExpiryMillis() {
    return shared.context.getNowMillis() + MAX_REPEATED_QUEUE_MILLIS;
  }

  private void dropExpiredTransfers(long nowMillis) {
    for (int index = transfers.size() - 1; index >= 0; index--) {
      if (transfers.get(index).expiryMillis < nowMillis) {
        shared.context.counters().increment(TransportCounters.MESSAGES_UNDELIVERABLE);
        removeTransfer(transfers.get(index));
      }
    }
  }

  private void removeTransfer(Transfer transfer) {
    transfers.remove(transfer);
    shared.transfersById.remove(transfer.id);
    addPendingBytes(-transfer.message.length);
  }

  private void repeatChunks(Transfer transfer) {
    long nowMillis = shared.context.getNowMillis();
    for (int index : transfer.inFlight.stream().toArray()) {
      if (shared.bandwidthLimit.getDelayMillis(nowMillis) == 0
          && shared.outbox.sendFrameNow(
              connection, transfer.createChunk(index, nowMillis), nowMillis)) {
        shared.bandwidthLimit.consumeTokens(DatagramTransport.MAX_DATAGRAM_BYTES);
      }
    }
  }

  /** Detects losses, sends what the window and the rate limits allow, and sets the timer. */
  void sendChunks() {
    timer.cancel();
    long nowMillis = shared.context.getNowMillis();
    if (nowMillis - progressMillis >= ABORT_TIMEOUT_MILLIS) {
      abortTransfers();
    }
    dropExpiredTransfers(nowMillis);
    detectLosses(nowMillis);
    if (transfers.isEmpty()) {
      return;
    }
    long delayMillis = Math.min(fillWindow(nowMillis), window.getLossTimeoutMillis());
    SentChunk oldest = sentChunks.peek();
    if (oldest != null) {
      long lossMillis = oldest.sentMillis() + window.getLossTimeoutMillis();
      delayMillis = Math.min(delayMillis, lossMillis - nowMillis);
    }
    timer = shared.context.scheduler().schedule(Math.max(1, delayMillis), this::sendChunks);
  }

  void abortTransfers() {
    timer.cancel();
    if (!transfers.isEmpty()) {
      shared.context.counters().add(TransportCounters.MESSAGES_UNDELIVERABLE, transfers.size());
    }
    addPendingBytes(-pendingBytes);
    transfers.forEach(transfer -> shared.transfersById.remove(transfer.id));
    transfers.clear();
    sentChunks.clear();
    inFlightCount = 0;
  }

  private void applyAck(Transfer transfer, Frame.Ack ack, long nowMillis) {
    // The first chunk of every transfer fills its datagram.
    if (ack.containsChunk(0)) {
      firstUnacknowledgedMillis = Long.MAX_VALUE;
    }
    int inFlightAcked = clearAcknowledged(transfer.inFlight, ack);
    int ackedCount = inFlightAcked + clearAcknowledged(transfer.unsent, ack);
    if (ackedCount == 0) {
      return;
    }
    inFlightCount -= inFlightAcked;
    transfer.remainingCount -= ackedCount;
    progressMillis = nowMillis;
    // Rounding of the receiver's delay can make the difference slightly negative.
    long rttMillis = Math.max(0, (short) (nowMillis - ack.timestamp()));
    acknowledgedSentMillis = Math.max(acknowledgedSentMillis, nowMillis - rttMillis);
    window.setBackground(Iterables.all(transfers, other -> other.isBackground));
    window.recordAck(inFlightAcked, rttMillis, nowMillis);
    if (transfer.remainingCount == 0) {
      removeTransfer(transfer);
    }
    shared.outbox.scheduleFlush(connection);
  }

  private static int clearAcknowledged(BitSet chunks, Frame.Ack ack) {
    int endIndex = ack.firstMissing() + ack.received().length();
    int count = 0;
    for (int index = chunks.nextSetBit(0);
        index >= 0 && index < endIndex;
        index = chunks.nextSetBit(index + 1)) {
      if (ack.containsChunk(index)) {
        chunks.clear(index);
        count++;
      }
    }
    return count;
  }

  private void detectLosses(long nowMillis) {
    long cutoffMillis = nowMillis - window.getLossTimeoutMillis();
    for (SentChunk chunk = sentChunks.peek(); chunk != null; chunk = sentChunks.peek()) {
      if (chunk.transfer().inFlight.get(chunk.index())) {
        if (chunk.sentMillis() > cutoffMillis) {
          return;
        }
        markLost(chunk, nowMillis);
      } else {
        window.recordDelivery();
      }
      sentChunks.remove();
    }
  }

  private void markLost(SentChunk chunk, long nowMillis) {
    chunk.transfer().inFlight.clear(chunk.index());
    chunk.transfer().unsent.set(chunk.index());
    inFlightCount--;
    shared.context.counters().increment(TransportCounters.CHUNKS_LOST);
    if (chunk.sentMillis() <= acknowledgedSentMillis) {
      window.recordLoss(chunk.sentMillis(), nowMillis);
    } else if (chunk.sentMillis() >= timeoutMillis) {
      timeoutMillis = nowMillis;
      window.recordTimeout(nowMillis);
    }
  }

  /** Returns the delay that a rate limit demands, or the maximum if an event must come first. */
  private long fillWindow(long nowMillis) {
    for (Transfer transfer = selectTransfer();
        transfer != null && window.admitChunk(inFlightCount);
        transfer = selectTransfer()) {
      long delayMillis =
          Math.max(
              window.getPacer().getDelayMillis(nowMillis),
              shared.bandwidthLimit.getDelayMillis(nowMillis));
      if (delayMillis > 0) {
        if (inFlightCount == 0) {
          // Waiting for a local limit is not a sign of a dead peer.
          progressMillis = Math.min(nowMillis, progressMillis + delayMillis);
        }
        return delayMillis;
      }
      int index = transfer.unsent.nextSetBit(0);
      if (!shared.outbox.sendFrameNow(
          connection, transfer.createChunk(index, nowMillis), nowMillis)) {
        break;
      }
      window.getPacer().consumeTokens(1);
      shared.bandwidthLimit.consumeTokens(DatagramTransport.MAX_DATAGRAM_BYTES);
      transfer.expiryMillis = Long.MAX_VALUE;
      if (index == 0) {
        firstUnacknowledgedMillis = Math.min(firstUnacknowledgedMillis, nowMillis);
      }
      transfer.unsent.clear(index);
      transfer.inFlight.set(index);
      inFlightCount++;
      sentChunks.add(new SentChunk(transfer, index, nowMillis));
    }
    return Long.MAX_VALUE;
  }

  private @Nullable Transfer selectTransfer() {
    Transfer shortest = null;
    for (Transfer transfer : transfers) {
      // The pages of a copy have similar sizes, and the largest would wait for all later ones.
      int weight = shortest != null && shortest.isBackground && transfer.isBackground ? 4 : 1;
      if (!transfer.unsent.isEmpty()
          && (shortest == null || weight * transfer.remainingCount < shortest.remainingCount)) {
        shortest = transfer;
      }
    }
    return shortest;
  }

  private void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    shared.pendingBytes += bytes;
  }
}
