package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Decides whether a resumption is inside the fault model: the rolled-back owners of its route and
 * the silent ones together are a minority.
 */
final class ResumptionQuorums implements MessageObserver {
  /** An owner is silent until its first heartbeat, and after this many unanswered ones. */
  private static final int SILENT_HEARTBEAT_COUNT = 4;

  private record Link(SimulatedHost host, int startCount, ByteString peerKey) {
    Link(SimulatedHost host, ByteString peerKey) {
      this(host, host.getStartCount(), peerKey);
    }
  }

  private final Map<Link, Integer> unansweredCounts = new HashMap<>();

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasHeartbeat()) {
      unansweredCounts.computeIfPresent(
          new Link(sender, recipient.publicKey()), (link, count) -> count + 1);
    }
  }

  @Override
  public void observeDelivery(Envelope envelope) {
    if (envelope.message().hasHeartbeat()) {
      unansweredCounts.put(new Link(envelope.recipient(), envelope.sender().getPublicKey()), 0);
    }
  }

  /** Returns whether a majority of {@code route} answers {@code host} and is not restored. */
  boolean hasIntactMajority(SimulatedHost host, Route route, Set<ByteString> restoredKeys) {
    long intactCount =
        RollbackWitnesses.listOwnerKeys(route).stream()
            .filter(key -> !restoredKeys.contains(key))
            .map(key -> unansweredCounts.getOrDefault(new Link(host, key), SILENT_HEARTBEAT_COUNT))
            .filter(unansweredCount -> unansweredCount < SILENT_HEARTBEAT_COUNT)
            .count();
    return intactCount >= Shards.getQuorumSize(route.getOwnersCount());
  }
}
