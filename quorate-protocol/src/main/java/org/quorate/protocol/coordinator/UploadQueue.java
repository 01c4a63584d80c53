package org.quorate.protocol.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * Limits the bytes that one client uploads at a time. Without a limit, concurrent uploads evict
 * each other from the owners' memory, and none ends. Each entry belongs to a call in flight.
 */
final class UploadQueue {
  private static final int MAX_RUNNING_BYTES = 2 << 20;

  /** Behind a longer backlog the oldest upload would time out midway, so the newest goes first. */
  private static final long MAX_IN_ORDER_WAIT_MILLIS = 5_000;

  private final Scheduler scheduler;
  private final CoalescedTask dispatch;
  private final Deque<Upload> waitingUploads = new ArrayDeque<>();
  private int runningBytes;

  UploadQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.dispatch = new CoalescedTask(scheduler, 0, this::startUploads);
  }

  /** Runs {@code starter} once there is room, which the upload holds until it is cancelled. */
  Timer submitUpload(int byteCount, Runnable starter) {
    Upload upload = new Upload(byteCount, starter);
    waitingUploads.add(upload);
    dispatch.scheduleIf(true);
    return upload;
  }

  private void startUploads() {
    while (!waitingUploads.isEmpty()) {
      long waitMillis = scheduler.getMonotonicMillis() - waitingUploads.getFirst().submitMillis;
      Upload upload =
          waitMillis > MAX_IN_ORDER_WAIT_MILLIS
              ? waitingUploads.getLast()
              : waitingUploads.getFirst();
      if (runningBytes > 0 && runningBytes + upload.byteCount > MAX_RUNNING_BYTES) {
        return;
      }
      waitingUploads.remove(upload);
      runningBytes += upload.byteCount;
      upload.isRunning = true;
      upload.starter.run();
    }
  }

  private final class Upload implements Timer {
    final long submitMillis = scheduler.getMonotonicMillis();
    final int byteCount;
    final Runnable starter;
    boolean isRunning;

    Upload(int byteCount, Runnable starter) {
      this.byteCount = byteCount;
      this.starter = starter;
    }

    @Override
    public void cancel() {
      runningBytes -= isRunning ? byteCount : 0;
      isRunning = false;
      waitingUploads.remove(this);
      dispatch.scheduleIf(!waitingUploads.isEmpty());
    }
  }
}
