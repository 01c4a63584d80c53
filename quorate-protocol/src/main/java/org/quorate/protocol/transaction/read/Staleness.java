package org.quorate.protocol.transaction.read;

import com.google.common.primitives.Longs;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.rpc.PeerContext;

/**
 * What a stale read may miss.
 *
 * @param maxMillis the result has every commit that was acknowledged this long before the read
 * @param observed the result has every commit up to this timestamp, and then raises it to its own
 */
public record Staleness(long maxMillis, ObservedTimestamp observed) {
  /** Most orphans have ended at this age, and owners keep their history for twice as long. */
  private static final long MAX_AGE_MILLIS = 4_000;

  /** A commit's timestamp is seldom further ahead of the arrival of its write. */
  private static final int WRITE_LEAD_ROUND_TRIP_COUNT = 4;

  /**
   * Returns the oldest timestamp that owners are likely to accept. They check the staleness
   * themselves, so a wrong clock costs one round.
   */
  long chooseTimestamp(PeerContext context) {
    long roundTripMillis = context.requester().getRoundTrip().getMeanMillis();
    long leadMillis = Math.max(WRITE_LEAD_ROUND_TRIP_COUNT * roundTripMillis, maxMillis / 4);
    long ageMillis = Longs.constrainToRange(maxMillis - leadMillis, 0, MAX_AGE_MILLIS);
    long nowTimestamp = context.clock().getTimestamp();
    return Math.max(
        nowTimestamp - ageMillis * 1_000,
        Math.min(observed.getTimestamp(), nowTimestamp + roundTripMillis * 1_000));
  }
}
