package org.quorate.protocol.rpc;

import com.google.common.primitives.Longs;

/** Estimates a slow round trip over all peers. It sets retransmission and recovery timers. */
public final class RoundTripEstimator {
  /** A slower reply to a retransmitted request may follow an outage. */
  static final long LATE_SAMPLE_MILLIS = 1_000;

  private static final long INITIAL_MILLIS = 600;
  private static final long MIN_MILLIS = 100;
  private static final long MAX_MILLIS = 3_000;
  private static final int WINDOW_SAMPLE_COUNT = 32;

  private double meanMillis;
  private double deviationMillis;
  private int sampleCount;

  /** The monotonic time of the first late reply since the last timely one. */
  private long firstLateReplyMillis = Long.MAX_VALUE;

  /**
   * Returns whether a late reply at {@code nowMillis} measures the round trip. It does if its call
   * started, at {@code startMillis}, after an earlier late reply had ended any outage, and no reply
   * since then was timely.
   */
  boolean admitLateSample(long startMillis, long nowMillis) {
    firstLateReplyMillis = Math.min(firstLateReplyMillis, nowMillis);
    return startMillis >= firstLateReplyMillis;
  }

  /** Adds one measured round trip. */
  public void addSample(long roundTripMillis) {
    if (roundTripMillis <= LATE_SAMPLE_MILLIS) {
      firstLateReplyMillis = Long.MAX_VALUE;
    }
    if (sampleCount == 0) {
      meanMillis = (double) roundTripMillis;
      deviationMillis = meanMillis / 2;
    }
    sampleCount = Math.min(sampleCount + 1, WINDOW_SAMPLE_COUNT);
    double weight = 1.0 / (sampleCount + 1);
    deviationMillis += weight * (Math.abs(roundTripMillis - meanMillis) - deviationMillis);
    meanMillis += weight * (roundTripMillis - meanMillis);
  }

  /** Returns the mean round trip. */
  public long getMeanMillis() {
    return sampleCount == 0 ? INITIAL_MILLIS / 2 : Math.min((long) meanMillis, MAX_MILLIS);
  }

  /** Returns a round trip that few replies exceed. */
  public long getSlowMillis() {
    return sampleCount == 0
        ? INITIAL_MILLIS
        : Longs.constrainToRange((long) (meanMillis + 3 * deviationMillis), MIN_MILLIS, MAX_MILLIS);
  }
}
