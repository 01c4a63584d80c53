package org.quorate.node.owner;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;

/** The peers that have asked this owner about one attempt. */
public final class Subscribers {
  /** The most datagrams in which a peer may ask for one reply. */
  public static final int MAX_COPY_COUNT = 3;

  private static final int MAX_SUBSCRIBER_COUNT = 2 * Shards.OWNER_COUNT * Limits.MAX_RECORD_COUNT;

  private static final int MAX_MEMBER_SUBSCRIPTION_COUNT = 32;

  private record Subscription(
      long requestId, int evidenceCopyCount, boolean isCoordinator, boolean followsProgress) {}

  private final PeerContext context;
  private final SetMultimap<Peer, Subscription> subscriptions = LinkedHashMultimap.create(0, 1);

  /** This owner's latest durable reply that can be part of an {@code OutcomeProof}. */
  private @Nullable Message evidence;

  private long minTimestamp;

  public Subscribers(PeerContext context) {
    this.context = context;
  }

  /** Adds {@code peer} if there is room; otherwise its retransmissions poll. */
  public void addSubscriber(Peer peer, long requestId, OutcomeRequest request) {
    Subscription subscription =
        new Subscription(
            requestId,
            Math.min(request.getEvidenceCopyCount(), MAX_COPY_COUNT),
            request.getStartsRecovery(),
            request.getFollowsProgress());
    if (hasRoom(peer) && subscriptions.put(peer, subscription)) {
      sendEvidence(peer, subscription);
      sendMinTimestamp(peer, subscription);
    }
  }

  public boolean contains(Peer peer) {
    return subscriptions.containsKey(peer);
  }

  public void publishEvidence(Message reply) {
    evidence = reply;
    subscriptions.entries().forEach(entry -> sendEvidence(entry.getKey(), entry.getValue()));
  }

  /** Tells the readers that the attempt never commits below {@code timestamp}. */
  public void publishMinTimestamp(long timestamp) {
    if (timestamp > minTimestamp) {
      minTimestamp = timestamp;
      subscriptions.entries().forEach(entry -> sendMinTimestamp(entry.getKey(), entry.getValue()));
    }
  }

  public void publishOutcome(AttemptOutcome outcome) {
    for (Map.Entry<Peer, Subscription> entry : subscriptions.entries()) {
      context.send(
          entry.getKey(),
          Message.newBuilder()
              .setRequestId(entry.getValue().requestId())
              .setOutcomeReply(
                  entry.getValue().isCoordinator()
                      ? outcome
                      : outcome.toBuilder()
                          .clearReceiptAborted()
                          .clearReceiptTimestamp()
                          .clearReceiptFingerprint()
                          .build()));
    }
  }

  private boolean hasRoom(Peer peer) {
    String subject = peer.principal().subject();
    return subscriptions.size() < MAX_SUBSCRIBER_COUNT
        && (!peer.principal().isMember()
            || Iterables.size(
                    Iterables.filter(
                        subscriptions.keys(), other -> other.principal().subject().equals(subject)))
                < MAX_MEMBER_SUBSCRIPTION_COUNT);
  }

  private void sendMinTimestamp(Peer peer, Subscription subscription) {
    if (minTimestamp != 0 && subscription.followsProgress()) {
      context.send(
          peer,
          Message.newBuilder()
              .setRequestId(subscription.requestId())
              .setProgressCopy(Progress.newBuilder().setMinTimestamp(minTimestamp)));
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
