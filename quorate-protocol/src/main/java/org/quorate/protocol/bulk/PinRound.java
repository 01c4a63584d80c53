package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.coordinator.ClientSession;
import org.quorate.protocol.coordinator.PeerContext;
import org.quorate.protocol.routing.ShardRoute;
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

  private static final long ROUTE_TIMEOUT_MILLIS = 4_000;

  private final ClientSession session;
  private final PeerContext context;
  private final PinRequest template;
  private final Listener listener;
  private final List<RangePin> pins = new ArrayList<>();
  private final Set<Long> unpinnedRanges = new LinkedHashSet<>();
  private boolean isClosed;

  PinRound(ClientSession session, PinRequest template, Listener listener) {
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

  /** Returns the prefixes of a few ranges that have no majority yet. */
  List<String> listUnpinnedPrefixes() {
    return ImmutableList.copyOf(
        Iterables.transform(Iterables.limit(unpinnedRanges, 4), Shards::formatPrefix));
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
    if (route == null) {
      retryAfterLookup(range);
    } else if (Shards.containsShard(route.getShard(), range)) {
      new PinCall(range, route).start();
    } else {
      unpinnedRanges.remove(range);
      unpinnedRanges.add(2 * range);
      unpinnedRanges.add(2 * range + 1);
      pinRange(2 * range);
      pinRange(2 * range + 1);
    }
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
                Message.newBuilder().setPinRequest(pin.getRequest()),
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
      } else if (pinnedCount >= pin.getQuorumSize()) {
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
