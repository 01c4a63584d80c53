package org.quorate.node.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Successors;

/**
 * Starts the handoffs of one active role: plan, confirm by lookup, stage, elect. The first live
 * owner acts at once and the others after a delay by rank, so that any one of them suffices.
 */
final class HandoffDriver implements StagingRound.Listener {
  private static final long RANK_DELAY_MILLIS = 6_000;

  /**
   * Only the first owners move a healthy shard: they know its surroundings, and one cut link leaves
   * one.
   */
  private static final int MOVING_RANK_COUNT = 3;

  private static final long RETRY_MILLIS = 2_000;
  private static final long LOOKUP_INTERVAL_MILLIS = 600_000;

  /** A move or split waits for an overload to end, but not for good: it may be what ends it. */
  private static final long OVERLOAD_DELAY_MILLIS = 120_000;

  private static final long PLAN_INTERVAL_MILLIS = 2_000;
  private static final long MAX_WATERMARK_RETRY_MILLIS = 60_000;

  private final ShardContext context;
  private final Role role;
  private final HandoffPlanner planner;
  private final RetentionSweep sweep;
  private final RetentionClock retention;

  private boolean isRunning;
  private boolean isClosed;
  private boolean isAtTarget;
  private boolean hasDraft;
  private long neededSinceMillis = Long.MAX_VALUE;
  private long nextPlanMillis;
  private long plannedInputHash;

  private long nextLookupMillis;
  private long nextWatermarkMillis;
  private HandoffPlanner.@Nullable Plan plan;
  private Runnable stopPhase = () -> {};

  HandoffDriver(ShardContext context, Role role, RetentionClock retention, HandoffPlanner planner) {
    this.retention = retention;
    this.context = context;
    this.role = role;
    this.planner = planner;
    this.sweep = new RetentionSweep(context, role);
    long nowMillis = context.getMonotonicMillis();
    nextPlanMillis = nowMillis;
    nextLookupMillis = nowMillis + context.peer().drawDelayMillis(LOOKUP_INTERVAL_MILLIS);
    nextWatermarkMillis = nowMillis + getWatermarkRetryMillis();
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean canSpareQuittingOwner() {
    return planner.canSpareQuittingOwner();
  }

  boolean isAtTarget() {
    return isAtTarget;
  }

  SplitRule.Size estimateSize() {
    return planner.estimateSize();
  }

  void close() {
    isClosed = true;
    stopPhase.run();
    sweep.close();
  }

  /**
   * Checks whether a handoff is due.
   *
   * @param mayRepair false while too many handoffs run to start any
   * @param mayMove false while too many run to start one for a healthy shard
   */
  void handleTick(boolean mayRepair, boolean mayMove) {
    long nowMillis = context.getMonotonicMillis();
    isAtTarget &= planner.hasFinalOwners();
    if (isRunning || nowMillis < nextPlanMillis) {
      return;
    }
    int rank = computeRank();
    if (rank == 0 && nowMillis >= nextWatermarkMillis) {
      sweep.startIfDue();
    }
    boolean isForced = rank == 0 && isWatermarkDue();
    boolean isLookupDue = rank == 0 && nowMillis >= nextLookupMillis;
    if (rank >= MOVING_RANK_COUNT && planner.hasFinalOwners()) {
      isAtTarget = true;
      neededSinceMillis = Long.MAX_VALUE;
      return;
    }
    if (isAtTarget
        && !hasDraft
        && !isForced
        && !isLookupDue
        && plannedInputHash == planner.computeInputHash()) {
      return;
    }
    nextPlanMillis = rank == 0 ? nowMillis : nowMillis + PLAN_INTERVAL_MILLIS;
    HandoffPlanner.Plan draft = draftPlan(rank, isForced);
    boolean isDue =
        draft == null
            ? isLookupDue && mayMove
            : nowMillis - neededSinceMillis >= computeDelayMillis(draft, rank)
                && (draft.isRepair() ? mayRepair : mayMove)
                && planner.isFeasible(draft);
    if (isDue
        && role.countActivatedOwners() >= role.getQuorumSize()
        && FailureDetector.countSpareOwners(role) >= 0
        && !context.availability().isDiskFailing()) {
      isRunning = true;
      nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
      reportFailedOwners();
      context
          .directory()
          .findClosestEligiblePeers(
              planner.getPoint(),
              draft == null ? ImmutableList.of() : draft.newOwners(),
              this::handleLookup);
    }
  }

  /** Plans with the peers of the local table, which a lookup has yet to confirm. */
  private HandoffPlanner.@Nullable Plan draftPlan(int rank, boolean isForced) {
    // Each owner knows other distant peers, so only the first looks among them.
    int candidateCount = rank == 0 ? PeerDirectory.CANDIDATE_COUNT : PeerDirectory.LOOKUP_SIZE;
    long nowMillis = context.getMonotonicMillis();
    plannedInputHash = planner.computeInputHash();
    HandoffPlanner.Plan draft =
        planner.createPlan(
            context.directory().getClosestEligiblePeers(planner.getPoint(), candidateCount),
            isForced);
    hasDraft = draft != null;
    isAtTarget = (draft == null || rank > 0) && planner.hasFinalOwners();
    neededSinceMillis = draft == null ? Long.MAX_VALUE : Math.min(neededSinceMillis, nowMillis);
    return draft;
  }

  private long computeDelayMillis(HandoffPlanner.Plan draft, int rank) {
    boolean isPostponed =
        !draft.isRepair() && Iterables.any(role.views, view -> view.health.isOverloaded());
    return rank * RANK_DELAY_MILLIS + (isPostponed ? OVERLOAD_DELAY_MILLIS : 0);
  }

  private void handleLookup(List<PeerInfo> closest) {
    if (isClosed) {
      return;
    }
    plan = planner.createPlan(closest, isWatermarkDue());
    if (plan == null) {
      neededSinceMillis = Long.MAX_VALUE;
      retryLater();
      return;
    }
    StagingRound staging = new StagingRound(context, role, plan, this);
    stopPhase = staging::close;
    staging.start();
  }

  @Override
  public void handleStagingFailure(Peer peer) {
    context.peer().countEvent("stagings_failed");
    int ownerIndex = Configurations.findOwnerIndex(role.getOwners(), peer);
    // The failure of an owner's named incarnation says nothing about its next one.
    if (ownerIndex < 0
        || !requireNonNull(plan)
            .successors()
            .getConfigurations(0)
            .getIncarnationsList()
            .contains(role.getConfiguration().getIncarnations(ownerIndex))) {
      planner.excludePeer(peer);
    }
    retryLater();
  }

  @Override
  public void handleStaged() {
    SuccessorElection election =
        new SuccessorElection(context, role, this::createProposal, this::retryLater);
    stopPhase = election::close;
    election.start();
  }

  /** Adds the watermarks that {@code elapsed}, as a majority has measured it, allows (R10). */
  private @Nullable Successors createProposal(ClockInterval elapsed) {
    ClockHistory history = extendHistory(elapsed);
    nextWatermarkMillis = context.getMonotonicMillis() + getWatermarkRetryMillis();
    Configuration current = role.getConfiguration();
    Successors.Builder successors = Successors.newBuilder();
    for (Configuration planned : requireNonNull(plan).successors().getConfigurationsList()) {
      Configuration.Builder successor = planned.toBuilder();
      if (isLockWatermarkBehind(history)) {
        successor.setLockWatermarkMillis(history.computeWatermarkMillis());
      }
      successor.setDeleteWatermarkMillis(sweep.getDeleteWatermarkMillis());
      successors.addConfigurations(
          successor.clearClockHistory().addAllClockHistory(history.intervals()));
    }
    Configuration.Builder first = successors.getConfigurations(0).toBuilder();
    first.setRoute(first.getRoute().toBuilder().setEpoch(role.id.getEpoch()));
    first.clearClockHistory().addAllClockHistory(current.getClockHistoryList());
    return first.build().equals(current) ? null : successors.build();
  }

  private boolean isWatermarkDue() {
    return context.getMonotonicMillis() >= nextWatermarkMillis
        && (isLockWatermarkBehind(extendHistory(retention.measureElapsed(role)))
            || sweep.hasRowsToDelete());
  }

  private ClockHistory extendHistory(ClockInterval elapsed) {
    return ClockHistory.extendHistory(
        role.getConfiguration(), elapsed, context.genesis().getRetentionMillis());
  }

  private boolean isLockWatermarkBehind(ClockHistory history) {
    return history.computeWatermarkMillis() - role.getConfiguration().getLockWatermarkMillis()
        >= history.retentionMillis() / 4;
  }

  private long getWatermarkRetryMillis() {
    return Math.min(context.genesis().getRetentionMillis() / 8, MAX_WATERMARK_RETRY_MILLIS);
  }

  private void retryLater() {
    isRunning = false;
    nextPlanMillis =
        context.getMonotonicMillis()
            + RETRY_MILLIS / 2
            + context.peer().drawDelayMillis(RETRY_MILLIS);
  }

  private void reportFailedOwners() {
    for (int index = 0; index < role.views.size(); index++) {
      if (role.views.get(index).isFailed()) {
        context.directory().reportFailure(role.getOwners().get(index));
      }
    }
  }

  /** Returns how many earlier owners could drive a handoff. */
  private int computeRank() {
    int rank = 0;
    for (Role.OwnerView view : role.views.subList(0, role.getOwnerIndex())) {
      rank += view.isActivated() && !view.isFailed() && !view.health.isDraining() ? 1 : 0;
    }
    return rank;
  }
}
