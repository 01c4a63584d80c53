package org.quorate.protocol.transaction;

import org.quorate.protocol.rpc.PeerContext;

/** Measures how long a call's function computes, so that a rerun keeps its locks for that long. */
final class FunctionTimer {
  /** Half of the default timeout. Rivals wait for this long, and still have to commit. */
  static final long MAX_HOLD_MILLIS = 10_000;

  private final PeerContext context;
  private final RemoteFunction remoteFunction;
  private long startMillis;
  private boolean isRunning;
  private long maxComputeMillis;

  FunctionTimer(PeerContext context, RemoteFunction remoteFunction) {
    this.context = context;
    this.remoteFunction = remoteFunction;
  }

  /** Notes that the function has received records. */
  void startInterval() {
    startMillis = context.getMonotonicMillis();
    isRunning = true;
  }

  /** Notes the function's next request. */
  void endInterval() {
    if (isRunning) {
      maxComputeMillis = Math.max(maxComputeMillis, context.getMonotonicMillis() - startMillis);
    }
    isRunning = false;
  }

  /** Returns for how long the locks of a read should wait for the function's next request. */
  long getHoldMillis() {
    return Math.min(
        Math.max(2 * maxComputeMillis, remoteFunction.getHoldMillis()), MAX_HOLD_MILLIS);
  }
}
