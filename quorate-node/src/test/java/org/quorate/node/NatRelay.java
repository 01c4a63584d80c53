package org.quorate.node;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A NAT without hairpinning between one node and one peer, on loopback. */
final class NatRelay implements AutoCloseable {
  private final DatagramSocket privateSocket =
      new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final DatagramSocket publicSocket =
      new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile @Nullable SocketAddress nodeAddress;

  NatRelay() throws IOException {}

  /** Returns the address at which the node reaches the peer. */
  InetSocketAddress getPeerAddress() {
    return (InetSocketAddress) privateSocket.getLocalSocketAddress();
  }

  /** Returns the source address that the peer sees. It accepts only the peer's datagrams. */
  InetSocketAddress getPublicAddress() {
    return (InetSocketAddress) publicSocket.getLocalSocketAddress();
  }

  void start(InetSocketAddress peerListenAddress) throws IOException {
    publicSocket.connect(peerListenAddress);
    threads.submit(this::forwardOutbound);
    threads.submit(this::forwardInbound);
  }

  @Override
  public void close() {
    privateSocket.close();
    publicSocket.close();
    threads.shutdownNow();
  }

  private Void forwardOutbound() throws IOException {
    while (true) {
      DatagramPacket packet = receivePacket(privateSocket);
      nodeAddress = packet.getSocketAddress();
      publicSocket.send(new DatagramPacket(packet.getData(), packet.getLength()));
    }
  }

  private Void forwardInbound() throws IOException {
    while (true) {
      DatagramPacket packet = receivePacket(publicSocket);
      privateSocket.send(new DatagramPacket(packet.getData(), packet.getLength(), nodeAddress));
    }
  }

  private static DatagramPacket receivePacket(DatagramSocket socket) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[2_048], 2_048);
    socket.receive(packet);
    return packet;
  }
}
