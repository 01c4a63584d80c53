package org.quorate.protocol.transaction.watch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.WatchReply;
import org.quorate.protocol.wire.WatchRequest;

/**
 * Reports a snapshot of some keys, and another one whenever they have changed.
 *
 * <p>Only snapshot reads, one at a time, produce results. Subscriptions at the owners are soft
 * state that decides when to read: each names the version that the watch has, lasts until its first
 * notice or the end of its lease, and is renewed periodically. A lost notice or subscription
 * therefore delays a result until the next renewal, and has no other effect.
 */
public final class KeyWatch {
  /** Receives the events of a watch, on the event loop. */
  public interface Listener {
    /** Passes a snapshot. The next one is read after {@code onConsumed} has run. */
    void handleSnapshot(Map<String, VersionedValue> records, Runnable onConsumed);

    /** Passes each new state. The first state, {@code CONNECTING}, is not passed. */
    void handleState(WatchState state);
  }

  /** Below the 30 s after which many NAT devices forget a UDP mapping. */
  private static final int RENEWAL_INTERVAL_MILLIS = 20_000;

  /** Outlasts a rotation through all owners. */
  private static final int LEASE_MILLIS = RENEWAL_INTERVAL_MILLIS * 9 / 2;

  private static final long MIN_SUBSCRIPTION_TIMEOUT_MILLIS = 3_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 3_600_000;
  private static final long CLOCK_TIMEOUT_MILLIS = 8_000;

  private final PeerContext context;
  private final WatchRegistry registry;
  private final List<String> keys;
  private final Set<ByteString> encodedKeys;
  private final Listener listener;
  private final OrderedRead read;
  private final OwnerRotation rotation;
  private final DeferredResults deferredResults;
  private final long watchId;

  /** For each key, the highest commit timestamp that an owner has reported. */
  private final Map<ByteString, Long> reportedTimestamps = new HashMap<>();

  /**
   * For each key, the configuration of the latest snapshot, or that of its subscription if the
   * values were too large. The chosen chain reports no commit that is older than a fork's (R7).
   */
  private final Map<ByteString, QuorumOrigin> origins = new HashMap<>();

  private final Set<ByteString> unsubscribedKeys = new LinkedHashSet<>();

  /** The keys for which an owner in the latest quorum has rejected the subscription. */
  private final Set<ByteString> rejectedKeys = new LinkedHashSet<>();

  /** The owners that have answered a renewal while the watch is disconnected. */
  private final Set<Peer> reachableOwners = new HashSet<>();

  /** The latest snapshot; empty before the first. */
  private Map<ByteString, Record> records = ImmutableMap.of();

  /** The snapshot before {@link #records}, until the listener has consumed that. */
  private Map<ByteString, Record> consumedRecords = ImmutableMap.of();

  /** See {@link #isSuperseded}. */
  private volatile boolean isSuperseded;

  private WatchState state = WatchState.CONNECTING;
  private long stateChangeMillis;
  private @Nullable SubscriptionCall subscriptionCall;
  private Timer renewalTimer = Timer.NONE;
  private @Nullable Staleness staleness;

  /** Set during the delay that follows a failure. */
  private @Nullable Timer retryTimer;

  /**
   * True while the latest snapshot that the listener has consumed may be a fork's, or may lack a
   * commit that no owner has reported.
   */
  private boolean isReplaced;

  /** True from the subscription that follows an outage until the end of the next read. */
  private boolean isReadDue;

  private boolean isReading;
  private boolean isDelivering;
  private boolean isClosed;

  public KeyWatch(
      PeerContext context, WatchRegistry registry, List<String> keys, Listener listener) {
    checkArgument(!keys.isEmpty(), "a watch needs at least 1 key");
    this.context = context;
    this.registry = registry;
    this.keys = keys;
    this.encodedKeys = new LinkedHashSet<>(Coordinator.encodeKeys(keys));
    this.listener = listener;
    this.read = new OrderedRead(context, encodedKeys, this::handleSnapshot);
    this.rotation = new OwnerRotation(context.routes());
    this.deferredResults = new DeferredResults(context);
    read.setOvertakenListener(deferredResults::restartDeferral);
    registry.addWatch(this);
    this.watchId = context.requester().registerHandler(this::handleNotice);
  }

  /** Ends the watch. The owners drop its subscriptions when their leases end. */
  public void close() {
    isClosed = true;
    read.cancel();
    renewalTimer.cancel();
    cancelRetry();
    closeSubscriptionCall();
    registry.removeWatch(this);
    context.requester().unregisterHandler(watchId);
    deferredResults.stopDeferral();
  }

  public void start() {
    renewalTimer = context.schedule(RENEWAL_INTERVAL_MILLIS, this::renewAtNextOwners);
    renewSubscriptions();
  }

  /**
   * Makes the watch pass no records in place of downloading over {@code byteCount} in all. A read
   * that starts after that call of the listener has the change.
   */
  public void limitValueBytes(int byteCount) {
    read.limitValueBytes(byteCount);
  }

  /** Permits stale snapshots. Call it before {@link #start}. */
  public void setStaleness(@Nullable Staleness staleness) {
    this.staleness = staleness;
    read.setStaleness(staleness);
  }

  DeferredResults getDeferredResults() {
    return deferredResults;
  }

  List<String> getKeys() {
    return keys;
  }

  /**
   * Returns whether another call of this client may have returned a later version than the snapshot
   * that the listener has not consumed yet. Thread-safe.
   */
  public boolean isSuperseded() {
    return isSuperseded;
  }

  /** Reads a new snapshot in place of the latest one. Replaces that one's {@code onConsumed}. */
  public void discardSnapshot() {
    records = consumedRecords;
    finishDelivery();
  }

  /** Keeps the watch from delivering a version of {@code key} below {@code version}. */
  void requireVersion(String key, long version) {
    ByteString encodedKey = Keys.encodeKey(key);
    read.requireVersion(encodedKey, version);
    if (isDelivering && version > requireNonNull(records.get(encodedKey)).getVersion()) {
      isSuperseded = true;
    }
  }

  /** Keeps the watch from delivering a snapshot that lacks a commit up to {@code timestamp}. */
  void requireTimestamp(long timestamp) {
    read.requireTimestamp(timestamp);
    // No read runs during a delivery.
    if (isDelivering && timestamp > read.getTimestamp()) {
      isSuperseded = true;
    }
  }

  /** Subscribes to every key anew at a quorum, without waiting for a pending retry. */
  void renewSubscriptions() {
    cancelRetry();
    closeSubscriptionCall();
    unsubscribedKeys.addAll(encodedKeys);
    startNextCall();
  }

  private void renewAtNextOwners() {
    renewalTimer = context.schedule(RENEWAL_INTERVAL_MILLIS, this::renewAtNextOwners);
    // Without a route there is no owner to renew at, and so none whose return would be noticed.
    if (state == WatchState.POLLING
        || (state == WatchState.DISCONNECTED
            && Iterables.any(encodedKeys, key -> context.routes().findOwners(key).isEmpty()))) {
      renewSubscriptions();
      return;
    }
    // A timeout of one slow round trip permits no retransmission.
    int roundTripCount = state == WatchState.DISCONNECTED ? 1 : 2;
    rotation
        .selectOwners(encodedKeys, reachableOwners)
        .forEach(
            (owner, ownedKeys) ->
                context
                    .requester()
                    .call(
                        owner,
                        createRequest(ownedKeys),
                        /* expectedReplyBytes= */ 0,
                        roundTripCount * context.getSlowRoundTripMillis(),
                        reply -> handleRenewalReply(owner, reply)));
  }

  /** One owner decides nothing: a reply that contradicts the state makes the watch ask a quorum. */
  private void handleRenewalReply(Peer owner, @Nullable Message reply) {
    boolean hasNewRoute = false;
    if (reply != null) {
      for (Route route : reply.getRouteUpdate().getRoutesList()) {
        hasNewRoute |= context.routes().addRoute(route);
      }
      handleNotice(owner, reply);
    }
    boolean contradictsState =
        state == WatchState.DISCONNECTED
            ? reply != null && (reachableOwners.add(owner) || hasNewRoute)
            : reply == null
                || !reply.hasWatchReply()
                || Iterables.any(
                    reply.getWatchReply().getEntriesList(), WatchReply.Entry::getRejected);
    if (contradictsState && subscriptionCall == null) {
      renewSubscriptions();
    }
  }

  private void startNextCall() {
    if (isClosed || isReading || retryTimer != null) {
      return;
    }
    if (isOutdated()) {
      if (!isDelivering) {
        isReading = true;
        context.resolver().synchronizeClock(keys, CLOCK_TIMEOUT_MILLIS, this::startRead);
      }
    } else if (subscriptionCall == null && !unsubscribedKeys.isEmpty()) {
      subscriptionCall = new SubscriptionCall();
      unsubscribedKeys.clear();
      subscriptionCall.start();
    }
  }

  private boolean isOutdated() {
    return records.isEmpty()
        || isReplaced
        || isReadDue
        || Iterables.any(origins.values(), context.routes()::isReplaced)
        || Iterables.any(
            encodedKeys, key -> reportedTimestamps.getOrDefault(key, 0L) > getKnownTimestamp(key));
  }

  private long getKnownTimestamp(ByteString key) {
    return records.getOrDefault(key, Record.getDefaultInstance()).getTimestamp();
  }

  private void startRead(boolean isSynchronized) {
    if (isClosed) {
      return;
    }
    if (isSynchronized) {
      read.start(Admission.createExempt(context), reportedTimestamps);
    } else {
      handleSnapshot(null);
    }
  }

  private void handleSnapshot(@Nullable Map<ByteString, Record> snapshot) {
    isReading = false;
    isReadDue = false;
    deferredResults.scheduleStop();
    closeSubscriptionCall();
    if (snapshot == null) {
      handleUnavailable();
      return;
    }
    Map<ByteString, Record> next = snapshot.isEmpty() ? describeReportedVersions() : snapshot;
    if (staleness != null) {
      // The read that fetches omitted values has to include the reported commits.
      staleness.observed().observeRecords(next.values());
    }
    isReplaced |= origins.values().removeIf(context.routes()::isReplaced);
    isReplaced |= state == WatchState.DISCONNECTED;
    snapshot.keySet().forEach(key -> origins.put(key, read.getOrigin(key)));
    read.releaseReplies();
    if (isReplaced) {
      unsubscribedKeys.addAll(encodedKeys);
    }
    if (next.equals(records) && !(isReplaced && snapshot.isEmpty())) {
      isReplaced = false;
      if (isOutdated()) {
        // No quorum has the reported commit, as after a recovery with data loss.
        reportedTimestamps.clear();
        scheduleRetry(MIN_RETRY_DELAY_MILLIS);
      }
    } else {
      unsubscribedKeys.addAll(Maps.difference(next, records).entriesDiffering().keySet());
      unsubscribedKeys.removeAll(rejectedKeys);
      consumedRecords = records;
      records = next;
      isSuperseded = false;
      isDelivering = true;
      context.countEvent("watch_snapshots");
      Map<String, VersionedValue> decoded =
          snapshot.isEmpty() ? ImmutableMap.of() : Coordinator.decodeRecords(keys, snapshot);
      registry.observeRecords(decoded);
      listener.handleSnapshot(decoded, this::handleConsumed);
    }
    handleAvailable();
    startNextCall();
  }

  /** Returns the newest timestamp that the watch knows of each key, in place of a snapshot. */
  private Map<ByteString, Record> describeReportedVersions() {
    return Maps.toMap(
        encodedKeys,
        key ->
            Record.newBuilder()
                .setTimestamp(
                    Math.max(getKnownTimestamp(key), reportedTimestamps.getOrDefault(key, 0L)))
                .build());
  }

  private void handleConsumed() {
    isReplaced = false;
    finishDelivery();
  }

  private void finishDelivery() {
    isDelivering = false;
    consumedRecords = ImmutableMap.of();
    deferredResults.stopDeferral();
    startNextCall();
  }

  private void handleAvailable() {
    reachableOwners.clear();
    setState(rejectedKeys.isEmpty() ? WatchState.CONNECTED : WatchState.POLLING);
  }

  /** The delay grows with the outage. Renewals go on meanwhile, and notice an owner's return. */
  private void handleUnavailable() {
    setState(WatchState.DISCONNECTED);
    long outageMillis = context.getMonotonicMillis() - stateChangeMillis;
    scheduleRetry(
        Longs.constrainToRange(outageMillis / 2, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS));
    if (rotation.containsQuorums(encodedKeys, reachableOwners)) {
      // Some of these owners have failed again, so the renewals have to include them.
      reachableOwners.clear();
    }
  }

  private void setState(WatchState newState) {
    if (state != newState && !isClosed) {
      state = newState;
      stateChangeMillis = context.getMonotonicMillis();
      listener.handleState(newState);
    }
  }

  private void scheduleRetry(long delayMillis) {
    cancelRetry();
    retryTimer = context.schedule(delayMillis, this::renewSubscriptions);
  }

  private void cancelRetry() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }

  private void handleNotice(Peer sender, Message message) {
    WatchReply notice = message.getWatchReply();
    for (WatchReply.Entry entry : notice.getEntriesList()) {
      checkArgument(encodedKeys.contains(entry.getKey()), "notice for a key that is not watched");
      reportedTimestamps.merge(entry.getKey(), entry.getTimestamp(), Math::max);
      if (notice.getMoved()) {
        unsubscribedKeys.add(entry.getKey());
      }
    }
    startNextCall();
  }

  private Message.Builder createRequest(List<ByteString> ownedKeys) {
    WatchRequest.Builder request =
        WatchRequest.newBuilder().setWatchId(watchId).setLeaseMillis(LEASE_MILLIS);
    for (ByteString key : ownedKeys) {
      ShardRoute route = context.routes().findRoute(context.routes().computePosition(key));
      request.addEntries(
          WatchRequest.Entry.newBuilder()
              .setKey(key)
              .setEpoch(route == null ? 0 : route.getEpoch())
              .setKnownTimestamp(getKnownTimestamp(key)));
    }
    return Message.newBuilder().setWatchRequest(request);
  }

  /** Ends the call in progress, and leaves the keys that it has not subscribed to the next one. */
  private void closeSubscriptionCall() {
    if (subscriptionCall != null) {
      subscriptionCall.close();
      for (QuorumCall.Target<WatchReply.Entry> target : subscriptionCall.getTargets()) {
        if (!target.getTally().hasQuorum()) {
          unsubscribedKeys.add(target.getKey());
          continue;
        }
        origins.putIfAbsent(target.getKey(), target.getTally().getOrigin());
        if (target.getTally().countReplies(WatchReply.Entry::getRejected) > 0) {
          rejectedKeys.add(target.getKey());
        } else {
          rejectedKeys.remove(target.getKey());
        }
      }
      subscriptionCall = null;
    }
  }

  /** Subscribes at a quorum, which includes an owner that holds a lock of any later commit. */
  private final class SubscriptionCall extends QuorumCall<WatchReply.Entry> {
    private final long deadlineMillis;

    SubscriptionCall() {
      super(KeyWatch.this.context, unsubscribedKeys, entry -> true);
      deadlineMillis =
          context.getMonotonicMillis()
              + Math.max(MIN_SUBSCRIPTION_TIMEOUT_MILLIS, 8 * context.getSlowRoundTripMillis());
    }

    @Override
    protected Message.Builder buildRequest(List<Target<WatchReply.Entry>> owned) {
      return createRequest(Lists.transform(owned, Target::getKey));
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      for (WatchReply.Entry entry : message.getWatchReply().getEntriesList()) {
        addReply(getTarget(entry.getKey()), entry.getVoter(), entry);
      }
      if (isComplete()) {
        closeSubscriptionCall();
        // A reply omits a commit whose notice is queued, so only a read ends an outage.
        isReadDue = state == WatchState.DISCONNECTED;
      }
      handleNotice(sender, message);
      if (isComplete() && !isReadDue) {
        handleAvailable();
      }
    }

    @Override
    protected void handleTimeout() {
      if (context.getMonotonicMillis() >= deadlineMillis && !isReading) {
        closeSubscriptionCall();
        handleUnavailable();
      }
    }
  }
}
