package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
  @ParameterizedTest
  @CsvSource({
    "750, 45, false, true",
    "5000, 5, false, false",
    "100, 300, false, false",
    "330, 16, false, false",
    "330, 16, true, true",
    "5000, 5, true, false"
  })
  void busyProcessNeedsBothCpuTimeAndAllocation(
      long cpuMillis, long allocatedMebibytes, boolean isEnlarged, boolean expected) {
    assertThat(HeapSizer.isBusy(Duration.ofMillis(cpuMillis), allocatedMebibytes << 20, isEnlarged))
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
