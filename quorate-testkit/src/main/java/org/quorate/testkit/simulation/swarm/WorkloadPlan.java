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
    boolean skipsVersions) {
  static WorkloadPlan drawPlan(Choices choices) {
    return new WorkloadPlan(
        choices.drawInteger(100, 140),
        choices.drawInteger(2, 8),
        (int) choices.drawLogUniform(2, 60),
        choices.drawElement(List.of(0, 1, 3, 8, 20)),
        choices.drawElement(List.of(0, 0, 1, 4)),
        choices.drawElement(List.of(1, 2, 2, 3, 4, 8)),
        choices.drawElement(List.of(16, 16, 16, 300, 300, 4_000, 4_000, Limits.MAX_VALUE_BYTES)),
        choices.drawElement(List.of(0.0, 0.0, 0.2, 0.6)),
        choices.drawElement(List.of(0.0, 0.5, 0.9, 1.0)),
        choices.drawElement(List.of(0.1, 0.2, 0.5)),
        choices.drawElement(List.of(0.0, 0.05, 0.3)),
        choices.drawElement(List.of(0.0, 0.05, 0.2)),
        choices.drawElement(List.of(0.0, 0.03, 0.1, 0.3)),
        choices.drawChance(0.05));
  }
}
