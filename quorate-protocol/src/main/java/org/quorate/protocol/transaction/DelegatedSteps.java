package org.quorate.protocol.transaction;

/** A call that a delegate runs for the steps of one session. */
public interface DelegatedSteps {
  /** Runs the first step. Overloaded owners may reject it by its member's rank. */
  void start();

  /** Returns false while a request or a decline is running. */
  boolean acceptsStep();

  /** Returns whether {@code next} belongs to the same function or procedure call. */
  boolean matchesStep(DelegatedStep next);

  /** Replaces the latest step by {@code next}, which needs the two checks above. */
  void startStep(DelegatedStep next);

  /** Returns whether a procedure has sent lock requests to the owners of the member's receipt. */
  default boolean hasRequestedLocks() {
    return false;
  }

  /** Ends the call, which needs {@link #acceptsStep}. */
  void releaseLocks(boolean isDeclined);

  /** Restarts the timeout of a request whose large values are in transfer, after a poll. */
  default void extendTransfer() {}

  /** Notes that the member's function is still running, or waiting for its records. */
  default void postponeRelease() {}
}
