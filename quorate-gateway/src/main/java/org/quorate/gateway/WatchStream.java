package org.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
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
import org.quorate.gateway.http.ResponseStream;
import org.quorate.gateway.json.JsonForms;
import org.quorate.gateway.json.SnapshotChunks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One watch as server-sent events. It keeps only the newest snapshot and state for a slow reader.
 * The response starts with the first event or comment, so an earlier rejection has its own status.
 */
final class WatchStream {
  /**
   * What all watches have in common.
   *
   * @param workers runs listeners and timers, which never wait for the network
   * @param readers runs the blocking reads of large values
   * @param eventBudget bounds those values from their read until they are sent
   */
  record SharedResources(
      ScheduledExecutorService workers, ExecutorService readers, MemoryBudget eventBudget) {}

  /** The progress of reading the values that the watch has left out. */
  private enum ReadPhase {
    NONE,
    DUE,
    RUNNING,
    /** Running, and possibly without the latest change. */
    OUTDATED,
    /** Due again with the next comment. */
    FAILED
  }

  /** {@code records} include the first {@code changeCount} changes that the watch has reported. */
  private record Snapshot(
      Map<String, VersionedValue> records, long changeCount, MemoryBudget.Reservation memory) {}

  /** A watch keeps its latest values, so it downloads no more than this itself. */
  static final int MAX_RETAINED_BYTES = 2 * 1024;

  /** Only a failed write shows that the caller has gone, so an idle stream sends comments. */
  private static final long KEEP_ALIVE_MILLIS = 2_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(WatchStream.class);

  private final SharedResources resources;
  private final Exchange exchange;
  private final QuorateClient client;
  private final List<String> keys;
  private final boolean sendsStates;
  private final boolean hasCallerInvite;

  /** Orders the end of a read with the watch's snapshots, so that no older one follows it. */
  private final Executor listenerCalls;

  // Guarded by this.
  private @Nullable ResponseStream response;
  private @Nullable Snapshot pendingSnapshot;
  private MemoryBudget.@Nullable Reservation memoryInFlight;
  private @Nullable HashCode sentDigest;
  private @Nullable CredentialException rejection;
  private WatchState watchState = WatchState.CONNECTING;
  private WatchState sentState = WatchState.CONNECTING;
  private ReadPhase readPhase = ReadPhase.NONE;
  private long reportedChangeCount;
  private long sentChangeCount;

  /** How many changes the watch had reported before {@link #watchState}. */
  private long precedingChangeCount;

  private boolean isReadUnavailable;
  private boolean isCommentDue;
  private boolean hasStarted;
  private boolean hasEnded;

  WatchStream(
      SharedResources resources,
      Exchange exchange,
      QuorateClient client,
      List<String> keys,
      boolean sendsStates,
      boolean hasCallerInvite) {
    this.resources = resources;
    this.exchange = exchange;
    this.client = client;
    this.keys = keys;
    this.sendsStates = sendsStates;
    this.hasCallerInvite = hasCallerInvite;
    listenerCalls = MoreExecutors.newSequentialExecutor(resources.workers());
  }

  /** Opens the response, or throws if the keys are invalid or the caller may not read them. */
  void startWatch() {
    Watch watch =
        CallerClients.watchSmallSnapshots(
            client,
            keys,
            MAX_RETAINED_BYTES,
            listenerCalls,
            records -> applyChange(() -> acceptSnapshot(records)));
    ResponseStream stream = exchange.openStream(this::pollEvent);
    watch.addFailureListener(error -> applyChange(() -> rejection = error));
    watch.setStateListener(state -> applyChange(() -> acceptState(state)));
    Future<?> timer =
        resources
            .workers()
            .scheduleWithFixedDelay(
                () -> applyChange(this::handleTimer),
                KEEP_ALIVE_MILLIS,
                KEEP_ALIVE_MILLIS,
                TimeUnit.MILLISECONDS);
    exchange.runAfterStream(
        () -> {
          timer.cancel(/* mayInterruptIfRunning= */ false);
          watch.close();
          releaseSnapshots();
        });
    applyChange(() -> response = stream);
  }

  void abortWatch() {
    ResponseStream stream = findResponse();
    if (stream != null) {
      stream.abortResponse();
    }
  }

  private synchronized @Nullable ResponseStream findResponse() {
    return response;
  }

  /** Runs {@code change} under the lock, and then writes the events that are due. */
  private void applyChange(Runnable change) {
    synchronized (this) {
      change.run();
    }
    ResponseStream stream = findResponse();
    if (stream != null) {
      stream.writeParts();
    }
  }

  private void acceptState(WatchState state) {
    watchState = state;
    precedingChangeCount = reportedChangeCount;
  }

  /** {@code records} is empty if the watch has left out large values. */
  private void acceptSnapshot(Map<String, VersionedValue> records) {
    reportedChangeCount++;
    if (readPhase == ReadPhase.RUNNING || readPhase == ReadPhase.OUTDATED) {
      readPhase = ReadPhase.OUTDATED;
    } else if (records.isEmpty()) {
      readPhase = ReadPhase.DUE;
    } else {
      readPhase = ReadPhase.NONE;
      replaceSnapshot(
          new Snapshot(records, reportedChangeCount, resources.eventBudget().createReservation()));
    }
  }

  private void handleTimer() {
    isCommentDue = true;
    // During an outage, retries would occupy the readers that other shards' watches need.
    if (readPhase == ReadPhase.FAILED && watchState != WatchState.DISCONNECTED) {
      readPhase = ReadPhase.DUE;
    }
  }

  private void replaceSnapshot(Snapshot snapshot) {
    isReadUnavailable = false;
    if (pendingSnapshot != null) {
      pendingSnapshot.memory().close();
    }
    pendingSnapshot = snapshot;
    if (hasEnded) {
      releaseSnapshots();
    }
  }

  private synchronized void releaseSnapshots() {
    hasEnded = true;
    releaseSentSnapshot();
    if (pendingSnapshot != null) {
      pendingSnapshot.memory().close();
      pendingSnapshot = null;
    }
  }

  private void releaseSentSnapshot() {
    if (memoryInFlight != null) {
      memoryInFlight.close();
      memoryInFlight = null;
    }
  }

  private void readLargeSnapshot() {
    long changeCount;
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      // The read has the changes that were reported while it was queued.
      readPhase = ReadPhase.RUNNING;
      changeCount = reportedChangeCount;
    }
    MemoryBudget.Reservation memory = resources.eventBudget().createReservation();
    try {
      Map<String, VersionedValue> records = SnapshotReader.readSnapshot(client, keys, memory);
      memory.setSize(SnapshotReader.sumValueBytes(records), client.getTimeout());
      listenerCalls.execute(
          () -> applyChange(() -> finishRead(new Snapshot(records, changeCount, memory))));
    } catch (RuntimeException exception) {
      memory.close();
      LOGGER.debug("A watch will repeat its read", exception);
      applyChange(
          () -> {
            readPhase = ReadPhase.FAILED;
            isReadUnavailable |= exception instanceof UnavailableException;
          });
    }
  }

  private void finishRead(Snapshot snapshot) {
    readPhase = readPhase == ReadPhase.OUTDATED ? ReadPhase.DUE : ReadPhase.NONE;
    replaceSnapshot(snapshot);
  }

  private synchronized @Nullable Iterator<byte[]> pollEvent() {
    releaseSentSnapshot();
    if (hasEnded) {
      return null;
    }
    if (rejection != null) {
      return encodeLastPart(formatRejection(rejection));
    }
    if (readPhase == ReadPhase.DUE && pendingSnapshot == null) {
      readPhase = ReadPhase.RUNNING;
      resources.readers().execute(this::readLargeSnapshot);
    }
    if (!hasStarted) {
      return isCommentDue || pendingSnapshot != null || readPhase != ReadPhase.NONE
          ? startResponse()
          : null;
    }
    if (pendingSnapshot != null) {
      return takeSnapshot(pendingSnapshot);
    }
    WatchState state = isReadUnavailable ? WatchState.DISCONNECTED : watchState;
    // The snapshot with the changes of an outage precedes the state that ends the outage.
    if (sendsStates
        && state != sentState
        && (state == WatchState.DISCONNECTED || sentChangeCount >= precedingChangeCount)) {
      sentState = state;
      return encodePart("event: state\ndata: {\"state\":\"" + JsonForms.getName(state) + "\"}\n\n");
    }
    boolean sendsComment = isCommentDue;
    isCommentDue = false;
    return sendsComment ? encodePart(":\n\n") : null;
  }

  private Iterator<byte[]> startResponse() {
    hasStarted = true;
    exchange.setHeader("Content-Type", "text/event-stream");
    // Tells nginx not to buffer the stream.
    exchange.setHeader("X-Accel-Buffering", "no");
    String text = "retry: 1000\n\n";
    return exchange.getMethod().equals("HEAD") ? encodeLastPart(text) : encodePart(text);
  }

  /** JSON escapes line breaks, so no value can end its event. */
  private @Nullable Iterator<byte[]> takeSnapshot(Snapshot snapshot) {
    pendingSnapshot = null;
    memoryInFlight = snapshot.memory();
    sentChangeCount = snapshot.changeCount();
    HashCode digest = computeDigest(snapshot.records());
    if (digest.equals(sentDigest)) {
      return pollEvent();
    }
    sentDigest = digest;
    String timestamp = ",\"timestamp\":\"" + CallerClients.getObservedTimestamp(client) + "\"";
    return new SnapshotChunks("data: ", snapshot.records(), timestamp, "\n\n");
  }

  /**
   * An error event is final, so a caller that uses the gateway's own invite is left to reconnect.
   */
  private String formatRejection(CredentialException cause) {
    HttpError error =
        hasCallerInvite
            ? HttpError.createUnauthorized(cause)
            : new HttpError(HttpError.Code.UNAVAILABLE, String.valueOf(cause.getMessage()));
    if (!hasStarted) {
      exchange.setErrorHeaders(error);
      return error.formatBody() + "\n";
    }
    return hasCallerInvite ? "event: error\ndata: " + error.formatBody() + "\n\n" : "";
  }

  private Iterator<byte[]> encodeLastPart(String text) {
    hasEnded = true;
    requireNonNull(response).finishResponse();
    return encodePart(text);
  }

  private static Iterator<byte[]> encodePart(String text) {
    return Iterators.singletonIterator(text.getBytes(UTF_8));
  }

  /** After a fork or a revival, an equal version can have another value. */
  private HashCode computeDigest(Map<String, VersionedValue> records) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (String key : keys) {
      VersionedValue record = requireNonNull(records.get(key));
      byte[] value = record.getBytes();
      hasher.putLong(record.getVersion()).putInt(value == null ? -1 : value.length);
      if (value != null) {
        hasher.putBytes(value);
      }
    }
    return hasher.hash();
  }
}
