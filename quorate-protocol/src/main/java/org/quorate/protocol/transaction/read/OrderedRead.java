package org.quorate.protocol.transaction.read;

import com.google.common.base.Functions;
import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Records;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;

/**
 * Reads a snapshot that agrees with the real-time order of commits.
 *
 * <p>A {@link SnapshotRead} follows commit timestamps, and those of unrelated commits need not
 * follow real time. Every commit that it misses got its last vote after the read began, so it can
 * only be out of order if it includes a <em>recent</em> version: one that the reader had not seen
 * committed by then. In that case a validation round confirms that no key has a later commit, and
 * the read repeats if one has. No step depends on a clock. See journal/read-order.md.
 */
public final class OrderedRead {
  private static final int MAX_RETRIES_WITHOUT_BARRIER = 3;

  private static final int BUSY_KEY_COMMIT_COUNT = 8;

  private final PeerContext context;
  private final Set<ByteString> keys;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;
  private final SnapshotRead read;

  /** The versions that this client has learned since the current read began. */
  private final Map<ByteString, Long> requiredVersions = new HashMap<>();

  /** The highest timestamp of the commits that this client has reported since then. */
  private long requiredTimestamp;

  /** For each key, the timestamp of a commit that an owner had reported before {@link #start}. */
  private Map<ByteString, Long> reportedTimestamps = ImmutableMap.of();

  private Map<ByteString, Record> previousRecords = ImmutableMap.of();

  /** The first result of this read, or the last one of the previous read. */
  private Map<ByteString, Record> baseRecords = ImmutableMap.of();

  private @Nullable Validation validation;
  private @Nullable ReadBarrier barrier;
  private @Nullable Staleness staleness;
  private Timer retryTimer = Timer.NONE;
  private Runnable onOvertaken = () -> {};

  private int retryCount;
  private int barrierCount;
  private boolean skipsValidation;
  private boolean defersValidation;
  private boolean isValidated = true;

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
    start(admission, /* reportedTimestamps= */ ImmutableMap.of());
  }

  /**
   * Starts a read after owners have reported commits of some keys at {@code reportedTimestamps}.
   */
  public void start(Admission admission, Map<ByteString, Long> reportedTimestamps) {
    this.reportedTimestamps = ImmutableMap.copyOf(reportedTimestamps);
    read.setAdmission(admission);
    read.resetLateRoundCount();
    read.forgetBusyKeys();
    retryCount = 0;
    barrierCount = 0;
    baseRecords = previousRecords;
    long transitMicros = context.requester().getRoundTrip().getMeanMillis() * 1_000 / 2;
    startRead(defersValidation ? context.clock().getTimestamp() + transitMicros : 0);
  }

  /** See {@link SnapshotRead#limitValueBytes}. */
  public void limitValueBytes(int byteCount) {
    read.limitValueBytes(byteCount);
  }

  /** See {@link SnapshotRead#setValueAdmission}. */
  public void setValueAdmission(BiPredicate<ByteString, Integer> admission) {
    read.setValueAdmission(admission);
  }

  /** Permits a stale result, which needs neither a validation nor a barrier. Null forbids it. */
  public void setStaleness(@Nullable Staleness staleness) {
    this.staleness = staleness;
  }

  /** Makes the read end without a validation, and request no barrier. */
  public void skipValidation() {
    skipsValidation = true;
  }

  /**
   * Leaves the validation to the caller, whose link is slow. The timestamp is that of the requests'
   * arrival, because commits during their transit would cost another round.
   */
  public void deferValidation() {
    defersValidation = true;
  }

  /** Returns whether a lock makes it likely that a record of the latest result changes soon. */
  public boolean hasLockedKey() {
    return read.hasLockedKey();
  }

  /** Returns false if the result lacks a validation that it needs to agree with real time. */
  public boolean isValidated() {
    return isValidated;
  }

  /** Repeats the read in progress unless it returns at least {@code version} of {@code key}. */
  public void requireVersion(ByteString key, long version) {
    requiredVersions.merge(key, version, Math::max);
  }

  /** Repeats the read in progress unless it has the commits up to {@code timestamp}. */
  public void requireTimestamp(long timestamp) {
    requiredTimestamp = Math.max(requiredTimestamp, timestamp);
  }

  /** Makes {@code listener} run before each repetition that the two methods above cause. */
  public void setOvertakenListener(Runnable listener) {
    onOvertaken = listener;
  }

  /** Returns the timestamp up to which the latest result has every commit. */
  public long getTimestamp() {
    return read.getTimestamp();
  }

  /** Returns the configuration from which the latest result has {@code key}. */
  public QuorumOrigin getOrigin(ByteString key) {
    return read.getOrigin(key);
  }

  /** Frees the replies of an ended read, after which {@link #getOrigin} must not be called. */
  public void releaseReplies() {
    read.releaseReplies();
    validation = null;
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
    if (barrier != null) {
      barrier.close();
      barrier = null;
    }
  }

  private void startRead(long minTimestamp) {
    clearRequirements();
    read.setOverlapListener(permitsValidation() ? this::startBarrier : null);
    if (staleness == null) {
      read.start(minTimestamp);
      return;
    }
    long timestamp =
        Math.max(
            minTimestamp,
            staleness.chooseTimestamp(
                context.clock().getTimestamp(),
                context.requester().getRoundTrip().getMeanMillis()));
    for (long reportedTimestamp : reportedTimestamps.values()) {
      timestamp = Math.max(timestamp, reportedTimestamp);
    }
    // A fresh read has the observed commits too, and does not spread a timestamp that is far ahead.
    boolean mayBeStale = timestamp >= staleness.observed().getTimestamp() && retryCount == 0;
    read.startStale(timestamp, mayBeStale ? staleness.maxMillis() : 0);
  }

  private void clearRequirements() {
    requiredVersions.clear();
    requiredTimestamp = 0;
  }

  private boolean permitsValidation() {
    return !skipsValidation && !defersValidation && staleness == null;
  }

  private void handleRecords(@Nullable Map<ByteString, Record> records) {
    if (records == null || records.isEmpty()) {
      finish(records);
      return;
    }
    if (barrier != null) {
      previousRecords = records;
      barrier.handleRecords(records, read.getTimestamp(), read.findLaterTimestamp(keys));
      return;
    }
    Map<ByteString, Record> recent =
        Maps.filterValues(records, record -> !read.precedesStart(record) && !isReported(record));
    previousRecords = records;
    Set<ByteString> validatedKeys =
        recent.size() == 1 && Iterables.all(recent.values(), this::precedesLaterCommits)
            ? Sets.difference(keys, recent.keySet())
            : keys;
    boolean needsValidation = !recent.isEmpty() && !validatedKeys.isEmpty();
    if (!permitsValidation() || !needsValidation) {
      isValidated = !needsValidation;
      finishIfCurrent(records);
      return;
    }
    long laterTimestamp = read.findLaterTimestamp(validatedKeys);
    if (laterTimestamp > 0) {
      retryRead(laterTimestamp);
      return;
    }
    context.countEvent("read_validations");
    validation = new Validation(validatedKeys, records);
    validation.start();
  }

  /** The commit of a guarded update, which names no writer, says nothing of the earlier ones. */
  private boolean isReported(Record record) {
    return record.getWriter() != 0
        && record.getTimestamp() == reportedTimestamps.getOrDefault(record.getKey(), 0L);
  }

  /**
   * Returns whether {@code record} had all its votes before any later version of its key committed.
   * That holds for the write of an exclusive lock, which names its writer, and for an append, for
   * which later ones wait. An add may still be collecting locks when a later one commits.
   */
  private boolean precedesLaterCommits(Record record) {
    if (record.getWriter() != 0 || read.isLatestAtQuorum(record)) {
      return true;
    } else if (excludesAdds(record)) {
      context.countEvent("reads_ordered_by_appends");
      return true;
    }
    return false;
  }

  /** A value that is not an integer is neither the result of an add nor the base of one. */
  private static boolean excludesAdds(@Nullable Record record) {
    return record != null && Records.parseNumber(record) == null;
  }

  private boolean hasBusyKey() {
    return !read.getBusyKeys().isEmpty();
  }

  /** If the other keys do not change, the first retry needs no validation of such a key. */
  private boolean hasSoleBusyKeyWithAppends() {
    return read.getBusyKeys().size() == 1
        && excludesAdds(previousRecords.get(Iterables.getOnlyElement(read.getBusyKeys())));
  }

  private void finishIfCurrent(Map<ByteString, Record> records) {
    if (read.discardReplacedResult()) {
      retryRead(read.getTimestamp());
    } else if (isOvertaken(records)) {
      context.countEvent("reads_overtaken");
      retryTimer = context.schedule(0, () -> startRead(read.getTimestamp()));
      retryCount++;
      onOvertaken.run();
    } else {
      finish(records);
    }
  }

  private void retryRead(long minTimestamp) {
    context.countEvent("read_retries");
    boolean needsBarrier = permitsValidation() && needsBarrier();
    if (baseRecords.isEmpty()) {
      baseRecords = previousRecords;
    }
    retryCount++;
    if (needsBarrier) {
      startBarrier(minTimestamp);
    } else {
      retryTimer = context.schedule(0, () -> startRead(minTimestamp));
    }
  }

  /** A barrier delays writers, so it is for keys that are unlikely to pause by themselves. */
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
    return (hasBusyKey() && (retryCount > 0 || !hasSoleBusyKeyWithAppends()))
        || busyKeyCount > 1
        || retryCount >= MAX_RETRIES_WITHOUT_BARRIER;
  }

  private boolean isOvertaken(Map<ByteString, Record> records) {
    return read.getTimestamp() < requiredTimestamp
        || Iterables.any(
            records.values(),
            record -> record.getVersion() < requiredVersions.getOrDefault(record.getKey(), 0L));
  }

  private void startBarrier(long minTimestamp) {
    read.setOverlapListener(null);
    barrier = new ReadBarrier(context, keys, barrierCount++, new BarrierListener());
    barrier.start(minTimestamp, /* isPeriodic= */ hasBusyKey());
  }

  private void finish(@Nullable Map<ByteString, Record> records) {
    cancel();
    if (records != null) {
      context.clock().getObserved().observeRecords(records.values());
      if (staleness != null) {
        staleness.observed().observeRecords(records.values());
      }
    }
    callback.accept(records);
  }

  private final class BarrierListener implements ReadBarrier.Listener {
    @Override
    public void startRead(long timestamp) {
      clearRequirements();
      read.startBehindBarrier(timestamp);
    }

    @Override
    public void handleValidated(Map<ByteString, Record> records) {
      barrier = null;
      finishIfCurrent(records);
    }

    @Override
    public void handleFailure(long minTimestamp) {
      cancel();
      retryRead(minTimestamp);
    }

    @Override
    public void handleUnavailable() {
      finish(null);
    }
  }

  /** Any later write repeats the read, at a timestamp that includes it. */
  private final class Validation extends ValidationRound {
    private final Map<ByteString, Record> records;

    Validation(Set<ByteString> validatedKeys, Map<ByteString, Record> records) {
      super(
          OrderedRead.this.context,
          Maps.toMap(validatedKeys, Functions.constant(read.getTimestamp())));
      this.records = records;
    }

    @Override
    protected void handleQuorums() {
      finishIfCurrent(records);
    }

    @Override
    protected void handleLaterWrite(long latestTimestamp) {
      close();
      retryRead(latestTimestamp);
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        finish(null);
      }
    }
  }
}
