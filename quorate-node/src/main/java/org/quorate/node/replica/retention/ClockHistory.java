package org.quorate.node.replica.retention;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Configuration;

/**
 * The time in new transaction IDs over a shard's last retention period of elapsed time (R10).
 *
 * @param intervals newest first
 */
public record ClockHistory(List<ClockInterval> intervals, long retentionMillis) {
  /** Short intervals are joined, so that a history has at most about twice this many. */
  private static final int INTERVALS_PER_PERIOD = 4;

  /** Returns the history of {@code configuration}, continued by {@code elapsed}. */
  public static ClockHistory extendHistory(
      Configuration configuration, ClockInterval elapsed, long retentionMillis) {
    List<ClockInterval> intervals = Lists.newArrayList(elapsed);
    long ageMillis = elapsed.getDurationMillis();
    for (ClockInterval earlier : configuration.getClockHistoryList()) {
      if (ageMillis >= retentionMillis) {
        break;
      }
      ageMillis += earlier.getDurationMillis();
      ClockInterval later = intervals.get(intervals.size() - 1);
      ClockInterval joined = joinIntervals(earlier, later);
      if (later.getDurationMillis() == 0
          || joined.getDurationMillis() <= retentionMillis / INTERVALS_PER_PERIOD) {
        intervals.set(intervals.size() - 1, joined);
      } else {
        intervals.add(earlier);
      }
    }
    return new ClockHistory(intervals, retentionMillis);
  }

  /** Returns one interval for two consecutive ones. A forward jump between them does not count. */
  static ClockInterval joinIntervals(ClockInterval earlier, ClockInterval later) {
    if (earlier.getDurationMillis() == 0 || later.getDurationMillis() == 0) {
      return earlier.getDurationMillis() == 0 ? later : earlier;
    }
    return ClockInterval.newBuilder()
        .setDurationMillis(earlier.getDurationMillis() + later.getDurationMillis())
        .setEndMillis(
            Math.min(earlier.getEndMillis() + later.getDurationMillis(), later.getEndMillis()))
        .build();
  }

  /** Returns what all of {@code reports}, from several owners about one epoch, vouch for. */
  public static ClockInterval intersectIntervals(List<ClockInterval> reports) {
    return ClockInterval.newBuilder()
        .setDurationMillis(
            Collections.min(Lists.transform(reports, ClockInterval::getDurationMillis)))
        .setEndMillis(Collections.min(Lists.transform(reports, ClockInterval::getEndMillis)))
        .build();
  }

  /** Returns the lowest time of an ID from the last retention period; 0 until one has elapsed. */
  public long computeWatermarkMillis() {
    long lowestMillis = Long.MAX_VALUE;
    long remainingMillis = retentionMillis;
    for (ClockInterval interval : intervals) {
      long coveredMillis = Math.min(interval.getDurationMillis(), remainingMillis);
      lowestMillis = Math.min(lowestMillis, interval.getEndMillis() - coveredMillis);
      remainingMillis -= coveredMillis;
    }
    return remainingMillis > 0 ? 0 : lowestMillis;
  }
}
