package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RandomRunTest {
  private static final int LAST_SEED = 200;

  @Test
  void quickSeedsKeepEveryPromise() throws Exception {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();

    SeedSummary summary =
        SeedSummary.runSeeds(
            1,
            LAST_SEED,
            /* threadCount= */ 2,
            result -> {
              if (result.failure() != null) {
                failures.put(result.seed(), result.failure().toString());
              }
            });

    assertThat(failures).as("replay one with: quorate simulate --seed N --trace").isEmpty();
    assertThat(summary.describeExceededBounds()).isEmpty();
  }

  /** In these seeds the only node changes its address before most clients have contacted it. */
  @ParameterizedTest
  @ValueSource(longs = {10_405_404, 11_531_569, 11_771_817})
  void workloadFinishesWhenMostClientsHaveOnlyStaleAddresses(long seed) {
    RunResult result = new RandomRun(seed).execute();

    assertThat(result.failure()).isNull();
    assertThat(result.counters()).containsKey("workload_stale_client_replaced");
  }
}
