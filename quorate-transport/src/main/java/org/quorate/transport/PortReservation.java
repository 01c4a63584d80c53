package org.quorate.transport;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Consecutive UDP ports for the nodes of a local cluster, which stay free while a node is stopped.
 *
 * <p>The TCP ports of the same numbers stay bound, so every other reservation skips them.
 */
public final class PortReservation implements Closeable {
  private static final int MAX_PORT = 65_535;

  // These ports lie below the range from which Linux, macOS and Windows give ports to clients.
  private static final int MIN_RANDOM_PORT = 10_000;
  private static final int MAX_RANDOM_PORT = 30_000;

  /** Keeps the sockets from being collected. Bounded by the number of ports. */
  private static final Queue<PortReservation> OPEN_RESERVATIONS = new ConcurrentLinkedQueue<>();

  private final int firstPort;
  private final Closer sockets;

  private PortReservation(int firstPort, Closer sockets) {
    this.firstPort = firstPort;
    this.sockets = sockets;
  }

  /** Reserves a random range that the kernel gives to no socket with port 0. */
  public static PortReservation reservePorts(InetAddress host, int portCount) throws IOException {
    int minPort = MIN_RANDOM_PORT + new SecureRandom().nextInt(MAX_RANDOM_PORT - MIN_RANDOM_PORT);
    return reservePorts(host, minPort, portCount);
  }

  /** Reserves the first free range at or above {@code minPort}, until it is closed or the exit. */
  public static PortReservation reservePorts(InetAddress host, int minPort, int portCount)
      throws IOException {
    int firstPort = minPort;
    Closer sockets = Closer.create();
    for (int port = minPort; port <= MAX_PORT; port++) {
      try {
        sockets.register(new Socket()).bind(new InetSocketAddress(host, port));
        new DatagramSocket(port, host).close();
      } catch (SocketException exception) {
        sockets.close();
        firstPort = port + 1;
      }
      if (port + 1 - firstPort == portCount) {
        PortReservation reservation = new PortReservation(firstPort, sockets);
        OPEN_RESERVATIONS.add(reservation);
        return reservation;
      }
    }
    sockets.close();
    throw new IOException(
        "cannot bind "
            + portCount
            + " consecutive UDP ports of "
            + host.getHostAddress()
            + " from port "
            + minPort);
  }

  public int getFirstPort() {
    return firstPort;
  }

  @Override
  public void close() throws IOException {
    OPEN_RESERVATIONS.remove(this);
    sockets.close();
  }
}
