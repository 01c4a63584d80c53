package org.quorate.client.http;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** The address of one node on loopback, which can cut off each of the node's clients. */
final class UdpRelay implements AutoCloseable {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** One client's socket towards the node, and how many more of its datagrams pass. */
  private static final class Link {
    final DatagramSocket socket = new DatagramSocket(ANY_PORT);
    final AtomicInteger remainingCount = new AtomicInteger();
    volatile boolean isExempt;

    Link() throws IOException {}
  }

  private final DatagramSocket socket = new DatagramSocket(ANY_PORT);
  private final Map<SocketAddress, Link> links = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger targetPort = new AtomicInteger();
  private volatile boolean isBlocked;
  private volatile int maxReplyBytes = Integer.MAX_VALUE;
  private volatile int maxDatagramBytes = Integer.MAX_VALUE;

  UdpRelay() throws IOException {}

  InetSocketAddress getAddress() {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  /** Redirects the clients that are not exempt, and returns the previous port. */
  int replaceNodePort(int port) {
    return targetPort.getAndSet(port);
  }

  void startForwarding(int nodePort) {
    targetPort.set(nodePort);
    threads.submit(() -> forwardRequests(nodePort));
  }

  /** Keeps the clients that have sent a datagram so far from ever being cut off. */
  void exemptClients() {
    links.values().forEach(link -> link.isExempt = true);
  }

  void setBlocked(boolean isBlocked) {
    this.isBlocked = isBlocked;
    links.values().forEach(link -> link.remainingCount.set(isBlocked ? 0 : Integer.MAX_VALUE));
  }

  /** Drops longer datagrams in both directions. */
  void setMaxDatagramBytes(int maxDatagramBytes) {
    this.maxDatagramBytes = maxDatagramBytes;
    setMaxReplyBytes(maxDatagramBytes);
  }

  void setMaxReplyBytes(int maxReplyBytes) {
    this.maxReplyBytes = maxReplyBytes;
  }

  /** Blocks one client now, the next one after it has sent 1 more datagram, and so on. */
  void blockInStages() {
    isBlocked = true;
    AtomicInteger nextCount = new AtomicInteger();
    links.values().stream()
        .filter(link -> !link.isExempt)
        .forEach(link -> link.remainingCount.set(nextCount.getAndIncrement()));
  }

  @Override
  public void close() {
    socket.close();
    links.values().forEach(link -> link.socket.close());
    threads.shutdownNow();
  }

  private Void forwardRequests(int nodePort) throws IOException {
    while (true) {
      DatagramPacket packet = receivePacket(socket);
      SocketAddress client = packet.getSocketAddress();
      if (!links.containsKey(client)) {
        Link added = new Link();
        added.remainingCount.set(isBlocked ? 0 : Integer.MAX_VALUE);
        links.put(client, added);
        threads.submit(() -> forwardReplies(added, client));
      }
      Link link = links.get(client);
      if (link.isExempt
          || (packet.getLength() <= maxDatagramBytes
              && link.remainingCount.getAndDecrement() > 0)) {
        packet.setPort(link.isExempt ? nodePort : targetPort.get());
        link.socket.send(packet);
      }
    }
  }

  private Void forwardReplies(Link link, SocketAddress client) throws IOException {
    while (true) {
      DatagramPacket packet = receivePacket(link.socket);
      if (link.isExempt || (packet.getLength() <= maxReplyBytes && link.remainingCount.get() > 0)) {
        packet.setSocketAddress(client);
        socket.send(packet);
      }
    }
  }

  private static DatagramPacket receivePacket(DatagramSocket source) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[2_048], 2_048);
    source.receive(packet);
    return packet;
  }
}
