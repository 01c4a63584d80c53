package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BusyDetectorTest {
  private final BusyDetector detector = new BusyDetector();
  private long nowMillis;

  @ParameterizedTest
  @CsvSource({"100, 1, false", "200, 16, true", "400, 64, true", "10000, 100, false"})
  void needsManyBatchesAtHighRate(int batchCount, long gapMillis, boolean expected) {
    assertThat(addBatches(batchCount, gapMillis)).isEqualTo(expected);
  }

  @Test
  void stallInterruptsBusyPeriodAndLongPauseEndsIt() {
    addBatches(1_000, 16);

    assertThat(addBatches(1, 300)).isFalse();
    assertThat(addBatches(1, 16)).isTrue();
    assertThat(addBatches(1, 20_000)).isFalse();
    assertThat(addBatches(1, 16)).isFalse();
  }

  private boolean addBatches(int batchCount, long gapMillis) {
    boolean isBusy = false;
    for (int index = 0; index < batchCount; index++) {
      nowMillis += gapMillis;
      isBusy = detector.addBatch(nowMillis);
    }
    return isBusy;
  }
}
