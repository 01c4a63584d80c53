package org.quorate.node.shard;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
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
  private static final long RETRY_MILLIS = 2_000;
  private static final long LOOKUP_INTERVAL_MILLIS = 120_000;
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
  private long neededSinceMillis = Long.MAX_VALUE;
  private long nextPlanMillis;
  private long nextLookupMillis;
  private long nextWatermarkMillis;
  private HandoffPlanner.@Nullable Plan plan;
  private Runnable stopPhase = () -> {};

  HandoffDriver(ShardContext context, Role role, RetentionClock retention) {
    this.retention = retention;
    this.context = context;
    this.role = role;
    this.planner = new HandoffPlanner(context, role);
    this.sweep = new RetentionSweep(context, role);
    long nowMillis = context.getMonotonicMillis();
    nextPlanMillis = nowMillis;
    nextLookupMillis = nowMillis + context.peer().drawDelayMillis(LOOKUP_INTERVAL_MILLIS);
    nextWatermarkMillis = nowMillis + getWatermarkRetryMillis();
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean isAtTarget() {
    return isAtTarget;
  }

  HandoffPlanner.Size estimateSize() {
    return planner.estimateSize();
  }

  void close() {
    isClosed = true;
    stopPhase.run();
    sweep.close();
  }

  /** Checks whether a handoff is due; {@code mayStart} is false while too many others run. */
  void handleTick(boolean mayStart) {
    long nowMillis = context.getMonotonicMillis();
    if (isRunning || nowMillis < nextPlanMillis) {
      return;
    }
    int rank = computeRank();
    nextPlanMillis = rank == 0 ? nowMillis : nowMillis + PLAN_INTERVAL_MILLIS;
    if (rank == 0 && nowMillis >= nextWatermarkMillis) {
      sweep.startIfDue();
    }
    isAtTarget =
        planner.createPlan(context.directory().getClosestEligiblePeers(planner.getPoint()), false)
            == null;
    boolean isNeeded = !isAtTarget || (rank == 0 && isWatermarkDue());
    neededSinceMillis = isNeeded ? Math.min(neededSinceMillis, nowMillis) : Long.MAX_VALUE;
    boolean isDue =
        isNeeded
            ? nowMillis - neededSinceMillis >= rank * RANK_DELAY_MILLIS
            : rank == 0 && nowMillis >= nextLookupMillis;
    if (isDue
        && mayStart
        && role.countActivatedOwners() >= role.getQuorumSize()
        && !context.availability().isDiskStalled()) {
      isRunning = true;
      nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
      reportFailedOwners();
      context.directory().findClosestEligiblePeers(planner.getPoint(), this::handleLookup);
    }
  }

  private void handleLookup(List<PeerInfo> closest) {
    if (isClosed) {
      return;
    }
    plan = planner.createPlan(closest, isWatermarkDue());
    if (plan == null) {
      isAtTarget = true;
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
    planner.excludePeer(peer);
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
      rank += view.isActivated() && !view.isFailed() && !view.isDraining ? 1 : 0;
    }
    return rank;
  }
}
