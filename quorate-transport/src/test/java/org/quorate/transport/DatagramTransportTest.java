package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.transport.TestMessages.createMessage;
import static org.quorate.transport.TransportCounters.DROPPED_FOREIGN;
import static org.quorate.transport.TransportCounters.DROPPED_MALFORMED;
import static org.quorate.transport.TransportCounters.DROPPED_OVERLOAD;
import static org.quorate.transport.TransportCounters.DROPPED_REPLAYED;
import static org.quorate.transport.TransportCounters.DROPPED_UNAUTHENTIC;
import static org.quorate.transport.TransportCounters.KEY_AGREEMENTS;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.Invite;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.TestNetwork.Datagram;
import org.quorate.transport.TestNetwork.Delivery;
import org.quorate.transport.TestNetwork.Host;

class DatagramTransportTest {
  private static final Message MESSAGE = createMessage(1, 100);

  private final TestNetwork network = new TestNetwork(/* seed= */ 1);
  private final List<Datagram> datagrams = network.recordDatagrams();
  private final Host client = network.addHost();
  private final Host node = network.addHost();

  @Test
  void firstDatagramCarriesRequestAndReplyHasShortHeader() {
    node.handler = node.transport::send;

    client.sendMessage(node, MESSAGE);
    network.runFor(1_000);

    assertThat(client.deliveries).containsExactly(new Delivery(node.getPeer(), MESSAGE, 100));
    assertThat(datagrams).extracting(datagram -> datagram.bytes().length).containsExactly(264, 137);
    assertThat(datagrams).noneMatch(datagram -> containsPlaintext(datagram, MESSAGE));
  }

  /** The first datagram also has the credential, which must not exempt it. */
  @Test
  void headerStatesLowestSheddingRankOfDatagram() {
    for (List<Integer> ranks : List.of(List.of(900, 700), List.of(800), List.of(900, 0))) {
      ranks.forEach(
          rank -> client.sendMessage(node, MESSAGE.toBuilder().setSheddingRank(rank).build()));
      network.runFor(10);
    }

    assertThat(datagrams)
        .extracting(datagram -> DatagramTransport.parseRank(datagram.bytes()))
        .containsExactly(700, 800, 0);
    assertThat(DatagramTransport.parseRank(new byte[0])).isZero();
    assertThat(DatagramTransport.parseRank(Arrays.copyOf(datagrams.get(0).bytes(), 30))).isZero();
  }

  @Test
  void fillsDatagramsUpToTheLimit() {
    for (int id = 1; id <= 21; id++) {
      client.sendMessage(node, createMessage(id, 100));
    }
    client.sendMessage(node, createMessage(23, Frame.Whole.MAX_MESSAGE_BYTES));
    network.runFor(1_000);

    assertThat(node.deliveries).hasSize(22);
    assertThat(datagrams)
        .extracting(datagram -> datagram.bytes().length)
        .containsExactly(1_182, 1_193, 1_200);
  }

  @Test
  void deliversLocalMessageLaterWithoutDatagram() {
    node.sendMessage(node, MESSAGE);
    assertThat(node.deliveries).isEmpty();

    network.runFor(1);

    assertThat(node.getMessages()).containsExactly(MESSAGE);
    assertThat(datagrams).isEmpty();
  }

  @Test
  void flushesAfterHandlerThrowsOnLocalMessage() {
    node.handler =
        (sender, message) -> {
          throw new IllegalStateException("handler failure");
        };
    node.sendMessage(node, MESSAGE);
    node.sendMessage(client, MESSAGE);

    assertThatThrownBy(() -> network.runFor(1)).hasMessage("handler failure");
    node.sendMessage(client, MESSAGE);
    network.runFor(1_000);

    assertThat(client.deliveries).hasSize(2);
  }

  @Test
  void dropsAndCountsOversizedMessage() {
    Message oversized = createMessage(1, Network.MAX_MESSAGE_BYTES + 1);

    client.sendMessage(node, oversized);
    client.sendMessage(node, MESSAGE);
    network.runFor(1_000);

    assertThat(node.deliveries).hasSize(1);
    assertThat(client.getCount(TransportCounters.MESSAGES_OVERSIZED)).isEqualTo(1);
  }

  @Test
  void dropsOtherNetworkAndWrongKeyBeforeKeyAgreement() {
    Host outsider =
        network
        .new Host(client.identity, TestMessages.INVITE.withGeneration(1), TransportOptions.DEFAULT);

    outsider.sendMessage(node, MESSAGE);
    outsider.transport.send(new Peer(Peer.UNKNOWN_KEY, node.address), MESSAGE);
    client.transport.send(new Peer(network.addHost().getPeer().publicKey(), node.address), MESSAGE);
    network.runFor(1_000);

    assertThat(node.deliveries).isEmpty();
    assertThat(node.getCount(DROPPED_FOREIGN)).isEqualTo(3);
    assertThat(node.getCount(KEY_AGREEMENTS)).isZero();
  }

  @Test
  void answersDatagramOfWireVersionTwoWithNotice() {
    // The first 80 bytes of a request that a client of commit da1d1ec sent with this invite.
    Invite invite =
        Invite.parse(
            "quorate:CAISIDKfCcrYADuDpBQMSzQOpzXa1td1zlGQKC3mXcBzFp3aGhEIgIiyoAIQsOoBGICAgCAgASIO"
                + "MTI3LjAuMC4xOjc3MDApQtzQMsKNFHs51651e82");
    byte[] request =
        Base64.getDecoder()
            .decode(
                "J3JUBDylYriKNlyMACXuUNxNJi+n2clQLlAHnzo3pXclL+s/JTlkOXg5PlxXcSfmMork1pP6dQhiSXRe"
                    + "5GZcpo6E3OqrDhcwtqsdiLqaJ+0=");
    Host receiver = network.new Host(node.identity, invite, TransportOptions.DEFAULT);

    receiver.transport.receiveDatagram(client.address, request);

    assertThat(receiver.getCount(TransportCounters.DROPPED_VERSION)).isEqualTo(1);
    assertThat(datagrams).hasSize(1);
    assertThat(datagrams.get(0).bytes()).hasSize(6).startsWith(0, Release.WIRE_VERSION);
  }

  @Test
  void dropsMessageToKeyOfSmallOrder() {
    byte[] smallOrderPoint = new byte[Peer.KEY_BYTES];
    smallOrderPoint[0] = 1;

    client.transport.send(new Peer(ByteString.copyFrom(smallOrderPoint), node.address), MESSAGE);
    network.runFor(1_000);

    assertThat(datagrams).isEmpty();
    assertThat(client.getCount(TransportCounters.MESSAGES_UNDELIVERABLE)).isEqualTo(1);
  }

  @Test
  void dropsEveryTruncationAndBitFlipAndStillAcceptsOriginal() {
    network.lossRate = 1;
    node.handler = node.transport::send;
    client.sendMessage(node, MESSAGE);
    network.runFor(1);

    verifyOnlyOriginalIsAccepted(datagrams.get(0), node);
    network.runFor(1);
    verifyOnlyOriginalIsAccepted(datagrams.get(1), client);
  }

  @Test
  void startsSessionsAtDifferentSequenceNumbers() {
    exchangeMessages(1);

    assertThat(Header.parse(getDatagramsTo(node).get(0).bytes()).sequence())
        .isNotEqualTo(Header.parse(getDatagramsTo(client).get(0).bytes()).sequence());
  }

  @Test
  void dropsReplaysFromAnyAddress() {
    exchangeMessages(200);
    List<Datagram> captured = getDatagramsTo(node);
    datagrams.clear();

    for (Datagram datagram : captured) {
      network.deliverDatagram(datagram);
      network.deliverDatagram(replaceSource(datagram));
    }
    network.runFor(1_000);

    assertThat(node.deliveries).hasSize(200);
    assertThat(node.getCount(DROPPED_REPLAYED)).isEqualTo(400);
    assertThat(datagrams).isEmpty();
  }

  @Test
  void keepsReplayWindowsOfAsManySessionsAsKeys() {
    Host smallNode = network.addHost(TransportOptions.DEFAULT.withMaxCachedKeys(2));
    List<Datagram> firstDatagrams = new ArrayList<>();
    for (int sessionCount = 0; sessionCount < 3; sessionCount++) {
      datagrams.clear();
      client.sendMessage(smallNode, MESSAGE);
      network.runFor(60_000);
      firstDatagrams.add(getDatagramsTo(smallNode).get(0));
    }

    Lists.reverse(firstDatagrams).forEach(network::deliverDatagram);
    network.runFor(1_000);

    assertThat(smallNode.getCount(DROPPED_REPLAYED)).isEqualTo(2);
  }

  @Test
  void replayFromBeforeRestartDoesNotMoveActivePeer() {
    exchangeMessages(1);
    Datagram captured = datagrams.get(0);
    Host restartedClient = restartHost(client);
    Host restartedNode = restartHost(node);
    restartedNode.handler = restartedNode.transport::send;
    for (int count = 0; count < 2; count++) {
      restartedClient.sendMessage(restartedNode, MESSAGE);
      network.runFor(200);
    }

    network.deliverDatagram(replaceSource(captured));
    network.runFor(60_000);

    assertThat(restartedNode.deliveries)
        .extracting(Delivery::sender)
        .containsExactly(client.getPeer(), client.getPeer());
  }

  @Test
  void followsPeerWhoseAddressChanges() {
    exchangeMessages(2);
    Message large = createMessage(7, 5_000);

    client.moveTo(network.createAddress());
    client.sendMessage(node, large);
    network.runFor(1_000);

    assertThat(node.deliveries.get(2).sender()).isEqualTo(client.getPeer());
    assertThat(client.getMessages()).hasSize(3).endsWith(large);
  }

  @Test
  void reachesRestartedPeerOnceShortHeadersExpire() {
    exchangeMessages(2);
    Host restartedNode = restartHost(node);

    network.runFor(2_000);
    client.sendMessage(node, MESSAGE);
    network.runFor(1_000);

    assertThat(restartedNode.getMessages()).containsExactly(MESSAGE);
  }

  @Test
  void clonesAndBothDirectionsNeverShareNonce() {
    exchangeMessages(50);
    for (int index = 0; index < 20; index++) {
      network.addClone(client).sendMessage(node, MESSAGE);
    }
    network.runFor(1_000);

    assertThat(node.deliveries).hasSize(70);
    assertThat(datagrams)
        .extracting(datagram -> ByteString.copyFrom(datagram.bytes(), 1, Header.NONCE_BYTES))
        .doesNotHaveDuplicates();
  }

  @Test
  void evictsKeysAndConnectionsAndThenHasNoTimer() {
    Host smallNode =
        network.addHost(
            new TransportOptions(2, 1 << 20, 1_000, 1_000, 1_000, Release.WIRE_VERSION));
    for (Host sender : List.of(client, network.addHost(), node, node, client)) {
      sender.sendMessage(smallNode, MESSAGE);
      network.runFor(60_000);
    }

    assertThat(smallNode.deliveries).hasSize(5);
    assertThat(smallNode.getCount(KEY_AGREEMENTS)).isEqualTo(4);
    assertThat(network.getTimerCount()).isZero();
  }

  @Test
  void limitsFloodingSenderOnlyAndRecovers() {
    Host limited =
        network.addHost(new TransportOptions(100, 1 << 20, 100, 100, 100, Release.WIRE_VERSION));

    for (int id = 1; id <= 1_000; id++) {
      client.sendMessage(limited, createMessage(id, 1_000));
    }
    node.sendMessage(limited, MESSAGE);
    network.runFor(1_000);
    client.sendMessage(limited, MESSAGE);
    network.runFor(1_000);

    assertThat(limited.getCount(DROPPED_OVERLOAD)).isEqualTo(900);
    assertThat(limited.getMessages()).hasSize(102).endsWith(MESSAGE, MESSAGE);
  }

  @Test
  void limitsKeyAgreementsButServesKnownSenders() {
    Host limited =
        network.addHost(new TransportOptions(100, 1 << 20, 100, 10, 100, Release.WIRE_VERSION));
    client.sendMessage(limited, MESSAGE);
    network.runFor(1_000);

    for (int index = 0; index < 50; index++) {
      network.addHost().sendMessage(limited, MESSAGE);
    }
    client.sendMessage(limited, MESSAGE);
    network.runFor(1_000);

    assertThat(limited.getCount(KEY_AGREEMENTS)).isEqualTo(11);
    assertThat(limited.deliveries).hasSize(12);
    assertThat(limited.deliveries.get(11).sender()).isEqualTo(client.getPeer());
  }

  @Test
  void closeSendsQueuedMessagesAndCancelsTimers() {
    Host closing = network.addHost();
    node.disconnect();
    closing.sendMessage(node, MESSAGE);
    closing.sendMessage(node, createMessage(2, 100_000));

    closing.transport.close();
    network.runFor(100);

    assertThat(datagrams.get(0).bytes()).hasSize(264);
    assertThat(closing.transport.getPendingBytes()).isZero();
    assertThat(network.getTimerCount()).isZero();
  }

  private void verifyOnlyOriginalIsAccepted(Datagram original, Host receiver) {
    byte[] bytes = original.bytes();
    for (int length = 0; length < bytes.length; length++) {
      receiver.transport.receiveDatagram(original.source(), Arrays.copyOf(bytes, length));
    }
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      receiver.transport.receiveDatagram(original.source(), flipped);
    }
    assertThat(receiver.deliveries).isEmpty();
    assertThat(
            receiver.getCount(DROPPED_MALFORMED)
                + receiver.getCount(DROPPED_FOREIGN)
                + receiver.getCount(DROPPED_UNAUTHENTIC))
        .isEqualTo(bytes.length * 9L);

    network.deliverDatagram(original);

    assertThat(receiver.getMessages()).containsExactly(MESSAGE);
  }

  private void exchangeMessages(int count) {
    node.handler = node.transport::send;
    for (int index = 0; index < count; index++) {
      client.sendMessage(node, MESSAGE);
      network.runFor(200);
    }
  }

  private Host restartHost(Host host) {
    host.transport.close();
    Host restarted = network.addClone(host);
    restarted.moveTo(host.address);
    return restarted;
  }

  private List<Datagram> getDatagramsTo(Host host) {
    return datagrams.stream().filter(datagram -> datagram.target().equals(host.address)).toList();
  }

  private Datagram replaceSource(Datagram datagram) {
    return new Datagram(network.createAddress(), datagram.target(), datagram.bytes());
  }

  private static boolean containsPlaintext(Datagram datagram, Message message) {
    byte[] sample = Arrays.copyOfRange(message.toByteArray(), 20, 28);
    return Bytes.indexOf(datagram.bytes(), sample) >= 0;
  }
}
