package org.quorate.node.sync;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.RowRegion;

/**
 * Merges the records, locks and registers that one peer holds, for a resumption or a revival.
 *
 * <p>The locks and registers come first, so one that ends meanwhile arrives as its record. No delta
 * is needed, which would repeat all that a stale source is merging itself.
 */
public final class RecoveryPull {
  /** A shard waits for these pulls, and their time is that of their round trips. */
  private static final int EXTRA_PAGE_COUNT = RangePull.MAX_WINDOW_PAGE_COUNT - 1;

  private final ShardContext context;
  private final Peer source;
  private final RoleId replica;
  private final Consumer<@Nullable RoleState> onEnd;
  private Timer timer = Timer.NONE;
  private @Nullable RoleState sourceState;

  /** What the source has lacked at any page, although it may be repaired before the last. */
  private final Set<RowRegion> lostRegions = new LinkedHashSet<>();

  /**
   * Creates a pull that passes the source's replica state to {@code onEnd}, or null if it fails.
   */
  public RecoveryPull(
      ShardContext context, Peer source, RoleId replica, Consumer<@Nullable RoleState> onEnd) {
    this.context = context;
    this.source = source;
    this.replica = replica;
    this.onEnd = onEnd;
  }

  public void start() {
    requestPendingRows(
        DeltaRequest.newBuilder().setStart(Shards.getStart(replica.getShard())), this::pullRecords);
  }

  public void close() {
    timer.cancel();
  }

  private void pullRecords(ChangeCursor cursor) {
    // An owner does not vote on the outcomes that it has deferred, so it resumes without them.
    Replica own = context.replicas().findReplica(replica);
    PendingRanges ranges =
        new PendingRanges(
            OutcomeBackfill.listRegions(
                context, replica.getShard(), own == null ? null : own.getMissingOutcomes()));
    RangePull pull =
        new RangePull(
            context,
            source,
            RangeRequest.newBuilder().setRole(replica).setTrackChanges(true).setIsRecovery(true),
            ranges,
            new Semaphore(EXTRA_PAGE_COUNT));
    pull.setCursor(cursor);
    timer = pull::close;
    pull.start(
        isFinished -> {
          if (isFinished) {
            // The last position suffices to show that one process, in one state, served every page.
            requestPendingRows(
                DeltaRequest.newBuilder()
                    .setCursor(cursor)
                    .setStart(Shards.getEnd(replica.getShard()) - 1),
                unused -> onEnd.accept(sourceState));
          } else {
            onEnd.accept(null);
          }
        });
  }

  private void requestPendingRows(DeltaRequest.Builder request, Consumer<ChangeCursor> onSuccess) {
    timer =
        new DeltaPull(
                context,
                source,
                this::mergePage,
                cursor -> {
                  if (cursor == null) {
                    onEnd.accept(null);
                  } else {
                    onSuccess.accept(cursor);
                  }
                })
            .start(request.setRole(replica).setShard(replica.getShard()).setIsRecovery(true));
  }

  private void mergePage(DeltaReply reply) {
    reply.getRowsList().forEach(context.rows()::mergeRow);
    lostRegions.addAll(reply.getRoleState().getLostRegionsList());
    sourceState =
        reply.getRoleState().toBuilder().clearLostRegions().addAllLostRegions(lostRegions).build();
  }
}
