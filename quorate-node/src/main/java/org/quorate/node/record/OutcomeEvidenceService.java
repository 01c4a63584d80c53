package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeEvidenceReply;
import org.quorate.protocol.wire.OutcomeEvidenceRequest;

/** Tells a revived decision shard what this owner's rows and cache show of an attempt's outcome. */
final class OutcomeEvidenceService {
  private final OwnerContext context;

  OutcomeEvidenceService(OwnerContext context) {
    this.context = context;
  }

  void handleRequest(Peer sender, Message message) {
    OutcomeEvidenceRequest request = message.getOutcomeEvidenceRequest();
    checkArgument(
        request.getAttemptId() != 0 && request.getEntriesCount() <= Records.MAX_KEY_COUNT,
        "malformed evidence request: attempt_id %s, %s entries",
        request.getAttemptId(),
        request.getEntriesCount());
    OutcomeEvidenceReply.Builder reply = OutcomeEvidenceReply.newBuilder();
    for (OutcomeEvidenceRequest.Entry entry : request.getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Replica replica =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      if (replica == null) {
        continue;
      }
      OutcomeEvidenceReply.Entry.Builder answer =
          OutcomeEvidenceReply.Entry.newBuilder()
              .setKey(entry.getKey())
              .setVoter(replica.getVoter());
      LiveRow row = context.rows().getRow(entry.getKey(), position);
      RecordLock lock = row.getLock(request.getAttemptId());
      answer.setHasWrite(lock != null && isUnbrokenWrite(replica, row, lock));
      Decision decision = context.findRecordDecision(row, request.getAttemptId());
      reply.addEntries(decision == null ? answer : answer.setDecision(decision));
    }
    if (reply.getEntriesCount() > 0) {
      context
          .peer()
          .sendReply(sender, message, Message.newBuilder().setOutcomeEvidenceReply(reply));
    }
  }

  /** A merge can bring one owner's write to a quorum that has promised to break its lock. */
  private static boolean isUnbrokenWrite(Replica replica, LiveRow row, RecordLock lock) {
    return lock.hasQuorumOfHolders()
        || (lock.hasChange()
            && !replica.getConfiguration().hasPendingRevival()
            && !LockBreaks.blocksVotes(row.getBreakRegister(lock.getAttemptId())));
  }
}
