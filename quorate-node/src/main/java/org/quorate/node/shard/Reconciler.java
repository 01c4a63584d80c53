package org.quorate.node.shard;

import java.util.ArrayList;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;

/** Compares each active shard with a co-owner now and then, so that rarely read records heal. */
final class Reconciler {
  private static final long MIN_INTERVAL_MILLIS = 20_000;

  private final ShardContext context;
  private final Role role;
  private Timer timer;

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
    if (role.missingOutcomes != null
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
}
