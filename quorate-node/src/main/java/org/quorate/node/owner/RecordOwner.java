package org.quorate.node.owner;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.coordinator.CommittedRead;
import org.quorate.protocol.wire.Activity;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;

/**
 * The owner of records: reads, locks, and the outcomes that end them.
 *
 * <p>R8: a lock ends only with its attempt's outcome or with a newer committed version. An overdue
 * lock only prompts a question to the decision owners.
 */
public final class RecordOwner implements LockService.Listener {
  private static final int MIN_BULK_RECORD_COUNT = 32;

  /** A large lock request is probably still queued, and costs far less than a fetch per record. */
  private static final long BULK_FETCH_DELAY_MILLIS = 2_000;

  private final OwnerContext context;
  private final ReadService reads;
  private final WatchService watches;
  private final WriteBarriers barriers;
  private final ExportService exports;
  private final ValueCache values;
  private final EscrowQueue escrow;
  private final LockService locks;
  private final OverdueLockMonitor monitor;
  private final RecordRepairer repairer;
  private final DecisionOwner decisions;
  private final ActivityMeter activity = new ActivityMeter();

  /** Creates the record owner and the decision owner of a node. */
  public RecordOwner(OwnerContext context) {
    this.context = context;
    reads = new ReadService(context);
    watches = new WatchService(context);
    barriers = new WriteBarriers(context.peer());
    exports = new ExportService(context, barriers);
    values = new ValueCache(context);
    escrow = new EscrowQueue(context);
    locks = new LockService(context, escrow, this);
    monitor = new OverdueLockMonitor(context, this::applyOutcome);
    repairer = new RecordRepairer(context);
    decisions = new DecisionOwner(context, this::applyOutcome);
    context.rows().setMergeListener(this::handleMerge);
    context.roles().addListener(this::handleRoleChange);
  }

  /** Watches the stored locks, whose IDs need a receipt even if this node has been replaced. */
  public void start() {
    context.rows().getPendingRows(0, Shards.POSITION_LIMIT).forEach(this::watchUndecidedLocks);
  }

  /** Handles {@code message} and returns true if it is a request to an owner. */
  public boolean handleMessage(Peer sender, Message message) {
    boolean isReply = message.getRequestId() != 0;
    switch (message.getBodyCase()) {
      case READ_REQUEST -> reads.handleRequest(sender, message);
      case PIN_REQUEST -> exports.handlePinRequest(sender, message);
      case SCAN_REQUEST -> exports.handleScanRequest(sender, message);
      case WATCH_REQUEST -> watches.handleRequest(sender, message);
      case BARRIER_REQUEST -> barriers.handleRequest(message.getBarrierRequest());
      case LOCK_REQUEST -> {
        LockRequest request = message.getLockRequest();
        LockService.checkRequest(request);
        barriers.runAfterBarriers(
            message,
            Lists.transform(request.getEntriesList(), LockRequest.Entry::getKey),
            request.getTimestamp(),
            request.getCommitTimestamp(),
            () -> handleLockRequest(sender, message));
      }
      case ESCROW_REQUEST -> escrow.handleRequest(sender, message);
      case VALUE_OFFER -> values.handleOffer(sender, message);
      case VALUE_REQUEST -> values.handleValueRequest(sender, message);
      case FETCH_REQUEST -> repairer.handleFetchRequest(sender, message);
      case REPAIR -> repairer.handleRepair(message.getRepair());
      case ATTEMPT_OUTCOME -> {
        if (isReply) {
          return false;
        }
        decisions.handleOutcomeSender(sender, message.getAttemptOutcome());
        applyOutcome(message.getAttemptOutcome());
      }
      default -> {
        return decisions.handleMessage(sender, message);
      }
    }
    return true;
  }

  /** Returns how many locks in this node's active shards are undecided or not folded. */
  public long countLocks() {
    long count = 0;
    for (LiveRow row : context.rows().getPendingRows(0, Shards.POSITION_LIMIT)) {
      if (context.roles().findActiveRole(row.getPosition()) != null) {
        count += row.getLocks().size();
      }
    }
    return count;
  }

  /** Returns the recent commits that held a lock on this node. */
  public Activity getActivity() {
    return activity.getActivity(context.peer().clock().getMillis());
  }

  @Override
  public void handleLock(LiveRow row, Lock lock, int recoveryDelayMillis) {
    // The decision owners start recovery after one delay and then tell the voters they know.
    monitor.watchLock(row.getKey(), lock, recoveryDelayMillis * 5L / 4);
    reads.handleLock(row, lock);
    if (Keys.isReceiptKey(row.getKey())) {
      decisions.handleReceiptLock(row, lock, recoveryDelayMillis);
    }
  }

  @Override
  public void handleLag(LiveRow row, long version) {
    // If this owner holds the lock of the missing commit, its outcome is usually on the way.
    long delayMillis = row.getLocks().isEmpty() ? 0 : context.peer().getSlowRoundTripMillis() / 4;
    repairer.fetchRecord(row.getKey(), version, 0, delayMillis);
  }

  private void handleLockRequest(Peer sender, Message received) {
    Message message = values.resolveReferences(received, () -> handleLockRequest(sender, received));
    LockRequest request = message.getLockRequest();
    long abandonedId = request.getAbandonedAttemptId();
    if (abandonedId != 0 && !context.recentDecisions().containsKey(abandonedId)) {
      applyOutcome(
          AttemptOutcome.newBuilder()
              .setTransactionId(request.getTransactionId())
              .setAttemptId(abandonedId)
              .setDecision(Records.ABANDON)
              .build());
    }
    Decision decision = context.recentDecisions().get(request.getAttemptId());
    if (decision != null && Records.isCommit(decision)) {
      applyLateRequest(request, decision.getCommitTimestamp());
    }
    if (monitor.exceedsSenderLimit(sender, request.getAttemptId())) {
      locks.refuseRequest(sender, message);
    } else {
      locks.handleRequest(sender, message);
      monitor.chargeSender(sender, request.getAttemptId());
      monitor.recordBackups(request);
      decisions.recordBackups(request);
    }
  }

  /** Applies the writes of a request that its own COMMIT has overtaken, which saves their fetch. */
  private void applyLateRequest(LockRequest request, long commitTimestamp) {
    for (LockRequest.Entry entry : request.getEntriesList()) {
      Change change = entry.getChange();
      Record record = context.rows().getRow(entry.getKey()).getRecord();
      if (change.hasReplace() && change.getReplace().getExpectedVersion() == record.getVersion()) {
        Lock lock =
            Lock.newBuilder().setAttemptId(request.getAttemptId()).setChange(change).build();
        repairer.mergeOwnedRecord(Records.applyLock(record, lock, commitTimestamp));
      }
    }
  }

  private void applyOutcome(AttemptOutcome outcome) {
    ByteString receiptKey = OwnerContext.toReceiptKey(outcome.getTransactionId());
    long attemptId = outcome.getAttemptId();
    long heldMillis = monitor.getHeldMillis(attemptId);
    List<ByteString> lockedKeys = monitor.removeAttempt(attemptId);
    if (!outcome.hasDecision()) {
      lockedKeys.forEach(key -> dropExpiredLock(key, attemptId));
      decisions.finishAttempt(outcome);
      return;
    }
    Decision decision = outcome.getDecision();
    boolean isNew = context.recentDecisions().put(attemptId, decision) == null;
    if (isNew && Records.isCommit(decision)) {
      measureCommit(lockedKeys, attemptId, heldMillis);
    }
    Map<ByteString, AttemptOutcome.Entry> entries = new LinkedHashMap<>();
    lockedKeys.forEach(key -> entries.put(key, AttemptOutcome.Entry.getDefaultInstance()));
    if (decisions.isTracking(attemptId)) {
      entries.put(receiptKey, AttemptOutcome.Entry.getDefaultInstance());
    }
    for (AttemptOutcome.Entry entry : outcome.getEntriesList()) {
      if (isNew || entry.hasBaseVersion() || !Keys.isReceiptKey(entry.getKey())) {
        entries.put(entry.getKey(), entry);
      }
    }
    decisions.finishAttempt(outcome);
    long fetchDelayMillis =
        entries.size() >= MIN_BULK_RECORD_COUNT
            ? BULK_FETCH_DELAY_MILLIS
            : context.peer().getSlowRoundTripMillis() / 2;
    entries.forEach(
        (key, entry) -> {
          locks.removeWaiter(key, attemptId);
          if (context.roles().findLatestRole(context.rows().getPosition(key)) != null) {
            applyDecision(context.rows().getRow(key), attemptId, decision, entry, fetchDelayMillis);
          }
        });
  }

  private void measureCommit(List<ByteString> lockedKeys, long attemptId, long heldMillis) {
    long nowMillis = context.peer().clock().getMillis();
    for (ByteString key : lockedKeys) {
      if (!Keys.isReceiptKey(key)) {
        activity.recordKey(nowMillis, key);
        continue;
      }
      LiveRow row = context.rows().getRow(key);
      Lock lock = row.getLock(attemptId);
      Role role = context.roles().findLatestRole(row.getPosition());
      if (lock != null && role != null && !isAbortedReceipt(lock)) {
        activity.recordTransaction(nowMillis, role.getShard(), heldMillis);
        context.peer().countEvent("commits_as_decision_owner");
      }
    }
  }

  private static boolean isAbortedReceipt(Lock lock) {
    ByteString value = lock.getChange().getReplace().getValue();
    return Records.parseReceipt(Record.newBuilder().setValue(value).build()).getAborted();
  }

  private void applyDecision(
      LiveRow row,
      long attemptId,
      Decision decision,
      AttemptOutcome.Entry entry,
      long fetchDelayMillis) {
    RowStore rows = context.rows();
    Lock lock = row.getLock(attemptId);
    long timestamp = decision.getCommitTimestamp();
    Record record = row.getRecord();
    if (!Records.isCommit(decision) || record.getTimestamp() >= timestamp) {
      rows.removeLock(row, attemptId);
    } else if (lock == null) {
      repairer.fetchRecord(row.getKey(), 0, timestamp, fetchDelayMillis);
    } else if (lock.getChange().hasReplace()
        || (entry.hasBaseVersion() && entry.getBaseVersion() == record.getVersion())) {
      rows.removeLock(row, attemptId);
      rows.installRecord(row, Records.applyLock(record, lock, timestamp));
    } else if (lock.getCommitTimestamp() == 0) {
      rows.putLock(row, lock.toBuilder().setCommitTimestamp(timestamp).build());
      repairer.scheduleFold(row);
    }
    if (Keys.isReceiptKey(row.getKey())) {
      decisions.recordDecision(row, attemptId, decision);
    }
    releaseRow(row);
  }

  /** R10: every commit that old is applied at a quorum, so the newest record there settles it. */
  private void dropExpiredLock(ByteString key, long attemptId) {
    context.peer().countEvent("expired_locks");
    CommittedRead.fetchRecord(
        context.peer(),
        key,
        record -> {
          if (record != null) {
            repairer.mergeOwnedRecord(record);
            context.rows().removeLock(context.rows().getRow(key), attemptId);
          }
          handleMerge(context.rows().getRow(key));
        });
  }

  private void handleRoleChange(Role role) {
    if (role.isActive()) {
      context
          .rows()
          .getPendingRows(Shards.getStart(role.getShard()), Shards.getEnd(role.getShard()))
          .forEach(this::handleMerge);
    }
  }

  /** Takes charge of the locks and registers that a merge or an activation brought. */
  private void handleMerge(LiveRow row) {
    if (context.roles().findActiveRole(row.getPosition()) == null) {
      return;
    }
    watchUndecidedLocks(row);
    repairer.scheduleFold(row);
    if (Keys.isReceiptKey(row.getKey())) {
      decisions.adoptRow(row);
    }
    releaseRow(row);
  }

  private void watchUndecidedLocks(LiveRow row) {
    for (Lock lock : row.getLocks()) {
      if (lock.getCommitTimestamp() == 0) {
        boolean isDecided = context.recentDecisions().containsKey(lock.getAttemptId());
        monitor.watchLock(
            row.getKey(), lock, isDecided ? 0 : OwnerContext.DEFAULT_RECOVERY_DELAY_MILLIS / 2);
      }
    }
  }

  /** Held reads go first, so that a stream of locks cannot starve them. */
  private void releaseRow(LiveRow row) {
    reads.releaseReads(row);
    watches.notifyWatchers(row);
    locks.recheckWaiters(row);
    escrow.answerWaiters(row);
  }
}
