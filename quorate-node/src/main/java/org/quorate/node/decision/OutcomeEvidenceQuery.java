package org.quorate.node.decision;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeEvidenceReply;
import org.quorate.protocol.wire.OutcomeEvidenceRequest;

/**
 * Asks the owners of an attempt's keys for the outcome that its decision shard had chosen before a
 * revival. One owner's COMMIT suffices, because repair copies its version. The query therefore
 * waits for every owner, or for a quorum of each key and {@link #MIN_SEND_COUNT} transmissions.
 */
final class OutcomeEvidenceQuery extends QuorumCall<Boolean> {
  /**
   * What the owners know of an attempt.
   *
   * @param decision null if no owner knows the outcome
   * @param writtenKeys the keys whose write is at a quorum
   */
  record Evidence(@Nullable Decision decision, Set<ByteString> writtenKeys) {}

  private static final int MIN_SEND_COUNT = 3;

  private final long attemptId;
  private final Consumer<Evidence> callback;
  private @Nullable Decision evidence;

  OutcomeEvidenceQuery(
      PeerContext context,
      long attemptId,
      Collection<ByteString> keys,
      Consumer<Evidence> callback) {
    super(context, keys, reply -> false);
    this.attemptId = attemptId;
    this.callback = callback;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<Boolean>> owned) {
    OutcomeEvidenceRequest.Builder request =
        OutcomeEvidenceRequest.newBuilder().setAttemptId(attemptId);
    for (Target<Boolean> target : owned) {
      request.addEntries(
          OutcomeEvidenceRequest.Entry.newBuilder()
              .setKey(target.getKey())
              .setEpoch(target.getEpoch()));
    }
    return Message.newBuilder().setOutcomeEvidenceRequest(request);
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    for (OutcomeEvidenceReply.Entry entry : reply.getOutcomeEvidenceReply().getEntriesList()) {
      Target<Boolean> target = getTarget(entry.getKey());
      addReply(target, entry.getVoter(), entry.getHasWrite());
      if (entry.hasDecision() && admitVoter(target, entry.getVoter())) {
        Records.checkDecision(entry.getDecision());
        evidence = entry.getDecision();
        if (Records.isCommit(evidence)) {
          finishQuery();
          return;
        }
      }
    }
    if (hasQuorums() && Iterables.all(getTargets(), OutcomeEvidenceQuery::hasAllReplies)) {
      finishQuery();
    }
  }

  @Override
  protected void handleTimeout() {
    if (hasQuorums() && getSendCount() >= MIN_SEND_COUNT) {
      finishQuery();
    }
  }

  private boolean hasQuorums() {
    return Iterables.all(getTargets(), target -> target.getTally().hasQuorum(reply -> true));
  }

  private static boolean hasAllReplies(Target<Boolean> target) {
    return target.getTally().countReplies(reply -> true) == target.getOwners().size();
  }

  private void finishQuery() {
    close();
    Set<ByteString> writtenKeys = new HashSet<>();
    for (Target<Boolean> target : getTargets()) {
      if (target.getTally().hasQuorum(hasWrite -> hasWrite)) {
        writtenKeys.add(target.getKey());
      }
    }
    callback.accept(new Evidence(evidence, writtenKeys));
  }
}
