package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the first seeds that have one of the workloads which only some seeds draw. */
class OptionalWorkloadsTest {
  private static final int SEED_COUNT = 12;

  @Test
  void pagesAreSnapshots() {
    verifySeeds("hasPartitions=true", "list_key_reads");
  }

  @Test
  void changeFeedReportsEveryCommit() {
    verifySeeds("hasChangeFeed=true", "workload_change_key_hash");
  }

  private static void verifySeeds(String planText, String expectedCounter) {
    List<RunResult> results =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(RandomRun::new)
            .filter(run -> run.describePlan().contains(planText))
            .limit(SEED_COUNT)
            .map(RandomRun::execute)
            .toList();

    assertThat(results)
        .filteredOn(RunResult::hasUnexplainedFailure)
        .extracting(result -> result.seed() + ": " + result.failure())
        .isEmpty();
    assertThat(results).anyMatch(result -> result.counters().containsKey(expectedCounter));
  }
}
