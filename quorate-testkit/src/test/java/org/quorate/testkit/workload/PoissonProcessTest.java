package org.quorate.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.profile.Profile;

class PoissonProcessTest {
  @Test
  void multipliesTheRateDuringTheBurstOnly() {
    Interval interval = new Interval(0, 30_000_000);
    var process =
        new PoissonProcess(1_000, new Profile.Burst(2, 10, 10, List.of()), interval, new Random(1));
    int[] counts = new int[3];
    for (long micros = process.drawNextMicros(0);
        interval.containsTime(micros);
        micros = process.drawNextMicros(micros)) {
      counts[(int) (micros / 10_000_000)]++;
    }

    assertThat(counts[0]).isCloseTo(10_000, within(400));
    assertThat(counts[1]).isCloseTo(20_000, within(600));
    assertThat(counts[2]).isCloseTo(10_000, within(400));
  }

  @Test
  void laterStepsFollowTheBurst() {
    var burst =
        new Profile.Burst(
            2, 10, 10, List.of(new Profile.Burst.Step(4, 5), new Profile.Burst.Step(3, 5)));

    assertThat(DoubleStream.of(9, 10, 20, 25, 30).map(burst::getRateFactorAt))
        .containsExactly(1.0, 2.0, 4.0, 3.0, 1.0);
    assertThat(burst.computeMaxRateFactor()).isEqualTo(4);
  }
}
