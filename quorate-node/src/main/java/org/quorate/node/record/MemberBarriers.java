package org.quorate.node.record;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.quorate.api.Principal;
import org.quorate.protocol.BoundedMap;

/**
 * Limits for how long each member's barriers defer writers: to a tenth of the time, after a burst
 * of 5 s. A member needs only the right to read for a barrier, so it must not block a key with one.
 */
final class MemberBarriers {
  private static final long BURST_MILLIS = 5_000;
  private static final int REFILL_DIVISOR = 10;

  /** A barrier needs a quorum, so all owners refill at the same instants of the network time. */
  private static final long REFILL_PERIOD_MILLIS = 10_000;

  private static final int MAX_BARRIER_COUNT = 16;
  private static final int MAX_SUBJECT_COUNT = 4_096;

  private static final class Usage {
    final Map<Long, Long> expiryMillisByBarrier = new HashMap<>();
    long remainingMillis = BURST_MILLIS;
    long updateMillis;
    long periodIndex;

    Usage(long nowMillis) {
      updateMillis = nowMillis;
    }
  }

  private final Map<String, Usage> usageBySubject = new BoundedMap<>(MAX_SUBJECT_COUNT);

  /** Returns the part of {@code leaseMillis} that {@code sender} may have for its barrier. */
  long limitLease(
      Principal sender, long barrierId, long leaseMillis, long nowMillis, long networkMillis) {
    if (!sender.isMember()) {
      return leaseMillis;
    }
    Usage usage = usageBySubject.computeIfAbsent(sender.subject(), subject -> new Usage(nowMillis));
    Map<Long, Long> expiries = usage.expiryMillisByBarrier;
    long usedMillis =
        expiries.isEmpty()
            ? 0
            : Math.min(Collections.max(expiries.values()), nowMillis) - usage.updateMillis;
    long periodIndex = networkMillis / REFILL_PERIOD_MILLIS;
    long refillMillis =
        Math.max(periodIndex - usage.periodIndex, 0) * (REFILL_PERIOD_MILLIS / REFILL_DIVISOR);
    usage.periodIndex = periodIndex;
    usage.remainingMillis =
        Math.min(usage.remainingMillis - usedMillis + refillMillis, BURST_MILLIS);
    usage.updateMillis = nowMillis;
    expiries.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    boolean isRenewal = expiries.remove(barrierId) != null;
    // A barrier that ends early helps no read, and would only use up the refill.
    if (leaseMillis <= 0
        || expiries.size() >= MAX_BARRIER_COUNT
        || (!isRenewal && usage.remainingMillis < Math.min(leaseMillis, BURST_MILLIS) / 2)) {
      return 0;
    }
    long grantedMillis = Math.min(leaseMillis, usage.remainingMillis);
    expiries.put(barrierId, nowMillis + grantedMillis);
    return grantedMillis;
  }
}
