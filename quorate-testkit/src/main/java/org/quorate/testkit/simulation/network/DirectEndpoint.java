package org.quorate.testkit.simulation.network;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.math.RoundingMode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

/**
 * Passes message objects without encoding them, and models what the transport would do. The small
 * messages that one task sends to one peer share a datagram and its fate. A larger message is
 * retransmitted in chunks, so loss delays it.
 */
public final class DirectEndpoint extends SimulatedEndpoint {
  private static final int DATAGRAM_PAYLOAD_BYTES = 1_100;
  private static final int INITIAL_WINDOW_CHUNK_COUNT = 10;
  private static final int MAX_SAMPLED_CHUNK_COUNT = 32;
  private static final int MAX_TRANSMISSION_COUNT = 6;

  /** Messages that arrive together or not at all. */
  private static final class Bundle {
    private final List<Message> messages = new ArrayList<>(2);
    private int byteCount;
    private int rank = SheddingRanks.MAX_RANK;

    void addMessage(Message message) {
      messages.add(message);
      rank = Math.min(rank, SheddingRanks.getRank(message));
      byteCount += message.getSerializedSize();
    }
  }

  private final Map<Peer, Bundle> openBundles = new LinkedHashMap<>();

  /** Creates the socket of {@code process} on {@code host}. */
  public DirectEndpoint(
      SimulatedNetwork network, SimulatedHost host, SimulatedProcess process, Counters counters) {
    super(network, host, process, counters);
  }

  @Override
  void transmit(Peer peer, Message message, int expectedReplyBytes) {
    if (openBundles.isEmpty()) {
      process.runAtTaskEnd(this::sendOpenBundles);
    }
    Bundle bundle = openBundles.computeIfAbsent(peer, unused -> new Bundle());
    if (bundle.byteCount > 0
        && bundle.byteCount + message.getSerializedSize() > DATAGRAM_PAYLOAD_BYTES) {
      sendBundle(host.getAddress(), peer, bundle);
      bundle = new Bundle();
      openBundles.put(peer, bundle);
    }
    bundle.addMessage(message);
  }

  @Override
  void transmitFromFreshPort(Peer peer, Message message) {
    Bundle bundle = new Bundle();
    bundle.addMessage(message);
    sendBundle(network.allocateFreshPort(host), peer, bundle);
  }

  private void sendOpenBundles() {
    openBundles.forEach((peer, bundle) -> sendBundle(host.getAddress(), peer, bundle));
    openBundles.clear();
  }

  private void sendBundle(InetSocketAddress source, Peer peer, Bundle bundle) {
    Peer sender = new Peer(publicKey, source, null, getLocalPrincipal());
    sendPacket(
        source,
        peer.address(),
        bundle.messages,
        (recipient, random) ->
            bundle.byteCount <= DATAGRAM_PAYLOAD_BYTES
                ? network.sampleDelayMicros(host, recipient, random)
                : sampleTransferMicros(
                    recipient, bundle.byteCount / DATAGRAM_PAYLOAD_BYTES + 1, random),
        endpoint -> deliverBundle(endpoint, peer.publicKey(), sender, bundle));
  }

  private void deliverBundle(
      SimulatedEndpoint endpoint, ByteString recipientKey, Peer sender, Bundle bundle) {
    if (recipientKey.equals(endpoint.publicKey) || recipientKey.equals(Peer.UNKNOWN_KEY)) {
      endpoint.receivePacket(
          sender.address(),
          bundle.byteCount,
          bundle.byteCount <= DATAGRAM_PAYLOAD_BYTES ? bundle.rank : SheddingRanks.EXEMPT,
          () -> bundle.messages.forEach(message -> endpoint.receiveMessage(host, sender, message)));
    }
  }

  /** A transfer takes a round trip for each doubling of its window, then its slowest chunk. */
  private long sampleTransferMicros(SimulatedHost recipient, int chunkCount, Random random) {
    long fastestMicros = Long.MAX_VALUE;
    long slowestMicros = 0;
    for (int chunk = Math.min(chunkCount, MAX_SAMPLED_CHUNK_COUNT); chunk > 0; chunk--) {
      long chunkMicros = sampleChunkMicros(recipient, random);
      if (chunkMicros == LinkModel.LOST) {
        return LinkModel.LOST;
      }
      fastestMicros = Math.min(fastestMicros, chunkMicros);
      slowestMicros = Math.max(slowestMicros, chunkMicros);
    }
    int doublingCount =
        IntMath.log2((chunkCount - 1) / INITIAL_WINDOW_CHUNK_COUNT + 1, RoundingMode.FLOOR);
    return 2 * fastestMicros * doublingCount + slowestMicros;
  }

  /** Each loss of a chunk costs a round trip. */
  private long sampleChunkMicros(SimulatedHost recipient, Random random) {
    for (int lossCount = 0; lossCount < MAX_TRANSMISSION_COUNT; lossCount++) {
      long delayMicros = network.sampleDelayMicros(host, recipient, random);
      if (delayMicros != LinkModel.LOST) {
        return delayMicros * (1 + 2L * lossCount);
      }
    }
    return LinkModel.LOST;
  }
}
