package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.client.Watch;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.json.JsonForms;

/** Streams a watch as server-sent events. A slow reader skips to the newest snapshot. */
final class WatchEndpoint implements CallerPool.ClientEndpoint {
  /** Only a failed write shows that the caller has gone, so an idle stream sends comments. */
  private static final long KEEP_ALIVE_MILLIS = 2_000;

  private static final String STATES = "states";

  private final SnapshotReader snapshots;

  /** A watch holds the snapshot that it sends, and the next one, which may be in transfer. */
  private final MemoryBudget budget = new MemoryBudget(/* heapDivisor= */ 16, "watches");

  WatchEndpoint(SnapshotReader snapshots) {

    this.snapshots = snapshots;
  }

  @Override
  public void handleRequest(Exchange exchange, QuorateClient client) throws IOException {
    List<String> keys = ApiEndpoints.readKeys(exchange, STATES);
    boolean sendsStates = exchange.getFlag(STATES);
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      EventStream stream = new EventStream(exchange, reservation);
      try {
        snapshots.readSnapshot(
            client.withTimeout(Duration.ofMillis(KEEP_ALIVE_MILLIS)), keys, stream::reserveMemory);
      } catch (UnavailableException exception) {
        // A watch outlasts an outage, and reserves its memory with its first snapshot.
      }
      try (Watch watch = client.watch(keys, stream::setSnapshot)) {
        if (sendsStates) {
          watch.setStateListener(stream::setState);
        }
        watch.addFailureListener(stream::setFailure);
        stream.sendEvents();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the gateway is stopping");
    }
  }

  private static final class EventStream {
    private final Exchange exchange;
    private final MemoryBudget.Reservation reservation;
    private final AtomicReference<@Nullable Map<String, VersionedValue>> unsentSnapshot =
        new AtomicReference<>();
    private final Semaphore changes = new Semaphore(0);
    private volatile WatchState state = WatchState.CONNECTING;
    private volatile @Nullable CredentialException failure;

    EventStream(Exchange exchange, MemoryBudget.Reservation reservation) {
      this.exchange = exchange;
      this.reservation = reservation;
    }

    void setSnapshot(Map<String, VersionedValue> snapshot) {
      unsentSnapshot.set(snapshot);
      changes.release();
    }

    void setState(WatchState newState) {
      state = newState;
      changes.release();
    }

    void setFailure(CredentialException rejection) {
      failure = rejection;
      changes.release();
    }

    void reserveMemory(Map<String, VersionedValue> snapshot) {
      long byteCount = SnapshotReader.sumValueBytes(snapshot);
      reservation.setSize(
          byteCount > SnapshotReader.MAX_UNRESERVED_BYTES ? byteCount : 0, Duration.ZERO);
    }

    void sendEvents() throws IOException, InterruptedException {
      exchange.setHeader("Content-Type", "text/event-stream");
      // Tells nginx not to buffer the stream.
      exchange.setHeader("X-Accel-Buffering", "no");
      sendText("retry: 1000\n\n");
      WatchState sentState = WatchState.CONNECTING;
      while (!exchange.getMethod().equals("HEAD")) {
        if (!changes.tryAcquire(KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS)) {
          sendText(":\n\n");
        }
        CredentialException rejection = failure;
        if (rejection != null) {
          sendText(
              "event: error\ndata: "
                  + JsonForms.formatError("unauthorized", String.valueOf(rejection.getMessage()))
                  + "\n\n");
          return;
        }
        // The state is read first, so that "connected" follows the changes of an outage.
        WatchState currentState = state;
        Map<String, VersionedValue> snapshot = unsentSnapshot.getAndSet(null);
        if (snapshot != null) {
          sendSnapshot(snapshot);
        }
        if (currentState != sentState) {
          sentState = currentState;
          sendText("event: state\ndata: {\"state\":\"" + JsonForms.getName(sentState) + "\"}\n\n");
        }
      }
    }

    /** JSON escapes line breaks, so no value can end its event. */
    private void sendSnapshot(Map<String, VersionedValue> snapshot) throws IOException {
      reserveMemory(snapshot);
      exchange.sendPart(
          output -> {
            output.write("data: ".getBytes(UTF_8));
            JsonForms.writeRecords(output, snapshot);
            output.write("\n\n".getBytes(UTF_8));
          });
    }

    private void sendText(String text) throws IOException {
      exchange.sendPart(output -> output.write(text.getBytes(UTF_8)));
    }
  }
}
