package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** Queries nodes and synchronizes machines through the network itself. Runs on one event loop. */
public final class ClusterObserver {

  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final Duration MAX_REPAIR_TIME = Duration.ofMinutes(2);

  private final Workload workload;
  private final Scheduler scheduler;
  private final NodeControl nodes;
  private final Supplier<Client> clientFactory;
  private final Client client;
  private final Counters closedClientCounts = new Counters();
  private NodeScope scope;

  /** Null outside the measurement. */
  private @Nullable NodeActivity activity;

  /** Creates an observer of {@code nodes}. */
  public ClusterObserver(Workload workload, ClientHost host, NodeControl nodes, Random random) {
    this.workload = workload;
    this.scheduler = host.getScheduler();
    this.nodes = nodes;
    clientFactory = () -> OutageDriver.createObserverClient(workload, -1, host, random);
    client = clientFactory.get();
    client.getCoordinator().exemptFromShedding();
    scope = new NodeScope(!nodes.getRunningNodes().isEmpty(), /* isFirst= */ true);
  }

  public NodeScope getScope() {
    return scope;
  }

  /** Replaces the scope of a run's sole share. */
  public void setScope(NodeScope shareScope) {
    scope = shareScope;
  }

  /** Passes the statuses of the observed nodes to {@code target} from now on, unless it is null. */
  public void setActivity(@Nullable NodeActivity target) {
    activity = target;
  }

  /** Counts a status of an observed node that has just arrived. */
  void recordStatus(StatusReply status) {
    if (activity != null) {
      activity.addStatus(status, workload.getMicros());
    }
  }

  /** Returns the status of each node in this share's {@link NodeScope}. */
  public CompletableFuture<List<StatusReply>> fetchStatuses() {
    List<Peer> running = List.copyOf(nodes.getRunningNodes().values());
    CompletableFuture<List<Peer>> peers =
        scope.observesAllOwners()
            ? fetchRoutes().thenApply(ClusterObserver::listOwners)
            : CompletableFuture.completedFuture(running);
    List<StatusReply> statuses = new ArrayList<>();
    Consumer<StatusReply> record = this::recordStatus;
    return peers
        .thenCompose(targets -> client.probeNodes(targets, record.andThen(statuses::add)))
        .thenApply(unused -> statuses);
  }

  /** Returns the first statuses that satisfy {@code condition}, or the last before the timeout. */
  public CompletableFuture<List<StatusReply>> pollStatuses(
      Predicate<List<StatusReply>> condition, Duration timeout) {
    List<StatusReply> latest = new ArrayList<>();
    Function<List<StatusReply>, Boolean> keepAndTest =
        statuses -> {
          latest.clear();
          latest.addAll(statuses);
          return condition.test(statuses);
        };
    return Futures.pollUntil(
            scheduler,
            POLL_INTERVAL_MILLIS,
            timeout.toMillis(),
            () -> fetchStatuses().thenApply(keepAndTest))
        .thenApply(unused -> latest);
  }

  /**
   * Writes {@code value} in a record that says that {@code share} has reached {@code barrierName},
   * and returns the values of the first {@code awaitedCount} shares once all are written. A share
   * that is not one of them only waits. Fails, naming the missing shares, after {@code timeout}.
   */
  public CompletableFuture<List<Long>> waitForShares(
      String barrierName, Share share, long value, int awaitedCount, Duration timeout) {
    String prefix = workload.dataset().getRunPrefix() + "barrier/" + barrierName + "/";
    List<String> keys = IntStream.range(0, awaitedCount).mapToObj(index -> prefix + index).toList();
    Set<String> missingKeys = new LinkedHashSet<>(keys);
    Map<String, Long> values = new HashMap<>();
    String ownKey = prefix + share.index();
    TransactionRequest request =
        TransactionRequest.newBuilder().expect(ownKey, 0).put(ownKey, Long.toString(value)).build();
    return client
        .synchronizeClock()
        .thenCompose(
            unused ->
                share.index() < awaitedCount
                    ? BulkLoader.createRecords(client, request, timeout)
                    : CompletableFuture.completedFuture(null))
        .thenCompose(
            unused ->
                Futures.pollUntil(
                    scheduler,
                    POLL_INTERVAL_MILLIS,
                    timeout.toMillis(),
                    () -> readPresentKeys(missingKeys, values)))
        .thenApply(
            reached -> {
              if (!reached) {
                throw new CompletionException(
                    new IOException(
                        "other shares did not write %s within %s s"
                            .formatted(missingKeys, timeout.toSeconds())));
              }
              return keys.stream().map(key -> requireNonNull(values.get(key))).toList();
            });
  }

  /** Returns the time until the running nodes' shards have all their owners, and no victim. */
  public CompletableFuture<Integer> measureRepairMillis(Set<Peer> victims) {
    return measureMillisUntil(role -> isRepaired(role, victims), MAX_REPAIR_TIME);
  }

  /** Returns the time until all roles satisfy {@code condition}; infinite after {@code timeout}. */
  CompletableFuture<Integer> measureMillisUntil(
      Predicate<StatusReply.Role> condition, Duration timeout) {
    long startMicros = workload.getMicros();
    Predicate<List<StatusReply>> isSatisfied =
        statuses ->
            statuses.stream().flatMap(status -> status.getRolesList().stream()).allMatch(condition);
    return pollStatuses(isSatisfied, timeout)
        .thenApply(
            statuses ->
                isSatisfied.test(statuses)
                    ? workload.getElapsedMillis(startMicros)
                    : LatencyHistogram.INFINITE);
  }

  private static boolean isRepaired(StatusReply.Role role, Set<Peer> victims) {
    if (role.getPhase() != RolePhase.ROLE_ACTIVE) {
      return role.getPhase() != RolePhase.ROLE_JOINING;
    }
    List<Peer> owners = ShardRoute.decode(role.getConfiguration().getRoute()).owners();
    return role.getActiveOwnerCount() == owners.size() && Collections.disjoint(owners, victims);
  }

  /** Returns the transport's counts of this observer's own traffic so far. */
  public SortedMap<String, Long> getTransportCounts() {
    SortedMap<String, Long> counts = closedClientCounts.getCounts();
    client
        .getTransportCounters()
        .getCounts()
        .forEach((name, count) -> counts.merge(name, count, Long::sum));
    return counts;
  }

  Client getClient() {
    return client;
  }

  /** Downloads the current route of every shard, with a client that has none cached. */
  CompletableFuture<List<ShardRoute>> fetchRoutes() {
    Client fresh = clientFactory.get();
    return fresh
        .fetchAllRoutes()
        .thenApply(
            unused -> {
              fresh.getTransportCounters().getCounts().forEach(closedClientCounts::add);
              fresh.close();
              return listCurrentRoutes(fresh.getSession().getRouteCache());
            });
  }

  /** Returns the routes of {@code cache} without those of shards that have split. */
  static List<ShardRoute> listCurrentRoutes(RouteCache cache) {
    return cache.getRoutes().stream()
        .filter(route -> route.equals(cache.findRoute(Shards.getStart(route.getShard()))))
        .toList();
  }

  /** Returns the distinct owners of {@code routes}, in an order that every machine agrees on. */
  static List<Peer> listOwners(List<ShardRoute> routes) {
    SortedMap<ByteString, Peer> owners =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    routes.forEach(route -> route.owners().forEach(owner -> owners.put(owner.publicKey(), owner)));
    return List.copyOf(owners.values());
  }

  /** Moves the {@code keys} that have a record to {@code values}, and returns whether all had. */
  private CompletableFuture<Boolean> readPresentKeys(Set<String> keys, Map<String, Long> values) {
    return client
        .readSnapshot(keys.stream().limit(Limits.MAX_RECORD_COUNT).toList())
        .thenApply(
            result -> {
              result
                  .orElse(Map.of())
                  .forEach(
                      (key, record) -> {
                        if (record.isPresent()) {
                          keys.remove(key);
                          values.put(key, Dataset.decodeBalance(record));
                        }
                      });
              return keys.isEmpty();
            });
  }
}
