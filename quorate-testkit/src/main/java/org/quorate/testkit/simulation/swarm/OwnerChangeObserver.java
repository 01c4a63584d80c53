package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Records the handoffs that change a shard's owners while {@code victim} has a gray failure. An
 * earlier fault may have left another node ineligible. A shard's first move to that node is due to
 * that fault, and is not recorded unless it also evicts {@code victim}.
 */
final class OwnerChangeObserver implements MessageObserver {
  private final ByteString victimKey;
  private final Set<ByteString> ineligibleKeys = new HashSet<>();
  private final SetMultimap<Long, ByteString> appointedKeysByShard = HashMultimap.create();
  private final SetMultimap<Long, Long> observedEpochsByShard = HashMultimap.create();
  private final SetMultimap<Long, Long> endedEpochsByShard = HashMultimap.create();

  OwnerChangeObserver(SimulatedCluster cluster, SimulatedNode victim) {
    victimKey = victim.getHost().getPublicKey();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (!node.equals(victim) && !node.getStatus().getNode().getEligible()) {
        ineligibleKeys.add(node.getHost().getPublicKey());
      }
    }
  }

  /** Returns the epochs that a recorded handoff has ended. */
  SetMultimap<Long, Long> getEndedEpochsByShard() {
    return endedEpochsByShard;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    Route before = message.getHandoff().getPredecessor().getRoute();
    if (!message.hasHandoff() || !observedEpochsByShard.put(before.getShard(), before.getEpoch())) {
      return;
    }
    for (Configuration configuration :
        message.getHandoff().getSuccessors().getConfigurationsList()) {
      Route after = configuration.getRoute();
      if (!Set.copyOf(after.getOwnersList()).equals(Set.copyOf(before.getOwnersList()))
          && !isFirstMoveToIneligibleNodes(before, after)) {
        endedEpochsByShard.put(before.getShard(), before.getEpoch());
      }
      appointedKeysByShard.putAll(after.getShard(), getOwnerKeys(after));
    }
  }

  private boolean isFirstMoveToIneligibleNodes(Route before, Route after) {
    Set<ByteString> addedKeys = Sets.difference(getOwnerKeys(after), getOwnerKeys(before));
    return !addedKeys.isEmpty()
        && Sets.difference(ineligibleKeys, appointedKeysByShard.get(after.getShard()))
            .containsAll(addedKeys)
        && !Sets.difference(getOwnerKeys(before), getOwnerKeys(after)).contains(victimKey);
  }

  private static Set<ByteString> getOwnerKeys(Route route) {
    return Set.copyOf(
        Lists.transform(route.getOwnersList(), owner -> Peer.decode(owner).publicKey()));
  }
}
