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

  private long revivalTimestamp;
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
        if (timestampsByPrefix[prefix] < receipt.getTimestamp()) {
          lostWriteTimestamp = Math.max(lostWriteTimestamp, receipt.getTimestamp());
        }
      }
    }
  }

  /**
   * Returns the timestamp of the latest commit that lacks a write or its receipt, or 0. It ignores
   * those that a revival has reported, and those that precede the copy of every shard.
   */
  long findIncompleteCommit() {
    long unmatched = unmatchedTimestamps.isEmpty() ? 0 : unmatchedTimestamps.last();
    long latest =
        Math.max(lostWriteTimestamp, unmatched > deletionTimestamp + MARGIN_MICROS ? unmatched : 0);
    long earliestCopyTimestamp = Collections.min(timestampsByShard.values());
    return latest > Math.max(revivalTimestamp, earliestCopyTimestamp - MARGIN_MICROS) ? latest : 0;
  }

  private void addShard(AdoptionPageReply page) {
    revivalTimestamp =
        Math.max(revivalTimestamp, TimeUnit.MILLISECONDS.toMicros(page.getRevivalMillis()));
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
