package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ObservedWriteSequences;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** Keeps block-level rollbacks outside the exception of R7, a rollback that no peer witnessed. */
final class RollbackWitnesses {
  private static final ByteString SEQUENCE_KEY = NodeStore.createMetadataKey("sequence");

  private RollbackWitnesses() {}

  /** Returns whether all co-owners of {@code victim} durably know a write that the image lacks. */
  static boolean isRollbackWitnessed(
      SimulatedCluster cluster, LossBudget budget, SimulatedNode victim, DiskImage image) {
    ByteString sequence = image.getValue(SEQUENCE_KEY);
    long imageSequence = sequence.isEmpty() ? 0 : Longs.fromByteArray(sequence.toByteArray());
    if (listUnsealedRoutes(image).stream()
        .anyMatch(
            route -> hasQuorumWithoutWitness(cluster, budget, victim, route, imageSequence))) {
      return false;
    }
    for (Configuration configuration : budget.getNeededConfigurations()) {
      List<ByteString> ownerKeys = listOwnerKeys(configuration.getRoute());
      int victimIndex = ownerKeys.indexOf(victim.getHost().getPublicKey());
      for (SimulatedNode node : cluster.getNodes()) {
        if (victimIndex >= 0
            && !node.equals(victim)
            && !budget.isRemoved(node)
            && ownerKeys.contains(node.getHost().getPublicKey())
            && readWitnessedSequence(node, configuration.getRoute(), victimIndex)
                <= imageSequence) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns whether {@code victim} could resume {@code route}, even if it is superseded, as its
   * sole owner or with co-owners that know neither its successors nor a write after {@code
   * imageSequence}.
   */
  private static boolean hasQuorumWithoutWitness(
      SimulatedCluster cluster,
      LossBudget budget,
      SimulatedNode victim,
      Route route,
      long imageSequence) {
    int victimIndex = listOwnerKeys(route).indexOf(victim.getHost().getPublicKey());
    long staleCoOwnerCount =
        cluster.getNodes().stream()
            .filter(
                node ->
                    !budget.isRemoved(node)
                        && listUnsealedRoutes(node.captureDisk()).contains(route)
                        && readWitnessedSequence(node, route, victimIndex) <= imageSequence)
            .map(node -> node.getHost().getPublicKey())
            .filter(key -> !key.equals(victim.getHost().getPublicKey()))
            .distinct()
            .count();
    return 1 + staleCoOwnerCount >= Shards.getQuorumSize(route.getOwnersCount());
  }

  static List<Route> listUnsealedRoutes(DiskImage image) {
    NodeStore.Table roles = NodeStore.Table.ROLES;
    return image.getValues(roles.createKey(0, 0), roles.createKey(Long.MAX_VALUE, 0)).stream()
        .map(value -> NodeStore.parseValue(RoleState.parser(), value))
        .filter(role -> !role.hasSuccessors() && !role.getRetired())
        .map(role -> role.getConfiguration().getRoute())
        .toList();
  }

  static List<ByteString> listOwnerKeys(Route route) {
    return Lists.transform(ShardRoute.decode(route).owners(), Peer::publicKey);
  }

  private static long readWitnessedSequence(SimulatedNode witness, Route route, int ownerIndex) {
    ByteString key = NodeStore.Table.WITNESSES.createKey(route.getShard(), route.getEpoch());
    ObservedWriteSequences marks =
        NodeStore.parseValue(ObservedWriteSequences.parser(), witness.captureDisk().getValue(key));
    return ownerIndex < marks.getMarksCount() ? marks.getMarks(ownerIndex).getSequence() : 0;
  }
}
