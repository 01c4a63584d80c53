package org.quorate.protocol.transaction.watch;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * Limits the concurrent reads of the watches on one event loop, and so their memory, when one
 * commit notifies thousands of them. Each watch has at most one read, which bounds the queue.
 */
public final class ReadWindow {
  /** A slower read no longer counts, so that an unavailable shard cannot stop the other reads. */
  static final long MAX_COUNTED_MILLIS = 2_000;

  private final Scheduler scheduler;
  private final int maxReadCount;
  private final Set<Runnable> waitingReads = new LinkedHashSet<>();
  private final Map<Runnable, Timer> timersByRunningRead = new HashMap<>();

  /** Creates a window of {@code maxReadCount} reads. */
  public ReadWindow(Scheduler scheduler, int maxReadCount) {
    this.scheduler = scheduler;
    this.maxReadCount = maxReadCount;
  }

  /** Runs {@code starter} in a later task, in order, once the window has room. */
  void addRead(Runnable starter) {
    waitingReads.add(starter);
    startNextRead();
  }

  /** Removes the waiting or running read of {@code starter}, if there is one. */
  void removeRead(Runnable starter) {
    waitingReads.remove(starter);
    Timer timer = timersByRunningRead.remove(starter);
    if (timer != null) {
      timer.cancel();
      startNextRead();
    }
  }

  private void startNextRead() {
    if (!waitingReads.isEmpty() && timersByRunningRead.size() < maxReadCount) {
      Runnable starter = waitingReads.iterator().next();
      waitingReads.remove(starter);
      timersByRunningRead.put(
          starter, scheduler.schedule(MAX_COUNTED_MILLIS, () -> removeRead(starter)));
      scheduler.schedule(0, starter);
    }
  }
}
