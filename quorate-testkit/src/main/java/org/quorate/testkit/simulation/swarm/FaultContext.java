package org.quorate.testkit.simulation.swarm;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

/** What the faults of one run share, above all the repairs that end them. */
final class FaultContext {
  final SimulatedCluster cluster;
  final RunPlan plan;
  final Choices choices;
  final ClusterHealth health;
  final LossBudget budget;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private boolean stopped;

  FaultContext(SimulatedCluster cluster, RunPlan plan) {
    this.cluster = cluster;
    this.plan = plan;
    health = new ClusterHealth(cluster);
    budget = new LossBudget(cluster, health);
    choices = new Choices(cluster.createRandom());
  }

  long drawDurationMillis() {
    return choices.drawChance(0.5)
        ? choices.drawLogUniform(1, plan.maxFaultMillis())
        : choices.random().nextLong(plan.maxFaultMillis());
  }

  /** Runs {@code repair} after a random time, or when the faults stop if that is earlier. */
  void scheduleRepair(Runnable repair) {
    scheduleRepair(drawDurationMillis(), repair);
  }

  /** Also counts {@code impairedNodes} as unusable until the repair. */
  void scheduleRepair(List<SimulatedNode> impairedNodes, Runnable repair) {
    scheduleRepair(health.markImpaired(impairedNodes, repair));
  }

  void scheduleRepair(long delayMillis, Runnable repair) {
    pendingRepairs.add(repair);
    scheduleStep(
        delayMillis,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }

  /** Runs {@code step} after {@code delayMillis}, unless the faults have stopped by then. */
  void scheduleStep(long delayMillis, Runnable step) {
    cluster
        .getQueue()
        .scheduleMillis(
            delayMillis,
            () -> {
              if (!stopped) {
                step.run();
              }
            });
  }

  /** Starts {@code node} again after a random time, unless it is removed or running by then. */
  void scheduleStart(SimulatedNode node) {
    scheduleRepair(
        () -> {
          if (!node.isRunning() && !budget.isRemoved(node)) {
            node.start();
          }
        });
  }

  /** Returns {@code node} and the other running nodes of its machine, apart from clones. */
  List<SimulatedNode> listMachineNodes(SimulatedNode node) {
    return Stream.concat(
            Stream.of(node),
            cluster.getRunningNodes().stream()
                .filter(
                    other ->
                        other.getMachineId() == node.getMachineId()
                            && !other
                                .getHost()
                                .getPublicKey()
                                .equals(node.getHost().getPublicKey())))
        .toList();
  }

  /** Returns the machine of {@code victim} alone or with other running machines. */
  List<SimulatedNode> drawVictims(SimulatedNode victim) {
    List<SimulatedNode> others =
        choices.drawChance(0.6) ? List.of() : choices.drawSubset(cluster.getRunningNodes());
    return Stream.concat(Stream.of(victim), others.stream())
        .flatMap(node -> listMachineNodes(node).stream())
        .distinct()
        .toList();
  }

  boolean isStopped() {
    return stopped;
  }

  void stopFaults() {
    stopped = true;
    runPendingRepairs();
    budget.scheduleLeaveRelease();
  }

  /** Ends every current fault. */
  void runPendingRepairs() {
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
  }
}
