package org.quorate.client.revival;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.ReviveReply.Result;

/**
 * Runs the {@link Revival}s of several shards at once, because each mostly awaits timeouts. They
 * share one ID, so that a conflict keeps or discards them together.
 */
public final class RevivalBatch {
  /** Below the number of merges that one node tracks, because one node may own every shard. */
  private static final int MAX_PARALLEL_COUNT = 64;

  private final PeerContext context;
  private final List<RevivalPlan> plans;
  private final Consumer<List<Result>> callback;
  private final List<Result> results;
  private final long revivalId;
  private final List<CommitListReply.Entry> commits;
  private int startedCount;
  private int finishedCount;

  private RevivalBatch(
      PeerContext context,
      List<RevivalPlan> plans,
      List<CommitListReply.Entry> commits,
      Consumer<List<Result>> callback) {
    this.context = context;
    this.plans = plans;
    this.commits = commits;
    this.revivalId = RevivalIds.createId(context.environment());
    this.callback = callback;
    this.results = new ArrayList<>(Collections.nCopies(plans.size(), Result.PENDING));
  }

  /** Passes the results of {@code plans}, in their order. */
  public static void reviveShards(
      PeerContext context,
      NetworkStatus status,
      List<RevivalPlan> plans,
      Consumer<List<Result>> callback) {
    if (plans.isEmpty()) {
      callback.accept(ImmutableList.of());
      return;
    }
    new LostOutcomeSearch(context, plans, status.listReachablePeers())
        .start(commits -> new RevivalBatch(context, plans, commits, callback).startRevivals());
  }

  private void startRevivals() {
    while (startedCount < Math.min(plans.size(), finishedCount + MAX_PARALLEL_COUNT)) {
      int index = startedCount++;
      Revival.reviveShard(
          context,
          plans.get(index),
          revivalId,
          commits,
          result -> {
            results.set(index, result);
            finishedCount++;
            startRevivals();
          });
    }
    if (finishedCount == plans.size()) {
      callback.accept(ImmutableList.copyOf(results));
    }
  }
}
