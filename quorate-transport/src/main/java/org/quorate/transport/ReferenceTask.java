package org.quorate.transport;

import static com.google.common.base.Verify.verify;

import java.util.Set;
import java.util.TreeSet;

/**
 * Measures the speed of the processor. Like a node's work, the task allocates, branches and follows
 * references, and it uses no instruction that only some processors have.
 */
final class ReferenceTask {
  /** Long enough for an idle processor to raise its frequency, and far below an overload. */
  private static final long DURATION_NANOS = 20_000_000;

  private static final int ELEMENT_COUNT = 1_024;

  /** Odd, so its multiples are distinct. */
  private static final int MULTIPLIER = 0x9e3779b9;

  private ReferenceTask() {}

  /** Returns the time of the fastest repetition, which other processes have not interrupted. */
  static long measureNanos() {
    long deadlineNanos = System.nanoTime() + DURATION_NANOS;
    long minNanos = Long.MAX_VALUE;
    long endNanos;
    do {
      long startNanos = System.nanoTime();
      Set<Integer> elements = new TreeSet<>();
      for (int index = 0; index < ELEMENT_COUNT; index++) {
        verify(elements.add(index * MULTIPLIER));
      }
      endNanos = System.nanoTime();
      minNanos = Math.min(minNanos, endNanos - startNanos);
    } while (endNanos - deadlineNanos < 0);
    return minNanos;
  }
}
