package org.quorate.gateway.http;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.quorate.gateway.http.HttpError.Code;
import org.quorate.gateway.json.JsonForms;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP/1.1 server with one thread for each request in flight, and none for a stream. Every error
 * response is JSON.
 */
public final class WebServer implements AutoCloseable {
  /** Receives each request after its response. */
  public interface Observer {
    void observeResponse(Exchange exchange, int status, long durationNanos);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(WebServer.class);

  /** Fits a query with the most keys of the greatest length, every byte percent-encoded. */
  private static final int MAX_HEADER_BYTES = 128 * 1024;

  /** Threads beyond the endpoint's own limits, for Jetty, health checks and refusals. */
  private static final int SPARE_THREAD_COUNT = 32;

  private static final int SPARE_CONNECTION_COUNT = 1_024;

  private final Server server;
  private final ServerConnector connector;
  private final InetSocketAddress address;
  private final int headerBudgetBytes;
  private final ConnectionDeadlines deadlines;
  private final RateLimiter overloadLogLimit = RateLimiter.create(/* permitsPerSecond= */ 0.1);
  private final Semaphore bodyBudget = new Semaphore(Exchange.MAX_BUFFERED_BODY_BYTES);

  /**
   * Binds {@code address} and starts serving.
   *
   * @param maxRequestCount how many requests {@code endpoint} keeps in flight at most
   * @param maxStreamCount how many streams {@code endpoint} keeps open at most
   * @param clientTimeout the time that a client gets for its headers, its body, and each write
   * @throws IOException if the address cannot be bound
   */
  public WebServer(
      InetSocketAddress address,
      int maxRequestCount,
      int maxStreamCount,
      Duration clientTimeout,
      Endpoint endpoint,
      Observer observer)
      throws IOException {
    this.address = address;
    deadlines = new ConnectionDeadlines(clientTimeout);
    QueuedThreadPool threads = new QueuedThreadPool(maxRequestCount + SPARE_THREAD_COUNT, 4);
    threads.setName("quorate-http");
    threads.setDaemon(true);
    threads.setStopTimeout(1_000);
    server = new Server(threads);
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    // Jetty's cache would replace a token with an earlier one that differs only in case.
    configuration.setHeaderCacheSize(0);
    // A header takes about 6 times its size while it is parsed.
    headerBudgetBytes =
        (int)
            Math.min(
                Runtime.getRuntime().maxMemory() / 48,
                ((long) maxRequestCount + maxStreamCount) * MAX_HEADER_BYTES);
    connector = new BoundedConnector(server, configuration, headerBudgetBytes);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(SPARE_CONNECTION_COUNT);
    // An idle timeout would fail the write that ends a long wait for the network.
    connector.setIdleTimeout(0);
    connector.addEventListener(deadlines);
    server.addConnector(connector);
    server.addBean(
        new NetworkConnectionLimit(
            maxRequestCount + maxStreamCount + SPARE_CONNECTION_COUNT, server));
    server.setErrorHandler(this::handleProtocolError);
    server.setHandler(new EndpointHandler(endpoint, observer));
    try {
      server.start();
    } catch (Exception exception) {
      close();
      throw new IOException(
          "cannot listen on TCP address %s: %s"
              .formatted(
                  formatAddress(address.getPort()),
                  Throwables.getRootCause(exception).getMessage()),
          exception);
    }
    deadlines.sweepConnections(server.getScheduler());
  }

  /** Returns the root URL, with the port that was bound. */
  public URI getUri() {
    return URI.create("http://" + formatAddress(connector.getLocalPort()) + "/");
  }

  /** Closes every connection, and interrupts the requests that do not end soon. */
  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private String formatAddress(int port) {
    return HostAndPort.fromParts(InetAddresses.toAddrString(address.getAddress()), port).toString();
  }

  /** Reports a request that Jetty itself rejects, such as one with oversized headers. */
  private boolean handleProtocolError(Request request, Response response, Callback callback) {
    response.setStatus(
        requireNonNullElse(BoundedConnector.findRejectionStatus(request), response.getStatus()));
    Code code =
        switch (response.getStatus()) {
          case 429 -> Code.OVERLOADED;
          case 500 -> Code.INTERNAL;
          default -> Code.BAD_REQUEST;
        };
    String message =
        switch (response.getStatus()) {
          case 414, 431 ->
              "the URL and headers exceed the limit of %s bytes or %s fields"
                  .formatted(MAX_HEADER_BYTES, BoundedConnector.MAX_FIELD_COUNT);
          case 429 ->
              "long URLs and headers have reached the limit of %s bytes"
                  .formatted(headerBudgetBytes);
          default -> String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
        };
    if (code == Code.OVERLOADED) {
      logOverload(message);
      response.getHeaders().put("Retry-After", "1");
    }
    response.getHeaders().put("Content-Type", Exchange.JSON_TYPE);
    Content.Sink.write(
        response, true, JsonForms.formatError(JsonForms.getName(code), message), callback);
    return true;
  }

  private void logOverload(String message) {
    if (overloadLogLimit.tryAcquire()) {
      LOGGER.warn("Refusing requests: {}", message);
    }
  }

  private final class EndpointHandler extends Handler.Abstract {
    private final Endpoint endpoint;
    private final Observer observer;

    EndpointHandler(Endpoint endpoint, Observer observer) {
      this.endpoint = endpoint;
      this.observer = observer;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
      long startNanos = System.nanoTime();
      Connection connection = request.getConnectionMetaData().getConnection();
      deadlines.cancelDeadline(connection);
      // The idle timeout of Exchange.readBody ends only a read that is in progress.
      request.addIdleTimeoutListener(timeout -> false);
      Exchange exchange = new Exchange(request, response, deadlines, bodyBudget);
      exchange.setHeader("Cache-Control", "no-store");
      exchange.setHeader("X-Content-Type-Options", "nosniff");
      exchange.setHeader("Cross-Origin-Resource-Policy", "same-origin");
      CompletableFuture<@Nullable Void> completion;
      try {
        serveRequest(exchange);
        completion = exchange.getCompletion();
      } catch (IOException exception) {
        completion = CompletableFuture.failedFuture(exception);
      } finally {
        exchange.releaseBody();
      }
      var unused =
          completion.whenComplete(
              (result, failure) -> {
                if (failure == null) {
                  observer.observeResponse(
                      exchange, response.getStatus(), System.nanoTime() - startNanos);
                  deadlines.startDeadline(connection);
                  callback.succeeded();
                } else {
                  LOGGER.debug("A connection failed", failure);
                  connection.getEndPoint().close();
                  callback.failed(new EofException(failure));
                }
              });
      return true;
    }

    private void serveRequest(Exchange exchange) throws IOException {
      try {
        endpoint.handleRequest(exchange);
      } catch (HttpError error) {
        if (error.code == Code.OVERLOADED) {
          logOverload(String.valueOf(error.getMessage()));
        }
        exchange.sendError(error);
      } catch (IllegalArgumentException exception) {
        exchange.sendError(new HttpError(Code.BAD_REQUEST, String.valueOf(exception.getMessage())));
      } catch (RuntimeException | Error exception) {
        LOGGER.error("Failed on {} {}", exchange.getMethod(), exchange.getPath(), exception);
        exchange.sendError(new HttpError(Code.INTERNAL, "internal error; see the server's log"));
      }
    }
  }
}
