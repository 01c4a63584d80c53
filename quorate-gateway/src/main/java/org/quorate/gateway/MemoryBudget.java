package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.http.HttpError.Code;

/** Bounds the bytes of values that requests hold at one time. Requests wait in order. */
final class MemoryBudget {
  private final int capacityBytes;
  private final String description;
  private final Semaphore freeBytes;

  /** Creates a budget of the maximum heap divided by {@code heapDivisor}. */
  MemoryBudget(int heapDivisor, String description) {
    this.capacityBytes = Ints.saturatedCast(Runtime.getRuntime().maxMemory() / heapDivisor);
    this.description = description;
    this.freeBytes = new Semaphore(capacityBytes, /* fair= */ true);
  }

  /** Returns a reservation of 0 bytes. */
  Reservation createReservation() {
    return new Reservation();
  }

  /** One request's share. Not thread-safe. */
  final class Reservation implements AutoCloseable {
    private int reservedBytes;

    /**
     * Sets the share to {@code byteCount}, or to the whole budget if that is less.
     *
     * @throws HttpError if the bytes are not free within {@code timeout}
     */
    void setSize(long byteCount, Duration timeout) {
      if (!trySetSize(byteCount, timeout)) {
        throw new HttpError(
            Code.OVERLOADED,
            "the values of open %s have reached the limit of %s bytes, which grows with the heap"
                .formatted(description, capacityBytes));
      }
    }

    /** Returns whether half of the budget would stay free beside {@code byteCount} more bytes. */
    boolean leavesHalfFree(long byteCount) {
      return freeBytes.availablePermits() - byteCount >= capacityBytes / 2;
    }

    /** Like {@link #setSize}, but returns false in place of throwing. */
    boolean trySetSize(long byteCount, Duration timeout) {
      checkState(byteCount >= 0, "byteCount must not be negative, got %s", byteCount);
      int addedBytes = (int) Math.min(byteCount, capacityBytes) - reservedBytes;
      if (addedBytes <= 0) {
        freeBytes.release(-addedBytes);
      } else if (!Uninterruptibles.tryAcquireUninterruptibly(
          freeBytes, addedBytes, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        return false;
      }
      reservedBytes += addedBytes;
      return true;
    }

    @Override
    public void close() {
      setSize(0, Duration.ZERO);
    }
  }
}
