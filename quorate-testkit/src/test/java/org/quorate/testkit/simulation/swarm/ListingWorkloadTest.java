package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ListingWorkloadTest {
  private static final int SEED_COUNT = 12;

  @Test
  void pagesAreSnapshots() {
    List<RunResult> results =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(RandomRun::new)
            .filter(run -> run.describePlan().contains("hasPartitions=true"))
            .limit(SEED_COUNT)
            .map(RandomRun::execute)
            .toList();

    assertThat(results)
        .filteredOn(RunResult::hasUnexplainedFailure)
        .extracting(result -> result.seed() + ": " + result.failure())
        .isEmpty();
    assertThat(results).anyMatch(result -> result.counters().containsKey("list_key_reads"));
  }
}
