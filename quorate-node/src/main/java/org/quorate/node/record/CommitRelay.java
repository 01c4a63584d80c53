package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Votes;

/**
 * Counts the proof of a staged commit whose lock another attempt waits for. This owner then applies
 * the commit one network delay before the learner's announcement arrives.
 */
final class CommitRelay {
  private final PeerContext context;
  private final LockHolders holders;
  private final Consumer<AttemptOutcome> onOutcome;

  CommitRelay(PeerContext context, LockHolders holders, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.holders = holders;
    this.onOutcome = onOutcome;
  }

  /** Counts only a relay's copy, because the learner may have renounced its own count. */
  void handleVoteCopy(Votes votes) {
    if (votes.getForRelay()) {
      updateProof(
          votes.getTransactionId(),
          votes.getAttemptId(),
          proof -> votes.getVotesList().forEach(proof::addVote));
    }
  }

  void handleRegisterCopy(RegisterReply reply) {
    if (StagedProof.isStagedAccept(reply)) {
      updateProof(
          reply.getTransactionId(), reply.getAttemptId(), proof -> proof.addRegisterReply(reply));
    }
  }

  private void updateProof(ByteString transactionId, long attemptId, Consumer<StagedProof> update) {
    StagedProof proof = holders.findRelayProof(attemptId);
    if (proof == null) {
      return;
    }
    update.accept(proof);
    Decision commit = proof.findCommit();
    if (commit != null) {
      context.countEvent("relayed_commits");
      onOutcome.accept(Records.createOutcome(transactionId, attemptId, commit));
    }
  }
}
