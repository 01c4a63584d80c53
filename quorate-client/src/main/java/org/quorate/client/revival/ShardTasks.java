package org.quorate.client.revival;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.ReceiptLockReply;
import org.quorate.protocol.wire.ReceiptLockRequest;

/** Runs one task of {@link ReceiptQuery} calls for each shard, until all end or one fails. */
final class ShardTasks {
  private final PeerContext context;
  private final int maxRunningCount;
  private final LongConsumer task;
  private final Queue<Long> waitingShards = new ArrayDeque<>();
  private final List<ReceiptQuery> queries = new ArrayList<>();
  private Consumer<@Nullable String> callback = failure -> {};
  private int runningCount;
  private boolean hasFailed;

  ShardTasks(PeerContext context, int maxRunningCount, LongConsumer task) {
    this.context = context;
    this.maxRunningCount = maxRunningCount;
    this.task = task;
  }

  /**
   * Starts the tasks of {@code shards}, which cover all positions and may have split since.
   *
   * @param callback gets null, or the first failure
   */
  void startTasks(Collection<Long> shards, Consumer<@Nullable String> callback) {
    this.callback = callback;
    waitingShards.addAll(shards);
    startWaitingTasks();
  }

  /** Starts a query for the task of {@code shard}, unless a task has failed. */
  void startQuery(
      long shard, ReceiptLockRequest request, Consumer<List<ReceiptLockReply>> onQuorum) {
    if (hasFailed) {
      return;
    }
    ReceiptQuery query =
        new ReceiptQuery(
            context,
            request,
            onQuorum,
            problem -> failTasks(RevivalReport.formatShard(shard) + " " + problem));
    queries.removeIf(ReceiptQuery::isClosed);
    queries.add(query);
    query.start();
  }

  void finishTask() {
    runningCount--;
    if (!hasFailed) {
      startWaitingTasks();
    }
  }

  void failTasks(String failure) {
    if (!hasFailed) {
      hasFailed = true;
      queries.forEach(ReceiptQuery::close);
      callback.accept(failure);
    }
  }

  private void startWaitingTasks() {
    while (runningCount < maxRunningCount && !waitingShards.isEmpty()) {
      runningCount++;
      task.accept(waitingShards.remove());
    }
    if (runningCount == 0) {
      callback.accept(null);
    }
  }
}
