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
 * Sizes a node's heap by its load. A busy node gets a larger heap, because it would spend from 5%
 * to a quarter of its time collecting (journal/batch-cost.md). Afterwards it returns that memory:
 * the serial collector resizes only in a full collection, which a quiet node goes without for
 * minutes.
 */
final class HeapSizer {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** A process that uses more CPU time in one interval would grow its heap again after a trim. */
  private static final Duration MAX_TRIMMED_CPU_TIME = INTERVAL.dividedBy(3);

  /** A heap of this size is not worth the pause of a full collection. */
  private static final long MIN_HEAP_BYTES = 48 << 20;

  private static final long MAX_BACKOFF_COUNT = 60;
  private static final long BUSY_HEAP_BYTES = 112 << 20;
  private static final Duration MIN_BUSY_CPU_TIME = INTERVAL.dividedBy(12);
  private static final long MIN_BUSY_BYTES_PER_SECOND = 4 << 20;

  // Each change of size pauses the node, so a start or a lull causes none.
  private static final long MIN_BUSY_INTERVAL_COUNT = 2;
  private static final long MIN_QUIET_INTERVAL_COUNT = 12;

  // The launcher's limits on the free part of the old generation after a full collection.
  private static final long MIN_FREE_PERCENT = 30;
  private static final long MAX_FREE_PERCENT = 35;

  private Duration previousCpuTime = Duration.ZERO;
  private long previousAllocatedBytes;
  private boolean isEnlarged;
  private long mismatchCount;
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
   * Returns whether a process is busy that has used {@code cpuTime} and {@code allocatedBytes} in
   * one interval. The thresholds are lower once the heap {@code isEnlarged}, which saves time.
   */
  static boolean isBusy(Duration cpuTime, long allocatedBytes, boolean isEnlarged) {
    double load =
        Math.min(
            (double) cpuTime.toMillis() / MIN_BUSY_CPU_TIME.toMillis(),
            (double) allocatedBytes / (MIN_BUSY_BYTES_PER_SECOND * INTERVAL.toSeconds()));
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
    boolean isBusy = isBusy(usedCpuTime, allocatedBytes - previousAllocatedBytes, isEnlarged);
    mismatchCount = isBusy == isEnlarged ? 0 : mismatchCount + 1;
    if (mismatchCount >= (isBusy ? MIN_BUSY_INTERVAL_COUNT : MIN_QUIET_INTERVAL_COUNT)) {
      mismatchCount = 0;
      isEnlarged = isBusy;
      collectAndResize();
    } else {
      trimHeap(usedCpuTime);
    }
    previousCpuTime = cpuTime;
    previousAllocatedBytes = allocatedBytes;
  }

  private void collectAndResize() {
    setFreePercent("MaxHeapFreeRatio", isEnlarged ? 100 : MAX_FREE_PERCENT);
    System.gc();
    if (!isEnlarged) {
      return;
    }
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long liveBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    long freePercent = computeFreePercent(liveBytes, Math.min(BUSY_HEAP_BYTES, memoryBytes / 4));
    // These limits hold for one collection only, or they would multiply any change of live data.
    setFreePercent("MaxHeapFreeRatio", freePercent);
    setFreePercent("MinHeapFreeRatio", freePercent);
    System.gc();
    setFreePercent("MinHeapFreeRatio", MIN_FREE_PERCENT);
    setFreePercent("MaxHeapFreeRatio", 100);
  }

  /** Shrinks a heap that is above its target, less and less often while it stays large. */
  private void trimHeap(Duration usedCpuTime) {
    if (usedCpuTime.compareTo(MAX_TRIMMED_CPU_TIME) > 0
        || Runtime.getRuntime().totalMemory() <= (isEnlarged ? BUSY_HEAP_BYTES : MIN_HEAP_BYTES)) {
      backoffCount = 0;
    } else if (++skippedCount > backoffCount) {
      collectAndResize();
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
