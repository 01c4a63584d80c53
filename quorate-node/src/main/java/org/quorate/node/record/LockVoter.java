package org.quorate.node.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Vote;

/**
 * Decides the vote on one key of a lock request, and stores its lock.
 *
 * <p>Invariant: of two conflicting locks that this owner grants in one epoch, the later is a read
 * lock that names the earlier as a predecessor until the earlier has ended (R6).
 *
 * <p>Invariant: a grant holds for one kind of lock and one change. No later request alters either
 * and keeps the grant, except that a read lock gets its attempt's write.
 */
final class LockVoter {
  /**
   * A request's state in its key's queue. It can withhold a grant, but never overrides a lock.
   *
   * @param hasOlderWaiter whether an older request that conflicts with this one is queued
   * @param admittedClaims those of the older updates that are admitted and have no lock yet
   * @param isAdmitted whether this attempt's own update has been admitted
   */
  record QueueState(boolean hasOlderWaiter, Iterable<Claim> admittedClaims, boolean isAdmitted) {}

  private static final int MAX_DECLINED_KEY_COUNT = 1_024;

  private final OwnerContext context;
  private final LockTable locks;
  private final LockHolders holders;
  private final LockMemory memory;
  private final ContendedKeys contendedKeys = new ContendedKeys();

  /** The timestamp of the version that a transaction last read from a key without writing. */
  private final Map<ByteString, Long> declinedTimestamps = new BoundedMap<>(MAX_DECLINED_KEY_COUNT);

  LockVoter(OwnerContext context, LockHolders holders) {
    this.context = context;
    this.locks = context.rows().getLockTable();
    this.holders = holders;
    this.memory = new LockMemory(locks::getByteCount, holders::containsAttempt);
    context
        .peer()
        .environment()
        .load()
        .setSaturationCheck(() -> context.store().isBacklogged() || memory.isFull());
  }

  static LockTable.Ticket createTicket(LockRequest request) {
    return new LockTable.Ticket(request.getPriority(), request.getAttemptId());
  }

  /** Returns the locks of other attempts that keep {@code entry}'s from taking effect. */
  static List<RecordLock> listBlockingLocks(
      Replica replica, LiveRow row, long attemptId, LockRequest.Entry entry) {
    if (!row.hasOtherLock(attemptId)) {
      return ImmutableList.of();
    }
    RecordLock own = findGrantedLock(replica, row, attemptId);
    List<RecordLock> locks = new ArrayList<>(row.getLocks());
    if (own != null) {
      locks.removeIf(lock -> !own.hasPredecessor(lock));
    } else {
      boolean isShared = Claims.findClaim(entry) != null;
      locks.removeIf(lock -> lock.getAttemptId() == attemptId || (isShared && lock.isShared()));
    }
    return locks;
  }

  /** Notes that a transaction has read the record of {@code row} and will not write. */
  void recordDecline(LiveRow row) {
    declinedTimestamps.put(row.getKey(), row.getRecord().getTimestamp());
  }

  /**
   * Returns whether {@code entry} is from an earlier round than {@code lock}, or contradicts it.
   */
  static boolean isSuperseded(LockRequest.Entry entry, @Nullable RecordLock lock) {
    if (lock == null) {
      return false;
    }
    if (!lock.hasChange()) {
      return contradictsCredit(entry, lock);
    }
    return switch (entry.getMode()) {
      case READ -> Records.isRecordRead(entry);
      case VOTE, UPGRADE -> !entry.getChange().equals(lock.getChange());
      case WRITE -> false;
      case QUEUE, UNRECOGNIZED -> true;
    };
  }

  /** A read lock never becomes a credit lock, and a credit lock gets no other change. */
  private static boolean contradictsCredit(LockRequest.Entry entry, RecordLock lock) {
    Change requested =
        entry.hasCredit() ? Credits.createChange(entry.getCredit()) : entry.getChange();
    return lock.isUnwrittenCredit()
        ? !requested.equals(lock.getUpdate())
        : entry.getMode() != LockRequest.Mode.VOTE && Records.isShared(requested);
  }

  /** Decides the vote, and stores the lock of a grant or an acknowledgement. */
  Vote.Builder computeVote(
      Replica replica,
      LiveRow row,
      LockRequest request,
      LockRequest.Entry entry,
      QueueState queue) {
    RecordLock stored = row.getLock(request.getAttemptId());
    if (stored != null && !stored.hasChange() && entry.getMode() == LockRequest.Mode.VOTE) {
      // Another owner has skipped this read lock, and the vote must not inherit its grant.
      locks.removeLock(row, request.getAttemptId());
    }
    Vote.Kind kind = classifyRequest(replica, row, request, entry, queue);
    if (stored == null
        && Records.isRecordRead(entry)
        && !entry.hasCredit()
        && row.hasOtherLock(request.getAttemptId())
        && context.peer().isWideArea()) {
      contendedKeys.recordCollision(row.getKey(), context.peer().getMonotonicMillis());
    }
    Vote.Builder vote =
        Vote.newBuilder().setKey(row.getKey()).setVoter(replica.getVoter()).setKind(kind);
    if (kind == Vote.Kind.WAITING || kind == Vote.Kind.GRANTED) {
      vote.setBehindOlder(
          (kind == Vote.Kind.WAITING && queue.hasOlderWaiter())
              || (row.hasOtherLock(request.getAttemptId())
                  && Iterables.any(
                      listBlockingLocks(replica, row, request.getAttemptId(), entry),
                      lock ->
                          !lock.isCommitted()
                              && !lock.isUnconditional()
                              && !lock.isYoungerThan(request))));
    }
    vote.setRefusesWrite(kind == Vote.Kind.LATE && entry.getMode() == LockRequest.Mode.WRITE);
    if (kind == Vote.Kind.ACKNOWLEDGED) {
      locks.acknowledgeWrite(row, request, entry);
    } else if (kind == Vote.Kind.GRANTED) {
      List<RecordLock> predecessors =
          listBlockingLocks(replica, row, request.getAttemptId(), entry);
      RecordLock lock =
          locks.grantLock(
              row, request, entry, replica.getId().getEpoch(), predecessors, context.readMarks());
      if (lock.getGrantTimestamp() > request.getTimestamp()) {
        vote.setMinTimestamp(lock.getGrantTimestamp());
      }
      if (Keys.isReceiptKey(row.getKey())) {
        vote.setBarrierHash(replica.getBarriers().getHash());
      }
      if (Records.isShared(entry.getChange())) {
        describeSharedLocks(row, request, entry.getChange(), vote);
      } else if (Records.isRecordRead(entry)) {
        vote.setRefusesStagedCommit(!lock.permitsStagedCommit())
            .setExceedsDiskLimit(context.store().exceedsDiskLimit());
        if (!entry.hasCredit()) {
          describeRecord(row, predecessors, vote);
        }
      }
    }
    return vote;
  }

  private Vote.Kind classifyRequest(
      Replica replica,
      LiveRow row,
      LockRequest request,
      LockRequest.Entry entry,
      QueueState queue) {
    if (RequestGate.lacksReadLock(replica, entry)) {
      return Vote.Kind.LATE;
    }
    if (entry.getMode() == LockRequest.Mode.WRITE) {
      return classifyWrite(replica, row, request, entry);
    }
    if (LockBreaks.blocksVotes(row.getBreakRegister(request.getAttemptId()))) {
      return Vote.Kind.RECOVERING;
    }
    Change change = entry.getChange();
    long version = row.getRecord().getVersion();
    if (change.hasReplace() && version > change.getReplace().getExpectedVersion()) {
      return Vote.Kind.STALE;
    }
    if (version > 0
        && !request.getMemberTransactionId().isEmpty()
        && Keys.isReceiptOf(row.getKey(), request.getMemberTransactionId())) {
      // The grant on a receipt carries no record, so it stands for version 0.
      return Vote.Kind.STALE;
    }
    if (entry.hasExpectedValueHash()
        && version == change.getReplace().getExpectedVersion()
        && entry.getExpectedValueHash() != Records.hashValue(row.getRecord())) {
      return Vote.Kind.STALE;
    }
    if (Keys.isReceiptKey(row.getKey())
        && Ballots.isRecovery(row.getPromisedBallot(request.getAttemptId()))) {
      return Vote.Kind.RECOVERING;
    }
    if (replica.isBelowLockWatermark(request.getTransactionId())
        || (Keys.isReceiptKey(row.getKey())
            && (replica.precedesRevival(Keys.getTransactionId(row.getKey()))
                || row.hasExpiringDecision()))) {
      return Vote.Kind.EXPIRED;
    }
    if (context.peer().clock().getMillis() > request.getExpiresAtMillis()
        || isSuperseded(entry, row.getLock(request.getAttemptId()))) {
      return Vote.Kind.LATE;
    }
    if (isOverloaded(row, request.getAttemptId(), change)) {
      return Vote.Kind.OVERLOADED;
    }
    if (entry.getMode() == LockRequest.Mode.UPGRADE) {
      return Records.isShared(change) || Records.canReplace(row.getRecord(), change)
          ? Vote.Kind.ACKNOWLEDGED
          : Vote.Kind.LAGGING;
    }
    if (version < change.getReplace().getExpectedVersion()) {
      return Vote.Kind.LAGGING;
    }
    if (entry.getMode() == LockRequest.Mode.QUEUE) {
      Vote.Kind kind = classifyVote(replica, row, request, entry, queue);
      return kind == Vote.Kind.GRANTED ? Vote.Kind.ADMITTED : kind;
    }
    if (findGrantedLock(replica, row, request.getAttemptId()) != null) {
      // Later locks never revoke a grant.
      return Vote.Kind.GRANTED;
    }
    if (entry.hasCredit()) {
      // R6: a merged lock passes this test anew, because the merge may have brought other locks.
      return !queue.hasOlderWaiter() && Credits.permitsCredit(row.getRecord(), row.getLocks())
          ? Vote.Kind.GRANTED
          : Vote.Kind.SKIPPED;
    }
    if (entry.getSkippable() && (queue.hasOlderWaiter() || prefersSharedLock(row))) {
      return Vote.Kind.SKIPPED;
    }
    return Records.isRecordRead(entry)
        ? classifyReadLock(row, request, queue.hasOlderWaiter())
        : classifyVote(replica, row, request, entry, queue);
  }

  /**
   * An earlier release may have chosen COMMIT, and then only a break may keep its write from a
   * quorum.
   */
  private static Vote.Kind classifyWrite(
      Replica replica, LiveRow row, LockRequest request, LockRequest.Entry entry) {
    if (replica.isBelowDeleteWatermark(request.getTransactionId())) {
      return Vote.Kind.EXPIRED;
    }
    Register breakRegister = row.getBreakRegister(request.getAttemptId());
    boolean isRevived = replica.getConfiguration().hasPendingRevival();
    long expectedVersion = entry.getChange().getReplace().getExpectedVersion();
    if (LockBreaks.isBrokenAt(breakRegister, expectedVersion)) {
      return Vote.Kind.BROKEN;
    }
    if (isRevived && entry.getRevocable()) {
      // The lost owners may have broken the read lock.
      return Vote.Kind.LATE;
    }
    // The lost owners of a revived shard may have kept the lock, and acknowledged this write.
    return LockBreaks.isUndecided(breakRegister) && !isRevived
        ? Vote.Kind.RECOVERING
        : Vote.Kind.ACKNOWLEDGED;
  }

  /** A read lock would serialize the updates of a busy record. */
  private boolean prefersSharedLock(LiveRow row) {
    return row.getLocks().size() >= Records.MAX_PREDECESSOR_COUNT
        || isContended(row)
        || Iterables.any(row.getLocks(), RecordLock::isShared);
  }

  private boolean isContended(LiveRow row) {
    return contendedKeys.isContended(row.getKey(), context.peer().getMonotonicMillis());
  }

  private Vote.Kind classifyReadLock(LiveRow row, LockRequest request, boolean hasOlderWaiter) {
    // Behind two rivals, an attempt would hold its other keys for longer than a retry takes.
    int maxPredecessorCount =
        !request.getMayQueue() && isContended(row) ? 1 : Records.MAX_PREDECESSOR_COUNT;
    if (row.getLock(request.getAttemptId()) != null
        || (row.countExclusiveLocks() <= maxPredecessorCount && !hasOlderWaiter)) {
      return Vote.Kind.GRANTED;
    }
    long timestamp = row.getRecord().getTimestamp();
    if (declinedTimestamps.getOrDefault(row.getKey(), -1L) == timestamp
        && timestamp >= request.getSnapshotTimestamp()) {
      return Vote.Kind.DECLINED;
    }
    return request.getMayQueue() ? Vote.Kind.WAITING : Vote.Kind.DENIED;
  }

  private static Vote.Kind classifyVote(
      Replica replica,
      LiveRow row,
      LockRequest request,
      LockRequest.Entry entry,
      QueueState queue) {
    if (!listBlockingLocks(replica, row, request.getAttemptId(), entry).isEmpty()) {
      return Vote.Kind.WAITING;
    }
    if (row.getLock(request.getAttemptId()) != null || queue.isAdmitted()) {
      return Vote.Kind.GRANTED;
    }
    Claim own = Claims.findClaim(entry);
    if (own == null) {
      return queue.hasOlderWaiter() ? Vote.Kind.WAITING : Vote.Kind.GRANTED;
    }
    if (!queue.hasOlderWaiter()
        && Claims.fitsBesideOlderClaims(row, request, own, queue.admittedClaims())) {
      return Vote.Kind.GRANTED;
    }
    if (!Escrow.permitsClaims(Claims.computeCommittedBase(row), ImmutableList.of(own))) {
      return Vote.Kind.GUARD;
    }
    return request.getMayQueue() ? Vote.Kind.WAITING : Vote.Kind.ESCROW_FULL;
  }

  /** Deletions and their receipts pass the disk limit, because they are how users free space. */
  private boolean isOverloaded(LiveRow row, long attemptId, Change change) {
    RecordLock own = row.getLock(attemptId);
    boolean addsData =
        (own == null || !own.hasChange())
            && (Records.isShared(change)
                || change.getReplace().hasValue()
                || change.getReplace().hasSuffix());
    int addedBytes =
        LargeValues.getValue(change).size()
            + (row.getLocks().isEmpty() ? row.getRecord().getValue().size() : 0);
    return context.store().isBacklogged()
        || (addsData && !Keys.isReceiptKey(row.getKey()) && context.store().exceedsDiskLimit())
        || ((own == null || addsData)
            && ((addedBytes > LargeValues.MAX_INLINE_BYTES
                    ? !memory.admitLargeLock(attemptId)
                    : memory.isFull())
                || row.getLocks().size() >= Records.MAX_LOCK_COUNT));
  }

  private void describeRecord(LiveRow row, List<RecordLock> predecessors, Vote.Builder vote) {
    Record.Builder record = row.getRecord().toBuilder().clearKey();
    if (record.getValue().size() > LargeValues.MAX_INLINE_BYTES) {
      vote.setOmittedValueBytes(record.getValue().size());
      record.clearValue();
    }
    vote.setRecord(record);
    int byteCount = 0;
    for (RecordLock lock : predecessors) {

      // Without the change, a coordinator waits for a later vote, in which that lock has ended.
      boolean includesChange = byteCount <= Network.MAX_PART_BYTES;
      Vote.Predecessor predecessor =
          Vote.Predecessor.newBuilder()
              .setLock(lock.encodeForWaiter(includesChange))
              .setProgressTimestamp(holders.getMinCommitTimestamp(lock))
              .build();
      vote.addPredecessors(predecessor);
      byteCount += predecessor.getSerializedSize();
    }
  }

  private static void describeSharedLocks(
      LiveRow row, LockRequest request, Change change, Vote.Builder vote) {
    long timestamp = Records.getOfferedTimestamp(request);
    if (vote.getMinTimestamp() > timestamp) {
      return;
    }
    List<Claim> claims = Claims.listClaims(row, request, timestamp);
    // An update that commits above the timestamp sees the asking one, and checks its own guard.
    // A credit was granted before it had a timestamp, so it may not have seen the asking one.
    claims.removeIf(
        claim -> {
          RecordLock lock = requireNonNull(row.getLock(claim.getAttemptId()));
          return !lock.isCredit() && !lock.mayPrecede(timestamp);
        });
    Vote.Base base = Escrow.describeBase(row.getRecord());
    vote.setBase(base)
        .addAllClaims(
            request.getExactClaims()
                ? claims
                : Claims.compactClaims(base, Escrow.createClaim(change).build(), claims));
    if (change.hasAppend()) {
      List<RecordLock> blocking = Claims.getBlockingAppends(row, request).toList();
      vote.setUnordered(!Claims.getUnreadyAppends(row, request).isEmpty())
          .setFollowsUnreadyAppend(!blocking.isEmpty())
          .setFollowsWaitingAppend(
              Iterables.any(blocking, lock -> !lock.getUnorderedKeyHashes().isEmpty()))
          .setFollowsOnlyFloorChecks(
              !blocking.isEmpty() && Iterables.all(blocking, RecordLock::checksFloor));
    }
  }

  private static @Nullable RecordLock findGrantedLock(
      Replica replica, LiveRow row, long attemptId) {
    RecordLock lock = row.getLock(attemptId);
    return lock != null && lock.isGrantedIn(replica.getId().getEpoch()) ? lock : null;
  }
}
