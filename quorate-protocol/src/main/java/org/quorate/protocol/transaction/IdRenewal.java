package org.quorate.protocol.transaction;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;

/** Keeps the decision owners from aborting the ID of a call that holds no lock while it runs. */
public final class IdRenewal {
  /** Well within the 15 s after which the decision owners abort an ID with no lock request. */
  public static final long INTERVAL_MILLIS = 6_000;

  private final PeerContext context;
  private final Runnable lockReceipt;
  private Timer timer = Timer.NONE;

  /** Null until an attempt has ended. Before that, the owners do not know the ID. */
  private @Nullable Long dueMillis;

  IdRenewal(PeerContext context, Runnable lockReceipt) {
    this.context = context;
    this.lockReceipt = lockReceipt;
  }

  /** Records the end of an attempt, and schedules the next lock request. */
  void restartInterval() {
    dueMillis = context.getMonotonicMillis() + INTERVAL_MILLIS;
    resumeTimer();
  }

  /** Undoes {@link #cancelTimer}, and keeps the time at which the lock request is due. */
  void resumeTimer() {
    timer.cancel();
    if (dueMillis != null) {
      timer = context.schedule(Math.max(dueMillis - context.getMonotonicMillis(), 0), lockReceipt);
    }
  }

  void cancelTimer() {
    timer.cancel();
  }
}
