package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private final CongestionWindow window = new CongestionWindow(0);

  @Test
  void keepsSizeAtTwoPercentLoss() {
    recordLosses(50);

    assertThat(measureWindow()).isEqualTo(CongestionWindow.INITIAL_CHUNKS);
  }

  @Test
  void shrinksButStaysOpenAtTwentyPercentLoss() {
    recordLosses(5);

    assertThat(measureWindow()).isEqualTo(2);
  }

  @Test
  void shrinksOnlyAtSecondConsecutiveTimeout() {
    window.recordTimeout(1_000);
    assertThat(measureWindow()).isEqualTo(CongestionWindow.INITIAL_CHUNKS);

    window.recordTimeout(2_000);
    assertThat(measureWindow()).isEqualTo(2);
  }

  @Test
  void growsOnlyWhileItLimitsTheSender() {
    window.recordAck(CongestionWindow.INITIAL_CHUNKS, 100, 200);
    assertThat(measureWindow()).isEqualTo(CongestionWindow.INITIAL_CHUNKS);

    // measureWindow has filled the window.
    window.recordAck(CongestionWindow.INITIAL_CHUNKS, 100, 400);
    assertThat(measureWindow()).isEqualTo(2 * CongestionWindow.INITIAL_CHUNKS);
  }

  @Test
  void backgroundSlowStartOutlastsOneSlowRoundTrip() {
    window.setBackground(true);
    measureWindow();
    window.recordAck(4, 300, 300);
    measureWindow();

    window.recordAck(4, 300, 700);
    measureWindow();
    window.recordAck(4, 360, 1_100);

    assertThat(measureWindow()).isEqualTo(CongestionWindow.INITIAL_CHUNKS + 12);
  }

  private void recordLosses(int chunksPerLoss) {
    for (int index = 1; index <= 1_000; index++) {
      if (index % chunksPerLoss == 0) {
        window.recordLoss(index, index);
      } else {
        window.recordDelivery();
      }
    }
  }

  private int measureWindow() {
    int chunkCount = 0;
    while (window.admitChunk(chunkCount)) {
      chunkCount++;
    }
    return chunkCount;
  }
}
