package org.quorate.node.decision;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Acceptors;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.AcceptorSet;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;

/**
 * The Paxos acceptor of attempts' registers. The caller syncs before it sends a reply (R2).
 *
 * <p>Invariant: a register's accepted ballot never exceeds its promised ballot, which never
 * decreases.
 */
public final class RegisterAcceptor {
  private final OwnerContext context;
  private final ReceiptTimers receiptTimers;

  RegisterAcceptor(OwnerContext context, ReceiptTimers receiptTimers) {
    this.context = context;
    this.receiptTimers = receiptTimers;
  }

  /** Promises {@code ballot} if {@code proposal} is null, and otherwise accepts at it. */
  RegisterReply updateRegister(
      Replica replica, LiveRow row, long attemptId, long ballot, @Nullable Proposal proposal) {
    ByteString transactionId = Keys.getTransactionId(row.getKey());
    Register stored = row.getRegister(attemptId);
    checkState(
        stored.getAcceptedBallot() <= stored.getPromisedBallot(),
        "accepted ballot %s exceeds promised ballot %s",
        stored.getAcceptedBallot(),
        stored.getPromisedBallot());
    RegisterReply.Builder reply =
        RegisterReply.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(attemptId)
            .setVoter(replica.getVoter())
            .setBallot(ballot);
    boolean isRecovery = Ballots.isRecovery(ballot);
    // Empty promises of a later epoch may have proven ABANDON, whatever older promises reported.
    boolean isOutdated =
        isRecovery
            ? proposal != null && proposal.getPromiseEpoch() < stored.getEmptyEpoch()
            : replica.isBelowLockWatermark(transactionId);
    Register.Builder next = stored.toBuilder();
    if (ballot < stored.getPromisedBallot()
        || isOutdated
        || (proposal != null
            && Iterables.any(
                proposal.getOriginsList(),
                origin -> context.gate().isQuorumReplaced(replica, origin)))) {
      reply.setKind(RegisterReply.Kind.REJECTED);
    } else if (proposal == null) {
      reply.setKind(RegisterReply.Kind.PROMISED);
      next.setPromisedBallot(ballot);
      if (isRecovery && !stored.hasAccepted()) {
        next.setEmptyEpoch(replica.getId().getEpoch());
      }
    } else {
      reply.setKind(RegisterReply.Kind.ACCEPTED);
      AcceptorSet acceptors = Acceptors.createSet(replica.getVoter());
      next.setPromisedBallot(ballot)
          .setAcceptors(
              stored.getAcceptedBallot() == ballot
                  ? Acceptors.mergeSets(stored.getAcceptors(), acceptors)
                  : acceptors)
          .setAcceptedBallot(ballot)
          .setAcceptedEpoch(replica.getId().getEpoch())
          .setAccepted(proposal.getDecision())
          .clearWrites()
          .addAllWrites(proposal.getWritesList())
          .clearConditionKeys()
          .addAllConditionKeys(Proposals.removeConditions(proposal).getConditionKeysList());
      if (!Records.commitsTransaction(proposal.getDecision())) {
        // R11: aborts are most of an overload's work, and a revival expires their IDs anyway.
        next.clearAcceptors();
      }
      for (KeyChange write : proposal.getWritesList()) {
        if (write.getKey().equals(row.getKey())) {
          // An accept is also the acknowledgement of the receipt's write.
          context.rows().getLockTable().acknowledgeReceipt(row, attemptId, write.getChange());
        }
      }
    }
    if (!next.build().equals(stored)) {
      context.rows().putRegister(row, next.build());
      receiptTimers.ensureTimer(replica, row.getKey());
    }
    if (isRecovery && reply.getKind() == RegisterReply.Kind.PROMISED) {
      reply.setMinorityRevivalEpoch(replica.getConfiguration().getMinorityRevivalEpoch());
    } else {
      next.clearWrites().clearConditionKeys().clearAcceptors();
      if (next.getAccepted().hasStaged()) {
        next.setAccepted(Proposals.omitStagedWrites(next.getAccepted()));
      }
    }
    return reply.setRegister(next).build();
  }

  /**
   * Gives the accepts in a store of 0.1.0, which have no epoch, the latest that they can have. An
   * accept of an earlier release also gets this owner as its acceptor, unless this owner has made
   * an empty promise or has no activated role.
   */
  public void migrateRegisters(LiveRow row) {
    Replica replica = context.replicas().findLatestReplica(row.getPosition());
    for (Register register : ImmutableList.copyOf(row.getRegisters())) {
      if (replica == null || !register.hasAccepted()) {
        continue;
      }
      Register.Builder next = register.toBuilder();
      if (register.getAcceptedEpoch() == 0) {
        next.setAcceptedEpoch(replica.getId().getEpoch());
      }
      if (!register.hasAcceptors()
          && Records.commitsTransaction(register.getAccepted())
          && replica.getStored().getActivated()
          && register.getEmptyEpoch() == 0) {
        next.setAcceptors(Acceptors.createSet(replica.getVoter()));
      }
      if (!next.build().equals(register)) {
        context.rows().putRegister(row, next.build());
      }
    }
  }
}
