package org.quorate.node.record;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.protocol.wire.Activity;

/**
 * Counts commits in fixed windows of network time, so that all nodes report the same window. It has
 * no timer, takes amortized constant time for each commit, and never affects the protocol.
 */
final class ActivityMeter {
  static final int WINDOW_MILLIS = 2_000;
  static final int MAX_TRACKED_KEY_COUNT = 1_024;
  static final int MAX_REPORTED_KEY_COUNT = 10;

  private long windowIndex;
  private Window current = new Window();
  private Window previous = new Window();

  /** Counts a transaction whose decision record is in {@code shard}. */
  void recordTransaction(long nowMillis, long shard, long latencyMillis) {
    advanceWindow(nowMillis);
    current
        .latenciesByShard
        .computeIfAbsent(shard, unused -> TreeMultiset.create())
        .add(roundUpLatency(latencyMillis));
  }

  /** Counts a commit of {@code key} in a Misra-Gries summary, whose counts are lower bounds. */
  void recordKey(long nowMillis, ByteString key) {
    advanceWindow(nowMillis);
    Map<ByteString, Integer> counts = current.countsByKey;
    counts.merge(key, 1, Integer::sum);
    if (counts.size() > MAX_TRACKED_KEY_COUNT) {
      counts.replaceAll((unused, count) -> count - 1);
      counts.values().removeIf(count -> count == 0);
    }
  }

  /** Returns the latest complete window. */
  Activity getActivity(long nowMillis) {
    advanceWindow(nowMillis);
    Activity.Builder activity = Activity.newBuilder().setWindowMillis(WINDOW_MILLIS);
    previous.latenciesByShard.forEach(
        (shard, latencies) -> {
          Activity.Shard.Builder entry = Activity.Shard.newBuilder().setShard(shard);
          latencies.elementSet().forEach(ms -> entry.putCommitsByLatency(ms, latencies.count(ms)));
          activity.addShards(entry);
        });
    List<Map.Entry<ByteString, Integer>> keys = new ArrayList<>(previous.countsByKey.entrySet());
    keys.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    for (Map.Entry<ByteString, Integer> entry :
        keys.subList(0, Math.min(keys.size(), MAX_REPORTED_KEY_COUNT))) {
      activity.addBusiestKeys(
          Activity.Key.newBuilder().setKey(entry.getKey()).setCommitCount(entry.getValue()));
    }
    return activity.build();
  }

  /** Rounds up to 4 significant bits, which bounds the buckets and adds at most 12.5%. */
  private static int roundUpLatency(long latencyMillis) {
    int millis = (int) Math.min(latencyMillis, 1 << 20);
    int step = Math.max(Integer.highestOneBit(millis) >> 3, 1);
    return (millis + step - 1) / step * step;
  }

  /** Network time may step back slightly, which must not discard a window. */
  private void advanceWindow(long nowMillis) {
    long index = nowMillis / WINDOW_MILLIS;
    if (index > windowIndex || index < windowIndex - 1) {
      previous = index == windowIndex + 1 ? current : new Window();
      current = new Window();
      windowIndex = index;
    }
  }

  private static final class Window {
    final Map<Long, Multiset<Integer>> latenciesByShard = new TreeMap<>();
    final Map<ByteString, Integer> countsByKey = new LinkedHashMap<>();
  }
}
