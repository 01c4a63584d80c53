package org.quorate.node.replica;

import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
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
  public static final int BLOCKING = 0;

  /** The repair of a shard with no spare owner. Each spare owner adds 1. */
  static final int REPAIR = 1;

  /** A copy of a shard that has all its owners. */
  public static final int MOVE = REPAIR + Shards.OWNER_COUNT / 2;

  /** Reconciliation and deletion. */
  public static final int MAINTENANCE = MOVE + 1;

  /** Waiting this long is worth one level of priority, so that no page starves. */
  private static final long PRIORITY_STEP_MILLIS = 5_000;

  private static final int REPAIR_SHARE_PERCENT = 50;
  private static final int SHARE_PERCENT = 25;

  /** Overload leaves a repair this share, because a second failure does not wait for it to end. */
  private static final int MIN_REPAIR_SHARE_PERCENT = 25;

  private static final long MAX_PAUSE_MILLIS = 500;
  private static final long MAX_CREDIT_MILLIS = 20;

  private record Task(
      int priority,
      long deadlineMillis,
      long sequence,
      Consumer<Runnable> preloader,
      Runnable work) {}

  private final Scheduler scheduler;
  private final LoadMonitor load;

  /** Bounded by its users: each has a window of pages. */
  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::deadlineMillis).thenComparingLong(Task::sequence));

  private Timer timer = Timer.NONE;
  private boolean isRunning;
  private long submittedCount;
  private long pauseEndMillis = Long.MIN_VALUE / 2;

  /** Creates a budget with no work. */
  public BackgroundBudget(Scheduler scheduler, LoadMonitor load) {
    this.scheduler = scheduler;
    this.load = load;
  }

  /** Returns the priority of a copy from {@code source}. */
  public static int computePriority(Replica source) {
    int ownerCount = source.countActivatedOwners();
    if (!source.isActive() || ownerCount < source.getQuorumSize()) {
      return BLOCKING;
    }
    return ownerCount == source.getViews().size()
        ? MOVE
        : REPAIR + ownerCount - source.getQuorumSize();
  }

  /** Returns whether {@code priority} is that of a shard which lacks an owner or its quorum. */
  public static boolean isRepair(int priority) {
    return priority < MOVE;
  }

  /** Runs {@code work}, which handles about one page, in a later task. */
  public void submitTask(int priority, Runnable work) {
    submitTask(priority, Runnable::run, work);
  }

  /** Runs {@code work} through {@code preloader}, which first reads its page off the event loop. */
  public void submitTask(int priority, Consumer<Runnable> preloader, Runnable work) {
    long deadlineMillis =
        priority == BLOCKING
            ? Long.MIN_VALUE
            : scheduler.getMonotonicMillis() + priority * PRIORITY_STEP_MILLIS;
    if (tasks.isEmpty() && !isRunning) {
      pauseEndMillis = Math.max(pauseEndMillis, scheduler.getMonotonicMillis());
    }
    tasks.add(new Task(priority, deadlineMillis, submittedCount++, preloader, work));
    scheduleNextTask();
  }

  private void scheduleNextTask() {
    timer.cancel();
    Task next = tasks.peek();
    if (next != null && !isRunning) {
      long delayMillis =
          next.priority() == BLOCKING ? 0 : pauseEndMillis - scheduler.getMonotonicMillis();
      timer = scheduler.schedule(Math.max(0, delayMillis), this::runNextTask);
    }
  }

  private void runNextTask() {
    Task task = tasks.remove();
    isRunning = true;
    task.preloader().accept(() -> runTask(task));
  }

  private void runTask(Task task) {
    isRunning = false;
    long startMillis = scheduler.getMonotonicMillis();
    task.work().run();
    long endMillis = scheduler.getMonotonicMillis();
    long sharePercent =
        isRepair(task.priority())
            ? Math.max(load.scaleBudget(REPAIR_SHARE_PERCENT), MIN_REPAIR_SHARE_PERCENT)
            : load.scaleBudget(SHARE_PERCENT);
    // The following tasks make up for a late timer, or each batch of timers would run only two.
    long creditMillis = Longs.constrainToRange(startMillis - pauseEndMillis, 0, MAX_CREDIT_MILLIS);
    pauseEndMillis =
        endMillis
            - creditMillis
            + Math.min(
                MAX_PAUSE_MILLIS, (endMillis - startMillis) * (100 - sharePercent) / sharePercent);
    scheduleNextTask();
  }
}
