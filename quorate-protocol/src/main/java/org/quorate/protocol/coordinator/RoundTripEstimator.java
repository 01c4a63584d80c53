package org.quorate.protocol.coordinator;

import com.google.common.primitives.Longs;

/** Estimates a slow round trip over all peers. It sets retransmission and recovery timers. */
public final class RoundTripEstimator {
  private static final long INITIAL_MILLIS = 600;
  private static final long MIN_MILLIS = 100;
  private static final long MAX_MILLIS = 3_000;
  private static final int WINDOW_SAMPLE_COUNT = 32;

  private double meanMillis;
  private double deviationMillis;
  private int sampleCount;

  void addSample(long roundTripMillis) {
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

  /** Returns the delay before the next transmission of a request sent {@code sendCount} times. */
  public long getRetransmitMillis(int sendCount) {
    long slowMillis = getSlowMillis();
    // Two losses in a row are common. After more, a queue is likelier, so the delay doubles.
    long delayMillis =
        sendCount <= 3
            ? slowMillis * (sendCount + 1) / 2
            : slowMillis << Math.min(sendCount - 2, 4);
    return Math.min(delayMillis, Math.max(slowMillis, 1_500));
  }
}
