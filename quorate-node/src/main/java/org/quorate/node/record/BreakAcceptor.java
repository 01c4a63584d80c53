package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.quorate.api.Limits;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Acceptors;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.routing.QuorumOrigins;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.BreakReply;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;

/**
 * The Paxos acceptor of break registers, which also deletes them. See {@link LockBreaks}.
 *
 * <p>Invariant: a register outlives its lock and its attempt's outcome, until the second watermark
 * makes this shard refuse that attempt's writes. A coordinator may still be counting until then.
 */
final class BreakAcceptor {
  private final OwnerContext context;
  private final LockHolders holders;
  private final RecordRepairer repairer;
  private final Consumer<LiveRow> onChosen;

  BreakAcceptor(
      OwnerContext context,
      LockHolders holders,
      RecordRepairer repairer,
      Consumer<LiveRow> onChosen) {
    this.context = context;
    this.holders = holders;
    this.repairer = repairer;
    this.onChosen = onChosen;
  }

  void handleRequest(Peer sender, Message message) {
    BreakRequest request = message.getBreakRequest();
    Register requested = request.getRegister();
    ByteString key = request.getKey();
    checkRequest(request);
    Replica replica =
        context
            .gate()
            .admitRequest(
                sender, message, key, context.rows().getPosition(key), request.getEpoch());
    if (replica == null || context.store().isBacklogged() || !mayAnswer(replica, request)) {
      return;
    }
    LiveRow row = context.rows().getRow(key);
    Register stored = row.getRegister(requested.getAttemptId());
    Register next =
        requested.getLockBreak().getChosen()
                || requested.getPromisedBallot() >= stored.getPromisedBallot()
            ? LockBreaks.mergeRegisters(stored, requested)
            : stored;
    if (!next.equals(stored)) {
      context.rows().putRegister(row, next);
      adoptRegister(replica, row, next);
      if (next.getLockBreak().getChosen()) {
        onChosen.accept(row);
      }
    }
    if (request.hasWrite() && next.getLockBreak().getKept()) {
      // A chosen KEPT thus shows that a quorum has the write of a staged commit.
      context.rows().mergeLock(key, RecordLock.decode(request.getWrite()));
    }
    RecordLock lock = row.getLock(requested.getAttemptId());
    BreakReply.Builder reply =
        BreakReply.newBuilder()
            .setVoter(replica.getVoter())
            .setRegister(next)
            .setVersion(row.getStoredRecord().getVersion())
            .setTimestamp(row.getStoredRecord().getTimestamp())
            .setHasChange(lock != null && lock.hasChange());
    if (!LockBreaks.hasValue(requested) && lock != null && mayBeStaged(lock.getChange())) {
      reply.setWrite(lock.encodeForMerge());
    }
    context.replyAfterSync(sender, message, Message.newBuilder().setBreakReply(reply));
  }

  /** Takes charge of the registers of a record's {@code row} after a merge or an activation. */
  void adoptRow(Replica replica, LiveRow row) {
    for (Register register : ImmutableList.copyOf(row.getRegisters())) {
      adoptRegister(replica, row, register);
    }
  }

  /**
   * Adds this owner to the holders of each write lock of {@code row} that it has not promised to
   * break. A break needs a quorum of promises without the write.
   */
  void recordHeldWrites(LiveRow row) {
    Replica replica = context.replicas().findLatestReplica(row.getPosition());
    if (replica == null
        || !replica.getStored().getActivated()
        || replica.getConfiguration().hasPendingRevival()
        || Keys.isReceiptKey(row.getKey())) {
      return;
    }
    for (RecordLock lock : ImmutableList.copyOf(row.getLocks())) {
      if (lock.getChange().hasReplace()
          && !LockBreaks.blocksVotes(row.getBreakRegister(lock.getAttemptId()))) {
        context
            .rows()
            .getLockTable()
            .addHolders(row, lock, Acceptors.createSet(replica.getVoter()));
      }
    }
  }

  /** Notes that {@code attemptId} has an outcome, if {@code row} has its break register. */
  void settleRegister(LiveRow row, long attemptId) {
    Register register = row.getBreakRegister(attemptId);
    if (LockBreaks.isUnsettled(register)) {
      context.rows().putRegister(row, LockBreaks.markSettled(register));
    }
  }

  private void adoptRegister(Replica replica, LiveRow row, Register register) {
    LockBreak state = register.getLockBreak();
    if (replica.isBelowDeleteWatermark(state.getTransactionId())) {
      context.rows().removeRegister(row, register.getAttemptId());
      return;
    }
    if (LockBreaks.isUnsettled(register)) {
      holders.watchAttempt(
          row.getKey(),
          state.getTransactionId(),
          register.getAttemptId(),
          OwnerContext.DEFAULT_RECOVERY_DELAY_MILLIS);
    }
    if (state.getChosen() && state.getBrokenVersion() > row.getRecord().getVersion()) {
      repairer.fetchRecord(row.getKey(), state.getBrokenVersion(), 0, 0);
    }
  }

  /**
   * R7: a ballot ends with its branch, because a resumed or revived shard may lack a write lock.
   */
  private static boolean mayAnswer(Replica replica, BreakRequest request) {
    LockBreak state = request.getRegister().getLockBreak();
    return !replica.getConfiguration().hasPendingRevival()
        && !replica.isBelowDeleteWatermark(state.getTransactionId())
        && !QuorumOrigins.lacksState(replica.getConfiguration().getRoute(), request.getOrigin())
        && (state.getChosen() || request.getOrigin().getBranch() == replica.getVoter().getBranch());
  }

  private static boolean mayBeStaged(Change change) {
    return Proposals.canStageChange(change)
        && change.getSerializedSize() <= Proposals.MAX_STAGED_BYTES;
  }

  private static void checkRequest(BreakRequest request) {
    ByteString key = request.getKey();
    Register register = request.getRegister();
    Lock write = request.getWrite();
    checkArgument(
        !request.hasWrite()
            || (write.getAttemptId() == register.getAttemptId()
                && write.getTransactionId().equals(register.getLockBreak().getTransactionId())
                && mayBeStaged(write.getChange())),
        "the write of a break request is no staged write of attempt %s",
        register.getAttemptId());
    checkArgument(
        key.size() <= Limits.MAX_KEY_BYTES && !Keys.isReceiptKey(key),
        "a break request must name a record");
    checkArgument(
        Keys.isReceiptKey(OwnerContext.toReceiptKey(register.getLockBreak().getTransactionId()))
            && register.getPromisedBallot() >= Math.max(1, register.getAcceptedBallot())
            && LockBreaks.hasValue(register) == (register.getAcceptedBallot() > 0)
            && (LockBreaks.hasValue(register) || !register.getLockBreak().getChosen()),
        "malformed break register of attempt %s",
        register.getAttemptId());
  }
}
