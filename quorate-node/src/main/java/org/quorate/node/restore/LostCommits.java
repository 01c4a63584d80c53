package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply.Result;

/**
 * A node's part in expiring the commits whose first write only lost owners had.
 *
 * <p>Invariant: a closed shard neither commits nor folds, so a record with the timestamp of a
 * commit, or a later one, has included that commit's write.
 */
final class LostCommits {
  /** Replaces the committed receipt, which has version 1, in every merge. */
  static final long EXPIRED_RECEIPT_VERSION = 2;

  private record LockedWrite(long position, long attemptId) {}

  private LostCommits() {}

  /** Passes each of {@code commits} whose first write the closed {@code shard} lacks. */
  static Result findLostWrites(
      ShardContext context,
      long shard,
      List<CommitListReply.Entry> commits,
      Consumer<CommitListReply.Entry> onLost) {
    Set<LockedWrite> lockedWrites = new HashSet<>();
    for (LiveRow row :
        context.rows().getPendingRows(Shards.getStart(shard), Shards.getEnd(shard))) {
      for (RecordLock lock : row.getLocks()) {
        if (lock.hasChange()) {
          lockedWrites.add(new LockedWrite(row.getPosition(), lock.getAttemptId()));
        }
      }
    }
    for (CommitListReply.Entry commit : commits) {
      long position = commit.getFirstWritePosition();
      checkArgument(
          Shards.containsPosition(shard, position),
          "first_write_position %s is not in shard %s",
          position,
          shard);
      if (!lockedWrites.contains(new LockedWrite(position, commit.getAttemptId()))
          && readTimestamp(context.rows(), position) < commit.getTimestamp()) {
        onLost.accept(commit);
      }
    }
    return Result.DONE;
  }

  /** The attempt stays the receipt's writer, so its remaining locks still end with COMMIT. */
  static Result expireCommits(ShardContext context, List<CommitListReply.Entry> commits) {
    for (CommitListReply.Entry commit : commits) {
      ByteString key = Keys.getReceiptKey(commit.getTransactionId());
      checkArgument(Keys.isReceiptKey(key), "transaction_id has %s bytes", key.size() - 1);
      Record receipt = context.rows().getRow(key).getRecord();
      if (receipt.getVersion() > 0 && receipt.getWriter() == commit.getAttemptId()) {
        context
            .rows()
            .mergeRecord(
                receipt.toBuilder()
                    .setVersion(EXPIRED_RECEIPT_VERSION)
                    .setValue(AbortedReceipts.EXPIRED.toByteString())
                    .build());
      }
    }
    return Result.DONE;
  }

  /** Returns the timestamp of the record at {@code position}, or 0 if there is none. */
  private static long readTimestamp(RowStore rows, long position) {
    LongAccumulator timestamp = new LongAccumulator(Math::max, 0);
    rows.getTable()
        .scanRegion(
            new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, position, position + 1),
            stored -> timestamp.accumulate(stored.parseRecord().getTimestamp()));
    return timestamp.get();
  }
}
