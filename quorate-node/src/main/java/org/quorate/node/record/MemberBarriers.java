package org.quorate.node.record;

import static org.quorate.protocol.transaction.read.ReadBarrier.MAX_PERIOD_MILLIS;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.BarrierRequest;

/**
 * Limits for how long each member's barriers defer writers: to a tenth of the time, after a burst
 * of 5 s. A member needs only the right to read for a barrier, so it must not block a key with one.
 *
 * <p>A key that is never quiet needs a barrier for every read. Beyond the quota, <em>busy</em> keys
 * therefore get one in the <em>shared intervals</em>, which start twice in each longest barrier
 * period and cover half of it. They are the same for all subjects, so writers keep the other half.
 */
final class MemberBarriers {
  private static final long BURST_MILLIS = 5_000;
  private static final int REFILL_DIVISOR = 10;

  /** A barrier needs a quorum, so all owners refill at the same instants of the network time. */
  private static final long REFILL_PERIOD_MILLIS = 10_000;

  private static final int MAX_BARRIER_COUNT = 16;
  private static final int MAX_SUBJECT_COUNT = 4_096;

  private static final long HALF_PERIOD_MILLIS = MAX_PERIOD_MILLIS / 2;

  /** The first interval of a period is the longer one, and serves the readers with slow links. */
  private static final long SECOND_INTERVAL_MILLIS = 1_280;

  /**
   * A barrier that the quota does not cover.
   *
   * @param endMillis the network time at which its shared interval ends
   * @param expiryMillis the monotonic time at which its lease ends
   */
  private record SharedBarrier(Set<ByteString> keys, long endMillis, long expiryMillis) {}

  private static final class Usage {
    final Map<Long, SharedBarrier> sharedBarriers = new HashMap<>();
    final Map<Long, Long> expiryMillisByBarrier = new HashMap<>();
    long remainingMillis = BURST_MILLIS;
    long updateMillis;
    long periodIndex;

    Usage(long nowMillis) {
      updateMillis = nowMillis;
    }

    /** Charges the time since the last update, adds the refills, and removes expired barriers. */
    void updateQuota(long nowMillis, long networkMillis) {
      long usedMillis =
          expiryMillisByBarrier.isEmpty()
              ? 0
              : Math.min(Collections.max(expiryMillisByBarrier.values()), nowMillis) - updateMillis;
      long currentIndex = networkMillis / REFILL_PERIOD_MILLIS;
      long refillMillis =
          Math.max(currentIndex - periodIndex, 0) * (REFILL_PERIOD_MILLIS / REFILL_DIVISOR);
      periodIndex = currentIndex;
      remainingMillis = Math.min(remainingMillis - usedMillis + refillMillis, BURST_MILLIS);
      updateMillis = nowMillis;
      expiryMillisByBarrier.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
      sharedBarriers.values().removeIf(barrier -> barrier.expiryMillis() <= nowMillis);
    }
  }

  private final PeerContext context;
  private final RowStore rows;
  private final Map<String, Usage> usageBySubject = new BoundedMap<>(MAX_SUBJECT_COUNT);

  MemberBarriers(PeerContext context, RowStore rows) {
    this.context = context;
    this.rows = rows;
  }

  /** Returns the part of {@code request} that {@code sender} may have, with lease 0 for none. */
  BarrierRequest limitBarrier(Principal sender, BarrierRequest request) {
    if (!sender.isMember()) {
      return request;
    }
    long nowMillis = context.getMonotonicMillis();
    Usage usage = usageBySubject.computeIfAbsent(sender.subject(), subject -> new Usage(nowMillis));
    usage.updateQuota(nowMillis, context.clock().getMillis());
    boolean isRenewal = usage.expiryMillisByBarrier.remove(request.getBarrierId()) != null;
    SharedBarrier previous = usage.sharedBarriers.remove(request.getBarrierId());
    long leaseMillis = request.getLeaseMillis();
    if (leaseMillis <= 0
        || usage.expiryMillisByBarrier.size() + usage.sharedBarriers.size() >= MAX_BARRIER_COUNT) {
      return request.toBuilder().clearLeaseMillis().build();
    }
    long neededMillis = Math.min(leaseMillis, BURST_MILLIS);
    if (usage.remainingMillis < neededMillis) {
      BarrierRequest shared = limitToSharedInterval(usage, request, previous);
      if (shared != null) {
        return shared;
      }
    }
    // A barrier that ends early helps no read, and would only use up the refill.
    if (!isRenewal && usage.remainingMillis < neededMillis / 2) {
      return request.toBuilder().clearLeaseMillis().build();
    }
    long grantedMillis = Math.min(leaseMillis, usage.remainingMillis);
    usage.expiryMillisByBarrier.put(request.getBarrierId(), nowMillis + grantedMillis);
    return request.toBuilder().setLeaseMillis((int) grantedMillis).build();
  }

  /**
   * Limits {@code request} to the shared interval of its timestamp or to the next one, and to the
   * keys that are busy or that {@code previous} covered in that interval. Returns null if no key is
   * left.
   */
  private @Nullable BarrierRequest limitToSharedInterval(
      Usage usage, BarrierRequest request, @Nullable SharedBarrier previous) {
    long networkMillis = context.clock().getMillis();
    long requestedMillis =
        Longs.constrainToRange(
            request.getTimestamp() / 1_000, networkMillis, networkMillis + HALF_PERIOD_MILLIS);
    long startMillis = requestedMillis - LongMath.mod(requestedMillis, HALF_PERIOD_MILLIS);
    if (computeIntervalEnd(startMillis) <= requestedMillis) {
      startMillis += HALF_PERIOD_MILLIS;
    }
    long endMillis = computeIntervalEnd(startMillis);
    Set<ByteString> coveredKeys =
        previous != null && previous.endMillis() == endMillis ? previous.keys() : ImmutableSet.of();
    Set<ByteString> keys =
        FluentIterable.from(request.getKeysList())
            .filter(key -> coveredKeys.contains(key) || isBusy(key))
            .toSet();
    if (keys.isEmpty()) {
      return null;
    }
    long leaseMillis = Math.min(request.getLeaseMillis(), endMillis - networkMillis);
    usage.sharedBarriers.put(
        request.getBarrierId(),
        new SharedBarrier(keys, endMillis, context.getMonotonicMillis() + leaseMillis));
    return request.toBuilder()
        .clearKeys()
        .addAllKeys(keys)
        .setTimestamp(Math.max(request.getTimestamp(), startMillis * 1_000))
        .setLeaseMillis((int) leaseMillis)
        .build();
  }

  private static long computeIntervalEnd(long startMillis) {
    return startMillis
        + (startMillis % MAX_PERIOD_MILLIS == 0
            ? HALF_PERIOD_MILLIS - SECOND_INTERVAL_MILLIS
            : SECOND_INTERVAL_MILLIS);
  }

  /** Returns whether {@code key} has a pending lock, or a commit within half of a period. */
  private boolean isBusy(ByteString key) {
    LiveRow row = rows.getRow(key);
    long ageMillis = context.clock().getMillis() - row.getRecord().getTimestamp() / 1_000;
    return Math.abs(ageMillis) < HALF_PERIOD_MILLIS
        || Iterables.any(row.getLocks(), lock -> !lock.isCommitted());
  }
}
