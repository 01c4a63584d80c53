package org.quorate.node.replica.health;

import org.quorate.protocol.runtime.Scheduler;

/** How busy this node's event loop has been over the last minutes. */
final class Utilization {
  private static final long SAMPLE_INTERVAL_MILLIS = 10_000;

  /** A node above this takes no shard from a saturated one. */
  private static final double BUSY_UTILIZATION = 0.5;

  private static final double SATURATED_UTILIZATION = 0.8;

  /** A move adds load at first, so it is not worth it for a burst. */
  private static final int SATURATED_SAMPLE_COUNT = 12;

  /** No shard moves during an overload, so the observations have to outlast it. */
  private static final long MEMORY_MILLIS = 600_000;

  private final Scheduler scheduler;
  private long sampleMillis;
  private long sampledBusyMillis;
  private int saturatedSampleCount;
  private long busyUntilMillis = Long.MIN_VALUE;
  private long saturatedUntilMillis = Long.MIN_VALUE;
  private long fullUntilMillis = Long.MIN_VALUE;

  Utilization(Scheduler scheduler) {
    this.scheduler = scheduler;
    sampleMillis = scheduler.getMonotonicMillis();
    sampledBusyMillis = scheduler.getBusyMillis();
  }

  /** Takes a sample if one is due, and returns whether it shows a lasting saturation. */
  boolean pollSaturation() {
    long nowMillis = scheduler.getMonotonicMillis();
    if (nowMillis - sampleMillis < SAMPLE_INTERVAL_MILLIS) {
      return false;
    }
    double utilization =
        (double) (scheduler.getBusyMillis() - sampledBusyMillis) / (nowMillis - sampleMillis);
    sampleMillis = nowMillis;
    sampledBusyMillis = scheduler.getBusyMillis();
    if (utilization > BUSY_UTILIZATION) {
      busyUntilMillis = nowMillis + MEMORY_MILLIS;
    }
    saturatedSampleCount = utilization > SATURATED_UTILIZATION ? saturatedSampleCount + 1 : 0;
    if (saturatedSampleCount < SATURATED_SAMPLE_COUNT) {
      return false;
    }
    saturatedUntilMillis = nowMillis + MEMORY_MILLIS;
    fullUntilMillis = saturatedUntilMillis;
    return true;
  }

  /** Starts the measurement of a saturation anew, because this node's shards have changed. */
  void resetSaturation() {
    saturatedSampleCount = 0;
    saturatedUntilMillis = Long.MIN_VALUE;
  }

  boolean isBusy() {
    return scheduler.getMonotonicMillis() < busyUntilMillis;
  }

  /** Returns whether the current shards have recently saturated this node. */
  boolean isSaturated() {
    return scheduler.getMonotonicMillis() < saturatedUntilMillis;
  }

  /** Returns whether any shards have recently saturated this node. */
  boolean wasSaturated() {
    return scheduler.getMonotonicMillis() < fullUntilMillis;
  }
}
