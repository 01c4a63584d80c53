package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochsTest {
  private static final long FIRST_REVIVAL_EPOCH = Epochs.computeRevivalEpoch(1);
  private static final long NOW_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  @Test
  void laterRevivalOutranksUnknownRepeatedOne() {
    long first = Epochs.computeTimedRevivalEpoch(FIRST_REVIVAL_EPOCH, NOW_MILLIS);
    long repeated =
        Epochs.computeTimedRevivalEpoch(Epochs.computeRevivalEpoch(first), NOW_MILLIS + 5_000);

    assertThat(Epochs.computeTimedRevivalEpoch(FIRST_REVIVAL_EPOCH, NOW_MILLIS + 6_000))
        .isGreaterThan(repeated);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, 1_893_456_000_000L, Long.MAX_VALUE})
  void revivalAtAnyTimeCanBeReplacedAndDisplayed(long clockMillis) {
    long first = Epochs.computeTimedRevivalEpoch(FIRST_REVIVAL_EPOCH, clockMillis);
    long second = Epochs.computeTimedRevivalEpoch(Epochs.computeRevivalEpoch(first), 0);

    assertThat(Epochs.isRevivalEpoch(first)).isTrue();
    assertThat(Epochs.computeDisplayedEpoch(first + 1))
        .isEqualTo(Epochs.computeDisplayedEpoch(first) + 1)
        .isLessThan(Epochs.computeDisplayedEpoch(second));
    assertThat(Epochs.computeDisplayedEpoch(second)).isLessThan(1L << 53);
  }

  @Test
  void displaysEpochsOfEarlierReleasesUnchanged() {
    assertThat(Epochs.computeDisplayedEpoch(7)).isEqualTo(7);
    assertThat(Epochs.computeDisplayedEpoch((3L << 32) + 7)).isEqualTo((3L << 32) + 7);
  }
}
