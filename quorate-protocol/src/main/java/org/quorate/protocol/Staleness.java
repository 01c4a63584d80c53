package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * What a stale read may miss.
 *
 * @param maxMillis the result has every commit that was acknowledged this long before the read
 * @param observed the result has every commit up to this timestamp, and then raises it to its own
 */
public record Staleness(long maxMillis, ObservedTimestamp observed) {
  /** Owners treat any longer staleness alike. */
  private static final Duration MAX_EFFECTIVE_STALENESS = Duration.ofHours(1);

  /** Most orphans have ended at this age, and owners keep their history for twice as long. */
  private static final long MAX_AGE_MILLIS = 4_000;

  /** A commit's timestamp is seldom further ahead of the arrival of its write. */
  private static final int WRITE_LEAD_ROUND_TRIP_COUNT = 4;

  /**
   * Returns the staleness {@code maxStaleness} for the client of {@code observed}.
   *
   * @throws IllegalArgumentException if {@code maxStaleness} is negative
   */
  public static Staleness create(Duration maxStaleness, ObservedTimestamp observed) {
    checkArgument(!maxStaleness.isNegative(), "maxStaleness is negative: %s", maxStaleness);
    return new Staleness(
        Comparators.min(maxStaleness, MAX_EFFECTIVE_STALENESS).toMillis(), observed);
  }

  /**
   * Returns the oldest timestamp that owners are likely to accept. They check the staleness
   * themselves, so a wrong clock costs one round.
   */
  public long chooseTimestamp(long nowTimestamp, long roundTripMillis) {
    long leadMillis = Math.max(WRITE_LEAD_ROUND_TRIP_COUNT * roundTripMillis, maxMillis / 4);
    long ageMillis = Longs.constrainToRange(maxMillis - leadMillis, 0, MAX_AGE_MILLIS);

    return Math.max(
        nowTimestamp - ageMillis * 1_000,
        Math.min(observed.getTimestamp(), nowTimestamp + roundTripMillis * 1_000));
  }
}
