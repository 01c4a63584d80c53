package org.quorate.protocol.rpc;

import org.quorate.protocol.runtime.Environment;

/** When one peer sends a request again. Its delays grow when either end falls behind (R11). */
public final class RetryPolicy {
  /** Exceeds the longest wait in an inbound queue. */
  static final long BACKOFF_MILLIS = 1_200;

  private static final long MAX_DELAY_MILLIS = 1_500;

  /** How long a report of an overload holds, unless the owners withdraw it. */
  private static final long OVERLOAD_MEMORY_MILLIS = 30_000;

  private final Environment environment;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private long overloadExpiryMillis = Long.MIN_VALUE;

  /** Creates a policy with no round-trip sample. */
  public RetryPolicy(Environment environment) {
    this.environment = environment;
  }

  /** Returns the delay after {@code sendCount} transmissions, from the first delay to the limit. */
  public static long computeBackoffMillis(int sendCount, long firstMillis, long maxMillis) {
    // Two losses in a row are common. After more, a queue is likelier, so the delay doubles.
    long delayMillis =
        sendCount <= 3
            ? firstMillis * (sendCount + 1) / 2
            : firstMillis << Math.min(sendCount - 2, Short.SIZE);
    return Math.min(delayMillis, Math.max(firstMillis, maxMillis));
  }

  public RoundTripEstimator getRoundTrip() {
    return roundTrip;
  }

  /**
   * Returns the delay after {@code sendCount} transmissions. A reply may be queued at this peer.
   */
  public long computeDelayMillis(int sendCount) {
    long delayMillis = computeBackoffMillis(sendCount, roundTrip.getSlowMillis(), MAX_DELAY_MILLIS);
    return Math.max(delayMillis, hasRecentOverload() ? BACKOFF_MILLIS : 0)
        + 2 * environment.load().getDelayMillis();
  }

  /**
   * Returns the delay after {@code sendCount} transmissions that none of several peers has
   * answered. After three, loss is unlikely, and further copies would only fill the peers' queues.
   */
  long computeUnansweredDelayMillis(int sendCount) {
    return Math.max(computeDelayMillis(sendCount), sendCount >= 3 ? BACKOFF_MILLIS : 0);
  }

  /** Records whether the owners that have just answered limit new calls. */
  public void setOverloaded(boolean isOverloaded) {
    overloadExpiryMillis =
        isOverloaded ? environment.getMonotonicMillis() + OVERLOAD_MEMORY_MILLIS : Long.MIN_VALUE;
  }

  boolean hasRecentOverload() {
    return environment.getMonotonicMillis() < overloadExpiryMillis;
  }
}
