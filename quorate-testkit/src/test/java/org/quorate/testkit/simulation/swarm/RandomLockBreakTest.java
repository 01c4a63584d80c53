package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.LargeValues;
import org.quorate.testkit.scenario.CarriedProposal;
import org.quorate.testkit.simulation.SimulatedCluster;

/** Random runs in which record owners are often cut off from decision records. */
class RandomLockBreakTest {
  private static final long FIRST_SEED = Long.getLong("quorate.firstBreakSeed", 1);
  private static final long MIN_FAULT_PHASE_MILLIS = 40_000;

  @Test
  void keepsPromisesWhileLocksAreBroken() {
    Stream<RandomRun> runs =
        createRuns(
            plan -> plan.emphasizeFault(FaultKind.UNREACHABLE_DECISIONS, MIN_FAULT_PHASE_MILLIS));

    verifyRuns(
        runs.limit(Long.getLong("quorate.breakSeedCount", 12)), "locks_broken", "locks_kept");
  }

  /** Another fault could make the injected ballot meet that of a recovery. */
  @Test
  void keepsPromisesWhileLocksOfCarriedProposalsAreBroken() {
    Stream<RandomRun> runs =
        createRuns(
                plan ->
                    plan.replaceFaults(
                        List.of(FaultKind.UNREACHABLE_DECISIONS), MIN_FAULT_PHASE_MILLIS))
            .filter(run -> isSmallAndDirect(run.getPlan()))
            .limit(Long.getLong("quorate.breakSeedCount", 4))
            .map(RandomLockBreakTest::injectCarriedProposals);

    verifyRuns(runs, "locks_broken", "locks_kept", "broken_commits_abandoned");
  }

  private static boolean isSmallAndDirect(RunPlan plan) {
    return plan.nodeCount() <= 5
        && plan.settlesFirst()
        && plan.datagrams() == null
        && plan.workload().maxValueBytes() <= LargeValues.MAX_INLINE_BYTES;
  }

  private static RandomRun injectCarriedProposals(RandomRun run) {
    SimulatedCluster cluster = run.getCluster();
    cluster
        .getQueue()
        .scheduleMillis(
            1,
            () ->
                CarriedProposal.replaceUncontestedProposals(
                    cluster, run.getPlan().maxDelayMillis()));
    return run;
  }

  private static Stream<RandomRun> createRuns(UnaryOperator<RunPlan> changePlan) {
    return LongStream.iterate(FIRST_SEED, seed -> seed + 1)
        .mapToObj(seed -> new RandomRun(seed, changePlan));
  }

  private static void verifyRuns(Stream<RandomRun> runs, String... expectedCounters) {
    Set<String> counterNames = new HashSet<>();
    runs.map(RandomRun::execute)
        .forEach(
            result -> {
              assertThat(result.hasUnexplainedFailure())
                  .as("seed %d: %s", result.seed(), result.failure())
                  .isFalse();
              counterNames.addAll(result.counters().keySet());
            });
    assertThat(counterNames).contains(expectedCounters);
  }
}
