package org.quorate.testkit.simulation.swarm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.CheckReport;
import org.quorate.testkit.history.check.Unchecked;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/** One seed: a workload under faults, then the checks of progress and of the history. */
public final class RandomRun {
  /** The counter that marks a run in which the checker left most cases of some kind undecided. */
  static final String INCONCLUSIVE_COUNTER = "history_inconclusive";

  private static final int INCONCLUSIVE_PERCENT = 40;
  private static final double CHANGE_FEED_FRACTION = 0.3;
  private static final long MAX_EVENT_COUNT = 20_000_000;
  private static final Duration WORKLOAD_END_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final long seed;
  private final RunPlan plan;
  private final RunExtensions extensions;
  private final boolean hasChangeFeed;
  private final SimulatedCluster cluster;
  private final Counters counters = new Counters();
  private final RollbackObserver rollbacks;
  private final ConflictObserver conflicts;
  private final FaultInjector faults;
  private final ForkedLockCheck forkedLocks = new ForkedLockCheck();
  private long outageEndMicros = Operation.NEVER;
  private long progressDeadlineMillis;
  private @Nullable String knownIssue;
  private @Nullable SimulationFailure conflictOutage;

  /** Draws the run of {@code seed}. */
  public RandomRun(long seed) {
    this(seed, plan -> plan);
  }

  /** Creates the run of {@code seed}, with {@code changePlan} applied to its drawn plan. */
  RandomRun(long seed, UnaryOperator<RunPlan> changePlan) {
    this.seed = seed;
    SplittableRandom seeds = new SplittableRandom(seed);
    plan = changePlan.apply(RunPlan.drawPlan(new Choices(new Random(seeds.nextLong()))));
    extensions = RunExtensions.drawExtensions(seed, plan);
    cluster = new SimulatedCluster(plan.createSettings(seeds.nextLong()));
    hasChangeFeed = seeds.nextDouble() < CHANGE_FEED_FRACTION;
    cluster.getQueue().setMaxEventCount(MAX_EVENT_COUNT);
    rollbacks = new RollbackObserver(cluster);
    conflicts = new ConflictObserver(cluster);
    faults = new FaultInjector(cluster, plan, rollbacks, counters);
  }

  /** Returns the cluster, so that a caller can trace it or inspect it after the run. */
  public SimulatedCluster getCluster() {
    return cluster;
  }

  RunPlan getPlan() {
    return plan;
  }

  RunExtensions getExtensions() {
    return extensions;
  }

  /** Returns the drawn parameters as text. */
  public String describePlan() {
    return plan + ", hasChangeFeed=" + hasChangeFeed + ", " + extensions;
  }

  /** Runs the seed. Whatever a state machine or a check throws is the run's failure. */
  public RunResult execute() {
    Throwable failure = null;
    try {
      runPhases();
    } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
      failure = thrown;
    }
    try {
      // A wrong answer outranks a lack of progress, which it may have caused.
      forkedLocks.checkCommits(rollbacks.listChosenRoutes());
      addHistoryCounters(checkHistory());
    } catch (RuntimeException | AssertionError thrown) {
      if (failure == null) {
        failure = thrown;
      } else if (knownIssue == null) {
        thrown.addSuppressed(failure);
        failure = thrown;
      } else {
        // A known issue explains the history, and no other failure.
        failure.addSuppressed(thrown);
        knownIssue = null;
      }
    }
    if (failure == null && conflictOutage != null) {
      failure = conflictOutage;
      knownIssue = KnownIssues.CONFLICT;
    } else if (failure == null) {
      failure = KnownIssues.findCountedViolation(counters);
      knownIssue = failure == null ? null : KnownIssues.FORK;
    }
    cluster.sumCounters().forEach(counters::add);
    counters.add("simulated_millis", cluster.getQueue().getMillis());
    String trigger = faults.getKnownIssue();
    if (trigger != null) {
      counters.increment("trigger_of_" + trigger.replace('-', '_'));
    }
    return new RunResult(
        seed, cluster.getQueue().getEventCount(), counters.getCounts(), failure, knownIssue);
  }

  /**
   * Runs {@code check}. If it fails because conflicts have stopped every shard, keeps the older
   * chain and runs it again. A run may do that once.
   */
  private void checkProgress(Runnable check) {
    startProgressDeadline();
    try {
      check.run();
    } catch (SimulationFailure failure) {
      List<Route> stoppedRoutes =
          isOutageAfterFork(failure) ? conflicts.listStoppedRoutes() : List.of();
      if (stoppedRoutes.isEmpty() || conflictOutage != null) {
        throw failure;
      }
      conflictOutage = failure;
      rollbacks.setStoppedRoutes(stoppedRoutes);
      rollbacks.checkServingRoutes();
      conflicts.keepRoutes(stoppedRoutes);
      counters.increment("conflicts_recovered");
      outageEndMicros = cluster.getQueue().getMicros();
      check.run();
    }
  }

  private void waitForOutcomes(SettlementMonitor settlement) {
    while (settlement.hasOpenIds()) {
      if (conflicts.isOutageInProgress()) {
        throw new SimulationFailure("unresolved_id", "an ID has no outcome, and no shard serves");
      }
      cluster.runFor(Duration.ofMillis(SettlementMonitor.SAMPLE_INTERVAL_MILLIS));
    }
  }

  /** Returns whether {@code outage} follows if no shard serves, and a conflict came in time. */
  private boolean isOutageAfterFork(SimulationFailure outage) {
    if (faults.getKnownIssue() == null) {
      return false;
    }
    long nowMillis = cluster.getQueue().getMillis();
    return switch (outage.getKind()) {
      case "not_resumed", "unsettled_id" -> conflicts.hasStoppedBy(progressDeadlineMillis);
      case "unresolved_id", "not_committed" -> conflicts.hasStoppedBy(nowMillis);
      default -> false;
    };
  }

  private void startProgressDeadline() {
    progressDeadlineMillis = cluster.getQueue().getMillis() + SettlementMonitor.BOUND_MILLIS;
  }

  private void runPhases() {
    RandomWorkload workload = new RandomWorkload(cluster, plan, counters);
    LockGrantObserver lockGrants = new LockGrantObserver(cluster.getQueue(), rollbacks);
    cluster.getNetwork().addObserver(rollbacks);
    cluster.getNetwork().addObserver(conflicts);
    cluster.getNetwork().addObserver(lockGrants);
    cluster.getNetwork().addObserver(forkedLocks);
    cluster.setCpuSlowdowns(plan.cpuSlowdowns());
    PlacementCheck placement = new PlacementCheck(cluster);
    if (extensions.zoneCount() > 0) {
      Choices choices = new Choices(cluster.createRandom());
      cluster.setNodeSetup(node -> drawPlacement(choices, node));
      cluster.getNetwork().addObserver(placement);
    }
    addMachines();
    if (plan.settlesFirst()) {
      cluster.waitUntilSettled();
    }

    SettlementMonitor settlement =
        new SettlementMonitor(cluster, faults.getQuorums(), lockGrants, counters);
    faults
        .getQuorums()
        .setStopCondition(() -> faults.getKnownIssue() != null && conflicts.isOutageInProgress());
    settlement.start();
    workload.start();
    List<String> otherKeys =
        new ArrayList<>(plan.hasPartitions() ? ListingWorkload.KEYS : List.of());
    otherKeys.addAll(hasChangeFeed ? ChangeWorkload.KEYS : List.of());
    otherKeys.addAll(extensions.hasHolds() ? HoldWorkload.KEYS : List.of());
    otherKeys.addAll(extensions.hasRevocations() ? RevocationWorkload.KEYS : List.of());
    otherKeys.addAll(extensions.hasProcedures() ? ProcedureWorkload.KEYS : List.of());
    RandomObservers observers =
        new RandomObservers(cluster, workload.getGenerator(), otherKeys, counters);
    observers.start(plan.faultPhaseMillis());
    MemberWorkload members =
        plan.hasMembers()
            ? new MemberWorkload(cluster, workload.getGenerator().getAllKeys(), counters)
            : null;
    if (members != null) {
      members.start((int) plan.faultPhaseMillis());
    }
    OrderWorkload order = new OrderWorkload(cluster, plan);
    order.start();
    ListingWorkload listings =
        plan.hasPartitions() ? new ListingWorkload(cluster, plan, counters) : null;
    if (listings != null) {
      listings.start();
    }
    ChangeWorkload changes = hasChangeFeed ? new ChangeWorkload(cluster, plan, counters) : null;
    if (changes != null) {
      changes.start();
    }
    HoldWorkload holds =
        extensions.hasHolds() ? new HoldWorkload(cluster, faults.getHealth(), counters) : null;
    if (holds != null) {
      holds.start((int) plan.faultPhaseMillis());
    }
    RevocationWorkload revocations =
        extensions.hasRevocations() ? new RevocationWorkload(cluster, counters) : null;
    if (revocations != null) {
      revocations.start((int) plan.faultPhaseMillis());
    }
    ProcedureWorkload procedures =
        extensions.hasProcedures() ? new ProcedureWorkload(cluster, counters) : null;
    if (procedures != null) {
      procedures.start((int) plan.faultPhaseMillis());
    }
    faults.start();
    cluster.runFor(Duration.ofMillis(plan.faultPhaseMillis()));
    faults.stopFaults();
    workload.stopFaults();
    waitFor("lingering_fault", () -> !faults.hasLingeringFaults());
    // The only node that a client knew may have been a clone, which is gone now.
    workload.refreshStaleAddresses();
    outageEndMicros = cluster.getQueue().getMicros();
    ProgressCheck progress = new ProgressCheck(cluster, workload, counters);
    checkProgress(progress::checkResumption);
    waitFor(
        "no_result",
        () ->
            workload.isFinished()
                && order.isFinished()
                && (listings == null || listings.isFinished())
                && (changes == null || changes.isFinished())
                && (holds == null || holds.isFinished())
                && (revocations == null || revocations.isFinished())
                && (procedures == null || procedures.isFinished())
                && (members == null || members.isFinished()));

    cluster.logEvent("progress check starts");
    checkProgress(
        () -> {
          progress.checkSettlement(
              lockGrants.getAcknowledgedIds(cluster.getRunningNodes()), rollbacks);
          waitForOutcomes(settlement);
        });
    settlement.stop();
    checkProgress(progress::checkCommits);
    progress.checkOldClients();
    cluster.waitUntilSettled();
    if (extensions.zoneCount() > 0) {
      placement.waitUntilSpread();
    }
    // Every fork has stopped by now.
    rollbacks.checkServingRoutes();
    cluster.startAgreementChecks();
    if (plan.hasShortRetention()) {
      progress.retryOldIds(Duration.ofMillis(2 * plan.retentionMillis()));
    }
    progress.checkCommits();
    if (plan.faults().contains(FaultKind.GRAY_FAILURE)) {
      GrayFailureCheck.checkProgress(cluster, faults.getHealth(), progress, counters);
    }
    observers.checkFinalState();
    if (members != null) {
      members.checkFinalState(
          new AnswerFilter(cluster.getClients(), rollbacks.listForkedAnswers()));
    }

    if (listings != null) {
      listings.checkFinalState();
    }
    if (holds != null) {
      holds.checkFinalState();
    }
    if (revocations != null) {
      revocations.checkFinalState();
    }
    if (procedures != null) {
      procedures.checkFinalState(/* hadFork= */ !rollbacks.listForkedAnswers().isEmpty());
    }
    progress.auditRecords(Stream.concat(order.getKeys().stream(), otherKeys.stream()).toList());
    order.checkFinalState();
    if (changes != null) {
      changes.catchUp();
    }
  }

  private void drawPlacement(Choices choices, SimulatedNode node) {
    node.setZone("zone-" + choices.drawInteger(1, extensions.zoneCount()));
    counters.increment("nodes_with_named_zone");
    // Without two other nodes, the network would never have three owners.
    if (cluster.getNodes().size() > 2 && choices.drawChance(extensions.volunteerFraction())) {
      node.markAsVolunteer();
      counters.increment("volunteers_drawn");
    }
  }

  private void addMachines() {
    if (extensions.siblingCounts().isEmpty()) {
      cluster.addNodes(plan.nodeCount());
      return;
    }
    cluster.getNetwork().addObserver(new MachineCheck(cluster, faults.getHealth()));
    for (int siblingCount : extensions.siblingCounts()) {
      cluster.addMachine(1 + siblingCount);
      counters.add("siblings_started", siblingCount);
    }
  }

  private CheckReport checkHistory() {
    // The history does not say which clients were cut off; SettlementMonitor checks this period.
    cluster.getRecorder().recordOperation(new Operation.Outage(0, outageEndMicros));
    try {
      return cluster.checkHistory();
    } catch (SimulationFailure violations) {
      knownIssue = KnownIssues.attributeViolations(cluster, rollbacks);
      throw violations;
    }
  }

  private void addHistoryCounters(CheckReport report) {
    counters.add("history_commits", report.commitCount());
    counters.add("history_unknown_results", report.unknownCount());
    counters.add("history_transactions", report.transactionCount());
    counters.add("history_reads", report.readCount());
    report.uncheckedCounts().forEach((kind, count) -> counters.add(getCounterName(kind), count));
    if (!report.describeExceededBounds(INCONCLUSIVE_PERCENT).isEmpty()) {
      counters.increment(INCONCLUSIVE_COUNTER);
    }
  }

  static String getCounterName(Unchecked kind) {
    return "history_unchecked_" + kind.name().toLowerCase(Locale.ROOT);
  }

  private void waitFor(String failureKind, BooleanSupplier condition) {
    if (!cluster.pollUntil(condition, POLL_INTERVAL, WORKLOAD_END_TIMEOUT)) {
      throw new SimulationFailure(
          failureKind,
          "still waiting " + WORKLOAD_END_TIMEOUT + " after the faults; " + cluster.getShardMap());
    }
  }
}
