package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.state.NodeStore;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** Faults that destroy a node's state. Each asks the {@link LossBudget} when it takes effect. */
final class PermanentFaults {
  private static final long CLONE_RETRY_MILLIS = 1_000;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final LossBudget budget;
  private final Consumer<FaultKind> onDeferredFault;
  private int cloneCount;

  /** {@code onDeferredFault} hears of each fault that takes effect after its method returned. */
  PermanentFaults(FaultContext context, Consumer<FaultKind> onDeferredFault) {
    this.context = context;
    this.onDeferredFault = onDeferredFault;
    cluster = context.cluster;
    choices = context.choices;
    budget = context.budget;
  }

  /** Kills the siblings of {@code victim} too, as far as the budget permits. */
  boolean killNode(SimulatedNode victim) {
    if (!removeNode(victim)) {
      return false;
    }
    context.listMachineNodes(victim).stream().skip(1).forEach(this::removeNode);
    if (choices.drawChance(0.7)) {
      context.scheduleRepair(cluster::addNode);
    }
    return true;
  }

  /** Kills up to half of the nodes at once, sparing those that the budget protects. */
  boolean killManyNodes() {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    boolean killed = false;
    for (SimulatedNode node : choices.drawElements(nodes, nodes.size() / 2)) {
      killed |= killNode(node);
    }
    return killed;
  }

  boolean wipeDisk(SimulatedNode victim) {
    return replaceDisk(victim, victim::wipeDisk);
  }

  /** A sibling leaves alone, which permits no shrink. A first node leaves with its siblings. */
  boolean leaveNetwork(SimulatedNode victim) {
    if (isSibling(victim)) {
      cluster.logEvent(victim + " starts to leave as a sibling");
      victim.startDrain(DrainMode.LEAVE);
      scheduleLeaveEnd(victim);
      return true;
    }
    if (!budget.reserveLeave()) {
      return false;
    }
    for (SimulatedNode node : context.listMachineNodes(victim)) {
      node.drain(/* leaving= */ true);
      scheduleLeaveEnd(node);
    }
    return true;
  }

  /** A leave that has not finished when its time is up is cancelled by a restart. */
  private void scheduleLeaveEnd(SimulatedNode victim) {
    context.scheduleRepair(
        List.of(victim),
        () -> {
          if (!budget.isRemoved(victim) && (victim.isRunning() || !removeNode(victim))) {
            victim.restart();
          }
        });
  }

  void corruptDisk(SimulatedNode victim) {
    if (!budget.permitsLoss(victim)) {
      return;
    }
    int[] remainingReadCount = {(int) choices.drawLogUniform(1, 100)};
    victim.corruptDiskWhen(
        () -> {
          boolean fails =
              --remainingReadCount[0] == 0
                  && !context.isStopped()
                  && budget.permitsLossByKnownRoles(victim);
          if (fails) {

            onDeferredFault.accept(FaultKind.CORRUPTION);
          }
          return fails;
        });
  }

  /** Removes a few records and outcomes, as a damaged page does. */
  boolean damageRows(SimulatedNode victim) {
    List<ByteString> storageKeys =
        victim.getStorage().getVisibleEntries().keySet().stream()
            .filter(
                key ->
                    NodeStore.Table.RECORDS.containsKey(key)
                        || NodeStore.Table.OUTCOMES.containsKey(key))
            .filter(key -> choices.drawChance(0.25))
            .toList();
    return !storageKeys.isEmpty()
        && replaceDisk(victim, () -> storageKeys.forEach(victim::loseStoredKey));
  }

  void restoreFilesLater(SimulatedNode victim) {
    DiskImage image = captureBackup(victim);
    context.scheduleStep(
        context.drawDurationMillis(),
        () -> {
          Consumer<DiskImage> restore =
              choices.drawChance(0.5) ? victim::restoreFiles : victim::restoreFilesUnrecognized;
          if (replaceDisk(victim, () -> restore.accept(image))) {
            onDeferredFault.accept(FaultKind.FILE_RESTORE);
          }
        });
  }

  /**
   * Rolls back only if every co-owner has witnessed a later write, since other faults may cut off
   * any of them. {@link MinorityRollbacks} has no such condition.
   */
  void rollBackDiskLater(SimulatedNode victim) {
    DiskImage image = captureBackup(victim);
    context.scheduleStep(
        choices.drawInteger(1_000, 10_000),
        () -> {
          if (RollbackWitnesses.isRollbackWitnessed(cluster, budget, victim, image)
              && replaceDisk(victim, () -> victim.rollBackDisk(image))) {

            onDeferredFault.accept(FaultKind.BLOCK_ROLLBACK);
          }
        });
  }

  boolean cloneNode(SimulatedNode victim) {
    if (cloneCount > 0 || isSibling(victim)) {
      return false;
    }
    cloneCount++;
    SimulatedNode copy = cluster.cloneNode(victim);
    context.scheduleRepair(() -> removeOneCopy(copy, victim));
    return true;
  }

  /** Returns whether two nodes with one identity still exist. */
  boolean hasClones() {
    return cloneCount > 0;
  }

  private void removeOneCopy(SimulatedNode copy, SimulatedNode original) {
    if (budget.isRemoved(copy)
        || budget.isRemoved(original)
        || removeNode(copy)
        || removeNode(original)) {
      cloneCount--;
    } else {
      cluster.getQueue().scheduleMillis(CLONE_RETRY_MILLIS, () -> removeOneCopy(copy, original));
    }
  }

  private static boolean isSibling(SimulatedNode node) {
    return node.getMachineId() != node.getHost().getPeer().computePosition();
  }

  private DiskImage captureBackup(SimulatedNode node) {
    cluster.logEvent(node + " is backed up");
    return node.captureDisk();
  }

  private boolean removeNode(SimulatedNode node) {
    if (!budget.permitsLoss(node)) {
      return false;
    }
    node.crash();
    cluster.logEvent(node + " is removed permanently");
    budget.removeNode(node);
    return true;
  }

  private boolean replaceDisk(SimulatedNode node, Runnable replacement) {
    if (budget.isRemoved(node) || !budget.permitsLoss(node)) {
      return false;
    }
    replacement.run();

    context.scheduleStart(node);
    return true;
  }
}
