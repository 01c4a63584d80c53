package org.quorate.protocol.runtime;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.protocol.wire.StatusReply;

/**
 * Named event counts and durations of one event loop. Names are constants in snake case. Not
 * thread-safe.
 */
public final class Counters {
  private final Map<String, long[]> counts = new HashMap<>();
  private final Map<String, DurationHistogram> histograms = new TreeMap<>();

  /** Adds 1 to the counter {@code name}. */
  public void increment(String name) {
    add(name, 1);
  }

  /** Adds {@code amount} to the counter {@code name}. */
  public void add(String name, long amount) {
    counts.computeIfAbsent(name, unused -> new long[1])[0] += amount;
  }

  /** Returns the histogram {@code name}, which starts empty. */
  public DurationHistogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, unused -> new DurationHistogram());
  }

  /** Returns a view of all histograms. */
  public Map<String, StatusReply.Durations> encodeHistograms() {
    return Maps.transformValues(histograms, DurationHistogram::encode);
  }

  /** Returns a copy of all counts, sorted by name. */
  public SortedMap<String, Long> getCounts() {
    SortedMap<String, Long> copy = new TreeMap<>();
    counts.forEach((name, count) -> copy.put(name, count[0]));
    return copy;
  }
}
