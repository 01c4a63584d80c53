package org.quorate.node.shard;

import java.util.ArrayList;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;

/** Compares each active shard with a co-owner now and then, so that rarely read records heal. */
final class Reconciler {
  private static final long MIN_INTERVAL_MILLIS = 20_000;

  /** After this many turns without a write by any co-owner, only one turn in this many is used. */
  private static final int IDLE_TURN_COUNT = 8;

  private final ShardContext context;
  private final Role role;
  private Timer timer;
  private long sequenceSum;
  private int idleTurnCount;

  Reconciler(ShardContext context, Role role) {
    this.context = context;
    this.role = role;
    timer = schedulePull();
  }

  void close() {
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
    List<Peer> others = new ArrayList<>(role.getOwners());
    others.remove(role.getOwnerIndex());
    if (others.isEmpty()) {
      return;
    }
    if (pollIdleTurn()
        || role.missingOutcomes != null
        || context.store().isBacklogged()
        || context.peer().environment().load().isOverloaded()) {
      timer = schedulePull();
      return;
    }
    RangePull pull =
        new RangePull(
            context,
            others.get(context.peer().environment().random().nextInt(others.size())),
            role.id,
            Shards.getStart(role.getShard()),
            Shards.getEnd(role.getShard()),
            /* tracksChanges= */ false);
    timer = pull::close;
    pull.start(
        isFinished -> {
          context.peer().countEvent("reconciliations");
          timer = schedulePull();
        });
  }

  /** Counts a turn, and returns whether it is skipped because no co-owner has written for long. */
  private boolean pollIdleTurn() {
    long sum = 0;
    for (Role.OwnerView view : role.views) {
      sum += view.health.getWriteSequence();
    }
    idleTurnCount = sum == sequenceSum ? idleTurnCount + 1 : 0;
    sequenceSum = sum;
    return idleTurnCount > IDLE_TURN_COUNT && idleTurnCount % IDLE_TURN_COUNT != 0;
  }
}
