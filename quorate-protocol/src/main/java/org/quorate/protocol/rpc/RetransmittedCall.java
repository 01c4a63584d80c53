package org.quorate.protocol.rpc;

import java.util.function.IntToLongFunction;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * The one retransmission loop. It sends a call's requests until the call is closed or has no time
 * left. A subclass chooses the recipients and matches the replies.
 */
public abstract class RetransmittedCall {
  private final Scheduler scheduler;
  private final IntToLongFunction delayMillisBySendCount;
  private long startMillis;
  private int sendCount;
  private boolean isClosed;
  private Timer timer = Timer.NONE;

  /** Creates a call whose delays come from a method of {@link RetryPolicy}. */
  protected RetransmittedCall(Scheduler scheduler, IntToLongFunction delayMillisBySendCount) {
    this.scheduler = scheduler;
    this.delayMillisBySendCount = delayMillisBySendCount;
    this.startMillis = scheduler.getMonotonicMillis();
  }

  /** Sends transmission number {@link #getSendCount}. */
  protected abstract void sendRequests();

  /** Runs before each retransmission, and may close the call. */
  protected void prepareRetransmission() {}

  /** Returns how much longer the call may run. */
  protected long getRemainingMillis() {
    return Long.MAX_VALUE;
  }

  /** Runs once the call has been closed for lack of time. */
  protected void handleExpiry() {}

  /** Runs at each {@link #close}. */
  protected void releaseResources() {}

  /** Returns how long to wait for the replies to the latest transmission. */
  protected long computeRetransmitMillis() {
    return delayMillisBySendCount.applyAsLong(sendCount);
  }

  /** Sends the first requests. */
  public void start() {
    startMillis = scheduler.getMonotonicMillis();
    transmitRequests();
  }

  /** Stops retransmitting and drops further replies. */
  public final void close() {
    isClosed = true;
    timer.cancel();
    releaseResources();
  }

  public final boolean isClosed() {
    return isClosed;
  }

  /** Returns the time since the first requests. */
  public final long getElapsedMillis() {
    return scheduler.getMonotonicMillis() - startMillis;
  }

  /** Returns how many times the requests were sent. */
  public final int getSendCount() {
    return sendCount;
  }

  private void transmitRequests() {
    sendCount++;
    long delayMillis = Math.min(computeRetransmitMillis(), Math.max(getRemainingMillis(), 0));
    timer = scheduler.schedule(delayMillis, this::retransmitRequests);
    sendRequests();
  }

  private void retransmitRequests() {
    if (getRemainingMillis() <= 0) {
      close();
      handleExpiry();
      return;
    }
    prepareRetransmission();
    if (!isClosed) {
      transmitRequests();
    }
  }
}
