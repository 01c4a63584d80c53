package org.quorate.client.revival;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.ReceiptLockReply;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.protocol.wire.ReceiptPageRequest;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;

/**
 * Expires the ID of each commit whose first write is unknown or missing from a closed shard, so
 * that no ID resolves as committed without any of its writes. The receipt may be in any shard.
 *
 * <p>Invariant: the scan passes a page only when a quorum has listed no such commit in it.
 */
final class LostCommitExpiry {
  private static final int MAX_PARALLEL_SHARD_COUNT = 32;

  /** A quorum's pages can differ, and their union would exceed the largest message. */
  private static final int MAX_BATCH_COMMIT_COUNT = 2_048;

  private final PeerContext context;
  private final List<Configuration> closed;
  private final ShardTasks tasks;
  private long minLostTimestamp = Records.TIMESTAMP_LIMIT;

  LostCommitExpiry(PeerContext context, List<Configuration> closed) {
    this.context = context;
    this.closed = closed;
    this.tasks =
        new ShardTasks(
            context, MAX_PARALLEL_SHARD_COUNT, shard -> new ShardScan(shard).requestPage());
  }

  /**
   * Starts to check the receipts of {@code shards}, which cover all positions.
   *
   * @param callback gets null, or the reason why the check is incomplete
   */
  void start(Collection<Long> shards, Consumer<@Nullable String> callback) {
    tasks.startTasks(shards, callback);
  }

  /** Returns the timestamp of the oldest commit whose write a closed shard lacks, or the limit. */
  long getMinLostTimestamp() {
    return minLostTimestamp;
  }

  /**
   * Returns whether the receipt of {@code commit} is in a closed shard that was kept against the
   * same rival as {@code configuration}. That rival overlaps both shards, so no client has used its
   * route for one and the kept route for the other.
   */
  private boolean hasKeptReceipt(Configuration configuration, CommitListReply.Entry commit) {
    PendingRevival pending = configuration.getPendingRevival();
    long position = Keys.computePosition(Keys.getReceiptKey(commit.getTransactionId()));
    return pending.hasDiscardedRole()
        && Iterables.any(
            closed,
            other ->
                Shards.containsPosition(other.getRoute().getShard(), position)
                    && other
                        .getPendingRevival()
                        .getDiscardedRole()
                        .equals(pending.getDiscardedRole()));
  }

  private final class ShardScan {
    private final long shard;
    private final Set<CommitListReply.Entry> lostCommits = new LinkedHashSet<>();
    private long position;
    private int period = 1;

    /** The lowest later period that a page of {@code period} has named. */
    private int nextPeriod = Integer.MAX_VALUE;

    private long pageEnd;
    private int pendingCheckCount;

    ShardScan(long shard) {
      this.shard = shard;
      this.position = Shards.getStart(shard);
    }

    void requestPage() {
      ReceiptPageRequest.Builder page =
          ReceiptPageRequest.newBuilder()
              .setEnd(Shards.getEnd(shard))
              .setPeriod(period)
              .addAllClosedShards(Lists.transform(closed, held -> held.getRoute().getShard()))
              .addAllLostCommits(Iterables.limit(lostCommits, MAX_BATCH_COMMIT_COUNT));
      lostCommits.clear();
      tasks.startQuery(
          shard,
          ReceiptLockRequest.newBuilder().setPosition(position).setPage(page).build(),
          this::checkPages);
    }

    private void checkPages(List<ReceiptLockReply> replies) {
      pageEnd = Shards.POSITION_LIMIT;
      Set<CommitListReply.Entry> commits = new LinkedHashSet<>();
      for (CommitListReply page : Lists.transform(replies, ReceiptLockReply::getPage)) {
        pageEnd = Math.min(pageEnd, page.getCoveredEnd());
        if (page.getNextPeriod() > period) {
          nextPeriod = Math.min(nextPeriod, page.getNextPeriod());
        }
        commits.addAll(page.getEntriesList());
      }
      lostCommits.addAll(Sets.filter(commits, commit -> commit.getFirstWritePosition() == 0));
      commits.removeAll(lostCommits);
      for (Configuration configuration : closed) {
        long closedShard = configuration.getRoute().getShard();
        Iterables.partition(
                Sets.filter(
                    commits,
                    commit -> Shards.containsPosition(closedShard, commit.getFirstWritePosition())),
                MAX_BATCH_COMMIT_COUNT)
            .forEach(batch -> findLostWrites(configuration, batch));
      }
      continueIfChecked();
    }

    private void findLostWrites(Configuration configuration, List<CommitListReply.Entry> commits) {
      pendingCheckCount++;
      new StepPoll(
              context,
              Peer.decode(configuration.getRoute().getOwners(0)),
              ReviveRequest.newBuilder()
                  .setStep(ReviveRequest.Step.FIND_LOST_WRITES)
                  .setConfiguration(configuration)
                  .addAllCommits(
                      Lists.transform(
                          commits,
                          commit ->
                              commit.toBuilder()
                                  .setHasKeptReceipt(hasKeptReceipt(configuration, commit))
                                  .build())),
              reply -> {
                if (reply.getResult() != ReviveReply.Result.DONE) {
                  tasks.failTasks(
                      "the owner of "
                          + RevivalReport.formatShard(configuration.getRoute().getShard())
                          + " stopped answering or restarted");
                }
                for (CommitListReply.Entry commit : reply.getLostCommitsList()) {
                  lostCommits.add(commit);
                  minLostTimestamp = Math.min(minLostTimestamp, commit.getTimestamp());
                }
                pendingCheckCount--;
                continueIfChecked();
              })
          .sendRequest();
    }

    private void continueIfChecked() {
      if (pendingCheckCount > 0) {
        return;
      }
      if (lostCommits.isEmpty()) {
        position = pageEnd;
      }
      if (position >= Shards.getEnd(shard)) {
        position = Shards.getStart(shard);
        period = nextPeriod;
        nextPeriod = Integer.MAX_VALUE;
      }
      if (period == Integer.MAX_VALUE) {
        tasks.finishTask();
      } else {
        requestPage();
      }
    }
  }
}
