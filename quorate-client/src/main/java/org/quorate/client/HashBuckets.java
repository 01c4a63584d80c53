package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;

/** Joins spools by the SHA-256 part of their keys, although none of them may fit in memory. */
final class HashBuckets {
  /** A map of this many rows takes about 40 MB of heap. */
  static final int MAX_ROW_COUNT = 131_072;

  private static final int BUCKET_COUNT = 16;

  private HashBuckets() {}

  /**
   * Passes {@code task} one bucket after the other, as a part of each of the {@code spools}. All
   * rows of a key are in one bucket, in their order. The part of the first spool has at most {@code
   * maxRowCount} rows, unless their hashes collide. May discard the rows of {@code spools}.
   */
  static void processBuckets(
      List<RecordSpool> spools, int maxRowCount, Consumer<List<RecordSpool>> task) {
    processBucket(spools, maxRowCount, /* byteIndex= */ 0, task);
  }

  private static void processBucket(
      List<RecordSpool> spools, int maxRowCount, int byteIndex, Consumer<List<RecordSpool>> task) {
    if (spools.get(0).getRowCount() <= maxRowCount || byteIndex == Keys.KEY_HASH_BYTES) {
      task.accept(spools);
      return;
    }
    List<List<RecordSpool>> buckets = new ArrayList<>();
    try {
      while (buckets.size() < BUCKET_COUNT) {
        buckets.add(ImmutableList.copyOf(Iterables.transform(spools, RecordSpool::createPart)));
      }
      for (int index = 0; index < spools.size(); index++) {
        splitSpool(spools.get(index), index, byteIndex, buckets);
      }
      for (List<RecordSpool> bucket : buckets) {
        processBucket(bucket, maxRowCount, byteIndex + 1, task);
        bucket.forEach(RecordSpool::close);
      }
    } finally {
      Iterables.concat(buckets).forEach(RecordSpool::close);
    }
  }

  private static void splitSpool(
      RecordSpool spool, int spoolIndex, int byteIndex, List<List<RecordSpool>> buckets) {
    spool.replayRows(
        row -> {
          int hashByte = Keys.computeKeyHash(row.getKey()).byteAt(byteIndex);
          buckets.get(hashByte & (BUCKET_COUNT - 1)).get(spoolIndex).addRow(row);
        });
    spool.discardRecords();
  }
}
