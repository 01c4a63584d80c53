package org.quorate.node.dht;

import com.google.common.math.LongMath;
import org.quorate.protocol.runtime.Scheduler;

/**
 * Measures how long this node has been of use without a break, which predicts how long it stays.
 */
final class Uptime {
  /** After a longer gap between two ticks, on either clock, the co-owners have given up. */
  private static final long SLEEP_MILLIS = 10_000;

  /** A node that hears from no peer for this long, which is several exchanges, is offline. */
  private static final long OFFLINE_MILLIS = 55_000;

  private static final int MAX_DELAY_FACTOR = 16;

  /**
   * From the second loss of contact, at least this delay is multiplied: an eviction takes as long.
   */
  private static final long MIN_BACKOFF_MILLIS = 15_000;

  private final Scheduler scheduler;
  private final long eligibilityMillis;
  private long startMillis;
  private long tickMillis;
  private long tickWallMillis;
  private long messageMillis = Long.MAX_VALUE;
  private int delayFactor = 1;
  private boolean isBackoffSkipped;

  Uptime(Scheduler scheduler, long eligibilityMillis) {
    this.scheduler = scheduler;
    this.eligibilityMillis = eligibilityMillis;
    startMillis = scheduler.getMonotonicMillis();
    tickMillis = startMillis;
    tickWallMillis = scheduler.getWallClockMillis();
  }

  /** Restarts the count if the device has slept since the last call. */
  void handleTick() {
    long nowMillis = scheduler.getMonotonicMillis();
    if (hasSleptSinceTick()) {
      startMillis = nowMillis;
    }
    tickMillis = nowMillis;
    tickWallMillis = scheduler.getWallClockMillis();
    if (getMillis() / (2 * MAX_DELAY_FACTOR) > getBackoffMillis()) {
      delayFactor = 1;
    }
  }

  /** Restarts the count if this message from a peer ends a time offline. */
  void recordMessage() {
    long nowMillis = scheduler.getMonotonicMillis();
    if (nowMillis - OFFLINE_MILLIS > messageMillis) {
      startMillis = nowMillis;
    }
    messageMillis = nowMillis;
  }

  /** Restarts the count, and doubles the eligibility delay of a node that keeps losing contact. */
  void recordLostContact() {
    if (isSufficient()) {
      delayFactor = Math.min(2 * delayFactor, MAX_DELAY_FACTOR);
    }
    startMillis = scheduler.getMonotonicMillis();
    isBackoffSkipped = false;
  }

  /** Returns whether the eligibility delay has passed, and only its backoff remains. */
  boolean isInBackoff() {
    return getMillis() >= eligibilityMillis && !isSufficient();
  }

  /** Requires only the plain eligibility delay, until the next loss of contact. */
  void skipBackoff() {
    isBackoffSkipped = true;
  }

  long getMillis() {
    // Timers stop during a sleep, so peers may ask before the next tick.
    return hasSleptSinceTick() ? 0 : scheduler.getMonotonicMillis() - startMillis;
  }

  private boolean hasSleptSinceTick() {
    long wallGapMillis = scheduler.getWallClockMillis() - tickWallMillis;
    return Math.max(scheduler.getMonotonicMillis() - tickMillis, wallGapMillis) > SLEEP_MILLIS;
  }

  /** Returns whether the eligibility delay has passed. */
  boolean isSufficient() {
    return getRemainingDelayMillis() == 0;
  }

  long getRemainingDelayMillis() {
    int factor = isBackoffSkipped ? 1 : delayFactor;
    long delayMillis = factor > 2 ? getBackoffMillis() : eligibilityMillis;
    return Math.max(0, LongMath.saturatedMultiply(delayMillis, factor) - getMillis());
  }

  private long getBackoffMillis() {
    return Math.max(eligibilityMillis, MIN_BACKOFF_MILLIS);
  }
}
