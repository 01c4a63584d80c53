package org.quorate.testkit.workload;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Permission;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.profile.AppProfile;

/** The {@link PublicClient}s of one event loop. Each runs one booking at a time. */
final class PublicClientPool {
  private final ClientHost.Access access;
  private final AppProfile app;
  private final List<Permission> permissions;
  private final Random random;
  private final LongSupplier clientIds;
  private final int targetCount;
  private final Watchers watchers;
  private final Counters closedCounts = new Counters();
  private final Set<PublicClient> openClients = new LinkedHashSet<>();
  private final List<PublicClient> idleClients = new ArrayList<>();
  private boolean isClosed;

  PublicClientPool(
      ClientHost.Access access,
      AppProfile app,
      List<Permission> permissions,
      Random random,
      LongSupplier clientIds,
      int targetCount,
      Watchers watchers) {
    this.watchers = watchers;
    this.clientIds = clientIds;
    this.access = access;
    this.app = app;
    this.permissions = permissions;
    this.random = random;
    this.targetCount = targetCount;
  }

  /** Returns a new client if {@code isCold} or none is idle, and null at the limit of clients. */
  @Nullable PublicClient acquireClient(boolean isCold) {
    if (!idleClients.isEmpty() && (!isCold || openClients.size() >= targetCount)) {
      Collections.swap(idleClients, random.nextInt(idleClients.size()), idleClients.size() - 1);
      PublicClient idle = idleClients.remove(idleClients.size() - 1);
      if (!isCold) {
        return idle;
      }
      closeClient(idle);
    }
    return openClients.size() < targetCount + ClientPool.MAX_EXTRA_CLIENT_COUNT
        ? openClient()
        : null;
  }

  void releaseClient(PublicClient client) {
    idleClients.add(client);
  }

  /** Restarts the app of a vanished client. With default options, it has saved no routes. */
  void restartClient(PublicClient client) {
    if (!isClosed) {
      closeClient(client);
      releaseClient(openClient());
    }
  }

  /** Returns the protocol and transport counts of all clients so far. */
  Map<String, Long> getCounts() {
    Counters sums = new Counters();
    closedCounts.getCounts().forEach(sums::add);
    addCounts(openClients, sums);
    return sums.getCounts();
  }

  void close() {
    isClosed = true;
    List.copyOf(openClients).forEach(this::closeClient);
  }

  private PublicClient openClient() {
    PublicClient client =
        new PublicClient(
            clientIds.getAsLong(),
            access,
            app,
            permissions,
            random.nextLong(),
            watchers.createWatcher(clientIds));
    openClients.add(client);
    return client;
  }

  private void closeClient(PublicClient client) {
    addCounts(List.of(client), closedCounts);
    client.close();
    openClients.remove(client);
  }

  private static void addCounts(Collection<PublicClient> clients, Counters sums) {
    for (var counts : clients.stream().map(PublicClient::fetchCounts).toList()) {
      counts.join().forEach(sums::add);
    }
  }
}
