package org.quorate.cli;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Returns the memory that a burst of load has left in a node's heap. The serial collector shrinks
 * the heap only in a full collection, and a quiet node goes without one for many minutes.
 *
 * <p>A saturated node gets more free space, because it would spend a third of its time collecting.
 */
final class HeapTrimmer {
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /** A process that uses more CPU time in one interval is busy, and would grow its heap again. */
  private static final Duration MAX_QUIET_CPU_TIME = INTERVAL.dividedBy(3);

  /** A heap of this size is not worth the pause of a full collection. */
  private static final long MIN_HEAP_BYTES = 48 << 20;

  private static final long MAX_BACKOFF_COUNT = 30;

  private static final Duration MIN_SATURATED_CPU_TIME = INTERVAL.multipliedBy(2).dividedBy(3);

  /** With the memory outside the heap, this stays below 160 MiB. */
  private static final long SATURATED_HEAP_BYTES = 66 << 20;

  // The part of the old generation that live data fill. The launcher sets the maximum.
  private static final long MIN_LIVE_PERCENT = 42;
  private static final long MAX_LIVE_PERCENT = 70;
  private static final long SHRINK_MARGIN_PERCENT = 5;

  private Duration previousCpuTime = Duration.ZERO;
  private long livePercent = MAX_LIVE_PERCENT;
  private long skippedCount;
  private long backoffCount;

  private HeapTrimmer() {}

  /** Starts the periodic check on a daemon thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process exits.
  static void start() {
    Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setNameFormat("heap-trimmer").setDaemon(true).build())
        .scheduleWithFixedDelay(
            new HeapTrimmer()::trimHeap,
            INTERVAL.toMillis(),
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Returns the successor of {@code currentPercent}, which has led to {@code heapBytes}. */
  static long computeLivePercent(long currentPercent, long heapBytes, Duration usedCpuTime) {
    return usedCpuTime.compareTo(MIN_SATURATED_CPU_TIME) < 0
        ? MAX_LIVE_PERCENT
        : Longs.constrainToRange(
            currentPercent * heapBytes / SATURATED_HEAP_BYTES, MIN_LIVE_PERCENT, MAX_LIVE_PERCENT);
  }

  private void setLivePercent(long percent) {
    if (percent == livePercent) {
      return;
    }
    livePercent = percent;
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    // The JVM rejects a minimum above the maximum.
    options.setVMOption("MaxHeapFreeRatio", "100");
    options.setVMOption("MinHeapFreeRatio", Long.toString(100 - percent));
    options.setVMOption("MaxHeapFreeRatio", Long.toString(100 - percent + SHRINK_MARGIN_PERCENT));
  }

  /** Collects if the node is quiet, less and less often while the heap stays large. */
  private void trimHeap() {
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    Duration usedCpuTime = cpuTime.minus(previousCpuTime);
    previousCpuTime = cpuTime;
    setLivePercent(
        computeLivePercent(livePercent, Runtime.getRuntime().totalMemory(), usedCpuTime));
    boolean isBusy = usedCpuTime.compareTo(MAX_QUIET_CPU_TIME) > 0;
    if (isBusy || Runtime.getRuntime().totalMemory() <= MIN_HEAP_BYTES) {
      backoffCount = 0;
    } else if (++skippedCount > backoffCount) {
      System.gc();
      skippedCount = 0;
      backoffCount = Math.min(2 * backoffCount + 1, MAX_BACKOFF_COUNT);
    }
  }
}
