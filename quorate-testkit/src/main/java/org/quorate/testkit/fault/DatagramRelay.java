package org.quorate.testkit.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Carries the datagrams between nodes and clients, so that links can fail without root access.
 *
 * <p>Every endpoint has an alias socket, and a node's alias is the address that it advertises. A
 * datagram from X to the alias of Y is sent to Y from the alias of X. Thread-safe.
 */
final class DatagramRelay implements Closeable {
  /** The distance from a node's advertised port to the port on which it listens. */
  static final int LISTEN_PORT_OFFSET = 32;

  /** A delay makes it likely that a fault falls inside a commit, and reorders datagrams. */
  private static final int MAX_DELAY_MILLIS = 8;

  /** Long enough to observe the locks of one round before the next round arrives. */
  private static final int INTERCEPTION_DELAY_MILLIS = 200;

  /** The probes of other clients come from new ports too, but are shorter. */
  private static final int MIN_INTERCEPTED_DATAGRAM_COUNT = 4;

  private static final int MAX_REPLAY_DELAY_MILLIS = 5_000;
  private static final int MAX_DELAYED_COUNT = 50_000;
  private static final long IDLE_MILLIS = 60_000;
  private static final int SOCKET_BUFFER_BYTES = 1 << 20;

  /** Selects the links that drop everything. A node has its index, and a client a negative one. */
  interface Partition {
    Partition NONE = (sourceIndex, targetIndex) -> false;

    boolean isBlocked(int sourceIndex, int targetIndex);
  }

  private static final class Alias {
    final int index;
    final InetSocketAddress endpoint;
    final DatagramChannel channel;
    boolean isMarked;
    long sentCount;
    long activeMillis;

    Alias(int index, InetSocketAddress endpoint, DatagramChannel channel) {
      this.index = index;
      this.endpoint = endpoint;
      this.channel = channel;
    }
  }

  private record Delayed(long dueMillis, Alias source, Alias target, ByteBuffer bytes) {}

  /** {@code clientIndex} is 0 until a client after {@code newestIndex} is selected. */
  private record Interception(
      int newestIndex, AtomicInteger clientIndex, AtomicBoolean isBlocked) {}

  private final InetAddress host;
  private final Random random;
  private final Selector selector = Selector.open();
  private final Map<Integer, Alias> aliasesByEndpointPort = new HashMap<>();
  private final Queue<Delayed> delayed =
      new PriorityQueue<>(Comparator.comparingLong(Delayed::dueMillis));
  private final ByteBuffer buffer = ByteBuffer.allocate(2_048);
  private final AtomicInteger newestClientIndex = new AtomicInteger();
  private final Thread thread = new Thread(this::relayDatagrams, "relay");
  private final AtomicBoolean blocksMarkedClients = new AtomicBoolean();
  private final Alias marker;
  private volatile Partition partition = Partition.NONE;
  private volatile double badFraction;
  private volatile @Nullable Interception interception;
  private volatile boolean isClosed;

  /** Binds one port from {@code basePort} for each of {@code nodeIndexes}, and starts relaying. */
  DatagramRelay(InetAddress host, int basePort, List<Integer> nodeIndexes, Random random)
      throws IOException {
    this.host = host;
    this.random = random;
    for (int offset = 0; offset < nodeIndexes.size(); offset++) {
      int port = basePort + offset;
      openAlias(nodeIndexes.get(offset), port + LISTEN_PORT_OFFSET, port);
    }
    marker = openAlias(Integer.MAX_VALUE, /* endpointPort= */ 0, /* aliasPort= */ 0);
    thread.setDaemon(true);
    thread.start();
  }

  void setPartition(Partition partition) {
    this.partition = partition;
  }

  /** Returns an address that never answers, and marks each client that sends to it. */
  String getMarkerAddress() throws IOException {
    return host.getHostAddress()
        + ":"
        + ((InetSocketAddress) marker.channel.getLocalAddress()).getPort();
  }

  /** Sets whether datagrams to marked clients are dropped, and returns the previous setting. */
  boolean setMarkedClientsBlocked(boolean isBlocked) {
    return blocksMarkedClients.getAndSet(isBlocked);
  }

  /** Sets the fraction that is lost, and also the fractions that are replayed and damaged. */
  void setBadFraction(double badFraction) {
    this.badFraction = badFraction;
  }

  /** Delays what the next new client sends, until {@link #endInterception}. */
  void interceptNextClient() {
    interception =
        new Interception(newestClientIndex.get(), new AtomicInteger(), new AtomicBoolean());
  }

  /** Drops what the intercepted client sends, and its delayed datagrams. */
  void blockInterceptedClient() {
    requireNonNull(interception).isBlocked().set(true);
  }

  void endInterception() {
    interception = null;
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread);
    for (Alias alias : aliasesByEndpointPort.values()) {
      alias.channel.close();
    }
    selector.close();
  }

  private Alias openAlias(int index, int endpointPort, int aliasPort) throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    channel.bind(new InetSocketAddress(host, aliasPort)).configureBlocking(false);
    Alias alias = new Alias(index, new InetSocketAddress(host, endpointPort), channel);
    channel.register(selector, SelectionKey.OP_READ, alias);
    aliasesByEndpointPort.put(endpointPort, alias);
    return alias;
  }

  private void relayDatagrams() {
    try {
      while (!isClosed) {
        selector.select(delayed.isEmpty() ? 50 : 1);
        long nowMillis = System.nanoTime() / 1_000_000;
        for (SelectionKey key : selector.selectedKeys()) {
          if (key.isValid()) {
            receiveDatagrams((Alias) key.attachment(), nowMillis);
          }
        }
        selector.selectedKeys().clear();
        while (!delayed.isEmpty() && delayed.element().dueMillis() <= nowMillis) {
          Delayed due = delayed.remove();
          if (due.source().channel.isOpen() && !isBlocked(due.source())) {
            due.source().channel.send(due.bytes(), due.target().endpoint);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the relay failed", exception);
    }
  }

  private void receiveDatagrams(Alias target, long nowMillis) throws IOException {
    target.activeMillis = nowMillis;
    for (int count = 0; count < 64; count++) {
      InetSocketAddress sender = (InetSocketAddress) target.channel.receive(buffer.clear());
      if (sender == null) {
        return;
      }
      Alias source = aliasesByEndpointPort.get(sender.getPort());
      if (source == null) {
        closeIdleAliases(nowMillis);
        source = openAlias(newestClientIndex.decrementAndGet(), sender.getPort(), 0);
      }
      source.activeMillis = nowMillis;
      source.sentCount++;
      if (target.equals(marker)) {
        source.isMarked = true;
      } else if (!partition.isBlocked(source.index, target.index)
          && !(target.isMarked && blocksMarkedClients.get())) {
        forwardDatagram(
            source,
            target,
            Arrays.copyOf(buffer.array(), buffer.position()),
            nowMillis + (isIntercepted(source) ? INTERCEPTION_DELAY_MILLIS : 0));
      }
    }
  }

  private boolean isIntercepted(Alias source) {
    Interception current = interception;
    if (current == null
        || source.index >= current.newestIndex()
        || source.sentCount <= MIN_INTERCEPTED_DATAGRAM_COUNT) {
      return false;
    }
    current.clientIndex().compareAndSet(0, source.index);
    return current.clientIndex().get() == source.index;
  }

  private boolean isBlocked(Alias source) {
    Interception current = interception;
    return current != null && current.isBlocked().get() && isIntercepted(source);
  }

  private void forwardDatagram(Alias source, Alias target, byte[] bytes, long nowMillis) {
    if (delayed.size() >= MAX_DELAYED_COUNT) {
      return;
    }
    if (random.nextDouble() >= badFraction) {
      delayed.add(
          new Delayed(
              nowMillis + random.nextInt(MAX_DELAY_MILLIS),
              source,
              target,
              ByteBuffer.wrap(bytes)));
    }
    if (random.nextDouble() < badFraction) {
      delayed.add(
          new Delayed(
              nowMillis + random.nextInt(MAX_REPLAY_DELAY_MILLIS),
              source,
              target,
              ByteBuffer.wrap(bytes)));
    }
    if (random.nextDouble() < badFraction) {
      int index = random.nextInt(bytes.length);
      byte[] damaged = bytes.clone();
      damaged[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      int length = random.nextBoolean() ? index + 1 : bytes.length;
      delayed.add(new Delayed(nowMillis, source, target, ByteBuffer.wrap(damaged, 0, length)));
    }
  }

  private void closeIdleAliases(long nowMillis) throws IOException {
    for (Alias alias : List.copyOf(aliasesByEndpointPort.values())) {
      if (alias.index < 0 && nowMillis - alias.activeMillis > IDLE_MILLIS) {
        aliasesByEndpointPort.remove(alias.endpoint.getPort());
        alias.channel.close();
      }
    }
  }
}
