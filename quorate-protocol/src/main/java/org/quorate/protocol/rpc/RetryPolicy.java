package org.quorate.protocol.rpc;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.AdmissionLimit;

/** When one peer sends a request again. Its delays grow when either end falls behind (R11). */
public final class RetryPolicy {
  /** Exceeds the longest wait in an inbound queue. */
  static final long BACKOFF_MILLIS = 1_200;

  private static final long MAX_DELAY_MILLIS = 1_500;

  /** How long the limit of a sustained overload holds, unless the owners withdraw it. */
  private static final long SUSTAINED_MEMORY_MILLIS = 30_000;

  /** Any other limit is probably that of a stall, and a query costs a call a round trip. */
  private static final long TRANSIENT_MEMORY_MILLIS = 3_000;

  private final Environment environment;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private boolean limitsOnlyReads;
  private long limitExpiryMillis = Long.MIN_VALUE;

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

  /** Records the limit of the owners that have just answered, or that they have none. */
  public void recordLimit(@Nullable AdmissionLimit limit) {
    if (limit == null) {
      limitExpiryMillis = Long.MIN_VALUE;
      return;
    }
    limitsOnlyReads =
        Math.min(limit.getMaxRank(), limit.getMaxDeferredRank())
            == RankClass.TRANSACTION.getMaxRank();
    limitExpiryMillis =
        environment.getMonotonicMillis()
            + (limit.getMaxDeferredRank() < SheddingRanks.MAX_RANK
                ? SUSTAINED_MEMORY_MILLIS
                : TRANSIENT_MEMORY_MILLIS);
  }

  /** Returns whether the owners have recently limited calls of {@code rankClass}. */
  boolean hasRecentLimit(RankClass rankClass) {
    return environment.getMonotonicMillis() < limitExpiryMillis
        && (rankClass == RankClass.READ || !limitsOnlyReads);
  }

  boolean hasRecentOverload() {
    return hasRecentLimit(RankClass.TRANSACTION);
  }
}
