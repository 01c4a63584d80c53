package org.quorate.gateway;

import com.google.common.base.Suppliers;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.gateway.http.ConcurrencyLimit;
import org.quorate.gateway.http.Endpoint;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.http.HttpError.Code;
import org.quorate.gateway.http.Router;
import org.quorate.gateway.http.WebServer;
import org.quorate.gateway.metrics.GatewayMetrics;
import org.quorate.gateway.metrics.MonitoringEndpoints;
import org.quorate.gateway.metrics.StatusMetrics;

/**
 * Serves the HTTP API, the status page, metrics and health checks. It keeps no state that a caller
 * depends on, so any request, a retry included, may go to any gateway of the network.
 */
public final class Gateway implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private final Router router = new Router();
  private final AccessGuard guard;
  private final ConcurrencyLimit requestLimit;
  private final StatusMonitor statusMonitor;
  private final WebServer server;

  /**
   * Binds the listen address and starts serving. Close the gateway before {@code client}.
   *
   * @throws IOException if the address cannot be bound
   */
  public Gateway(QuorateClient client, GatewayConfig config) throws IOException {
    guard = new AccessGuard(config);
    requestLimit = new ConcurrencyLimit(config.maxRequestCount(), "requests");
    ConcurrencyLimit watchLimit = new ConcurrencyLimit(config.maxWatchCount(), "watches");
    statusMonitor = new StatusMonitor(client);
    PrometheusRegistry registry = new PrometheusRegistry();
    GatewayMetrics metrics = new GatewayMetrics(registry, router, requestLimit, watchLimit);
    registry.register(StatusMetrics.createNetworkCollector(statusMonitor::getStatus));

    SnapshotReader snapshots = new SnapshotReader();
    ApiEndpoints api = new ApiEndpoints(client, snapshots, metrics::countResult);
    Endpoint watches = watchLimit.limitEndpoint(new WatchEndpoint(client, snapshots));
    // Proxies limit a URL to about 8 kB, so longer key lists come in the body of a POST.
    for (String method : List.of("GET", "POST")) {
      addApiRoute(method, "/v1/snapshot", api::readSnapshot);
      router.addRoute(method, "/v1/watch", guard.requireToken(watches));
    }
    addApiRoute("GET", "/v1/time", api::readTime);
    addApiRoute("POST", "/v1/ids", api::createId);
    addApiRoute("POST", "/v1/transactions", api::commitWithNewId);
    addApiRoute("PUT", "/v1/transactions/{id}", api::commitWithGivenId);
    addApiRoute("GET", "/v1/transactions/{id}", api::peekOutcome);
    addApiRoute("POST", "/v1/transactions/{id}/resolve", api::resolveOutcome);
    addApiRoute("GET", "/v1/locate", api::locateKey);
    addApiRoute(
        "GET", "/v1/status", exchange -> exchange.sendJson(200, statusMonitor.formatStatus()));
    router.addRoute(
        "GET", "/metrics", guard.requireToken(MonitoringEndpoints.createMetricsEndpoint(registry)));
    Supplier<Optional<String>> networkProblem =
        Suppliers.memoizeWithExpiration(() -> probeNetwork(client), StatusMonitor.CACHE_DURATION)
            ::get;
    MonitoringEndpoints.addHealthRoutes(
        router,
        () ->
            requestLimit.isDraining()
                ? Optional.of("the gateway is stopping")
                : networkProblem.get());
    StaticFiles.addRoutes(router);

    server =
        new WebServer(
            config.listenAddress(),
            config.maxRequestCount() + config.maxWatchCount(),
            config.clientTimeout(),
            guard.requireSameSite(this::routeRequest),
            metrics);
    statusMonitor.startPolling();
  }

  /** Returns the root URL, with the port that was bound. */
  public URI getUri() {
    return server.getUri();
  }

  /** Refuses new requests, answers those in flight within their timeouts, and ends the watches. */
  @Override
  public void close() {
    statusMonitor.close();
    requestLimit.drainRequests();
    server.close();
  }

  private void addApiRoute(String method, String template, Endpoint endpoint) {
    router.addRoute(method, template, guard.requireToken(requestLimit.limitEndpoint(endpoint)));
  }

  private void routeRequest(Exchange exchange) throws IOException {
    try {
      router.handleRequest(exchange);
    } catch (UnavailableException exception) {
      throw new HttpError(Code.UNAVAILABLE, String.valueOf(exception.getMessage()));
    }
  }

  /** Needs no quorum: an outage of one shard must not take every gateway out of service. */
  private static Optional<String> probeNetwork(QuorateClient client) {
    try {
      client.withTimeout(PROBE_TIMEOUT).locate("readiness");
      return Optional.empty();
    } catch (UnavailableException exception) {
      return Optional.of("no node answered within " + PROBE_TIMEOUT.toMillis() + " ms");
    }
  }
}
