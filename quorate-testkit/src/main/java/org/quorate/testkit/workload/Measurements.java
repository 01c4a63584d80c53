package org.quorate.testkit.workload;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Named counts and latencies. Those of several event loops or machines add up.
 *
 * @param timeline the latencies of ordinary bookings, by the second of their scheduled start
 */
public record Measurements(
    SortedMap<String, Long> counts,
    SortedMap<String, LatencyHistogram> latencies,
    SortedMap<Integer, LatencyHistogram> timeline) {
  /** Creates empty measurements. */
  public Measurements() {
    this(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  /** Adds {@code amount} to the count {@code name}. */
  public void addCount(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  /** Returns the count {@code name}. */
  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Returns the counts whose names start with {@code prefix}, by the rest of their names. */
  public SortedMap<String, Long> selectCounts(String prefix) {
    SortedMap<String, Long> selected = new TreeMap<>();
    counts
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach((name, count) -> selected.put(name.substring(prefix.length()), count));
    return selected;
  }

  /** Returns the histogram {@code name}, which is created on first use. */
  public LatencyHistogram getHistogram(String name) {
    return latencies.computeIfAbsent(name, unused -> new LatencyHistogram());
  }

  /** Returns the histogram of one second of the timeline, which is created on first use. */
  public LatencyHistogram getTimelineHistogram(int second) {
    return timeline.computeIfAbsent(second, unused -> new LatencyHistogram());
  }

  /** Returns the latencies of the timeline's seconds that are {@code included}. */
  public LatencyHistogram sumTimeline(IntPredicate included) {
    LatencyHistogram sum = new LatencyHistogram();
    timeline.forEach(
        (second, histogram) -> {
          if (included.test(second)) {
            sum.addAll(histogram);
          }
        });
    return sum;
  }

  /** Adds everything in {@code other}. */
  public void addAll(Measurements other) {
    other.counts.forEach(this::addCount);
    other.latencies.forEach((name, histogram) -> getHistogram(name).addAll(histogram));
    other.timeline.forEach((second, histogram) -> getTimelineHistogram(second).addAll(histogram));
  }
}
