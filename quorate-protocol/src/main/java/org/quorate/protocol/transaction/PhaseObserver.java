package org.quorate.protocol.transaction;

/** Learns what a call waits for, in order to time it. */
public interface PhaseObserver {
  /** What the coordinator's side of a call can wait for. */
  enum Phase {
    ROUTE,
    ADMISSION,
    LOCK,
    COMMIT
  }

  /** Ignores everything. */
  PhaseObserver NONE =
      new PhaseObserver() {
        @Override
        public void enterPhase(Phase phase) {}

        @Override
        public void countAttempt() {}
      };

  /** Reports that {@code phase} lasts from now until the next report. */
  void enterPhase(Phase phase);

  /** Reports an attempt, or a request that another process makes attempts for. */
  void countAttempt();
}
