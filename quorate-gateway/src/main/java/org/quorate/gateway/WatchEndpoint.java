package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.client.Watch;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.json.JsonForms;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a watch as server-sent events. A slow reader skips to the newest snapshot. */
final class WatchEndpoint implements CallerPool.ClientEndpoint {
  /** Only a failed write shows that the caller has gone, so an idle stream sends comments. */
  private static final long KEEP_ALIVE_MILLIS = 2_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(WatchEndpoint.class);
  private static final Executor WORKERS =
      Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build());
  private static final String STATES = "states";

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A stream holds large values only while it reads and sends them. */
  private final SnapshotReader snapshots =
      new SnapshotReader(new MemoryBudget(/* heapDivisor= */ 16, "watches"));

  private final AccessGuard guard;

  WatchEndpoint(AccessGuard guard) {
    this.guard = guard;
  }

  @Override
  public void handleRequest(Exchange exchange, QuorateClient client) throws IOException {
    List<String> keys = ApiEndpoints.readKeys(exchange, STATES);
    EventStream stream = new EventStream(exchange, client, keys, exchange.getFlag(STATES));
    try {
      // A caller without the right to read gets an error in place of a stream.
      client.withTimeout(Duration.ofMillis(KEEP_ALIVE_MILLIS)).findSmallSnapshot(keys, 0);
    } catch (UnavailableException exception) {
      // A watch outlasts an outage.
    }
    try (Watch watch =
        CallerClients.watchSmallSnapshots(
            client, keys, SnapshotReader.MAX_UNRESERVED_BYTES, WORKERS, stream::handleSnapshot)) {
      watch.setStateListener(stream::sendState);
      watch.addFailureListener(stream::handleFailure);
      stream.sendComments();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the gateway is stopping");
    } finally {
      stream.close();
    }
  }

  /** After a fork or a revival, an equal version can have another value. */
  private static HashCode computeDigest(VersionedValue record) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(record.getVersion());
    byte[] value = record.getBytes();
    return (value == null ? hasher : hasher.putBoolean(true).putBytes(value)).hash();
  }

  /** The watch's listeners send the events, and the request's thread the comments. */
  private final class EventStream {
    private final Exchange exchange;
    private final QuorateClient client;
    private final List<String> keys;
    private final boolean sendsStates;
    private final CountDownLatch end = new CountDownLatch(1);

    // Only the listeners use these two, and their calls never overlap.
    private Map<String, HashCode> sentDigests = Map.of();
    private WatchState sentState = WatchState.CONNECTING;

    // Guarded by this.
    private boolean isStarted;
    private @Nullable IOException writeFailure;

    EventStream(Exchange exchange, QuorateClient client, List<String> keys, boolean sendsStates) {
      this.exchange = exchange;
      this.client = client;
      this.keys = keys;
      this.sendsStates = sendsStates;
    }

    /** Returns when the stream has ended. */
    void sendComments() throws IOException, InterruptedException {
      sendText("");
      while (!isHeadRequest() && !end.await(KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS)) {
        sendText(":\n\n");
      }
      synchronized (this) {
        if (writeFailure != null) {
          throw writeFailure;
        }
      }
    }

    /** Sends {@code snapshot}, or reads one if the watch has left out its large values. */
    void handleSnapshot(Map<String, VersionedValue> snapshot) {
      if (!snapshot.isEmpty()) {
        sendSnapshot(snapshot);
        return;
      }
      WatchState initialState = sentState;
      while (end.getCount() > 0) {
        try {
          snapshots.readSnapshot(client, keys, this::sendSnapshot);
          sendState(initialState == WatchState.CONNECTING ? sentState : initialState);
          return;
        } catch (UnavailableException exception) {
          sendState(WatchState.DISCONNECTED);
        } catch (HttpError | IOException exception) {
          LOGGER.debug("A watch continues to wait for memory", exception);
        } catch (CredentialException rejection) {
          handleFailure(rejection);
        }
        var unused = Uninterruptibles.awaitUninterruptibly(end, RETRY_DELAY);
      }
    }

    void sendState(WatchState state) {
      if (sendsStates && state != sentState) {
        sendText("event: state\ndata: {\"state\":\"" + JsonForms.getName(state) + "\"}\n\n");
      }
      sentState = state;
    }

    /** The error is final, so a caller that uses the gateway's own invite is left to reconnect. */
    void handleFailure(CredentialException rejection) {
      if (guard.hasInvite(exchange)) {
        sendText(
            "event: error\ndata: " + HttpError.createUnauthorized(rejection).formatBody() + "\n\n");
      }
      close();
    }

    /** Waits for the write in progress, and prevents all later ones. */
    synchronized void close() {
      end.countDown();
    }

    /** JSON escapes line breaks, so no value can end its event. */
    private void sendSnapshot(Map<String, VersionedValue> snapshot) {
      Map<String, HashCode> digests =
          Map.copyOf(Maps.transformValues(snapshot, WatchEndpoint::computeDigest));
      if (digests.equals(sentDigests)) {
        return;
      }
      sentDigests = digests;
      sendPart(
          output -> {
            output.write("data: ".getBytes(UTF_8));
            JsonForms.writeRecords(output, snapshot);
            output.write("\n\n".getBytes(UTF_8));
          });
    }

    private void sendText(String text) {
      sendPart(output -> output.write(text.getBytes(UTF_8)));
    }

    private synchronized void sendPart(Exchange.ContentWriter part) {
      try {
        if (!isStarted && end.getCount() > 0) {
          isStarted = true;
          exchange.setHeader("Content-Type", "text/event-stream");
          // Tells nginx not to buffer the stream.
          exchange.setHeader("X-Accel-Buffering", "no");
          exchange.sendPart(output -> output.write("retry: 1000\n\n".getBytes(UTF_8)));
        }
        if (end.getCount() > 0 && !isHeadRequest()) {
          exchange.sendPart(part);
        }
      } catch (IOException exception) {
        writeFailure = exception;
        close();
      }
    }

    private boolean isHeadRequest() {
      return exchange.getMethod().equals("HEAD");
    }
  }
}
