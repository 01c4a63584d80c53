package org.quorate.protocol.rpc;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * Limits the total weight of the calls that one client runs at a time. A call that waits here costs
 * the network nothing, where a running one retransmits. Each entry belongs to a call in flight.
 */
final class CallWindow {

  /** Behind a longer backlog every call would time out halfway, so the newest goes first. */
  private static final long MAX_IN_ORDER_WAIT_MILLIS = 5_000;

  private final Scheduler scheduler;
  private final CoalescedTask dispatch;
  private final Deque<Entry> waitingEntries = new ArrayDeque<>();
  private final int minLimit;
  private final int initialLimit;
  private int limit;
  private int runningWeight;

  CallWindow(Scheduler scheduler, int minLimit, int initialLimit) {

    this.dispatch = new CoalescedTask(scheduler, 0, this::startWaitingCalls);
    this.scheduler = scheduler;
    this.minLimit = minLimit;
    this.initialLimit = initialLimit;
    this.limit = initialLimit;
  }

  /**
   * Passes the returned handle to {@code starter} now, or once there is room.
   *
   * @return a handle that frees the room, or ends the wait
   */
  Timer submitCall(int weight, Consumer<Timer> starter) {
    Entry entry = new Entry(weight, starter);
    if (waitingEntries.isEmpty() && hasRoom(entry)) {
      entry.startCall();
    } else {
      waitingEntries.add(entry);
    }
    return entry;
  }

  /** Changes the limit so that it falls if more than a quarter of the calls meet an overload. */
  void adaptLimit(int weight, boolean isOverloaded) {
    if (isOverloaded) {
      limit = Math.max(limit - 3 * weight, minLimit);
    } else if (limit < initialLimit || !waitingEntries.isEmpty()) {
      limit += weight;
    }
  }

  boolean isIdle() {
    return runningWeight == 0 && waitingEntries.isEmpty();
  }

  private boolean hasRoom(Entry entry) {
    return runningWeight == 0 || runningWeight + entry.weight <= limit;
  }

  private void startWaitingCalls() {
    while (!waitingEntries.isEmpty()) {
      long waitMillis = scheduler.getMonotonicMillis() - waitingEntries.getFirst().submitMillis;
      boolean isInOrder = waitMillis <= MAX_IN_ORDER_WAIT_MILLIS;
      if (!hasRoom(isInOrder ? waitingEntries.getFirst() : waitingEntries.getLast())) {
        return;
      }
      (isInOrder ? waitingEntries.removeFirst() : waitingEntries.removeLast()).startCall();
    }
  }

  private final class Entry implements Timer {

    final long submitMillis = scheduler.getMonotonicMillis();
    final Consumer<Timer> starter;
    int weight;
    boolean isStarted;

    Entry(int weight, Consumer<Timer> starter) {
      this.weight = weight;
      this.starter = starter;
    }

    void startCall() {
      runningWeight += weight;
      isStarted = true;
      starter.accept(this);
    }

    @Override
    public void cancel() {
      if (isStarted) {
        runningWeight -= weight;
        weight = 0;
      } else {
        waitingEntries.remove(this);
      }
      dispatch.scheduleIf(!waitingEntries.isEmpty());
    }
  }
}
