package org.quorate.transport;

/**
 * Tells from round trips whether a path has a standing queue, so that background work can yield.
 */
public final class QueueDetector {
  private static final long MAX_QUEUE_DELAY_MILLIS = 15;
  private static final double JITTER_FACTOR = 5;

  /** A longer path becomes the base after one to two of these periods. */
  private static final long BASE_PERIOD_MILLIS = 30_000;

  private long previousRttMillis;

  /** The mean fall from one round trip to the next: jitter raises it, a growing queue does not. */
  private double jitterMillis;

  private long periodEndMillis = Long.MIN_VALUE;
  private long periodMinMillis = Long.MAX_VALUE;
  private long previousPeriodMinMillis = Long.MAX_VALUE;

  /** Adds a round trip that has ended at {@code nowMillis}. */
  public void addSample(long rttMillis, long nowMillis) {
    jitterMillis += (Math.max(0, previousRttMillis - rttMillis) - jitterMillis) / 8;
    previousRttMillis = rttMillis;
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + BASE_PERIOD_MILLIS;
      previousPeriodMinMillis = periodMinMillis;
      periodMinMillis = rttMillis;
    }
    periodMinMillis = Math.min(periodMinMillis, rttMillis);
  }

  /** Returns by how much {@code rttMillis} exceeds the path's base round trip. */
  public long computeQueueDelayMillis(long rttMillis) {
    return rttMillis - Math.min(periodMinMillis, previousPeriodMinMillis);
  }

  /**
   * Returns whether {@code recentMinMillis}, the fastest of a few samples, is beyond mere jitter.
   */
  boolean hasQueue(long recentMinMillis) {
    return computeQueueDelayMillis(recentMinMillis)
        > MAX_QUEUE_DELAY_MILLIS + JITTER_FACTOR * jitterMillis;
  }

  double getJitterMillis() {
    return jitterMillis;
  }
}
