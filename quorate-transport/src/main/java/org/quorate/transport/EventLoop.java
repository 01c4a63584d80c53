package org.quorate.transport;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One daemon thread that serves any number of sockets, timers and tasks.
 *
 * <p>Each iteration reads the ready sockets, runs the submitted tasks, then the due timers, then
 * the timers without delay. The last include the transport's flush, so that everything sent in one
 * iteration shares datagrams. All methods except {@link #schedule} are thread-safe.
 */
public final class EventLoop implements Scheduler, Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);

  /** Generations of timers without delay that run before the sockets are polled again. */
  private static final int MAX_IMMEDIATE_ROUNDS = 4;

  /** Dividing by a constant is cheaper than the conversion of {@link TimeUnit}. */
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Selector selector;
  private final Thread thread;
  private final long originNanos = System.nanoTime();
  private final TimerQueue timers = new TimerQueue();
  private final TimerQueue unbatchedTimers = new TimerQueue();
  private final List<SelectionKey> readyKeys = new ArrayList<>();
  private final Consumer<Runnable> taskRunner = this::runTask;

  /** One byte longer than any valid datagram, so that an oversized one is recognized. */
  private final ByteBuffer socketBuffer =
      ByteBuffer.allocateDirect(DatagramTransport.MAX_DATAGRAM_BYTES + 1);

  private long batchingNanos;
  private long nextBatchNanos = originNanos;
  private long busyNanos;
  private long busyNanosAtPoll;
  private long pollGapNanos;
  private long pollEndNanos = originNanos;
  private long batchWaitNanos;

  private final Object lock = new Object();
  // The next four fields are guarded by lock.
  private List<Runnable> submittedTasks = new ArrayList<>();
  private boolean blocked;
  private boolean parked;
  private boolean closed;

  private volatile Consumer<Throwable> exceptionHandler =
      exception -> LOGGER.error("A task of the event loop failed", exception);

  private EventLoop(String threadName) throws IOException {
    selector = Selector.open();
    thread = new Thread(this::runLoop, threadName);
    thread.setDaemon(true);
  }

  /** Starts a loop on a new thread named {@code threadName}. */
  public static EventLoop start(String threadName) {
    try {
      EventLoop loop = new EventLoop(threadName);
      loop.thread.start();
      return loop;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot open a selector for " + threadName, exception);
    }
  }

  /** Replaces the handler that runs on the loop when a task throws. The default logs. */
  public void setExceptionHandler(Consumer<Throwable> handler) {
    exceptionHandler = handler;
  }

  /**
   * Sets the shortest time between two batches, which is 0 at first. Datagrams and delayed timers
   * wait up to that long, and then share one wake-up, warm caches and one sync (journal/cost.md). A
   * submitted task, such as the completion of a sync, runs at once. Called on the loop.
   */
  public void setBatchingInterval(Duration interval) {
    checkInLoop();
    batchingNanos = interval.toNanos();
  }

  /** Returns whether the caller runs on this loop. */
  public boolean isInLoop() {
    return Thread.currentThread() == thread;
  }

  @Override
  public long getMonotonicMillis() {
    return (System.nanoTime() - originNanos) / NANOS_PER_MILLI;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getBusyMillis() {
    return TimeUnit.NANOSECONDS.toMillis(busyNanos);
  }

  @Override
  public long measureReferenceTaskNanos() {
    return ReferenceTask.measureNanos();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    checkInLoop();
    return timers.add(getMonotonicMillis(), delayMillis, task);
  }

  /**
   * Runs {@code task} on the loop, in submission order. An accepted task runs even if the loop is
   * closed first. Callers bound the number of tasks that they have outstanding.
   *
   * @throws RejectedExecutionException if the loop is closed
   */
  @Override
  public void execute(Runnable task) {
    synchronized (lock) {
      if (closed) {
        throw new RejectedExecutionException("event loop " + thread.getName() + " is closed");
      }
      submittedTasks.add(task);
      wakeUp();
    }
  }

  /** Like {@link #execute}, but the future receives the result or the exception of {@code task}. */
  public <T extends @Nullable Object> CompletableFuture<T> submit(Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    execute(
        () -> {
          try {
            future.complete(task.call());
          } catch (Throwable exception) {
            future.completeExceptionally(exception);
          }
        });
    return future;
  }

  /**
   * Runs the accepted tasks, discards the delayed timers and closes the sockets. Waits for that
   * unless called on the loop. Idempotent.
   */
  @Override
  public void close() {
    synchronized (lock) {
      closed = true;
      wakeUp();
    }
    if (!isInLoop()) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  void checkInLoop() {
    checkState(
        isInLoop(),
        "called on %s instead of the event loop %s; use EventLoop.execute",
        Thread.currentThread(),
        thread);
  }

  /** Like {@link #schedule} with a positive delay, but {@code task} does not wait for a batch. */
  void scheduleUnbatched(long delayMillis, Runnable task) {
    unbatchedTimers.add(getMonotonicMillis(), delayMillis, task);
  }

  /** Starts the next batch at once, with {@code task}. Discards it if the loop is closing. */
  void runInNextIteration(Runnable task) {
    nextBatchNanos = originNanos;
    synchronized (lock) {
      submittedTasks.add(task);
    }
  }

  /** Returns how long the loop has run tasks between its last two polls of the sockets. */
  long getPollGapMillis() {
    return TimeUnit.NANOSECONDS.toMillis(pollGapNanos);
  }

  /**
   * Returns how long the loop has neither run tasks nor watched the sockets before its last poll:
   * it has waited for that batch, and then for a core.
   */
  long getBatchWaitMillis() {
    return batchWaitNanos / NANOS_PER_MILLI;
  }

  /** Returns a buffer that all sockets of this loop share; valid within one system call. */
  ByteBuffer getSocketBuffer() {
    return socketBuffer;
  }

  void registerChannel(SelectableChannel channel, Runnable onReadable) throws IOException {
    channel.register(selector, SelectionKey.OP_READ, onReadable);
  }

  /** Closes {@code channel} and releases its port, which a selector defers to its next poll. */
  void closeChannel(SelectableChannel channel) throws IOException {
    channel.close();
    if (isInLoop()) {
      selector.selectNow();
    }
  }

  private void wakeUp() {
    if (blocked) {
      blocked = false;
      selector.wakeup();
    } else if (parked) {
      parked = false;
      LockSupport.unpark(thread);
    }
  }

  private void runLoop() {
    try (Selector ownedSelector = selector) {
      boolean running = true;
      while (running) {
        running = runIteration();
      }
      for (SelectionKey key : ownedSelector.keys()) {
        key.channel().close();
      }
    } catch (IOException exception) {
      close();
      exceptionHandler.accept(exception);
    }
  }

  /** Returns false after the last iteration. */
  private boolean runIteration() throws IOException {
    boolean isBatchDue = waitForBatch();
    long startNanos = System.nanoTime();
    if (isBatchDue) {
      long pollStartNanos = startNanos;
      pollSockets();
      startNanos = System.nanoTime();
      pollGapNanos = busyNanos - busyNanosAtPoll;
      busyNanosAtPoll = busyNanos;
      // A poll that has blocked found no datagram at its start.
      boolean hasBlocked = startNanos - pollStartNanos >= NANOS_PER_MILLI;
      batchWaitNanos = hasBlocked ? 0 : pollStartNanos - pollEndNanos - pollGapNanos;
      pollEndNanos = startNanos;
    }
    nextBatchNanos = isBatchDue ? startNanos + batchingNanos : nextBatchNanos;
    List<Runnable> tasks;
    boolean running;
    synchronized (lock) {
      blocked = false;
      parked = false;
      running = !closed;
      tasks = submittedTasks;
      submittedTasks = new ArrayList<>();
    }
    readyKeys.addAll(selector.selectedKeys());
    selector.selectedKeys().clear();
    for (SelectionKey key : readyKeys) {
      if (key.isValid()) {
        runTask((Runnable) key.attachment());
      }
    }
    readyKeys.clear();
    tasks.forEach(taskRunner);
    long nowMillis = getMonotonicMillis();
    unbatchedTimers.runDelayed(nowMillis, taskRunner);
    if (isBatchDue) {
      timers.runDelayed(nowMillis, taskRunner);
    }
    for (int round = 0; round < MAX_IMMEDIATE_ROUNDS; round++) {
      timers.runImmediate(taskRunner);
    }
    busyNanos += System.nanoTime() - startNanos;
    return running;
  }

  /** Sleeps until the next batch is due. Returns false if other work is waiting before that. */
  private boolean waitForBatch() {
    while (true) {
      long nowNanos = System.nanoTime();
      if (nowNanos - nextBatchNanos >= 0) {
        return true;
      }
      synchronized (lock) {
        if (timers.hasImmediate() || !submittedTasks.isEmpty() || closed) {
          return false;
        }
        parked = true;
      }
      long timerMillis = unbatchedTimers.getDelayMillis(getMonotonicMillis());
      LockSupport.parkNanos(
          Math.min(nextBatchNanos - nowNanos, TimeUnit.MILLISECONDS.toNanos(timerMillis)));
      unbatchedTimers.runDelayed(getMonotonicMillis(), taskRunner);
    }
  }

  private void pollSockets() throws IOException {
    long nowMillis = getMonotonicMillis();
    long timeoutMillis =
        Math.min(timers.getDelayMillis(nowMillis), unbatchedTimers.getDelayMillis(nowMillis));
    boolean mayBlock;
    synchronized (lock) {
      mayBlock = timeoutMillis > 0 && submittedTasks.isEmpty() && !closed;
      parked = false;
      blocked = mayBlock;
    }
    if (mayBlock) {
      selector.select(timeoutMillis);
    } else {
      selector.selectNow();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable exception) {
      try {
        exceptionHandler.accept(exception);
      } catch (RuntimeException handlerException) {
        LOGGER.error("The exception handler failed on {}", exception, handlerException);
      }
    }
  }
}
