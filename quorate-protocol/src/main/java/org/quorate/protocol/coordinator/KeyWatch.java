package org.quorate.protocol.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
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
  /** Below the 30 s after which many NAT devices forget a UDP mapping. */
  private static final int RENEWAL_INTERVAL_MILLIS = 20_000;

  private static final int LEASE_MILLIS = RENEWAL_INTERVAL_MILLIS * 3 / 2;
  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final long CLOCK_TIMEOUT_MILLIS = 8_000;

  private final PeerContext context;
  private final List<String> keys;
  private final Set<ByteString> encodedKeys;
  private final Consumer<Map<String, VersionedValue>> listener;
  private final SnapshotRead read;
  private final long watchId;

  /** For each key, the highest commit timestamp that an owner has reported. */
  private final Map<ByteString, Long> reportedTimestamps = new HashMap<>();

  private final Set<ByteString> unsubscribedKeys = new LinkedHashSet<>();

  /** The latest snapshot; empty before the first. */
  private Map<ByteString, Record> records = ImmutableMap.of();

  private @Nullable SubscriptionCall subscriptionCall;
  private Timer renewalTimer = Timer.NONE;

  /** True during a read and during the delay before a retry. */
  private boolean isReading;

  private boolean isClosed;

  KeyWatch(PeerContext context, List<String> keys, Consumer<Map<String, VersionedValue>> listener) {

    checkArgument(!keys.isEmpty(), "a watch needs at least 1 key");
    this.context = context;
    this.keys = keys;
    this.encodedKeys = new LinkedHashSet<>(Coordinator.encodeKeys(keys));
    this.listener = listener;
    this.read = new SnapshotRead(context, encodedKeys, this::handleSnapshot);
    this.watchId = context.requester().registerHandler(this::handleNotice);
  }

  /** Ends the watch. The owners drop its subscriptions when their leases end. */
  public void close() {
    isClosed = true;
    read.cancel();
    renewalTimer.cancel();
    closeSubscriptionCall();
    context.requester().unregisterHandler(watchId);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Starts the watch, or subscribes to every key anew. */
  void renewSubscriptions() {
    renewalTimer.cancel();
    renewalTimer = context.schedule(RENEWAL_INTERVAL_MILLIS, this::renewSubscriptions);
    closeSubscriptionCall();
    unsubscribedKeys.addAll(encodedKeys);
    advanceState();
  }

  private void advanceState() {
    if (isClosed || isReading) {
      return;
    }
    if (isOutdated()) {
      isReading = true;
      context.resolver().synchronizeClock(CLOCK_TIMEOUT_MILLIS, this::startRead);
    } else if (subscriptionCall == null && !unsubscribedKeys.isEmpty()) {
      subscriptionCall = new SubscriptionCall();
      unsubscribedKeys.clear();
      subscriptionCall.start();
    }
  }

  private boolean isOutdated() {
    return records.isEmpty()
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
      read.start();
    } else {
      handleSnapshot(null);
    }
  }

  private void handleSnapshot(@Nullable Map<ByteString, Record> snapshot) {
    if (snapshot == null || snapshot.equals(records)) {
      if (snapshot != null) {
        // No quorum has the reported commit, as after a recovery with data loss.
        unsubscribedKeys.addAll(encodedKeys);
        reportedTimestamps.clear();
      }
      context.schedule(RETRY_DELAY_MILLIS, this::finishRead);
      return;
    }
    for (ByteString key : encodedKeys) {
      if (!Objects.equals(snapshot.get(key), records.get(key))) {
        unsubscribedKeys.add(key);
      }
    }
    records = snapshot;
    closeSubscriptionCall();
    context.countEvent("watch_snapshots");
    listener.accept(Coordinator.decodeRecords(keys, snapshot));
    finishRead();
  }

  private void finishRead() {
    isReading = false;
    advanceState();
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
    advanceState();
  }

  /** Ends the call in progress, and leaves the keys that it has not subscribed to the next one. */
  private void closeSubscriptionCall() {
    if (subscriptionCall != null) {
      subscriptionCall.close();
      for (QuorumCall.Target<WatchReply.Entry> target : subscriptionCall.getTargets()) {
        if (!target.getTally().hasQuorum()) {
          unsubscribedKeys.add(target.getKey());
        }
      }
      subscriptionCall = null;
    }
  }

  /** Subscribes at a quorum, which includes an owner that holds a lock of any later commit. */
  private final class SubscriptionCall extends QuorumCall<WatchReply.Entry> {
    SubscriptionCall() {
      super(KeyWatch.this.context, unsubscribedKeys, entry -> true);
    }

    @Override
    protected Message.Builder buildRequest(List<Target<WatchReply.Entry>> owned) {
      WatchRequest.Builder request =
          WatchRequest.newBuilder().setWatchId(watchId).setLeaseMillis(LEASE_MILLIS);
      for (Target<WatchReply.Entry> target : owned) {
        request.addEntries(
            WatchRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setKnownTimestamp(getKnownTimestamp(target.getKey())));
      }
      return Message.newBuilder().setWatchRequest(request);
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      for (WatchReply.Entry entry : message.getWatchReply().getEntriesList()) {
        addReply(getTarget(entry.getKey()), entry.getVoter(), entry);
      }
      if (isComplete()) {
        closeSubscriptionCall();
      }
      handleNotice(sender, message);
    }
  }
}
