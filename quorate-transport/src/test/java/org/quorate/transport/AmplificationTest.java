package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.transport.TestMessages.createMessage;
import static org.quorate.transport.TransportCounters.BYTES_RECEIVED;
import static org.quorate.transport.TransportCounters.BYTES_SENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.TestNetwork.Delivery;
import org.quorate.transport.TestNetwork.Host;

class AmplificationTest {
  private static final Message REQUEST = createMessage(1, 20);
  private static final long ROUND_TRIP_MILLIS = 100;

  private final TestNetwork network = new TestNetwork(/* seed= */ 1);
  private final Host client = network.addHost();
  private final Host node = network.addHost();

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 1_133, 5_000, 300_000})
  void sendsAtMostThreeTimesTheReceivedBytesToSilentAddress(int replyBytes) {
    node.handler =
        (sender, request) -> {
          for (int id = 1; id <= 5; id++) {
            node.transport.send(sender, createMessage(id, replyBytes));
          }
        };
    client.disconnect();

    client.transport.send(node.getPeer(), REQUEST, replyBytes);
    network.runFor(120_000);

    assertThat(node.getCount(BYTES_SENT)).isBetween(1L, 3 * node.getCount(BYTES_RECEIVED));
    assertThat(node.transport.getPendingBytes()).isZero();
    assertThat(network.getTimerCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 400, 1_133, 1_134, 3_000, 12_000})
  void paddedRequestIsAnsweredInOneRoundTrip(int replyBytes) {
    Message reply = createMessage(2, replyBytes);
    node.handler = (sender, request) -> node.transport.send(sender, reply);
    Host coldClient = network.addHost();

    client.transport.send(node.getPeer(), REQUEST, replyBytes);
    coldClient.transport.send(new Peer(Peer.UNKNOWN_KEY, node.address), REQUEST, replyBytes);
    network.runFor(1_000);

    Delivery expected = new Delivery(node.getPeer(), reply, ROUND_TRIP_MILLIS);
    assertThat(client.deliveries).containsExactly(expected);
    assertThat(coldClient.deliveries).containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void replyPastTheLimitWaitsForOneChallenge(int replyBytes) {
    Message reply = createMessage(2, replyBytes);
    node.handler = (sender, request) -> node.transport.send(sender, reply);

    client.sendMessage(node, REQUEST);
    network.runFor(1_000);

    assertThat(client.deliveries)
        .containsExactly(new Delivery(node.getPeer(), reply, 2 * ROUND_TRIP_MILLIS));
  }

  @Test
  void limitsRepliesFromFreshPort() {
    node.handler =
        (sender, request) -> {
          node.transport.sendFromFreshPort(sender, createMessage(2, 50));
          node.transport.sendFromFreshPort(sender, createMessage(3, 1_000));
        };

    client.sendMessage(node, REQUEST);
    network.runFor(1_000);

    assertThat(client.getMessages()).containsExactly(createMessage(2, 50));
  }

  @Test
  void repeatsLostChallenge() {
    node.handler = (sender, request) -> node.transport.send(sender, createMessage(2, 1_000));
    client.sendMessage(node, REQUEST);
    network.runFor(1);
    network.lossRate = 1;
    network.runFor(ROUND_TRIP_MILLIS);

    network.lossRate = 0;
    network.runFor(2_000);

    assertThat(client.deliveries).hasSize(1);
    assertThat(node.getCount(TransportCounters.CHALLENGES_SENT)).isEqualTo(2);
  }

  @Test
  void omitsPaddingOnceValidated() {
    node.handler = node.transport::send;
    for (int count = 0; count < 2; count++) {
      client.sendMessage(node, REQUEST);
      network.runFor(ROUND_TRIP_MILLIS);
    }
    long bytesBefore = client.getCount(BYTES_SENT);

    client.transport.send(node.getPeer(), REQUEST, 3_000);
    network.runFor(ROUND_TRIP_MILLIS);

    assertThat(client.getCount(BYTES_SENT) - bytesBefore).isEqualTo(57);
  }

  @Test
  void messageAfterReplyWindowIsNotLimited() {
    client.sendMessage(node, REQUEST);
    network.runFor(Connection.REPLY_WINDOW_MILLIS + ROUND_TRIP_MILLIS);

    node.sendMessage(client, createMessage(2, 10_000));
    network.runFor(ROUND_TRIP_MILLIS / 2);

    assertThat(client.deliveries).hasSize(1);
  }

  @Test
  void boundsRepliesThatWaitForValidation() {
    node.handler =
        (sender, request) -> {
          for (int id = 1; id <= 1_000; id++) {
            node.transport.send(sender, createMessage(id, 1_000));
          }
        };

    client.sendMessage(node, REQUEST);
    network.runFor(1_000);

    assertThat(client.deliveries).hasSize(63);
    assertThat(node.getCount(TransportCounters.MESSAGES_OVERFLOW)).isEqualTo(937);
  }
}
