package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.decision.DecisionOwner;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.AppliedCommits;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.wire.Activity;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Votes;

/**
 * The owner of records: reads, locks, and the outcomes that end them.
 *
 * <p>R8: a lock ends only with its attempt's outcome, and after a COMMIT only once this owner has
 * the new version. A write lock also ends with a newer version. An overdue lock prompts a question
 * to the decision owners, and a {@link LockBreaker} acts if they have no quorum.
 */
public final class RecordOwner {
  private static final int MIN_BULK_RECORD_COUNT = 32;

  /** A large lock request is probably still queued, and costs far less than a fetch per record. */
  private static final long BULK_FETCH_DELAY_MILLIS = 2_000;

  private static final long MISSING_VERSION_RETRY_MILLIS = 5_000;

  private final OwnerContext context;
  private final ReadService reads;
  private final ListService listings;
  private final ChangeService changes;
  private final WatchService watches;
  private final WriteBarriers barriers;
  private final ExportService exports;
  private final ValueCache values;
  private final LockTable locks;
  private final LockVoter voter;
  private final LockService lockRequests;
  private final LockHolders holders;
  private final ReleaseReporter releases;
  private final RecordRepairer repairer;
  private final BreakAcceptor breaks;
  private final DecisionOwner decisions;
  private final CommitRelay relay;
  private final AppliedCommits appliedCommits;
  private final DurableReplies replies;
  private final ActivityMeter activity = new ActivityMeter();

  /** Creates the record owner and the decision owner of a node. */
  public RecordOwner(OwnerContext context, BackgroundBudget budget) {
    this.context = context;
    locks = context.rows().getLockTable();
    LockBreaker breaker = new LockBreaker(context);
    holders = new LockHolders(context, breaker, this::applyOutcome);
    releases = new ReleaseReporter(context.peer(), context.store());
    replies = new DurableReplies(context);
    barriers = new WriteBarriers(context.peer(), context.rows());
    reads = new ReadService(context, holders, replies, barriers);
    listings = new ListService(context, replies);
    changes = new ChangeService(context, budget);
    watches = new WatchService(context);
    exports = new ExportService(context, barriers, holders);
    values = new ValueCache(context);
    appliedCommits = new AppliedCommits(context.store());
    repairer = new RecordRepairer(context, replies);
    breaks = new BreakAcceptor(context, holders, repairer, this::releaseRow);
    decisions = new DecisionOwner(context, this::applyOutcome);
    relay = new CommitRelay(context.peer(), holders, this::applyOutcome);
    voter = new LockVoter(context, holders);
    lockRequests = new LockService(context, holders, voter, repairer, breaker, decisions);
    context.rows().setMergeListener(this::handleMerge);
    context.replicas().addListener(this::handleReplicaChange);
  }

  /** Watches the stored locks, whose IDs need a receipt even if this node has been replaced. */
  public void start() {
    releases.resumeReports();
    for (LiveRow row : context.rows().getPendingRows(0, Shards.POSITION_LIMIT)) {
      decisions.getAcceptor().migrateRegisters(row);
      breaks.recordHeldWrites(row);
      locks.removeLocks(row, RecordLock::isReservation);
      watchUndecidedLocks(row);
    }
  }

  /** Tells the decision owners of {@code transactionId}, which this node has accepted. */
  public void reportDelegatedId(ByteString transactionId) {
    releases.reportDelegatedId(transactionId);
  }

  /** Returns the handler of each kind of message that an owner receives. */
  public Map<Message.BodyCase, MessageHandler> getHandlers() {
    return ImmutableMap.<Message.BodyCase, MessageHandler>builder()
        .put(Message.BodyCase.LOCK_REQUEST, this::admitLockRequest)
        .put(
            Message.BodyCase.BARRIER_REQUEST,
            (sender, message) -> barriers.handleRequest(sender, message.getBarrierRequest()))
        .put(
            Message.BodyCase.OUTCOME_ANNOUNCEMENT,
            (sender, message) -> applyOutcome(message.getOutcomeAnnouncement()))
        .put(Message.BodyCase.BREAK_REQUEST, breaks::handleRequest)
        .put(Message.BodyCase.DELEGATION_NOTICE, decisions::handleDelegationNotice)
        .put(Message.BodyCase.PROGRESS, decisions::handleProgress)
        .put(Message.BodyCase.REGISTER_REQUEST, decisions::handleRegisterRequest)
        .put(Message.BodyCase.VOTE_COPY, this::handleVoteCopy)
        .put(Message.BodyCase.REGISTER_COPY, this::handleRegisterCopy)
        .put(
            Message.BodyCase.STAGED_WRITE_REQUEST,
            new StagedWriteService(context, appliedCommits)::handleRequest)
        .put(Message.BodyCase.OUTCOME_REQUEST, decisions::handleOutcomeRequest)
        .put(
            Message.BodyCase.OUTCOME_EVIDENCE_REQUEST,
            new OutcomeEvidenceService(context)::handleRequest)
        .put(Message.BodyCase.READ_REQUEST, reads::handleRequest)
        .put(Message.BodyCase.LIST_REQUEST, listings::handleRequest)
        .put(Message.BodyCase.CHANGE_REQUEST, changes::handleRequest)
        .put(Message.BodyCase.PIN_REQUEST, exports::handlePinRequest)
        .put(Message.BodyCase.SCAN_REQUEST, exports::handleScanRequest)
        .put(Message.BodyCase.WATCH_REQUEST, watches::handleRequest)
        .put(Message.BodyCase.FETCH_REQUEST, repairer::handleFetchRequest)
        .put(Message.BodyCase.VALUE_OFFER, values::handleOffer)
        .put(Message.BodyCase.VALUE_REQUEST, values::handleValueRequest)
        .put(Message.BodyCase.REPAIR, (sender, message) -> repairer.handleRepair(message))
        .put(
            Message.BodyCase.REPAIR_HINT,
            (sender, message) -> repairer.handleHint(message.getRepairHint()))
        .buildOrThrow();
  }

  /** Returns how many locks in this node's active shards are undecided or not folded. */
  public long countLocks() {
    long count = 0;
    for (LiveRow row : context.rows().getPendingRows(0, Shards.POSITION_LIMIT)) {
      if (context.replicas().findActiveReplica(row.getPosition()) != null) {
        count += row.getLocks().size();
      }
    }
    return count;
  }

  /** Returns the recent commits that held a lock on this node. */
  public Activity getActivity() {
    return activity.getActivity(context.peer().clock().getMillis());
  }

  private void handleVoteCopy(Peer sender, Message message) {
    Votes votes = message.getVoteCopy();
    if (votes.getNotify() || !votes.getForRelay()) {
      decisions.handleVoteCopy(sender, message);
    }
    relay.handleVoteCopy(votes);
  }

  private void handleRegisterCopy(Peer sender, Message message) {
    decisions.handleRegisterCopy(sender, message);
    relay.handleRegisterCopy(message.getRegisterCopy());
  }

  private void admitLockRequest(Peer sender, Message message) {
    LockRequest request = message.getLockRequest();
    LockService.checkRequest(request);
    holders.observeRequest(request);
    barriers.runAfterBarriers(sender, message, () -> handleLockRequest(sender, message));
  }

  private void handleLockRequest(Peer sender, Message received) {
    Message message = values.resolveReferences(received, () -> handleLockRequest(sender, received));
    LockRequest request = message.getLockRequest();
    long abandonedNonce = request.getAbandonedAttemptNonce();
    long abandonedId =
        abandonedNonce == 0
            ? 0
            : AttemptIds.computeAttemptId(request.getTransactionId(), abandonedNonce);
    boolean endsLocks = abandonedId != 0 && holders.containsAttempt(abandonedId);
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
    lockRequests.handleRequest(sender, message);
    // The missed release may have asked for a report, and no lock is left to prompt one.
    if (endsLocks && !holders.containsAttempt(request.getAttemptId())) {
      releases.scheduleReport(request.getTransactionId(), abandonedId);
    }
  }

  /** Applies the writes of a request that its own COMMIT has overtaken, which saves their fetch. */
  private void applyLateRequest(LockRequest request, long commitTimestamp) {
    for (LockRequest.Entry entry : request.getEntriesList()) {
      Change change = entry.getChange();
      Record record = context.rows().getRow(entry.getKey()).getRecord();
      Replica replica =
          context.replicas().findLatestReplica(context.rows().getPosition(entry.getKey()));
      if (change.hasReplace()
          && Records.canReplace(record, change)
          && replica != null
          && !RequestGate.lacksState(replica, entry.getLockOrigin())) {
        RecordLock lock =
            RecordLock.createLock(
                    request.getTransactionId(), request.getAttemptId(), request.getPriority())
                .replaceChange(change);
        repairer.mergeOwnedRecord(Records.applyLock(record, lock, commitTimestamp));
      }
    }
  }

  private void applyOutcome(AttemptOutcome outcome) {
    if (!outcome.getExpired()) {
      Records.checkDecision(outcome.getDecision());
    }
    checkArgument(
        outcome.getEntriesCount() <= Records.MAX_KEY_COUNT,
        "outcome has %s keys; the limit is %s",
        outcome.getEntriesCount(),
        Records.MAX_KEY_COUNT);
    ByteString receiptKey = OwnerContext.toReceiptKey(outcome.getTransactionId());
    long attemptId = outcome.getAttemptId();
    long heldMillis = holders.getHeldMillis(attemptId);
    boolean isOverdue = holders.isOverdue(attemptId);
    List<ByteString> lockedKeys = holders.removeAttempt(attemptId);
    if (outcome.getExpired()) {
      lockedKeys.forEach(key -> dropExpiredLock(key, attemptId));
      decisions.finishAttempt(outcome);
      return;
    }
    Decision decision = outcome.getDecision();
    boolean isNew =
        isFrozenByRevival(receiptKey) || context.recentDecisions().put(attemptId, decision) == null;
    if (isNew && Records.isCommit(decision)) {
      measureCommit(lockedKeys, attemptId, heldMillis);
    }
    if (outcome.getNeedsReport() && !lockedKeys.isEmpty()) {
      releases.scheduleReport(outcome.getTransactionId(), attemptId);
    }
    if (outcome.getDeclined()) {
      lockedKeys.forEach(key -> voter.recordDecline(context.rows().getRow(key)));
    }
    Map<ByteString, AttemptOutcome.Entry> entries = new LinkedHashMap<>();
    lockedKeys.forEach(key -> entries.put(key, AttemptOutcome.Entry.getDefaultInstance()));
    if (decisions.isTracking(attemptId)) {
      entries.put(receiptKey, AttemptOutcome.Entry.getDefaultInstance());
    }
    for (AttemptOutcome.Entry entry : outcome.getEntriesList()) {
      if (isNew || entry.hasBaseVersion() || !entry.getKey().equals(receiptKey)) {
        entries.put(entry.getKey(), entry);
      }
    }
    decisions.finishAttempt(outcome);
    long fetchDelayMillis =
        entries.size() >= MIN_BULK_RECORD_COUNT
            ? BULK_FETCH_DELAY_MILLIS
            : context.peer().getSlowRoundTripMillis() / 2;
    // This precedes the replies to the held reads.
    if (isNew && Records.commitsTransaction(decision)) {
      storeAppliedCommit(outcome, entries.keySet());
    }
    entries.forEach(
        (key, entry) -> {
          locks.removeWaiter(key, attemptId);
          if (context.replicas().findWritableReplica(context.rows().getPosition(key)) != null
              && !isFrozenByRevival(key)) {
            applyDecision(context.rows().getRow(key), outcome, entry, fetchDelayMillis);
          }
        });
    // A merged lock is overdue at once, so it ends before the next handoff can pass it on.
    // R11: behind a backlog, the write is probably only not fetched yet.
    if (isOverdue && Records.isCommit(decision) && !repairer.hasBacklog()) {
      // The fetch ends the lock of an honest coordinator's lost write.
      context.scheduleAfterBacklog(
          fetchDelayMillis + context.peer().getSlowRoundTripMillis(),
          () -> lockedKeys.forEach(key -> dropUnwrittenLock(key, attemptId)));
    }
  }

  /** Keeps evidence of {@code commit} if this node owns one of {@code keys} in another shard. */
  private void storeAppliedCommit(AttemptOutcome commit, Set<ByteString> keys) {
    long receiptPosition =
        context.rows().getPosition(Keys.getReceiptKey(commit.getTransactionId()));
    boolean hasKey = false;
    for (ByteString key : keys) {
      long position = context.rows().getPosition(key);
      Replica replica = context.replicas().findWritableReplica(position);
      if (!isFrozenByRevival(key)
          && replica != null
          && !Shards.containsPosition(replica.getShard(), receiptPosition)) {
        replies.addCommit(position);
        hasKey = true;
      }
    }
    if (hasKey) {
      appliedCommits.addCommit(
          receiptPosition, commit.getAttemptId(), commit.getDecision().getCommitTimestamp());
    }
  }

  /**
   * Returns whether the replica of {@code key} is fenced or contests a revival. The revived shard
   * may decide an attempt differently from the lost owners, so that replica neither applies nor
   * caches an outcome. Its locks stay until an activation watches them.
   */
  private boolean isFrozenByRevival(ByteString key) {
    Replica replica = context.replicas().findLatestReplica(context.rows().getPosition(key));
    return replica != null
        && (replica.getStored().getFencesCount() > 0
            || context.replicas().getFences().isContestingRevival(replica));
  }

  /** Ends the lock of a COMMIT whose dishonest coordinator has written nothing to {@code key}. */
  private void dropUnwrittenLock(ByteString key, long attemptId) {
    LiveRow row = context.rows().getRow(key);
    RecordLock lock = row.getLock(attemptId);
    if (lock != null && !lock.isCommitted()) {
      new MissingWriteCheck(
              context.peer(),
              row.getRecord(),
              attemptId,
              () -> {
                locks.removeLock(context.rows().getRow(key), attemptId);
                holders.removeLock(attemptId, key);
                handleMerge(context.rows().getRow(key));
              })
          .start();
    }
  }

  private void measureCommit(List<ByteString> lockedKeys, long attemptId, long heldMillis) {
    long nowMillis = context.peer().clock().getMillis();
    for (ByteString key : lockedKeys) {
      if (!Keys.isReceiptKey(key)) {
        activity.recordKey(nowMillis, key);
        continue;
      }
      LiveRow row = context.rows().getRow(key);
      RecordLock lock = row.getLock(attemptId);
      Replica replica = context.replicas().findLatestReplica(row.getPosition());
      if (lock != null
          && Keys.isReceiptOf(key, lock.getTransactionId())
          && lock.hasChange()
          && replica != null
          && !isAbortedReceipt(lock)) {
        activity.recordTransaction(nowMillis, replica.getShard(), heldMillis);
        context.peer().countEvent("commits_as_decision_owner");
      }
    }
  }

  private static boolean isAbortedReceipt(RecordLock lock) {
    ByteString value = lock.getChange().getReplace().getValue();
    return Records.parseReceipt(Record.newBuilder().setValue(value).build()).getAborted();
  }

  private void applyDecision(
      LiveRow row, AttemptOutcome outcome, AttemptOutcome.Entry entry, long fetchDelayMillis) {
    long attemptId = outcome.getAttemptId();
    Decision decision = outcome.getDecision();
    LockTable.RemainingWork work = locks.applyDecision(row, attemptId, decision, entry);
    if (work == LockTable.RemainingWork.FETCH) {
      repairer.fetchRecord(row.getKey(), 0, decision.getCommitTimestamp(), fetchDelayMillis);
      RecordLock lock = row.getLock(attemptId);
      if (lock != null && context.replicas().findActiveReplica(row.getPosition()) != null) {
        holders.watchLock(row.getKey(), lock, MISSING_VERSION_RETRY_MILLIS);
      }
    } else if (work == LockTable.RemainingWork.FOLD) {
      repairer.scheduleFold(row);
    }
    if (Keys.isReceiptKey(row.getKey())) {
      decisions.recordDecision(row, attemptId, decision);
      if (Records.commitsTransaction(decision)) {
        // A revival from this owner alone keeps the commit only if more than its accept is durable.
        context.store().sync(() -> {});
      }
    } else {
      breaks.settleRegister(row, attemptId);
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
            locks.removeLock(context.rows().getRow(key), attemptId);
          }
          handleMerge(context.rows().getRow(key));
        });
  }

  private void handleReplicaChange(Replica replica) {
    context.rows().getHistory().removeShard(replica.getShard());
    if (context.replicas().getForks().isFork(replica.getStored())) {
      // R7: this node may join the chosen chain, which does not share a fork's decisions.
      context.recentDecisions().clear();
    }
    if (replica.isActive()) {
      context
          .rows()
          .getPendingRows(Shards.getStart(replica.getShard()), Shards.getEnd(replica.getShard()))
          .forEach(this::handleMerge);
    }
  }

  /** Takes charge of the locks and registers that a merge or an activation brought. */
  private void handleMerge(LiveRow row) {
    Replica replica = context.replicas().findActiveReplica(row.getPosition());
    if (replica == null) {
      return;
    }
    removeAppliedLocks(row);
    watchUndecidedLocks(row);
    repairer.scheduleFold(row);
    if (Keys.isReceiptKey(row.getKey())) {
      decisions.adoptRow(row);
    } else {
      breaks.adoptRow(replica, row);
    }
    releaseRow(row);
  }

  /** Ends the read locks that have only waited for the version that their attempt committed. */
  private void removeAppliedLocks(LiveRow row) {
    for (RecordLock lock : ImmutableList.copyOf(row.getLocks())) {
      Decision decision = context.recentDecisions().get(lock.getAttemptId());
      if (decision != null
          && !lock.hasChange()
          && decision.getCommitTimestamp() <= row.getRecord().getTimestamp()) {
        locks.removeLock(row, lock.getAttemptId());
        holders.removeLock(lock.getAttemptId(), row.getKey());
      }
    }
  }

  private void watchUndecidedLocks(LiveRow row) {
    for (RecordLock lock : row.getLocks()) {
      if (!lock.isCommitted()) {
        boolean isDecided = context.recentDecisions().containsKey(lock.getAttemptId());
        holders.watchLock(
            row.getKey(), lock, isDecided ? 0 : OwnerContext.DEFAULT_RECOVERY_DELAY_MILLIS / 2);
      }
    }
  }

  private void releaseRow(LiveRow row) {
    locks.retryWaiters(row);
    watches.notifyWatchers(row);
  }
}
