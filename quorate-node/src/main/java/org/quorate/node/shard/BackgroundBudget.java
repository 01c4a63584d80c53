package org.quorate.node.shard;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * The one budget of a node's background work: serving, merging and deleting pages of rows. It runs
 * one page at a time, most urgent first, and then leaves the event loop to transactions for a
 * multiple of the time that the page took. The pause grows under overload (R11).
 */
public final class BackgroundBudget {
  /** Transactions wait for this work, so no pause precedes it. */
  static final int BLOCKING = 0;

  /** The repair of a shard with no spare owner. Each spare owner adds 1. */
  static final int REPAIR = 1;

  /** A copy of a shard that has all its owners. */
  static final int MOVE = REPAIR + Shards.OWNER_COUNT / 2;

  /** Reconciliation and deletion. */
  static final int MAINTENANCE = MOVE + 1;

  /** Waiting this long is worth one level of priority, so that no page starves. */
  private static final long PRIORITY_STEP_MILLIS = 5_000;

  private static final long MAX_PAUSE_MILLIS = 500;

  private record Task(int priority, long deadlineMillis, long sequence, Runnable work) {}

  private final Scheduler scheduler;
  private final LoadMonitor load;

  /** Bounded by its users: each has a window of pages. */
  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::deadlineMillis).thenComparingLong(Task::sequence));

  private Timer timer = Timer.NONE;
  private long submittedCount;
  private long pauseEndMillis = Long.MIN_VALUE / 2;

  /** Creates a budget with no work. */
  public BackgroundBudget(Scheduler scheduler, LoadMonitor load) {
    this.scheduler = scheduler;
    this.load = load;
  }

  /** Returns the priority of a copy from {@code source}. */
  static int computePriority(Role source) {
    int ownerCount = source.countActivatedOwners();
    if (!source.isActive() || ownerCount < source.getQuorumSize()) {
      return BLOCKING;
    }
    return ownerCount == source.views.size() ? MOVE : REPAIR + ownerCount - source.getQuorumSize();
  }

  /** Runs {@code work}, which handles about one page, in a later task. */
  void submitTask(int priority, Runnable work) {
    long deadlineMillis =
        priority == BLOCKING
            ? Long.MIN_VALUE
            : scheduler.getMonotonicMillis() + priority * PRIORITY_STEP_MILLIS;
    tasks.add(new Task(priority, deadlineMillis, submittedCount++, work));
    scheduleNextTask();
  }

  private void scheduleNextTask() {
    timer.cancel();
    Task next = tasks.peek();
    if (next != null) {
      long delayMillis =
          next.priority() == BLOCKING ? 0 : pauseEndMillis - scheduler.getMonotonicMillis();
      timer = scheduler.schedule(Math.max(0, delayMillis), this::runNextTask);
    }
  }

  private void runNextTask() {
    Task task = tasks.remove();
    long startMillis = scheduler.getMonotonicMillis();
    task.work().run();
    long endMillis = scheduler.getMonotonicMillis();
    long sharePercent = load.scaleBudget(task.priority() < MOVE ? 50 : 25);
    pauseEndMillis =
        endMillis
            + Math.min(
                MAX_PAUSE_MILLIS, (endMillis - startMillis) * (100 - sharePercent) / sharePercent);
    scheduleNextTask();
  }
}
