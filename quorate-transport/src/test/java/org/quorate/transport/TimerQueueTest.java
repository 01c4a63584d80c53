package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  private final TimerQueue timers = new TimerQueue();

  @Test
  void runsTimersInDeadlineOrderAndSkipsCancelledOnes() {
    List<String> order = new ArrayList<>();
    timers.add(0, 20, () -> order.add("second"));
    timers.add(0, 20, () -> order.add("third"));
    timers.add(0, 10, () -> order.add("first"));
    timers.add(0, 5, () -> order.add("cancelled")).cancel();
    timers.add(1, Long.MAX_VALUE, () -> order.add("never"));

    assertThat(timers.getDelayMillis(0)).isEqualTo(10);
    timers.runDelayed(1_000, Runnable::run);

    assertThat(order).containsExactly("first", "second", "third");
  }

  @Test
  void cancelledTimersDoNotAccumulate() {
    timers.add(0, 1, () -> {});

    for (int index = 0; index < 100_000; index++) {
      timers.add(0, 60_000, () -> {}).cancel();
    }

    assertThat(timers.getEntryCount()).isLessThan(100);
  }
}
