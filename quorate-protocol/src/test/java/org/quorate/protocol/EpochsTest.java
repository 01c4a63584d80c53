package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochsTest {
  /** Earlier releases counted the seconds from 2025 to at most 2092. */
  @ParameterizedTest
  @ValueSource(longs = {1, 157_766_400, (1L << 31) - (1L << 24)})
  void revivalOfAnyGenerationCanBeReplacedAndDisplayed(long generation) {
    long first = generation << Integer.SIZE;
    long second = Epochs.computeRevivalEpoch(first);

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
