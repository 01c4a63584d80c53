package org.quorate.transport;

import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quorate.api.Invite;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;

/** Transports on simulated time, joined by seeded links. No socket is opened. */
final class TestNetwork implements Scheduler {
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  final Random random;
  int delayMillis = 50;
  int jitterMillis;
  double lossRate;
  int maxDatagramBytes = Integer.MAX_VALUE;
  double duplicationRate;

  /** Sees each datagram before the link may lose it. */
  Consumer<Datagram> observer = datagram -> {};

  private final TimerQueue timers = new TimerQueue();
  private final Map<InetSocketAddress, Host> hosts = new HashMap<>();
  private long nowMillis;
  private int addressCount;

  record Datagram(InetSocketAddress source, InetSocketAddress target, byte[] bytes) {}

  record Delivery(Peer sender, Message message, long timeMillis) {}

  /** One transport, with an uplink of limited rate and queue. */
  final class Host {
    final Identity identity;
    final Counters counters = new Counters();
    final List<Delivery> deliveries = new ArrayList<>();
    final DatagramTransport transport;
    InetSocketAddress address;
    MessageHandler handler = (sender, message) -> {};
    double uplinkBytesPerMilli = Double.POSITIVE_INFINITY;
    int uplinkQueueBytes = Integer.MAX_VALUE;
    private double uplinkIdleMillis;

    Host(Identity identity, Invite invite, TransportOptions options) {
      this(new Membership(invite, identity, /* isNode= */ false), options);
    }

    Host(Membership membership, TransportOptions options) {
      identity = membership.identity;
      TransportContext context = new TransportContext(TestNetwork.this, random, counters, options);
      transport =
          new DatagramTransport(context, membership, this::sendDatagram, this::handleMessage);
      moveTo(createAddress());
    }

    Peer getPeer() {
      return new Peer(identity.getPublicKey(), address);
    }

    long getCount(String name) {
      return counters.getCounts().getOrDefault(name, 0L);
    }

    List<Message> getMessages() {
      return deliveries.stream().map(Delivery::message).toList();
    }

    void sendMessage(Host receiver, Message message) {
      transport.send(receiver.getPeer(), message);
    }

    /** Changes the address without telling the transport, as a NAT does. */
    void moveTo(InetSocketAddress newAddress) {
      disconnect();
      address = newAddress;
      hosts.put(address, this);
    }

    /** Stops receiving; the host can still send. */
    void disconnect() {
      hosts.remove(address, this);
    }

    private void handleMessage(Peer sender, Message message) {
      deliveries.add(new Delivery(sender, message, nowMillis));
      handler.handleMessage(sender, message);
    }

    private void sendDatagram(Peer remote, byte[] buffer, int length, boolean freshPort) {
      Datagram datagram =
          new Datagram(
              freshPort ? createAddress() : address,
              remote.address(),
              Arrays.copyOf(buffer, length));
      observer.accept(datagram);
      double queueMillis = Math.max(0, uplinkIdleMillis - nowMillis);
      if (queueMillis * uplinkBytesPerMilli > uplinkQueueBytes) {
        return;
      }
      queueMillis += (length + IP_AND_UDP_HEADER_BYTES) / uplinkBytesPerMilli;
      uplinkIdleMillis = nowMillis + queueMillis;
      for (int copy = random.nextDouble() < duplicationRate ? 2 : 1; copy > 0; copy--) {
        if (random.nextDouble() >= lossRate && length <= maxDatagramBytes) {
          long totalMillis = (long) queueMillis + delayMillis + random.nextInt(jitterMillis + 1);
          schedule(totalMillis, () -> deliverDatagram(datagram));
        }
      }
    }
  }

  TestNetwork(long seed) {
    random = new Random(seed);
  }

  /** Returns a network with 2% loss and up to 50 ms of jitter in each direction. */
  static TestNetwork createWideArea(long seed, int delayMillis) {
    TestNetwork network = new TestNetwork(seed);
    network.delayMillis = delayMillis;
    network.jitterMillis = 50;
    network.lossRate = 0.02;
    return network;
  }

  Host addHost() {
    return addHost(TransportOptions.DEFAULT);
  }

  Host addHost(TransportOptions options) {
    return new Host(Identity.generate(random), TestMessages.INVITE, options);
  }

  Host addClone(Host original) {
    return new Host(original.identity, TestMessages.INVITE, TransportOptions.DEFAULT);
  }

  InetSocketAddress createAddress() {
    return new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 1 + addressCount++ % 65_535);
  }

  /** Returns a list that receives every later datagram. */
  List<Datagram> recordDatagrams() {
    List<Datagram> datagrams = new ArrayList<>();
    observer = datagrams::add;
    return datagrams;
  }

  void deliverDatagram(Datagram datagram) {
    Host host = hosts.get(datagram.target());
    if (host != null) {
      host.transport.receiveDatagram(datagram.source(), datagram.bytes());
    }
  }

  void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Returns whether {@code condition} held within {@code timeoutMillis}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long endMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      long nextMillis = nowMillis + Math.max(0, timers.getDelayMillis(nowMillis));
      nowMillis = Math.min(nextMillis, endMillis);
      if (nextMillis > endMillis) {
        return false;
      }
      timers.runDelayed(nowMillis, Runnable::run);
      timers.runImmediate(Runnable::run);
    }
    return true;
  }

  int getTimerCount() {
    timers.getDelayMillis(nowMillis);
    return timers.getEntryCount();
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallClockMillis() {
    throw new AssertionError("the transport must not read the wall clock");
  }

  @Override
  public Timer schedule(long delay, Runnable task) {
    return timers.add(nowMillis, delay, task);
  }
}
