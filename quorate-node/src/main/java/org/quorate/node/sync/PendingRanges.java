package org.quorate.node.sync;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.node.state.Region;

/**
 * The regions that a copy has yet to compare. Several pulls may share one instance.
 *
 * <p>Invariant: each row is in a region that is queued, taken by exactly one request, or covered.
 */
final class PendingRanges {
  /**
   * A region.
   *
   * @param byteCount about how much the source reads for it; 0 if no source has named it
   * @param missingByteCount how much smaller it was at this node
   */
  record Range(Region region, long byteCount, long missingByteCount) {}

  /** Depth first, which bounds its size. */
  private final Deque<Range> queue = new ArrayDeque<>();

  private final Consumer<PendingRanges> onChange;
  private int takenCount;

  /** Queues {@code regions} for a single pull. */
  PendingRanges(List<Region> regions) {
    this(regions, unused -> {});
  }

  /** Queues {@code regions}; {@code onChange} runs whenever taken ranges are finished. */
  PendingRanges(List<Region> regions, Consumer<PendingRanges> onChange) {
    regions.forEach(region -> queue.add(new Range(region, 0, 0)));
    this.onChange = onChange;
  }

  boolean hasQueuedRange() {
    return !queue.isEmpty();
  }

  boolean isCovered() {
    return queue.isEmpty() && takenCount == 0;
  }

  /** Returns how much of {@code region} the queued ranges show to be missing at this node. */
  long countMissingBytes(Region region) {
    long byteCount = 0;
    for (Range range : queue) {
      byteCount += range.region().overlaps(region) ? range.missingByteCount() : 0;
    }
    return byteCount;
  }

  /** Gives up the queued ranges in {@code region}. */
  void removeRanges(Region region) {
    queue.removeIf(range -> range.region().overlaps(region));
  }

  /** Takes the ranges of one request, which together have about a page of rows. */
  List<Range> takePage() {
    List<Range> page = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty() && page.size() < CopyServer.MAX_PROBE_COUNT) {
      byteCount += queue.element().byteCount();
      if (!page.isEmpty() && byteCount > CopyServer.PAGE_BYTES) {
        break;
      }
      page.add(queue.remove());
    }
    takenCount += page.size();
    return page;
  }

  /** Records that the {@code taken} ranges are covered, except for {@code remaining}. */
  void finishRanges(List<Range> taken, List<Range> remaining) {
    takenCount -= taken.size();
    Lists.reverse(remaining).forEach(queue::addFirst);
    onChange.accept(this);
  }
}
