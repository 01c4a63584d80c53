package org.quorate.gateway;

import com.google.common.base.Utf8;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.http.Exchange;

/** Admits watches within a share of the heap, and owns the threads that they have in common. */
final class WatchEndpoint implements CallerPool.ClientEndpoint, AutoCloseable {
  private static final String STATES = "states";
  private static final int READER_COUNT = 64;

  // Bytes of heap, as measured in journal/gateway-watches.md.
  private static final int STREAM_BYTES = 13_000;
  private static final int KEY_BYTES = 3_000;

  /** A new client has 28 kB, and its keys and replay windows can grow by 7 kB. */
  private static final int CALLER_CLIENT_BYTES = 35_000;

  /** A client's index of one route. The callers' clients share the routes themselves. */
  private static final int ROUTE_BYTES = 130;

  /** A client downloads no larger map, and then has only the routes that its calls have needed. */
  private static final int MAX_ROUTE_COUNT = 512;

  /** The request has up to 3 bytes for each byte of a key, and the watch has several copies. */
  private static final int KEY_COPY_COUNT = 12;

  private final MemoryBudget watchBudget = new MemoryBudget(/* heapDivisor= */ 2, "watches");
  private final WatchStream.SharedResources resources =
      new WatchStream.SharedResources(
          createPool("quorate-watch-%d", Runtime.getRuntime().availableProcessors()),
          createPool("quorate-watch-reader-%d", READER_COUNT),
          new MemoryBudget(/* heapDivisor= */ 16, "events"));
  private final Set<WatchStream> streams = ConcurrentHashMap.newKeySet();
  private final AccessGuard guard;
  private final QuorateClient gatewayClient;

  WatchEndpoint(AccessGuard guard, QuorateClient gatewayClient) {
    this.guard = guard;
    this.gatewayClient = gatewayClient;
  }

  @Override
  public void handleRequest(Exchange exchange, QuorateClient client) throws IOException {
    List<String> keys =
        ApiEndpoints.readKeys(exchange, STATES, StaleReads.MAX_STALENESS, StaleReads.MIN_TIMESTAMP);
    WatchStream stream =
        new WatchStream(
            resources,
            exchange,
            StaleReads.applyStaleness(exchange, client),
            keys,
            exchange.getFlag(STATES),
            guard.hasInvite(exchange));
    MemoryBudget.Reservation reservation = watchBudget.createReservation();
    streams.add(stream);
    try {
      reservation.setSize(
          estimateBytes(keys)
              + (guard.hasInvite(exchange) ? estimateCallerBytes(gatewayClient) : 0),
          Duration.ZERO);
      stream.startWatch();
    } finally {
      exchange.runAfterStream(
          () -> {
            streams.remove(stream);
            reservation.close();
          });
    }
  }

  /** Ends the watches. */
  @Override
  public void close() {
    streams.forEach(WatchStream::abortWatch);
    resources.workers().shutdown();
    resources.readers().shutdownNow();
  }

  /** Returns the heap of a caller's client, once it has the routes of {@code gatewayClient}. */
  static long estimateCallerBytes(QuorateClient gatewayClient) {
    return CALLER_CLIENT_BYTES
        + (long) ROUTE_BYTES
            * Math.min(CallerClients.getRouteCount(gatewayClient), MAX_ROUTE_COUNT);
  }

  private static long estimateBytes(List<String> keys) {
    return STREAM_BYTES
        + keys.stream()
            .mapToLong(key -> KEY_BYTES + (long) KEY_COPY_COUNT * Utf8.encodedLength(key))
            .sum();
  }

  /** Each watch has a constant number of tasks, which bounds the queue. */
  private static ScheduledThreadPoolExecutor createPool(String nameFormat, int threadCount) {
    ScheduledThreadPoolExecutor pool =
        new ScheduledThreadPoolExecutor(
            threadCount,
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat(nameFormat).build(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.setRemoveOnCancelPolicy(true);
    pool.setKeepAliveTime(1, TimeUnit.MINUTES);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
