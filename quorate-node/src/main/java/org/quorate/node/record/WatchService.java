package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.WatchReply;
import org.quorate.protocol.wire.WatchRequest;

/**
 * Tells watchers about the next commit of a key. Subscriptions are bounded and held in memory only:
 * a watcher that has none here finds the commit when it renews.
 *
 * <p>Each notice brings a read and a new subscription to all owners of its key, so notices are
 * paced, in turn over the keys. The watchers of a busy key skip versions instead of delaying other
 * work.
 */
final class WatchService {
  private static final int MAX_SUBSCRIPTION_COUNT = 32_768;
  private static final int MAX_MEMBER_SUBSCRIPTION_COUNT = 2_048;
  private static final long MAX_LEASE_MILLIS = 120_000;
  private static final long EXPIRY_INTERVAL_MILLIS = 10_000;

  /** The owners of a shard together send one notice in this time. See journal/watch.md. */
  private static final long NOTICE_INTERVAL_MILLIS = 1;

  /** The notices of this much time may be sent at once. */
  private static final long NOTICE_BURST_MILLIS = 200;

  private record Subscription(Peer watcher, long knownTimestamp, long expiryMillis) {}

  private record WatchedKey(ByteString key, long watchId) {}

  /** The subscriptions to one key. They last through the epochs in which this node is an owner. */
  private static final class Watchers {
    private final ByteString key;
    private final long position;
    private final Map<Long, Subscription> subscriptionsByWatchId = new LinkedHashMap<>(2);

    /** The watches that get a notice in the current pass over the subscriptions. */
    private final List<Long> queuedWatchIds = new ArrayList<>();

    private long commitTimestamp;
    private int ownerCount;

    Watchers(LiveRow row) {
      this.key = row.getKey();
      this.position = row.getPosition();
    }

    boolean isOutdated(long watchId) {
      Subscription subscription = subscriptionsByWatchId.get(watchId);
      return subscription != null && subscription.knownTimestamp() < commitTimestamp;
    }
  }

  private final OwnerContext context;

  /** A record has one position, whether its key is given as text or as a hash. */
  private final ListMultimap<Long, Watchers> watchersByPosition =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

  /** The keys that may have outdated subscriptions, the next one to get a notice first. */
  private final Set<Watchers> noticeQueue = new LinkedHashSet<>();

  /** The keys that this node no longer owns. Their notices wait for those of commits. */
  private final Set<Watchers> movedQueue = new LinkedHashSet<>();

  private final MemberQuota<WatchedKey> memberWatches;
  private final CoalescedTask expiry;
  private final CoalescedTask pacing;
  private int subscriptionCount;
  private long nextNoticeMillis = Long.MIN_VALUE;

  WatchService(OwnerContext context) {
    this.context = context;
    this.memberWatches =
        new MemberQuota<>(
            context.peer(),
            MAX_MEMBER_SUBSCRIPTION_COUNT,
            (watched, ageMillis, idleMillis) -> isSubscribed(watched));
    Scheduler scheduler = context.peer().environment().scheduler();
    this.expiry = new CoalescedTask(scheduler, EXPIRY_INTERVAL_MILLIS, this::expireSubscriptions);
    this.pacing =
        new CoalescedTask(
            scheduler, Shards.OWNER_COUNT * NOTICE_INTERVAL_MILLIS, this::sendDueNotices);
    // A handoff seals a replica before it adds the successor.
    CoalescedTask moveCheck = new CoalescedTask(scheduler, 0, this::queueMovedKeys);
    context.replicas().addListener(replica -> moveCheck.scheduleIf(!watchersByPosition.isEmpty()));
  }

  void handleRequest(Peer sender, Message message) {
    WatchRequest request = message.getWatchRequest();
    Limits.checkRecordCount(request.getEntriesCount());
    long expiryMillis =
        context.peer().getMonotonicMillis() + Math.min(request.getLeaseMillis(), MAX_LEASE_MILLIS);
    WatchReply.Builder reply = WatchReply.newBuilder();
    for (WatchRequest.Entry entry : request.getEntriesList()) {
      ByteString key = entry.getKey();
      checkArgument(
          key.size() <= Limits.MAX_KEY_BYTES,
          "key has %s bytes; the limit is %s",
          key.size(),
          Limits.MAX_KEY_BYTES);
      long position = context.rows().getPosition(key);
      Replica replica = context.gate().admitRequest(sender, message, position, entry.getEpoch());
      if (replica != null) {
        reply.addEntries(
            addSubscription(
                context.rows().getRow(key),
                replica.getVoter(),
                request.getWatchId(),
                new Subscription(sender, entry.getKnownTimestamp(), expiryMillis)));
      }
    }
    if (reply.getEntriesCount() > 0) {
      context.peer().sendReply(sender, message, Message.newBuilder().setWatchReply(reply));
    }
  }

  /** Queues a notice for each watcher that lacks a commit in {@code row}. */
  void notifyWatchers(LiveRow row) {
    if (!watchersByPosition.containsKey(row.getPosition())) {
      return;
    }
    for (Watchers watchers : watchersByPosition.get(row.getPosition())) {
      // A watcher takes a notice as proof of a commit, and another key may share the position.
      if (findCommitTimestamp(row) > watchers.commitTimestamp
          && Keys.computeKeyHash(watchers.key).equals(Keys.computeKeyHash(row.getKey()))) {
        watchers.commitTimestamp = findCommitTimestamp(row);
        queueNotices(watchers);
      }
    }
  }

  private @Nullable Watchers findWatchers(ByteString key) {
    return Iterables.tryFind(
            watchersByPosition.get(context.rows().getPosition(key)),
            watchers -> watchers.key.equals(key))
        .orNull();
  }

  private WatchReply.Entry addSubscription(
      LiveRow row, Voter voter, long watchId, Subscription subscription) {
    long timestamp = findCommitTimestamp(row);
    WatchReply.Entry.Builder reply =
        WatchReply.Entry.newBuilder().setKey(row.getKey()).setVoter(voter).setTimestamp(timestamp);
    Watchers watchers = findWatchers(row.getKey());
    if (watchers == null) {
      watchers = new Watchers(row);
    }
    watchers.ownerCount = voter.getCount();
    if (!watchers.subscriptionsByWatchId.containsKey(watchId)) {
      if (subscriptionCount >= MAX_SUBSCRIPTION_COUNT
          || !memberWatches.admitItem(
              subscription.watcher(), new WatchedKey(row.getKey(), watchId), 1)) {
        context.peer().countEvent("subscriptions_shed");
        return reply.setRejected(true).build();
      }
      subscriptionCount++;
    }
    watchers.subscriptionsByWatchId.put(watchId, subscription);
    if (!watchersByPosition.containsEntry(row.getPosition(), watchers)) {
      watchersByPosition.put(row.getPosition(), watchers);
    }
    scheduleExpiry();
    notifyWatchers(row);
    // The reply may arrive after a quorum of older ones has ended the watcher's call.
    if (watchers.isOutdated(watchId)) {
      queueNotices(watchers);
    }
    // The timestamp would start the watcher's read ahead of its queued notice.
    return (watchers.isOutdated(watchId) ? reply.clearTimestamp() : reply).build();
  }

  private boolean isSubscribed(WatchedKey watched) {
    Watchers watchers = findWatchers(watched.key());
    return watchers != null && watchers.subscriptionsByWatchId.containsKey(watched.watchId());
  }

  private void queueNotices(Watchers watchers) {
    noticeQueue.add(watchers);
    sendDueNotices();
  }

  private void sendDueNotices() {
    long nowMillis = context.peer().getMonotonicMillis();
    nextNoticeMillis = Math.max(nextNoticeMillis, nowMillis - NOTICE_BURST_MILLIS);
    while (hasQueuedKeys() && nextNoticeMillis <= nowMillis) {
      boolean isMoved = noticeQueue.isEmpty();
      Set<Watchers> queue = isMoved ? movedQueue : noticeQueue;
      Watchers watchers = queue.iterator().next();
      queue.remove(watchers);
      Long watchId =
          isMoved
              ? Iterables.getFirst(watchers.subscriptionsByWatchId.keySet(), null)
              : pollOutdatedWatch(watchers);
      if (watchId != null) {
        endSubscription(watchers, watchId, isMoved);
        queue.add(watchers);
        nextNoticeMillis += watchers.ownerCount * NOTICE_INTERVAL_MILLIS;
      }
    }
    pacing.scheduleIf(hasQueuedKeys());
  }

  private boolean hasQueuedKeys() {
    return !noticeQueue.isEmpty() || !movedQueue.isEmpty();
  }

  /** Returns the ID of the next watch that lacks a commit, or null. */
  private @Nullable Long pollOutdatedWatch(Watchers watchers) {
    List<Long> watchIds = watchers.queuedWatchIds;
    while (!watchIds.isEmpty() && !watchers.isOutdated(watchIds.get(watchIds.size() - 1))) {
      watchIds.remove(watchIds.size() - 1);
    }
    if (watchIds.isEmpty()) {
      Iterables.addAll(
          watchIds,
          Iterables.filter(watchers.subscriptionsByWatchId.keySet(), watchers::isOutdated));
      // Each owner takes another order, so that together they reach all watchers sooner.
      Collections.shuffle(watchIds, context.peer().environment().random());
    }
    return watchIds.isEmpty() ? null : watchIds.remove(watchIds.size() - 1);
  }

  /** Makes the watchers of the shards that have left this node subscribe at the new owners. */
  private void queueMovedKeys() {
    movedQueue.clear();
    for (Watchers watchers : watchersByPosition.values()) {
      Replica replica = context.replicas().findLatestReplica(watchers.position);
      if (replica == null
          || replica.getPhase() == RolePhase.ROLE_SEALED
          || replica.getPhase() == RolePhase.ROLE_RETIRED) {
        movedQueue.add(watchers);
      }
    }
    sendDueNotices();
  }

  private void endSubscription(Watchers watchers, long watchId, boolean isMoved) {
    Subscription subscription = requireNonNull(watchers.subscriptionsByWatchId.remove(watchId));
    subscriptionCount--;
    context.peer().countEvent("watch_notices");
    WatchReply.Builder notice =
        WatchReply.newBuilder()
            .setMoved(isMoved)
            .addEntries(
                WatchReply.Entry.newBuilder()
                    .setKey(watchers.key)
                    .setTimestamp(watchers.commitTimestamp));
    context
        .peer()
        .send(
            subscription.watcher(),
            Message.newBuilder().setRequestId(watchId).setWatchReply(notice));
  }

  private void scheduleExpiry() {
    expiry.scheduleIf(!watchersByPosition.isEmpty());
  }

  private void expireSubscriptions() {
    long nowMillis = context.peer().getMonotonicMillis();
    subscriptionCount = 0;
    for (Watchers watchers : watchersByPosition.values()) {
      watchers.subscriptionsByWatchId.values().removeIf(entry -> entry.expiryMillis() < nowMillis);
      subscriptionCount += watchers.subscriptionsByWatchId.size();
    }
    watchersByPosition.values().removeIf(watchers -> watchers.subscriptionsByWatchId.isEmpty());
    scheduleExpiry();
  }

  /** Includes guarded updates that are committed and not yet folded into the record. */
  private static long findCommitTimestamp(LiveRow row) {
    return Math.max(row.getRecord().getTimestamp(), RecordRepairer.findNewestUpdate(row));
  }
}
