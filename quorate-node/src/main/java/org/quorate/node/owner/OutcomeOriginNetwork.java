package org.quorate.node.owner;

import java.util.function.Supplier;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;

/**
 * Names this node's configuration of the decision shard in each outcome that it sends (R7). One
 * owner's outcome is believed, and a fork may abandon an attempt that the chosen chain commits.
 */
public final class OutcomeOriginNetwork extends ForwardingNetwork {
  private final Supplier<ReplicaTable> replicas;

  public OutcomeOriginNetwork(Network delegate, Supplier<ReplicaTable> replicas) {
    super(delegate);
    this.replicas = replicas;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    super.send(
        peer,
        switch (message.getBodyCase()) {
          case OUTCOME_REPLY -> addOrigin(message, message.getOutcomeReply());
          case OUTCOME_ANNOUNCEMENT -> addOrigin(message, message.getOutcomeAnnouncement());
          default -> message;
        },
        expectedReplyBytes);
  }

  private Message addOrigin(Message message, AttemptOutcome outcome) {
    long position = Keys.computePosition(Keys.getReceiptKey(outcome.getTransactionId()));
    Replica active = replicas.get().findActiveReplica(position);
    Replica replica = active != null ? active : replicas.get().findLatestReplica(position);
    return replica == null
        ? message
        : message.toBuilder().setOutcomeOrigin(replica.getRoute().getId().toOrigin()).build();
  }
}
