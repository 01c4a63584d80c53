package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
  @ParameterizedTest
  @CsvSource({
    "2500, 300, false, true",
    "5000, 50, false, false",
    "500, 300, false, false",
    "1300, 130, false, false",
    "1300, 130, true, true",
    "5000, 50, true, false"
  })
  void saturationNeedsBothCpuTimeAndAllocation(
      long cpuMillis, long allocatedMebibytes, boolean isEnlarged, boolean expected) {
    assertThat(
            HeapSizer.isSaturated(
                Duration.ofMillis(cpuMillis), allocatedMebibytes << 20, isEnlarged))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"25, 256, 86", "1, 256, 99", "25, 64, 47", "180, 256, 30", "500, 256, 30"})
  void addsFreeSpaceOnlyUpToTheTargetSize(
      long liveMebibytes, long heapMebibytes, long expectedPercent) {
    assertThat(HeapSizer.computeFreePercent(liveMebibytes << 20, heapMebibytes << 20))
        .isEqualTo(expectedPercent);
  }
}
