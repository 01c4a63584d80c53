package org.quorate.node.dispatch;

import com.google.common.primitives.Doubles;

/**
 * Tells a sustained overload, whose excess is refused, from a stall or a closed loop, whose calls
 * wait. It integrates by how much the first offers of calls exceed the capacity.
 */
final class DemandBacklog {
  /** A closed loop offers what is admitted, so only a higher load counts as an excess. */
  private static final double TOLERATED_LOAD_RATIO = 1.2;

  /** With this backlog, a call that waits would only delay the next one. */
  private static final double SUSTAINED_BACKLOG_MILLIS = 2_400;

  private static final double MAX_BACKLOG_MILLIS = 3_000;

  /** A batch of calls from one client is no sustained overload, which takes at least 300 ms. */
  private static final double MAX_EXCESS_RATIO = 8;

  /** A closure or a standing queue is sustained after 3 s, whatever the load. */
  private static final double CLOSED_EXCESS_RATIO = 0.8;

  /** A longer interval was a pause of this node. */
  private static final long MAX_COUNTED_INTERVAL_MILLIS = 250;

  /** For this long after a pause, the offers are those that it has left behind. */
  private static final long PAUSE_RECOVERY_MILLIS = 1_000;

  /**
   * Below this load, a call still waits for {@link #MAX_WAIT_MILLIS}. Immediate refusals would make
   * a closed loop offer more, and so sustain themselves.
   */
  private static final double MAX_WAITING_LOAD_RATIO = 2.5;

  private static final int MAX_WAIT_MILLIS = 1_200;

  private double backlogMillis;
  private long millisSincePause;
  private int maxWaitMillis;

  /**
   * Adds {@code elapsedMillis} to the backlog.
   *
   * @param loadRatio the rate of first offers, divided by the capacity
   * @param isClosed whether the queueing delay leaves almost no budget
   * @param hasStandingQueue whether many calls have waited for long
   */
  void addInterval(
      long elapsedMillis, double loadRatio, boolean isClosed, boolean hasStandingQueue) {
    millisSincePause =
        elapsedMillis > MAX_COUNTED_INTERVAL_MILLIS ? 0 : millisSincePause + elapsedMillis;
    double excessRatio =
        Math.min(
            loadRatio - TOLERATED_LOAD_RATIO,
            millisSincePause < PAUSE_RECOVERY_MILLIS ? CLOSED_EXCESS_RATIO : MAX_EXCESS_RATIO);
    if (isClosed || hasStandingQueue) {
      excessRatio = Math.max(excessRatio, CLOSED_EXCESS_RATIO);
    }
    long countedMillis =
        excessRatio > 0 ? Math.min(elapsedMillis, MAX_COUNTED_INTERVAL_MILLIS) : elapsedMillis;
    backlogMillis =
        Doubles.constrainToRange(
            backlogMillis + excessRatio * countedMillis, 0, MAX_BACKLOG_MILLIS);
    maxWaitMillis = isClosed || loadRatio >= MAX_WAITING_LOAD_RATIO ? 0 : MAX_WAIT_MILLIS;
  }

  boolean isSustained() {
    return backlogMillis >= SUSTAINED_BACKLOG_MILLIS;
  }

  /** Returns {@code AdmissionLimit.max_wait_millis}. */
  int getMaxWaitMillis() {
    return maxWaitMillis;
  }
}
