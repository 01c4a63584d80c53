package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.AcceptorSet;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * One attempt's lock on one key at one owner. It is immutable, and each transition returns the next
 * lock. This class alone interprets the {@link Lock} message of the wire and the store.
 *
 * <p>Invariant: a committed lock stays committed, and a grant never leaves its owner (R6).
 */
public final class RecordLock {
  /** In each state, a lock may have its owner's grant; see {@link #isGrantedIn}. */
  public enum State {
    /** Without a change so far. It is exclusive, unless it is a credit lock. */
    READ,
    /** Exclusive, with the replacement of an expected version. */
    WRITE_PENDING,
    /** A guarded update whose grant permits no commit yet, so that readers pass it. */
    SHARED_PROVISIONAL,
    /** A guarded update. */
    SHARED_PENDING,
    /** Committed, and not yet applied to the record. An owner stores only guarded updates so. */
    COMMITTED
  }

  /** The order in which committed locks apply. */
  public static final Comparator<RecordLock> COMMIT_ORDER =
      Comparator.comparingLong(RecordLock::getCommitTimestamp)
          .thenComparingLong(RecordLock::getAttemptId);

  private final Lock wire;

  private RecordLock(Lock wire) {
    this.wire = wire;
  }

  private RecordLock(Lock.Builder wire) {
    this(wire.build());
  }

  /** Returns a read lock without a grant. */
  public static RecordLock createLock(ByteString transactionId, long attemptId, long priority) {
    return new RecordLock(createBuilder(transactionId, attemptId, priority));
  }

  /** Returns the first lock of an attempt on the key of {@code entry}; see {@link #addRequest}. */
  public static RecordLock createLock(LockRequest request, LockRequest.Entry entry) {
    return addRequest(
        createBuilder(request.getTransactionId(), request.getAttemptId(), request.getPriority()),
        request,
        entry);
  }

  private static Lock.Builder createBuilder(
      ByteString transactionId, long attemptId, long priority) {
    return Lock.newBuilder()
        .setTransactionId(transactionId)
        .setAttemptId(attemptId)
        .setPriority(priority);
  }

  // The wire and the store.

  public static RecordLock decode(Lock wire) {
    return new RecordLock(wire);
  }

  /** Returns a view of {@code messages}. */
  public static List<RecordLock> decodeAll(List<Lock> messages) {
    return Lists.transform(messages, RecordLock::decode);
  }

  /** Returns how many predecessors of {@code grant} its owner does not know to have committed. */
  public static int countUndecidedPredecessors(Vote grant) {
    return Iterables.size(
        Iterables.filter(
            grant.getPredecessorsList(), other -> !decode(other.getLock()).isCommitted()));
  }

  public Lock encodeForStore() {
    return wire;
  }

  /** Returns the lock as it moves to another owner, without this owner's grant (R6). */
  public Lock encodeForMerge() {
    return wire.toBuilder().clearGrantEpoch().clearGrantTimestamp().clearPredecessorIds().build();
  }

  /** Returns the lock without what differs between owners. */
  public Lock encodeForExport() {
    return encodeForMerge().toBuilder()
        .clearMaxTimestamp()
        .clearFirstEpoch()
        .clearHolders()
        .clearPermitsStagedCommit()
        .build();
  }

  /** Returns what a waiter needs in order to apply the lock itself, less a large change. */
  public Lock encodeForWaiter(boolean includesChange) {
    Lock.Builder description =
        Lock.newBuilder()
            .setTransactionId(getTransactionId())
            .setAttemptId(getAttemptId())
            .setCommitTimestamp(getCommitTimestamp())
            .setUnconditional(isUnconditional());
    if (includesChange
        && hasChange()
        && LargeValues.getValue(getChange()).size() <= LargeValues.MAX_INLINE_BYTES) {
      description.setChange(getChange());
    }
    return description.build();
  }

  /** Returns what a reader needs in order to fold this committed lock. */
  public Lock encodeForFold() {
    return Lock.newBuilder()
        .setAttemptId(getAttemptId())
        .setCommitTimestamp(getCommitTimestamp())
        .setChange(getChange())
        .build();
  }

  // Transitions.

  /** Adds the timestamps of {@code request}, and the change of its {@code entry} if it has one. */
  public RecordLock addRequest(LockRequest request, LockRequest.Entry entry) {
    return addRequest(wire.toBuilder(), request, entry);
  }

  private static RecordLock addRequest(
      Lock.Builder next, LockRequest request, LockRequest.Entry entry) {
    next.setTimestamp(Math.max(next.getTimestamp(), request.getTimestamp()));
    if (entry.hasCredit()) {
      next.setCredit(entry.getCredit());
    } else if (entry.getMode() == LockRequest.Mode.UPGRADE && entry.getChange().hasAdd()) {
      next.setCredit(entry.getChange().getAdd().getDelta());
    }
    if (entry.hasChange()) {
      next.setChange(entry.getChange())
          .setMaxTimestamp(Math.max(next.getMaxTimestamp(), Records.getOfferedTimestamp(request)))
          .setUnconditional(entry.getUnconditional())
          .setReady(next.getReady() || entry.getReady())
          .setChecksFloor(next.getChecksFloor() || request.getChecksFloor());
      if (entry.getChange().hasAppend() && request.getUnorderedKeyHashesCount() > 0) {
        next.clearUnorderedKeyHashes()
            .addAllUnorderedKeyHashes(request.getUnorderedKeyHashesList());
      }
    }
    return new RecordLock(next);
  }

  public RecordLock replaceChange(Change change) {
    return new RecordLock(wire.toBuilder().setChange(change));
  }

  /** Lets readers pass this new shared lock until {@link #confirmAbove}. */
  public RecordLock markProvisional() {
    checkState(
        getState() == State.SHARED_PENDING,
        "the lock of attempt %s cannot become provisional in %s",
        getAttemptId(),
        getState());
    return new RecordLock(wire.toBuilder().setProvisional(true));
  }

  /** Makes a provisional lock hold readers, and permit commits only above {@code floor}. */
  public RecordLock confirmAbove(long floor) {
    return isProvisional()
        ? new RecordLock(
            wire.toBuilder()
                .setProvisional(false)
                .setGrantTimestamp(Math.max(getGrantTimestamp(), floor + 1)))
        : this;
  }

  /** Replaces the grant by one that permits commits from {@code timestamp} on. */
  public RecordLock addGrant(long epoch, long timestamp, List<RecordLock> predecessors) {
    return new RecordLock(
        wire.toBuilder()
            .setGrantEpoch(epoch)
            .setGrantTimestamp(timestamp)
            .clearPredecessorIds()
            .addAllPredecessorIds(Lists.transform(predecessors, RecordLock::getAttemptId)));
  }

  /** Notes that a request has created this read lock in {@code epoch}. */
  public RecordLock markCreatedIn(long epoch) {
    return new RecordLock(wire.toBuilder().setFirstEpoch(epoch));
  }

  /** Notes that this owner's grant lets the coordinator stage its commit. */
  public RecordLock permitStagedCommit() {
    return permitsStagedCommit()
        ? this
        : new RecordLock(wire.toBuilder().setPermitsStagedCommit(true));
  }

  /** Adds {@code holders} to the owners that are known to have stored this write. */
  public RecordLock addHolders(AcceptorSet holders) {
    return new RecordLock(
        wire.toBuilder().setHolders(Acceptors.mergeSets(wire.getHolders(), holders)));
  }

  public RecordLock markCommitted(long timestamp) {
    return new RecordLock(wire.toBuilder().setCommitTimestamp(timestamp));
  }

  /** Gives a credit lock the change that its attempt has committed, if round 2 has not. */
  public RecordLock completeCredit() {
    return isUnwrittenCredit() ? replaceChange(getUpdate()) : this;
  }

  /** R5: adds what another owner's lock of the same attempt knows. */
  public RecordLock mergeLock(RecordLock source) {
    // A shared lock replaces its attempt's skipped read lock, whose grant is no vote.
    Lock.Builder merged =
        !hasChange() && Records.isShared(source.getChange()) && !source.isCredit()
            ? source.wire.toBuilder()
            : wire.toBuilder()
                .setMaxTimestamp(Math.max(getMaxTimestamp(), source.getMaxTimestamp()))
                .setFirstEpoch(Math.min(getFirstEpoch(), source.getFirstEpoch()))
                .setProvisional(isProvisional() && source.isProvisional())
                .setPermitsStagedCommit(permitsStagedCommit() || source.permitsStagedCommit())
                .setCommitTimestamp(Math.max(getCommitTimestamp(), source.getCommitTimestamp()));
    if (source.hasChange() && !merged.hasChange()) {
      merged.setChange(source.getChange());
    }
    if (source.wire.hasHolders()) {
      merged.setHolders(Acceptors.mergeSets(merged.getHolders(), source.wire.getHolders()));
    }
    if (isProvisional() && !merged.getProvisional()) {
      // R6: readers have passed this owner's lock, so its grant permits no commit below them.
      merged.clearGrantEpoch().clearGrantTimestamp();
    }
    return new RecordLock(merged);
  }

  /** Adds a later result of {@link #encodeForWaiter}, from any owner, to what a waiter knows. */
  public RecordLock addDescription(RecordLock reported) {
    return new RecordLock(wire.toBuilder().mergeFrom(reported.wire));
  }

  // Rules.

  public State getState() {
    if (isCommitted()) {
      return State.COMMITTED;
    } else if (isProvisional()) {
      return State.SHARED_PROVISIONAL;
    } else if (!hasChange()) {
      return State.READ;
    }
    return isShared() ? State.SHARED_PENDING : State.WRITE_PENDING;
  }

  /**
   * Returns whether the lock could still commit after {@code record}, at or below {@code
   * timestamp}.
   */
  public boolean blocksReadAt(long timestamp, Record record) {
    return switch (getState()) {
      case READ, WRITE_PENDING, SHARED_PENDING ->
          Math.max(getMinTimestamp(), record.getTimestamp()) <= timestamp;
      case SHARED_PROVISIONAL, COMMITTED -> false;
    };
  }

  /**
   * Returns whether the lock has committed, or could commit, at or below {@code timestamp}. The
   * grant timestamp is no lower bound, because the votes of an earlier epoch can commit the lock
   * below it.
   */
  public boolean mayPrecede(long timestamp) {
    return (isCommitted() ? getCommitTimestamp() : getMinTimestamp()) <= timestamp;
  }

  /** Returns whether the lock has ended, given that {@code record} is committed. */
  public boolean isObsolete(Record record) {
    return getChange().hasReplace()
        ? getChange().getReplace().getExpectedVersion() < record.getVersion()
        : isCommitted() && getCommitTimestamp() <= record.getTimestamp();
  }

  /** A read lock has no change, and a damaged page may have taken the version under a lock. */
  public boolean canApplyTo(Record record) {
    return hasChange() && (isShared() || Records.canReplace(record, getChange()));
  }

  /**
   * Returns whether this owner has granted the lock in {@code epoch}. Any other lock is no vote.
   */
  public boolean isGrantedIn(long epoch) {
    return wire.getGrantEpoch() == epoch;
  }

  public int getPredecessorCount() {
    return wire.getPredecessorIdsCount();
  }

  /** Returns whether {@code other} was there at the grant of this read lock. */
  public boolean hasPredecessor(RecordLock other) {
    return wire.getPredecessorIdsList().contains(other.getAttemptId());
  }

  /** Returns whether the attempt of {@code request} has priority over this one. */
  public boolean isYoungerThan(LockRequest request) {
    return request.getPriority() != wire.getPriority()
        ? request.getPriority() < wire.getPriority()
        : request.getAttemptId() < getAttemptId();
  }

  /** An earlier release stored a queued update as a shared lock with no offer, which is no vote. */
  public boolean isReservation() {
    return getState() == State.SHARED_PENDING && getMaxTimestamp() == 0;
  }

  public boolean isCommitted() {
    return wire.getCommitTimestamp() != 0;
  }

  public boolean isShared() {
    return Records.isShared(getChange()) || isUnwrittenCredit();
  }

  /** Returns whether this is a credit lock, which has checked no guard of a later vote. */
  public boolean isCredit() {
    return wire.hasCredit();
  }

  /** Returns whether this is a credit lock that round 2 has not reached. */
  public boolean isUnwrittenCredit() {
    return isCredit() && !hasChange();
  }

  /** Returns the change, or the one that a credit lock is going to have. */
  public Change getUpdate() {
    return isUnwrittenCredit() ? Credits.createChange(wire.getCredit()) : getChange();
  }

  /** Returns whether no confirmation has reached this owner. A commit does not alter that. */
  public boolean isProvisional() {
    return wire.getProvisional();
  }

  /** See {@code LockRequest.Entry.unconditional}. */
  public boolean isUnconditional() {
    return wire.getUnconditional();
  }

  /** See {@code Lock.permits_staged_commit}. */
  public boolean permitsStagedCommit() {
    return wire.getPermitsStagedCommit();
  }

  /** See {@code LockRequest.Entry.ready}. */
  public boolean isReady() {
    return wire.getReady();
  }

  /** See {@code LockRequest.checks_floor}. */
  public boolean checksFloor() {
    return wire.getChecksFloor();
  }

  /** See {@code LockRequest.unordered_key_hashes}. */
  public List<ByteString> getUnorderedKeyHashes() {
    return wire.getUnorderedKeyHashesList();
  }

  public ByteString getTransactionId() {
    return wire.getTransactionId();
  }

  public long getAttemptId() {
    return wire.getAttemptId();
  }

  public boolean hasChange() {
    return wire.hasChange();
  }

  public Change getChange() {
    return wire.getChange();
  }

  /** Returns whether a quorum of one configuration is known to have stored this write. */
  public boolean hasQuorumOfHolders() {
    return Acceptors.isQuorum(wire.getHolders());
  }

  /** Returns a timestamp below which the attempt never commits. */
  public long getMinTimestamp() {
    return wire.getTimestamp();
  }

  /** Returns the highest timestamp at which the coordinator has offered to commit, or 0. */
  public long getMaxTimestamp() {
    return wire.getMaxTimestamp();
  }

  /** Returns the lowest commit timestamp that this owner's grant permits, or 0. */
  public long getGrantTimestamp() {
    return wire.getGrantTimestamp();
  }

  /** Returns the earliest epoch in which a request has created this read lock, or 0 if unknown. */
  public long getFirstEpoch() {
    return wire.getFirstEpoch();
  }

  /** Returns 0 unless the lock is committed. */
  public long getCommitTimestamp() {
    return wire.getCommitTimestamp();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordLock lock && wire.equals(lock.wire);
  }

  @Override
  public int hashCode() {
    return wire.hashCode();
  }

  @Override
  public String toString() {
    return getState() + " lock of attempt " + getAttemptId();
  }
}
