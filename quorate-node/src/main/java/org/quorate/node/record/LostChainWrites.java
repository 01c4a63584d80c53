package org.quorate.node.record;

import com.google.common.collect.FluentIterable;
import org.quorate.protocol.BreakMarks;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * Decides whether a closed revived shard takes a write of the lost chain. Its survivors may all
 * have missed the break of that write's lock, and still have a rival's change. See {@link
 * BreakMarks}.
 */
final class LostChainWrites {
  private LostChainWrites() {}

  /** Returns ACKNOWLEDGED, BROKEN, or WAITING if that depends on the outcome of another lock. */
  static Vote.Kind classifyWrite(
      Record record, Iterable<RecordLock> storedLocks, LockRequest request, long expectedVersion) {
    boolean hasRivalVersion =
        !Keys.isReceiptKey(record.getKey())
            && record.getVersion() == expectedVersion + 1
            && record.getWriter() != request.getAttemptId();
    if (hasRivalVersion || (record.hasBreakMark() && record.getBreakMark() == expectedVersion)) {
      return Vote.Kind.BROKEN;
    }
    FluentIterable<RecordLock> locks =
        FluentIterable.from(storedLocks)
            .filter(lock -> lock.getAttemptId() != request.getAttemptId());
    FluentIterable<RecordLock> rivals =
        locks.filter(
            lock ->
                lock.getChange().hasBreakMark()
                    && lock.getChange().getBreakMark() <= expectedVersion);
    if (rivals.isEmpty()) {
      return Vote.Kind.ACKNOWLEDGED;
    }
    // A rival's proposal carries no write, so its outcome waits for no delivery.
    if (!rivals.allMatch(RecordLock::isCommitted)) {
      return Vote.Kind.WAITING;
    }
    // Only guarded updates are left, which a closed shard does not fold.
    if (rivals.anyMatch(
        lock ->
            lock.getChange().getBreakMark() == expectedVersion
                || lock.getCommitTimestamp() >= request.getTimestamp())) {
      return Vote.Kind.BROKEN;
    }
    // If the write has committed, its expected version includes every earlier update.
    FluentIterable<RecordLock> earlierUpdates =
        locks.filter(lock -> lock.isShared() && lock.mayPrecede(request.getTimestamp()));
    if (record.getVersion() + earlierUpdates.filter(RecordLock::isCommitted).size()
        > expectedVersion) {
      return Vote.Kind.BROKEN;
    }
    return earlierUpdates.allMatch(RecordLock::isCommitted)
        ? Vote.Kind.ACKNOWLEDGED
        : Vote.Kind.WAITING;
  }
}
