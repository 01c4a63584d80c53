package org.quorate.node.owner;

import com.google.common.collect.Iterables;
import java.util.List;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * Decides the vote on one key of a lock request.
 *
 * <p>Invariant: a lock is granted only while it is the record's sole lock, or all of the record's
 * locks are shared (R6).
 */
final class LockVoter {
  private static final int MAX_SHARED_LOCK_COUNT = 2_048;

  private final OwnerContext context;
  private final LockWaiters waiters;
  private final EscrowQueue escrow;
  private final LockService.Listener listener;

  LockVoter(
      OwnerContext context,
      LockWaiters waiters,
      EscrowQueue escrow,
      LockService.Listener listener) {
    this.context = context;
    this.waiters = waiters;
    this.escrow = escrow;
    this.listener = listener;
  }

  /** Returns whether {@code request}'s attempt has priority over {@code lock}'s. */
  static boolean isOlder(LockRequest request, Lock lock) {
    return request.getPriority() != lock.getPriority()
        ? request.getPriority() < lock.getPriority()
        : request.getAttemptId() < lock.getAttemptId();
  }

  /** Decides the vote, and stores the lock if it is a grant. */
  Vote computeVote(Role role, LiveRow row, LockRequest request, LockRequest.Entry entry) {
    Change change = entry.getChange();
    Vote.Kind kind = classifyRequest(role, row, request, change);
    Vote.Builder vote =
        Vote.newBuilder().setKey(row.getKey()).setVoter(role.getVoter()).setKind(kind);
    if (kind == Vote.Kind.LAGGING) {
      listener.handleLag(row, change.getReplace().getExpectedVersion());
    }
    if (kind != Vote.Kind.GRANTED) {
      return vote.build();
    }
    Lock lock = storeLock(role, row, request, entry);
    if (lock.getGrantTimestamp() > request.getTimestamp()) {
      vote.setMinTimestamp(lock.getGrantTimestamp());
    }
    if (!change.hasReplace()) {
      vote.setBase(Escrow.describeBase(row.getRecord())).setContended(row.getLocks().size() > 1);
    }
    if (request.getCommitTimestamp() != 0) {
      List<Claim> claims = Claims.listClaims(row, request, request.getCommitTimestamp());
      vote.addAllClaims(
              request.getExactClaims()
                  ? claims
                  : Claims.compactClaims(
                      vote.getBase(), Escrow.createClaim(change).build(), claims))
          .setFollowsUnreadyAppend(change.hasAppend() && Claims.followsUnreadyAppend(row, request))
          .setBlocksOlderAttempt(
              Iterables.any(
                  waiters.getWaiters(row.getKey()), waiter -> isOlder(waiter.getRequest(), lock)));
    }
    return vote.build();
  }

  private Vote.Kind classifyRequest(Role role, LiveRow row, LockRequest request, Change change) {
    Record record = row.getRecord();
    long expectedVersion = change.getReplace().getExpectedVersion();
    if (isStale(row, change)) {
      return Records.isSuperseded(
              record, expectedVersion, request.getAttemptId(), request.getTimestamp())
          ? Vote.Kind.SUPERSEDED
          : Vote.Kind.STALE;
    }
    if (role.isBelowLockWatermark(request.getTransactionId())) {
      return Vote.Kind.EXPIRED;
    }
    if (context.peer().clock().getMillis() > request.getExpiresAtMillis()) {
      return Vote.Kind.LATE;
    }
    boolean isNew = row.getLock(request.getAttemptId()) == null;
    if (context.store().isBacklogged()
        || (isNew
            && (context.rows().isFullOfLocks()
                || (context.store().exceedsDiskLimit() && addsData(row, change))
                || row.getLocks().size() >= MAX_SHARED_LOCK_COUNT))) {
      return Vote.Kind.OVERLOADED;
    }
    if (change.hasReplace() && record.getVersion() < expectedVersion) {
      return Vote.Kind.LAGGING;
    }
    Vote.Kind kind = Vote.Kind.GRANTED;
    for (Lock holder : row.getLocks()) {
      if (holder.getAttemptId() == request.getAttemptId()
          || (!change.hasReplace() && !holder.getChange().hasReplace())) {
        continue;
      }
      // Wait-die. A committed update waits for nobody, so anybody may wait for its fold.
      if (holder.getCommitTimestamp() == 0 && !isOlder(request, holder)) {
        return Vote.Kind.BLOCKED;
      }
      kind = Vote.Kind.WAITING;
    }
    if (kind == Vote.Kind.GRANTED && isNew && !change.hasReplace()) {
      return escrow.classifyUpdate(row, request, change);
    }
    return kind;
  }

  static boolean isStale(LiveRow row, Change change) {
    return change.hasReplace()
        && row.getRecord().getVersion() > change.getReplace().getExpectedVersion();
  }

  /** Deletions and their receipts pass the disk limit, because they are how users free space. */
  private static boolean addsData(LiveRow row, Change change) {
    return !Keys.isReceiptKey(row.getKey())
        && (!change.hasReplace() || change.getReplace().hasValue());
  }

  private Lock storeLock(Role role, LiveRow row, LockRequest request, LockRequest.Entry entry) {
    Lock stored = row.getLock(request.getAttemptId());
    Lock.Builder lock =
        stored != null
            ? stored.toBuilder()
            : Lock.newBuilder()
                .setTransactionId(request.getTransactionId())
                .setAttemptId(request.getAttemptId())
                .setPriority(request.getPriority())
                .setTimestamp(request.getTimestamp())
                .setMaxTimestamp(request.getTimestamp())
                .setChange(entry.getChange());
    lock.setMaxTimestamp(Math.max(lock.getMaxTimestamp(), request.getCommitTimestamp()))
        .setReady(lock.getReady() || entry.getReady());
    if (lock.getGrantEpoch() != role.getId().getEpoch()) {
      // R6: a lock from a merge or an earlier epoch has not held this epoch's readers.
      long floor =
          Math.max(
              context.readMarks().getMark(row.getPosition()),
              ReadService.findLatestTimestamp(row, request.getAttemptId()));
      lock.setGrantEpoch(role.getId().getEpoch())
          .setGrantTimestamp(Math.max(request.getTimestamp(), floor + 1));
    }
    Lock built = lock.build();
    if (!built.equals(stored)) {
      context.rows().putLock(row, built);
    }
    listener.handleLock(
        row, built, OwnerContext.clampRecoveryDelay(request.getRecoveryDelayMillis()));
    return built;
  }
}
