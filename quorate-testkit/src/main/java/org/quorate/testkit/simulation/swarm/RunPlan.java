package org.quorate.testkit.simulation.swarm;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.LinkModel;

/**
 * The parameters that a seed draws before its run starts.
 *
 * @param isSingleNode whether the network serves requests before it has three owners
 * @param maxDelayMillis the one-way delay is between a sixth of this and this
 * @param settlesFirst whether the faults wait until the initial nodes have joined
 * @param faultPhaseMillis how long faults are injected and transactions arrive
 * @param faultGapMillis the mean time between two faults
 * @param triggeredFraction the fraction of faults that are injected just after a message is sent
 * @param cpuSlowdowns the factors on the CPU time of the nodes, in rotation
 * @param hasMembers whether the clients are members, one of which is dishonest
 * @param hasPartitions whether the keys are in partitions, which clients list
 */
record RunPlan(
    int nodeCount,
    boolean isSingleNode,
    int maxDelayMillis,
    long syncLatencyMicros,
    @Nullable DatagramSettings datagrams,
    long retentionMillis,
    long eligibilityMillis,
    long splitBytes,
    boolean settlesFirst,
    long faultPhaseMillis,
    long faultGapMillis,
    long maxFaultMillis,
    double triggeredFraction,
    List<FaultKind> faults,
    WorkloadPlan workload,
    List<Double> cpuSlowdowns,
    boolean hasMembers,
    boolean hasPartitions) {
  private static final long SHORT_RETENTION_MILLIS = 60_000;

  static RunPlan drawPlan(Choices choices) {
    int nodeCount = drawNodeCount(choices);
    int maxDelayMillis = choices.drawElement(List.of(1, 6, 30, 30, 120, 300));
    boolean expires = choices.drawChance(0.12);
    long faultPhaseMillis = choices.drawLogUniform(8_000, expires ? 200_000 : 60_000);
    WorkloadPlan workload = WorkloadPlan.drawPlan(choices, nodeCount, maxDelayMillis);
    return new RunPlan(
        nodeCount,
        /* isSingleNode= */ nodeCount < 3,
        maxDelayMillis,
        choices.drawLogUniform(100, 50_000),
        choices.drawChance(0.2)
            ? new DatagramSettings(1_280, choices.drawLogUniform(2_000_000, 100_000_000))
            : null,
        expires ? SHORT_RETENTION_MILLIS : Duration.ofDays(7).toMillis(),
        choices.drawLogUniform(100, 5_000),
        choices.drawChance(0.25) ? choices.drawLogUniform(2_000, 50_000) : 64 << 20,
        choices.drawChance(0.8),
        faultPhaseMillis,
        faultPhaseMillis / choices.drawLogUniform(2, 40),
        choices.drawLogUniform(1_000, 40_000),
        choices.drawElement(List.of(0.0, 0.5, 0.9)),
        drawFaults(choices, workload),
        workload,
        List.of(
            1.0,
            (double) choices.drawLogUniform(1, 4),
            1.0,
            (double) choices.drawLogUniform(1, 16)),
        choices.drawChance(0.25),
        choices.drawChance(0.3));
  }

  /** Returns this plan with {@code kind} as its first fault and as half of the later ones. */
  RunPlan emphasizeFault(FaultKind kind, long minFaultPhaseMillis) {
    return replaceFaults(
        faults.stream().flatMap(other -> Stream.of(kind, other)).toList(), minFaultPhaseMillis);
  }

  /** Returns this plan with {@code newFaults}, and at least 3 nodes. */
  RunPlan replaceFaults(List<FaultKind> newFaults, long minFaultPhaseMillis) {
    return copyPlan(newFaults, minFaultPhaseMillis, /* newIsSingleNode= */ false);
  }

  /** Returns this plan for a single-node network that grows to at least 3 nodes. */
  RunPlan startAsSingleNode() {
    return copyPlan(faults, faultPhaseMillis, /* newIsSingleNode= */ true);
  }

  private RunPlan copyPlan(
      List<FaultKind> newFaults, long minFaultPhaseMillis, boolean newIsSingleNode) {
    return new RunPlan(
        Math.max(nodeCount, 3),
        newIsSingleNode,
        maxDelayMillis,
        syncLatencyMicros,
        datagrams,
        retentionMillis,
        eligibilityMillis,
        splitBytes,
        settlesFirst,
        Math.max(faultPhaseMillis, minFaultPhaseMillis),
        faultGapMillis,
        maxFaultMillis,
        triggeredFraction,
        newFaults,
        workload,
        cpuSlowdowns,
        hasMembers,
        hasPartitions);
  }

  boolean hasShortRetention() {
    return retentionMillis == SHORT_RETENTION_MILLIS;
  }

  ClusterSettings createSettings(long seed) {
    Duration maxDelay = Duration.ofMillis(maxDelayMillis);
    return ClusterSettings.createDefault(seed)
        .withGenesis(
            genesis ->
                genesis
                    .setRetentionMillis(retentionMillis)
                    .setEligibilityMillis(eligibilityMillis)
                    .setSplitBytes(splitBytes)
                    .setSingleNode(isSingleNode))
        .withDatagrams(datagrams)
        .withLinks(LinkModel.createUniform(maxDelay.dividedBy(6), maxDelay))
        .withSyncLatency(Duration.ofNanos(syncLatencyMicros * 1_000));
  }

  /** The faults that aim at the order of one attempt's messages are in more runs than the rest. */
  private static List<FaultKind> drawFaults(Choices choices, WorkloadPlan workload) {
    List<FaultKind> allFaults = List.of(FaultKind.values());
    Set<FaultKind> faults = new LinkedHashSet<>();
    if (workload.causesDeadlocks() && choices.drawChance(0.8)) {
      // These attempts have the most rounds, and the first kind is injected first.
      faults.add(FaultKind.REPLAYED_ROUNDS);
    }
    faults.addAll(
        choices.drawElements(allFaults, (int) choices.drawLogUniform(1, allFaults.size())));
    if (choices.drawChance(0.3)) {
      faults.addAll(
          choices.drawSubset(
              List.of(
                  FaultKind.REORDERED_ATTEMPTS,
                  FaultKind.REPLAYED_ROUNDS,
                  FaultKind.UNEVEN_CLIENT_LINKS,
                  FaultKind.UNREACHABLE_DECISIONS,
                  FaultKind.RESTART_WHILE_QUEUED)));
    }
    return List.copyOf(faults);
  }

  private static int drawNodeCount(Choices choices) {
    if (choices.drawChance(0.9)) {
      return choices.drawElement(List.of(1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8, 9, 10));
    }
    return choices.drawChance(0.8) ? choices.drawInteger(11, 20) : choices.drawInteger(21, 50);
  }
}
