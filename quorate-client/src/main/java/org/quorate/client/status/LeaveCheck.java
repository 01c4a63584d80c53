package org.quorate.client.status;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;

/**
 * Predicts whether a machine can leave without lowering a shard's fault tolerance. The owners
 * enforce that themselves; the prediction lets an operator's tool wait, or refuse before anything
 * changes.
 */
public final class LeaveCheck {
  private LeaveCheck() {}

  /**
   * Returns what the departure of {@code machineId} would cost, as a clause, or nothing.
   *
   * @param isAvailable tests for the nodes that may take over its shards
   */
  public static Optional<String> findLoss(
      NetworkStatus status, long machineId, Predicate<NodeStatus> isAvailable) {
    for (ShardStatus shard : status.shards()) {
      List<NodeStatus> staying = new ArrayList<>();
      for (Peer owner : shard.route().owners()) {
        staying.add(status.getNode(owner));
      }
      if (staying.removeIf(owner -> owner.isReachable() && owner.getMachineId() == machineId)) {
        List<NodeStatus> substitutes = new ArrayList<>(status.nodes());
        substitutes.removeIf(
            node ->
                !isAvailable.test(node)
                    || node.getMachineId() == machineId
                    || Iterables.any(
                        staying, owner -> owner.getMachineId() == node.getMachineId()));
        Optional<String> loss = findShardLoss(status, machineId, shard, staying, substitutes);
        if (loss.isPresent()) {
          return loss;
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findShardLoss(
      NetworkStatus status,
      long machineId,
      ShardStatus shard,
      List<NodeStatus> staying,
      List<NodeStatus> substitutes) {
    int ownerCount = shard.route().owners().size();
    String prefix = Shards.formatPrefix(shard.route().getShard());
    String name = "shard " + (prefix.isEmpty() ? "(root)" : prefix);
    if (substitutes.isEmpty()) {
      return Optional.of(
          "no other running machine can replace it among the " + ownerCount + " owners of " + name);
    }
    substitutes.removeIf(node -> completesMajority(node, staying, NodeStatus::isVolunteer));
    if (substitutes.isEmpty()) {
      return Optional.of(
          "only volunteers can replace it, and they would get the majority of " + name);
    }
    if (!ShardMap.canSpreadOwners(shard.writableOwners(), owner -> true, ownerCount)) {
      return needsMachineForZones(status, machineId, ownerCount)
          ? Optional.of("without it, one zone would keep the majority of " + name)
          : Optional.empty();
    }
    String zone = substitutes.get(0).getZone();
    substitutes.removeIf(
        node -> completesMajority(node, staying, other -> other.getZone().equals(node.getZone())));
    return substitutes.isEmpty()
        ? Optional.of("its replacement would give zone " + zone + " the majority of " + name)
        : Optional.empty();
  }

  /**
   * Returns whether {@code machineId} is no volunteer, and all other machines that answered are.
   */
  public static boolean isLastServer(NetworkStatus status, long machineId) {
    return Iterables.any(status.nodes(), NodeStatus::isVolunteer)
        && Iterables.all(
            Iterables.filter(status.nodes(), NodeStatus::isReachable),
            node -> node.isVolunteer() != (node.getMachineId() == machineId));
  }

  private static boolean needsMachineForZones(
      NetworkStatus status, long machineId, int ownerCount) {
    Predicate<NodeStatus> isRunning =
        node -> node.isOrBecomesEligible() || !node.getRoles().isEmpty();
    return ShardMap.canSpreadOwners(status.nodes(), isRunning, ownerCount)
        && !ShardMap.canSpreadOwners(
            status.nodes(), isRunning.and(node -> node.getMachineId() != machineId), ownerCount);
  }

  /**
   * Returns whether {@code node} is in a group that has a majority with it, and none without it.
   */
  private static boolean completesMajority(
      NodeStatus node, List<NodeStatus> staying, Predicate<NodeStatus> isInGroup) {
    return isInGroup.test(node) && staying.stream().filter(isInGroup).count() == staying.size() / 2;
  }
}
