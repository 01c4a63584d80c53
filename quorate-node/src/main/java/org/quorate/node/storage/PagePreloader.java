package org.quorate.node.storage;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.runtime.KeyRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the pages of a scan on a worker. The event loop then verifies them against its own index,
 * so it reads a page again that a checkpoint has rewritten meanwhile.
 */
final class PagePreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PagePreloader.class);

  /** Bounds the pages in memory. Further scans read from the disk themselves. */
  private static final int MAX_PENDING_COUNT = 64;

  private final DiskWorker worker;
  private final RowReader workerReader;
  private final RowReader loopReader;
  private int pendingCount;

  PagePreloader(DiskWorker worker, RowReader workerReader, RowReader loopReader) {
    this.worker = worker;
    this.workerReader = workerReader;
    this.loopReader = loopReader;
  }

  void preloadRanges(List<KeyRange> ranges, long maxBytes, Runnable callback) {
    if (ranges.isEmpty() || pendingCount == MAX_PENDING_COUNT) {
      callback.run();
      return;
    }
    pendingCount++;
    Map<Integer, byte[]> pagesById = new HashMap<>();
    worker.submitOperation(
        () -> {
          workerReader.runWithCache(pagesById, () -> readRanges(ranges, maxBytes));
          return 0;
        },
        unused -> {
          pendingCount--;
          loopReader.runWithCache(pagesById, callback);
        });
  }

  private void readRanges(List<KeyRange> ranges, long maxBytes) {
    long[] remainingBytes = {maxBytes};
    workerReader.adoptLatestIndex();
    try {
      for (int index = 0; index < ranges.size() && remainingBytes[0] > 0; index++) {
        KeyRange range = ranges.get(index);
        workerReader.scanEntries(
            range.start(),
            range.end(),
            entry -> (remainingBytes[0] -= entry.getPayloadBytes()) > 0);
      }
    } catch (IOException | DamagedFileException exception) {
      // Two checkpoints during the read look like damage. The loop's own read reports a real fault.
      LOGGER.debug("Preloading pages failed", exception);
    }
  }
}
