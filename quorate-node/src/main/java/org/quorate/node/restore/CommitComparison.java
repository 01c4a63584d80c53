package org.quorate.node.restore;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.quorate.node.state.LatestCommits;
import org.quorate.protocol.Shards;
import org.quorate.protocol.WritePrefixes;
import org.quorate.protocol.wire.AdoptionPageReply;

/**
 * Compares the writes of all shards with their receipts. A commit has one timestamp in all of them.
 * A copy that precedes a commit therefore lacks its receipt, or has no write with that timestamp or
 * a later one at one of the receipt's prefixes.
 */
final class CommitComparison {
  /** The commits that an earlier copy lacks are the latest ones. */
  private static final int MAX_UNMATCHED_COUNT = 65_536;

  /** Covers the duration of a commit, and the differences between clocks. */
  private static final long MARGIN_MICROS = TimeUnit.MINUTES.toMicros(5);

  private final long[] timestampsByPrefix = new long[WritePrefixes.PREFIX_COUNT];
  private final long[] latestTimestampsByRange = new long[LatestCommits.RANGE_COUNT];
  private final Map<Long, Long> timestampsByShard = new HashMap<>();

  /** The latest timestamps of writes for which no receipt has been added. */
  private final NavigableSet<Long> unmatchedTimestamps = new TreeSet<>();

  private final Map<Long, Long> revivalTimestampsByShard = new HashMap<>();
  private long deletionTimestamp;
  private long lostWriteTimestamp;

  void addWrites(AdoptionPageReply page) {
    addShard(page);
    for (AdoptionPageReply.Entry write : page.getEntriesList()) {
      for (char prefix : WritePrefixes.decodePrefixes(write.getPrefixes())) {
        timestampsByPrefix[prefix] = Math.max(timestampsByPrefix[prefix], write.getTimestamp());
      }
      unmatchedTimestamps.add(write.getTimestamp());
      if (unmatchedTimestamps.size() > MAX_UNMATCHED_COUNT) {
        unmatchedTimestamps.pollFirst();
      }
    }
  }

  /** Adds the {@link LatestCommits} of one node. */
  void addLatestCommits(AdoptionPageReply page) {
    for (int index = 0; index < latestTimestampsByRange.length; index++) {
      long timestamp = page.getLatestCommitTimestampsOrDefault(index, 0);
      if (timestamp > latestTimestampsByRange[index]) {
        latestTimestampsByRange[index] = timestamp;
        unmatchedTimestamps.add(timestamp);
      }
    }
  }

  /** Returns the shards of the pages so far. */
  List<Long> listShards() {
    return ImmutableList.sortedCopyOf(timestampsByShard.keySet());
  }

  /** Requires that the writes and the latest commits of all shards have been added. */
  void addReceipts(AdoptionPageReply page) {
    addShard(page);
    for (AdoptionPageReply.Entry receipt : page.getEntriesList()) {
      unmatchedTimestamps.remove(receipt.getTimestamp());
      for (char prefix : WritePrefixes.decodePrefixes(receipt.getPrefixes())) {
        if (timestampsByPrefix[prefix] < receipt.getTimestamp()
            && findTimestamp(revivalTimestampsByShard, prefix, WritePrefixes.PREFIX_COUNT)
                < receipt.getTimestamp()) {
          lostWriteTimestamp = Math.max(lostWriteTimestamp, receipt.getTimestamp());
        }
      }
    }
  }

  /**
   * Returns the timestamp of the latest commit that lacks a write or its receipt, or 0. It ignores
   * those that a revival may have caused, and those that precede the copy of every shard.
   */
  long findIncompleteCommit() {
    long unmatched = findLostReceipt();
    long latest =
        Math.max(lostWriteTimestamp, unmatched > deletionTimestamp + MARGIN_MICROS ? unmatched : 0);
    long earliestCopyTimestamp = Collections.min(timestampsByShard.values());
    return latest > earliestCopyTimestamp - MARGIN_MICROS ? latest : 0;
  }

  /**
   * Returns the latest timestamp without a receipt, or 0. A revival expires receipts in any shard,
   * so an earlier one counts only if its own shard has neither a later commit nor a later revival.
   */
  private long findLostReceipt() {
    long latest = unmatchedTimestamps.isEmpty() ? 0 : unmatchedTimestamps.last();
    if (latest > Collections.max(revivalTimestampsByShard.values())) {
      return latest;
    }
    long lostTimestamp = 0;
    for (int index = 0; index < LatestCommits.RANGE_COUNT; index++) {
      long timestamp = latestTimestampsByRange[index];
      if (unmatchedTimestamps.contains(timestamp)
          && timestamp > findTimestamp(revivalTimestampsByShard, index, LatestCommits.RANGE_COUNT)
          && timestamp > findTimestamp(timestampsByShard, index, LatestCommits.RANGE_COUNT)) {
        lostTimestamp = Math.max(lostTimestamp, timestamp);
      }
    }
    return lostTimestamp;
  }

  /**
   * Returns the highest value of the shards that overlap one of {@code rangeCount} equal ranges.
   */
  private static long findTimestamp(Map<Long, Long> valuesByShard, int rangeIndex, int rangeCount) {
    long timestamp = 0;
    for (Map.Entry<Long, Long> entry : valuesByShard.entrySet()) {
      if (Shards.overlaps(entry.getKey(), (long) rangeCount + rangeIndex)) {
        timestamp = Math.max(timestamp, entry.getValue());
      }
    }
    return timestamp;
  }

  private void addShard(AdoptionPageReply page) {
    revivalTimestampsByShard.merge(
        page.getShard(), TimeUnit.MILLISECONDS.toMicros(page.getRevivalMillis()), Math::max);
    deletionTimestamp =
        Math.max(
            deletionTimestamp, TimeUnit.MILLISECONDS.toMicros(page.getDeleteWatermarkMillis()));
    long latest = 0;
    for (AdoptionPageReply.Entry entry : page.getEntriesList()) {
      latest = Math.max(latest, entry.getTimestamp());
    }
    timestampsByShard.merge(page.getShard(), latest, Math::max);
  }
}
