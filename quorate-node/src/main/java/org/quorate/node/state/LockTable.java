package org.quorate.node.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.AcceptorSet;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Row;

/**
 * The only writer of a node's locks and of the queues behind them. Each method is one transition;
 * the caller decides whether a request deserves it. See {@link RecordLock} for the states.
 *
 * <p>Invariant: each change goes to memory and to the store in the same task, and no lock is kept
 * that its row's record has made obsolete.
 */
public final class LockTable {
  /** Reads go before every lock request, so that a stream of locks cannot starve them. */
  public static final long READ_PRIORITY = 0;

  /** A sender retransmits well within this time, which renews its entry in a queue. */
  public static final long WAITER_EXPIRY_MILLIS = 4_000;

  private static final int LOCK_OVERHEAD_BYTES = 400;
  private static final int KEY_HASH_HEAP_BYTES = 64;

  /** What an owner still has to do after {@link #applyDecision}. */
  public enum RemainingWork {
    NONE,
    /** It lacks the committed version. The lock, if it has one, stays until then. */
    FETCH,
    /** A guarded update has become COMMITTED. */
    FOLD
  }

  /** A queued request. */
  public interface Waiter {
    /** Answers anew if {@code row} allows it, and returns whether that answer was the last. */
    boolean retry(LiveRow row);
  }

  /** A waiter's order in its queue. {@code id} is its attempt's, or its request's for a read. */
  public record Ticket(long priority, long id) implements Comparable<Ticket> {
    @Override
    public int compareTo(Ticket other) {
      return priority != other.priority
          ? Long.compare(priority, other.priority)
          : Long.compare(id, other.id);
    }
  }

  private final NodeStore store;
  private final RowStore rows;
  private final KeyQueues queues;

  /** The commit of a lock writes even an unchanged value again. */
  private final Map<ByteString, Integer> lockedValueBytesByKey = new HashMap<>();

  private LongConsumer removalListener = attemptId -> {};
  private long byteCount;

  LockTable(Environment environment, NodeStore store, RowStore rows) {
    this.store = store;
    this.rows = rows;
    this.queues = new KeyQueues(environment, rows);
  }

  void loadLocks() {
    for (Row stored : store.loadTable(NodeStore.Table.LOCKS, Row.parser())) {
      cacheLock(rows.getRow(stored.getRecord().getKey()), RecordLock.decode(stored.getLocks(0)));
    }
  }

  /** Sets the listener that gets the attempt ID of each deleted lock, in the same task. */
  public void setRemovalListener(LongConsumer listener) {
    removalListener = listener;
  }

  /** Returns the size of all locks, and of the large values under them. */
  public long getByteCount() {
    return byteCount;
  }

  // Requests.

  /**
   * Stores and returns the lock of {@code entry}, with a grant in {@code epoch}. An earlier grant
   * in that epoch stays.
   *
   * @param predecessors the locks that keep this one from taking effect; only a read lock has any
   * @param readMarks the reads above which the grant has to keep the commit
   */
  public RecordLock grantLock(
      LiveRow row,
      LockRequest request,
      LockRequest.Entry entry,
      long epoch,
      List<RecordLock> predecessors,
      ReadMarks readMarks) {
    RecordLock lock = addRequest(row, request, entry);
    if (request.hasCommitTimestamp()) {
      lock = confirmLock(row, lock, readMarks);
    } else if (row.getLock(request.getAttemptId()) == null
        && Records.isShared(entry.getChange())
        && row.isBusy()) {
      lock = lock.markProvisional();
    } else if (row.getLock(request.getAttemptId()) == null && Records.isRecordRead(entry)) {
      lock = lock.markCreatedIn(epoch);
    }
    if (!lock.isGrantedIn(epoch)) {
      checkState(
          predecessors.isEmpty() || Records.isRecordRead(entry),
          "the vote for attempt %s passes another lock",
          request.getAttemptId());
      // R6: a lock from a merge or an earlier epoch has not held this epoch's readers and rivals.
      long floor =
          Keys.isReceiptKey(row.key)
              ? 0
              : Math.max(
                  readMarks.getMark(row.position), row.findLatestTimestamp(request.getAttemptId()));
      long timestamp = Math.max(request.getTimestamp() + (lock.isProvisional() ? 1 : 0), floor + 1);
      lock = lock.addGrant(epoch, timestamp, predecessors);
      // The read bound must not push these above it.
      for (RecordLock predecessor : predecessors) {
        if (predecessor.isProvisional()) {
          updateLock(row, confirmLock(row, predecessor, readMarks));
        }
      }
    }
    if (Records.isRecordRead(entry)) {
      if (!entry.hasCredit()) {
        readMarks.raiseMark(row.position, request.getReadBound());
      }
      if (rows.getBreakRegisterCount() < LockBreaks.MAX_REGISTER_COUNT_FOR_STAGED_COMMIT) {
        lock = lock.permitStagedCommit();
      }
    }
    updateLock(row, lock);
    return lock;
  }

  /** Stores the change of {@code entry}, whose read lock a quorum has granted. */
  public void acknowledgeWrite(LiveRow row, LockRequest request, LockRequest.Entry entry) {
    updateLock(row, addRequest(row, request, entry));
  }

  /** Stores the {@code change} of an accepted proposal's receipt, unless the lock has one. */
  public void acknowledgeReceipt(LiveRow row, long attemptId, Change change) {
    RecordLock lock = row.getLock(attemptId);
    if (lock == null) {
      lock = RecordLock.createLock(Keys.getTransactionId(row.key), attemptId, /* priority= */ 0);
    }
    if (!lock.hasChange()) {
      writeLock(row, lock.replaceChange(change));
    }
  }

  /** See {@link RecordLock#addHolders}. */
  public void addHolders(LiveRow row, RecordLock lock, AcceptorSet holders) {
    updateLock(row, lock.addHolders(holders));
  }

  private static RecordLock addRequest(LiveRow row, LockRequest request, LockRequest.Entry entry) {
    RecordLock stored = row.getLock(request.getAttemptId());
    return stored == null
        ? RecordLock.createLock(request, entry)
        : stored.addRequest(request, entry);
  }

  /** A provisional {@code lock} permits no commit below the readers that have passed it. */
  private static RecordLock confirmLock(LiveRow row, RecordLock lock, ReadMarks readMarks) {
    return lock.isProvisional()
        ? lock.confirmAbove(
            Math.max(readMarks.getMark(row.position), row.getRecord().getTimestamp()))
        : lock;
  }

  // Outcomes.

  /** R8: ends the lock of {@code attemptId}, but after a COMMIT only with the new version. */
  public RemainingWork applyDecision(
      LiveRow row, long attemptId, Decision decision, AttemptOutcome.Entry entry) {
    RecordLock stored = row.getLock(attemptId);
    // A credit that had to be fetched would hold the very fold that it waits for.
    RecordLock lock = stored == null ? null : stored.completeCredit();
    long timestamp = decision.getCommitTimestamp();
    Record record = row.getRecord();
    if (Records.isCommit(decision)
        && lock != null
        && lock.hasChange()
        && !Keys.isReceiptKey(row.key)) {
      rows.getLatestCommits()
          .addCommit(rows.getPosition(Keys.getReceiptKey(lock.getTransactionId())), timestamp);
    }
    if (!Records.isCommit(decision) || record.getTimestamp() >= timestamp) {
      removeLock(row, attemptId);
    } else if (lock == null || !lock.canApplyTo(record)) {
      // A read lock stays, or this owner would grant the old version to the next attempt.
      return RemainingWork.FETCH;
    } else if (lock.getChange().hasReplace()
        || (entry.hasBaseVersion() && entry.getBaseVersion() == record.getVersion())) {
      removeLock(row, attemptId);
      rows.installRecord(row, Records.applyLock(record, lock, timestamp));
    } else if (!lock.isCommitted()) {
      writeLock(row, lock.markCommitted(timestamp));
      return RemainingWork.FOLD;
    }
    return RemainingWork.NONE;
  }

  /** Deletes the lock of {@code attemptId}, if there is one. The caller needs a reason under R8. */
  public void removeLock(LiveRow row, long attemptId) {
    RecordLock lock = row.locks.remove(attemptId);
    if (lock != null) {
      Integer valueBytes =
          row.locks.isEmpty() && !lockedValueBytesByKey.isEmpty()
              ? lockedValueBytesByKey.remove(row.storageKey)
              : null;
      byteCount -= countBytes(lock) + (valueBytes == null ? 0 : valueBytes);
      store.delete(NodeStore.Table.LOCKS.createKey(attemptId, row.storageKey));
      removalListener.accept(attemptId);
      if (!lock.isShared()) {
        queues.recordTurn(row.key);
      }
      rows.handleLockRemoval(row);
    }
  }

  /** Does so for each lock of {@code row} that matches {@code hasEnded}. */
  public void removeLocks(LiveRow row, Predicate<RecordLock> hasEnded) {
    if (row.locks.isEmpty()) {
      return;
    }
    for (RecordLock lock : ImmutableList.copyOf(row.getLocks())) {
      if (hasEnded.test(lock)) {
        removeLock(row, lock.getAttemptId());
      }
    }
  }

  // Handoffs and revivals.

  void mergeLock(LiveRow row, RecordLock source) {
    RecordLock local = row.getLock(source.getAttemptId());
    updateLock(row, local == null ? source : local.mergeLock(source));
  }

  /** Moves the writes of {@code row} above the version floor of the revived {@code route}. */
  public void raiseVersions(LiveRow row, Route route) {
    for (RecordLock lock : ImmutableList.copyOf(row.getLocks())) {
      Change change = lock.getChange();
      if (Keys.isReceiptKey(row.key)
          || !change.hasReplace()
          || change.getReplace().getExpectedVersion() >= route.getVersionFloor()) {
        continue;
      }
      boolean hasBase =
          VersionFloors.raiseVersion(row.getRecord().getVersion(), route)
              == VersionFloors.raiseVersion(change.getReplace().getExpectedVersion(), route);
      if (Records.isSelfContained(change) || (change.getReplace().hasSuffix() && hasBase)) {
        writeLock(row, lock.replaceChange(VersionFloors.raiseChange(change, route)));
      } else {
        // It needs a value that may be lost.
        removeLock(row, lock.getAttemptId());
      }
    }
  }

  // Queues. See KeyQueues.

  /** Adds or renews {@code waiter}, whose request has {@code requestBytes} bytes. */
  public void putWaiter(ByteString key, Ticket ticket, int requestBytes, Waiter waiter) {
    queues.putWaiter(key, ticket, requestBytes, waiter);
  }

  public boolean hasWaiters(ByteString key) {
    return queues.hasWaiters(key);
  }

  /** See {@code Vote.turn_millis}. */
  public long getMeanTurnMillis(ByteString key) {
    return queues.getMeanTurnMillis(key);
  }

  public void removeWaiter(ByteString key, long id) {
    queues.removeWaiter(key, id);
  }

  public @Nullable Waiter findWaiter(ByteString key, Ticket ticket) {
    return queues.findWaiter(key, ticket);
  }

  /** Returns a view of the lock requests for {@code key} that are older than {@code ticket}. */
  public Collection<Waiter> getOlderLockWaiters(ByteString key, Ticket ticket) {
    return queues.getOlderLockWaiters(key, ticket);
  }

  /** Gives each waiter of {@code row}, oldest first, the chance of a new answer. */
  public void retryWaiters(LiveRow row) {
    queues.retryWaiters(row);
  }

  // Memory and the store.

  private void updateLock(LiveRow row, RecordLock lock) {
    if (row.isObsolete(lock)) {
      removeLock(row, lock.getAttemptId());
    } else if (!lock.equals(row.getLock(lock.getAttemptId()))) {
      writeLock(row, lock);
    }
  }

  private void writeLock(LiveRow row, RecordLock lock) {
    rows.getHistory().addWrite(row, lock.getMaxTimestamp());
    RecordLock previous = cacheLock(row, lock);
    store.putTransientValue(
        NodeStore.Table.LOCKS.createKey(lock.getAttemptId(), row.storageKey),
        rows.encodeStoredRow(row, Row.LOCKS_FIELD_NUMBER, lock.encodeForStore()),
        /* isAbsent= */ previous == null);
  }

  /** Puts {@code lock} into memory, and returns the one that it replaces. */
  private @Nullable RecordLock cacheLock(LiveRow row, RecordLock lock) {
    if (row.locks.isEmpty() && row.getRecord().getValue().size() > LargeValues.MAX_INLINE_BYTES) {
      lockedValueBytesByKey.put(row.storageKey, row.getRecord().getValue().size());
      byteCount += row.getRecord().getValue().size();
    }
    RecordLock previous = row.locks.put(lock.getAttemptId(), lock);
    byteCount += countBytes(lock) - (previous == null ? 0 : countBytes(previous));
    return previous;
  }

  private static int countBytes(RecordLock lock) {
    Change change = lock.getChange();
    return LOCK_OVERHEAD_BYTES
        + change.getReplace().getValue().size()
        + change.getReplace().getSuffix().size()
        + change.getAppend().size()
        + KEY_HASH_HEAP_BYTES * lock.getUnorderedKeyHashes().size();
  }
}
