package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Random runs in which record owners are often cut off from decision records. */
class RandomLockBreakTest {
  @Test
  void keepsPromisesWhileLocksAreBroken() {
    long firstSeed = Long.getLong("quorate.firstBreakSeed", 1);
    long seedCount = Long.getLong("quorate.breakSeedCount", 12);
    Map<String, Long> totals = new HashMap<>();
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      RunResult result =
          new RandomRun(
                  seed,
                  plan ->
                      plan.emphasizeFault(
                          FaultKind.UNREACHABLE_DECISIONS, /* minFaultPhaseMillis= */ 40_000))
              .execute();
      assertThat(result.hasUnexplainedFailure())
          .as("seed %d: %s", seed, result.failure())
          .isFalse();
      result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
    }
    assertThat(totals).containsKeys("locks_broken", "locks_kept");
  }
}
