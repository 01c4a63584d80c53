package org.quorate.protocol.transaction.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.ManualScheduler;

class ReadWindowTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ReadWindow window = new ReadWindow(scheduler, /* maxReadCount= */ 2);
  private final List<Integer> startedIndexes = new ArrayList<>();
  private final List<Runnable> reads =
      IntStream.range(0, 5).<Runnable>mapToObj(index -> () -> startedIndexes.add(index)).toList();

  @BeforeEach
  void fillWindow() {
    reads.forEach(window::addRead);
    scheduler.advanceTime(1);
    assertThat(startedIndexes).containsExactly(0, 1);
  }

  @Test
  void startsOneReadForEachThatEndsAndSkipsRemovedOnes() {
    window.removeRead(reads.get(2));
    window.removeRead(reads.get(0));
    window.removeRead(reads.get(0));
    scheduler.advanceTime(1);

    assertThat(startedIndexes).containsExactly(0, 1, 3);
  }

  @Test
  void stopsCountingSlowReads() {
    scheduler.advanceTime(ReadWindow.MAX_COUNTED_MILLIS);
    window.removeRead(reads.get(0));
    scheduler.advanceTime(1);

    assertThat(startedIndexes).containsExactly(0, 1, 2, 3);
  }
}
