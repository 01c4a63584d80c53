package org.quorate.cli;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Sizes a node's heap by its load. A saturated node gets a large heap, because it would spend a
 * quarter of its time collecting (journal/message-cost.md). Afterwards it returns that memory: the
 * serial collector resizes only in a full collection, which a quiet node goes without for minutes.
 */
final class HeapSizer {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** A process that uses more CPU time in one interval is busy, and would grow its heap again. */
  private static final Duration MAX_QUIET_CPU_TIME = INTERVAL.dividedBy(3);

  /** A heap of this size is not worth the pause of a full collection. */
  private static final long MIN_HEAP_BYTES = 48 << 20;

  private static final long MAX_BACKOFF_COUNT = 60;
  private static final long SATURATED_HEAP_BYTES = 256 << 20;
  private static final long MIN_SATURATED_BYTES_PER_SECOND = 32 << 20;

  // The launcher's limits on the free part of the old generation after a full collection.
  private static final long MIN_FREE_PERCENT = 30;
  private static final long MAX_FREE_PERCENT = 35;

  private Duration previousCpuTime = Duration.ZERO;
  private long previousAllocatedBytes;
  private boolean isEnlarged;
  private long skippedCount;
  private long backoffCount;

  private HeapSizer() {}

  /** Starts the periodic check on a daemon thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process exits.
  static void start() {
    Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setNameFormat("heap-sizer").setDaemon(true).build())
        .scheduleWithFixedDelay(
            new HeapSizer()::resizeHeap,
            INTERVAL.toMillis(),
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /**
   * Returns whether a process is saturated that has used {@code cpuTime} and {@code allocatedBytes}
   * in one interval. The thresholds are lower once the heap {@code isEnlarged}, which saves time.
   */
  static boolean isSaturated(Duration cpuTime, long allocatedBytes, boolean isEnlarged) {
    double load =
        Math.min(
            (double) cpuTime.toMillis() / MAX_QUIET_CPU_TIME.toMillis(),
            (double) allocatedBytes / (MIN_SATURATED_BYTES_PER_SECOND * INTERVAL.toSeconds()));
    return load > (isEnlarged ? 0.6 : 1);
  }

  /** Returns the free part of the old generation that gives a heap of {@code heapBytes}. */
  static long computeFreePercent(long liveBytes, long heapBytes) {
    // The launcher sets NewRatio to 3.
    long oldGenerationBytes = heapBytes * 3 / 4;
    return Longs.constrainToRange(99 - 100 * liveBytes / oldGenerationBytes, MIN_FREE_PERCENT, 99);
  }

  private void resizeHeap() {
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    Duration usedCpuTime = cpuTime.minus(previousCpuTime);
    long allocatedBytes = countAllocatedBytes();
    boolean isSaturated =
        isSaturated(usedCpuTime, allocatedBytes - previousAllocatedBytes, isEnlarged);
    if (isSaturated && !isEnlarged) {
      enlargeHeap();
    } else if (!isSaturated && isEnlarged) {
      setFreePercent("MaxHeapFreeRatio", MAX_FREE_PERCENT);
      System.gc();
    } else {
      trimHeap(/* isBusy= */ isSaturated || usedCpuTime.compareTo(MAX_QUIET_CPU_TIME) > 0);
    }
    isEnlarged = isSaturated;
    previousCpuTime = cpuTime;
    previousAllocatedBytes = allocatedBytes;
  }

  /** The minimum holds for one collection only, or it would multiply any growth of live data. */
  private static void enlargeHeap() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    setFreePercent("MaxHeapFreeRatio", 100);
    System.gc();
    long liveBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    setFreePercent(
        "MinHeapFreeRatio",
        computeFreePercent(liveBytes, Math.min(SATURATED_HEAP_BYTES, memoryBytes / 4)));
    System.gc();
    setFreePercent("MinHeapFreeRatio", MIN_FREE_PERCENT);
  }

  /** Collects unless the node {@code isBusy}, less and less often while the heap stays large. */
  private void trimHeap(boolean isBusy) {
    if (isBusy || Runtime.getRuntime().totalMemory() <= MIN_HEAP_BYTES) {
      backoffCount = 0;
    } else if (++skippedCount > backoffCount) {
      System.gc();
      skippedCount = 0;
      backoffCount = Math.min(2 * backoffCount + 1, MAX_BACKOFF_COUNT);
    }
  }

  /** Returns the bytes that the live threads have ever allocated. */
  private static long countAllocatedBytes() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }

  private static void setFreePercent(String optionName, long percent) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(optionName, Long.toString(percent));
  }
}
