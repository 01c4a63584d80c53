package org.quorate.testkit.simulation.swarm;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The parameters that a seed draws from a stream of its own, so that they change no {@link
 * RunPlan}.
 *
 * @param siblingCounts the siblings of each initial node; empty if no machine has any
 * @param hasHolds whether members compete for records under the right {@code own}
 * @param hasRevocations whether an operator revokes running members
 * @param zoneCount the named zones among which the nodes are drawn, or 0
 * @param volunteerFraction the probability that a node after the first two is a volunteer
 * @param hasProcedures whether members book through published procedures
 */
record RunExtensions(
    List<Integer> siblingCounts,
    boolean hasHolds,
    boolean hasRevocations,
    int zoneCount,
    double volunteerFraction,
    boolean hasProcedures) {
  /** Lower seeds have no extension, because tests and mutations depend on their histories. */
  static final long FIRST_EXTENDED_SEED = 1_001;

  /** For the same reason, lower seeds have neither zones nor volunteers. */
  static final long FIRST_ZONED_SEED = 1_051;

  /** For the same reason, lower seeds call no procedure. */
  static final long FIRST_PROCEDURE_SEED = 1_101;

  private static final int MAX_MACHINE_COUNT = 7;

  /** A planner sees its 16 closest nodes for certain. */
  private static final int MAX_NODE_COUNT = 16;

  static RunExtensions drawExtensions(long seed, RunPlan plan) {
    if (seed < FIRST_EXTENDED_SEED) {
      return new RunExtensions(
          List.of(),
          /* hasHolds= */ false,
          /* hasRevocations= */ false,
          /* zoneCount= */ 0,
          /* volunteerFraction= */ 0,
          /* hasProcedures= */ false);
    }
    Choices choices = new Choices(new Random(new SplittableRandom(~seed).nextLong()));
    boolean hasSiblings = choices.drawChance(0.4) && plan.nodeCount() <= MAX_MACHINE_COUNT;
    List<Integer> siblingCounts =
        hasSiblings ? drawSiblingCounts(choices, plan.nodeCount()) : List.of();
    boolean hasHolds = choices.drawChance(hasSiblings ? 0.6 : 0.2);
    boolean hasRevocations = choices.drawChance(0.3);
    boolean hasZones = seed >= FIRST_ZONED_SEED && choices.drawChance(0.4);
    return new RunExtensions(
        siblingCounts,
        hasHolds,
        hasRevocations,
        hasZones ? choices.drawInteger(2, 5) : 0,
        hasZones ? choices.drawElement(List.of(0.0, 0.3, 0.7)) : 0,
        seed >= FIRST_PROCEDURE_SEED && choices.drawChance(0.5));
  }

  private static List<Integer> drawSiblingCounts(Choices choices, int machineCount) {
    List<Integer> counts = new ArrayList<>(List.of(choices.drawElement(List.of(1, 3, 7))));
    int remainingCount = MAX_NODE_COUNT - machineCount - counts.get(0);
    while (counts.size() < machineCount) {
      int count = Math.min(remainingCount, choices.drawElement(List.of(0, 0, 0, 1, 3)));
      counts.add(count);
      remainingCount -= count;
    }
    return choices.drawElements(counts, machineCount);
  }
}
