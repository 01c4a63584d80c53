package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.WatchState;
import org.quorate.client.QuorateClient;
import org.quorate.client.Watch;
import org.quorate.gateway.http.WebServer;
import org.quorate.node.QuorateNode;

/** The order of a stream's snapshots and states. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class WatchStreamTest {
  private static final List<String> KEYS = List.of("photo");
  private static final Duration TIMEOUT = Duration.ofSeconds(180);

  private final ScheduledExecutorService workers = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService readers = Executors.newSingleThreadExecutor();
  private final MemoryBudget budget = new MemoryBudget(/* heapDivisor= */ 16, "events");

  @AfterEach
  void stopThreads() {
    workers.shutdownNow();
    readers.shutdownNow();
  }

  /** The read of version 2 has its value before the outage, and its memory only afterwards. */
  @Test
  void sendsMissedChangeBeforeStateIfReadSpansOutage(@TempDir Path directory) throws Exception {
    AtomicBoolean isOffline = new AtomicBoolean();
    Thread reader = readers.submit(Thread::currentThread).get();
    try (QuorateNode node = TestGateway.startNode(directory);
        QuorateClient writer = QuorateClient.connect(node.getInvite());
        QuorateClient client =
            MessageFilter.connectClient(
                node.getInvite(),
                message -> isOffline.get() ? Optional.empty() : Optional.of(message));
        WebServer server = startServer(client.withTimeout(TIMEOUT));
        MemoryBudget.Reservation otherStreams = budget.createReservation()) {
      putLargeValue(writer);
      Watch sibling = client.watch(KEYS, records -> {});
      Iterator<String> lines =
          new BufferedReader(
                  new InputStreamReader(
                      server.getUri().toURL().openStream(), StandardCharsets.UTF_8))
              .lines()
              .iterator();
      Iterators.find(lines, line -> line.contains("\"connected\""));
      otherStreams.setSize(Long.MAX_VALUE, TIMEOUT);
      putLargeValue(writer);
      TestGateway.waitUntil(() -> Arrays.toString(reader.getStackTrace()).contains("MemoryBudget"));

      isOffline.set(true);
      Iterators.find(lines, line -> line.contains("\"disconnected\""));
      putLargeValue(writer);
      isOffline.set(false);
      TestGateway.waitUntil(() -> sibling.getState() == WatchState.CONNECTED);
      // The assertion also holds if the stream's own watch reconnects later than this.
      Thread.sleep(5_000);
      otherStreams.setSize(0, Duration.ZERO);

      assertThat(
              Iterators.find(
                  lines, line -> line.matches(".*(\"connected\"|\"polling\"|\"version\":3).*")))
          .contains("\"version\":3");
    }
  }

  private WebServer startServer(QuorateClient client) throws Exception {
    WatchStream.SharedResources resources =
        new WatchStream.SharedResources(workers, readers, budget);
    return new WebServer(
        TestGateway.LOOPBACK,
        /* maxRequestCount= */ 1,
        /* maxStreamCount= */ 1,
        TIMEOUT,
        exchange ->
            new WatchStream(
                    resources,
                    exchange,
                    client,
                    KEYS,
                    /* sendsStates= */ true,
                    /* hasCallerInvite= */ false)
                .startWatch(),
        (exchange, status, durationNanos) -> {});
  }

  private static void putLargeValue(QuorateClient writer) {
    String value = "x".repeat(2 * WatchStream.MAX_RETAINED_BYTES);
    assertThat(
            writer
                .withTimeout(TIMEOUT)
                .runTransaction(transaction -> transaction.put("photo", value))
                .isCommitted())
        .isTrue();
  }
}
