package org.quorate.client.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards connections to a server on loopback, and can delay or hold what its clients send. */
final class TcpRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> clients = new CopyOnWriteArrayList<>();
  private final URI target;
  private volatile int heldConnectionCount;
  private volatile Duration delay = Duration.ZERO;

  TcpRelay(URI target) throws IOException {
    this.target = target;
    threads.submit(this::acceptConnections);
  }

  URI getUrl() {
    return URI.create(target.getScheme() + "://127.0.0.1:" + listener.getLocalPort());
  }

  void holdOpenConnections() {
    heldConnectionCount = clients.size();
  }

  /** Holds or releases every connection, as a paused server does. */
  void setPaused(boolean isPaused) {
    heldConnectionCount = isPaused ? Integer.MAX_VALUE : 0;
  }

  void setDelay(Duration delay) {
    this.delay = delay;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    for (Socket client : clients) {
      client.close();
    }
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      int index = clients.size();
      clients.add(client);
      Socket server = new Socket(target.getHost(), target.getPort());
      threads.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
      threads.submit(() -> forwardRequests(index, client, server));
    }
  }

  private Void forwardRequests(int index, Socket client, Socket server) throws Exception {
    byte[] buffer = new byte[8_192];
    try (server) {
      for (int length = client.getInputStream().read(buffer);
          length >= 0;
          length = client.getInputStream().read(buffer)) {
        Thread.sleep(delay.toMillis());
        TestNetwork.waitUntil(() -> index >= heldConnectionCount);
        server.getOutputStream().write(buffer, 0, length);
      }
    }
    return null;
  }
}
