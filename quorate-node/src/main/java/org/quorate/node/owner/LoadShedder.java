package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.Set;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Overloaded;

/**
 * Rejects the first requests of new calls while this node is behind, so that the work of admitted
 * calls completes. See journal/overload.md.
 */
public final class LoadShedder {
  private static final int MAX_CO_OWNER_COUNT = 1_024;

  private final Environment environment;
  private final AdmissionRate nodeRate = new AdmissionRate();

  /** Limits a sender that overloads the node alone, as a gateway can, and spares the others. */
  private final AdmissionRate senderRate = new AdmissionRate();

  private final Set<Peer> coOwners =
      Collections.newSetFromMap(new BoundedMap<>(MAX_CO_OWNER_COUNT));

  /** Creates a shedder that admits everything. */
  public LoadShedder(Environment environment) {
    this.environment = environment;
  }

  /** Measures the load, and returns true if it has answered {@code message} with a rejection. */
  public boolean rejectMessage(Peer sender, Message message) {
    int rank = message.getSheddingRank();
    checkArgument(
        rank >= 0 && rank <= SheddingRanks.MAX_RANK,
        "shedding_rank must be in [0, %s], got %s",
        SheddingRanks.MAX_RANK,
        rank);
    LoadMonitor load = environment.load();
    if (message.hasHeartbeat()) {
      coOwners.add(sender);
    }
    // Bulk jobs are exempt and keep their own queues long on purpose, so they are not sampled.
    if (rank != SheddingRanks.EXEMPT || coOwners.contains(sender)) {
      load.addSample(sender, environment.network().getQueueDelayMillis());
    }
    if (rank == SheddingRanks.EXEMPT) {
      return false;
    }
    long nowMillis = environment.getMonotonicMillis();
    boolean isAdmittedByNode = nodeRate.admitRequest(rank, nowMillis, load.getDelayMillis());
    boolean isAdmittedBySender =
        senderRate.admitRequest(rank, nowMillis, load.getMaxDelayMillis())
            || !load.isMostDelayed(sender);
    if (isAdmittedByNode && isAdmittedBySender) {
      return false;
    }
    environment.counters().increment("requests_shed");
    environment
        .network()
        .send(
            sender,
            Message.newBuilder()
                .setRequestId(message.getRequestId())
                .setOverloaded(
                    Overloaded.newBuilder()
                        .setSustained((isAdmittedByNode ? senderRate : nodeRate).isSustained()))
                .build());
    return true;
  }
}
