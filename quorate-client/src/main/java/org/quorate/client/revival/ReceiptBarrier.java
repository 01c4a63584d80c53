package org.quorate.client.revival;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.protocol.wire.Route;

/**
 * Waits until every attempt that may have a lock of a stopped chain has ended, in every shard. Such
 * an attempt has its receipt's lock by now, or learns of this barrier from that lock's grants and
 * asks for its read locks again. A COMMIT ends that lock only once its writes are delivered.
 */
final class ReceiptBarrier {
  /** Lets a lost majority that has just returned cause a conflict before the shard opens. */
  private static final long START_DELAY_MILLIS = 3_000;

  private static final int MAX_PARALLEL_QUERY_COUNT = 256;

  /** After the move of a network every shard is revived, and all routes would be quadratic. */
  private static final int MAX_SENT_ROUTE_COUNT = 8;

  private final PeerContext context;
  private final long barrierId;
  private final List<Route> revivedRoutes;
  private final ShardTasks tasks;
  private final Consumer<@Nullable String> callback;

  /** Creates a barrier whose {@code callback} gets null, or the reason why it has given up. */
  ReceiptBarrier(
      PeerContext context, List<Route> revivedRoutes, Consumer<@Nullable String> callback) {
    this.context = context;
    this.barrierId = context.environment().random().nextLong();
    this.revivedRoutes = ImmutableList.copyOf(Iterables.limit(revivedRoutes, MAX_SENT_ROUTE_COUNT));
    this.tasks =
        new ShardTasks(
            context,
            MAX_PARALLEL_QUERY_COUNT,
            shard -> waitForLocks(shard, Shards.getStart(shard)));
    this.callback = callback;
  }

  /** Starts to wait for {@code shards}, which cover all positions and may have split since. */
  void start(Collection<Long> shards) {
    context.schedule(START_DELAY_MILLIS, () -> tasks.startTasks(shards, callback));
  }

  private void waitForLocks(long shard, long position) {
    ReceiptLockRequest request =
        ReceiptLockRequest.newBuilder()
            .setBarrierId(barrierId)
            .setPosition(position)
            .addAllRevivedRoutes(revivedRoutes)
            .build();
    tasks.startQuery(
        shard,
        request,
        replies -> {
          long end = Shards.getEnd(replies.get(0).getVoter().getShard());
          if (end < Shards.getEnd(shard)) {
            waitForLocks(shard, end);
          } else {
            tasks.finishTask();
          }
        });
  }
}
