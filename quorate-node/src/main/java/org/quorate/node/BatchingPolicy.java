package org.quorate.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.time.Duration;

/**
 * Chooses the time between the event loop's batches, which is negligible against the network's
 * round trip. It is longer while the machine is out of CPU time, because fewer batches need less of
 * it. journal/adaptive-batches.md has the measurements.
 */
final class BatchingPolicy {
  static final long UPDATE_MILLIS = 1_000;

  private static final int BATCHES_PER_ROUND_TRIP = 16;
  private static final double MAX_BASE_INTERVAL_MILLIS = 16;
  private static final double MAX_FACTOR = 4;
  private static final double STEP_FACTOR = Math.sqrt(2);

  // The interval grows and shrinks beyond these shares of time in which the loop waits for a core.
  private static final double MAX_CORE_WAIT_FRACTION = 0.25;
  private static final double MIN_CORE_WAIT_FRACTION = 0.15;

  private long previousMillis;
  private long previousCoreWaitMillis;
  private double previousFraction;
  private double factor = 1;

  /** Returns how long the calling thread has waited for a core in total; 0 unless Linux tells. */
  static long readCoreWaitMillis() {
    try {
      byte[] content = Files.readAllBytes(Paths.get("/proc/thread-self/schedstat"));
      String nanos = Splitter.on(' ').splitToList(new String(content, US_ASCII)).get(1);
      return Duration.ofNanos(Long.parseLong(nanos)).toMillis();
    } catch (IOException exception) {
      return 0;
    }
  }

  /** Returns the next interval, given the loop's result of {@link #readCoreWaitMillis}. */
  Duration updateInterval(long nowMillis, long coreWaitMillis, long roundTripMillis) {
    double fraction =
        (double) (coreWaitMillis - previousCoreWaitMillis)
            / Math.max(UPDATE_MILLIS, nowMillis - previousMillis);
    // One stall is no standing shortage.
    double standingFraction = Math.min(fraction, previousFraction);
    previousMillis = nowMillis;
    previousCoreWaitMillis = coreWaitMillis;
    previousFraction = fraction;
    if (standingFraction > MAX_CORE_WAIT_FRACTION) {
      factor *= STEP_FACTOR;
    } else if (standingFraction < MIN_CORE_WAIT_FRACTION) {
      factor /= STEP_FACTOR;
    }
    factor = Doubles.constrainToRange(factor, 1, MAX_FACTOR);
    double baseMillis =
        Math.min((double) roundTripMillis / BATCHES_PER_ROUND_TRIP, MAX_BASE_INTERVAL_MILLIS);
    return Duration.ofNanos(Math.round(factor * baseMillis * 1e6));
  }
}
