package org.quorate.protocol.rpc;

import com.google.protobuf.ByteString;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.RouteResolver;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Voter;

/**
 * What a client or a node needs in order to call the owners of a key.
 *
 * @param epochObserver is told the key and epoch of each reply
 * @param lookupObserver is told the position of each route lookup, and whether it is pending
 */
public record PeerContext(
    Environment environment,
    Requester requester,
    RouteCache routes,
    RouteResolver resolver,
    NetworkClock clock,
    ObjLongConsumer<ByteString> epochObserver,
    BiConsumer<Long, Boolean> lookupObserver) {

  private static final long MIN_WIDE_AREA_ROUND_TRIP_MILLIS = 50;

  /** Creates a context with no observer. */
  public PeerContext(
      Environment environment,
      Requester requester,
      RouteCache routes,
      RouteResolver resolver,
      NetworkClock clock) {
    this(
        environment,
        requester,
        routes,
        resolver,
        clock,
        (key, epoch) -> {},
        (position, isPending) -> {});
  }

  public PeerContext withEpochObserver(ObjLongConsumer<ByteString> observer) {
    return new PeerContext(
        environment, requester, routes, resolver, clock, observer, lookupObserver);
  }

  public PeerContext withLookupObserver(BiConsumer<Long, Boolean> observer) {
    return new PeerContext(
        environment, requester, routes, resolver, clock, epochObserver, observer);
  }

  /**
   * Returns whether a reply of {@code voter} about {@code position} may count (R3): it is neither
   * older than the cached route nor on another branch, and no other cached route contradicts it. A
   * later epoch on another branch may be a fork, which only its route shows, so that route is
   * looked up.
   */
  public boolean admitVoter(long position, Voter voter) {
    ShardRoute known = routes.findRoute(position);
    ConfigurationId id = ConfigurationId.fromVoter(voter);
    if (known == null
        || (voter.getEpoch() >= known.getEpoch()
            && id.hasSameBranch(known.getId())
            && !routes.isReplaced(id.toOrigin()))) {
      return true;
    }
    countEvent("replies_of_other_configurations");
    if (voter.getEpoch() >= known.getEpoch()) {
      resolver.resolveRoute(position, known.getEpoch(), () -> {});
    }
    return false;
  }

  /** Returns whether the shard of {@code position} is one of the {@link LostShards}. */
  public boolean isShardLost(long position) {
    return requester.getLostShards().isLost(routes.findRoute(position));
  }

  /** Runs {@code task} after {@code delayMillis}. */
  public Timer schedule(long delayMillis, Runnable task) {
    return environment.scheduler().schedule(delayMillis, task);
  }

  /** Sends a message whose reply, if any, is not matched to it. */
  public void send(Peer peer, Message.Builder message) {
    environment.network().send(peer, message.build());
  }

  /**
   * Sends {@code copyCount} copies in datagrams of their own, so that the first to arrive masks
   * loss and jitter.
   */
  public void sendCopies(Peer peer, Message message, int copyCount) {
    environment.network().send(peer, message);
    if (copyCount > 1) {
      schedule(1, () -> sendCopies(peer, message, copyCount - 1));
    }
  }

  /**
   * Returns how many copies of an urgent message to send. A local network has too little loss and
   * jitter for a second one to gain anything, and an overloaded one has no room for it.
   */
  public int getCopyCount() {
    return isWideArea() && !requester.hasRecentOverload() ? 2 : 1;
  }

  public boolean isWideArea() {
    return requester.getRoundTrip().getMeanMillis() >= MIN_WIDE_AREA_ROUND_TRIP_MILLIS;
  }

  /** Sends {@code reply} under the ID of {@code request}. */
  public void sendReply(Peer peer, Message request, Message.Builder reply) {
    send(peer, reply.setRequestId(request.getRequestId()));
  }

  /** Adds 1 to the counter {@code name}. */
  public void countEvent(String name) {
    environment.counters().increment(name);
  }

  /** Returns the monotonic time. */
  public long getMonotonicMillis() {
    return environment.getMonotonicMillis();
  }

  /** Returns a round trip that few replies exceed. */
  public long getSlowRoundTripMillis() {
    return requester.getRoundTrip().getSlowMillis();
  }

  /** Returns a uniformly random delay in [0, {@code maxMillis}]. */
  public long drawDelayMillis(long maxMillis) {
    return (long) (environment.random().nextDouble() * maxMillis);
  }
}
