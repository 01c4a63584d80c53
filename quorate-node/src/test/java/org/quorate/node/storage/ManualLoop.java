package org.quorate.node.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/** An event loop on the test's thread, which runs tasks only while the test waits. */
public final class ManualLoop implements Scheduler, Executor {
  private record TimedTask(long dueNanos, Runnable task) {}

  private final BlockingQueue<Runnable> postedTasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<TimedTask> timers =
      new PriorityQueue<>(Comparator.comparingLong(TimedTask::dueNanos));
  private long offsetNanos;

  @Override
  public void execute(Runnable task) {
    postedTasks.add(task);
  }

  @Override
  public long getMonotonicMillis() {
    return NANOSECONDS.toMillis(getNanos());
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    TimedTask timer = new TimedTask(getNanos() + MILLISECONDS.toNanos(delayMillis), task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  /** Runs tasks until {@code condition} holds, and fails the test after 60 seconds. */
  public void waitUntil(BooleanSupplier condition) {
    if (!runUntil(condition, Duration.ofSeconds(60))) {
      throw new AssertionError("the condition did not hold within 60 seconds");
    }
  }

  /** Runs tasks for {@code duration}. */
  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Makes every pending timer due {@code duration} earlier. */
  public void advanceTimers(Duration duration) {
    offsetNanos += duration.toNanos();
  }

  private long getNanos() {
    return System.nanoTime() + offsetNanos;
  }

  private boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long nowNanos = getNanos();
      long dueNanos = timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNanos();
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      // A disk worker can change the condition without posting a task.
      long waitNanos = Math.min(Math.min(dueNanos, deadlineNanos) - nowNanos, 50_000_000);
      Runnable task = dueNanos <= nowNanos ? timers.remove().task() : pollTask(waitNanos);
      if (task != null) {
        task.run();
      }
    }
    return true;
  }

  private Runnable pollTask(long waitNanos) {
    try {
      return postedTasks.poll(waitNanos, NANOSECONDS);
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }
}
