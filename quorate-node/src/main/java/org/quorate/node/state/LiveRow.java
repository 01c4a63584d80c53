package org.quorate.node.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;

/**
 * One key's record, locks and registers in memory. Only {@link RowStore} and {@link LockTable}
 * change them.
 */
public final class LiveRow {
  /** With this many undecided updates, most arrive out of timestamp order, and one is an orphan. */
  private static final int MIN_BUSY_LOCK_COUNT = 16;

  final ByteString key;
  final long position;
  final ByteString storageKey;

  /** Shared by the rows of a key's text and of its hashed key. */
  final Map<Long, RecordLock> locks;

  /** Shared likewise. */
  final Map<Long, Register> registers;

  private final LargeRecordCache cache;
  private final LongUnaryOperator versionFloors;

  /** Null until it is first read, and after {@link #cache} has dropped it. */
  @Nullable Record cachedRecord;

  boolean isRecentlyUsed;
  boolean isEvictionCandidate;

  LiveRow(
      ByteString key,
      long position,
      ByteString storageKey,
      LargeRecordCache cache,
      LongUnaryOperator versionFloors,
      @Nullable LiveRow twin) {
    this.storageKey = storageKey;
    this.locks = twin == null ? new LinkedHashMap<>(2) : twin.locks;
    this.registers = twin == null ? new LinkedHashMap<>(2) : twin.registers;
    this.key = key;
    this.position = position;
    this.cache = cache;
    this.versionFloors = versionFloors;
  }

  public ByteString getKey() {
    return key;
  }

  public long getPosition() {
    return position;
  }

  /** Returns the record, or the shard's version floor if there is none. It may read the store. */
  public Record getRecord() {
    Record stored = getStoredRecord();
    long floor =
        stored.getVersion() > 0 || Keys.isReceiptKey(key) ? 0 : versionFloors.applyAsLong(position);
    return floor == 0 ? stored : stored.toBuilder().setVersion(floor).build();
  }

  /** Returns the record, which has version 0 if there is none. It may read the store. */
  public Record getStoredRecord() {
    return cachedRecord != null ? cachedRecord : cache.loadRecord(this);
  }

  /** Returns a view of the locks. */
  public Collection<RecordLock> getLocks() {
    return Collections.unmodifiableCollection(locks.values());
  }

  public @Nullable RecordLock getLock(long attemptId) {
    return locks.isEmpty() ? null : locks.get(attemptId);
  }

  /** Returns whether an attempt other than {@code attemptId} has a lock. */
  public boolean hasOtherLock(long attemptId) {
    return locks.size() > 1 || (locks.size() == 1 && !locks.containsKey(attemptId));
  }

  public int countExclusiveLocks() {
    int count = 0;
    for (RecordLock lock : locks.values()) {
      count += lock.isShared() ? 0 : 1;
    }
    return count;
  }

  /** Returns whether so many updates are pending that new ones get provisional locks. */
  public boolean isBusy() {
    int count = 0;
    for (RecordLock lock : locks.values()) {
      if (lock.isShared() && !lock.isCommitted() && ++count == MIN_BUSY_LOCK_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Returns the highest timestamp at which a commit of this key may have been acknowledged. */
  public long findLatestTimestamp(long ignoredAttemptId) {
    long latest = getRecord().getTimestamp();
    for (RecordLock lock : locks.values()) {
      if (lock.getAttemptId() != ignoredAttemptId) {
        latest = Math.max(latest, Math.max(lock.getMaxTimestamp(), lock.getCommitTimestamp()));
      }
    }
    return latest;
  }

  /** Returns the promised ballot in the register of {@code attemptId}, or 0. */
  public long getPromisedBallot(long attemptId) {
    return getRegisterOrDefault(attemptId).getPromisedBallot();
  }

  /** Returns the register of {@code attemptId}; the default instance if there is none. */
  public Register getRegisterOrDefault(long attemptId) {
    return registers.getOrDefault(attemptId, Register.getDefaultInstance());
  }

  /** Returns a view of the registers. */
  public Collection<Register> getRegisters() {
    return registers.values();
  }

  /** Returns the register of {@code attemptId}; an empty one if there is none. */
  public Register getRegister(long attemptId) {
    Register register = registers.get(attemptId);
    return register != null ? register : Register.newBuilder().setAttemptId(attemptId).build();
  }

  /** Returns the break register of {@code attemptId}; the default instance if there is none. */
  public Register getBreakRegister(long attemptId) {
    Register register = registers.isEmpty() ? null : registers.get(attemptId);
    return register != null && register.hasLockBreak() ? register : Register.getDefaultInstance();
  }

  /** Returns whether an ABANDON in this receipt's row may have expired its ID. */
  public boolean hasExpiringDecision() {
    return Iterables.any(
        registers.values(),
        register ->
            Records.expiresTransaction(register.getAccepted())
                || Records.expiresTransaction(register.getChosen()));
  }

  /** Returns how many breaks are started or chosen, and wait for their attempts' outcomes. */
  public int countUnsettledBreaks() {
    return Iterables.size(Iterables.filter(registers.values(), LockBreaks::isUnsettled));
  }

  /** R8: returns whether the record, alone or with a chosen break, ends {@code lock}. */
  boolean isObsolete(RecordLock lock) {
    Record record = getRecord();
    return lock.isObsolete(record)
        || (!lock.isCommitted()
            && LockBreaks.isBrokenAt(getBreakRegister(lock.getAttemptId()), record.getVersion()));
  }

  /** Returns whether the row has locks or registers. */
  public boolean isPending() {
    return !locks.isEmpty() || !registers.isEmpty();
  }

  /** Returns the row as it moves to another owner, without this owner's votes (R6). */
  public Row toRow() {
    Row.Builder row =
        Row.newBuilder().setRecord(getStoredRecord()).addAllRegisters(registers.values());
    for (RecordLock lock : locks.values()) {
      row.addLocks(lock.encodeForMerge());
    }
    return row.build();
  }
}
