package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
  private final EventLoop loop = EventLoop.start("loop-test");

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void runsEveryAcceptedTaskFromManyThreadsBeforeClosing() {
    List<Integer> executed = new ArrayList<>();

    IntStream.range(0, 20_000).parallel().forEach(id -> loop.execute(() -> executed.add(id)));
    loop.close();

    assertThat(executed).hasSize(20_000).doesNotHaveDuplicates();
    assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void submittedTaskEndsTheBatchingWaitAndRunsTheTimersThatWaited() {
    CompletableFuture<Boolean> fired = new CompletableFuture<>();
    loop.submit(
            () -> {
              loop.setBatchingInterval(Duration.ofHours(1));
              return loop.schedule(100, () -> fired.complete(true));
            })
        .join();

    assertThatThrownBy(() -> fired.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    loop.execute(() -> {});

    assertThat(fired.join()).isTrue();
  }

  @Test
  void passesExceptionToHandlerAndContinues() throws Exception {
    CompletableFuture<Throwable> caught = new CompletableFuture<>();
    loop.setExceptionHandler(caught::complete);

    loop.execute(
        () -> {
          throw new IllegalStateException("task failure");
        });

    assertThat(caught.get()).hasMessage("task failure");
    assertThat(loop.submit(loop::isInLoop).get()).isTrue();
  }

  @Test
  void endlessImmediateTimersDoNotStarveDelayedOnes() throws Exception {
    CompletableFuture<Long> elapsedMillis = new CompletableFuture<>();

    loop.execute(this::rescheduleForever);
    loop.execute(
        () -> {
          long startMillis = loop.getMonotonicMillis();
          loop.schedule(20, () -> elapsedMillis.complete(loop.getMonotonicMillis() - startMillis));
        });

    assertThat(elapsedMillis.get()).isGreaterThanOrEqualTo(20);
  }

  @Test
  void rejectsScheduleFromAnotherThread() {
    assertThatThrownBy(() -> loop.schedule(1, () -> {})).hasMessageContaining("loop-test");
  }

  private void rescheduleForever() {
    loop.schedule(0, this::rescheduleForever);
  }
}
