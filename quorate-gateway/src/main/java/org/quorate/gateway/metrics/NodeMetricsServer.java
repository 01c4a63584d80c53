package org.quorate.gateway.metrics;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.quorate.gateway.http.ConcurrencyLimit;
import org.quorate.gateway.http.Router;
import org.quorate.gateway.http.WebServer;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** Serves a node's metrics and health checks. They hold no key or value, so there is no token. */
public final class NodeMetricsServer {
  /** Each request runs a task on the node's event loop. */
  private static final int MAX_REQUEST_COUNT = 8;

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  private NodeMetricsServer() {}

  /**
   * Starts a server for {@code node}.
   *
   * @throws IOException if {@code address} cannot be bound
   */
  public static WebServer startServer(InetSocketAddress address, QuorateNode node)
      throws IOException {
    PrometheusRegistry registry = new PrometheusRegistry();
    registry.register(StatusMetrics.createNodeCollector(node::getStatus));
    Router router = new Router();
    router.addRoute("GET", "/metrics", MonitoringEndpoints.createMetricsEndpoint(registry));
    MonitoringEndpoints.addHealthRoutes(router, () -> findReadinessProblem(node.getStatus()));
    return new WebServer(
        address,
        MAX_REQUEST_COUNT,
        /* maxStreamCount= */ 0,
        CLIENT_TIMEOUT,
        new ConcurrencyLimit(MAX_REQUEST_COUNT, "requests").limitEndpoint(router),
        (exchange, status, durationNanos) -> {});
  }

  /** Warnings only explain: one about an earlier restart stays after the node has recovered. */
  static Optional<String> findReadinessProblem(StatusReply status) {
    boolean isJoining =
        status.getRolesList().stream()
            .map(StatusReply.Role::getPhase)
            .anyMatch(
                phase ->
                    phase == RolePhase.ROLE_JOINING
                        || phase == RolePhase.ROLE_SUSPENDED
                        || phase == RolePhase.ROLE_ELECTING);
    if ((status.getNode().getEligible() || status.getIneligibleForSpeed()) && !isJoining) {
      return Optional.empty();
    }
    String problem =
        isJoining
            ? "The node is joining or rejoining a shard."
            : "The node is not eligible to own shards.";
    return Optional.of((problem + " " + String.join(" ", status.getWarningsList())).strip());
  }
}
