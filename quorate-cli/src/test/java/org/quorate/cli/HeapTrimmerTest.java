package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapTrimmerTest {
  @ParameterizedTest
  @CsvSource({"70, 44, 9, 46", "46, 66, 9, 46", "46, 40, 9, 42", "46, 120, 9, 70", "46, 66, 5, 70"})
  void addsFreeSpaceOnlyToTheSmallHeapOfASaturatedNode(
      long currentPercent, long heapMebibytes, long cpuSeconds, long expectedPercent) {
    assertThat(
            HeapTrimmer.computeLivePercent(
                currentPercent, heapMebibytes << 20, Duration.ofSeconds(cpuSeconds)))
        .isEqualTo(expectedPercent);
  }
}
