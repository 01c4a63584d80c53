package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/** One client identity: a key pair, a socket and a route cache that outlive its sessions. */
final class Client {
  private static final long STATUS_TIMEOUT_MILLIS = 4_000;
  private static final int MIN_STATUS_CONCURRENCY = 200;

  /**
   * A node that has to look up thousands of routes first takes minutes, and a retry starts over.
   */
  private static final long ROUTE_TIMEOUT_MILLIS = 120_000;

  private final long id;
  private final ClientHost host;
  private final Random random;
  private final Counters counters;
  private final long clockErrorMillis;
  private final ClientHost.Socket socket;
  private final ClientLink link;
  private AppProcess process;
  private ClientSession session;

  Client(long id, ClientHost host, Random random, Counters counters, long clockErrorMillis) {
    this(id, host, random, counters, clockErrorMillis, Principal.ADMINISTRATOR);
  }

  Client(
      long id,
      ClientHost host,
      Random random,
      Counters counters,
      long clockErrorMillis,
      Principal principal) {
    this.id = id;
    this.host = host;
    this.random = random;
    this.counters = counters;
    this.clockErrorMillis = clockErrorMillis;
    link = new ClientLink(host.getScheduler(), random);
    socket =
        host.openSocket(
            principal, (sender, message) -> link.passMessage(() -> handleMessage(sender, message)));
    startSession();
  }

  /** Returns the number that names this client in the history. */
  long getId() {
    return id;
  }

  ClientSession getSession() {
    return session;
  }

  Coordinator getCoordinator() {
    return session.getCoordinator();
  }

  ClientLink getLink() {
    return link;
  }

  AppProcess getProcess() {
    return process;
  }

  Counters getTransportCounters() {
    return socket.counters();
  }

  ByteString getPublicKey() {
    return socket.publicKey();
  }

  /** Starts the watch of {@code watcher}, if any. It lasts until the device goes silent. */
  void startWatch(Watchers.@Nullable Watcher watcher) {
    if (watcher != null) {
      watcher.setSlowLink(link.isSlow());
      session.startWatch(
          watcher.getKeys(), session.createStaleness(watcher.findMaxStaleness()), watcher);
      process.setOnSuspension(watcher::recordEnd);
    }
  }

  /** Replaces the session, as a restart of the app does. Only the route cache is kept. */
  void restartSession() {
    process.suspend();
    List<ShardRoute> routes = session.getRouteCache().getRoutes();
    startSession();
    routes.forEach(route -> session.getRouteCache().addRoute(route.wire()));
  }

  /** Learns the network time unless the session has it, and fails if no node answers. */
  CompletableFuture<Boolean> synchronizeClock() {
    return retryCall(
        "learn the network time",
        callback -> session.synchronizeClock(Workload.TIMEOUT_MILLIS, callback));
  }

  /** Returns the status of one node, or nothing if it does not answer. */
  CompletableFuture<Optional<StatusReply>> fetchStatus(Peer peer) {
    return Futures.captureResult(
        callback -> session.fetchStatus(peer, STATUS_TIMEOUT_MILLIS, callback));
  }

  /** Passes the status of each of {@code peers} that answers, as it arrives. */
  CompletableFuture<Void> probeNodes(List<Peer> peers, Consumer<StatusReply> consumer) {
    return Futures.runConcurrently(
        peers,
        Math.max(MIN_STATUS_CONCURRENCY, peers.size() / 4),
        peer -> fetchStatus(peer).thenAccept(status -> status.ifPresent(consumer)));
  }

  /** Downloads the whole shard map, and fails if no node answers. */
  CompletableFuture<Boolean> fetchAllRoutes() {
    List<Route> installed = host.getInstalledRoutes();
    if (!installed.isEmpty()) {
      installed.forEach(session.getRouteCache()::addRoute);
      return CompletableFuture.completedFuture(true);
    }
    return retryCall(
        "download the routes", callback -> session.fetchAllRoutes(ROUTE_TIMEOUT_MILLIS, callback));
  }

  /** Reads one snapshot. The result is empty if a quorum did not answer in time. */
  CompletableFuture<Optional<Map<String, VersionedValue>>> readSnapshot(List<String> keys) {
    return readSnapshot(keys, /* maxStaleness= */ null);
  }

  /** Like the other overload, but the snapshot is stale unless {@code maxStaleness} is null. */
  CompletableFuture<Optional<Map<String, VersionedValue>>> readSnapshot(
      List<String> keys, @Nullable Duration maxStaleness) {
    return Futures.captureResult(
        callback ->
            getCoordinator()
                .readSnapshot(
                    keys,
                    session.createStaleness(maxStaleness),
                    Workload.TIMEOUT_MILLIS,
                    callback));
  }

  void close() {
    process.suspend();
    socket.closer().run();
  }

  private static CompletableFuture<Boolean> retryCall(
      String description, Consumer<Consumer<@Nullable Boolean>> call) {
    return Futures.retryUntilPresent(
        description,
        Workload.MAX_ATTEMPT_COUNT,
        () ->
            Futures.<Boolean>captureResult(call)
                .thenApply(result -> result.filter(succeeded -> succeeded)));
  }

  private void startSession() {
    process =
        new AppProcess(host.getScheduler(), link.wrapNetwork(socket.network()), clockErrorMillis);
    List<Peer> bootstrapPeers = host.getBootstrapPeers();
    session =
        new ClientSession(
            new Environment(process, process, random, counters),
            () -> bootstrapPeers,
            host.getIdScope(),
            KeyLayout.PARTITIONED);
  }

  private void handleMessage(Peer sender, Message message) {
    process.observeMessage(sender, message);
    if (!process.isSuspended()) {
      session.handleMessage(sender, message);
    }
  }
}
