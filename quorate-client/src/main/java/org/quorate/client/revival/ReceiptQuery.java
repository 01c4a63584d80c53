package org.quorate.client.revival;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReceiptLockReply;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.protocol.wire.Voter;

/**
 * Repeats a request until a quorum of the owners of its position has ended the receipt locks that
 * it has listed. The tally has each owner's latest reply, with the attempts that all its replies
 * have listed.
 */
final class ReceiptQuery extends QuorumCall<ReceiptLockReply> {
  /** Twice the time in which an ID settles. */
  private static final long TIMEOUT_MILLIS = 60_000;

  private final ReceiptLockRequest request;
  private final Consumer<List<ReceiptLockReply>> onQuorum;
  private final Consumer<String> onFailure;

  /** Creates a query whose {@code onFailure} gets what follows the shard's name in a sentence. */
  ReceiptQuery(
      PeerContext context,
      ReceiptLockRequest request,
      Consumer<List<ReceiptLockReply>> onQuorum,
      Consumer<String> onFailure) {
    super(
        context,
        ImmutableList.of(Keys.createHashedKey(request.getPosition(), ByteString.EMPTY)),
        reply -> reply.getAttemptIdsCount() == 0);
    this.request = request;
    this.onQuorum = onQuorum;
    this.onFailure = onFailure;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<ReceiptLockReply>> owned) {
    return Message.newBuilder()
        .setReceiptLockRequest(request.toBuilder().setEpoch(owned.get(0).getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    Target<ReceiptLockReply> target = getOnlyTarget();
    ReceiptLockReply reply = message.getReceiptLockReply();
    Voter voter = reply.getVoter();
    List<Long> attemptIds = new ArrayList<>(reply.getAttemptIdsList());
    ReceiptLockReply earlier = target.getTally().getReply(voter.getEpoch(), voter.getIndex());
    if (earlier != null && target.getTally().matchesConfiguration(voter)) {
      if (earlier.getAttemptIdsCount() == 0) {
        // A reordered reply may be from before the end of those locks.
        return;
      }
      attemptIds.retainAll(new HashSet<>(earlier.getAttemptIdsList()));
    }
    addReply(
        target, voter, reply.toBuilder().clearAttemptIds().addAllAttemptIds(attemptIds).build());
    if (isComplete()) {
      close();
      onQuorum.accept(ImmutableList.copyOf(target.getTally().getPositiveReplies()));
    }
  }

  @Override
  protected void handleTimeout() {
    if (!getOnlyTarget().getTally().hasQuorum(reply -> true) && isStalled()) {
      close();
      onFailure.accept("has no quorum");
    } else if (getElapsedMillis() > TIMEOUT_MILLIS) {
      close();
      onFailure.accept("has not settled its transactions within " + TIMEOUT_MILLIS / 1_000 + " s");
    }
  }

  private Target<ReceiptLockReply> getOnlyTarget() {
    return requireNonNull(Iterables.getOnlyElement(getTargets()));
  }
}
