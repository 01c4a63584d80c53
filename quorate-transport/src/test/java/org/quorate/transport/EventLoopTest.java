package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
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
  void onlySubmittedTasksAndUnbatchedTimersRunBetweenBatches() {
    CompletableFuture<Boolean> batched = new CompletableFuture<>();
    CompletableFuture<Boolean> unbatched = new CompletableFuture<>();
    CompletableFuture<Boolean> immediate = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.setBatchingInterval(Duration.ofHours(1));
          loop.runInNextIteration(
              () -> {
                loop.schedule(100, () -> batched.complete(true));
                loop.scheduleUnbatched(200, () -> unbatched.complete(true));
              });
        });

    assertThat(unbatched.join()).isTrue();
    loop.execute(() -> loop.schedule(0, () -> immediate.complete(true)));
    assertThat(immediate.join()).isTrue();
    assertThatThrownBy(() -> batched.get(100, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    loop.execute(() -> loop.runInNextIteration(() -> {}));
    assertThat(batched.join()).isTrue();
  }

  @Test
  void batchWaitCountsThePauseBeforeAPollButNoBlockedPoll() {
    CompletableFuture<Long> afterBlockedPoll = new CompletableFuture<>();
    CompletableFuture<Long> afterPause = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.setBatchingInterval(Duration.ofMillis(200));
          loop.schedule(
              1_000,
              () -> {
                afterBlockedPoll.complete(loop.getBatchWaitMillis());
                loop.schedule(1, () -> afterPause.complete(loop.getBatchWaitMillis()));
              });
        });

    assertThat(afterBlockedPoll.join()).isZero();
    assertThat(afterPause.join()).isPositive();
  }

  @Test
  void busyTimeCountsTasksButNoWaits() {
    long startMillis = loop.getMonotonicMillis();
    CompletableFuture<Long> busyMillis = new CompletableFuture<>();
    loop.execute(
        () -> {
          Uninterruptibles.sleepUninterruptibly(50, TimeUnit.MILLISECONDS);
          loop.schedule(500, () -> busyMillis.complete(loop.getBusyMillis()));
        });

    assertThat(busyMillis.join()).isBetween(49L, loop.getMonotonicMillis() - startMillis - 100);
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
