package org.quorate.protocol.transaction;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.BootstrapResolver;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.rpc.RouteListing;
import org.quorate.protocol.rpc.RouteRequester;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.transaction.watch.KeyWatch;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.protocol.wire.StatusRequest;

/** The protocol state of one client identity. Every method is called on the event loop. */
public final class ClientSession implements MessageHandler {

  private final PeerContext context;
  private final BootstrapPeers bootstrapPeers;
  private final BootstrapResolver resolver;
  private final RouteListing listing;
  private final Coordinator coordinator;
  private final BitSet changeReadIndexes = new BitSet();

  /** Creates a session of a network that has no invite, such as a simulated one. */
  public ClientSession(Environment environment, List<Peer> bootstrapPeers) {
    this(environment, () -> bootstrapPeers, IdScope.WITHOUT_INVITE, KeyLayout.PARTITIONED);
  }

  /** Creates a session that enters the network through the current {@code bootstrapPeers}. */
  public ClientSession(
      Environment environment, BootstrapPeers bootstrapPeers, IdScope idScope, KeyLayout layout) {
    this.bootstrapPeers = bootstrapPeers;
    Requester requester = new Requester(environment);
    RouteCache routes = new RouteCache(layout);
    NetworkClock clock = new NetworkClock(environment.scheduler());
    RouteRequester routeRequester =
        new RouteRequester(environment, requester, routes, clock, bootstrapPeers);
    resolver = new BootstrapResolver(environment, routeRequester, routes, clock);
    listing = new RouteListing(environment, routeRequester);
    context = new PeerContext(environment, requester, routes, resolver, clock);
    coordinator = new Coordinator(context, idScope);
  }

  public Coordinator getCoordinator() {
    return coordinator;
  }

  public PeerContext getContext() {
    return context;
  }

  public BootstrapPeers getBootstrapPeers() {
    return bootstrapPeers;
  }

  /** Returns the indexes that the running reads of the change feed have taken. */
  public BitSet getChangeReadIndexes() {
    return changeReadIndexes;
  }

  public RouteCache getRouteCache() {
    return context.routes();
  }

  public Requester getRequester() {
    return context.requester();
  }

  /** See {@link BootstrapResolver#startWarmUp}. */
  public void startWarmUp() {
    resolver.startWarmUp();
  }

  /** See {@link BootstrapResolver#sendProbe}. */
  public void sendProbe(int paddingBytes, long timeoutMillis, Consumer<Boolean> callback) {
    resolver.sendProbe(paddingBytes, timeoutMillis, callback);
  }

  /** Passes whether the network time is known, at once if it already is. */
  public void synchronizeClock(long timeoutMillis, Consumer<Boolean> callback) {
    resolver.synchronizeClock(timeoutMillis, callback);
  }

  /**
   * Passes a new portable ID, in local time if no node has ever answered. The first call with such
   * an ID cannot be refused in place of expired, so it needs a recent ID floor.
   */
  public void createPortableTransactionId(long timeoutMillis, Consumer<TransactionId> callback) {
    resolver.renewIdFloor(
        timeoutMillis, () -> callback.accept(coordinator.createPortableTransactionId()));
  }

  /** Downloads a route for every position, and passes whether that finished in time. */
  public void fetchAllRoutes(long timeoutMillis, Consumer<Boolean> callback) {
    listing.fetchAllRoutes(context.getMonotonicMillis() + timeoutMillis, callback);
  }

  /** Passes the status of {@code node}, or null if it has not answered in time. */
  public void fetchStatus(Peer node, long timeoutMillis, Consumer<@Nullable StatusReply> callback) {
    getRequester()
        .call(
            node,
            Message.newBuilder().setStatusRequest(StatusRequest.getDefaultInstance()),
            timeoutMillis,
            reply ->
                callback.accept(
                    reply != null && reply.hasStatusReply() ? reply.getStatusReply() : null));
  }

  /** Passes the route of {@code position} after a fresh lookup, or null on timeout. */
  public void refreshRoute(
      long position, long timeoutMillis, Consumer<@Nullable ShardRoute> callback) {
    resolver.refreshRoute(
        position,
        timeoutMillis,
        answered -> callback.accept(answered ? context.routes().findRoute(position) : null));
  }

  /**
   * Passes a snapshot of {@code keys} to {@code listener}, and then a newer one after each change.
   *
   * @throws IllegalStateException if too many watches are open
   */
  public KeyWatch startWatch(List<String> keys, KeyWatch.Listener listener) {
    return startWatch(keys, /* staleness= */ null, listener);
  }

  /** Like the other overload, but with stale snapshots unless {@code staleness} is null. */
  public KeyWatch startWatch(
      List<String> keys, @Nullable Staleness staleness, KeyWatch.Listener listener) {
    MemberRights.checkReadable(context.environment().network().getLocalPrincipal(), keys);
    KeyWatch watch = new KeyWatch(context, coordinator.getWatches(), keys, listener);
    watch.setStaleness(staleness);
    watch.start();
    return watch;
  }

  /** Returns the staleness of this client's reads with {@code maxStaleness}, or null without. */
  public @Nullable Staleness createStaleness(@Nullable Duration maxStaleness) {
    return maxStaleness == null
        ? null
        : Staleness.create(maxStaleness, context.clock().getObserved());
  }

  /** Renews every watch now, as is due after a sleep or a change of address. */
  public void renewWatches() {
    coordinator.getWatches().renewSubscriptions();
  }

  @Override
  public void handleMessage(Peer sender, Message message) {
    if (sender.principal().isMember() || message.hasForbidden()) {
      // Only nodes vote. This client checks its rights first, so a denial is no reply that it
      // awaits.
      context.countEvent("messages_forbidden");
      return;
    }
    Environment environment = context.environment();
    environment.load().addSample(sender, environment.network().getQueueDelayMillis());
    if (message.hasAdmissionLimit()) {
      context.requester().getPolicy().recordLimit(message.getAdmissionLimit());
    } else if (!context.routes().isReplaced(message.getOutcomeOrigin())) {
      context.requester().dispatchReply(sender, message);
    }
  }
}
