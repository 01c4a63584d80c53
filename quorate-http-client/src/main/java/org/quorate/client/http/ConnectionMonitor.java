package org.quorate.client.http;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import okhttp3.Call;
import okhttp3.Connection;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes each HTTP/2 connection on which nothing arrives, not even the answer to a probe.
 * Cancelling a request keeps such a connection. OkHttp's pings would also close one whose download
 * delays their reply. Thread-safe.
 */
final class ConnectionMonitor implements Interceptor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionMonitor.class);

  private static final long CHECK_INTERVAL_SECONDS = 2;
  private static final long PROBE_DELAY_SECONDS = 6;
  private static final long MAX_SILENCE_SECONDS = 14;

  /** Has no thread while idle, and one task for each open connection. */
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final Supplier<Call.Factory> callFactory;
  private final Map<Connection, MonitoredConnection> connections = new ConcurrentHashMap<>();

  ConnectionMonitor(Supplier<Call.Factory> callFactory) {
    this.callFactory = callFactory;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1,
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("quorate-http-monitor")
                .build());
    timer.setKeepAliveTime(MAX_SILENCE_SECONDS, TimeUnit.SECONDS);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  @Override
  public Response intercept(Chain chain) throws IOException {
    Connection connection = chain.connection();
    if (connection == null || connection.protocol() != Protocol.HTTP_2) {
      return chain.proceed(chain.request());
    }
    return connections
        .computeIfAbsent(
            connection,
            unused -> new MonitoredConnection(connection, chain.request().url()).scheduleCheck())
        .sendRequest(chain);
  }

  private final class MonitoredConnection {
    private final Connection connection;
    private final Request probeRequest;
    private final Set<Call> openCalls = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private boolean hasUnansweredRequest;
    private long silenceSeconds;

    MonitoredConnection(Connection connection, HttpUrl apiUrl) {
      this.connection = connection;
      String path = apiUrl.encodedPath();
      String rootPath = path.substring(0, Math.max(path.lastIndexOf("/v1/"), 0));
      probeRequest =
          new Request.Builder()
              .url(apiUrl.newBuilder().encodedPath(rootPath + "/health/live").query(null).build())
              .build();
    }

    Response sendRequest(Chain chain) throws IOException {
      Call call = chain.call();
      openCalls.add(call);
      synchronized (this) {
        hasUnansweredRequest = true;
      }
      try {
        return ObservedBodies.observeResponse(
            chain.proceed(chain.request()), this::recordArrival, () -> openCalls.remove(call));
      } catch (IOException | RuntimeException exception) {
        openCalls.remove(call);
        throw exception;
      }
    }

    MonitoredConnection scheduleCheck() {
      var unused = TIMER.schedule(this::checkSilence, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
      return this;
    }

    private synchronized void recordArrival() {
      hasUnansweredRequest = false;
      silenceSeconds = 0;
    }

    /** Counts checks and not the clock, so a paused process finds no silence. */
    private synchronized long advanceSilence() {
      long previousSeconds = silenceSeconds;
      silenceSeconds =
          hasUnansweredRequest || !openCalls.isEmpty()
              ? previousSeconds + CHECK_INTERVAL_SECONDS
              : 0;
      return previousSeconds;
    }

    private void checkSilence() {
      long seconds = advanceSilence();
      if (connection.socket().isClosed() || seconds >= MAX_SILENCE_SECONDS) {
        connections.remove(connection);
        // Closing a TLS socket may block.
        Gateways.WORKERS.execute(this::closeSocket);
        return;
      }
      if (seconds == PROBE_DELAY_SECONDS) {
        Gateways.WORKERS.execute(this::sendProbe);
      }
      scheduleCheck();
    }

    /** The probe shares the connection, so any response to it counts as an arrival. */
    private void sendProbe() {
      Call probe = callFactory.get().newCall(probeRequest);
      probe.timeout().timeout(MAX_SILENCE_SECONDS, TimeUnit.SECONDS);
      try {
        probe.execute().close();
      } catch (IOException exception) {
        LOGGER.debug("A probe of a silent connection failed", exception);
      }
    }

    private void closeSocket() {
      try {
        // Otherwise a TLS socket's close waits for ever behind a blocked write.
        connection.socket().setSoLinger(/* on= */ true, /* linger= */ 0);
        connection.socket().close();
      } catch (IOException exception) {
        LOGGER.debug("Could not close a silent connection", exception);
      }
    }
  }
}
