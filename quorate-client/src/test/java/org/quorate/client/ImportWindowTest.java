package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportWindowTest {
  private static final long BASE_RTT_MILLIS = 100;

  private final ImportWindow window = new ImportWindow();
  private final Random random = new Random(1);
  private long nowMillis;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void growsDespiteJitter(int directionCount) {
    LongSupplier jitter = () -> random.ints(directionCount, 0, 150).sum();
    addSamples(ImportProbes.INITIAL_COUNT, jitter, /* wasIdle= */ true);
    finishBatches(/* durationMillis= */ 500);

    assertThat(addSamples(2_000, jitter, /* wasIdle= */ false))
        .isGreaterThan(0.75 * ImportWindow.MAX_CEILING);
  }

  @Test
  void recoversFromJitterThatBeginsLater() {
    addSamples(ImportProbes.INITIAL_COUNT, () -> 0, /* wasIdle= */ true);
    for (int index = 0; index < 1_000; index++) {
      addSamples(1, () -> random.nextInt(150), /* wasIdle= */ window.getBatchCount() < 0.5);
    }

    assertThat(addSamples(200, () -> random.nextInt(150), /* wasIdle= */ false))
        .isGreaterThan(0.5 * ImportWindow.BASE_CEILING);
  }

  @Test
  void yieldsToQueueThatItsOwnBurstsVary() {
    addSamples(ImportProbes.INITIAL_COUNT, () -> 0, /* wasIdle= */ true);

    addSamples(200, () -> 40 + random.nextInt(100), /* wasIdle= */ false);

    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.MIN_BATCH_COUNT);
  }

  @Test
  void takesNoDrainingQueueForJitter() {
    addSamples(ImportProbes.INITIAL_COUNT, () -> 0, /* wasIdle= */ true);

    for (int index = 0; index < 40; index++) {
      addSamples(3, () -> 40 + random.nextInt(100), /* wasIdle= */ false);
      for (long queueMillis : new long[] {140, 110, 80, 50, 40}) {
        addSamples(1, () -> queueMillis, /* wasIdle= */ true);
      }
    }

    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.MIN_BATCH_COUNT);
  }

  @Test
  void yieldsToSmallQueueOnceJitterHasEnded() {
    addSamples(100, () -> random.nextInt(150), /* wasIdle= */ true);

    addSamples(200, () -> 50, /* wasIdle= */ false);

    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.MIN_BATCH_COUNT);
  }

  @Test
  void exceedsBaseCeilingOnlyWhileBatchesAreFast() {
    addSamples(100, () -> 0, /* wasIdle= */ true);
    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.BASE_CEILING);

    finishBatches(ImportWindow.MAX_BATCH_MILLIS);
    addSamples(100, () -> 0, /* wasIdle= */ false);
    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.MAX_CEILING);

    finishBatches(ImportWindow.MAX_BATCH_MILLIS + 1);
    addSamples(4, () -> 0, /* wasIdle= */ false);
    assertThat(window.getBatchCount()).isEqualTo(ImportWindow.BASE_CEILING);
  }

  private void finishBatches(long durationMillis) {
    for (int index = 0; index < ImportWindow.MAX_CEILING; index++) {
      window.startBatch();
      window.finishBatch(durationMillis);
    }
  }

  /** Returns the mean of the window over the samples. */
  private double addSamples(int sampleCount, LongSupplier delayMillis, boolean wasIdle) {
    double sum = 0;
    for (int index = 0; index < sampleCount; index++) {
      nowMillis += ImportProbes.INTERVAL_MILLIS;
      window.addSample(BASE_RTT_MILLIS + delayMillis.getAsLong(), nowMillis, wasIdle);
      sum += window.getBatchCount();
    }
    return sum / sampleCount;
  }
}
