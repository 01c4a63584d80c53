package org.quorate.protocol.transaction;

import java.util.HashSet;
import java.util.Set;
import org.quorate.protocol.transaction.PhaseObserver.Phase;

/** Derives the {@link Phase} of a call from its states and its route lookups. */
final class PhaseTracker {
  private final PhaseObserver observer;

  /** The lookups of the current step. An unanswered one ends with that step. */
  private final Set<Long> lookupPositions = new HashSet<>();

  private Phase stepPhase = Phase.LOCK;

  PhaseTracker(PhaseObserver observer) {
    this.observer = observer;
  }

  void observeState(CallState state) {
    startStep(
        switch (state) {
          case UPLOADING, DELEGATING, ABORTING, FINISHED -> Phase.COMMIT;
          default -> Phase.LOCK;
        });
  }

  /** Starts the wait for admission, and returns what ends it and runs {@code action}. */
  Runnable startAdmission(CallState state, Runnable action) {
    startStep(Phase.ADMISSION);
    return () -> {
      observeState(state);
      if (state == CallState.DELEGATING) {
        observer.countAttempt();
      }
      action.run();
    };
  }

  void startStep(Phase phase) {
    stepPhase = phase;
    lookupPositions.clear();
    observer.enterPhase(phase);
  }

  void observeLookup(long position, boolean isPending) {
    if (isPending ? lookupPositions.add(position) : lookupPositions.remove(position)) {
      observer.enterPhase(lookupPositions.isEmpty() ? stepPhase : Phase.ROUTE);
    }
  }
}
