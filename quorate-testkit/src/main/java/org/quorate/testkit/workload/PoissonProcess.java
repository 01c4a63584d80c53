package org.quorate.testkit.workload;

import java.util.Random;
import org.quorate.testkit.profile.Profile;

/** Arrival times at {@code ratePerSecond}, or a multiple of it during {@code burst}. */
record PoissonProcess(double ratePerSecond, Profile.Burst burst, Interval interval, Random random) {
  /**
   * Returns the arrival after {@code previousMicros}, by thinning a process at the highest rate.
   */
  long drawNextMicros(long previousMicros) {
    long micros = previousMicros;
    double maxFactor = burst.computeMaxRateFactor();
    double factor;
    do {
      micros += drawGapMicros(ratePerSecond * maxFactor, random);
      factor = burst.getRateFactorAt(interval.getSecondsAt(micros));
    } while ((factor == 1 || factor < maxFactor) && random.nextDouble() * maxFactor >= factor);
    return micros;
  }

  /** Draws an exponential gap between two events. */
  static long drawGapMicros(double ratePerSecond, Random random) {
    double seconds = -StrictMath.log(1 - random.nextDouble()) / ratePerSecond;
    return Math.round(Math.min(seconds, 1e9) * 1e6);
  }
}
