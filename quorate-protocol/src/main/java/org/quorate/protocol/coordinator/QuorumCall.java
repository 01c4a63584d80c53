package org.quorate.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Voter;

/**
 * Sends a request to the owners of some keys until each key has a quorum of positive replies. It
 * sends one message per peer, follows route changes and retransmits. A subclass builds the
 * requests, interprets the replies and closes the call.
 */
public abstract class QuorumCall<T> {
  /** A call with no new reply for this long counts as unavailable. */
  private static final long STALL_MILLIS = 8_000;

  /** The same for a shard on which an earlier call has stalled. See journal/recovery.md. */
  private static final long REPEATED_STALL_MILLIS = 1_500;

  private static final int MIN_REPEATED_STALL_SEND_COUNT = 2;

  private static final long MAX_LATE_SAMPLE_MILLIS = 1_000;

  /** A rejected call lasts once to twice this long, so that a caller's retry loop backs off. */
  private static final long MIN_SHED_MILLIS = 250;

  /** After an overload, a new call first asks this many owners whether they admit it. */
  private static final int PROBED_OWNER_COUNT = 2;

  /** A new call that waits this long for a lock or a lost shard makes room for others. */
  private static final long MAX_WINDOW_MILLIS = 500;

  /** A new call that gets no room in the window for this long is refused as overloaded. */
  private static final long MAX_QUEUED_MILLIS = 3_000;

  /** One key of a call. */
  public static final class Target<T> {
    private final ByteString key;
    private final long position;
    private final QuorumTally<T> tally;
    private @Nullable ShardRoute route;
    private long oldestReplyEpoch = Long.MAX_VALUE;

    private Target(ByteString key, Predicate<T> isPositive) {
      this.key = key;
      this.position = Keys.computePosition(key);
      this.tally = new QuorumTally<>(isPositive);
    }

    public ByteString getKey() {
      return key;
    }

    public QuorumTally<T> getTally() {
      return tally;
    }

    /** Returns the epoch of the route that the request last took, or 0. */
    public long getEpoch() {
      return route == null ? 0 : route.getEpoch();
    }

    private boolean hasReply() {
      return tally.countReplies(reply -> true) > 0;
    }

    /** Returns the owners that the request last went to. */
    public List<Peer> getOwners() {
      return route == null ? ImmutableList.of() : route.owners();
    }
  }

  protected final PeerContext context;
  private final Map<ByteString, Target<T>> targets = new LinkedHashMap<>();
  private final Set<Peer> sampledPeers = new HashSet<>();
  private final Set<Peer> sparedOwners = new HashSet<>();
  private final RejectionTally rejections = new RejectionTally();

  private int sheddingRank = SheddingRanks.EXEMPT;
  private long requestId;
  private long startMillis;
  private long progressMillis;
  private int sendCount;
  private int quorumCount;
  private boolean closed;
  private boolean isShed;

  /** While it is set, only a few owners of this key are asked. */
  private @Nullable Target<T> probedTarget;

  private Timer timer = Timer.NONE;
  private Timer windowEntry = Timer.NONE;

  protected QuorumCall(PeerContext context, Collection<ByteString> keys, Predicate<T> isPositive) {
    this.context = context;
    for (ByteString key : keys) {
      targets.put(key, new Target<>(key, isPositive));
    }
  }

  /** Returns the request for one peer that owns {@code owned}. */
  protected abstract Message.Builder buildRequest(List<Target<T>> owned);

  /** Handles a reply other than a route update. */
  protected abstract void handleReply(Peer sender, Message reply);

  /** Returns the size of the usual reply for {@code owned}. */
  protected int estimateReplyBytes(List<Target<T>> owned) {
    return 0;
  }

  /** Returns how long to wait for the replies to the latest transmission. */
  protected long computeRetransmitMillis() {
    return context.requester().getRetransmitMillis(sendCount);
  }

  /** Returns how long the owners may work on a request before they answer. */
  protected long getExpectedSilenceMillis() {
    return Requester.BACKOFF_MILLIS;
  }

  /** Runs before each retransmission. */
  protected void handleTimeout() {}

  /** Runs when a majority of the owners of some key reports a sustained overload. */
  protected void handleOverload() {}

  /** Lets overloaded owners reject the requests, unless {@code rank} is exempt. */
  final void setSheddingRank(int rank) {
    sheddingRank = rank;
  }

  /** Returns the request ID, and accepts replies to it from now on. */
  public final long getRequestId() {
    if (requestId == 0) {
      requestId = context.requester().registerHandler(this::receiveMessage);
    }
    return requestId;
  }

  /** Sends the first requests; those of an upload or a new call, once its window has room. */
  public final void start() {
    Requester requester = context.requester();
    startMillis = context.getMonotonicMillis();
    if (countUploadBytes() > 0) {
      windowEntry = requester.getUploads().submitCall(countUploadBytes(), this::sendFirstRequests);
    } else if (sheddingRank != SheddingRanks.EXEMPT) {
      timer = context.schedule(MAX_QUEUED_MILLIS, this::shedCall);
      windowEntry = requester.getRounds().submitCall(1, this::sendFirstRequests);
    } else {
      windowEntry = requester.getRounds().addRunningCall();
      sendFirstRequests();
    }
  }

  /** Returns the size of the values that the owners keep in memory for this call. */
  int countUploadBytes() {
    return 0;
  }

  /** Makes room for a new call, and reports whether this one has met an overload. */
  private void leaveWindow(boolean isOverloaded) {
    if (countUploadBytes() == 0 && windowEntry != Timer.NONE) {
      if (sendCount > 0) {
        context
            .requester()
            .getRounds()
            .adaptLimit(isOverloaded || context.environment().load().isOverloaded());
      }
      windowEntry.cancel();
      windowEntry = Timer.NONE;
    }
  }

  private void sendFirstRequests() {
    timer.cancel();
    startMillis = context.getMonotonicMillis();
    progressMillis = startMillis;
    if (sheddingRank != SheddingRanks.EXEMPT && context.requester().hasRecentOverload()) {
      startProbing();
    }
    transmit();
  }

  /** Sends the requests once more, in datagrams of their own, to mask loss and jitter. */
  final void sendDuplicates() {
    context.schedule(
        1,
        () -> {
          if (!closed && sendCount > 0 && !context.requester().hasRecentOverload()) {
            sendRequests(/* onlyRerouted= */ false);
          }
        });
  }

  /** Stops retransmitting and drops further replies. */
  public final void close() {
    closed = true;
    windowEntry.cancel();
    timer.cancel();
    context.requester().unregisterHandler(requestId);
  }

  public final boolean isClosed() {
    return closed;
  }

  public final Collection<Target<T>> getTargets() {
    return targets.values();
  }

  /**
   * Returns the target of {@code key}.
   *
   * @throws IllegalArgumentException if a peer answered for a key that was not requested
   */
  public final Target<T> getTarget(ByteString key) {
    Target<T> target = targets.get(key);
    if (target == null) {
      throw new IllegalArgumentException("reply for a key that was not requested");
    }
    return target;
  }

  /** Returns whether every key has a quorum of positive replies. */
  public final boolean isComplete() {
    return quorumCount == targets.size();
  }

  /** Returns whether {@code owner} has rejected a request as overloaded, or was spared it. */
  final boolean isRejectedBy(Peer owner) {
    return sendCount == 0 || rejections.hasRejection(owner) || sparedOwners.contains(owner);
  }

  /** Returns the time since the first requests. */
  protected final long getElapsedMillis() {
    return context.getMonotonicMillis() - startMillis;
  }

  /** Returns how many times the requests were sent. */
  protected final int getSendCount() {
    return sendCount;
  }

  /** Returns whether nothing has moved for so long that the owners count as unavailable. */
  protected final boolean isStalled() {
    long nowMillis = context.getMonotonicMillis();
    long silentMillis = nowMillis - progressMillis;
    boolean isStalled = silentMillis > STALL_MILLIS;
    for (Target<T> target : targets.values()) {
      ShardRoute route = target.route;
      if (route == null || probedTarget != null || target.tally.hasQuorum(reply -> true)) {
        continue;
      }
      if (silentMillis > STALL_MILLIS) {
        context.routes().recordOutage(route.getShard(), nowMillis);
      }
      isStalled |=
          silentMillis > REPEATED_STALL_MILLIS
              && sendCount >= MIN_REPEATED_STALL_SEND_COUNT
              && context.routes().hasRecentOutage(route.getShard(), nowMillis);
    }
    return isStalled;
  }

  /** Adds a reply to the tally of {@code target}. */
  protected final void addReply(Target<T> target, Voter voter, T reply) {
    boolean hadQuorum = target.tally.hasQuorum();
    target.oldestReplyEpoch = Math.min(target.oldestReplyEpoch, voter.getEpoch());
    if (target.tally.addReply(voter, reply)) {
      progressMillis = context.getMonotonicMillis();
      context.epochObserver().accept(target.key, voter.getEpoch());
    }
    if (!hadQuorum && target.tally.hasQuorum()) {
      quorumCount++;
      if (isComplete()) {
        leaveWindow(/* isOverloaded= */ sendCount > 1);
      }
      if (target.route != null) {
        context.routes().clearOutage(target.route.getShard());
      }
      if (target.route != null && !sampledPeers.isEmpty()) {
        context
            .requester()
            .getShardLatencies()
            .addSample(target.route.getShard(), context.getMonotonicMillis() - startMillis);
      }
    }
  }

  /** Feeds the round-trip estimate from each peer's first reply, and the clock from the first. */
  protected final void sampleTimes(Peer sender, long networkMillis, long heldMillis) {
    long roundTripMillis = Math.max(context.getMonotonicMillis() - startMillis - heldMillis, 0);
    // A late reply may follow an outage, but ignoring all of them would hide a queue at the owners.
    boolean isAmbiguous = sendCount > 2 && roundTripMillis > MAX_LATE_SAMPLE_MILLIS;
    if (networkMillis == 0 || isAmbiguous || !sampledPeers.add(sender)) {
      return;
    }
    context.requester().getRoundTrip().addSample(roundTripMillis);
    context.requester().getShardLatencies().addOwnerSample(sender, roundTripMillis);
    if (sampledPeers.size() == 1 && sendCount == 1) {
      context.resolver().observeNetworkTime(sender, networkMillis, roundTripMillis);
    }
  }

  private void transmit() {
    sendCount++;
    timer = context.schedule(computeRetransmitMillis(), this::retransmit);
    sendRequests(/* onlyRerouted= */ false);
  }

  private void retransmit() {
    if (context.environment().network().getPendingBytes() > 0 && isUploading()) {
      progressMillis = context.getMonotonicMillis();
    }
    handleTimeout();
    if (!closed) {
      if (rejections.countRejections(/* requiresSustained= */ false) > 0
          && !Iterables.any(targets.values(), Target::hasReply)) {
        startProbing();
        context.requester().startBackoff();
        // The other owners are probably too far behind even to reject the call.
        if (rejections.countRejections(/* requiresSustained= */ true) > 0
            && getElapsedMillis() >= MAX_LATE_SAMPLE_MILLIS) {
          shedTarget(requireNonNull(probedTarget));
          return;
        }
      }
      boolean isNew = sheddingRank != SheddingRanks.EXEMPT;
      if (getElapsedMillis() >= (isNew ? MAX_WINDOW_MILLIS : MAX_QUEUED_MILLIS)
          && findRejectedTarget(/* requiresSustained= */ false) == null) {
        leaveWindow(/* isOverloaded= */ !isNew);
      }
      transmit();
    }
  }

  /** Returns whether this call's requests may be large enough to be still in transfer. */
  protected boolean isUploading() {
    return false;
  }

  private void receiveMessage(Peer sender, Message reply) {
    if (reply.hasOverloaded()) {
      addRejection(sender, reply.getOverloaded().getSustained());
      return;
    }
    if (!reply.hasRouteUpdate()) {
      handleReply(sender, reply);
      if (probedTarget != null && !closed && !isShed) {
        probedTarget = null;
        sendRequests(/* onlyRerouted= */ false);
      }
      return;
    }
    reply.getRouteUpdate().getRoutesList().forEach(context.routes()::addRoute);
    sendRerouted();
  }

  private void addRejection(Peer sender, boolean isSustained) {
    rejections.addRejection(sender, isSustained);
    Target<T> rejected = findRejectedTarget(/* requiresSustained= */ false);
    if (rejected != null && rejected.route != null) {
      context.requester().recordOverload(rejected.route.getShard());
    }
    rejected = findRejectedTarget(/* requiresSustained= */ true);
    if (!isShed && rejected != null) {
      shedTarget(rejected);
    }
  }

  private void shedTarget(Target<T> rejected) {
    if (rejected.route != null) {
      context.requester().recordOverload(rejected.route.getShard());
    }
    if (!rejected.hasReply()) {
      // Its other owners have about the same limit.
      sparedOwners.addAll(rejected.getOwners());
    }
    shedCall();
  }

  private void shedCall() {
    context.countEvent("calls_shed");
    isShed = true;
    leaveWindow(/* isOverloaded= */ true);
    long endMillis = startMillis + MIN_SHED_MILLIS + context.drawDelayMillis(MIN_SHED_MILLIS);
    timer.cancel();
    timer =
        context.schedule(
            Math.max(endMillis - context.getMonotonicMillis(), 0), this::handleOverload);
  }

  private @Nullable Target<T> findRejectedTarget(boolean requiresSustained) {
    if (probedTarget != null
        && rejections.countRejections(requiresSustained) >= PROBED_OWNER_COUNT) {
      return probedTarget;
    }
    return Iterables.find(
        targets.values(),
        target -> !target.tally.hasQuorum() && rejections.isRejected(target, requiresSustained),
        null);
  }

  /**
   * Probes the shard that is likeliest to reject the call, before it locks keys of other shards.
   */
  private void startProbing() {
    probedTarget =
        Collections.max(
            targets.values(),
            Comparator.comparingLong(
                target -> context.requester().findOverloadMillis(target.position)));
  }

  private void sendRerouted() {
    if (!closed && sendCount > 0) {
      sendRequests(/* onlyRerouted= */ true);
    }
  }

  /**
   * A route lookup costs the nodes about 40 datagrams, and an owner that is only behind would have
   * sent a newer route itself. The lookup therefore waits for longer than any inbound queue (R11).
   * After an outage a call stalls sooner than that, so its first retransmission starts a lookup.
   */
  private boolean isRouteInDoubt(Target<T> target, ShardRoute route) {
    long nowMillis = context.getMonotonicMillis();
    long minSilentMillis =
        context.requester().isBackingOff() ? STALL_MILLIS / 2 : getExpectedSilenceMillis();
    boolean isSilent =
        sendCount > (target.hasReply() ? 2 : 1) && nowMillis - progressMillis >= minSilentMillis;
    boolean mayStallNext =
        sendCount == MIN_REPEATED_STALL_SEND_COUNT
            && context.routes().hasRecentOutage(route.getShard(), nowMillis);
    return (isSilent || mayStallNext)
        && (probedTarget == null || probedTarget.equals(target))
        && !target.tally.hasQuorum(reply -> true)
        && !Iterables.any(target.getOwners(), rejections::hasRejection);
  }

  private void sendRequests(boolean onlyRerouted) {
    Map<Peer, List<Target<T>>> targetsByPeer = new LinkedHashMap<>();
    for (Target<T> target : targets.values()) {
      if (target.tally.hasQuorum()) {
        continue;
      }
      ShardRoute route = context.routes().findRoute(target.position);
      if (!onlyRerouted && (route == null || isRouteInDoubt(target, route))) {
        long knownEpoch = route == null ? 0 : route.getEpoch();
        context.resolver().resolveRoute(target.position, knownEpoch, this::sendRerouted);
        if (route != null) {
          context.requester().getShardLatencies().removeShard(route.getShard());
        }
      }
      if (route == null || (onlyRerouted && route == target.route)) {
        continue;
      }
      // An owner answers in its current epoch, so one that has the request needs it again only if
      // the replies so far are from an earlier epoch.
      boolean hasOlderReplies = target.oldestReplyEpoch < route.getEpoch();
      List<Peer> skipped =
          onlyRerouted && !hasOlderReplies ? target.getOwners() : ImmutableList.of();
      if (target.route != null && route.getEpoch() > target.route.getEpoch()) {
        progressMillis = context.getMonotonicMillis();
      }
      target.route = route;
      for (int index = 0; index < route.owners().size(); index++) {
        Peer owner = route.owners().get(index);
        if (!skipped.contains(owner) && !target.tally.hasPositiveReply(route.getEpoch(), index)) {
          targetsByPeer.computeIfAbsent(owner, unused -> new ArrayList<>(2)).add(target);
        }
      }
    }
    if (probedTarget != null) {
      if (sendCount == 1 && !onlyRerouted) {
        sparedOwners.addAll(targetsByPeer.keySet());
      }
      List<Peer> owners = new ArrayList<>(probedTarget.getOwners());
      owners.retainAll(targetsByPeer.keySet());
      Collections.shuffle(owners, context.environment().random());
      targetsByPeer.clear();
      for (Peer owner : Iterables.limit(owners, PROBED_OWNER_COUNT)) {
        targetsByPeer.put(owner, ImmutableList.of(probedTarget));
      }
    }
    sparedOwners.removeAll(targetsByPeer.keySet());
    targetsByPeer.forEach(
        (owner, owned) ->
            context
                .environment()
                .network()
                .send(
                    owner,
                    buildRequest(owned)
                        .setRequestId(getRequestId())
                        .setSheddingRank(sheddingRank)
                        .build(),
                    estimateReplyBytes(owned)));
  }
}
