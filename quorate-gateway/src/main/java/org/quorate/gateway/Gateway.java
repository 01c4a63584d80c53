package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionResult;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.client.UnavailableException;
import org.quorate.gateway.http.ConcurrencyLimit;
import org.quorate.gateway.http.Endpoint;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.http.HttpError.Code;
import org.quorate.gateway.http.Router;
import org.quorate.gateway.http.WebServer;
import org.quorate.gateway.json.JsonForms;
import org.quorate.gateway.metrics.GatewayMetrics;
import org.quorate.gateway.metrics.MonitoringEndpoints;
import org.quorate.gateway.metrics.StatusMetrics;

/**
 * Serves the HTTP API, the status page, metrics and health checks. It keeps no state that a caller
 * depends on, so any request, a retry included, may go to any gateway of the network.
 */
public final class Gateway implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final String GENERATION_HEADER = "Quorate-Generation";

  private final Router router = new Router();
  private final QuorateClient client;
  private final CallerPool callers;
  private final AccessGuard guard;
  private final ConcurrencyLimit requestLimit;
  private final ConcurrencyLimit watchLimit;
  private final StatusMonitor statusMonitor;
  private final WatchEndpoint watches;
  private final WebServer server;

  /**
   * Binds the listen address and starts serving. Close the gateway before {@code client}.
   *
   * @throws IOException if the address cannot be bound
   */
  public Gateway(QuorateClient client, GatewayConfig config) throws IOException {
    checkArgument(
        client.getPrincipal().kind() != Principal.Kind.NODE,
        "the invite of %s cannot run a gateway; use a member's or the full invite",
        client.getPrincipal().describeHolder());
    this.client = client;
    RemoteFunctions functions = new RemoteFunctions();
    callers = new CallerPool(client, functions);
    guard = new AccessGuard(config);
    requestLimit = new ConcurrencyLimit(config.maxRequestCount(), "requests");
    watchLimit = new ConcurrencyLimit(config.maxWatchCount(), "watches");
    statusMonitor = new StatusMonitor(client);
    PrometheusRegistry registry = new PrometheusRegistry();
    GatewayMetrics metrics = new GatewayMetrics(registry, router, requestLimit, watchLimit);
    if (!client.getPrincipal().isMember()) {
      registry.register(StatusMetrics.createNetworkCollector(statusMonitor::getStatus));
    }

    SnapshotReader snapshots =
        new SnapshotReader(new MemoryBudget(/* heapDivisor= */ 10, "snapshots"));
    ApiEndpoints api = new ApiEndpoints(snapshots, functions, metrics::countResult);
    watches = new WatchEndpoint(guard, client);
    // Proxies limit a URL to about 8 kB, so longer key lists come in the body of a POST.
    for (String method : List.of("GET", "POST")) {
      addApiRoute(method, "/v1/snapshot", api::readSnapshot);
      router.addRoute(method, "/v1/watch", selectClient(watchLimit, watches));
    }
    addApiRoute("GET", "/v1/sum", api::readSum);
    addApiRoute("GET", "/v1/list", api::listRecords);
    addApiRoute("POST", "/v1/changes", api::readChanges);
    addApiRoute("GET", "/v1/time", api::readTime);
    addApiRoute("GET", "/v1/network", api::describeNetwork);
    addApiRoute("POST", "/v1/ids", api::createId);
    addApiRoute("POST", "/v1/transactions", api::commitWithNewId);
    addApiRoute("PUT", "/v1/transactions/{id}", api::commitWithGivenId);
    addApiRoute("POST", "/v1/calls", api::commitWithNewId);
    addApiRoute("PUT", "/v1/calls/{id}", api::commitWithGivenId);
    addApiRoute("GET", "/v1/transactions/{id}", api::peekOutcome);
    addApiRoute("POST", "/v1/transactions/{id}/resolve", api::resolveOutcome);
    addApiRoute("GET", "/v1/locate", api::locateKey);
    router.addRoute("GET", "/v1/invite", requestLimit.limitEndpoint(callers::sendConvertedInvite));
    router.addRoute(
        "GET",
        "/v1/status",
        guard.requireToken(
            requestLimit.limitEndpoint(
                exchange -> exchange.sendJson(200, statusMonitor.formatStatus()))));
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
            config.maxRequestCount(),
            config.maxWatchCount(),
            config.clientTimeout(),
            guard.requireAllowedOrigin(this::routeRequest),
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
    watchLimit.refuseRequests();
    requestLimit.drainRequests();
    server.close();
    watches.close();
    callers.close();
  }

  private void addApiRoute(String method, String template, CallerPool.ClientEndpoint endpoint) {
    CallerPool.ClientEndpoint clockedEndpoint =
        (exchange, selectedClient) -> {
          exchange.setClock(() -> DeadlineClock.findMillis(selectedClient));
          exchange.setTimestamp(() -> CallerClients.getObservedTimestamp(selectedClient));
          endpoint.handleRequest(exchange, selectedClient);
        };
    router.addRoute(method, template, selectClient(requestLimit, clockedEndpoint));
  }

  /** Serves a caller with the invite that it presents, and otherwise with the gateway's own. */
  private Endpoint selectClient(ConcurrencyLimit limit, CallerPool.ClientEndpoint endpoint) {
    Endpoint asCaller = limit.limitEndpoint(exchange -> serveCaller(exchange, endpoint));
    Endpoint asGateway =
        guard.requireToken(
            limit.limitEndpoint(
                exchange -> {
                  checkGeneration(exchange);
                  endpoint.handleRequest(exchange, client);
                }));
    return exchange -> (guard.hasInvite(exchange) ? asCaller : asGateway).handleRequest(exchange);
  }

  /** A caller without an invite learns of a restore only by repeating this header. */
  private void checkGeneration(Exchange exchange) {
    String generation = CallerClients.formatGeneration(client);
    exchange.setHeader(GENERATION_HEADER, generation);
    String expectedGeneration = exchange.getHeader(GENERATION_HEADER);
    if (expectedGeneration == null || expectedGeneration.equals(generation)) {
      return;
    }
    List<String> ownNames = Splitter.on(' ').splitToList(generation);
    List<String> callerNames = Splitter.on(' ').splitToList(expectedGeneration);
    if (callerNames.contains(ownNames.get(0)) && !ownNames.contains(callerNames.get(0))) {
      throw new HttpError(
          Code.UNAVAILABLE,
          "this gateway serves generation %s, which the caller has left; restart the gateway with a converted invite"
              .formatted(ownNames.get(0)));
    }
    if (!callerNames.get(0).equals(ownNames.get(0))) {
      throw new HttpError(
          Code.GENERATION_CHANGED,
          "the network was restored or adopted, so discard cached versions; this gateway's %s is %s"
              .formatted(GENERATION_HEADER, generation));
    }
  }

  private void serveCaller(Exchange exchange, CallerPool.ClientEndpoint endpoint)
      throws IOException {
    try {
      callers.serveRequest(exchange, AccessGuard.parseInvite(exchange), endpoint);
    } catch (CredentialException exception) {
      throw HttpError.createUnauthorized(exception);
    }
  }

  private void routeRequest(Exchange exchange) throws IOException {
    try {
      router.handleRequest(exchange);
    } catch (ForbiddenException exception) {
      Map<String, String> details = new LinkedHashMap<>();
      if (exception.getKey() != null) {
        details.put("key", exception.getKey());
      }
      if (exchange.getMethod().equals("PUT") && guard.hasInvite(exchange)) {
        // Every gateway refuses this ID. Without an invite, another may have a different subject.
        details.put("id", ApiEndpoints.parseId(exchange).toString());
      }
      throw new HttpError(Code.FORBIDDEN, String.valueOf(exception.getMessage()), details);
    } catch (TransactionIdReusedException exception) {
      throw new HttpError(
          Code.ID_REUSED,
          String.valueOf(exception.getMessage()),
          Map.of("id", ApiEndpoints.parseId(exchange).toString()));
    } catch (UnavailableException exception) {
      throw new HttpError(Code.UNAVAILABLE, String.valueOf(exception.getMessage()));
    } catch (CredentialException exception) {
      TransactionId id = exception.getTransactionId();
      if (id == null) {
        throw new HttpError(Code.UNAVAILABLE, String.valueOf(exception.getMessage()));
      }
      // The gateway's own credential has ended, so the caller repeats the ID at another gateway.
      exchange.sendJson(504, JsonForms.formatResult(new TransactionResult.Unknown(id)));
    }
  }

  /** Needs no quorum: an outage of one shard must not take every gateway out of service. */
  private static Optional<String> probeNetwork(QuorateClient client) {
    try {
      client.withTimeout(PROBE_TIMEOUT).locate("readiness");
      return Optional.empty();
    } catch (CredentialException exception) {
      return Optional.ofNullable(exception.getMessage());
    } catch (UnavailableException exception) {
      return Optional.of("no node answered within " + PROBE_TIMEOUT.toMillis() + " ms");
    }
  }
}
