package org.quorate.node.storage;

import com.google.common.primitives.Longs;

/** Tells whether a store is busy: it has written over 10 batches a second for some time. */
final class BusyDetector {
  private static final long CREDIT_MILLIS_PER_BATCH = 100;

  /** A start or a few calls do not make a store busy. */
  private static final long MIN_BUSY_CREDIT_MILLIS = 128 * CREDIT_MILLIS_PER_BATCH;

  /** Two such gaps are well within the tolerance of {@link SequenceFile}. */
  private static final long MAX_BUSY_GAP_MILLIS = 250;

  private long lastBatchMillis;
  private long creditMillis;

  /** Records a batch that starts at {@code nowMillis}; returns whether it is in a busy period. */
  boolean addBatch(long nowMillis) {
    long gapMillis = nowMillis - lastBatchMillis;
    lastBatchMillis = nowMillis;
    creditMillis =
        Longs.constrainToRange(
            creditMillis + CREDIT_MILLIS_PER_BATCH - gapMillis, 0, 2 * MIN_BUSY_CREDIT_MILLIS);
    return creditMillis >= MIN_BUSY_CREDIT_MILLIS && gapMillis <= MAX_BUSY_GAP_MILLIS;
  }
}
