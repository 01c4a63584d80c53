package org.quorate.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** How changes turn one version of a record into the next. */
public final class Records {
  /** The decision that an attempt never commits. */
  public static final Decision ABANDON = Decision.getDefaultInstance();

  /** Timestamps from peers are below this, so that sums of them cannot overflow. */
  public static final long TIMESTAMP_LIMIT = 1L << 62;

  /** No commit follows a version above this. Only a store of release 0.1.0 can hold one. */
  private static final long MAX_WRITABLE_VERSION = Limits.MAX_IMPORTED_VERSION + (1L << 61);

  private static final int MAX_NUMBER_LENGTH = 20;

  private static final Comparator<Lock> COMMIT_ORDER =
      Comparator.comparingLong(Lock::getCommitTimestamp).thenComparingLong(Lock::getAttemptId);

  private Records() {}

  /** Returns the decision to commit at {@code timestamp}. */
  public static Decision createCommit(long timestamp) {
    return Decision.newBuilder().setCommitTimestamp(timestamp).build();
  }

  /** Returns the announcement of {@code decision}, addressed to no key. */
  public static AttemptOutcome createOutcome(
      ByteString transactionId, long attemptId, Decision decision) {
    return AttemptOutcome.newBuilder()
        .setTransactionId(transactionId)
        .setAttemptId(attemptId)
        .setDecision(decision)
        .build();
  }

  /** Returns whether {@code decision} is COMMIT. */
  public static boolean isCommit(Decision decision) {
    return decision.getCommitTimestamp() != 0;
  }

  /** Returns the value of {@code record} as a decimal integer, 0 if absent, or null if neither. */
  public static @Nullable Long parseNumber(Record record) {
    if (!record.hasValue()) {
      return 0L;
    }
    return record.getValue().size() > MAX_NUMBER_LENGTH
        ? null
        : Longs.tryParse(record.getValue().toStringUtf8());
  }

  /** Returns the value of {@code record} after a guarded update whose guard holds. */
  public static ByteString computeUpdatedValue(Record record, Change change) {
    if (change.hasAppend()) {
      return record.getValue().concat(change.getAppend());
    }
    long number = requireNonNull(parseNumber(record), "add on a value that is not an integer");
    return ByteString.copyFromUtf8(
        Long.toString(Math.addExact(number, change.getAdd().getDelta())));
  }

  /** Returns whether {@code version} is too close to an overflow for any commit to follow it. */
  public static boolean isVersionExhausted(long version) {
    return version < 0 || version > MAX_WRITABLE_VERSION;
  }

  /** Returns the version that follows {@code record} when {@code lock} commits. */
  public static Record applyLock(Record record, Lock lock, long commitTimestamp) {
    Record.Builder next =
        record.toBuilder().setVersion(record.getVersion() + 1).setTimestamp(commitTimestamp);
    if (!lock.getChange().hasReplace()) {
      return next.clearWriter().setValue(computeUpdatedValue(record, lock.getChange())).build();
    }
    Change.Replace replace = lock.getChange().getReplace();
    next.setWriter(lock.getAttemptId())
        .setVersion(Math.max(next.getVersion(), replace.getNewVersion()));
    if (replace.hasValue()) {
      next.setValue(replace.getValue());
    } else if (replace.getDelete()) {
      next.clearValue();
    }
    return next.build();
  }

  /** Applies, in commit order and once each, the {@code updates} that {@code base} lacks. */
  public static Record foldUpdates(Record base, Collection<Lock> updates) {
    Set<Lock> ordered = new TreeSet<>(COMMIT_ORDER);
    ordered.addAll(updates);
    Record record = base;
    for (Lock update : ordered) {
      if (update.getCommitTimestamp() > base.getTimestamp()) {
        record = applyLock(record, update, update.getCommitTimestamp());
      }
    }
    return record;
  }

  /**
   * Returns whether {@code record} proves that another attempt wrote the version after {@code
   * expectedVersion}, so that COMMIT can never be chosen for {@code attemptId}.
   */
  public static boolean isSuperseded(
      Record record, long expectedVersion, long attemptId, long attemptTimestamp) {
    return record.getVersion() > expectedVersion
        && (record.getTimestamp() < attemptTimestamp
            || (record.getVersion() == expectedVersion + 1 && record.getWriter() != attemptId));
  }

  /** Returns whether {@code lock} has ended, given that {@code record} is committed. */
  public static boolean isObsolete(Lock lock, Record record) {
    return lock.getChange().hasReplace()
        ? lock.getChange().getReplace().getExpectedVersion() < record.getVersion()
        : lock.getCommitTimestamp() != 0 && lock.getCommitTimestamp() <= record.getTimestamp();
  }

  /** Returns the version and value of {@code record} in their public form. */
  public static VersionedValue toVersionedValue(Record record) {
    return new VersionedValue(record.getVersion(), record.hasValue() ? record.getValue() : null);
  }

  /** Returns the receipt in {@code record}, which has a receipt key and version 1. */
  public static Receipt parseReceipt(Record record) {
    return parseReceipt(record.getValue());
  }

  /** Parses the value of a receipt's record or lock. */
  public static Receipt parseReceipt(ByteString value) {
    try {
      return Receipt.parseFrom(value);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed receipt", exception);
    }
  }

  /** Returns the outcome that a receipt's record implies for {@code attemptId}. */
  public static Decision getDecision(Record receipt, long attemptId) {
    return receipt.getWriter() == attemptId ? createCommit(receipt.getTimestamp()) : ABANDON;
  }
}
