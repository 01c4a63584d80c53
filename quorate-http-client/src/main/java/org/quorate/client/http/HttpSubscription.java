package org.quorate.client.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import okhttp3.Call;
import okhttp3.OkHttpClient;
import okhttp3.Response;
import okhttp3.sse.EventSource;
import okhttp3.sse.EventSourceListener;
import okhttp3.sse.EventSources;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.client.ClientTransport;
import org.quorate.protocol.Staleness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one watch's server-sent events on a thread of its own, and reconnects until it is closed.
 */
final class HttpSubscription implements ClientTransport.Subscription {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpSubscription.class);

  /** A gateway writes to a watch every 2 s, so a longer gap means a dead connection. */
  private static final long IDLE_TIMEOUT_MILLIS = 15_000;

  private static final long MAX_ACCEPTANCE_MILLIS = 3_000;
  private static final long READ_TIMEOUT_MILLIS = 20_000;
  private static final long MAX_BACKOFF_MILLIS = 10_000;

  private final HttpTransport transport;
  private final Gateways gateways;
  private final HttpWatches watches;
  private final HttpWatches.Floor floor;
  private final List<String> keys;
  private final @Nullable Staleness staleness;
  private final ClientTransport.WatchEvents events;

  /** Opens after the first response or failure. */
  private final CountDownLatch firstResponse = new CountDownLatch(1);

  private final CountDownLatch end = new CountDownLatch(1);

  /** The newest event that waits for the listener. */
  private final AtomicReference<@Nullable Map<String, VersionedValue>> pendingRecords =
      new AtomicReference<>();

  private volatile @Nullable Call call;
  private volatile @Nullable RuntimeException rejection;

  /** Used only by deliveries, which never overlap. */
  private Map<String, VersionedValue> deliveredRecords = ImmutableMap.of();

  /** The connections since the latest event. Used only by the reading thread. */
  private int retryCount;

  HttpSubscription(
      HttpTransport transport,
      Gateways gateways,
      HttpWatches watches,
      List<String> keys,
      @Nullable Staleness staleness,
      ClientTransport.WatchEvents events) {
    this.transport = transport;
    this.gateways = gateways;
    this.watches = watches;
    this.keys = keys;
    this.staleness = staleness;
    this.events = events;
    floor = watches.addWatch(keys);
    Gateways.WORKERS.execute(this::readStreams);
  }

  @Override
  public void checkAcceptance(long timeoutMillis) {
    var unused =
        Uninterruptibles.awaitUninterruptibly(
            firstResponse, Math.min(timeoutMillis, MAX_ACCEPTANCE_MILLIS), TimeUnit.MILLISECONDS);
    RuntimeException error = rejection;
    if (error != null) {
      throw error;
    }
  }

  @Override
  public void close() {
    end.countDown();
    floor.close();
    cancelStream();
  }

  private void cancelStream() {
    Call current = call;
    if (current != null) {
      current.cancel();
    }
  }

  private boolean hasEnded() {
    return end.getCount() == 0 || gateways.isClosed();
  }

  private void readStreams() {
    byte[] body = ApiJson.encodeKeys(keys);
    for (int index = gateways.getPreferredIndex(); ; index = (index + 1) % gateways.getCount()) {
      String query = staleness == null ? "" : "&" + HttpTransport.formatStaleness(staleness);
      GatewayRequest request = new GatewayRequest("POST", "watch?states=true" + query, body);
      OkHttpClient http =
          gateways
              .getHttp()
              .newBuilder()
              .readTimeout(IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .build();
      Call next = http.newCall(gateways.createRequest(index, request));
      call = next;
      if (hasEnded()) {
        return;
      }
      readStream(next);
      firstResponse.countDown();
      events.reportState(WatchState.DISCONNECTED);
      var unused =
          Uninterruptibles.awaitUninterruptibly(
              end,
              Gateways.drawBackoffMillis(retryCount++, MAX_BACKOFF_MILLIS),
              TimeUnit.MILLISECONDS);
    }
  }

  private void readStream(Call next) {
    try (Response response = next.execute()) {
      if (!response.isSuccessful()) {
        readError(response);
      } else if (!hasEnded()) {
        firstResponse.countDown();
        EventSources.processResponse(response, new StreamListener());
      }
    } catch (IOException exception) {
      LOGGER.debug("A watch reconnects", exception);
    } catch (RuntimeException exception) {
      handleRejection(exception);
    }
  }

  private void readError(Response response) {
    try {
      GatewayCall.readAnswer(response, gateways.getInvite());
    } catch (IOException exception) {
      if (retryCount == 0) {
        LOGGER.warn("A watch reconnects after an error response: {}", exception.getMessage());
      }
    }
  }

  private void handleRejection(RuntimeException error) {
    rejection = error;
    close();
    if (error instanceof CredentialException credentialError) {
      events.reportFailure(credentialError);
    } else {
      LOGGER.warn("A gateway has rejected a watch, which has ended: {}", error.getMessage());
    }
  }

  /** Another gateway may reach the nodes. */
  private void handleState(WatchState state) {
    events.reportState(state);
    if (state == WatchState.DISCONNECTED && gateways.getCount() > 1) {
      cancelStream();
    }
  }

  private boolean deliverSnapshot(Consumer<Map<String, VersionedValue>> listener) {
    try {
      return readAndDeliver(listener);
    } finally {
      floor.releaseCommits();
    }
  }

  private boolean readAndDeliver(Consumer<Map<String, VersionedValue>> listener) {
    Map<String, VersionedValue> records = requireNonNull(pendingRecords.getAndSet(null));
    try {
      // Two watches never wait for each other, because each waits only before it delays others.
      watches.awaitDeliveries(records.keySet());
      for (int readCount = 0; !floor.permitsRecords(records); readCount++) {
        if (readCount > 0) {
          floor.delayCommits();
        }
        floor.resetVersions();
        records = transport.fetchRecords(keys, staleness, READ_TIMEOUT_MILLIS);
      }
    } catch (RuntimeException exception) {
      // The next connection reports the cause, or starts with a snapshot.
      floor.requireRead();
      cancelStream();
      return false;
    }
    watches.observeRecords(records);
    floor.finishRead();
    // A new connection starts with the current records, which the listener may have.
    if (!records.equals(deliveredRecords) && !hasEnded()) {
      deliveredRecords = records;
      listener.accept(records);
    }
    return true;
  }

  private final class StreamListener extends EventSourceListener {
    @Override
    public void onEvent(
        EventSource source, @Nullable String id, @Nullable String type, String data) {
      try {
        if (type == null) {
          JsonObject event = JsonObject.parseObject(data);
          gateways.recordTimestamp(event.findString("timestamp"));
          if (pendingRecords.getAndSet(ApiJson.decodeRecords(event, keys)) == null) {
            events.offerSnapshot(HttpSubscription.this::deliverSnapshot);
          }
          retryCount = 0;
        } else if (type.equals("state")) {
          JsonObject.parseObject(data)
              .findConstant("state", WatchState.values())
              .ifPresent(HttpSubscription.this::handleState);
        } else if (type.equals("error")) {
          handleRejection(ApiJson.decodeRejection(JsonObject.parseObject(data)));
        }
      } catch (IOException exception) {
        LOGGER.warn("A watch reconnects after a malformed event: {}", exception.getMessage());
        cancelStream();
      }
    }
  }
}
