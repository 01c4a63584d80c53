package org.quorate.node.replica.handoff;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.HandoffProgress;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.node.replica.retention.ClockHistory;
import org.quorate.node.replica.retention.RetentionClock;
import org.quorate.node.replica.retention.RetentionSweep;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Successors;

/**
 * Starts the handoffs of one active or electing replica: plan, confirm by lookup, stage, elect. The
 * first live owner acts at once and the others after a delay by rank, so that any one of them
 * suffices.
 */
public final class HandoffDriver implements StagingRound.Listener {
  private static final long RANK_DELAY_MILLIS = 6_000;

  /** The same while another owner is staging. A second plan would copy the shard to other peers. */
  private static final long STAGING_DELAY_MILLIS = 30_000;

  /**
   * Only the first owners move a healthy shard: they know its surroundings, and one cut link leaves
   * one.
   */
  private static final int MOVING_RANK_COUNT = 3;

  /**
   * A repair that has copied for this long also stages a plan without the slow peers. That can
   * double its traffic, so each spare owner multiplies the delay by 4, and each earlier hedge by 2.
   */
  private static final long HEDGE_DELAY_MILLIS = 30_000;

  private static final long RETRY_MILLIS = 2_000;
  private static final long LOOKUP_INTERVAL_MILLIS = 600_000;

  /** Covers the detection of a failure and its grace period. */
  private static final long CANDIDATES_LIFETIME_MILLIS = 15_000;

  /** A move or split waits for an overload to end, but not for good: it may be what ends it. */
  private static final long OVERLOAD_DELAY_MILLIS = 120_000;

  private static final long PLAN_INTERVAL_MILLIS = 2_000;
  private static final long MAX_WATERMARK_RETRY_MILLIS = 60_000;

  private final ShardContext context;
  private final Replica replica;
  private final HandoffProgress handoff;
  private final HandoffPlanner planner;

  private final RetentionSweep sweep;
  private final RetentionClock retention;

  private boolean isRefreshing;
  private boolean hasCancelledRepair;
  private boolean isClosed;
  private boolean isAtTarget;
  private boolean hasDraft;
  private long neededSinceMillis = Long.MAX_VALUE;
  private long nextPlanMillis;
  private long plannedInputHash;

  private long nextLookupMillis;
  private long nextRefreshMillis = Long.MIN_VALUE;
  private long candidatesExpiryMillis = Long.MIN_VALUE;
  private long nextWatermarkMillis;
  private long stagingStartMillis;

  /** The rounds that are staging: that of the plan, and its hedges, each with other owners. */
  private final List<StagingRound> rounds = new ArrayList<>();

  private Runnable stopElection = () -> {};

  public HandoffDriver(
      ShardContext context, Replica replica, RetentionClock retention, HandoffPlanner planner) {
    this.retention = retention;
    this.context = context;
    this.replica = replica;
    this.handoff = replica.getHandoff();
    this.planner = planner;

    this.sweep = new RetentionSweep(context, replica);
    long nowMillis = context.getMonotonicMillis();
    nextPlanMillis = nowMillis;
    nextLookupMillis = nowMillis + context.peer().drawDelayMillis(LOOKUP_INTERVAL_MILLIS);
    nextWatermarkMillis = nowMillis + getWatermarkRetryMillis();
  }

  public boolean isRunning() {
    return handoff.getState() != HandoffProgress.State.IDLE;
  }

  public boolean canSpareQuittingOwner() {
    return planner.canSpareQuittingOwner();
  }

  public boolean isAtTarget() {
    return isAtTarget;
  }

  /** Returns what the shard waits for; empty if it is at its target. */
  public String describeWait() {
    return isAtTarget ? "" : planner.describeWait();
  }

  public SplitRule.Size estimateSize() {
    return planner.estimateSize();
  }

  public void close() {
    isClosed = true;
    handoff.endAttempt();
    stopStaging();
    stopElection.run();
    sweep.close();
  }

  /**
   * Checks whether a handoff is due.
   *
   * @param mayRepair false while too many handoffs run to start any
   * @param mayMove false while too many run to start one for a healthy shard
   */
  public void handleTick(boolean mayRepair, boolean mayMove) {
    long nowMillis = context.getMonotonicMillis();
    isAtTarget &= planner.hasFinalOwners();
    if (replica.awaitsElection() || handoff.isRevivalStepRequested() || isContestingRevival()) {
      renameOwnersIfDue();
      return;
    }
    cancelNeedlessRepair();
    hedgeSlowRepair();
    if (isRunning() || nowMillis < nextPlanMillis) {
      return;
    }
    int rank = computeRank();
    if (rank <= 1 && nowMillis >= nextRefreshMillis && planner.expectsRepair()) {
      refreshCandidates();
    }
    if (rank == 0) {
      planner.checkImportMark();
    }
    planner.searchSubstitutes(/* isFirstOwner= */ rank == 0);
    if (rank == 0 && nowMillis >= nextWatermarkMillis) {
      sweep.startIfDue();
    }
    boolean isForced = (rank == 0 && isWatermarkDue()) || mayLackAnnouncement();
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
    if (isDue && draft != null && isRejoin(draft) && canElect()) {
      startStaging(draft);
    } else if (isDue && !isRefreshing && canElect()) {
      nextLookupMillis = nowMillis + LOOKUP_INTERVAL_MILLIS;
      reportFailedOwners();
      if (draft != null && draft.isRepair() && nowMillis < candidatesExpiryMillis) {
        candidatesExpiryMillis = nowMillis;
        startStaging(draft);
        return;
      }
      handoff.startLookup();
      context
          .directory()
          .findClosestEligiblePeers(
              planner.getPoint(),
              draft == null ? ImmutableList.of() : draft.newOwners(),
              this::handleLookup);
    }
  }

  /** Returns whether {@code draft} only names restarted owners, so that it needs no candidates. */
  private boolean isRejoin(HandoffPlanner.Plan draft) {
    return draft.isRepair()
        && draft.newOwners().isEmpty()
        && draft.evictedOwners().isEmpty()
        && draft.successors().getConfigurationsCount() == 1
        && replica.getViews().stream().noneMatch(Replica.OwnerView::isFailed);
  }

  /** The shard serves nothing before its next epoch, so every other change waits for that (R7). */
  private void renameOwnersIfDue() {
    if (!rounds.isEmpty()) {
      retryLater();
    }
    long nowMillis = context.getMonotonicMillis();
    neededSinceMillis = Math.min(neededSinceMillis, nowMillis);
    if (!isRunning()
        && nowMillis >= nextPlanMillis
        && nowMillis - neededSinceMillis >= computeRank() * RANK_DELAY_MILLIS
        && canElect()) {
      startElection(planner::createRenamingPlan);
    }
  }

  private boolean isContestingRevival() {
    return context.replicas().getFences().isContestingRevival(replica);
  }

  private boolean canElect() {
    return replica.countBackfilledOwners() >= replica.getQuorumSize()
        && FailureDetector.countSpareOwners(replica) >= 0
        && !context.availability().isDiskFailing();
  }

  /** Keeps an owner that returns during its substitute's copy; once, in case it is flapping. */
  private void cancelNeedlessRepair() {
    if (rounds.isEmpty()) {
      return;
    }
    boolean hasReturned = !hasCancelledRepair && planner.hasReturnedOwner(rounds.get(0).getPlan());
    // Without a quorum, the copy would end just as the missing owners return.
    if (hasReturned || FailureDetector.countSpareOwners(replica) < 0) {
      context.peer().countEvent("stagings_cancelled");
      hasCancelledRepair |= hasReturned;
      retryLater();
    }
  }

  /** The earlier copies continue, because their sources may be what is slow. The fastest wins. */
  private void hedgeSlowRepair() {
    if (rounds.isEmpty()
        || context.getMonotonicMillis() - stagingStartMillis
            < HEDGE_DELAY_MILLIS << (2 * countSpareVoters() + rounds.size() - 1)
        || context.peer().environment().load().isOverloaded()) {
      return;
    }
    HandoffPlanner.Plan hedge =
        planner.createHedge(
            context.directory().getCandidates(planner.getPoint(), PeerDirectory.LOOKUP_SIZE),
            peer -> Iterables.any(rounds, round -> round.isWaitingFor(peer)));
    if (hedge != null
        && planner.isFeasible(hedge)
        && !Iterables.any(rounds, round -> round.getPlan().hasSameOwners(hedge))) {
      context.peer().countEvent("stagings_hedged");
      startStaging(hedge);
    }
  }

  /** Unlike {@link FailureDetector#countSpareOwners}, omits the owners that have yet to rejoin. */
  private int countSpareVoters() {
    return Math.min(
        FailureDetector.countSpareOwners(replica),
        Math.max(0, replica.countActivatedOwners() - replica.getQuorumSize()));
  }

  /** Updates the local table during the failure's detection, so that its repair needs no lookup. */
  private void refreshCandidates() {
    long expiryMillis = context.getMonotonicMillis() + CANDIDATES_LIFETIME_MILLIS;
    nextRefreshMillis = expiryMillis;
    isRefreshing = true;
    context
        .directory()
        .findClosestEligiblePeers(
            planner.getPoint(),
            ImmutableList.of(),
            unused -> {
              isRefreshing = false;
              candidatesExpiryMillis = expiryMillis;
            });
  }

  /** Plans with the peers of the local table, which a lookup has yet to confirm. */
  private HandoffPlanner.@Nullable Plan draftPlan(int rank, boolean isForced) {
    // Each owner knows other distant peers, so only the first looks among them.
    int candidateCount = rank == 0 ? PeerDirectory.CANDIDATE_COUNT : PeerDirectory.LOOKUP_SIZE;
    long nowMillis = context.getMonotonicMillis();
    plannedInputHash = planner.computeInputHash();
    List<PeerInfo> closest = planner.listCandidates(candidateCount);
    HandoffPlanner.Plan draft = planner.createPlan(closest, /* isForced= */ false);
    isAtTarget = (draft == null || rank > 0) && planner.hasFinalOwners();
    if (draft == null && isForced) {
      draft = planner.createPlan(closest, /* isForced= */ true);
    }
    hasDraft = draft != null;
    neededSinceMillis = draft == null ? Long.MAX_VALUE : Math.min(neededSinceMillis, nowMillis);
    return draft;
  }

  private long computeDelayMillis(HandoffPlanner.Plan draft, int rank) {
    boolean isPostponed =
        !draft.isRepair()
            && !replica.isImportMarkRequested()
            && !handoff.isOpenRequested()
            && Iterables.any(replica.getViews(), view -> view.health.isOverloaded());
    boolean isOtherStaging =
        context.getMonotonicMillis() - handoff.getOtherStagingMillis() < RANK_DELAY_MILLIS;
    return rank * (isOtherStaging ? STAGING_DELAY_MILLIS : RANK_DELAY_MILLIS)
        + (isPostponed ? OVERLOAD_DELAY_MILLIS : 0);
  }

  private void handleLookup(List<PeerInfo> closest) {
    if (isClosed) {
      return;
    }
    planner.forgetSubstitutes();
    HandoffPlanner.Plan confirmed =
        planner.createPlan(closest, isWatermarkDue() || mayLackAnnouncement());
    if (confirmed == null) {
      neededSinceMillis = Long.MAX_VALUE;
      retryLater();
    } else {
      startStaging(confirmed);
    }
  }

  private void startStaging(HandoffPlanner.Plan confirmed) {
    stagingStartMillis = context.getMonotonicMillis();
    handoff.startStaging(confirmed.mustCopy());
    StagingRound staging = new StagingRound(context, replica, confirmed, this);
    rounds.add(staging);
    staging.start();
  }

  private void stopStaging() {
    rounds.forEach(StagingRound::close);
    rounds.clear();
  }

  @Override
  public void handleStagingFailure(StagingRound round, Peer peer) {
    context.peer().countEvent("stagings_failed");
    int ownerIndex = Configurations.findOwnerIndex(replica.getOwners(), peer);
    // The failure of an owner's named incarnation says nothing about its next one.
    if (ownerIndex < 0
        || !round
            .getPlan()
            .successors()
            .getConfigurations(0)
            .getIncarnationsList()
            .contains(replica.getConfiguration().getIncarnations(ownerIndex))) {
      planner.excludePeer(peer);
    }
    rounds.remove(round);
    if (rounds.isEmpty()) {
      retryLater();
    }
  }

  @Override
  public void handleStaged(StagingRound round) {
    stopStaging();
    startElection(round::getPlan);
  }

  private void startElection(Supplier<HandoffPlanner.Plan> plan) {
    handoff.startElection();
    SuccessorElection election =
        new SuccessorElection(
            context, replica, elapsed -> createProposal(plan.get(), elapsed), this::retryLater);
    stopElection = election::close;
    election.start();
  }

  /** Adds the watermarks that {@code elapsed}, as a majority has measured it, allows (R10). */
  private @Nullable Successors createProposal(HandoffPlanner.Plan plan, ClockInterval elapsed) {
    ClockHistory history = extendHistory(elapsed);
    nextWatermarkMillis = context.getMonotonicMillis() + getWatermarkRetryMillis();
    Configuration current = replica.getConfiguration();
    Successors.Builder successors = Successors.newBuilder();
    for (Configuration planned : plan.successors().getConfigurationsList()) {
      Configuration.Builder successor = planned.toBuilder();
      if (isLockWatermarkBehind(history)) {
        successor.setLockWatermarkMillis(history.computeWatermarkMillis());
      }
      successor.setDeleteWatermarkMillis(sweep.getDeleteWatermarkMillis());
      successors.addConfigurations(
          successor.clearClockHistory().addAllClockHistory(history.intervals()));
    }
    Configuration.Builder first = successors.getConfigurations(0).toBuilder();
    first.setRoute(first.getRoute().toBuilder().setEpoch(replica.getId().getEpoch()));
    first.clearClockHistory().addAllClockHistory(current.getClockHistoryList());
    boolean isUnchanged =
        first.clearRecentRepairs().build().equals(current.toBuilder().clearRecentRepairs().build());
    return isUnchanged && !rejoinsSuspendedOwner(plan) && !isContestingRevival()
        ? null
        : successors.build();
  }

  /** The fence of an abandoned revival suspends an owner without changing its incarnation. */
  private boolean rejoinsSuspendedOwner(HandoffPlanner.Plan plan) {
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (replica.getViews().get(index).phase == RolePhase.ROLE_SUSPENDED
          && plan.mustCopy().contains(replica.getOwners().get(index).publicKey())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a failed owner may have announced the accepted successors to some peers. Those
   * get no answer in this epoch, and only another election tells the owners.
   */
  private boolean mayLackAnnouncement() {
    return replica.getStored().hasAccepted()
        && Iterables.any(replica.getViews(), Replica.OwnerView::isFailed);
  }

  private boolean isWatermarkDue() {
    return context.getMonotonicMillis() >= nextWatermarkMillis
        && (isLockWatermarkBehind(extendHistory(retention.measureElapsed(replica)))
            || sweep.isHandoffDue());
  }

  private ClockHistory extendHistory(ClockInterval elapsed) {
    return ClockHistory.extendHistory(
        replica.getConfiguration(), elapsed, context.genesis().getRetentionMillis());
  }

  private boolean isLockWatermarkBehind(ClockHistory history) {
    return history.computeWatermarkMillis() - replica.getConfiguration().getLockWatermarkMillis()
        >= history.retentionMillis() / 4;
  }

  private long getWatermarkRetryMillis() {
    return Math.min(context.genesis().getRetentionMillis() / 8, MAX_WATERMARK_RETRY_MILLIS);
  }

  private void retryLater() {
    stopStaging();
    handoff.endAttempt();
    nextPlanMillis =
        context.getMonotonicMillis()
            + RETRY_MILLIS / 2
            + context.peer().drawDelayMillis(RETRY_MILLIS);
  }

  private void reportFailedOwners() {
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (replica.getViews().get(index).isFailed()) {
        context.directory().reportFailure(replica.getOwners().get(index));
      }
    }
  }

  /** Returns how many earlier owners could drive a handoff. */
  private int computeRank() {
    int rank = 0;
    for (Replica.OwnerView view : replica.getViews().subList(0, replica.getOwnerIndex())) {
      rank +=
          view.isActivated() && !view.health.hasMissedHeartbeat() && !view.health.isDraining()
              ? 1
              : 0;
    }
    return rank;
  }
}
