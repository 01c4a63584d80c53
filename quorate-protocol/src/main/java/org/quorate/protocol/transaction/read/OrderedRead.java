package org.quorate.protocol.transaction.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/**
 * Reads a snapshot that agrees with the real-time order of commits.
 *
 * <p>A {@link SnapshotRead} follows commit timestamps, and those of unrelated commits need not
 * follow real time. Every commit that it misses got its last vote after the read began, so it can
 * only be out of order if it includes a <em>recent</em> version: one that may have committed since
 * then. In that case a validation round confirms that no other key has a later commit, and the read
 * repeats if one has. Commits that also update a busy key of the read need no validation, because
 * that key orders them. See journal/read-order.md.
 */
public final class OrderedRead {
  /** A restart at the first reply with a recent version ends sooner than a validation would. */
  private static final int MAX_RESTART_COUNT = 2;

  /** An attempt starts up to 2 round trips ahead, and the barrier takes half of one to arrive. */
  private static final double BARRIER_LEAD_ROUND_TRIP_COUNT = 2.5;

  private static final int MAX_RETRIES_WITHOUT_BARRIER = 3;

  /** Such a read takes longer, so it fails more often and its barrier delays writers for longer. */
  private static final int MAX_BUSY_RETRIES_WITHOUT_BARRIER = 6;

  private static final int BUSY_KEY_COMMIT_COUNT = 8;
  private static final int BARRIER_LEASE_ROUND_TRIP_COUNT = 6;

  private final PeerContext context;
  private final Set<ByteString> keys;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;
  private final SnapshotRead read;

  /** The versions that this client has learned since the current read began. */
  private final Map<ByteString, Long> requiredVersions = new HashMap<>();

  private Map<ByteString, Record> previousRecords = ImmutableMap.of();

  /** The first result of this read, or the last one of the previous read. */
  private Map<ByteString, Record> baseRecords = ImmutableMap.of();

  private @Nullable ValidationRound validation;
  private Timer retryTimer = Timer.NONE;

  private int retryCount;

  private BarrierRequest barrier = BarrierRequest.getDefaultInstance();
  private long barrierExpiryMillis = Long.MIN_VALUE;

  /** Creates a read whose {@code callback} gets the records, or null if a quorum is unavailable. */
  public OrderedRead(
      PeerContext context,
      Set<ByteString> keys,
      Consumer<@Nullable Map<ByteString, Record>> callback) {
    this.context = context;
    this.keys = keys;
    this.callback = callback;
    this.read = new SnapshotRead(context, keys, this::handleRecords);
  }

  /** Starts the read. If overloaded owners reject it, it waits for {@code admission}. */
  public void start(Admission admission) {
    read.setAdmission(admission);
    read.forgetBusyKey();
    retryCount = 0;
    baseRecords = previousRecords;
    startRead(/* minTimestamp= */ 0);
  }

  /** See {@link SnapshotRead#limitValueBytes}. */
  public void limitValueBytes(int byteCount) {
    read.limitValueBytes(byteCount);
  }

  /** Repeats the read in progress unless it returns at least {@code version} of {@code key}. */
  public void requireVersion(ByteString key, long version) {
    requiredVersions.merge(key, version, Math::max);
  }

  /** Returns how often concurrent commits have made the read repeat since {@link #start}. */
  public int getRetryCount() {
    return retryCount;
  }

  /** Ends the read without a callback. */
  public void cancel() {
    read.cancel();
    retryTimer.cancel();
    if (validation != null) {
      validation.close();
    }
    if (context.getMonotonicMillis() < barrierExpiryMillis) {
      barrierExpiryMillis = Long.MIN_VALUE;
      sendBarrier(/* leaseMillis= */ 0);
    }
  }

  private void startRead(long minTimestamp) {
    requiredVersions.clear();

    read.start(minTimestamp, keys.size() > 1 ? MAX_RESTART_COUNT : 0);
  }

  private void handleRecords(@Nullable Map<ByteString, Record> records) {
    if (records == null || records.isEmpty()) {
      finish(records);
      return;
    }
    Set<ByteString> recentKeys = new HashSet<>();
    records.forEach(
        (key, record) -> {
          if (!read.precedesStart(record)) {
            recentKeys.add(key);
          }
        });
    previousRecords = records;
    if (retryCount == 0 && recentKeys.size() > 1 && needsBarrier()) {
      requestBarrier();
    }
    // The commits of one key are ordered by their versions already.
    ByteString busyKey = read.getBusyKey();
    Set<ByteString> orderedKeys = busyKey != null ? ImmutableSet.of(busyKey) : recentKeys;
    Set<ByteString> otherKeys = orderedKeys.size() == 1 ? Sets.difference(keys, orderedKeys) : keys;
    if (recentKeys.isEmpty() || otherKeys.isEmpty()) {
      finishIfCurrent(records);
    } else {
      context.countEvent("read_validations");
      validation = new ValidationRound(otherKeys, records, busyKey);
      validation.start();
    }
  }

  private void finishIfCurrent(Map<ByteString, Record> records) {
    if (isOvertaken(records)) {
      retryRead(read.getTimestamp());
    } else {
      finish(records);
    }
  }

  private void retryRead(long minTimestamp) {
    context.countEvent("read_retries");
    long delayMillis = 0;
    if (needsBarrier()) {
      requestBarrier();
      // The keys keep changing until the timestamps of new attempts reach the barrier.
      delayMillis =
          (barrier.getTimestamp() - Math.max(minTimestamp, context.clock().getTimestamp())) / 1_000;
    }
    if (baseRecords.isEmpty()) {
      baseRecords = previousRecords;
    }
    retryCount++;
    retryTimer =
        context.schedule(
            Longs.constrainToRange(delayMillis, 0, context.getSlowRoundTripMillis()),
            () -> startRead(minTimestamp));
  }

  /**
   * A barrier delays writers, so it is the last resort. The writers of a sole busy key are not
   * delayed for the sake of a validation, because they need none.
   */
  private boolean needsBarrier() {
    List<Long> commitCounts = new ArrayList<>(ImmutableList.of(0L));
    baseRecords.forEach(
        (key, base) ->
            commitCounts.add(
                previousRecords.getOrDefault(key, base).getVersion() - base.getVersion()));
    // Over many retries every key has some commits, so they also count relative to the busiest.
    long minCommitCount =
        Math.max(BUSY_KEY_COMMIT_COUNT, Collections.max(commitCounts) / BUSY_KEY_COMMIT_COUNT);
    int busyKeyCount = Collections2.filter(commitCounts, count -> count >= minCommitCount).size();
    int maxRetryCount =
        read.getBusyKey() == null || isOvertaken(previousRecords)
            ? MAX_RETRIES_WITHOUT_BARRIER
            : MAX_BUSY_RETRIES_WITHOUT_BARRIER;
    return busyKeyCount > 1
        || (retryCount >= maxRetryCount
            && (busyKeyCount == 0 || read.getBusyKey() != null || isOvertaken(previousRecords)));
  }

  private boolean isOvertaken(Map<ByteString, Record> records) {
    return Iterables.any(
        records.values(),
        record -> record.getVersion() < requiredVersions.getOrDefault(record.getKey(), 0L));
  }

  /** The barrier lies above the timestamps of the attempts in flight, so that those can finish. */
  private void requestBarrier() {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis >= barrierExpiryMillis) {
      context.countEvent("read_barriers");
      long leadMillis =
          Math.round(
              BARRIER_LEAD_ROUND_TRIP_COUNT
                  * (context.requester().getRoundTrip().getMeanMillis() + 1));
      barrier =
          BarrierRequest.newBuilder()
              .setBarrierId(context.environment().createId())
              .setTimestamp(context.clock().getTimestamp() + leadMillis * 1_000)
              .build();
      barrierExpiryMillis =
          nowMillis
              + leadMillis
              + BARRIER_LEASE_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis();
    }
    sendBarrier((int) (barrierExpiryMillis - nowMillis));
  }

  private void sendBarrier(int leaseMillis) {
    BarrierRequest.Builder header = barrier.toBuilder().setLeaseMillis(leaseMillis);
    ByteString busyKey = read.getBusyKey();
    if (busyKey != null && !isOvertaken(previousRecords)) {
      header.setBusyPosition(Keys.computePosition(busyKey));
    }
    Map<Peer, BarrierRequest.Builder> requestsByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      if (header.hasBusyPosition() && key.equals(busyKey) && leaseMillis > 0) {
        continue;
      }
      for (Peer owner : context.routes().findOwners(key)) {
        requestsByOwner.computeIfAbsent(owner, unused -> header.clone()).addKeys(key);
      }
    }
    requestsByOwner.forEach(
        (owner, request) -> context.send(owner, Message.newBuilder().setBarrierRequest(request)));
  }

  private void finish(@Nullable Map<ByteString, Record> records) {
    cancel();
    callback.accept(records);
  }

  /** Asks a quorum of each key for the latest timestamp at which it may have a commit. */
  private final class ValidationRound extends QuorumCall<Long> {
    private final Map<ByteString, Record> records;
    private final @Nullable ByteString busyKey;
    private long latestTimestamp;

    ValidationRound(
        Set<ByteString> validatedKeys,
        Map<ByteString, Record> records,
        @Nullable ByteString busyKey) {
      super(OrderedRead.this.context, validatedKeys, timestamp -> true);
      this.records = records;
      this.busyKey = busyKey;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Long>> owned) {
      ReadRequest.Builder request = ReadRequest.newBuilder().setLatestTimestampsOnly(true);
      if (busyKey != null) {
        request.setBusyPosition(Keys.computePosition(busyKey));
      }
      for (Target<Long> target : owned) {
        request.addEntries(
            ReadRequest.Entry.newBuilder().setKey(target.getKey()).setEpoch(target.getEpoch()));
      }
      return Message.newBuilder().setReadRequest(request);
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      read.addVersions(message.getReadReply());
      boolean isOrdered = true;
      for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
        addReply(
            getTarget(entry.getRecord().getKey()), entry.getVoter(), entry.getLatestTimestamp());
        latestTimestamp = Math.max(latestTimestamp, entry.getLatestTimestamp());
        isOrdered &= isOrdered(entry.getRecord().getKey(), entry.getLatestTimestamp());
      }
      if (!isComplete() && isOrdered) {
        return;
      }
      close();
      if (!isOrdered) {
        retryRead(latestTimestamp);
      } else {
        finishIfCurrent(records);
      }
    }

    /** The read misses commits on a busy key, so only those that update it too may be recent. */
    private boolean isOrdered(ByteString key, long timestamp) {
      return timestamp <= read.getTimestamp()
          && (busyKey == null
              || read.precedesStart(requireNonNull(records.get(key)))
              || read.getAges().precedesStart(key, timestamp));
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        finish(null);
      }
    }
  }
}
