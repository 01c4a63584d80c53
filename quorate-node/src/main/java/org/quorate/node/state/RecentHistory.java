package org.quorate.node.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Record;

/**
 * What the records of a node were in the last few seconds. It is bounded and volatile, and a read
 * that it cannot answer repeats at a higher timestamp. See model/History.tla.
 *
 * <p>Invariant: each version and each update here has committed, in the chain that the node serves.
 */
public final class RecentHistory {
  private static final long RETENTION_MILLIS = 8_000;
  private static final int MAX_BYTES = HeapLimits.scaleBytes(4 << 20);
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private sealed interface Event {}

  /** The record had {@code record} until then. */
  private record Replacement(Record record) implements Event {}

  /** The node learned that the guarded update {@code lock} has committed. */
  private record Update(RecordLock lock) implements Event {}

  /**
   * Until then, no write of the key above {@code previousTimestamp} had reached the node. The
   * monotonic clock may stop while a machine sleeps, so this event also has the wall clock's time.
   */
  private record LaterWrite(long previousTimestamp, long wallClockMillis) implements Event {}

  private record Entry(KeyHistory history, long millis, int byteCount, Event event) {}

  private static final class KeyHistory {
    final ByteString storageKey;
    final long position;
    final Deque<Entry> entries = new ArrayDeque<>(2);
    long latestTimestamp;

    KeyHistory(LiveRow row) {
      storageKey = row.storageKey;
      position = row.position;
      latestTimestamp = row.findLatestTimestamp(/* ignoredAttemptId= */ 0);
    }
  }

  private final Environment environment;
  private final Map<ByteString, KeyHistory> historiesByStorageKey = new HashMap<>();

  /** The entries of all keys, oldest first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  private int byteCount;

  RecentHistory(Environment environment) {
    this.environment = environment;
  }

  /** Notes that {@code row} is about to store a write that may commit at {@code timestamp}. */
  void addWrite(LiveRow row, long timestamp) {
    if (timestamp == 0 || Keys.isReceiptKey(row.key)) {
      return;
    }
    KeyHistory history = getHistory(row);
    long previousTimestamp = history.latestTimestamp;
    history.latestTimestamp = Math.max(previousTimestamp, timestamp);
    if (timestamp > previousTimestamp || history.entries.isEmpty()) {
      addEntry(
          history,
          0,
          new LaterWrite(previousTimestamp, environment.scheduler().getWallClockMillis()));
    }
  }

  /**
   * Keeps the record and the committed updates of {@code row}, which is about to get {@code next}.
   */
  void addReplacement(LiveRow row, Record next) {
    if (Keys.isReceiptKey(row.key)) {
      return;
    }
    if (!historiesByStorageKey.containsKey(row.storageKey)) {
      // The write may have arrived long ago, as a lock that has just been removed.
      KeyHistory history = getHistory(row);
      history.latestTimestamp = Math.max(history.latestTimestamp, next.getTimestamp());
    } else {
      addWrite(row, next.getTimestamp());
    }
    Record record = row.getRecord();
    addEntry(getHistory(row), record.getSerializedSize(), new Replacement(record));
    addUpdates(
        row, Iterables.filter(row.getLocks(), lock -> lock.isCommitted() && lock.isObsolete(next)));
  }

  /** Keeps {@code updates}, which are committed guarded updates of the record of {@code row}. */
  public void addUpdates(LiveRow row, Iterable<RecordLock> updates) {
    for (RecordLock update : updates) {
      addEntry(getHistory(row), update.getChange().getSerializedSize(), new Update(update));
    }
  }

  /** Forgets the keys of {@code shard}, whose rows a merge may have changed without their times. */
  public void removeShard(long shard) {
    historiesByStorageKey
        .values()
        .removeIf(history -> Shards.containsPosition(shard, history.position));
  }

  void removeKey(LiveRow row) {
    historiesByStorageKey.remove(row.storageKey);
  }

  /**
   * Returns the record of {@code row} at {@code timestamp}, which is below that of its current
   * record. Returns null if this node may lack a commit between the two versions around it.
   */
  public @Nullable Record findRecord(LiveRow row, long timestamp) {
    Record base = null;
    Record next = row.getRecord();
    Set<RecordLock> updates = new TreeSet<>(RecordLock.COMMIT_ORDER);
    for (Entry entry : listEntries(row)) {
      if (entry.event() instanceof Update update) {
        updates.add(update.lock());
      } else if (entry.event() instanceof Replacement replacement) {
        Record record = replacement.record();
        if (record.getTimestamp() <= timestamp) {
          base = record;
        } else if (record.getVersion() < next.getVersion()) {
          next = record;
        }
      }
    }
    if (base == null || (base.getTimestamp() < timestamp && hasGap(base, next, updates))) {
      return null;
    }
    updates.removeIf(update -> update.getCommitTimestamp() > timestamp);
    return RowStore.replaceKey(Records.foldUpdates(base, updates), row.key);
  }

  /** Each commit raises the version, so the known commits are all if they explain its rise. */
  private static boolean hasGap(Record base, Record next, Set<RecordLock> updates) {
    int earlierCount = 0;
    int lastCount = 0;
    for (RecordLock update : updates) {
      long timestamp = update.getCommitTimestamp();
      earlierCount += timestamp > base.getTimestamp() && timestamp < next.getTimestamp() ? 1 : 0;
      lastCount += timestamp == next.getTimestamp() ? 1 : 0;
    }
    return earlierCount + Math.max(lastCount, 1) != next.getVersion() - base.getVersion();
  }

  /**
   * Returns an upper bound of the commit timestamps of the writes that had reached {@code row}
   * {@code ageMillis} ago.
   */
  public long findLatestTimestamp(LiveRow row, long ageMillis) {
    long latest = row.findLatestTimestamp(/* ignoredAttemptId= */ 0);
    long cutoffMillis = environment.getMonotonicMillis() - ageMillis;
    long wallClockCutoffMillis = environment.scheduler().getWallClockMillis() - ageMillis;
    for (Entry entry : listEntries(row)) {
      if (entry.millis() > cutoffMillis
          && entry.event() instanceof LaterWrite write
          && write.wallClockMillis() > wallClockCutoffMillis) {
        return Math.min(latest, write.previousTimestamp());
      }
    }
    return latest;
  }

  private Iterable<Entry> listEntries(LiveRow row) {
    evictEntries();
    KeyHistory history = historiesByStorageKey.get(row.storageKey);
    return history == null ? ImmutableList.of() : history.entries;
  }

  private KeyHistory getHistory(LiveRow row) {
    return historiesByStorageKey.computeIfAbsent(row.storageKey, unused -> new KeyHistory(row));
  }

  private void addEntry(KeyHistory history, int contentBytes, Event event) {
    Entry entry =
        new Entry(
            history, environment.getMonotonicMillis(), ENTRY_OVERHEAD_BYTES + contentBytes, event);
    history.entries.add(entry);
    entries.add(entry);
    byteCount += entry.byteCount();
    evictEntries();
  }

  private void evictEntries() {
    long minMillis = environment.getMonotonicMillis() - RETENTION_MILLIS;
    while (!entries.isEmpty()
        && (byteCount > MAX_BYTES || entries.element().millis() < minMillis)) {
      KeyHistory history = entries.remove().history();
      byteCount -= history.entries.remove().byteCount();
      if (history.entries.isEmpty()) {
        historiesByStorageKey.remove(history.storageKey, history);
      }
    }
  }
}
