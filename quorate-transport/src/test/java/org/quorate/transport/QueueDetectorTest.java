package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDetectorTest {
  private final QueueDetector detector = new QueueDetector();

  @Test
  void detectsGrowingQueue() {
    for (int index = 0; index <= 10; index++) {
      detector.addSample(100 + 5 * index, 100 * index);
    }

    assertThat(detector.computeQueueDelayMillis(150)).isEqualTo(50);
    assertThat(detector.hasQueue(150)).isTrue();
  }

  @Test
  void takesJitterForNoQueue() {
    for (int index = 0; index < 40; index++) {
      detector.addSample(100 + 50 * (index % 2), 100 * index);
    }

    assertThat(detector.hasQueue(150)).isFalse();
  }

  @Test
  void adoptsLongerPathWithinOneMinute() {
    detector.addSample(20, 0);
    for (int second = 1; second <= 60; second++) {
      detector.addSample(200, 1_000 * second);
    }

    assertThat(detector.computeQueueDelayMillis(200)).isZero();
  }
}
