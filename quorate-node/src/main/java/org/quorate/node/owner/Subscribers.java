package org.quorate.node.owner;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.coordinator.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;

/** The peers that have asked this owner about one attempt. */
final class Subscribers {
  /** The most datagrams in which a peer may ask for one reply. */
  static final int MAX_COPY_COUNT = 3;

  private static final int MAX_SUBSCRIBER_COUNT = 2 * Shards.OWNER_COUNT * Limits.MAX_RECORD_COUNT;

  private record Subscription(long requestId, int evidenceCopyCount) {}

  private final PeerContext context;
  private final SetMultimap<Peer, Subscription> subscriptions = LinkedHashMultimap.create(0, 1);

  /** This owner's latest durable reply that can be part of an {@link OutcomeProof}. */
  private @Nullable Message evidence;

  Subscribers(PeerContext context) {
    this.context = context;
  }

  /** Adds {@code peer} if there is room; otherwise its retransmissions poll. */
  void addSubscriber(Peer peer, long requestId, OutcomeRequest request) {
    Subscription subscription =
        new Subscription(requestId, Math.min(request.getEvidenceCopyCount(), MAX_COPY_COUNT));
    if (subscriptions.size() < MAX_SUBSCRIBER_COUNT && subscriptions.put(peer, subscription)) {
      sendEvidence(peer, subscription);
    }
  }

  boolean contains(Peer peer) {
    return subscriptions.containsKey(peer);
  }

  void publishEvidence(Message reply) {
    evidence = reply;
    subscriptions.entries().forEach(entry -> sendEvidence(entry.getKey(), entry.getValue()));
  }

  void publishOutcome(AttemptOutcome outcome) {
    for (Map.Entry<Peer, Subscription> entry : subscriptions.entries()) {
      context.send(
          entry.getKey(),
          Message.newBuilder().setRequestId(entry.getValue().requestId()).setOutcomeReply(outcome));
    }
  }

  private void sendEvidence(Peer peer, Subscription subscription) {
    if (evidence != null && subscription.evidenceCopyCount() > 0) {
      context.sendCopies(
          peer,
          evidence.toBuilder().setRequestId(subscription.requestId()).build(),
          subscription.evidenceCopyCount());
    }
  }
}
