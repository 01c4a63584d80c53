package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs with many rollbacks, in single-node networks, whose founder needs no permit. */
@Tag("slow")
class RandomConflictRecoveryTest {
  private static final int RECOVERY_COUNT = 4;
  private static final int LAST_SEED = 400;
  private static final int MAX_NODE_COUNT = 5;
  private static final int MAX_DELAY_MILLIS = 30;

  @Test
  void auditsRunsAfterOlderChainIsKept() {
    int recoveryCount = 0;
    for (long seed = 1; seed <= LAST_SEED && recoveryCount < RECOVERY_COUNT; seed++) {
      RandomRun run =
          new RandomRun(
              seed,
              plan ->
                  plan.emphasizeFault(FaultKind.PARTITIONED_ROLLBACK, /* minFaultPhaseMillis= */ 0)
                      .startAsSingleNode());
      if (run.getPlan().nodeCount() > MAX_NODE_COUNT
          || run.getPlan().maxDelayMillis() > MAX_DELAY_MILLIS) {
        continue;
      }

      RunResult result = run.execute();

      assertThat(result.hasUnexplainedFailure())
          .as("seed %d: %s", seed, result.failure())
          .isFalse();
      recoveryCount += result.counters().containsKey("conflicts_recovered") ? 1 : 0;
    }
    assertThat(recoveryCount).isEqualTo(RECOVERY_COUNT);
  }
}
