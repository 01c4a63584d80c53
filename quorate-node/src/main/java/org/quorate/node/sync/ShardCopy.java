package org.quorate.node.sync;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Row;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a shard from the owners of one configuration: first in the background, and then, once the
 * handoff is chosen, up to their sealed state. The replica becomes active with a sealed majority,
 * or with one owner that is or was active in the new epoch.
 *
 * <p>The same rule applies to the old outcomes, with only the sources that have them. A copy defers
 * them to a second one if many are missing, or if too few such sources answer.
 */
final class ShardCopy {

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardCopy.class);
  private static final int LOOKUP_TICKS = 5;
  private static final long STRAGGLER_MILLIS = 2_000;

  /** After this long without a sealed majority, the new epoch's active owners are tried too. */
  private static final long FALLBACK_MILLIS = 3_000;

  /**
   * After this long without enough sources of the old outcomes, a replica activates without them.
   */
  private static final long OUTCOME_TIMEOUT_MILLIS = 2 * FALLBACK_MILLIS;

  private final ShardContext context;
  private final RoleId sourceReplica;
  private final int quorumSize;
  private final long shard;
  private final List<SourceCopy> sources = new ArrayList<>();
  private final Map<Integer, SourceCopy> fallbacksByOwnerIndex = new TreeMap<>();

  private final Semaphore pagePermits;
  private final Region oldOutcomes;
  private final boolean isBackfill;
  private boolean requiresOutcomes;
  private boolean defersOutcomes;

  /** A node with no copy first fetches each of these ranges from just one source. */
  private @Nullable PendingRanges firstCopy;

  private long requestedMillis;
  private long majorityMillis = Long.MAX_VALUE;
  private long joinMillis;
  private int tickCount;
  private @Nullable Replica joiningReplica;
  private @Nullable Handoff handoff;
  private long missingOutcomeBytes;
  private boolean isClosed;

  private ShardCopy(
      ShardContext context,
      Configuration source,
      long shard,
      @Nullable Region backfilled,
      Semaphore pagePermits) {
    this.isBackfill = backfilled != null;
    this.oldOutcomes =
        backfilled != null ? backfilled : OutcomeBackfill.findOldOutcomes(context, shard);
    this.pagePermits = pagePermits;
    this.context = context;
    this.sourceReplica = Configurations.getRoleId(source);
    this.shard = shard;
    List<Peer> owners = Configurations.decodeOwners(source);
    this.quorumSize = Shards.getQuorumSize(owners.size());
    for (Peer owner : owners) {
      if (!context.isSelf(owner)) {
        sources.add(new SourceCopy(context, this, owner, sourceReplica, shard));
      }
    }
    if ((isBackfill || !holdsSourceState(Replica::isBackfillComplete)) && sources.size() > 1) {
      firstCopy = createRanges();
    }
  }

  /** Creates a copy of {@code shard} from the owners of {@code source}. */
  static ShardCopy createJoinCopy(
      ShardContext context, Configuration source, long shard, Semaphore pagePermits) {
    return new ShardCopy(context, source, shard, null, pagePermits);
  }

  /** Starts the copy of the deferred outcomes of {@code replica}. */
  static ShardCopy startBackfill(ShardContext context, Replica replica, Semaphore pagePermits) {
    LOGGER.info("Copying the old outcomes of {}", replica);
    ShardCopy copy =
        new ShardCopy(
            context,
            replica.getStored().getOrigin().getPredecessor(),
            replica.getShard(),
            Region.decode(replica.getStored().getDeferredOutcomes()),
            pagePermits);
    copy.start();
    copy.startJoin(replica);
    return copy;
  }

  /** Returns all that this copy has to compare. */
  PendingRanges createRanges() {
    return new PendingRanges(
        isBackfill
            ? ImmutableList.of(oldOutcomes)
            : OutcomeBackfill.listRegions(oldOutcomes, !defersOutcomes),
        this::handleRangeChange);
  }

  boolean isBackfill() {
    return isBackfill;
  }

  boolean defersOutcomes() {
    return defersOutcomes;
  }

  /** Keeps this copy from deferring the old outcomes before the handoff is chosen. */
  void requireOutcomes() {
    requiresOutcomes = true;
  }

  /** Returns whether the source of {@code cursor} has all rows that this copy needs. */
  boolean isServedBy(ChangeCursor cursor) {
    return defersOutcomes || !cursor.hasMissing();
  }

  /** Merges a page of a delta. An active owner takes only the rows that it has deferred. */
  void mergeDelta(DeltaReply reply) {
    for (Row row : reply.getRowsList()) {
      ByteString key = row.getRecord().getKey();
      if (!context.isDeletedReceipt(key) && (!isBackfill || oldOutcomes.hasPeriodOf(key))) {
        context.rows().mergeRow(row);
      }
    }
  }

  long getShard() {
    return shard;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether this node gets the shard's commits itself, as an owner of the source. */
  boolean isActiveOwner() {
    return holdsSourceState(Replica::isActive);
  }

  /** Returns whether this node holds the state of the source configuration too. */
  boolean isCoOwner() {
    return !isBackfill && holdsSourceState(Replica::holdsState);
  }

  boolean isJoining() {
    return joiningReplica != null;
  }

  /** Returns whether this is the first copy, which moves the whole shard. */
  boolean isFirstCopy() {
    return firstCopy != null && !firstCopy.isCovered();
  }

  long getRequestedMillis() {
    return requestedMillis;
  }

  void start() {
    requestedMillis = context.getMonotonicMillis();
    sources.forEach(SourceCopy::start);
  }

  void close() {
    isClosed = true;
    sources.forEach(SourceCopy::close);
    fallbacksByOwnerIndex.values().forEach(SourceCopy::close);
  }

  /** Records that the copy is still wanted, and returns whether a final merge would be quick. */
  boolean pollReadiness() {
    long nowMillis = context.getMonotonicMillis();
    requestedMillis = nowMillis;
    if (!hasMajority(SourceCopy::isCaughtUp, !defersOutcomes)) {
      return false;
    }
    majorityMillis = Math.min(majorityMillis, nowMillis);
    return !Iterables.any(sources, SourceCopy::isComparing)
        || nowMillis - majorityMillis > STRAGGLER_MILLIS;
  }

  /** Starts the final merge for {@code replica}, whose origin has this copy's source. */
  void startJoin(Replica replica) {
    joiningReplica = replica;
    handoff = replica.getStored().getOrigin();
    joinMillis = context.getMonotonicMillis();
    sources.forEach(SourceCopy::wakeUp);
    handleProgress();
  }

  void handleTick() {
    if (++tickCount % LOOKUP_TICKS == 0
        && !hasMajority(
            isJoining() ? SourceCopy::isMerged : SourceCopy::isCaughtUp, !defersOutcomes)) {
      sources.forEach(SourceCopy::lookUpIfSilent);
    }
    if (isFirstCopy()) {
      // Otherwise the last pages of the slowest source would decide how long the copy takes.
      List<SourceCopy> all =
          ImmutableList.copyOf(Iterables.concat(sources, fallbacksByOwnerIndex.values()));
      long pageMillis = Collections.min(Lists.transform(all, SourceCopy::getIdlePageMillis));
      all.forEach(
          source -> source.abortIfSlow(LongMath.saturatedAdd(pageMillis, STRAGGLER_MILLIS)));
    }
    Replica replica = joiningReplica;
    if (replica == null || isClosed) {
      return;
    }
    if (!awaitsCopy(replica)) {
      close();
      return;
    }
    handleProgress();
    // Once a majority is active, the predecessor retires and refuses the final merge.
    boolean isLate = replica.countBackfilledOwners() >= replica.getQuorumSize();
    if (isClosed
        || (!isLate && context.getMonotonicMillis() - joinMillis < FALLBACK_MILLIS)
        || (Iterables.any(sources, SourceCopy::isComparing) && isFirstCopy())) {
      return;
    }
    for (int index = 0; index < replica.getViews().size(); index++) {
      Replica.OwnerView view = replica.getViews().get(index);
      if (view.isActivated() && !view.isFailed() && !fallbacksByOwnerIndex.containsKey(index)) {
        SourceCopy fallback =
            new SourceCopy(context, this, replica.getOwners().get(index), replica.getId(), shard);
        fallbacksByOwnerIndex.put(index, fallback);
        fallback.start();
        return;
      }
    }
  }

  /** Returns the chosen handoff, or null while the copy is in the background. */
  @Nullable Handoff getHandoff() {
    return handoff;
  }

  /** Returns the ranges of the first copy, or null once this node has the whole shard. */
  @Nullable PendingRanges getFirstCopy() {
    return isFirstCopy() ? firstCopy : null;
  }

  Semaphore getPagePermits() {
    return pagePermits;
  }

  void handleProgress() {
    if (joiningReplica == null || isClosed || !awaitsCopy(joiningReplica)) {
      return;
    }
    // This node counts as a source, so its own replica is sealed even if it was created late.
    context.replicas().learnHandoff(joiningReplica.getStored().getOrigin());
    boolean isWhole = !defersOutcomes && isMerged(/* needsOutcomes= */ true);
    boolean mayLackOutcomes =
        defersOutcomes
            || (!isBackfill && context.getMonotonicMillis() - joinMillis >= OUTCOME_TIMEOUT_MILLIS);
    if (!isWhole && !(mayLackOutcomes && isMerged(/* needsOutcomes= */ false))) {
      return;
    }
    context
        .peer()
        .countEvent(
            hasMajority(SourceCopy::isMerged, isWhole)
                ? "merges_from_majority"
                : "merges_from_active_owner");
    close();
    if (isBackfill) {
      context.replicas().finishBackfill(joiningReplica);
    } else {
      context
          .replicas()
          .activateReplica(
              joiningReplica, isWhole ? null : findMissingOutcomes(), missingOutcomeBytes);
    }
  }

  private boolean isMerged(boolean needsOutcomes) {
    Predicate<SourceCopy> counts =
        source -> source.isMerged() && (!needsOutcomes || source.getMissingEndPeriod() == 0);
    return hasMajority(counts, needsOutcomes)
        || Iterables.any(fallbacksByOwnerIndex.values(), counts::test);
  }

  /** Returns the old outcomes, and any later ones that a source or this node has lacked. */
  private Region findMissingOutcomes() {
    Replica own = context.replicas().findReplica(sourceReplica);
    int endPeriod =
        Math.max(
            oldOutcomes.endPeriod(),
            own == null || own.getMissingOutcomes() == null
                ? 0
                : own.getMissingOutcomes().endPeriod());
    for (SourceCopy source : Iterables.concat(sources, fallbacksByOwnerIndex.values())) {
      endPeriod = Math.max(endPeriod, source.getMissingEndPeriod());
    }
    return oldOutcomes.withPeriods(oldOutcomes.startPeriod(), endPeriod);
  }

  private boolean awaitsCopy(Replica replica) {
    return isBackfill ? replica.holdsState() : replica.getPhase() == RolePhase.ROLE_JOINING;
  }

  private void handleRangeChange(PendingRanges ranges) {
    long missingBytes = ranges.countMissingBytes(oldOutcomes);
    missingOutcomeBytes = Math.max(missingOutcomeBytes, missingBytes);
    defersOutcomes |=
        !isBackfill
            && (!requiresOutcomes || isJoining())
            && !holdsSourceState(Replica::isBackfillComplete)
            && missingBytes > CopyServer.PAGE_BYTES;
    if (defersOutcomes) {
      ranges.removeRanges(oldOutcomes);
    }
    // The source for whose speed a page was aborted must get it, or two slow ones alternate
    // forever.
    for (SourceCopy source :
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong(SourceCopy::getIdlePageMillis),
            Iterables.concat(sources, fallbacksByOwnerIndex.values()))) {
      if (source.isComparing()) {
        source.wakeUp();
      }
    }
  }

  /** Counts this node too if it holds the source's state. */
  private boolean hasMajority(Predicate<SourceCopy> predicate, boolean needsOutcomes) {
    return (holdsSourceState(needsOutcomes ? Replica::isBackfillComplete : Replica::holdsState)
                ? 1
                : 0)
            + Iterables.size(Iterables.filter(sources, predicate::test))
        >= quorumSize;
  }

  private boolean holdsSourceState(Predicate<Replica> holdsState) {
    Replica own = context.replicas().findReplica(sourceReplica);
    return own != null && holdsState.test(own);
  }
}
