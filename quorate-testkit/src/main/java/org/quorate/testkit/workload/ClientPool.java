package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.runtime.Counters;

/** The client identities of one event loop. Each runs one operation at a time. */
final class ClientPool {

  static final int MAX_EXTRA_CLIENT_COUNT = 5_000;
  private static final long HOUR_MILLIS = 3_600_000;

  /** How long a cold client stays after its booking, so that its outcome broadcast can finish. */
  private static final long COLD_CLIENT_LINGER_MILLIS = 3_000;

  private final Workload workload;
  private final ClientHost host;
  private final Random random;
  private final Measurements measurements;
  private final Counters counters = new Counters();
  private final Set<Client> openClients = new LinkedHashSet<>();
  private final Set<Client> coldClients = new HashSet<>();
  private final List<Client> idleClients = new ArrayList<>();

  /** Null if these clients only read snapshots. */
  private final @Nullable Watchers watchers;

  private long nextId;
  private int maxClientCount = MAX_EXTRA_CLIENT_COUNT;

  ClientPool(
      Workload workload,
      ClientHost host,
      Random random,
      Measurements measurements,
      long firstId,
      @Nullable Watchers watchers) {
    this.watchers = watchers;
    this.workload = workload;
    this.host = host;
    this.random = random;
    this.measurements = measurements;
    nextId = firstId;
  }

  /** Creates the initial clients. A prepared one downloads the routes and learns the time. */
  CompletableFuture<Void> createWarmClients(int clientCount) {
    maxClientCount += clientCount;
    if (!isPrepared()) {
      // With cold bookings, those alone add clients, so that no other booking is a client's first.
      if (workload.profile().clients().coldFraction() == 0) {
        Stream.generate(this::createClient).limit(clientCount).forEach(idleClients::add);
      }
      return CompletableFuture.completedFuture(null);
    }
    return Futures.runConcurrently(
        Collections.nCopies(clientCount, 0),
        Math.min(Math.max(1, clientCount), host.getWarmUpConcurrency()),
        unused -> {
          Client client = createClient();
          return client
              .fetchAllRoutes()
              .thenCompose(fetched -> client.synchronizeClock())
              .thenRun(() -> idleClients.add(client));
        });
  }

  /**
   * Takes a random idle client. If there is none, adds one that has only the invite, so that
   * arrivals stay open-loop. Returns null at the limit of open sockets.
   */
  @Nullable Client acquireClient() {
    if (!idleClients.isEmpty()) {
      Collections.swap(idleClients, random.nextInt(idleClients.size()), idleClients.size() - 1);
      return idleClients.remove(idleClients.size() - 1);
    }
    if (openClients.size() >= maxClientCount) {
      return null;
    }
    measurements.addCount("extra_clients", 1);
    return createClient();
  }

  /**
   * Creates a client that has only the invite. It stays after its operation unless the others are
   * prepared. Returns null at the limit of open sockets.
   */
  @Nullable Client acquireColdClient() {
    if (openClients.size() >= maxClientCount) {
      return null;
    }
    Client client = createClient();
    if (isPrepared()) {
      coldClients.add(client);
    } else if (openClients.size() > maxClientCount - MAX_EXTRA_CLIENT_COUNT
        && !idleClients.isEmpty()) {
      Client replaced = requireNonNull(acquireClient());
      coldClients.add(replaced);
      releaseClient(replaced);
    }
    return client;
  }

  /** Takes back a client whose operation has ended. */
  void releaseClient(Client client) {
    if (coldClients.contains(client)) {
      host.getScheduler().schedule(COLD_CLIENT_LINGER_MILLIS, () -> closeClient(client));
    } else {
      idleClients.add(client);
    }
  }

  /**
   * Takes back a vanished client. Its app starts again and, if prepared, asks for the network time.
   */
  void restartClient(Client client) {
    if (coldClients.contains(client)) {
      closeClient(client);
    } else {
      client.restartSession();
      startWatch(client);
      if (!isPrepared()) {
        client.getSession().startWarmUp();
        idleClients.add(client);
        return;
      }
      client
          .getSession()
          .synchronizeClock(Workload.TIMEOUT_MILLIS, unused -> idleClients.add(client));
    }
  }

  /** Returns the protocol and transport counts of all clients so far. */
  SortedMap<String, Long> getCounts() {
    Counters sums = new Counters();
    counters.getCounts().forEach(sums::add);
    openClients.forEach(client -> client.getTransportCounters().getCounts().forEach(sums::add));
    return sums.getCounts();
  }

  long createClientId() {
    return nextId++;
  }

  private boolean isPrepared() {
    return workload.profile().app().prepared();
  }

  private Client createClient() {
    long clockErrorMillis = 0;
    if (random.nextDouble() < workload.profile().clients().wrongClockFraction()) {
      clockErrorMillis =
          random.nextLong(HOUR_MILLIS, 48 * HOUR_MILLIS) * (random.nextBoolean() ? 1 : -1);
      measurements.addCount("faults.wrong_clocks", 1);
    }
    long id = createClientId();
    Principal member = Principal.createMember("bench-" + id, workload.dataset().getPermissions());
    Client client = new Client(id, host, random, counters, clockErrorMillis, member);
    client.getLink().applyProfile(workload.profile().app());
    openClients.add(client);
    startWatch(client);
    if (!workload.profile().repair().outages().isEmpty()) {
      workload.outages().addClient(client);
    }
    return client;
  }

  private void startWatch(Client client) {
    if (watchers != null) {
      client.startWatch(watchers.createWatcher(this::createClientId));
    }
  }

  private void closeClient(Client client) {
    client.getTransportCounters().getCounts().forEach(counters::add);
    client.close();
    openClients.remove(client);
    coldClients.remove(client);
  }
}
