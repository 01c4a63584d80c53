package org.quorate.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the IDs whose calls have ended as unknown. No gateway may have got such an ID, so nobody
 * else would give it an outcome (promise 4). Thread-safe.
 */
final class UnknownIdResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnknownIdResolver.class);

  /** A retry can commit the ID until then, as over UDP. */
  private static final long DELAY_MILLIS = 20_000;

  private static final long RETRY_MILLIS = 3_000;
  private static final long TIMEOUT_MILLIS = 5_000;

  /** A further ID gets its outcome only when the application resolves it. */
  private static final int MAX_ID_COUNT = 4_096;

  private static final int MAX_RUNNING_COUNT = 16;

  /** Has no thread while idle, so clients share it and never shut it down. */
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  /** Has identity, because a later call with its ID cancels it and may schedule another. */
  private static final class Resolution {
    final TransactionId id;

    Resolution(TransactionId id) {
      this.id = id;
    }
  }

  private final ClientTransport transport;
  private final Map<TransactionId, Resolution> resolutionsById = new HashMap<>();
  private final Deque<Resolution> dueResolutions = new ArrayDeque<>();
  private int runningCount;

  UnknownIdResolver(ClientTransport transport) {
    this.transport = transport;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("quorate-timer").build());
    timer.setKeepAliveTime(1, TimeUnit.MINUTES);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  /**
   * Leaves {@code id} to a new call, and returns whether it was unknown. A resolution that has
   * started runs to its end.
   */
  synchronized boolean removeId(TransactionId id) {
    Resolution resolution = resolutionsById.remove(id);
    dueResolutions.remove(resolution);
    return resolution != null;
  }

  synchronized void recordResult(TransactionResult result) {
    removeId(result.id());
    if (result instanceof TransactionResult.Unknown
        && !transport.abortsUnknownIds()
        && resolutionsById.size() < MAX_ID_COUNT) {
      Resolution resolution = new Resolution(result.id());
      resolutionsById.put(result.id(), resolution);
      scheduleResolution(resolution, DELAY_MILLIS);
    }
  }

  private void scheduleResolution(Resolution resolution, long delayMillis) {
    var unused =
        TIMER.schedule(() -> enqueueResolution(resolution), delayMillis, TimeUnit.MILLISECONDS);
  }

  private synchronized void enqueueResolution(Resolution resolution) {
    if (resolution.equals(resolutionsById.get(resolution.id))) {
      dueResolutions.add(resolution);
      startResolutions();
    }
  }

  private void startResolutions() {
    while (runningCount < MAX_RUNNING_COUNT && !dueResolutions.isEmpty() && !transport.isClosed()) {
      Resolution resolution = dueResolutions.remove();
      runningCount++;
      AsyncCalls.runInBackground(() -> finishResolution(resolution, resolveId(resolution.id)));
    }
  }

  /** Returns false if the resolution has to be repeated. */
  private boolean resolveId(TransactionId id) {
    try {
      return ClientConnection.waitForResult(transport.startResolution(id, TIMEOUT_MILLIS))
          != Outcome.UNKNOWN;
    } catch (UnavailableException exception) {
      return false;
    } catch (RuntimeException rejection) {
      LOGGER.debug("Cannot resolve the unknown transaction {}", id, rejection);
      return true;
    }
  }

  private synchronized void finishResolution(Resolution resolution, boolean isFinal) {
    runningCount--;
    if (isFinal) {
      resolutionsById.remove(resolution.id, resolution);
    } else {
      scheduleResolution(resolution, RETRY_MILLIS);
    }
    startResolutions();
  }
}
