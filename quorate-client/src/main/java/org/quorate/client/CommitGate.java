package org.quorate.client;

/** Decides whether a call's request reaches the coordinator, or the call is withdrawn first. */
final class CommitGate {
  private boolean hasPassed;
  private boolean isWithdrawn;

  /** Returns whether the request may be submitted, after which it cannot be withdrawn. */
  synchronized boolean tryPass() {
    hasPassed = !isWithdrawn;
    return hasPassed;
  }

  /** Returns whether no request was submitted, after which none will be. */
  synchronized boolean tryWithdraw() {
    isWithdrawn = !hasPassed;
    return isWithdrawn;
  }
}
