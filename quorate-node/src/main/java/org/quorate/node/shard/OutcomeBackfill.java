package org.quorate.node.shard;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.Region;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StageRequest;

/**
 * Copies old outcomes after a new owner has begun to serve, one shard at a time. They are most of a
 * shard's rows, and only a late retry reads one.
 *
 * <p>Until then the owner neither votes nor answers on their IDs, is no source of a copy, takes no
 * part in choosing successors, and does not count towards the deletion of its predecessors' copies.
 */
final class OutcomeBackfill {
  /** Shards take turns, so that one without a source delays no other. A copy keeps its progress. */
  private static final long TURN_MILLIS = 60_000;

  /**
   * A short outage is over by then, and its shards have returned to owners that have the outcomes.
   */
  private static final long DELAY_MILLIS = 120_000;

  private final ShardContext context;
  private @Nullable ShardCopy copy;
  private long idleMillis;
  private long turnStartMillis;
  private int turnCount;

  OutcomeBackfill(ShardContext context) {
    this.context = context;
    idleMillis = context.getMonotonicMillis();
  }

  /** Names the outcomes that are at least one whole period old in {@code request}. */
  static void offerDeferral(ShardContext context, StageRequest.Builder request) {
    int firstPeriod = Region.computePeriod(0);
    int endPeriod =
        Math.max(firstPeriod, Region.computePeriod(context.peer().clock().getIdMillis()) - 1);
    Region old = Region.coverShard(request.getShard()).withPeriods(firstPeriod, endPeriod);
    request
        .setOldOutcomes(old.encode())
        .setOldOutcomeBytes(context.rows().getTable().sumRegion(old).getByteCount());
  }

  /** Returns the old outcomes of {@code request} if this node lacks more than a page of them. */
  static @Nullable Region selectDeferredOutcomes(ShardContext context, StageRequest request) {
    Region old = Region.decode(request.getOldOutcomes());
    long missingBytes =
        request.getOldOutcomeBytes() - context.rows().getTable().sumRegion(old).getByteCount();
    return missingBytes > CopyServer.PAGE_BYTES ? old : null;
  }

  void handleTick() {
    List<Role> waiting =
        ImmutableList.copyOf(
            Iterables.filter(
                context.roles().getRoles(),
                role -> role.holdsState() && role.state.hasDeferredOutcomes()));
    long nowMillis = context.getMonotonicMillis();
    if (waiting.isEmpty()) {
      idleMillis = nowMillis;
    }
    if (copy != null) {
      copy.handleTick();
      if (waiting.size() > 1 && nowMillis - turnStartMillis > TURN_MILLIS) {
        copy.close();
      }
    }
    if ((copy == null || copy.isClosed())
        && !waiting.isEmpty()
        && (nowMillis - idleMillis >= DELAY_MILLIS || !Iterables.all(waiting, this::canWait))) {
      turnStartMillis = nowMillis;
      copy =
          ShardCopy.startBackfill(context, waiting.get(IntMath.mod(turnCount++, waiting.size())));
    }
  }

  /** Returns whether the other owners are a quorum for old IDs with one to spare. */
  private boolean canWait(Role role) {
    Iterable<Role.OwnerView> complete =
        Iterables.filter(
            role.views,
            view ->
                !view.isFailed() && !view.lacksOutcomes && view.phase != RolePhase.ROLE_SUSPENDED);
    // This node's own view is among them.
    return Iterables.size(complete) - 1 > role.getQuorumSize();
  }
}
