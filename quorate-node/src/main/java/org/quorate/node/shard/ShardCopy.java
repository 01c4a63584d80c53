package org.quorate.node.shard;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Row;

/**
 * Copies a shard from the owners of one configuration: first in the background, and then, once the
 * handoff is chosen, up to their sealed state. The role becomes active with a sealed majority, or
 * with one owner that is or was active in the new epoch. A second copy, under the same rule, brings
 * the outcomes that the first has deferred.
 */
final class ShardCopy {

  private static final int LOOKUP_TICKS = 5;
  private static final long STRAGGLER_MILLIS = 2_000;

  /** After this long without a sealed majority, the new epoch's active owners are tried too. */
  private static final long FALLBACK_MILLIS = 3_000;

  private final ShardContext context;
  private final RoleId sourceRole;
  private final int quorumSize;
  private final long shard;
  private final List<SourceCopy> sources = new ArrayList<>();
  private final Map<Integer, SourceCopy> fallbacksByOwnerIndex = new TreeMap<>();

  private final Semaphore pagePermits;
  private final List<Region> regions;
  private @Nullable Region deferredOutcomes;
  private boolean isBackfill;

  /** A node with no copy first fetches each of these ranges from just one source. */
  private @Nullable PendingRanges firstCopy;

  private long requestedMillis;
  private long majorityMillis = Long.MAX_VALUE;
  private long joinMillis;
  private int tickCount;
  private @Nullable Role joiningRole;
  private @Nullable Handoff handoff;
  private boolean isClosed;

  private ShardCopy(
      ShardContext context,
      Configuration source,
      long shard,
      List<Region> regions,
      Semaphore pagePermits) {
    this.regions = regions;
    this.pagePermits = pagePermits;
    this.context = context;
    this.sourceRole = Configurations.getRoleId(source);
    this.shard = shard;
    List<Peer> owners = Configurations.decodeOwners(source);
    this.quorumSize = Shards.getQuorumSize(owners.size());
    for (Peer owner : owners) {
      if (!context.isSelf(owner)) {
        sources.add(new SourceCopy(context, this, owner, sourceRole, shard));
      }
    }
    if (!holdsSourceState() && sources.size() > 1) {
      firstCopy = new PendingRanges(regions, this::wakeWaitingSources);
    }
  }

  /**
   * Creates a copy of {@code shard}, except for {@code deferredOutcomes}, from the owners of {@code
   * source}.
   */
  static ShardCopy createJoinCopy(
      ShardContext context,
      Configuration source,
      long shard,
      @Nullable Region deferredOutcomes,
      Semaphore pagePermits) {
    List<Region> regions = Region.coverShard(shard).omitPeriods(deferredOutcomes);
    ShardCopy copy = new ShardCopy(context, source, shard, regions, pagePermits);
    copy.deferredOutcomes = deferredOutcomes;
    return copy;
  }

  /** Starts the copy of the deferred outcomes of {@code role}, with one page for each source. */
  static ShardCopy startBackfill(ShardContext context, Role role) {
    ShardCopy copy =
        new ShardCopy(
            context,
            role.state.getOrigin().getPredecessor(),
            role.getShard(),
            ImmutableList.of(Region.decode(role.state.getDeferredOutcomes())),
            new Semaphore(0));
    copy.isBackfill = true;
    copy.start();
    copy.startJoin(role);
    return copy;
  }

  List<Region> getRegions() {
    return regions;
  }

  /** Merges a page of a delta. An active owner takes only the rows that it has deferred. */
  void mergeDelta(DeltaReply reply) {
    for (Row row : reply.getRowsList()) {
      ByteString key = row.getRecord().getKey();
      if (!context.isDeletedReceipt(key) && (!isBackfill || regions.get(0).hasPeriodOf(key))) {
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

  boolean isJoining() {
    return joiningRole != null;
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
    if (countSources(SourceCopy::isCaughtUp) < quorumSize) {
      return false;
    }
    majorityMillis = Math.min(majorityMillis, nowMillis);
    return !Iterables.any(sources, SourceCopy::isComparing)
        || nowMillis - majorityMillis > STRAGGLER_MILLIS;
  }

  /** Starts the final merge for {@code role}, whose origin has this copy's source. */
  void startJoin(Role role) {
    joiningRole = role;
    handoff = role.state.getOrigin();
    joinMillis = context.getMonotonicMillis();
    sources.forEach(SourceCopy::wakeUp);
    handleProgress();
  }

  void handleTick() {
    if (++tickCount % LOOKUP_TICKS == 0
        && countSources(isJoining() ? SourceCopy::isMerged : SourceCopy::isCaughtUp) < quorumSize) {
      sources.forEach(SourceCopy::lookUpIfSilent);
    }
    Role role = joiningRole;
    if (role == null || isClosed) {
      return;
    }
    if (!awaitsCopy(role)) {
      close();
      return;
    }
    handleProgress();
    // Once a majority is active, the predecessor retires and refuses the final merge.
    boolean isLate = !isBackfill && role.countActivatedOwners() >= role.getQuorumSize();
    if (isClosed
        || (!isLate && context.getMonotonicMillis() - joinMillis < FALLBACK_MILLIS)
        || (Iterables.any(sources, SourceCopy::isComparing) && isFirstCopy())) {
      return;
    }
    for (int index = 0; index < role.views.size(); index++) {
      Role.OwnerView view = role.views.get(index);
      if (view.isActivated() && !view.isFailed() && !fallbacksByOwnerIndex.containsKey(index)) {
        SourceCopy fallback =
            new SourceCopy(context, this, role.getOwners().get(index), role.id, shard);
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
    if (joiningRole == null || isClosed || !awaitsCopy(joiningRole)) {
      return;
    }
    // This node counts as a source, so its own role is sealed even if it was created late.
    context.roles().learnHandoff(joiningRole.state.getOrigin());
    boolean hasMajority = countSources(SourceCopy::isMerged) >= quorumSize;
    if (hasMajority || Iterables.any(fallbacksByOwnerIndex.values(), SourceCopy::isMerged)) {
      context.peer().countEvent(hasMajority ? "merges_from_majority" : "merges_from_active_owner");
      close();
      if (isBackfill) {
        context.roles().finishBackfill(joiningRole);
      } else {
        context.roles().activateRole(joiningRole, deferredOutcomes);
      }
    }
  }

  private boolean awaitsCopy(Role role) {
    return isBackfill ? role.holdsState() : role.getPhase() == RolePhase.ROLE_JOINING;
  }

  private void wakeWaitingSources() {
    for (SourceCopy source : Iterables.concat(sources, fallbacksByOwnerIndex.values())) {
      if (source.isComparing()) {
        source.wakeUp();
      }
    }
  }

  /** Counts this node too if it holds the source's state. */
  private int countSources(Predicate<SourceCopy> predicate) {
    return (holdsSourceState() ? 1 : 0)
        + Iterables.size(Iterables.filter(sources, predicate::test));
  }

  private boolean holdsSourceState() {
    Role own = context.roles().findRole(sourceRole);
    return own != null && own.holdsWholeState();
  }
}
