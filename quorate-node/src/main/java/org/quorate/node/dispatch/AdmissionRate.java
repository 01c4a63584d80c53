package org.quorate.node.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Doubles;
import java.util.Collections;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.wire.AdmissionLimit;

/**
 * Decides up to which rank a node admits new calls. Rates count keys.
 *
 * <p>The node's capacity is the rate that it has admitted over the last seconds, divided by the
 * utilization of its loop. The limit is that capacity, times a factor that falls from above 1 to 0
 * as the delay grows. See journal/admission.md.
 */
final class AdmissionRate {
  private static final long INTERVAL_MILLIS = 50;

  /** Limiting ends after this long with everything admitted. */
  private static final long RELEASE_MILLIS = 2_000;

  /** The time constant of the averages behind the capacity. */
  private static final double CAPACITY_MILLIS = 4_000;

  /** A longer time with nothing admitted says no more about the capacity. */
  private static final long MAX_COUNTED_CLOSURE_MILLIS = 1_000;

  /** After this long below the target delay, the limit is twice the capacity. */
  private static final double GROWTH_MILLIS = 8_000;

  /** Any node can serve this rate, and sparse requests say nothing about its capacity. */
  private static final double MIN_CAPACITY_PER_MILLI = 0.05;

  private static final double MIN_UTILIZATION = 0.02;

  /**
   * First rounds are under half of their calls' work, so a surge that takes more is an overload.
   */
  private static final double SURGE_UTILIZATION = 0.5;

  // The most that may be admitted beyond the limit. Half of it is a surge.
  private static final double MAX_EXCESS_MILLIS = 300;
  private static final int MIN_EXCESS_KEY_COUNT = 2 * Limits.MAX_RECORD_COUNT;

  /** The mean limit covers 3 s, which outlasts what a pause or a cold start leaves behind. */
  private static final int MEAN_INTERVAL_COUNT = 60;

  private final OfferedRanks offers = new OfferedRanks();

  /** How many ranks each of the latest intervals has rejected. */
  private final Queue<Integer> rejectedRankCounts = EvictingQueue.create(MEAN_INTERVAL_COUNT);

  private double admittedPerMilli;
  private double meanUtilization;

  /** The keys admitted beyond the limit. The offers are a sample, and lag behind the demand. */
  private double excessKeyCount;

  private @Nullable AdmissionLimit limit;
  private long busyMillis;
  private long intervalStartMillis;
  private long lastOpenMillis;
  private long lastIdleMillis;
  private long lastLateMillis;
  private long lastOnTargetMillis;
  private long lastLimitedMillis;

  /** Counts {@code keyCount} keys of calls that ask for admission with {@code rank}. */
  void addOffer(int rank, int keyCount) {
    offers.addOffer(rank, keyCount);
  }

  void addAdmission(int keyCount) {
    admittedPerMilli += keyCount / CAPACITY_MILLIS;
    excessKeyCount += keyCount;
  }

  /** Returns the current limit, or null if everything is admitted and recently has been. */
  @Nullable AdmissionLimit findLimit() {
    return limit;
  }

  double computeCapacityPerMilli() {
    return Math.max(
        admittedPerMilli / Math.max(meanUtilization, MIN_UTILIZATION), MIN_CAPACITY_PER_MILLI);
  }

  /** Recomputes the limit, if its interval has ended. */
  void updateLimit(long nowMillis, long delayMillis, long totalBusyMillis) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    boolean wasLimiting = limit != null && nowMillis - lastLimitedMillis < RELEASE_MILLIS;
    boolean isLate = delayMillis > LoadMonitor.TARGET_DELAY_MILLIS;
    double utilization = Math.min((double) (totalBusyMillis - busyMillis) / elapsedMillis, 1);
    busyMillis = totalBusyMillis;
    endInterval(
        nowMillis,
        wasLimiting ? requireNonNull(limit).getMaxRank() : SheddingRanks.MAX_RANK,
        isLate ? 1 : utilization);
    if (isLate || !wasLimiting) {
      lastLateMillis = nowMillis;
      lastLimitedMillis = nowMillis;
    }
    if (!isLate) {
      lastOnTargetMillis = nowMillis;
    }
    double limitPerMilli = computeLimitPerMilli(nowMillis, delayMillis);
    double maxExcessKeyCount = Math.max(limitPerMilli * MAX_EXCESS_MILLIS, MIN_EXCESS_KEY_COUNT);
    excessKeyCount =
        Doubles.constrainToRange(
            excessKeyCount - limitPerMilli * elapsedMillis, 0, maxExcessKeyCount);
    // The delay of a surge shows only a round trip later, when seconds of work have been admitted.
    boolean isSurge =
        nowMillis - lastIdleMillis >= 2 * INTERVAL_MILLIS && excessKeyCount > maxExcessKeyCount / 2;
    // The backlog of a short pause is gone before limiting starts.
    boolean isBehind = nowMillis - lastOnTargetMillis + delayMillis >= LoadMonitor.MAX_DELAY_MILLIS;
    if (!wasLimiting && !isSurge && !isBehind) {
      limit = null;
      return;
    }
    int maxRank =
        limitPerMilli > 0
            ? offers.findMaxRank(limitPerMilli * (1 - excessKeyCount / maxExcessKeyCount))
            : 0;
    if (maxRank < SheddingRanks.MAX_RANK) {
      lastLimitedMillis = nowMillis;
    }
    int rejectedRankSum = rejectedRankCounts.stream().mapToInt(Integer::intValue).sum();
    limit =
        AdmissionLimit.newBuilder()
            .setMaxRank(maxRank)
            .setMeanMaxRank(SheddingRanks.MAX_RANK - rejectedRankSum / MEAN_INTERVAL_COUNT)
            .build();
  }

  /** Adds the interval that has admitted up to {@code maxRank} to the averages. */
  private void endInterval(long nowMillis, int maxRank, double utilization) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    intervalStartMillis = nowMillis;
    offers.decayOffers(elapsedMillis);
    int intervalCount = (int) Math.min(elapsedMillis / INTERVAL_MILLIS, MEAN_INTERVAL_COUNT);
    rejectedRankCounts.addAll(Collections.nCopies(intervalCount, SheddingRanks.MAX_RANK - maxRank));
    if (utilization < SURGE_UTILIZATION) {
      lastIdleMillis = nowMillis;
    }
    if (maxRank > 0) {
      lastOpenMillis = nowMillis;
    }
    if (nowMillis - lastOpenMillis <= MAX_COUNTED_CLOSURE_MILLIS) {
      double decay = StrictMath.exp(-elapsedMillis / CAPACITY_MILLIS);
      admittedPerMilli *= decay;
      meanUtilization = utilization + (meanUtilization - utilization) * decay;
    }
  }

  /** Work follows its admission by a round trip, so a steeper slope near the target oscillates. */
  private double computeLimitPerMilli(long nowMillis, long delayMillis) {
    double delayRatio = (double) delayMillis / LoadMonitor.MAX_DELAY_MILLIS;
    double growthRatio = (nowMillis - lastLateMillis) / GROWTH_MILLIS;
    return computeCapacityPerMilli() * Math.max(1 - delayRatio * delayRatio + growthRatio, 0);
  }
}
