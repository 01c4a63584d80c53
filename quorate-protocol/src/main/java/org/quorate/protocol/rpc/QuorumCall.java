package org.quorate.protocol.rpc;

import static java.util.Objects.requireNonNull;
import static org.quorate.protocol.routing.RouteCache.STALL_MILLIS;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Shards;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteUpdate;
import org.quorate.protocol.wire.Voter;

/**
 * Sends a request to the owners of some keys until each key has a quorum of positive replies. It
 * sends one message per peer, follows route changes and retransmits. A subclass builds the
 * requests, interprets the replies and closes the call.
 */
public abstract class QuorumCall<T> extends RetransmittedCall {
  /** Owners admit a member's lead of 30 s, of which slow links and skew may take 10 s. */
  private static final long MAX_ADMITTED_CLOCK_ERROR_MILLIS = 20_000;

  /**
   * The stall time of a shard on which an earlier call has stalled, once a lookup has confirmed its
   * route. See journal/recovery.md.
   */
  private static final long REPEATED_STALL_MILLIS = 1_500;

  /** After an outage, this transmission of a call starts a lookup. */
  private static final int OUTAGE_LOOKUP_SEND_COUNT = 2;

  /** One owner that reaches no quorum may only be cut off from its co-owners. */
  private static final int MIN_LOSS_REPORT_COUNT = 2;

  /** On a local network, a quorum can take far longer than the first retransmission. */
  private static final long MIN_LOSS_SILENCE_MILLIS = 400;

  /**
   * From this transmission on, a key without a quorum of replies goes to all its owners again.
   * Those that have answered may have detected the loss of the others since.
   */
  private static final int ALL_OWNERS_SEND_COUNT = 4;

  /** One key of a call. */
  public static final class Target<T> {
    private final ByteString key;
    private final long position;
    private final QuorumTally<T> tally;
    private @Nullable ShardRoute route;

    /** The route for which this call's latest answered lookup sought a replacement. */
    private @Nullable ShardRoute checkedRoute;

    private long oldestReplyEpoch = Long.MAX_VALUE;

    /** True once a reply has been ignored, because it was from another configuration. */
    private boolean hasIgnoredReply;

    /** The owners of {@link #route} that reach no quorum, since {@link #isLost} was last set. */
    private ImmutableSet<Peer> lossReporters = ImmutableSet.of();

    /** Whether the latest transmission has found the shard lost; see {@link LostShards}. */
    private boolean isLost;

    private Target(ByteString key, long position, Predicate<T> isPositive) {
      this.key = key;
      this.position = position;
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

  private final RejectionTally rejections = new RejectionTally();

  /** Null if the owners may not reject the requests. */
  private @Nullable Admission admission;

  private long requestId;
  private long progressMillis;
  private final long clockOffsetMillis;
  private int quorumCount;
  private Timer uploadEntry = Timer.NONE;

  protected QuorumCall(PeerContext context, Collection<ByteString> keys, Predicate<T> isPositive) {
    super(context.environment().scheduler(), context.requester().getPolicy()::computeDelayMillis);
    this.context = context;
    clockOffsetMillis = context.clock().getMillis() - context.getMonotonicMillis();
    for (ByteString key : keys) {
      targets.put(key, new Target<>(key, context.routes().computePosition(key), isPositive));
    }
  }

  /** Returns the request for the peers that own exactly {@code owned}. */
  protected abstract Message.Builder buildRequest(List<Target<T>> owned);

  /** Handles a reply other than a route update. */
  protected abstract void handleReply(Peer sender, Message reply);

  /** Returns the size of the usual reply for {@code owned}. */
  protected int estimateReplyBytes(List<Target<T>> owned) {
    return 0;
  }

  /** Returns how many keys one request may have. */
  protected int getMaxRequestKeyCount() {
    return Integer.MAX_VALUE;
  }

  /** Returns how long the owners may work on a request before they answer. */
  protected long getExpectedSilenceMillis() {
    return RetryPolicy.BACKOFF_MILLIS;
  }

  /** Runs when the owners of some key have rejected the call. It should wait for its admission. */
  protected void handleOverload() {}

  /** Returns whether the later steps are exempt once quorums have served this one. */
  protected boolean completesAdmission() {
    return true;
  }

  /** Lets overloaded owners reject the requests, unless {@code admission} is exempt. */
  public final void setAdmission(Admission admission) {
    this.admission = admission.getRank() == SheddingRanks.EXEMPT ? null : admission;
  }

  /** Returns the request ID, and accepts replies to it from now on. */
  public final long getRequestId() {
    if (requestId == 0) {
      requestId = context.requester().registerHandler(this::receiveMessage);
    }
    return requestId;
  }

  /** Sends the first requests; those of an upload, once the client's other uploads leave room. */
  @Override
  public final void start() {
    if (countUploadBytes() > 0) {
      uploadEntry =
          context
              .requester()
              .getUploads()
              .submitCall(countUploadBytes(), entry -> sendFirstRequests());
    } else {
      sendFirstRequests();
    }
  }

  /** Returns the size of the values that the owners keep in memory for this call. */
  protected int countUploadBytes() {
    return 0;
  }

  private void sendFirstRequests() {
    progressMillis = context.getMonotonicMillis();
    super.start();
  }

  /** Sends the requests once more, in datagrams of their own, to mask loss and jitter. */
  public final void sendDuplicates() {
    sendDuplicates(targets.values());
  }

  /** Does so for {@code selected} alone. */
  protected final void sendDuplicates(Collection<Target<T>> selected) {
    context.schedule(
        1,
        () -> {
          if (!isClosed() && getSendCount() > 0 && !context.requester().hasRecentOverload()) {
            sendToOwners(selected, /* onlyRerouted= */ false);
          }
        });
  }

  @Override
  protected final void releaseResources() {
    if (getSendCount() > 1) {
      recordSilentShards();
    }
    uploadEntry.cancel();
    context.requester().unregisterHandler(requestId);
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

  /** Returns whether {@code owner} has rejected the latest request, and served no earlier one. */
  public final boolean isRejectedBy(Peer owner) {
    return rejections.isRejectedBy(owner);
  }

  /** Returns whether nothing has moved for so long that the owners count as unavailable. */
  protected final boolean isStalled() {
    long nowMillis = context.getMonotonicMillis();
    long silentMillis = nowMillis - progressMillis;
    boolean isStalled = silentMillis > STALL_MILLIS;
    for (Target<T> target : targets.values()) {
      ShardRoute route = target.route;
      if (route == null || target.tally.hasQuorum(reply -> true)) {
        continue;
      }
      if (silentMillis > STALL_MILLIS) {
        context.routes().recordOutage(route.getShard(), nowMillis);
      }
      isStalled |= target.isLost;
      isStalled |=
          silentMillis > REPEATED_STALL_MILLIS
              && route.equals(target.checkedRoute)
              && context.routes().hasRecentOutage(route.getShard(), nowMillis);
    }
    return isStalled;
  }

  /** Returns the time after which the call is stalled, unless it makes progress. */
  protected final long getMillisUntilStall() {
    return Math.max(progressMillis + STALL_MILLIS + 1 - context.getMonotonicMillis(), 0);
  }

  /**
   * Returns whether the network time was set back during this call by so much that owners may
   * ignore the timestamps in its requests.
   */
  protected final boolean isClockCorrected() {
    long expectedMillis = context.getMonotonicMillis() + clockOffsetMillis;
    return expectedMillis - context.clock().getMillis() > MAX_ADMITTED_CLOCK_ERROR_MILLIS;
  }

  /** Returns whether a reply of {@code voter} may count for {@code target}. */
  protected final boolean admitVoter(Target<T> target, Voter voter) {
    if (context.admitVoter(target.position, voter)) {
      return true;
    }
    if (!target.hasIgnoredReply) {
      // The sender may have been skipped when the route changed.
      target.hasIgnoredReply = true;
      sendDuplicates(ImmutableList.of(target));
    }
    return false;
  }

  /** Adds a reply to the tally of {@code target}, if {@link #admitVoter} allows it. */
  protected final void addReply(Target<T> target, Voter voter, T reply) {
    if (!admitVoter(target, voter)) {
      return;
    }
    boolean hadQuorum = target.tally.hasQuorum();
    target.oldestReplyEpoch = Math.min(target.oldestReplyEpoch, voter.getEpoch());
    if (target.tally.addReply(voter, reply)) {
      progressMillis = context.getMonotonicMillis();
      context.epochObserver().accept(target.key, voter.getEpoch());
    }
    if (!hadQuorum && target.tally.hasQuorum()) {
      quorumCount++;

      if (target.route != null) {
        context.routes().clearOutage(target.route.getShard());
        context.requester().getLostShards().recordQuorum(target.route.getShard());
      }
      if (target.route != null && !sampledPeers.isEmpty()) {
        context
            .requester()
            .getShardLatencies()
            .addSample(target.route.getShard(), getElapsedMillis());
      }
    }
  }

  /** Feeds the round-trip estimate from each peer's first reply, and the clock from the first. */
  protected final void sampleTimes(Peer sender, long networkMillis, long heldMillis) {
    long roundTripMillis = Math.max(getElapsedMillis() - heldMillis, 0);
    // A late reply may follow an outage, but ignoring all of them would hide a queue at the owners.
    boolean isAmbiguous =
        getSendCount() > 2 && roundTripMillis > RoundTripEstimator.LATE_SAMPLE_MILLIS;
    RoundTripEstimator estimator = context.requester().getRoundTrip();
    long nowMillis = context.getMonotonicMillis();
    if (networkMillis == 0
        || sampledPeers.contains(sender)
        || (isAmbiguous && !estimator.admitLateSample(nowMillis - getElapsedMillis(), nowMillis))) {
      return;
    }
    sampledPeers.add(sender);
    // A node's own reply says nothing of the round trip to the other owners.
    if (!context.requester().isLocalNode(sender) || !hasSeveralOwners()) {
      estimator.addSample(roundTripMillis);
    }
    context.requester().getShardLatencies().addOwnerSample(sender, roundTripMillis);
    if (sampledPeers.size() == 1 && getSendCount() == 1) {
      context.resolver().observeNetworkTime(sender, networkMillis, roundTripMillis);
    }
  }

  private boolean hasSeveralOwners() {
    return Iterables.any(targets.values(), target -> target.getOwners().size() > 1);
  }

  @Override
  protected final void sendRequests() {
    sendToOwners(/* onlyRerouted= */ false);
  }

  /** A first round that no owner answers probably waits in their queues (R11). */
  @Override
  protected long computeRetransmitMillis() {
    return isUnansweredFirstRound()
        ? context.requester().getPolicy().computeUnansweredDelayMillis(getSendCount())
        : super.computeRetransmitMillis();
  }

  private boolean isUnansweredFirstRound() {
    return admission != null
        && rejections.isEmpty()
        && Iterables.all(targets.values(), this::isUnanswered);
  }

  /** Returns whether owners have dropped a round that started before their overload was known. */
  private boolean isDroppedByOverload() {
    return context.requester().hasRecentOverload()
        && isUnansweredFirstRound()
        && requireNonNull(admission).getRank() >= SheddingRanks.MIN_RANK
        && context.getMonotonicMillis() - progressMillis >= RetryPolicy.BACKOFF_MILLIS
        && Iterables.all(targets.values(), target -> target.route != null);
  }

  /** Silence is expected after an outage, and such a call has to notice its stall early. */
  private boolean isUnanswered(Target<T> target) {
    ShardRoute route = target.route;
    return !target.hasReply()
        && (route == null
            || !context.routes().hasRecentOutage(route.getShard(), context.getMonotonicMillis()));
  }

  @Override
  protected final void prepareRetransmission() {
    if (context.environment().network().getPendingBytes() > 0 && isUploading()) {
      progressMillis = context.getMonotonicMillis();
    }
    targets.values().forEach(this::detectLoss);
    if (isDroppedByOverload()) {
      handleOverload();
    }
    checkRejections(/* hasTimedOut= */ true);
    if (!isClosed()) {
      handleTimeout();
    }
  }

  private void detectLoss(Target<T> target) {
    ShardRoute route = target.route;
    target.isLost = false;
    if (route == null
        || target.lossReporters.size() < MIN_LOSS_REPORT_COUNT
        || getElapsedMillis() < MIN_LOSS_SILENCE_MILLIS
        || target.tally.hasQuorum(reply -> true)) {
      return;
    }
    target.isLost = true;
    target.lossReporters = ImmutableSet.of();
    context.countEvent("lost_shards_met");
    if (context.requester().getLostShards().recordLoss(route)) {
      lookUpRoute(target, route);
    }
  }

  private void addLossReport(Peer sender, RouteUpdate report) {
    for (Target<T> target : targets.values()) {
      if (target.route != null
          && target.route.getShard() == report.getLostShard()
          && target.getEpoch() == report.getLostEpoch()
          && target.getOwners().contains(sender)) {
        target.lossReporters = FluentIterable.from(target.lossReporters).append(sender).toSet();
      }
    }
  }

  /** Runs before each retransmission, and may close the call. */
  protected void handleTimeout() {}

  /** Returns whether this call's requests may be large enough to be still in transfer. */
  protected boolean isUploading() {
    return false;
  }

  private void receiveMessage(Peer sender, Message reply) {
    if (reply.getRouteUpdate().hasLostShard()) {
      addLossReport(sender, reply.getRouteUpdate());
      return;
    }
    if (reply.hasRouteUpdate()) {
      reply.getRouteUpdate().getRoutesList().forEach(context.routes()::addRoute);
      sendRerouted();
      return;
    }
    if (admission != null) {
      rejections.addReply(sender, reply);
      if (admission.getRank() != SheddingRanks.EXEMPT
          && completesAdmission()
          && Iterables.all(targets.values(), this::isServedByQuorum)) {
        admission.exemptCall();
      }
    }
    if (!reply.hasOverloaded()) {
      handleReply(sender, reply);
    }
    checkRejections(/* hasTimedOut= */ false);
  }

  private boolean isServedByQuorum(Target<T> target) {
    return rejections.countServing(target.getOwners())
        >= Shards.getQuorumSize(target.getOwners().size());
  }

  private void checkRejections(boolean hasTimedOut) {
    if (admission == null || isClosed() || rejections.isEmpty()) {
      return;
    }
    for (Target<T> target : targets.values()) {
      AdmissionLimit limit = rejections.findLimit(target.getOwners(), hasTimedOut);
      if (limit != null) {
        admission.recordRejection(limit);
        handleOverload();
        return;
      }
    }
  }

  /** Sends the requests again now, because their content has changed. */
  protected final void resendRequests() {
    sendToOwners(/* onlyRerouted= */ false);
  }

  private void sendRerouted() {
    if (!isClosed() && getSendCount() > 0) {
      sendToOwners(/* onlyRerouted= */ true);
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
        context.requester().hasRecentOverload() ? STALL_MILLIS / 2 : getExpectedSilenceMillis();
    boolean isSilent =
        getSendCount() > (target.hasReply() ? 2 : 1)
            && nowMillis - progressMillis >= minSilentMillis;
    boolean mayStallNext =
        getSendCount() == OUTAGE_LOOKUP_SEND_COUNT
            && context.routes().hasRecentOutage(route.getShard(), nowMillis);
    return (isSilent || mayStallNext)
        && !context.requester().getLostShards().isLost(route)
        && !target.tally.hasQuorum(reply -> true)
        && !Iterables.any(target.getOwners(), rejections::isRejectedBy);
  }

  /** Calls with a short timeout all end before their routes are in doubt. */
  private void recordSilentShards() {
    for (Target<T> target : targets.values()) {
      ShardRoute route = target.route;
      if (route != null
          && !target.hasReply()
          && !target.isLost
          && !context.requester().hasRecentOverload()) {
        context.routes().recordSilence(route.getShard(), context.getMonotonicMillis());
        if (context.routes().isSilent(route.getShard()) && !route.equals(target.checkedRoute)) {
          lookUpRoute(target, route);
        }
      }
    }
  }

  /** Starts the lookups that a call omits if it ends before its routes are in doubt. */
  protected final void lookUpUnansweredRoutes() {
    for (Target<T> target : targets.values()) {
      if (target.route != null
          && !target.tally.hasQuorum(reply -> true)
          && !context.requester().getLostShards().isLost(target.route)
          && !context.requester().hasRecentOverload()) {
        lookUpRoute(target, target.route);
      }
    }
  }

  private void lookUpRoute(Target<T> target, @Nullable ShardRoute route) {
    context.lookupObserver().accept(target.position, true);
    context
        .resolver()
        .resolveRoute(
            target.position,
            route == null ? 0 : route.getEpoch(),
            () -> {
              context.lookupObserver().accept(target.position, false);
              target.checkedRoute = route;
              sendRerouted();
            });
    if (route != null) {
      context.routes().recordSilence(route.getShard(), context.getMonotonicMillis());
      context.requester().getShardLatencies().removeShard(route.getShard());
    }
  }

  private void sendToOwners(boolean onlyRerouted) {
    sendToOwners(targets.values(), onlyRerouted);
  }

  private void sendToOwners(Collection<Target<T>> selected, boolean onlyRerouted) {
    Map<Peer, List<Target<T>>> targetsByPeer = new LinkedHashMap<>();
    for (Target<T> target : selected) {
      if (target.tally.hasQuorum()) {
        continue;
      }
      ShardRoute route = context.routes().findRoute(target.position);
      if (route != null && getSendCount() == 1 && context.routes().isDistantAncestor(route)) {
        // Each level of splits would cost a redirect from every former owner.
        route = null;
      }
      if (!onlyRerouted && (route == null || isRouteInDoubt(target, route))) {
        lookUpRoute(target, route);
      } else if (route != null && context.routes().removeUnconfirmedMark(route)) {
        // With epoch 0, a node answers from its cache and runs no lookup for a current route.
        context.resolver().resolveRoute(target.position, /* knownEpoch= */ 0, this::sendRerouted);
      }
      if (route == null || (onlyRerouted && route == target.route)) {
        continue;
      }
      // An owner answers in its current epoch, so one that has the request needs it again only if
      // the replies so far are from an earlier epoch, or the request named another branch.
      boolean hasOlderReplies =
          target.hasIgnoredReply
              || target.oldestReplyEpoch < route.getEpoch()
              || (target.route != null && !target.route.getId().hasSameBranch(route.getId()));
      List<Peer> skipped =
          onlyRerouted && !hasOlderReplies ? target.getOwners() : ImmutableList.of();
      if (target.route != null && route.getEpoch() > target.route.getEpoch()) {
        progressMillis = context.getMonotonicMillis();
        target.lossReporters = ImmutableSet.of();
      }
      target.route = route;
      boolean asksAllOwners =
          getSendCount() >= ALL_OWNERS_SEND_COUNT && !target.tally.hasQuorum(reply -> true);
      for (int index = 0; index < route.owners().size(); index++) {
        Peer owner = route.owners().get(index);
        if (!skipped.contains(owner)
            && (asksAllOwners || !target.tally.hasPositiveReply(route.getEpoch(), index))) {
          targetsByPeer.computeIfAbsent(owner, unused -> new ArrayList<>(2)).add(target);
        }
      }
    }
    Map<List<Target<T>>, Message> requests = new HashMap<>();
    targetsByPeer.forEach((owner, owned) -> sendToOwner(owner, owned, requests));
  }

  /** Owners of the same keys share one of {@code requests}, which the transport encodes once. */
  private void sendToOwner(
      Peer owner, List<Target<T>> owned, Map<List<Target<T>>, Message> requests) {
    int rank = SheddingRanks.EXEMPT;
    if (admission != null && !rejections.isServedBy(owner)) {
      rank = admission.getRank();
      rejections.removeRejection(owner);
    }
    Message message = requests.get(owned);
    if (message == null || message.getSheddingRank() != rank) {
      Message.Builder request = buildRequest(owned).setRequestId(getRequestId());
      for (Target<T> target : owned) {
        requireNonNull(target.route).getId().addressRequest(request);
      }
      message = request.setSheddingRank(rank).build();
      requests.put(owned, message);
    }
    if (owned.size() > getMaxRequestKeyCount()
        || (message.getSerializedSize() > Network.MAX_PART_BYTES && owned.size() > 1)) {
      Lists.partition(owned, (owned.size() + 1) / 2)
          .forEach(part -> sendToOwner(owner, part, requests));
    } else {
      context.environment().network().send(owner, message, estimateReplyBytes(owned));
    }
  }
}
