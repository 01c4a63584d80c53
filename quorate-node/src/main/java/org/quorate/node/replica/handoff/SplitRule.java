package org.quorate.node.replica.handoff;

import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Shards;

/** Measures the shard of one active replica, and decides whether its data or load outgrow it. */
public final class SplitRule {

  private static final long SAMPLE_INTERVAL_MILLIS = 10_000;
  private static final int MIN_SPLIT_RECORD_COUNT = 16;
  private static final long SPLIT_REQUESTS_PER_SECOND = 4_000;

  /** A split adds load at first, so it is not worth it for a burst such as an import. */
  private static final int SPLIT_BUSY_SAMPLE_COUNT = 12;

  private static final long BUSY_REQUESTS_PER_SECOND = 1_000;
  private static final long BUSY_BYTES_PER_SECOND = 1 << 20;
  private static final int BUSY_SPLIT_SIZE_FACTOR = 4;

  /** A full store of one shard splits into quarters, of which an equal node can take three. */
  private static final int MOVABLE_STORE_DIVISOR = 3;

  private static final int MIN_SEPARABLE_DIVISOR = 8;

  /** Estimates for the users' records of a shard. */
  public record Size(long recordCount, long byteCount) {}

  private final ShardContext context;
  private final Replica replica;
  private Size size = new Size(0, 0);
  private long sampledMillis = Long.MIN_VALUE / 2;
  private long sampledRequestCount;
  private long sampledSequence;
  private long sampleCount;
  private long requestsPerSecond;
  private long growthBytesPerSecond;
  private int busySampleCount;

  SplitRule(ShardContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns a number that rises with each sample that follows requests or writes. */
  long countChangedSamples() {
    if (sampledRequestCount != replica.getRequestCount()
        || sampledSequence != context.store().getSyncedSequence()) {
      estimateSize();
    }
    return sampleCount;
  }

  /** Returns the size at the latest sample. */
  Size estimateSize() {
    long nowMillis = context.getMonotonicMillis();
    long elapsedMillis = nowMillis - sampledMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return size;
    }
    requestsPerSecond = (replica.getRequestCount() - sampledRequestCount) * 1_000 / elapsedMillis;
    busySampleCount = requestsPerSecond > SPLIT_REQUESTS_PER_SECOND ? busySampleCount + 1 : 0;
    sampledRequestCount = replica.getRequestCount();
    sampledMillis = nowMillis;
    sampledSequence = context.store().getSyncedSequence();
    sampleCount++;
    RowTotals totals = sumRecords();
    growthBytesPerSecond = (totals.getByteCount() - size.byteCount()) * 1_000 / elapsedMillis;
    size = new Size(totals.getRowCount(), totals.getByteCount());
    return size;
  }

  private RowTotals sumRecords() {
    return context
        .rows()
        .getTable()
        .sumRegion(Region.coverShard(replica.getShard()).withPeriod(Region.RECORD_PERIOD));
  }

  /**
   * Returns whether most owners exceed their disk limits, and this shard takes so much of the store
   * that an empty node with the same limit might refuse it.
   */
  boolean isTooLargeToMove() {
    int fullCount = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      boolean isFull =
          index == replica.getOwnerIndex()
              ? context.store().exceedsDiskLimit()
              : replica.getViews().get(index).health.exceedsDiskLimit();
      fullCount += isFull ? 1 : 0;
    }
    if (fullCount < replica.getQuorumSize() || !isDivisible()) {
      return false;
    }
    RecordTable table = context.rows().getTable();
    long shardBytes = table.estimateDiskBytes(replica.getShard());
    // Shards never merge, and it takes 24 splits to divide a partition.
    return shardBytes > table.estimateDiskBytes(Shards.ROOT) / MOVABLE_STORE_DIVISOR
        && shardBytes - measureDominantPartition() > shardBytes / MIN_SEPARABLE_DIVISOR;
  }

  /** Returns the bytes that remain in the larger half, down to the range of one partition. */
  private long measureDominantPartition() {
    RecordTable table = context.rows().getTable();
    long range = replica.getShard();
    while (Shards.getEnd(range) - Shards.getStart(range) > Partitions.POSITION_COUNT) {
      range *= 2;
      range += table.estimateDiskBytes(range + 1) > table.estimateDiskBytes(range) ? 1 : 0;
    }
    return table.estimateDiskBytes(range);
  }

  private boolean isDivisible() {
    return Shards.getDepth(replica.getShard()) < Shards.MAX_DEPTH
        && estimateSize().recordCount() >= MIN_SPLIT_RECORD_COUNT;
  }

  /**
   * Returns whether the data or the load of the shard call for a split.
   *
   * @param isSaturated see {@link OwnerLoads#isSplitDue}
   */
  boolean isSplitDue(int peersInShard, int candidateCount, boolean isSaturated) {
    if (!isDivisible()) {
      return false;
    }
    // Staging scans the shard and copies its changes from every owner, so it avoids busy times.
    boolean isBusy =
        requestsPerSecond > BUSY_REQUESTS_PER_SECOND
            || growthBytesPerSecond > BUSY_BYTES_PER_SECOND;
    int sizeFactor = isBusy ? BUSY_SPLIT_SIZE_FACTOR : 1;
    // A split for load helps only where the children can get different owners.
    return size.byteCount() / sizeFactor > context.genesis().getSplitBytes()
        || ((isSaturated || busySampleCount >= SPLIT_BUSY_SAMPLE_COUNT)
            && candidateCount > Shards.OWNER_COUNT
            && replica.getShard() != Shards.ROOT
            && peersInShard >= 2);
  }
}
