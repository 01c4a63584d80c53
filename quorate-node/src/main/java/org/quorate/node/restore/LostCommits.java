package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.ReviveReply.Result;

/**
 * A node's part in handling the commits whose first write or outcome only lost owners had.
 *
 * <p>Invariant: a closed shard neither commits nor folds, so a record with the timestamp of a
 * commit, or a later one, has included that commit's write, unless it is from another branch.
 */
final class LostCommits {
  /** Replaces the committed receipt, which has version 1, in every merge. */
  static final long EXPIRED_RECEIPT_VERSION = 2;

  private record LockedWrite(long position, long attemptId) {}

  private LostCommits() {}

  /** Passes each of {@code commits} whose first write the closed {@code shard} may lack. */
  static Result findLostWrites(
      ShardContext context,
      long shard,
      List<CommitListReply.Entry> commits,
      Consumer<CommitListReply.Entry> onLost) {
    Replica replica = requireNonNull(context.replicas().findLatestReplica(Shards.getStart(shard)));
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
          && !Iterables.any(
              readRecords(context.rows(), position),
              record -> includesWrite(replica, record, commit))) {
        onLost.accept(commit);
      }
    }
    return Result.DONE;
  }

  /** After a conflict, a receipt in another shard may be from a commit of a discarded branch. */
  private static boolean includesWrite(
      Replica replica, Record record, CommitListReply.Entry commit) {
    long receiptPosition = Keys.computePosition(Keys.getReceiptKey(commit.getTransactionId()));
    return replica.getConfiguration().getPendingRevival().hasKeptRoute()
            && !commit.getHasKeptReceipt()
            && !Shards.containsPosition(replica.getShard(), receiptPosition)
        ? Records.getAttemptId(record) == commit.getAttemptId()
        : record.getTimestamp() >= commit.getTimestamp();
  }

  /**
   * Gives those of {@code commits} that this node owns an expired receipt, also if it has yet to
   * learn their outcome. The attempt stays the writer, so its remaining locks end with COMMIT.
   */
  static void expireCommits(ShardContext context, List<CommitListReply.Entry> commits) {
    for (CommitListReply.Entry commit : commits) {
      ByteString key = Keys.getReceiptKey(commit.getTransactionId());
      checkArgument(Keys.isReceiptKey(key), "transaction_id has %s bytes", key.size() - 1);
      Replica replica = context.replicas().findActiveReplica(Keys.computePosition(key));
      if (replica != null && !replica.isBelowDeleteWatermark(commit.getTransactionId())) {
        context
            .rows()
            .mergeRecord(
                Record.newBuilder()
                    .setKey(key)
                    .setVersion(EXPIRED_RECEIPT_VERSION)
                    .setTimestamp(commit.getTimestamp())
                    .setWriter(commit.getAttemptId())
                    .setValue(AbortedReceipts.EXPIRED.toByteString())
                    .build());
      }
    }
  }

  /**
   * Stores the COMMIT of each of {@code commits} of which the merged {@code shard} has no outcome.
   */
  static void restoreOutcomes(
      ShardContext context, long shard, List<CommitListReply.Entry> commits) {
    for (CommitListReply.Entry commit : commits) {
      LiveRow row = context.rows().getRow(Keys.getReceiptKey(commit.getTransactionId()));
      Register register = row.getRegister(commit.getAttemptId());
      if (Keys.isReceiptKey(row.getKey())
          && Shards.containsPosition(shard, row.getPosition())
          && commit.getTimestamp() > 0
          && row.getRecord().getVersion() == 0
          && !register.hasChosen()) {
        context.peer().countEvent("lost_outcomes_restored");
        context
            .rows()
            .putRegister(
                row,
                register.toBuilder()
                    .setChosen(Records.createCommit(commit.getTimestamp()))
                    .build());
      }
    }
  }

  private static List<Record> readRecords(RowStore rows, long position) {
    List<Record> records = new ArrayList<>();
    rows.getTable()
        .scanRegion(
            new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, position, position + 1),
            stored -> records.add(stored.parseRecord()));
    return records;
  }
}
