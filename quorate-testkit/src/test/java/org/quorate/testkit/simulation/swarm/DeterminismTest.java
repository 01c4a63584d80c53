package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.bench.TraceHashes.hashRandomRun;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DeterminismTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void oneSeedGivesOneRun(long seed) {
    assertThat(hashRandomRun(seed)).isEqualTo(hashRandomRun(seed));
  }

  @Test
  void differentSeedsGiveDifferentRuns() {
    assertThat(hashRandomRun(1)).isNotEqualTo(hashRandomRun(2));
  }
}
