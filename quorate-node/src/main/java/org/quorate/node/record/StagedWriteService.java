package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.AppliedCommits;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.routing.Adoptions;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.StagedWriteReply;
import org.quorate.protocol.wire.StagedWriteReply.State;
import org.quorate.protocol.wire.StagedWriteRequest;

/**
 * Tells the recovery of a staged commit whether this owner has prepared one of its writes.
 *
 * <p>Invariant: once a quorum has reported PREPARED, no break excludes the write.
 */
final class StagedWriteService {
  private final OwnerContext context;
  private final AppliedCommits appliedCommits;

  StagedWriteService(OwnerContext context, AppliedCommits appliedCommits) {
    this.context = context;
    this.appliedCommits = appliedCommits;
  }

  void handleRequest(Peer sender, Message message) {
    StagedWriteRequest request = message.getStagedWriteRequest();
    checkRequest(request);
    ByteString key = request.getWrite().getKey();
    long position = context.rows().getPosition(key);
    Replica replica =
        context.gate().admitRequest(sender, message, key, position, request.getEpoch());
    // Below the second watermark, the break register may be deleted.
    if (replica == null
        || context.store().isBacklogged()
        || replica.isBelowDeleteWatermark(request.getTransactionId())) {
      return;
    }
    StagedWriteReply.Builder reply = StagedWriteReply.newBuilder().setVoter(replica.getVoter());
    if (replica.getConfiguration().hasPendingRevival()
        || RequestGate.lacksState(replica, request.getWrite().getLockOrigin())) {
      reply.setState(State.LOST);
    } else {
      if (request.hasReceiptChange()) {
        context.rows().mergeLock(key, createReceiptLock(request));
      }
      reply.setFollowsAdoption(
          Adoptions.hasAdoptionSince(
              replica.getRoute().wire(), request.getWrite().getLockOrigin().getEpoch()));
      describeWrite(context.rows().getRow(key, position), request, reply);
    }
    context.replyAfterSync(sender, message, Message.newBuilder().setStagedWriteReply(reply));
  }

  private static RecordLock createReceiptLock(StagedWriteRequest request) {
    return RecordLock.createLock(
        LockRequest.newBuilder()
            .setTransactionId(request.getTransactionId())
            .setAttemptId(request.getAttemptId())
            .setTimestamp(request.getTimestamp())
            .build(),
        LockRequest.Entry.newBuilder().setChange(request.getReceiptChange()).build());
  }

  private void describeWrite(
      LiveRow row, StagedWriteRequest request, StagedWriteReply.Builder reply) {
    RecordLock lock = row.getLock(request.getAttemptId());
    Register register = row.getBreakRegister(request.getAttemptId());
    // Only a break or the attempt's outcome lets a commit pass its read lock. A floor is no commit.
    Record stored = row.getStoredRecord();
    boolean hasVersion =
        LockBreaks.includesWrite(stored.getVersion(), stored.getTimestamp(), request);
    Decision decision = context.findRecordDecision(row, request.getAttemptId());
    if ((decision != null && Records.isCommit(decision))
        || (hasVersion && reply.getFollowsAdoption() && hasAppliedCommit(request))) {
      reply.setState(State.COMMITTED);
    } else if (LockBreaks.excludesWrite(register, request)) {
      reply.setState(State.BROKEN);
    } else if (((hasVersion && !reply.getFollowsAdoption()) || (lock != null && lock.hasChange()))
        && !LockBreaks.blocksVotes(register)) {
      reply.setState(State.PREPARED);
    } else if (hasVersion && Keys.isReceiptKey(row.getKey())) {
      // After an adoption, a record would get a ballot, but a receipt has no break register.
      reply.setState(State.LOST);
    }
    reply
        .setPromisedBallot(register.getPromisedBallot())
        .setLacksGrant(
            !Keys.isReceiptKey(row.getKey())
                && !hasVersion
                && !register.hasLockBreak()
                && (lock == null || !lock.permitsStagedCommit()));
  }

  private boolean hasAppliedCommit(StagedWriteRequest request) {
    return appliedCommits.containsCommit(
        context.rows().getPosition(Keys.getReceiptKey(request.getTransactionId())),
        request.getAttemptId());
  }

  private static void checkRequest(StagedWriteRequest request) {
    ByteString receiptKey = OwnerContext.toReceiptKey(request.getTransactionId());
    StagedCommit.Write write = request.getWrite();
    Proposals.checkStagedWrite(write, receiptKey);
    checkArgument(
        request.getAttemptId() != 0
            && (write.getVersion() > 0 || request.getTimestamp() > 0)
            && request.hasReceiptChange() == Keys.isReceiptKey(write.getKey()),
        "malformed question about a staged write of attempt %s",
        request.getAttemptId());
    Records.parseReceipt(request.getReceiptChange().getReplace().getValue());
  }
}
