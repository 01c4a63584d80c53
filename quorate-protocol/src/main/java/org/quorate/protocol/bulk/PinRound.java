package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;

/** Runs one step of an export on every position, each at a majority of one configuration. */
final class PinRound {
  /** Receives the result of a round. */
  interface Listener {
    /** Every position is in one of {@link #getPins}. */
    void handlePinned();

    /** Some range cannot be pinned below {@code latestTimestamp}. */
    void handleLate(long latestTimestamp);
  }

  static final long ROUTE_TIMEOUT_MILLIS = 4_000;
  private static final int MAX_LISTED_COUNT = 4;

  private final ClientSession session;
  private final PeerContext context;
  private final PinRequest template;
  private final Set<Long> omittedRanges;
  private final Listener listener;
  private final List<RangePin> pins = new ArrayList<>();
  private final Set<Long> unpinnedRanges = new LinkedHashSet<>();
  private final Set<Long> restoreIds = new LinkedHashSet<>();
  private boolean isClosed;

  PinRound(ClientSession session, PinRequest template, Set<Long> omittedRanges, Listener listener) {
    this.omittedRanges = omittedRanges;
    this.session = session;
    this.context = session.getContext();
    this.template = template;
    this.listener = listener;
  }

  void start() {
    unpinnedRanges.add(Shards.ROOT);
    pinRange(Shards.ROOT);
  }

  /** Returns the pins that are complete or in progress. */
  List<RangePin> getPins() {
    return pins;
  }

  /**
   * Returns the {@link ExportOrigin#restoreIds} that the owners have reported so far, and those
   * that the routes of the omitted ranges list.
   */
  Set<String> listRestoreIds() {
    Set<Long> ids = new LinkedHashSet<>(restoreIds);
    for (ShardRoute route : context.routes().getRoutes()) {
      if (Iterables.any(omittedRanges, range -> Shards.overlaps(range, route.getShard()))) {
        ids.add(Branches.getRestoreId(route.wire()));
      }
    }
    ids.remove(0L);
    return ImmutableSortedSet.copyOf(Iterables.transform(ids, String::valueOf));
  }

  Set<Long> getUnpinnedRanges() {
    return unpinnedRanges;
  }

  /** Returns the prefixes of a few ranges that have no majority yet. */
  String formatUnpinnedRanges() {
    if (unpinnedRanges.contains(Shards.ROOT)) {
      return "the root shard";
    }
    int omittedCount = unpinnedRanges.size() - MAX_LISTED_COUNT;
    return "the shards "
        + String.join(
            ", ",
            Iterables.transform(
                Iterables.limit(unpinnedRanges, MAX_LISTED_COUNT),
                range -> '"' + Shards.formatPrefix(range) + '"'))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  /** Ends the round and releases its pins or barriers. */
  void close() {
    isClosed = true;
    if (template.getLeaseMillis() > 0) {
      pins.forEach(pin -> pin.sendLease(0));
    }
    pins.clear();
  }

  private void pinRange(long range) {
    if (isClosed) {
      return;
    }
    ShardRoute route = context.routes().findRoute(Shards.getStart(range));
    if (shouldSplit(range, route)) {
      List<Long> halves = Lists.newArrayList(2 * range, 2 * range + 1);
      halves.removeIf(this::isOmitted);
      unpinnedRanges.remove(range);
      unpinnedRanges.addAll(halves);
      halves.forEach(this::pinRange);
    } else if (route == null) {
      retryAfterLookup(range);
    } else {
      new PinCall(range, route).start();
    }
  }

  /** A shard with no known route must not hide the other shards of {@code range}. */
  private boolean shouldSplit(long range, @Nullable ShardRoute route) {
    List<ShardRoute> routes =
        route == null ? context.routes().getRoutes() : ImmutableList.of(route);
    return Iterables.any(
        Iterables.concat(omittedRanges, Lists.transform(routes, ShardRoute::getShard)),
        shard -> shard != range && Shards.containsShard(range, shard));
  }

  /** Returns whether the omitted ranges cover {@code range}. */
  boolean isOmitted(long range) {
    return omittedRanges.contains(range)
        || (Iterables.any(omittedRanges, omitted -> Shards.containsShard(range, omitted))
            && isOmitted(2 * range)
            && isOmitted(2 * range + 1));
  }

  private void retryAfterLookup(long range) {
    session.refreshRoute(Shards.getStart(range), ROUTE_TIMEOUT_MILLIS, route -> pinRange(range));
  }

  /** Asks every owner of one route. The calls go on after a majority, to add spare owners. */
  private final class PinCall {
    private final long range;
    private final ShardRoute route;
    private final RangePin pin;
    private int replyCount;
    private int pinnedCount;
    private int lateCount;
    private long latestTimestamp;
    private boolean isDecided;

    PinCall(long range, ShardRoute route) {
      this.range = range;
      this.route = route;
      this.pin = new RangePin(context, range, route, template);
    }

    void start() {
      pins.add(pin);
      for (Peer owner : route.owners()) {
        context
            .requester()
            .call(
                owner,
                route.getId().addressRequest(Message.newBuilder()).setPinRequest(pin.getRequest()),
                Math.max(4 * context.getSlowRoundTripMillis(), 1_000),
                reply -> handleReply(owner, reply));
      }
    }

    private void handleReply(Peer owner, @Nullable Message reply) {
      replyCount++;
      if (reply != null && reply.hasPinReply() && reply.getPinReply().getLatestTimestamp() == 0) {
        pinnedCount++;
      } else {
        pin.demoteOwner(owner);
      }
      if (reply != null) {
        reply.getRouteUpdate().getRoutesList().forEach(context.routes()::addRoute);
        restoreIds.add(reply.getPinReply().getRestoreId());
        lateCount += reply.getPinReply().getLatestTimestamp() == 0 ? 0 : 1;
        latestTimestamp = Math.max(latestTimestamp, reply.getPinReply().getLatestTimestamp());
      }
      if (!isClosed && !isDecided) {
        decideCall();
      }
    }

    private void decideCall() {
      int ownerCount = route.owners().size();
      boolean isMoved = !route.equals(context.routes().findRoute(Shards.getStart(range)));
      isDecided = true;
      int spareCount = ownerCount - pin.getQuorumSize();
      // Each owner without the pin is one spare less, so a later timestamp is worth another round.
      if (lateCount > (template.getStep() == PinRequest.Step.PIN ? spareCount / 2 : spareCount)) {
        listener.handleLate(latestTimestamp);
      } else if (pinnedCount >= pin.getQuorumSize() && !pin.isReplaced()) {
        unpinnedRanges.remove(range);
        if (unpinnedRanges.isEmpty()) {
          listener.handlePinned();
        }
      } else if (isMoved || replyCount == ownerCount) {
        pins.remove(pin);
        if (template.getStep() == PinRequest.Step.PIN) {
          pin.sendLease(0);
        }
        if (lateCount > 0) {
          listener.handleLate(latestTimestamp);
        } else if (isMoved) {
          pinRange(range);
        } else {
          retryAfterLookup(range);
        }
      } else {
        isDecided = false;
      }
    }
  }
}
