package org.quorate.node.owner;

import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.LoadMonitor;

/**
 * Decides up to which rank a node admits requests, from its queueing delay.
 *
 * <p>While the queue is bounded, the rate admitted over the last seconds is the node's capacity.
 * The limit is that rate, times a factor that falls from above 1 to 0 as the delay grows.
 */
final class AdmissionRate {
  private static final long INTERVAL_MILLIS = 50;

  /** At this delay nothing is admitted. */
  private static final double MAX_DELAY_MILLIS = 400;

  /** An overload is sustained once the node has been late for this long in all. */
  private static final long SUSTAINED_MILLIS = 3_000;

  /** Callers that wait for their calls offer less than this multiple, and are only delayed. */
  private static final double MIN_SUSTAINED_RATIO = 1.25;

  /** Limiting ends after this long with everything admitted. */
  private static final long RELEASE_MILLIS = 3_000;

  /** After this long below the target delay, the limit is 3 times the admitted rate. */
  private static final double GROWTH_MILLIS = 3_000;

  /** Any node can serve this rate, and sparse requests say nothing about its capacity. */
  private static final double MIN_LIMIT_PER_MILLI = 0.02;

  // The time constants of two moving averages.
  private static final double OFFERED_MILLIS = 500;
  private static final double ADMITTED_MILLIS = 4_000;

  /** Clients repeat some ranks more often than others, so the ranks are not uniform. */
  private final double[] offeredPerMilliByRank = new double[SheddingRanks.MAX_RANK + 1];

  private double offeredPerMilli;
  private double admittedPerMilli;
  private int maxAdmittedRank = SheddingRanks.MAX_RANK;
  private boolean isLimiting;
  private long intervalStartMillis;
  private long lastLateMillis;
  private long lastOnTargetMillis;
  private long lastLimitedMillis;
  private long totalLateMillis;

  /** Counts a request, and returns whether it is admitted. */
  boolean admitRequest(int rank, long nowMillis, long delayMillis) {
    if (nowMillis - intervalStartMillis >= INTERVAL_MILLIS) {
      endInterval(nowMillis, delayMillis);
    }
    offeredPerMilliByRank[rank] += 1 / OFFERED_MILLIS;
    offeredPerMilli += 1 / ADMITTED_MILLIS;
    if (rank > maxAdmittedRank) {
      return false;
    }
    admittedPerMilli += 1 / ADMITTED_MILLIS;
    return true;
  }

  /** Returns whether the overload has outlasted what a pause or a cold start leaves behind. */
  boolean isSustained() {
    return offeredPerMilli > MIN_SUSTAINED_RATIO * admittedPerMilli
        && totalLateMillis >= SUSTAINED_MILLIS
        && intervalStartMillis - lastLateMillis < RELEASE_MILLIS;
  }

  private void endInterval(long nowMillis, long delayMillis) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    intervalStartMillis = nowMillis;
    double totalDecay = StrictMath.exp(-elapsedMillis / ADMITTED_MILLIS);
    offeredPerMilli *= totalDecay;
    admittedPerMilli *= totalDecay;
    if (nowMillis - lastLimitedMillis >= RELEASE_MILLIS) {
      isLimiting = false;
      totalLateMillis = 0;
    }
    if (delayMillis > LoadMonitor.TARGET_DELAY_MILLIS) {
      // The backlog of a short pause is gone before limiting starts.
      isLimiting |= nowMillis - lastOnTargetMillis + delayMillis >= MAX_DELAY_MILLIS;
      lastLateMillis = nowMillis;
      lastLimitedMillis = nowMillis;
      totalLateMillis += Math.min(elapsedMillis, delayMillis);
    } else {
      lastOnTargetMillis = nowMillis;
    }
    double decay = StrictMath.exp(-elapsedMillis / OFFERED_MILLIS);
    double remainingPerMilli =
        isLimiting ? computeLimitPerMilli(nowMillis, delayMillis) : Double.POSITIVE_INFINITY;
    maxAdmittedRank = 0;
    for (int rank = 1; rank <= SheddingRanks.MAX_RANK; rank++) {
      offeredPerMilliByRank[rank] *= decay;
      maxAdmittedRank += remainingPerMilli > 0 ? 1 : 0;
      remainingPerMilli -= offeredPerMilliByRank[rank];
    }
    if (maxAdmittedRank < SheddingRanks.MAX_RANK) {
      lastLimitedMillis = nowMillis;
    }
  }

  /** Work follows its admission by a round trip, so a steeper slope near the target oscillates. */
  private double computeLimitPerMilli(long nowMillis, long delayMillis) {
    double delayRatio = delayMillis / MAX_DELAY_MILLIS;
    double growthRatio = (nowMillis - lastLateMillis) / GROWTH_MILLIS;
    return Math.max(admittedPerMilli, MIN_LIMIT_PER_MILLI)
        * (1 - delayRatio * delayRatio + growthRatio + StrictMath.pow(growthRatio, 6));
  }
}
