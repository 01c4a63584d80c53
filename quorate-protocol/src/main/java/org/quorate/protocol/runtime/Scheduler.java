package org.quorate.protocol.runtime;

/** Time and timers of one event loop. Every method is called on that loop. */
public interface Scheduler {
  /** Returns milliseconds since an arbitrary origin; never decreases. */
  long getMonotonicMillis();

  /** Returns this device's clock, which may be wrong and may jump. */
  long getWallClockMillis();

  /** Returns how long the loop has run tasks so far, or 0 if it does not measure that. */
  default long getBusyMillis() {
    return 0;
  }

  /**
   * Returns how long the processor takes for a task that is equal on all nodes, or 0 if the loop
   * does not measure that. It may block the loop for tens of milliseconds.
   */
  default long measureReferenceTaskNanos() {
    return 0;
  }

  /** Runs {@code task} on the loop after {@code delayMillis}; never before this call returns. */
  Timer schedule(long delayMillis, Runnable task);
}
