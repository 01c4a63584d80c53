package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.Set;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;

/**
 * Decides whether a resumption is inside the fault model: the rolled-back owners of its route and
 * the silent ones together are a minority.
 */
final class ResumptionQuorums implements MessageObserver {
  /** An owner is silent for a node that has received no heartbeat from it for this long. */
  private static final long SILENCE_MILLIS = 3_000;

  private final EventQueue queue;

  /** The last delivery, by recipient and sender. */
  private final Table<SimulatedHost, ByteString, Long> heartbeatMillis = HashBasedTable.create();

  ResumptionQuorums(EventQueue queue) {
    this.queue = queue;
  }

  @Override
  public void observeDelivery(Envelope envelope) {
    if (envelope.message().hasHeartbeat()) {
      heartbeatMillis.put(
          envelope.recipient(), envelope.sender().getPublicKey(), queue.getMillis());
    }
  }

  /**
   * Returns whether {@code host} hears a majority of {@code route} outside {@code restoredKeys}.
   */
  boolean hasIntactMajority(SimulatedHost host, Route route, Set<ByteString> restoredKeys) {
    long minMillis = queue.getMillis() - SILENCE_MILLIS;
    long intactCount =
        RollbackWitnesses.listOwnerKeys(route).stream()
            .filter(key -> !restoredKeys.contains(key))
            .filter(key -> heartbeatMillis.row(host).getOrDefault(key, Long.MIN_VALUE) >= minMillis)
            .count();
    return intactCount >= Shards.getQuorumSize(route.getOwnersCount());
  }
}
