package org.quorate.protocol;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/** A scheduler whose time passes only in {@link #advanceTime}. */
public final class ManualScheduler implements Scheduler {
  private static final long START_MILLIS = 1_700_000_000_000L;

  private record Task(long dueMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long nowMillis;
  private long nextSequence;

  /** Runs the tasks of the next {@code durationMillis}. */
  public void advanceTime(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!tasks.isEmpty() && tasks.element().dueMillis() <= endMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
    nowMillis = endMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallClockMillis() {
    return START_MILLIS + nowMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    Task task = new Task(nowMillis + Math.max(delayMillis, 0), nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
