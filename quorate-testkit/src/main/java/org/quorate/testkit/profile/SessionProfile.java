package org.quorate.testkit.profile;

import static org.quorate.testkit.profile.Ranges.checkFraction;
import static org.quorate.testkit.profile.Ranges.checkRange;

import java.util.Random;

/**
 * When the nodes are online, if not all of them are.
 *
 * @param onlineFraction the mean fraction of the nodes that is online
 * @param peakRatio how many times as many are online in the evening as at night
 * @param medianSeconds the median length of a session
 * @param shortFraction the fraction of sessions that last under a minute
 * @param sleepFraction the fraction of sessions that end in sleep
 * @param quitFraction the fraction that end in a graceful quit; the rest end in a crash
 */
public record SessionProfile(
    double onlineFraction,
    double peakRatio,
    double medianSeconds,
    double shortFraction,
    double sleepFraction,
    double quitFraction) {
  private static final double DAY_MILLIS = 86_400_000;
  private static final long SHORT_SESSION_MILLIS = 60_000;

  /** Of a log-logistic distribution whose 90th percentile is 2.4 times its median. */
  private static final double LENGTH_SHAPE = 2.5;

  /** Validates the fields. */
  public SessionProfile {
    checkRange("churn.sessions.online_fraction", onlineFraction, 0.001, 1);
    checkRange("churn.sessions.peak_ratio", peakRatio, 1, 100);
    checkRange("churn.sessions.median_seconds", medianSeconds, 60, 1e7);
    checkRange("churn.sessions.short_fraction", shortFraction, 0, 0.45);
    checkFraction("churn.sessions.sleep_fraction", sleepFraction);
    checkRange("churn.sessions.quit_fraction", quitFraction, 0, 1 - sleepFraction);
  }

  /** Returns whether nodes go offline between sessions. */
  public boolean hasOfflineNodes() {
    return onlineFraction < 1;
  }

  /**
   * Returns the fraction that is online {@code elapsedMillis} after noon, when it is at its mean.
   */
  public double computeOnlineFraction(long elapsedMillis) {
    double amplitude = (peakRatio - 1) / (peakRatio + 1);
    return Math.min(
        1,
        onlineFraction
            * (1 + amplitude * StrictMath.sin(2 * Math.PI * elapsedMillis / DAY_MILLIS)));
  }

  /** Returns the length of one session. */
  public long drawSessionMillis(Random random) {
    if (random.nextDouble() < shortFraction) {
      return random.nextLong(SHORT_SESSION_MILLIS);
    }
    double quantile = random.nextDouble();
    double medianOdds = 1 - 2 * shortFraction;
    return (long)
        (1_000
            * medianSeconds
            * StrictMath.pow(quantile / (1 - quantile) / medianOdds, 1 / LENGTH_SHAPE));
  }
}
