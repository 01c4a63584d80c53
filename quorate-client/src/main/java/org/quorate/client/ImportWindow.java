package org.quorate.client;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.quorate.transport.QueueDetector;

/**
 * How many batches an import may have in flight. An import has dozens of connections, whose
 * congestion windows together would displace other traffic, so it shrinks while its link has a
 * queue. Thread-safe.
 */
final class ImportWindow {
  static final double MIN_BATCH_COUNT = 0.25;
  static final int BASE_CEILING = 32;
  static final int MAX_CEILING = 128;

  /** A slower batch lowers the ceiling, because the probes do not show a queue at a disk. */
  static final long MAX_BATCH_MILLIS = 2_000;

  private static final int PROBES_PER_ROUND = 4;
  private static final long MAX_QUEUE_DELAY_MILLIS = 30;
  private static final double JITTER_FACTOR = 4;

  private final QueueDetector detector = new QueueDetector();

  /** The import's own bursts look like jitter, and would hide the queue that they cause. */
  private final JitterEstimate idleJitter = new JitterEstimate();

  /** Bounds {@link #idleJitter}, which gets no sample while the window is above 1. */
  private final JitterEstimate recentJitter = new JitterEstimate();

  private double batchCount = 8;
  private int ceiling = BASE_CEILING;
  private int runningCount;
  private long sampleCount;
  private long roundMinMillis = Long.MAX_VALUE;

  /** Returns the limit. Below 1 it is the part of the time for which one batch may be in flight. */
  synchronized double getBatchCount() {
    return batchCount;
  }

  /** Returns whether no batch is in flight. */
  synchronized boolean isIdle() {
    return runningCount == 0;
  }

  /** Runs {@code batch} on this thread, and records its duration. */
  <T> T runBatch(Supplier<T> batch) {
    long startNanos = System.nanoTime();
    startBatch();
    try {
      return batch.get();
    } finally {
      finishBatch(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
  }

  synchronized void startBatch() {
    runningCount++;
  }

  synchronized void finishBatch(long durationMillis) {
    runningCount--;
    int step = durationMillis > MAX_BATCH_MILLIS ? -1 : 1;
    ceiling = Ints.constrainToRange(ceiling + step, BASE_CEILING, MAX_CEILING);
  }

  /** Adds the round trip of a probe. If it {@code wasIdle}, no batch has delayed it. */
  synchronized void addSample(long rttMillis, long nowMillis, boolean wasIdle) {
    detector.addSample(rttMillis, nowMillis);
    recentJitter.addSample(rttMillis);
    if (wasIdle) {
      idleJitter.addSample(rttMillis);
    } else {
      idleJitter.endSeries();
    }
    roundMinMillis = Math.min(roundMinMillis, rttMillis);
    if (++sampleCount % PROBES_PER_ROUND == 0) {
      double jitterMillis = Math.min(idleJitter.meanMillis, recentJitter.meanMillis);
      boolean hasQueue =
          detector.computeQueueDelayMillis(roundMinMillis)
              > MAX_QUEUE_DELAY_MILLIS + JITTER_FACTOR * jitterMillis;
      batchCount =
          Doubles.constrainToRange(batchCount * (hasQueue ? 0.5 : 1.25), MIN_BATCH_COUNT, ceiling);
      roundMinMillis = Long.MAX_VALUE;
    }
  }

  /**
   * The mean distance of a round trip from the interval between its two neighbors. A queue that
   * grows or drains adds nothing to it.
   */
  private static final class JitterEstimate {
    private static final int MAX_AVERAGED_COUNT = 32;

    private double meanMillis;
    private int averagedCount;
    private long seriesLength;
    private long firstMillis;
    private long middleMillis;

    void addSample(long rttMillis) {
      if (++seriesLength >= 3) {
        long distanceMillis =
            Math.max(
                middleMillis - Math.max(firstMillis, rttMillis),
                Math.min(firstMillis, rttMillis) - middleMillis);
        averagedCount = Math.min(averagedCount + 1, MAX_AVERAGED_COUNT);
        meanMillis += (Math.max(distanceMillis, 0) - meanMillis) / averagedCount;
      }
      firstMillis = middleMillis;
      middleMillis = rttMillis;
    }

    void endSeries() {
      seriesLength = 0;
    }
  }
}
