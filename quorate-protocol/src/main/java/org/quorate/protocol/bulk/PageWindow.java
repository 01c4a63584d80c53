package org.quorate.protocol.bulk;

import com.google.common.primitives.Ints;

/**
 * How many pages an export reads at once. Many small shards need a wide window, because each takes
 * two round trips. Large pages narrow it, and so do late ones, which would be requested twice.
 */
final class PageWindow {
  static final int MIN_PAGE_COUNT = 8;
  static final int MAX_PAGE_COUNT = 128;
  static final int MAX_BYTES = 8 << 20;

  private static final int LATE_PAGE_PENALTY = 4;

  private final int maxPageCount;
  private int pageCount = MIN_PAGE_COUNT;

  /** The size of the largest recent page. */
  private double pageBytes = 1;

  PageWindow(int shardCount) {
    maxPageCount = Ints.constrainToRange(shardCount, MIN_PAGE_COUNT, MAX_PAGE_COUNT);
  }

  int getPageCount() {
    return pageCount;
  }

  void recordPage(long byteCount, boolean isLate) {
    pageBytes = Math.max(byteCount, pageBytes * (1 - 1.0 / MAX_PAGE_COUNT));
    int nextCount = isLate ? pageCount - LATE_PAGE_PENALTY : pageCount + 1;
    pageCount =
        Ints.constrainToRange(
            (int) Math.min(nextCount, MAX_BYTES / pageBytes), MIN_PAGE_COUNT, maxPageCount);
  }
}
