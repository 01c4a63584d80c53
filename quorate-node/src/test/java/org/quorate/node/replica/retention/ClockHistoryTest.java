package org.quorate.node.replica.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Configuration;

class ClockHistoryTest {
  private static final long RETENTION_MILLIS = 1_000;

  private Configuration configuration = Configuration.getDefaultInstance();

  @Test
  void hasNoWatermarkUntilRetentionPeriodHasElapsed() {
    assertThat(addInterval(600, 50_600)).isZero();
    assertThat(addInterval(600, 51_200)).isEqualTo(50_200);
  }

  @Test
  void forwardJumpExpiresNoRecentId() {
    addInterval(1_000, 51_000);

    assertThat(addInterval(100, 9_000_000)).isEqualTo(50_100);
  }

  @Test
  void backwardJumpLowersTheResult() {
    addInterval(1_000, 9_000_000);

    assertThat(addInterval(100, 51_000)).isEqualTo(50_900);
  }

  @Test
  void staysShortAndExactOverManyHandoffs() {
    for (int index = 1; index < 1_000; index++) {
      addInterval(10, 50_000 + 10 * index);
      assertThat(configuration.getClockHistoryCount()).isLessThanOrEqualTo(9);
    }

    assertThat(addInterval(10, 60_000)).isEqualTo(59_000);
  }

  /** Returns the watermark after a handoff that reports this interval. */
  private long addInterval(long durationMillis, long endMillis) {
    ClockHistory history =
        ClockHistory.extendHistory(
            configuration,
            ClockInterval.newBuilder()
                .setDurationMillis(durationMillis)
                .setEndMillis(endMillis)
                .build(),
            RETENTION_MILLIS);
    configuration = Configuration.newBuilder().addAllClockHistory(history.intervals()).build();
    return history.computeWatermarkMillis();
  }
}
