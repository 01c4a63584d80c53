package org.quorate.node.replica.retention;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.Region;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.SettlementReply;

/**
 * Establishes how far a replica's second watermark may rise (R10).
 *
 * <p>No owner grants a lock to an ID below its shard's first watermark, and an active owner has
 * merged a sealed majority of the last epoch. For each older attempt that can ever commit in the
 * shard, it therefore holds the lock or the result. Once a quorum of every shard holds no such
 * lock, every older commit is applied at a quorum of each of its records.
 *
 * <p>Only the first shard asks all shards. Its second watermark is the proof for the others.
 */
public final class RetentionSweep {
  /** The second watermark rises by at least this fraction of the retention, or to the first. */
  private static final int STEP_DIVISOR = 8;

  /** A shard that is not settled is asked again after this fraction of the retention. */
  private static final int RETRY_DIVISOR = 512;

  private static final int MAX_QUERY_COUNT = 32;

  private final ShardContext context;
  private final Replica replica;
  private final boolean isFirstShard;
  private final long goalMillis;

  /** With the keys of {@link #cancellersByRange}, the prefixes that are not known to be settled. */
  private final Deque<Long> unaskedRanges = new ArrayDeque<>(ImmutableList.of(Shards.ROOT));

  /** Ends each running query, or the delay before its repetition. */
  private final Map<Long, Runnable> cancellersByRange = new TreeMap<>();

  /** No ID below this time has a lock in the other prefixes. */
  private long settledMillis;

  /** No ID below this time has a lock anywhere. At most the first watermark. */
  private long provenMillis;

  public RetentionSweep(ShardContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    Configuration configuration = replica.getConfiguration();
    isFirstShard = Shards.getStart(replica.getShard()) == 0;
    settledMillis = configuration.getLockWatermarkMillis();
    provenMillis = configuration.getDeleteWatermarkMillis();
    goalMillis =
        Math.min(
            settledMillis, provenMillis + context.genesis().getRetentionMillis() / STEP_DIVISOR);
  }

  /** Tells the sender below which ID time this owner has settled every attempt in one shard. */
  public static void handleRequest(ShardContext context, Peer sender, Message message) {
    long position = message.getSettlementRequest().getPosition();
    checkArgument(
        position >= 0 && position < Shards.POSITION_LIMIT, "invalid position %s", position);
    Replica replica = context.replicas().findActiveReplica(position);
    if (replica == null || context.store().isBacklogged()) {
      return;
    }
    long settledMillis = replica.getConfiguration().getLockWatermarkMillis();
    long shard = replica.getShard();
    for (LiveRow row :
        context.rows().getPendingRows(Shards.getStart(shard), Shards.getEnd(shard))) {
      for (RecordLock lock : row.getLocks()) {
        settledMillis = Math.min(settledMillis, Keys.getCreationMillis(lock.getTransactionId()));
      }
    }
    SettlementReply.Builder reply =
        SettlementReply.newBuilder()
            .setVoter(replica.getVoter())
            .setShard(shard)
            .setSettledMillis(settledMillis)
            .setDeleteWatermarkMillis(replica.getConfiguration().getDeleteWatermarkMillis());
    // The ends of the earlier locks have to survive a power loss.
    context
        .store()
        .sync(
            () ->
                context
                    .peer()
                    .sendReply(sender, message, Message.newBuilder().setSettlementReply(reply)));
  }

  /** Returns the second watermark for the next configuration. */
  public long getDeleteWatermarkMillis() {
    return provenMillis;
  }

  /** Returns whether raising the second watermark is worth a handoff of its own. */
  public boolean isHandoffDue() {
    if (provenMillis <= replica.getConfiguration().getDeleteWatermarkMillis()) {
      return false;
    }
    Region expired = Region.coverShard(replica.getShard()).withOutcomesUpTo(provenMillis);
    return (isFirstShard && replica.getShard() != Shards.ROOT)
        || context.rows().getTable().sumRegion(expired).getRowCount() > 0
        || Iterables.any(
            context.rows().getPendingRows(expired.start(), expired.end()),
            row ->
                Keys.isReceiptKey(row.getKey())
                    && Keys.getCreationMillis(Keys.getTransactionId(row.getKey())) < provenMillis);
  }

  public void startIfDue() {
    while (provenMillis < replica.getConfiguration().getLockWatermarkMillis()
        && cancellersByRange.size() < MAX_QUERY_COUNT
        && !unaskedRanges.isEmpty()) {
      long range = unaskedRanges.remove();
      SettlementQuery query =
          new SettlementQuery(
              context.peer(),
              Shards.getStart(range),
              isFirstShard ? goalMillis : 0,
              replies -> handleReplies(range, replies));
      cancellersByRange.put(range, query::close);
      query.start();
    }
  }

  public void close() {
    cancellersByRange.values().forEach(Runnable::run);
  }

  private void handleReplies(long range, List<SettlementReply> replies) {
    if (replies.isEmpty()) {
      repeatLater(range);
    } else if (isFirstShard) {
      recordSettlement(range, replies);
    } else {
      long firstShardMillis = replies.get(0).getDeleteWatermarkMillis();
      provenMillis = Math.max(provenMillis, Math.min(settledMillis, firstShardMillis));
      repeatLater(range);
    }
  }

  private void recordSettlement(long range, List<SettlementReply> replies) {
    cancellersByRange.remove(range);
    replies.forEach(reply -> settledMillis = Math.min(settledMillis, reply.getSettledMillis()));
    // The rest of the range consists of the siblings of the shard and of its ancestors.
    for (long shard = replies.get(0).getShard(); shard > range; shard /= 2) {
      unaskedRanges.add(shard + 1);
    }
    if (unaskedRanges.isEmpty() && cancellersByRange.isEmpty()) {
      provenMillis = settledMillis;
      context.peer().countEvent("retention_sweeps");
    }
    startIfDue();
  }

  private void repeatLater(long range) {
    Timer timer =
        context
            .peer()
            .schedule(
                context.genesis().getRetentionMillis() / RETRY_DIVISOR,
                () -> {
                  cancellersByRange.remove(range);
                  unaskedRanges.add(range);
                });
    cancellersByRange.put(range, timer::cancel);
  }
}
