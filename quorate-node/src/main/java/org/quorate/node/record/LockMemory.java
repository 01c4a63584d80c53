package org.quorate.node.record;

import com.google.common.primitives.Longs;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.quorate.api.Limits;
import org.quorate.protocol.HeapLimits;

/**
 * Limits the bytes of a node's locks. One attempt at a time may exceed the limit on large values,
 * because a valid transaction can do that by itself.
 */
final class LockMemory {
  /** A version-checked append locks both the old and the new value. */
  private static final long MAX_ATTEMPT_BYTES =
      2L * Limits.MAX_RECORD_COUNT * Limits.MAX_VALUE_BYTES;

  private final LongSupplier byteCount;
  private final LongPredicate hasLocks;
  private final long maxLargeBytes;
  private final long maxExemptBytes;
  private long exemptAttemptId;

  /** {@code hasLocks} tells whether an attempt still has a lock on this node. */
  LockMemory(LongSupplier byteCount, LongPredicate hasLocks) {
    this.byteCount = byteCount;
    this.hasLocks = hasLocks;
    maxLargeBytes = HeapLimits.scaleBytes(20 << 20);
    maxExemptBytes =
        Longs.constrainToRange(
            HeapLimits.getNodeHeapBytes() / 2, maxLargeBytes, maxLargeBytes + MAX_ATTEMPT_BYTES);
  }

  /** Returns whether {@code attemptId} may add a lock with a large value. */
  boolean admitLargeLock(long attemptId) {
    if (byteCount.getAsLong() <= maxLargeBytes) {
      return true;
    }
    if (!hasLocks.test(exemptAttemptId) && hasLocks.test(attemptId)) {
      exemptAttemptId = attemptId;
    }
    return attemptId == exemptAttemptId && byteCount.getAsLong() <= maxExemptBytes;
  }

  /** Returns whether small locks have used up the room that large values leave them. */
  boolean isFull() {
    long largeBytes = hasLocks.test(exemptAttemptId) ? maxExemptBytes : maxLargeBytes;
    return byteCount.getAsLong() > largeBytes + maxLargeBytes / 2;
  }
}
