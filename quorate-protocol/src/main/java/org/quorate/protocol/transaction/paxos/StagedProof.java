package org.quorate.protocol.transaction.paxos;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Vote;

/**
 * Counts the replies that prove the COMMIT of a staged attempt: a quorum of accepts of STAGED, and
 * a quorum of acknowledgements for each write. See model/Staged.tla.
 *
 * <p>Invariant: only the coordinator, the learner and the relays count, so that the first two can
 * renounce a proof that has no relay.
 */
public final class StagedProof {
  private final PeerContext context;
  private final long receiptPosition;
  private final QuorumTally<Decision> accepts = new QuorumTally<>(accept -> true);
  private final Map<ByteString, QuorumTally<Boolean>> acknowledgementsByKey =
      new BoundedMap<>(Records.MAX_KEY_COUNT);

  /** Creates the proof of an attempt of {@code transactionId}. */
  public StagedProof(PeerContext context, ByteString transactionId) {
    this.context = context;
    this.receiptPosition = Keys.computePosition(Keys.getReceiptKey(transactionId));
  }

  /** Returns whether {@code reply} is an accept of STAGED. */
  public static boolean isStagedAccept(RegisterReply reply) {
    return reply.getKind() == RegisterReply.Kind.ACCEPTED
        && reply.getRegister().getAccepted().hasStaged();
  }

  /** Counts {@code reply} if it is an accept of STAGED. */
  public void addRegisterReply(RegisterReply reply) {
    if (isStagedAccept(reply) && context.admitVoter(receiptPosition, reply.getVoter())) {
      accepts.addReply(reply.getVoter(), reply.getRegister().getAccepted());
    }
  }

  /** Counts {@code vote} if it is an acknowledgement. */
  public void addVote(Vote vote) {
    if (vote.getKind() == Vote.Kind.ACKNOWLEDGED
        && context.admitVoter(context.routes().computePosition(vote.getKey()), vote.getVoter())) {
      acknowledgementsByKey
          .computeIfAbsent(vote.getKey(), key -> new QuorumTally<>(acknowledgement -> true))
          .addReply(vote.getVoter(), true);
    }
  }

  /** Returns the COMMIT, or null while the proof is incomplete. */
  public @Nullable Decision findCommit() {
    if (!accepts.hasQuorum()) {
      return null;
    }
    Decision staged = accepts.getPositiveReplies().get(0);
    return acknowledgementsByKey.size() == staged.getStaged().getWriteCount()
            && Iterables.all(acknowledgementsByKey.values(), QuorumTally::hasQuorum)
        ? Proposals.toCommit(staged)
        : null;
  }

  /** Returns the configuration whose accepts are counted. */
  public QuorumOrigin getOrigin() {
    return accepts.getOrigin();
  }
}
