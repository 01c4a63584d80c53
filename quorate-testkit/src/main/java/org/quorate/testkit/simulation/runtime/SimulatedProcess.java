package org.quorate.testkit.simulation.runtime;

import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/** One event loop, from a process start to its crash. A task takes only the time charged to it. */
public final class SimulatedProcess implements Scheduler {
  private static final long REFERENCE_TASK_NANOS = 50_000;

  private final EventQueue queue;
  private final LongSupplier wallClock;
  private long monotonicOffsetMillis;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> taskEndActions = new ArrayDeque<>();
  private Consumer<CorruptStoreException> corruptionHandler =
      exception -> {
        throw exception;
      };
  private DoubleSupplier cpuSlowdown = () -> 0;
  private boolean alive = true;
  private boolean paused;
  private long sleepStartMillis = Long.MAX_VALUE;
  private boolean insideTask;
  private long busyUntilMicros;
  private long chargedMicros;
  private boolean isWakeUpScheduled;

  /** Starts a process whose monotonic clock now reads {@code monotonicMillis}. */
  public SimulatedProcess(EventQueue queue, LongSupplier wallClock, long monotonicMillis) {
    this.queue = queue;
    this.wallClock = wallClock;
    this.monotonicOffsetMillis = monotonicMillis - queue.getMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return queue.getMillis() + monotonicOffsetMillis;
  }

  @Override
  public long getWallClockMillis() {
    return wallClock.getAsLong();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    ProcessTimer timer =
        new ProcessTimer(task, LongMath.saturatedAdd(getMonotonicMillis(), delayMillis));
    timer.event = queue.scheduleMillis(delayMillis, timer);
    return timer;
  }

  /** Runs {@code task} on the loop: now if it is idle, later if it is not, never if crashed. */
  public void execute(Runnable task) {
    if (alive) {
      deferredTasks.add(task);
      runDeferredTasks();
    }
  }

  /** Runs {@code action} when the current task ends, or after an empty task if none is running. */
  public void runAtTaskEnd(Runnable action) {
    taskEndActions.add(action);
    if (!insideTask) {
      schedule(0, () -> {});
    }
  }

  /** Keeps the loop from its next task for {@code durationMicros} more. */
  public void chargeCpuTime(long durationMicros) {
    busyUntilMicros = Math.max(busyUntilMicros, queue.getMicros()) + durationMicros;
    chargedMicros += durationMicros;
  }

  @Override
  public long getBusyMillis() {
    return chargedMicros / 1_000;
  }

  /** Sets the source of the factor on the time of {@link #measureReferenceTaskNanos}. */
  public void setCpuSlowdown(DoubleSupplier factor) {
    cpuSlowdown = factor;
  }

  @Override
  public long measureReferenceTaskNanos() {
    return Math.round(REFERENCE_TASK_NANOS * cpuSlowdown.getAsDouble());
  }

  /** Returns the part of the charged time that has not passed yet. */
  public long getBusyMicros() {
    return Math.max(0, busyUntilMicros - queue.getMicros());
  }

  /** Sets what happens after a task has thrown {@link CorruptStoreException}. */
  public void setCorruptionHandler(Consumer<CorruptStoreException> corruptionHandler) {
    this.corruptionHandler = corruptionHandler;
  }

  /** Defers all timers and messages from the end of the current task until {@link #resume}. */
  public void pause() {
    paused = true;
  }

  /** Pauses the process for {@code durationMillis}, which its monotonic clock does not count. */
  public void sleepFor(long durationMillis) {
    startSleep();
    queue.scheduleMillis(durationMillis, this::resume);
  }

  /** Pauses the process and its monotonic clock until {@link #resume}. */
  public void startSleep() {
    pause();
    sleepStartMillis = Math.min(sleepStartMillis, queue.getMillis());
  }

  /** Runs the deferred tasks in their order, before any other. */
  public void resume() {
    monotonicOffsetMillis -= Math.max(0, queue.getMillis() - sleepStartMillis);
    sleepStartMillis = Long.MAX_VALUE;
    paused = false;
    queue.scheduleMicros(0, this::runDeferredTasks);
  }

  /** Ends the process. Nothing that its current task has sent or written takes effect. */
  public void crash() {
    alive = false;
    deferredTasks.clear();
    taskEndActions.clear();
  }

  /** Returns false after a crash. */
  public boolean isAlive() {
    return alive;
  }

  /** Returns whether a task of this process is running. */
  public boolean isInsideTask() {
    return insideTask;
  }

  /** Returns whether tasks are being deferred. */
  public boolean isPaused() {
    return paused;
  }

  private void runDeferredTasks() {
    while (!insideTask && !paused && !deferredTasks.isEmpty()) {
      if (getBusyMicros() > 0) {
        scheduleWakeUp();
        return;
      }
      try {
        runTask(deferredTasks.remove());
      } catch (CorruptStoreException exception) {
        corruptionHandler.accept(exception);
      }
    }
  }

  private void scheduleWakeUp() {
    if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      queue.scheduleMicros(
          getBusyMicros(),
          () -> {
            isWakeUpScheduled = false;
            runDeferredTasks();
          });
    }
  }

  private void runTask(Runnable task) {
    insideTask = true;
    try {
      task.run();
      while (alive && !taskEndActions.isEmpty()) {
        taskEndActions.remove().run();
      }
    } finally {
      insideTask = false;
    }
  }

  /** A timer that can still be cancelled while a pause defers it. */
  private final class ProcessTimer implements Timer, Runnable {
    private final long dueMillis;
    private @Nullable Runnable task;
    private Timer event = Timer.NONE;

    ProcessTimer(Runnable task, long dueMillis) {
      this.dueMillis = dueMillis;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
      event.cancel();
    }

    @Override
    public void run() {
      execute(this::runUnlessCancelled);
    }

    private void runUnlessCancelled() {
      if (task == null) {
        return;
      }
      // A sleep has stopped the monotonic clock, on which timers run.
      long remainingMillis = dueMillis - getMonotonicMillis();
      if (remainingMillis > 0) {
        event = queue.scheduleMillis(remainingMillis, this);
      } else {
        task.run();
      }
    }
  }
}
