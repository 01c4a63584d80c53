package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingPolicyTest {
  private static final long ROUND_TRIP_MILLIS = 350;

  private final BatchingPolicy policy = new BatchingPolicy();
  private long nowMillis;
  private long coreWaitMillis;

  @ParameterizedTest
  @CsvSource({"350, 0, 16", "350, 200, 16", "350, 400, 64", "32, 0, 2", "32, 400, 8", "0, 900, 0"})
  void intervalGrowsOnlyDuringShortageAndStaysFractionOfRoundTrip(
      long roundTripMillis, long waitMillisPerSecond, long expectedMillis) {
    assertThat(runUpdates(20, roundTripMillis, waitMillisPerSecond))
        .isEqualTo(Duration.ofMillis(expectedMillis));
  }

  @Test
  void singleStallDoesNotLengthenInterval() {
    runUpdates(5, ROUND_TRIP_MILLIS, 10);

    assertThat(runUpdates(1, ROUND_TRIP_MILLIS, 900)).hasMillis(16);
    assertThat(runUpdates(1, ROUND_TRIP_MILLIS, 10)).hasMillis(16);
  }

  @Test
  void intervalStaysWhileWaitIsModerateAndThenReturnsToBase() {
    assertThat(runUpdates(3, ROUND_TRIP_MILLIS, 400)).hasMillis(32);
    assertThat(runUpdates(9, ROUND_TRIP_MILLIS, 200)).hasMillis(32);
    assertThat(runUpdates(2, ROUND_TRIP_MILLIS, 100)).hasMillis(16);
  }

  private Duration runUpdates(int updateCount, long roundTripMillis, long waitMillisPerSecond) {
    Duration interval = Duration.ZERO;
    for (int index = 0; index < updateCount; index++) {
      nowMillis += BatchingPolicy.UPDATE_MILLIS;
      coreWaitMillis += waitMillisPerSecond;
      interval = policy.updateInterval(nowMillis, coreWaitMillis, roundTripMillis);
    }
    return interval;
  }
}
