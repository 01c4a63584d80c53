package org.quorate.protocol.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageWindowTest {
  @ParameterizedTest
  @CsvSource({
    "1024, 1000, false, 128",
    "21, 1000, false, 21",
    "1, 1000, false, 8",
    "1024, 262144, false, 32",
    "1024, 2000000, false, 8",
    "1024, 1000, true, 8"
  })
  void followsShardCountPageSizeAndDelay(
      int shardCount, long pageBytes, boolean isLate, int expectedPageCount) {
    PageWindow window = new PageWindow(shardCount);
    for (int index = 0; index < 200; index++) {
      window.recordPage(/* byteCount= */ 0, /* isLate= */ false);
    }

    for (int index = 0; index < 200; index++) {
      window.recordPage(pageBytes, isLate);
    }

    assertThat(window.getPageCount()).isEqualTo(expectedPageCount);
  }
}
