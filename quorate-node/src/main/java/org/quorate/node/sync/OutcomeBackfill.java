package org.quorate.node.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RolePhase;

/**
 * Copies old outcomes after a new owner has begun to serve, one shard at a time. They are most of a
 * shard's rows, and only a late retry reads one.
 *
 * <p>Until then the owner neither votes nor answers on their IDs, takes no part in choosing
 * successors, and does not count towards the deletion of its predecessors' copies.
 */
public final class OutcomeBackfill {
  /** Shards take turns, so that one without a source delays no other. A copy keeps its progress. */
  private static final long TIME_SLICE_MILLIS = 30_000;

  /**
   * A short outage is over by then, and its shards have returned to owners that have the outcomes.
   */
  private static final long DELAY_MILLIS = 100_000;

  /** After the failure of one owner, a small copy waits only for that node's restart. */
  private static final long SMALL_COPY_DELAY_MILLIS = 36_000;

  private static final long SMALL_COPY_BYTES = 2 << 20;

  /** The time for the owners of a new epoch to become active and report it. */
  private static final long ACTIVATION_TIMEOUT_MILLIS = 5_000;

  private static final int EXTRA_PAGE_COUNT = 20;

  private final ShardContext context;

  /** When this node began to own each shard without its old outcomes. It outlasts epochs. */
  private final Map<Long, Long> startMillisByShard = new HashMap<>();

  private @Nullable ShardCopy copy;
  private long sliceStartMillis;
  private int sliceCount;

  OutcomeBackfill(ShardContext context) {
    this.context = context;
  }

  /** Returns the outcomes of {@code shard} that are at least one whole period old. */
  static Region findOldOutcomes(ShardContext context, long shard) {
    int firstPeriod = Region.computePeriod(0);
    int endPeriod =
        Math.max(firstPeriod, Region.computePeriod(context.peer().clock().getIdMillis()) - 1);
    return Region.coverShard(shard).withPeriods(firstPeriod, endPeriod);
  }

  /** Returns the regions of {@code shard}, except for {@code missingOutcomes}. */
  static List<Region> listRegions(
      ShardContext context, long shard, @Nullable Region missingOutcomes) {
    return missingOutcomes == null
        ? listRegions(findOldOutcomes(context, shard), /* includesOld= */ true)
        : listRegions(missingOutcomes, /* includesOld= */ false);
  }

  /** Returns the records and the outcomes at the positions of {@code old}, divided at its end. */
  static List<Region> listRegions(Region old, boolean includesOld) {
    Region records = old.withPeriod(Region.RECORD_PERIOD);
    Region recent = old.withPeriods(old.endPeriod(), Region.PERIOD_LIMIT);
    return includesOld ? ImmutableList.of(records, recent, old) : ImmutableList.of(records, recent);
  }

  void handleTick() {
    long nowMillis = context.getMonotonicMillis();
    List<Replica> due = new ArrayList<>(context.replicas().getReplicas());
    due.removeIf(
        replica ->
            replica.getStored().getActivated() && !replica.getStored().hasDeferredOutcomes());
    startMillisByShard.keySet().retainAll(Lists.transform(due, Replica::getShard));
    due.forEach(replica -> startMillisByShard.putIfAbsent(replica.getShard(), nowMillis));
    due.removeIf(replica -> !replica.holdsState() || canWait(replica));
    if (copy != null) {
      copy.handleTick();
      if (due.isEmpty() || (due.size() > 1 && nowMillis - sliceStartMillis > TIME_SLICE_MILLIS)) {
        copy.close();
      }
    }
    if ((copy == null || copy.isClosed()) && !due.isEmpty()) {
      sliceStartMillis = nowMillis;
      Replica replica = due.get(IntMath.mod(sliceCount++, due.size()));
      copy = ShardCopy.startBackfill(context, replica, new Semaphore(EXTRA_PAGE_COUNT));
    }
  }

  /** Returns whether the delay still runs, and a quorum of 7 owners serves the old outcomes. */
  private boolean canWait(Replica replica) {
    long nowMillis = context.getMonotonicMillis();
    boolean isReplicaNew = nowMillis - replica.getCreatedMillis() < ACTIVATION_TIMEOUT_MILLIS;
    int servingCount = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (index != replica.getOwnerIndex()
          && servesOldOutcomes(replica.getViews().get(index), isReplicaNew)) {
        servingCount++;
      }
    }
    long missingBytes = replica.getStored().getDeferredOutcomeBytes();
    boolean isSmallCopy =
        servingCount == Shards.OWNER_COUNT - 1
            && missingBytes > 0
            && missingBytes <= SMALL_COPY_BYTES;
    long delayMillis = isSmallCopy ? SMALL_COPY_DELAY_MILLIS : DELAY_MILLIS;
    return servingCount >= Shards.getQuorumSize(Shards.OWNER_COUNT)
        && nowMillis - requireNonNull(startMillisByShard.get(replica.getShard())) < delayMillis;
  }

  /** If {@code isReplicaNew}, an owner that has yet to report its activation counts too. */
  private static boolean servesOldOutcomes(Replica.OwnerView view, boolean isReplicaNew) {
    boolean isInactive =
        view.phase == RolePhase.ROLE_ABSENT || view.phase == RolePhase.ROLE_JOINING;
    return !view.isFailed()
        && !view.health.isDiskFailing()
        && !view.lacksOutcomes
        && view.phase != RolePhase.ROLE_SUSPENDED
        && (isReplicaNew || !isInactive);
  }
}
