package org.quorate.node.replica.retention;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
 */
public final class RetentionSweep {
  /** The second watermark rises by at least this fraction of the retention, or to the first. */
  private static final int STEP_DIVISOR = 8;

  /** A shard that is not settled is asked again after this fraction of the retention. */
  private static final int RETRY_DIVISOR = 512;

  private final ShardContext context;
  private final Replica replica;
  private final long goalMillis;

  /** No ID below {@link #settledMillis} has a lock at a position below this one. */
  private long nextPosition;

  private long settledMillis;

  /** The running query, or the failed one until it may be repeated. */
  private @Nullable SettlementQuery query;

  private Timer retryTimer = Timer.NONE;

  public RetentionSweep(ShardContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    Configuration configuration = replica.getConfiguration();
    settledMillis = configuration.getLockWatermarkMillis();
    goalMillis =
        Math.min(
            settledMillis,
            configuration.getDeleteWatermarkMillis()
                + context.genesis().getRetentionMillis() / STEP_DIVISOR);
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
    return isComplete() ? settledMillis : replica.getConfiguration().getDeleteWatermarkMillis();
  }

  /** Returns whether raising the second watermark is worth a handoff of its own. */
  public boolean hasRowsToDelete() {
    if (!isComplete()) {
      return false;
    }
    Region expired = Region.coverShard(replica.getShard()).withOutcomesUpTo(settledMillis);
    return context.rows().getTable().sumRegion(expired).getRowCount() > 0
        || Iterables.any(
            context.rows().getPendingRows(expired.start(), expired.end()),
            row ->
                Keys.isReceiptKey(row.getKey())
                    && Keys.getCreationMillis(Keys.getTransactionId(row.getKey())) < settledMillis);
  }

  public void startIfDue() {
    if (query == null
        && !isComplete()
        && goalMillis > replica.getConfiguration().getDeleteWatermarkMillis()) {
      query = new SettlementQuery(context.peer(), nextPosition, goalMillis, this::handleReplies);
      query.start();
    }
  }

  public void close() {
    retryTimer.cancel();
    if (query != null) {
      query.close();
    }
  }

  private boolean isComplete() {
    return nextPosition == Shards.POSITION_LIMIT;
  }

  private void handleReplies(List<SettlementReply> replies) {
    if (replies.isEmpty()) {
      long delayMillis = context.genesis().getRetentionMillis() / RETRY_DIVISOR;
      retryTimer = context.peer().schedule(delayMillis, () -> query = null);
      return;
    }
    query = null;
    long provenMillis = replies.get(0).getDeleteWatermarkMillis();
    if (provenMillis >= goalMillis) {
      // That shard's own sweep has asked all shards.
      settledMillis = Math.min(provenMillis, replica.getConfiguration().getLockWatermarkMillis());
      nextPosition = Shards.POSITION_LIMIT;
    } else {
      replies.forEach(reply -> settledMillis = Math.min(settledMillis, reply.getSettledMillis()));
      nextPosition = Shards.getEnd(replies.get(0).getShard());
    }
    if (isComplete()) {
      context.peer().countEvent("retention_sweeps");
    }
    startIfDue();
  }
}
