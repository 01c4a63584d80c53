package org.quorate.node.owner;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.ReadMarks;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;

/** What the record owner and the decision owner share. */
public record OwnerContext(
    PeerContext peer,
    NodeStore store,
    RowStore rows,
    ReadMarks readMarks,
    ReplicaTable replicas,
    RequestGate gate,
    Map<Long, Decision> recentDecisions) {

  private static final int MAX_RECENT_DECISION_COUNT = 4_096;
  private static final int MIN_RECOVERY_DELAY_MILLIS = 200;
  private static final int MAX_RECOVERY_DELAY_MILLIS = 6_000;

  /** The recovery delay of an attempt whose own is not known. */
  public static final int DEFAULT_RECOVERY_DELAY_MILLIS = 1_000;

  /** After this time a member's attempt is recovered, whatever its coordinator sends. */
  public static final long MAX_MEMBER_ATTEMPT_MILLIS = 20_000;

  /** Creates a context that has seen no decision. */
  public OwnerContext(
      PeerContext peer,
      NodeStore store,
      RowStore rows,
      ReadMarks readMarks,
      ReplicaTable replicas,
      RequestGate gate) {
    this(peer, store, rows, readMarks, replicas, gate, new BoundedMap<>(MAX_RECENT_DECISION_COUNT));
  }

  /** Runs {@code task} once the messages that arrive within {@code delayMillis} are handled. */
  public Timer scheduleAfterBacklog(long delayMillis, Runnable task) {
    return peer.schedule(delayMillis + peer.environment().load().getDelayMillis(), task);
  }

  /** Limits the recovery delay that a coordinator asks for. */
  public static int clampRecoveryDelay(int requestedMillis) {
    return Ints.constrainToRange(
        requestedMillis, MIN_RECOVERY_DELAY_MILLIS, MAX_RECOVERY_DELAY_MILLIS);
  }

  /**
   * Returns the key of a transaction's receipt.
   *
   * @throws IllegalArgumentException if {@code transactionId} is malformed
   */
  public static ByteString toReceiptKey(ByteString transactionId) {
    TransactionId.fromByteArray(transactionId.toByteArray());
    return Keys.getReceiptKey(transactionId);
  }

  /** Sends {@code reply} to {@code request} once all earlier writes of the store are durable. */
  public void replyAfterSync(Peer sender, Message request, Message.Builder reply) {
    store.sync(() -> peer.sendReply(sender, request, reply));
  }

  /** Returns the decision of an attempt if a record's {@code row} or the cache shows it. */
  public @Nullable Decision findRecordDecision(LiveRow row, long attemptId) {
    Record record = row.getRecord();
    // A timestamp proves nothing, because the rival of an abandoned attempt may have the same one.
    if (Records.getAttemptId(record) == attemptId) {
      return Records.createCommit(record.getTimestamp());
    }
    RecordLock lock = row.getLock(attemptId);
    return lock != null && lock.isCommitted()
        ? Records.createCommit(lock.getCommitTimestamp())
        : recentDecisions.get(attemptId);
  }

  /** Returns the outcome of an attempt if the receipt's {@code row} or {@code replica} shows it. */
  public @Nullable AttemptOutcome findOutcome(Replica replica, LiveRow row, long attemptId) {
    ByteString transactionId = Keys.getTransactionId(row.getKey());
    Record receipt = row.getRecord();
    Register register = row.getRegisterOrDefault(attemptId);
    boolean isDeleted = replica.isBelowDeleteWatermark(transactionId);
    if (receipt.getVersion() == 0 && !register.hasChosen() && !isDeleted) {
      return null;
    }
    AttemptOutcome.Builder outcome =
        AttemptOutcome.newBuilder().setTransactionId(transactionId).setAttemptId(attemptId);
    if (isDeleted) {
      return outcome.setExpired(true).build();
    }
    if (receipt.getVersion() == 0) {
      return outcome.setDecision(register.getChosen()).build();
    }
    Receipt content = Records.parseReceipt(receipt);
    return outcome
        .setDecision(Records.getDecision(receipt, attemptId))
        .setReceiptAborted(content.getAborted())
        .setReceiptTimestamp(receipt.getTimestamp())
        .setReceiptFingerprint(content.getRequestFingerprint())
        .build();
  }
}
