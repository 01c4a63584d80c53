package org.quorate.testkit.simulation.swarm;

import java.util.List;
import org.quorate.api.Limits;

/**
 * The workload that a seed draws. Each fraction is a probability per operation.
 *
 * @param hotFraction how often a key is the first of its kind instead of a uniform one
 * @param guardedFraction how often a counter or a ledger gets a guarded update
 * @param retryFraction how often an ID is used again, during or after its first call
 * @param interruptFraction how often a coordinator vanishes or pauses during its call
 * @param skipsVersions whether writes may have a minimum version, which weakens the history check
 * @param simultaneousFraction how often an operation starts at the same time as the previous one
 * @param slowFraction how often a function waits before each of its steps
 * @param stepwiseFraction how often a function reads in several steps
 * @param redrawFraction how often each execution of a function has keys of its own
 * @param reachesLimits whether keys, appends and transactions have about their largest sizes
 * @param burstDeclineCount the transactions of a {@link DeclineBurst}
 */
record WorkloadPlan(
    int transactionCount,
    int clientCount,
    int itemCount,
    int counterCount,
    int ledgerCount,
    int maxKeysPerTransaction,
    int maxValueBytes,
    double hotFraction,
    double guardedFraction,
    double snapshotFraction,
    double retryFraction,
    double resolveFraction,
    double interruptFraction,
    boolean skipsVersions,
    double simultaneousFraction,
    double slowFraction,
    double stepwiseFraction,
    double redrawFraction,
    double declineFraction,
    boolean reachesLimits,
    int burstDeclineCount) {
  /** The costly workloads run on at most this many nodes, so that a seed stays cheap. */
  private static final int MAX_COSTLY_RUN_NODE_COUNT = 4;

  private static final double DEADLOCK_STEPWISE_FRACTION = 0.9;

  boolean causesDeadlocks() {
    return stepwiseFraction >= DEADLOCK_STEPWISE_FRACTION;
  }

  /** Few clients, whose simultaneous and often slow functions read and add to a few counters. */
  private static WorkloadPlan drawDeadlockPlan(Choices choices) {
    return new WorkloadPlan(
        choices.drawInteger(100, 140),
        /* clientCount= */ 2,
        /* itemCount= */ 0,
        /* counterCount= */ choices.drawInteger(2, 4),
        /* ledgerCount= */ 0,
        /* maxKeysPerTransaction= */ choices.drawElement(List.of(3, 6)),
        /* maxValueBytes= */ 16,
        /* hotFraction= */ 0,
        /* guardedFraction= */ choices.drawElement(List.of(0.2, 0.4)),
        /* snapshotFraction= */ 0.1,
        /* retryFraction= */ 0,
        /* resolveFraction= */ 0,
        /* interruptFraction= */ 0,
        /* skipsVersions= */ false,
        /* simultaneousFraction= */ choices.drawElement(List.of(0.8, 0.97)),
        /* slowFraction= */ choices.drawElement(List.of(0.1, 0.5)),
        DEADLOCK_STEPWISE_FRACTION,
        /* redrawFraction= */ choices.drawElement(List.of(0.0, 0.9, 0.9)),
        /* declineFraction= */ choices.drawElement(List.of(0.02, 0.4)),
        /* reachesLimits= */ false,
        /* burstDeclineCount= */ 0);
  }

  static WorkloadPlan drawPlan(Choices choices, int nodeCount, int maxDelayMillis) {
    boolean mayBeCostly = nodeCount <= MAX_COSTLY_RUN_NODE_COUNT;
    boolean reachesLimits = mayBeCostly && choices.drawChance(0.03);
    // Few keys, nearly all of them with guarded updates.
    boolean contended = !reachesLimits && choices.drawChance(0.25);
    if (!reachesLimits && choices.drawChance(0.1)) {
      return drawDeadlockPlan(choices);
    }
    return new WorkloadPlan(
        reachesLimits ? choices.drawInteger(60, 70) : choices.drawInteger(100, 140),
        choices.drawInteger(2, 8),
        contended || reachesLimits
            ? choices.drawInteger(0, 1)
            : (int) choices.drawLogUniform(2, 60),
        contended ? choices.drawInteger(1, 3) : choices.drawElement(List.of(0, 1, 3, 8, 20)),
        reachesLimits ? Limits.MAX_RECORD_COUNT : choices.drawElement(List.of(0, 0, 1, 2, 4)),
        reachesLimits ? Limits.MAX_RECORD_COUNT : choices.drawElement(List.of(1, 2, 2, 3, 4, 8)),
        choices.drawElement(List.of(16, 16, 16, 300, 300, 4_000, 4_000, Limits.MAX_VALUE_BYTES)),
        choices.drawElement(List.of(0.0, 0.0, 0.2, 0.6)),
        choices.drawElement(
            contended || reachesLimits ? List.of(0.3, 0.7, 0.9, 1.0) : List.of(0.0, 0.5, 0.9, 1.0)),
        choices.drawElement(List.of(0.1, 0.2, 0.5)),
        choices.drawElement(List.of(0.0, 0.05, 0.3)),
        choices.drawElement(List.of(0.0, 0.05, 0.2)),
        choices.drawElement(List.of(0.0, 0.03, 0.1, 0.3)),
        choices.drawChance(0.05),
        choices.drawElement(List.of(0.5, 0.5, 0.8, 0.97)),
        choices.drawElement(List.of(0.0, 0.0, 0.1, 0.5)),
        /* stepwiseFraction= */ 0.3,
        /* redrawFraction= */ 0.1,
        choices.drawElement(List.of(0.02, 0.02, 0.02, 0.4)),
        reachesLimits,
        // Aborts fall behind only on slow links.
        mayBeCostly && maxDelayMillis >= 300 && choices.drawChance(0.1)
            ? choices.drawInteger(3_000, 5_000)
            : 0);
  }
}
