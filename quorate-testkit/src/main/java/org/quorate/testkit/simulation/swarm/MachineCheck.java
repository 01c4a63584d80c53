package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks that no chosen configuration has two owners on one machine. It uses the simulator's
 * machines, and not those that the configuration lists.
 */
record MachineCheck(SimulatedCluster cluster) implements MessageObserver {
  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    for (Configuration successor : message.getHandoff().getSuccessors().getConfigurationsList()) {
      Route route = successor.getRoute();
      List<ByteString> ownerKeys = RollbackWitnesses.listOwnerKeys(route);
      List<SimulatedNode> owners =
          cluster.getNodes().stream()
              .filter(node -> ownerKeys.contains(node.getHost().getPublicKey()))
              .toList();
      if (!sender.isOutboundOnly() && SimulatedCluster.countMachines(owners) < ownerKeys.size()) {
        throw new SimulationFailure(
            "owners_share_machine",
            "shard '%s' epoch %d has the owners %s"
                .formatted(Shards.formatPrefix(route.getShard()), route.getEpoch(), owners));
      }
    }
  }
}
