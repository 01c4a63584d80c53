package org.quorate.node.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.wire.AdmissionLimit;

/**
 * Decides up to which rank a node admits new calls. Rates count keys.
 *
 * <p>Until it limits them, the node's capacity is its admitted rate divided by the utilization of
 * its loop. It then corrects that estimate slowly, towards a loop that is almost busy and has no
 * queue. The budget is the capacity, times a factor that falls to 0 as the delay grows. See
 * journal/admission-control.md.
 */
final class AdmissionRate {
  private static final long INTERVAL_MILLIS = 50;

  /** Limiting ends after this long with everything admitted. */
  private static final long RELEASE_MILLIS = 2_000;

  /** The time constant of the averages behind the first estimate of the capacity. */
  private static final double AVERAGE_MILLIS = 4_000;

  private static final double RECENT_AVERAGE_MILLIS = 300;

  /** Work follows its admission by about 1 s, so a faster correction would oscillate. */
  private static final double CORRECTION_MILLIS = 2_500;

  /** Closer to 1, queues cause retransmissions and recoveries, and fewer calls commit. */
  private static final double TARGET_UTILIZATION = 0.94;

  private static final double BUSY_UTILIZATION = 0.85;

  // Relative changes of the capacity in CORRECTION_MILLIS.
  private static final double UTILIZATION_GAIN = 2.5;
  private static final double MAX_DECREASE = 0.4;

  // The growth rises from this fraction to all of it, in this time without a queue.
  private static final double MIN_GROWTH_FRACTION = 0.2;
  private static final double FULL_GROWTH_MILLIS = 3_000;

  /** A longer time with nothing admitted says no more about the capacity. */
  private static final long MAX_COUNTED_CLOSURE_MILLIS = 1_500;

  /** Any node can serve this rate, and sparse requests say nothing about its capacity. */
  private static final double MIN_CAPACITY_PER_MILLI = 0.025;

  /** With less of its capacity as the budget, a node counts as closed. */
  private static final double CLOSED_FRACTION = 0.1;

  /** The estimate of an idler node is too rough to call a burst a surge before its loop is busy. */
  private static final double MIN_ESTIMATING_UTILIZATION = 0.3;

  private static final double MIN_UTILIZATION = 0.02;

  /**
   * First rounds are under half of their calls' work, so a surge that takes more is an overload.
   */
  private static final double SURGE_UTILIZATION = 0.5;

  // The most that may be admitted beyond the budget. Half of it is a surge.
  private static final double MAX_EXCESS_MILLIS = 300;

  // A low budget tolerates the lower of these, so that a few calls are no surge.
  private static final int MIN_EXCESS_KEY_COUNT = 2 * Limits.MAX_RECORD_COUNT;
  private static final int MIN_EXCESS_CALL_COUNT = 32;

  private final OfferedCalls offers = new OfferedCalls();
  private double admittedPerMilli;
  private double meanKeyCount = 1;
  private double meanUtilization;
  private double recentUtilization;
  private double capacityPerMilli = MIN_CAPACITY_PER_MILLI;

  /** The keys that calls without a query have had admitted beyond the budget. */
  private double excessKeyCount;

  private double maxExcessKeyCount = MIN_EXCESS_KEY_COUNT;

  /** What {@link #limit} would be if this node limited calls. */
  private AdmissionLimit latestLimit = AdmissionLimit.getDefaultInstance();

  private @Nullable AdmissionLimit limit;
  private long busyMillis;
  private long intervalStartMillis;
  private long lastOpenMillis;
  private long lastIdleMillis;
  private long lastLateMillis;
  private long lastOnTargetMillis;
  private long lastLimitedMillis;

  OfferedCalls getOffers() {
    return offers;
  }

  void addAdmission(int rank, int keyCount) {
    admittedPerMilli += keyCount / AVERAGE_MILLIS;
    meanKeyCount += (keyCount - meanKeyCount) / MIN_EXCESS_CALL_COUNT;
    // A query precedes its first round by a round trip, so this feedback would oscillate with it.
    excessKeyCount += rank == SheddingRanks.ADMITTED ? 0 : keyCount;
    // One interval of a surge can hold seconds of work.
    if (excessKeyCount >= maxExcessKeyCount
        && (limit != null || meanUtilization >= MIN_ESTIMATING_UTILIZATION)) {
      limit = latestLimit.toBuilder().setMaxRank(SheddingRanks.ADMITTED).build();
    }
  }

  /** Returns the current limit, or null if everything is admitted and recently has been. */
  @Nullable AdmissionLimit findLimit() {
    return limit;
  }

  double getCapacityPerMilli() {
    return capacityPerMilli;
  }

  /**
   * Recomputes the limit, if its interval has ended.
   *
   * @param queueDelayMillis {@code delayMillis} without the wait of recoveries and aborts
   */
  void updateLimit(long nowMillis, long delayMillis, long queueDelayMillis, long totalBusyMillis) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    intervalStartMillis = nowMillis;
    boolean isLate = delayMillis > LoadMonitor.TARGET_DELAY_MILLIS;
    boolean wasLimiting = limit != null && nowMillis - lastLimitedMillis < RELEASE_MILLIS;
    int maxRank = wasLimiting ? requireNonNull(limit).getMaxRank() : SheddingRanks.MAX_RANK;
    if (maxRank > 0) {
      lastOpenMillis = nowMillis;
    }
    measureUtilization(nowMillis, elapsedMillis, totalBusyMillis, isLate);
    double estimatePerMilli = admittedPerMilli / Math.max(meanUtilization, MIN_UTILIZATION);
    if (!wasLimiting
        || (isLate && maxRank == SheddingRanks.MAX_RANK && estimatePerMilli < capacityPerMilli)) {
      capacityPerMilli = estimatePerMilli;
    } else if (maxRank < SheddingRanks.MAX_RANK
        && nowMillis - lastOpenMillis <= MAX_COUNTED_CLOSURE_MILLIS) {
      correctCapacity(elapsedMillis, nowMillis - lastLateMillis, delayMillis, queueDelayMillis);
    }
    // The busiest owners of a shard serve what its quorum admits, however low their own limits are.
    capacityPerMilli = Doubles.max(capacityPerMilli, estimatePerMilli / 2, MIN_CAPACITY_PER_MILLI);

    // Work follows its admission by a round trip, so a steeper slope near the target oscillates.
    double delayRatio = (double) delayMillis / LoadMonitor.MAX_DELAY_MILLIS;
    double budgetPerMilli = capacityPerMilli * Math.max(1 - delayRatio * delayRatio, 0);
    maxExcessKeyCount =
        Math.max(
            budgetPerMilli * MAX_EXCESS_MILLIS,
            Math.min(MIN_EXCESS_KEY_COUNT, MIN_EXCESS_CALL_COUNT * meanKeyCount));
    excessKeyCount =
        Doubles.constrainToRange(
            excessKeyCount - budgetPerMilli * elapsedMillis, 0, maxExcessKeyCount);
    double excessFraction = excessKeyCount / maxExcessKeyCount;
    // The corrected capacity is too low for some seconds after a queue, which justifies no refusal.
    offers.endInterval(
        elapsedMillis,
        Math.max(capacityPerMilli, estimatePerMilli),
        /* isClosed= */ budgetPerMilli < CLOSED_FRACTION * capacityPerMilli);
    latestLimit =
        offers.computeLimit(
            budgetPerMilli
                * (1 - excessFraction)
                * (1 - offers.computeRejectionFraction(capacityPerMilli)),
            /* admitsAny= */ budgetPerMilli > 0);

    if (isLate) {
      lastLateMillis = nowMillis;
    } else {
      lastOnTargetMillis = nowMillis;
    }
    // The delay of a surge shows only a round trip later, when seconds of work have been admitted.
    boolean isSurge = nowMillis - lastIdleMillis >= 2 * INTERVAL_MILLIS && excessFraction > 0.5;
    // The backlog of a short pause is gone before limiting starts.
    boolean isBehind = nowMillis - lastOnTargetMillis + delayMillis >= LoadMonitor.MAX_DELAY_MILLIS;
    limit = wasLimiting || isSurge || isBehind ? latestLimit : null;
    if (isLate || !wasLimiting || latestLimit.getMaxRank() < SheddingRanks.MAX_RANK) {
      lastLimitedMillis = nowMillis;
    }
  }

  private void measureUtilization(
      long nowMillis, long elapsedMillis, long totalBusyMillis, boolean isLate) {
    double utilization = (double) (totalBusyMillis - busyMillis) / elapsedMillis;
    busyMillis = totalBusyMillis;
    recentUtilization +=
        (utilization - recentUtilization)
            * -StrictMath.expm1(-elapsedMillis / RECENT_AVERAGE_MILLIS);
    // A node that waits for a core or its disk is saturated while its loop is not busy.
    utilization = isLate ? 1 : Math.min(utilization, 1);
    if (utilization < SURGE_UTILIZATION) {
      lastIdleMillis = nowMillis;
    }
    if (nowMillis - lastOpenMillis <= MAX_COUNTED_CLOSURE_MILLIS) {
      double decay = StrictMath.exp(-elapsedMillis / AVERAGE_MILLIS);
      admittedPerMilli *= decay;
      meanUtilization = utilization + (meanUtilization - utilization) * decay;
    }
  }

  private void correctCapacity(
      long elapsedMillis, long onTargetMillis, long delayMillis, long queueDelayMillis) {
    double correction = UTILIZATION_GAIN * (TARGET_UTILIZATION - recentUtilization);
    if (correction > 0) {
      // A loop that shares its core is idle at saturation, so a recent queue slows the growth.
      correction *=
          Math.max(1 - (double) delayMillis / LoadMonitor.TARGET_DELAY_MILLIS, 0)
              * Doubles.constrainToRange(
                  onTargetMillis / FULL_GROWTH_MILLIS, MIN_GROWTH_FRACTION, 1);
    }
    // Waiting recoveries and aborts need the time of new calls only if the loop has no other.
    long countedMillis = recentUtilization >= BUSY_UTILIZATION ? delayMillis : queueDelayMillis;
    double excessDelayMillis = Math.max(countedMillis - LoadMonitor.TARGET_DELAY_MILLIS, 0);
    correction =
        Math.max(correction - excessDelayMillis / LoadMonitor.MAX_DELAY_MILLIS, -MAX_DECREASE);
    capacityPerMilli *=
        StrictMath.exp(
            correction * Math.min(elapsedMillis, RECENT_AVERAGE_MILLIS) / CORRECTION_MILLIS);
  }
}
