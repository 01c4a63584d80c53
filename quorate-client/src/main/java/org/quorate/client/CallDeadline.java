package org.quorate.client;

import java.util.concurrent.TimeUnit;

/** The end of one call's timeout, on the monotonic clock. It is no part of the supported API. */
public final class CallDeadline {
  private final long startNanos = System.nanoTime();
  private final long timeoutMillis;

  /** Starts the timeout. */
  public CallDeadline(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns the rest of the timeout, which is 0 once it has expired. */
  public long getRemainingMillis() {
    return Math.max(
        timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), 0);
  }

  /** Returns whether no time remains. */
  public boolean isExpired() {
    return getRemainingMillis() == 0;
  }
}
