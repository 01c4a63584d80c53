package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quorate.transport.TestMessages.INVITE;
import static org.quorate.transport.TestMessages.createMessage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

@Timeout(60)
class UdpEndpointTest {
  private static final String LOOPBACK = "127.0.0.1";

  private final EventLoop loop = EventLoop.start("endpoint-test");
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  private record Delivery(Peer sender, Message message) {}

  private final class Member {
    final Counters counters = new Counters();
    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final UdpEndpoint endpoint;

    Member(String host, int port) throws IOException {
      endpoint =
          UdpEndpoint.open(
              loop, new InetSocketAddress(host, port), Membership.createClient(INVITE), counters);
      endpoint.start((sender, message) -> deliveries.add(new Delivery(sender, message)));
    }

    Peer getPeer() {
      return endpoint.getLocalPeer();
    }

    void sendMessage(Peer peer, Message message) {
      loop.execute(() -> endpoint.send(peer, message));
    }

    long getCount(String name) {
      return loop.submit(() -> counters.getCounts().getOrDefault(name, 0L)).join();
    }
  }

  @BeforeEach
  void recordFailures() {
    loop.setExceptionHandler(failures::add);
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {LOOPBACK, "::1"})
  void exchangesSmallRequestAndLargestReplyWithUnknownKey(String host) throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null);
    Member client = new Member(host, 0);
    Member node = new Member(host, 0);
    Message request = createMessage(1, 100);
    Message reply = createMessage(2, Network.MAX_MESSAGE_BYTES);

    client.sendMessage(new Peer(Peer.UNKNOWN_KEY, node.getPeer().address()), request);
    assertThat(node.deliveries.take()).isEqualTo(new Delivery(client.getPeer(), request));
    node.sendMessage(client.getPeer(), reply);

    assertThat(client.deliveries.take()).isEqualTo(new Delivery(node.getPeer(), reply));
  }

  @Test
  void packsMessagesOfOneIterationIntoOneDatagram() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);

    loop.execute(
        () -> {
          for (int id = 1; id <= 10; id++) {
            sender.sendMessage(receiver.getPeer(), createMessage(id, 100));
          }
        });

    for (int id = 1; id <= 10; id++) {
      assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(id);
    }
    assertThat(sender.getCount(TransportCounters.DATAGRAMS_SENT)).isEqualTo(1);
  }

  /** A node verifies its directory lock only when this count has changed. */
  @Test
  void raisesArrivalCountForEachDatagram() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);

    for (int id = 1; id <= 3; id++) {
      long previousCount = loop.submit(receiver.endpoint::getArrivalCount).join();
      sender.sendMessage(receiver.getPeer(), createMessage(id, 100));
      assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(id);

      assertThat(loop.submit(receiver.endpoint::getArrivalCount).join())
          .isGreaterThan(previousCount);
    }
  }

  @Test
  void reportsPortInUseAndReleasesPortOnClose() throws Exception {
    int port = PortReservation.reservePorts(InetAddress.getByName(LOOPBACK), 1).getFirstPort();
    Member first = new Member(LOOPBACK, port);

    assertThatThrownBy(() -> new Member(LOOPBACK, port))
        .isInstanceOf(BindException.class)
        .hasMessageContaining("UDP port " + port + " of " + LOOPBACK);
    first.endpoint.close();

    assertThat(new Member(LOOPBACK, port).getPeer().address()).isEqualTo(first.getPeer().address());
  }

  @Test
  void continuesFromNewPortAfterRebind() throws Exception {
    Member client = new Member(LOOPBACK, 0);
    Member node = new Member(LOOPBACK, 0);
    client.sendMessage(node.getPeer(), createMessage(1, 100));
    Peer before = node.deliveries.take().sender();

    loop.submit(
            () -> {
              client.endpoint.rebind();
              return true;
            })
        .get();
    client.sendMessage(node.getPeer(), createMessage(2, 100));
    Peer after = node.deliveries.take().sender();
    node.sendMessage(after, createMessage(3, 50_000));

    assertThat(after).isEqualTo(client.getPeer()).isNotEqualTo(before);
    assertThat(client.deliveries.take().message()).isEqualTo(createMessage(3, 50_000));
  }

  @Test
  void sendsFromFreshPort() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);

    loop.execute(() -> sender.endpoint.sendFromFreshPort(receiver.getPeer(), createMessage(1, 50)));

    Peer source = receiver.deliveries.take().sender();
    assertThat(source.publicKey()).isEqualTo(sender.getPeer().publicKey());
    assertThat(source.address().getPort()).isNotEqualTo(sender.getPeer().address().getPort());
  }

  @Test
  void treatsSendErrorAsLoss() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);
    Peer invalidPort = new Peer(receiver.getPeer().publicKey(), new InetSocketAddress(LOOPBACK, 0));

    sender.sendMessage(invalidPort, createMessage(1, 50));
    sender.sendMessage(receiver.getPeer(), createMessage(2, 50));

    assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(2);
    assertThat(sender.getCount(TransportCounters.SOCKET_ERRORS)).isEqualTo(1);
  }

  @Test
  void appliesInjectedDropAndDelay() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);
    sender.sendMessage(receiver.getPeer(), createMessage(4, 100));
    receiver.sendMessage(sender.getPeer(), receiver.deliveries.take().message());
    sender.deliveries.take();
    AtomicInteger datagramCount = new AtomicInteger();
    long[] delaysMillis = {NetworkConditions.DROP, 50, 0};
    sender.endpoint.setNetworkConditions(
        (local, remote, bytes) -> delaysMillis[datagramCount.getAndIncrement()]);

    loop.execute(
        () -> {
          for (int id = 1; id <= 3; id++) {
            sender.endpoint.send(receiver.getPeer(), createMessage(id, 1_000));
          }
        });

    assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(3);
    assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(2);
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void servesOtherSenderAndTimersWhileFloodExceedsCapacity() throws Exception {
    Member member = new Member(LOOPBACK, 0);
    Member node = new Member(LOOPBACK, 0);
    node.endpoint.start(
        (sender, message) -> {
          if (sender.equals(member.getPeer())) {
            loop.schedule(1, () -> node.endpoint.send(sender, message));
          } else {
            LockSupport.parkNanos(200_000);
          }
        });
    try (EventLoop floodLoop = EventLoop.start("flood")) {
      UdpEndpoint flooder =
          UdpEndpoint.open(
              floodLoop,
              new InetSocketAddress(LOOPBACK, 0),
              Membership.createClient(INVITE),
              new Counters());
      floodLoop.execute(() -> sendFlood(floodLoop, flooder, node.getPeer()));
      while (node.getCount(TransportCounters.DROPPED_OVERLOAD) == 0) {
        Thread.sleep(10);
      }

      // The kernel may drop any datagram, so the member retransmits as the protocol does.
      while (member.deliveries.size() < 10) {
        member.sendMessage(node.getPeer(), createMessage(1, 50));
        Thread.sleep(10);
      }
    }

    assertThat(member.getCount(TransportCounters.DROPPED_OVERLOAD)).isZero();
    assertThat(member.deliveries.take().sender()).isEqualTo(node.getPeer());
  }

  private static void sendFlood(EventLoop floodLoop, UdpEndpoint flooder, Peer target) {
    flooder.send(target, createMessage(1, 1_000));
    floodLoop.schedule(0, () -> sendFlood(floodLoop, flooder, target));
  }

  @Test
  void queueDelayIncludesTheWaitInTheSocketBuffer() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);
    BlockingQueue<Long> delays = new LinkedBlockingQueue<>();
    receiver.endpoint.start((peer, message) -> delays.add(receiver.endpoint.getQueueDelayMillis()));

    loop.execute(
        () -> {
          sender.endpoint.send(receiver.getPeer(), createMessage(1, 50));
          loop.schedule(0, () -> Uninterruptibles.sleepUninterruptibly(200, TimeUnit.MILLISECONDS));
        });

    assertThat(delays.take()).isGreaterThanOrEqualTo(199);
  }

  @Test
  void dropsEmptyAndOversizedDatagrams() throws Exception {
    Member sender = new Member(LOOPBACK, 0);
    Member receiver = new Member(LOOPBACK, 0);
    try (DatagramSocket socket = new DatagramSocket(new InetSocketAddress(LOOPBACK, 0))) {
      for (int length : new int[] {0, 1_201, 9_000}) {
        socket.send(new DatagramPacket(new byte[length], length, receiver.getPeer().address()));
      }
    }

    sender.sendMessage(receiver.getPeer(), createMessage(1, 50));

    assertThat(receiver.deliveries.take().message().getRequestId()).isEqualTo(1);
    while (receiver.getCount(TransportCounters.DATAGRAMS_RECEIVED) < 4) {
      Thread.onSpinWait();
    }
    assertThat(receiver.getCount(TransportCounters.DROPPED_MALFORMED)).isEqualTo(3);
  }
}
