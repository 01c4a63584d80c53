package org.quorate.gateway;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.client.OperatorCalls;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.client.status.PeerHistory;
import org.quorate.gateway.json.JsonForms;
import org.quorate.protocol.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the network's status on demand, and periodically so that it notices departures. */
final class StatusMonitor implements AutoCloseable {
  /** However many callers ask, the nodes get one request in this time. */
  static final Duration CACHE_DURATION = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(StatusMonitor.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(6);
  private static final long POLL_INTERVAL_SECONDS = 60;

  /** {@code age} runs from the start of the collection, so no node's answer is older. */
  private record Report(
      NetworkStatus status, Stopwatch age, List<PeerHistory.Sighting> silentNodes) {}

  private final QuorateClient client;
  private final PeerHistory history = new PeerHistory();
  private final Supplier<Report> cachedReport =
      Suppliers.memoizeWithExpiration(this::collectReport, CACHE_DURATION)::get;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("quorate-status").build());

  /** The nodes to ask too while no owner is active, because a departed one may have returned. */
  private volatile List<Peer> formerPeers = List.of();

  StatusMonitor(QuorateClient client) {
    this.client = client.withTimeout(STATUS_TIMEOUT);
  }

  void startPolling() {
    var unused =
        poller.scheduleWithFixedDelay(this::pollStatus, 0, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  NetworkStatus getStatus() {
    return cachedReport.get().status();
  }

  String formatStatus() {
    Report report = cachedReport.get();
    return JsonForms.formatStatus(
        report.status(),
        client.getOperatorCalls().getInvite(),
        report.age().elapsed(TimeUnit.MILLISECONDS),
        report.silentNodes());
  }

  @Override
  public void close() {
    poller.shutdown();
  }

  /** Also keeps an idle gateway in contact with the network while its nodes are replaced. */
  void pollStatus() {
    try {
      try {
        var unused = cachedReport.get();
      } catch (ForbiddenException exception) {
        // A member may not read the status, but a route names current nodes too.
        client.locate("status");
      }
    } catch (UnavailableException | CredentialException exception) {
      LOGGER.debug("Cannot collect the status", exception);
    }
  }

  private Report collectReport() {
    Stopwatch age = Stopwatch.createStarted();
    Instant time = Instant.now();
    OperatorCalls calls = client.getOperatorCalls();
    NetworkStatus status =
        calls.getNetworkStatus(
            Stream.concat(calls.getBootstrapPeers().stream(), formerPeers.stream()).toList());
    List<PeerHistory.Sighting> silentNodes = history.recordStatus(status, time);
    formerPeers =
        status.shards().stream().anyMatch(shard -> shard.activeOwnerCount() > 0)
            ? List.of()
            : Stream.concat(
                    silentNodes.stream().map(PeerHistory.Sighting::peer),
                    status.nodes().stream().filter(NodeStatus::isReachable).map(NodeStatus::peer))
                .toList();
    return new Report(status, age, silentNodes);
  }
}
