package org.quorate.client.http;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Forwards connections to a server on loopback, and can delay or hold what its clients send. */
final class TcpRelay implements AutoCloseable {
  private static final int QUEUE_BYTES = 4 << 20;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> clients = new CopyOnWriteArrayList<>();
  private final URI target;
  private volatile int heldConnectionCount;
  private volatile Duration delay = Duration.ZERO;
  private volatile @Nullable RateLimiter responseLimiter;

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

  /** Queues the responses of later connections, and forwards them at {@code bytesPerSecond}. */
  void limitResponseRate(int bytesPerSecond) {
    responseLimiter = RateLimiter.create(bytesPerSecond);
  }

  int getConnectionCount() {
    return clients.size();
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
      threads.submit(() -> forwardResponses(server, client));
      threads.submit(() -> forwardRequests(index, client, server));
    }
  }

  private long forwardResponses(Socket server, Socket client) throws IOException {
    RateLimiter limiter = responseLimiter;
    if (limiter == null) {
      return server.getInputStream().transferTo(client.getOutputStream());
    }
    PipedOutputStream queueInput = new PipedOutputStream();
    PipedInputStream queue = new PipedInputStream(queueInput, QUEUE_BYTES);
    threads.submit(() -> server.getInputStream().transferTo(queueInput));
    byte[] buffer = new byte[8_192];
    long byteCount = 0;
    for (int length = queue.read(buffer); length >= 0; length = queue.read(buffer)) {
      limiter.acquire(length);
      client.getOutputStream().write(buffer, 0, length);
      byteCount += length;
    }
    return byteCount;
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
