package org.quorate.node.sync;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.RangeRequest;

/** Compares each active shard with co-owners now and then, so that rarely read records heal. */
public final class Reconciler {
  private static final long MIN_INTERVAL_MILLIS = 20_000;

  /** After this many turns without a write by any co-owner, only one turn in this many is used. */
  private static final int IDLE_ROUND_COUNT = 8;

  private final ShardContext context;
  private final Replica replica;
  private Timer timer;
  private long sequenceSum;
  private int idleRoundCount;

  public Reconciler(ShardContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    timer = schedulePull();
  }

  public void close() {
    timer.cancel();
  }

  private Timer schedulePull() {
    return context
        .peer()
        .schedule(
            MIN_INTERVAL_MILLIS + context.peer().drawDelayMillis(MIN_INTERVAL_MILLIS),
            this::startPull);
  }

  private void startPull() {
    List<Peer> others = new ArrayList<>(replica.getOwners());
    others.remove(replica.getOwnerIndex());
    if (others.isEmpty()) {
      return;
    }
    if (pollIdleRound()
        || context.store().isBacklogged()
        || context.peer().environment().load().isOverloaded()) {
      timer = schedulePull();
      return;
    }
    Collections.rotate(others, -context.peer().environment().random().nextInt(others.size()));
    // With this node they are a majority, which includes an owner of every commit's quorum.
    pullFromNextOwner(others.iterator(), replica.getQuorumSize() - 1);
  }

  /** Compares with one of {@code owners} at a time, until {@code remainingCount} have answered. */
  private void pullFromNextOwner(Iterator<Peer> owners, int remainingCount) {
    Peer source = Iterators.find(owners, this::isAnswering, null);
    if (remainingCount == 0 || source == null) {
      timer = schedulePull();
      return;
    }
    RangePull pull =
        new RangePull(
            context,
            source,
            RangeRequest.newBuilder().setRole(replica.getId()),
            new PendingRanges(
                OutcomeBackfill.listRegions(
                    context, replica.getShard(), replica.getMissingOutcomes())),
            new Semaphore(0));
    timer = pull::close;
    pull.start(
        isFinished -> {
          context.peer().countEvent("reconciliations");
          pullFromNextOwner(owners, remainingCount - (isFinished ? 1 : 0));
        });
  }

  private boolean isAnswering(Peer owner) {
    return !replica.getViews().get(replica.getOwners().indexOf(owner)).health.hasMissedHeartbeat();
  }

  /** Counts a turn, and returns whether it is skipped because no co-owner has written for long. */
  private boolean pollIdleRound() {
    long sum = 0;
    for (Replica.OwnerView view : replica.getViews()) {
      sum += view.health.getWriteSequence();
    }
    idleRoundCount = sum == sequenceSum ? idleRoundCount + 1 : 0;
    sequenceSum = sum;
    return idleRoundCount > IDLE_ROUND_COUNT && idleRoundCount % IDLE_ROUND_COUNT != 0;
  }
}
