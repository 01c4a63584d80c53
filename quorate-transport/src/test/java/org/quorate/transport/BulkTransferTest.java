package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.quorate.transport.TestMessages.createMessage;
import static org.quorate.transport.TransportCounters.BYTES_SENT;
import static org.quorate.transport.TransportCounters.MESSAGES_OVERFLOW;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.transport.TestNetwork.Delivery;
import org.quorate.transport.TestNetwork.Host;

class BulkTransferTest {
  private static final int MEBIBYTE = 1024 * 1024;

  private final TestNetwork network = new TestNetwork(/* seed= */ 1);
  private final Host sender = network.addHost();
  private final Host receiver = network.addHost();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void deliversEachMessageOnceUnderLossReorderingAndDuplication(long seed) {
    runLossyExchange(seed);
  }

  @Test
  void sameSeedProducesSameDatagrams() {
    assertThat(runLossyExchange(/* seed= */ 99)).isEqualTo(runLossyExchange(/* seed= */ 99));
  }

  @Test
  void sendsTwelveChunksInOneFlightAlsoToUnknownKey() {
    Message message = createMessage(1, 12 * Frame.Chunk.DATA_BYTES - SigningKey.SIGNATURE_BYTES);

    sender.transport.send(new Peer(Peer.UNKNOWN_KEY, receiver.address), message);
    network.runFor(100);

    assertThat(receiver.deliveries).containsExactly(new Delivery(sender.getPeer(), message, 50));
    assertThat(sender.transport.getPendingBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answersShortTransferWithOneDatagram(boolean sendsReply) {
    if (sendsReply) {
      receiver.handler =
          (peer, message) ->
              network.schedule(5, () -> receiver.transport.send(peer, createMessage(1, 100)));
    }

    sender.sendMessage(receiver, createMessage(1, 2_000));
    network.runFor(5_000);

    assertThat(receiver.getCount(TransportCounters.DATAGRAMS_SENT)).isEqualTo(1);
    assertThat(sender.deliveries).hasSize(sendsReply ? 1 : 0);
    assertThat(sender.getCount(TransportCounters.CHUNKS_LOST)).isZero();
    assertThat(sender.transport.getPendingBytes()).isZero();
  }

  @Test
  void ignoresEqualMessageOnlyWhileInTransfer() {
    for (int count = 0; count < 3; count++) {
      sender.sendMessage(receiver, createMessage(1, 100_000));
      network.runFor(60);
      assertThat(sender.transport.getPendingBytes()).isEqualTo(100_000);
    }
    network.runFor(5_000);
    assertThat(receiver.deliveries).hasSize(1);

    sender.sendMessage(receiver, createMessage(1, 100_000));
    network.runFor(5_000);

    assertThat(receiver.deliveries).hasSize(2);
  }

  @Test
  void ignoresNewerPageForSameRequestOnlyWhileInTransfer() {
    sender.sendMessage(receiver, createPage(/* requestId= */ 1, /* cursorSequence= */ 1));
    network.runFor(60);
    sender.sendMessage(receiver, createPage(/* requestId= */ 1, /* cursorSequence= */ 2));
    sender.sendMessage(receiver, createPage(/* requestId= */ 2, /* cursorSequence= */ 2));
    network.runFor(5_000);
    sender.sendMessage(receiver, createPage(/* requestId= */ 1, /* cursorSequence= */ 3));
    network.runFor(5_000);

    assertThat(receiver.getMessages())
        .extracting(
            Message::getRequestId, message -> message.getRangeReply().getCursor().getSequence())
        .containsExactly(tuple(1L, 1L), tuple(2L, 2L), tuple(1L, 3L));
  }

  @Test
  void pathThatDropsFullDatagramsPassesNoProbeReplyAndShowsNoProgress() {
    Message probeReply =
        Message.newBuilder().setRangeReply(RangeReply.getDefaultInstance()).build();
    Message smallMessage = createMessage(2, 100);
    network.maxDatagramBytes = 1_000;
    sender.sendMessage(receiver, createMessage(1, 2_500));
    network.runFor(1_000);
    assertThat(receiver.transport.isReceivingFrom(sender.getPeer())).isFalse();
    network.runFor(15_000);
    receiver.sendMessage(sender, smallMessage);
    network.runFor(1_000);

    sender.sendMessage(receiver, probeReply);
    sender.sendMessage(receiver, smallMessage);
    network.runFor(1_000);
    assertThat(receiver.getMessages()).containsExactly(smallMessage);

    network.maxDatagramBytes = Integer.MAX_VALUE;
    network.runFor(5_000);
    sender.sendMessage(receiver, probeReply);
    network.runFor(1_000);
    assertThat(receiver.getMessages()).endsWith(probeReply);
  }

  private static Message createPage(long requestId, long cursorSequence) {
    return createMessage(requestId, 100_000).toBuilder()
        .setRangeReply(
            RangeReply.newBuilder()
                .setCursor(ChangeCursor.newBuilder().setSequence(cursorSequence)))
        .build();
  }

  @Test
  void dropsShortMessagesThatWaitForSecondsButNoLongOne() {
    network.lossRate = 1;
    for (int index = 0; index < 200; index++) {
      sender.sendMessage(receiver, createMessage(index, 2_500));
    }
    Message longMessage = createMessage(200, 20_000);
    sender.sendMessage(receiver, longMessage);
    network.runFor(5_000);

    network.lossRate = 0;
    network.runFor(30_000);

    assertThat(receiver.deliveries)
        .hasSizeLessThan(CongestionWindow.INITIAL_CHUNKS)
        .anyMatch(delivery -> delivery.message().equals(longMessage));
    assertThat(sender.transport.getPendingBytes()).isZero();
  }

  @Test
  void repeatedShortMessageMasksLossOfFirstCopy() {
    Message message = createMessage(1, 2_500);
    network.lossRate = 1;
    sender.sendMessage(receiver, message);
    network.runFor(1);
    network.lossRate = 0;

    sender.sendMessage(receiver, message);
    network.runFor(5_000);

    assertThat(receiver.deliveries).containsExactly(new Delivery(sender.getPeer(), message, 51));
  }

  @Test
  void shardCopyYieldsLinkToCompetingTransfer() {
    sender.uplinkBytesPerMilli = 1_250;
    sender.uplinkQueueBytes = 125_000;
    Host copyReceiver = network.addHost();
    sender.sendMessage(
        copyReceiver,
        createMessage(1, 2_000_000).toBuilder()
            .setRangeReply(RangeReply.getDefaultInstance())
            .build());
    sender.sendMessage(receiver, createMessage(2, 2_000_000));
    sender.sendMessage(receiver, createMessage(3, 2_000_000));

    assertThat(network.runUntil(() -> receiver.deliveries.size() == 2, 60_000)).isTrue();

    assertThat(copyReceiver.transport.getReceivedBytes(sender.getPeer())).isLessThan(1_000_000);
    assertThat(network.runUntil(() -> copyReceiver.deliveries.size() == 1, 60_000)).isTrue();
  }

  @Test
  void pagesOfSimilarSizesArriveInOrder() {
    List<Integer> byteCounts = List.of(250_000, 240_000, 200_000, 5_000);
    for (int index = 0; index < byteCounts.size(); index++) {
      sender.sendMessage(
          receiver,
          createMessage(index + 1, byteCounts.get(index)).toBuilder()
              .setRangeReply(RangeReply.getDefaultInstance())
              .build());
    }
    network.runFor(10_000);

    assertThat(receiver.getMessages())
        .extracting(Message::getRequestId)
        .containsExactly(4L, 1L, 2L, 3L);
  }

  @Test
  void shorterMessagesOvertakeLargeOne() {
    sender.sendMessage(receiver, createMessage(3, MEBIBYTE));
    network.runFor(10);
    sender.sendMessage(receiver, createMessage(2, 5_000));
    sender.sendMessage(receiver, createMessage(1, 100));
    network.runFor(10_000);

    assertThat(receiver.getMessages())
        .extracting(Message::getRequestId)
        .containsExactly(1L, 2L, 3L);
    assertThat(receiver.deliveries.get(0).timeMillis()).isEqualTo(60);
  }

  @Test
  void retransmitsOnlyLostChunks() {
    TestNetwork wideArea = TestNetwork.createWideArea(/* seed= */ 1, /* delayMillis= */ 125);
    Host source = wideArea.addHost();

    BulkBenchmark.copyShard(wideArea, source, wideArea.addHost(), 16, /* parallelCount= */ 8);

    assertThat(source.getCount(BYTES_SENT)).isLessThan(16L * BulkBenchmark.REPLY_BYTES * 11 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32, 256})
  void slowUplinkDeliversToAllPeersWithFewRetransmissions(int queueKib) {
    BulkBenchmark.Upload upload = BulkBenchmark.uploadToPeers(/* seed= */ 1, queueKib);

    assertThat(upload.deliveredCount()).isEqualTo(7);
    assertThat(upload.sentRatio()).isLessThan(1.5);
  }

  @Test
  void jitterDoesNotCollapseWindow() {
    for (long seed = 0; seed < 200; seed++) {
      // Simulated time: the minimum window needs about 30 s for this message.
      assertThat(BulkBenchmark.sendWithHighJitter(seed)).as("seed %d", seed).isLessThan(15_000);
    }
  }

  @Test
  void obeysBandwidthLimit() {
    Host limited = network.addHost(TransportOptions.DEFAULT.withBulkBytesPerSecond(20_000));

    limited.sendMessage(receiver, createMessage(1, 500_000));
    network.runFor(10_000);

    assertThat(limited.getCount(BYTES_SENT)).isLessThan(202_000);
    assertThat(network.runUntil(() -> !receiver.deliveries.isEmpty(), 60_000)).isTrue();
  }

  @Test
  void survivesPartitionShorterThanAbortTimeout() {
    Message message = createMessage(1, MEBIBYTE);
    sender.sendMessage(receiver, message);
    network.runFor(300);

    network.lossRate = 1;
    network.runFor(8_000);
    network.lossRate = 0;
    network.runFor(60_000);

    assertThat(receiver.getMessages()).containsExactly(message);
  }

  @Test
  void releasesMemoryOnBothSidesAfterPermanentPartition() {
    sender.sendMessage(receiver, createMessage(1, MEBIBYTE));
    network.runFor(300);
    assertThat(receiver.transport.getReassemblyBytes()).isEqualTo(MEBIBYTE);

    network.lossRate = 1;
    network.runFor(60_000);

    assertThat(sender.transport.getPendingBytes()).isZero();
    assertThat(receiver.transport.getReassemblyBytes()).isZero();
    assertThat(network.getTimerCount()).isZero();
  }

  @Test
  void boundsSendMemoryAndLeavesSomeForEachFurtherPeer() {
    for (Host target : List.of(receiver, network.addHost(), network.addHost())) {
      for (int id = 1; id <= 7; id++) {
        sender.sendMessage(target, createMessage(id, MEBIBYTE));
      }
    }

    assertThat(sender.transport.getPendingBytes()).isEqualTo((6L + 3 + 2) * MEBIBYTE);
    assertThat(sender.getCount(MESSAGES_OVERFLOW)).isEqualTo(10);
  }

  @Test
  void refusesTransfersPastReassemblyLimitAndAcceptsThemLater() {
    Host small = network.addHost(TransportOptions.DEFAULT.withMaxTransferBytes(2 * MEBIBYTE));
    Message message = createMessage(1, MEBIBYTE);
    for (Host source : List.of(network.addHost(), network.addHost(), sender)) {
      source.sendMessage(small, message);
    }
    network.runFor(100);
    assertThat(small.transport.getReassemblyBytes()).isEqualTo(2L * MEBIBYTE);
    assertThat(sender.transport.getPendingBytes()).isZero();

    network.runFor(10_000);
    sender.sendMessage(small, message);
    network.runFor(10_000);

    assertThat(small.getCount(MESSAGES_OVERFLOW)).isEqualTo(1);
    assertThat(small.getMessages()).containsExactly(message, message, message);
  }

  /** Checks an exchange in both directions, and returns all its datagrams. */
  private static List<ByteString> runLossyExchange(long seed) {
    TestNetwork lossy = new TestNetwork(seed);
    lossy.jitterMillis = 200;
    lossy.lossRate = 0.1;
    lossy.duplicationRate = 0.1;
    List<ByteString> datagrams = new ArrayList<>();
    lossy.observer = datagram -> datagrams.add(ByteString.copyFrom(datagram.bytes()));
    Host first = lossy.addHost();
    Host second = lossy.addHost();
    List<Message> expected = new ArrayList<>();
    for (int id = 1; id <= 10; id++) {
      Message message = createMessage(id, 1_134 + lossy.random.nextInt(1 << (7 + id)));
      expected.add(message);
      first.sendMessage(second, message);
      second.sendMessage(first, message);
      lossy.runFor(lossy.random.nextInt(500));
    }
    lossy.runFor(600_000);

    for (Host host : List.of(first, second)) {
      assertThat(host.getMessages()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(host.transport.getPendingBytes()).isZero();
      assertThat(host.transport.getReassemblyBytes()).isZero();
    }
    assertThat(datagrams).allMatch(bytes -> bytes.size() <= DatagramTransport.MAX_DATAGRAM_BYTES);
    return datagrams;
  }
}
