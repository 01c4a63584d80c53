package org.quorate.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.Route;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;
import org.quorate.transport.UdpEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ClientSession} on a socket and an event loop, with thread-safe entry points. */
final class ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final long ROUTE_SAVE_INTERVAL_MILLIS = 60_000;
  private static final int MAX_COPIED_ROUTE_COUNT = 16;

  /** Lets an operation's own timers, which give a more precise result, fire first. */
  private static final long DEADLINE_SLACK_MILLIS = 500;

  /** Starts work on the event loop, and eventually passes its result to {@code callback}. */
  interface Operation<T extends @Nullable Object> {
    void start(ClientSession session, Consumer<T> callback);
  }

  /** What the connections of a server's callers have in common. */
  record SharedResources(
      EventLoop loop,
      BootstrapAddresses bootstrapAddresses,
      TransportOptions transportOptions,
      Interner<ShardRoute> routes) {}

  private final Invite invite;
  private final Path temporaryDirectory;
  private final ClientInstrumentation instrumentation;
  private final EventLoop loop;
  private final boolean ownsLoop;
  private final Scheduler scheduler = new ClosableScheduler();
  private final BootstrapAddresses bootstrapAddresses;
  private final long retentionMillis;
  private final @Nullable RouteFile routeFile;
  private final UdpEndpoint endpoint;
  private final AddressSelector addressSelector;
  private final ImportMarker importMarker;
  private final ClientSession session;
  private final VersionMonitor versions;

  /** For each operation in flight, the task that ends it at close. Used on the loop. */
  private final IdentityHashMap<CompletableFuture<?>, Runnable> closeTasks =
      new IdentityHashMap<>();

  /** Used on the loop. */
  private final Set<UdpSubscription> subscriptions = new HashSet<>();

  /** Set once the network has rejected the credential, after which the session is stopped. */
  private volatile CredentialRejection.@Nullable Cause rejection;

  private final AtomicLong arrivalCount = new AtomicLong();

  /** The network time minus the monotonic clock, or null before a node has reported it. */
  private volatile @Nullable Long networkOffsetMillis;

  private volatile int routeCount;
  private volatile boolean mayAwaitOwners;
  private volatile boolean isClosed;

  ClientConnection(Invite invite, ClientOptions options) throws IOException {
    this(invite, options, ClientInstrumentation.NONE);
  }

  ClientConnection(Invite invite, ClientOptions options, ClientInstrumentation instrumentation)
      throws IOException {
    this(invite, options, instrumentation, /* shared= */ null);
  }

  ClientConnection(
      Invite invite,
      ClientOptions options,
      ClientInstrumentation instrumentation,
      @Nullable SharedResources shared)
      throws IOException {
    this.invite = invite;
    this.instrumentation = instrumentation;
    temporaryDirectory = options.temporaryDirectory();
    Path stateDirectory = options.stateDirectory();
    routeFile = stateDirectory == null ? null : new RouteFile(stateDirectory, invite);
    List<Route> savedRoutes =
        routeFile == null
            ? ImmutableList.of()
            : readRoutes(routeFile, options.timeout().toMillis());
    retentionMillis = invite.getGenesis().getRetentionMillis();
    if (invite.getBootstrapAddresses().isEmpty() && savedRoutes.isEmpty()) {
      throw new UnknownHostException("the invite has no bootstrap address, and no route is cached");
    }
    bootstrapAddresses =
        shared == null
            ? new BootstrapAddresses(invite.getBootstrapAddresses())
            : shared.bootstrapAddresses();
    ownsLoop = shared == null;
    loop = shared == null ? EventLoop.start("quorate-client") : shared.loop();
    Counters counters = new Counters();
    try {
      endpoint =
          UdpEndpoint.open(
              loop,
              new InetSocketAddress(options.localAddress(), 0),
              Membership.createClient(invite),
              counters,
              shared == null ? TransportOptions.DEFAULT : shared.transportOptions());
    } catch (IOException exception) {
      releaseLoop();
      throw exception;
    }
    addressSelector =
        new AddressSelector(
            instrumentation.wrapEndpoint(endpoint, loop, counters),
            loop::getMonotonicMillis,
            Nat64Discovery::findPrefix);
    importMarker = new ImportMarker(addressSelector);
    SilenceDetector network = new SilenceDetector(importMarker, scheduler, this::replaceSocket);
    Environment environment = new Environment(scheduler, network, new SecureRandom(), counters);
    session =
        new ClientSession(
            environment,
            bootstrapAddresses,
            IdScope.fromInvite(invite),
            KeyLayout.fromGenesis(invite.getGenesis()));
    session.getCoordinator().getIdOrigins().setRetentionMillis(retentionMillis);
    session.getCoordinator().setStagedCommitPermitted(options.usesStagedCommits());
    if (shared != null) {
      session.getRouteCache().setInterner(shared.routes()::intern);
    }
    savedRoutes.forEach(session.getRouteCache()::addRoute);
    session.getRouteCache().markRoutesUnconfirmed();
    RejectionMonitor rejections =
        new RejectionMonitor(
            invite.getPrincipal(), scheduler, session.getContext().clock(), this::failSession);
    versions = new VersionMonitor(scheduler, this::sendProbe, this::failOperations);
    endpoint.setMismatchListener(versions::recordMismatch);
    endpoint.start(
        instrumentation.wrapHandler(
            (sender, message) -> {
              rejections.observeMessage(sender, message);
              arrivalCount.incrementAndGet();
              versions.recordArrival();
              network.recordArrival();
              session.handleMessage(addressSelector.recordSender(sender), message);
              if (message.hasRouteUpdate()) {
                mayAwaitOwners = !invite.getGenesis().getSingleNode() && hasOnlyFounder();
              }
            }));
    executeTask(session::startWarmUp);
    executeTask(this::scheduleRouteSave);
  }

  /** Waits for {@code future} without interruption, and rethrows its exception. */
  static <T> T waitForResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      if (exception.getCause() != null) {
        Throwables.throwIfUnchecked(exception.getCause());
      }
      throw exception;
    }
  }

  private void recordNetworkTime() {
    NetworkClock clock = session.getContext().clock();
    if (clock.isSynchronized()) {
      networkOffsetMillis = clock.getMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
  }

  /** Returns the network time without waiting, or null if no operation has ended with it known. */
  @Nullable Long findNetworkMillis() {
    Long offsetMillis = networkOffsetMillis;
    return offsetMillis == null
        ? null
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) + offsetMillis;
  }

  static IllegalStateException createClosedError() {
    return new IllegalStateException("the client is closed");
  }

  /** Starts an operation whose result is empty if it passes null, times out or is closed. */
  <T> CompletableFuture<Optional<T>> startOptionalOperation(
      long timeoutMillis, Operation<@Nullable T> operation) {
    return startOperation(
        Optional.empty(),
        timeoutMillis,
        (session, callback) ->
            operation.start(session, result -> callback.accept(Optional.ofNullable(result))));
  }

  /**
   * Starts an operation that passes on a result by {@code timeoutMillis}. If it does not, because
   * one of its tasks threw, the future completes with {@code defaultResult}, as it does at close.
   */
  <T> CompletableFuture<T> startOperation(
      T defaultResult, long timeoutMillis, Operation<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    return submitOperation(
        future,
        defaultResult,
        (session, callback) -> {
          Supplier<@Nullable IncompatibleVersionException> observation =
              versions.startObservation();
          Consumer<T> onResult =
              result -> {
                // The timeout may be shorter than a probe.
                IncompatibleVersionException error = observation.get();
                if (error != null) {
                  future.completeExceptionally(error);
                }
                callback.accept(result);
              };
          Timer deadline =
              scheduler.schedule(
                  timeoutMillis + DEADLINE_SLACK_MILLIS, () -> onResult.accept(defaultResult));
          versions.runAfterProbe(
              () -> {
                if (!future.isDone()) {
                  startOnLoop(future, operation, onResult.andThen(result -> deadline.cancel()));
                }
              });
        });
  }

  /**
   * Starts {@code operation} with no deadline. The future completes on the loop, so it is not for
   * applications.
   *
   * @param resultOnClose the result if the connection is closed first
   */
  <T> CompletableFuture<T> startOperation(T resultOnClose, Operation<T> operation) {
    return submitOperation(new CompletableFuture<>(), resultOnClose, operation);
  }

  private <T> CompletableFuture<T> submitOperation(
      CompletableFuture<T> future, T resultOnClose, Operation<T> operation) {
    Runnable closeTask = () -> future.complete(resultOnClose);
    submitTask(
        () -> {
          closeTasks.put(future, closeTask);
          startOnLoop(
              future,
              operation,
              result -> {
                closeTasks.remove(future);
                recordNetworkTime();
                future.complete(result);
              });
        },
        closeTask);
    return future;
  }

  private <T> void startOnLoop(
      CompletableFuture<T> future, Operation<T> operation, Consumer<T> callback) {
    try {
      checkCredential();
      operation.start(session, callback);
    } catch (RuntimeException exception) {
      closeTasks.remove(future);
      future.completeExceptionally(exception);
    }
  }

  /** Runs {@code task} on the loop, unless the connection is closed first. */
  void executeTask(Runnable task) {
    submitTask(task, () -> {});
  }

  /** Gives {@code target} some cached routes, whose owners may have outlived the invite's nodes. */
  void copyRoutesTo(ClientConnection target) {
    executeTask(
        () -> {
          routeCount = session.getRouteCache().countRoutes();
          List<ShardRoute> routes =
              ImmutableList.copyOf(
                  Iterables.limit(session.getRouteCache().getRoutes(), MAX_COPIED_ROUTE_COUNT));
          target.executeTask(
              () -> routes.forEach(route -> target.session.getRouteCache().addRoute(route.wire())));
        });
  }

  /** Returns the number of cached routes at the latest {@link #copyRoutesTo}. */
  int getRouteCount() {
    return routeCount;
  }

  /** Blocks for the unknown IDs that the session will abort, with the milliseconds until then. */
  Map<TransactionId, Long> getUnfinishedAborts() {
    CompletableFuture<Map<TransactionId, Long>> result = new CompletableFuture<>();
    submitTask(
        () -> result.complete(session.getCoordinator().getUnfinishedAborts()),
        () -> result.complete(ImmutableMap.of()));
    return waitForResult(result);
  }

  void addUnfinishedAborts(Map<TransactionId, Long> delayMillisById) {
    executeTask(() -> session.getCoordinator().addUnfinishedAborts(delayMillisById));
  }

  /** Takes every route of {@code predecessor}, which is closed, so that no loop uses its cache. */
  void inheritRoutes(ClientConnection predecessor) {
    List<ShardRoute> routes = predecessor.session.getRouteCache().getRoutes();
    executeTask(() -> routes.forEach(route -> session.getRouteCache().addRoute(route.wire())));
  }

  /** Moves to a new socket, and tells the owners of watched keys. Called on the loop. */
  void replaceSocket() {
    try {
      addressSelector.resetState();
      endpoint.rebind();
      LOGGER.debug("Moved to the socket {}", endpoint.getLocalPeer());
    } catch (IOException exception) {
      LOGGER.warn("Could not open a new socket: {}", exception.toString());
    }
    session.renewWatches();
  }

  /** Checks that an application's call may start, and may block the calling thread. */
  void checkCallable() {
    if (isClosed) {
      throw createClosedError();
    }
    checkThread();
    checkCredential();
  }

  ObservedTimestamp getObserved() {
    return session.getContext().clock().getObserved();
  }

  /** Makes the calls of this new connection raise {@code observed}. */
  void shareObserved(ObservedTimestamp observed) {
    session.getContext().clock().setObserved(observed);
  }

  /** Returns the open watches, which fail with the session. Used on the loop. */
  Set<UdpSubscription> getSubscriptions() {
    return subscriptions;
  }

  private void checkThread() {
    checkState(!loop.isInLoop(), "a client must not be called on its own event loop");
  }

  /** Like {@link #checkCallable}, for {@code operation}, which no member may run. */
  void checkUnrestricted(String operation) {
    checkCallable();
    if (endpoint.getLocalPrincipal().isMember()) {
      throw new ForbiddenException(
          "a member's invite does not allow " + operation, /* key= */ null);
    }
  }

  /**
   * Throws {@link ForbiddenException} if this client is a member that has not created {@code id}.
   * After an import, it may have done so in the exported network, and the call reports expired. So
   * this blocks for one read if {@code id} lacks the member's tag.
   */
  void checkOwnId(TransactionId id, long timeoutMillis) {
    if (!isForeignId(id)) {
      return;
    }
    Optional<Boolean> isExpired =
        waitForResult(
            this.<Boolean>startOptionalOperation(
                timeoutMillis,
                (session, callback) ->
                    session
                        .getCoordinator()
                        .getIdOrigins()
                        .checkForeignIdExpired(id, timeoutMillis, callback)));
    if (!isExpired.orElse(true)) {
      session.getCoordinator().getIdOrigins().checkOwnId(id);
    }
  }

  boolean isForeignId(TransactionId id) {
    return session.getCoordinator().getIdOrigins().isForeignId(id);
  }

  private void checkCredential() {
    CredentialRejection.Cause cause = rejection;
    if (cause != null) {
      throw Credentials.createError(invite.getPrincipal(), cause);
    }
  }

  private void failSession(CredentialRejection.Cause cause) {
    rejection = cause;
    endpoint.close();
    CredentialException error = Credentials.createError(invite.getPrincipal(), cause);
    failOperations(error);
    subscriptions.forEach(subscription -> subscription.reportFailure(error));
  }

  private void failOperations(RuntimeException error) {
    new ArrayList<>(closeTasks.keySet()).forEach(future -> future.completeExceptionally(error));
    closeTasks.clear();
  }

  Path getTemporaryDirectory() {
    return temporaryDirectory;
  }

  /** Keeps overloaded owners and closed shards from rejecting the calls of this connection. */
  void startImport() {
    executeTask(
        () -> {
          importMarker.startImport();
          session.getCoordinator().exemptFromShedding();
        });
  }

  /** Describes a peer of another wire version that has answered within a minute, or is null. */
  @Nullable String findVersionMismatch() {
    return endpoint.findVersionMismatch();
  }

  /** Returns {@code problem}, and its likely cause if a node has named one. */
  String explainProblem(String problem) {
    String mismatch = findVersionMismatch();
    if (mismatch != null) {
      return problem + ". " + mismatch;
    }
    if (!hasReachedNetwork()) {
      return problem
          + ". No node has answered this client: UDP may be blocked, the nodes may be down, or the invite may be for another network";
    }
    return mayAwaitOwners
        ? problem
            + ". The network has one owner, and a new network serves requests only once it has three nodes"
        : problem;
  }

  /** Returns whether the cache has one shard with one owner, and no revival. Called on the loop. */
  private boolean hasOnlyFounder() {
    ShardRoute route = session.getRouteCache().findRoute(0);
    return route != null
        && route.getShard() == Shards.ROOT
        && route.owners().size() == 1
        && Epochs.getGeneration(route.getEpoch()) == 0;
  }

  KeyLayout getLayout() {
    return session.getRouteCache().getLayout();
  }

  Invite getInvite() {
    return invite;
  }

  ClientInstrumentation getInstrumentation() {
    return instrumentation;
  }

  EventLoop getLoop() {
    return loop;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  List<Peer> getBootstrapPeers() {
    return bootstrapAddresses.getPeers();
  }

  BootstrapAddresses getBootstrapAddresses() {
    return bootstrapAddresses;
  }

  long getRetentionMillis() {
    return retentionMillis;
  }

  boolean hasReachedNetwork() {
    return getArrivalCount() > 0;
  }

  /** Returns how many messages have arrived. */
  long getArrivalCount() {
    return arrivalCount.get();
  }

  /** Makes a reachable node raise {@link #getArrivalCount}. */
  void sendProbe(long timeoutMillis) {
    executeTask(() -> session.sendProbe(/* paddingBytes= */ 0, timeoutMillis, answered -> {}));
  }

  /** Returns whether a node answers a probe with {@code paddingBytes} within the timeout. */
  CompletableFuture<Boolean> startProbe(int paddingBytes, long timeoutMillis) {
    return this.<Boolean>startOperation(
            false, (current, callback) -> current.sendProbe(paddingBytes, timeoutMillis, callback))
        .exceptionally(failure -> false);
  }

  /** Returns whether nodes have rejected the credential, which has closed the socket. */
  boolean isRejected() {
    return rejection != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  synchronized void close(long timeoutMillis) {
    if (isClosed) {
      return;
    }
    checkThread();
    isClosed = true;
    List<ShardRoute> routes =
        waitForResult(
            loop.submit(
                () -> {
                  endpoint.close();
                  new ArrayList<>(closeTasks.values()).forEach(Runnable::run);
                  closeTasks.clear();
                  return session.getRouteCache().getRoutes();
                }));
    releaseLoop();
    RouteFile file = routeFile;
    if (file != null) {
      file.waitForTask(
          CompletableFuture.runAsync(() -> file.writeRoutes(routes), AsyncCalls::runInBackground),
          timeoutMillis);
    }
  }

  private void releaseLoop() {
    if (ownsLoop) {
      loop.close();
    }
  }

  private static List<Route> readRoutes(RouteFile file, long timeoutMillis) {
    CompletableFuture<List<Route>> read = AsyncCalls.supplyInBackground(file::readRoutes);
    file.waitForTask(read, timeoutMillis);
    return read.getNow(ImmutableList.of());
  }

  private void submitTask(Runnable task, Runnable taskIfClosed) {
    try {
      loop.execute(() -> (isClosed ? taskIfClosed : task).run());
    } catch (RejectedExecutionException exception) {
      taskIfClosed.run();
    }
  }

  /** Saves the routes periodically, because a mobile app is usually killed instead of closed. */
  private void scheduleRouteSave() {
    RouteFile file = routeFile;
    if (file != null) {
      scheduler.schedule(
          ROUTE_SAVE_INTERVAL_MILLIS,
          () -> {
            List<ShardRoute> routes = session.getRouteCache().getRoutes();
            AsyncCalls.runInBackground(() -> file.writeRoutes(routes));
            scheduleRouteSave();
          });
    }
  }

  /** Stops the session's timers at close, before the loop itself has stopped. */
  private final class ClosableScheduler implements Scheduler {
    @Override
    public long getMonotonicMillis() {
      return loop.getMonotonicMillis();
    }

    @Override
    public long getWallClockMillis() {
      return loop.getWallClockMillis();
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      return loop.schedule(
          delayMillis,
          () -> {
            if (!isClosed && rejection == null) {
              task.run();
            }
          });
    }
  }
}
