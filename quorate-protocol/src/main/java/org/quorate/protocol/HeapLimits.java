package org.quorate.protocol;

import org.quorate.protocol.runtime.Network;

/** Shrinks the byte limits of a node's buffers, so that all of them fit in a small heap. */
public final class HeapLimits {
  /** The buffers have their full size in a heap of at least this size. */
  private static final long FULL_HEAP_BYTES = 256 << 20;

  private static final long MIN_LIMIT_BYTES = 2L * Network.MAX_MESSAGE_BYTES;

  private static volatile int nodeCount = 1;

  private HeapLimits() {}

  /** Divides the heap among {@code count} nodes. Call it before the first node is configured. */
  public static void setNodeCount(int count) {
    nodeCount = count;
  }

  /** Returns one node's part of this process's heap limit. */
  public static long getNodeHeapBytes() {
    return Runtime.getRuntime().maxMemory() / nodeCount;
  }

  /** Returns the part of {@code fullBytes} that suits {@link #getNodeHeapBytes}. */
  public static int scaleBytes(long fullBytes) {
    long heapBytes = Math.min(getNodeHeapBytes(), FULL_HEAP_BYTES);
    return (int) Math.max(fullBytes * heapBytes / FULL_HEAP_BYTES, MIN_LIMIT_BYTES);
  }
}
