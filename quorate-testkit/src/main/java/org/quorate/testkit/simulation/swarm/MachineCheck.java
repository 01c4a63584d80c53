package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks that no chosen configuration has two owners on one machine, and that the clocks of a
 * minority of the machines do not set the network time. It uses the simulator's machines, and not
 * those that the configuration lists.
 */
record MachineCheck(SimulatedCluster cluster, ClusterHealth health) implements MessageObserver {
  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (!sender.isOutboundOnly()) {
      checkNetworkTime(sender, message.getRouteUpdate().getNetworkTimeMillis());
      checkOwners(message.getHandoff());
    }
  }

  /** A node states no time, which is 0, unless a majority agrees on it. */
  private void checkNetworkTime(SimulatedHost sender, long statedMillis) {
    long errorMillis =
        statedMillis - SimulatedHost.START_EPOCH_MILLIS - cluster.getQueue().getMillis();
    if (statedMillis != 0
        && Math.abs(errorMillis) > ClusterHealth.NETWORK_TIME_TOLERANCE_MILLIS
        && !health.hadWrongClockMajority()) {
      throw new SimulationFailure(
          "wrong_network_time", sender + " states a time with an error of " + errorMillis + " ms");
    }
  }

  private void checkOwners(Handoff handoff) {
    for (Configuration successor : handoff.getSuccessors().getConfigurationsList()) {
      Route route = successor.getRoute();
      List<ByteString> ownerKeys = RollbackWitnesses.listOwnerKeys(route);
      List<SimulatedNode> owners =
          cluster.getNodes().stream()
              .filter(node -> ownerKeys.contains(node.getHost().getPublicKey()))
              .toList();
      if (SimulatedCluster.countMachines(owners) < ownerKeys.size()) {
        throw new SimulationFailure(
            "owners_share_machine",
            "shard '%s' epoch %d has the owners %s"
                .formatted(Shards.formatPrefix(route.getShard()), route.getEpoch(), owners));
      }
    }
  }
}
