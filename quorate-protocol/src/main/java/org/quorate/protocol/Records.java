package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** How changes turn one version of a record into the next. */
public final class Records {
  /** The decision that an attempt never commits. */
  public static final Decision ABANDON = Decision.newBuilder().setAbandon(true).build();

  /** Timestamps from peers are below this, so that sums of them cannot overflow. */
  public static final long TIMESTAMP_LIMIT = 1L << 62;

  /** No commit follows a version above this. */
  private static final long MAX_WRITABLE_VERSION = Limits.MAX_IMPORTED_VERSION - 1;

  /** The most keys of an attempt: its records, its receipt and, for a delegate, the member's. */
  public static final int MAX_KEY_COUNT = Limits.MAX_RECORD_COUNT + 2;

  /** A read lock is stored behind at most this many exclusive locks; later requests queue. */
  public static final int MAX_PREDECESSOR_COUNT = 3;

  /** The most locks that an owner grants on one key. */
  public static final int MAX_LOCK_COUNT = 2_048;

  private static final int MAX_NUMBER_LENGTH = 20;

  private Records() {}

  /** Returns the decision to commit at {@code timestamp}. */
  public static Decision createCommit(long timestamp) {
    return createCommit(timestamp, Receipt.getDefaultInstance());
  }

  /** Returns the decision to commit an attempt that writes {@code receipt}. */
  public static Decision createCommit(long timestamp, Receipt receipt) {
    return Decision.newBuilder().setCommitTimestamp(timestamp).setReceipt(receipt).build();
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
    return decision.hasCommitTimestamp();
  }

  /**
   * Checks a decision from a peer.
   *
   * @throws IllegalArgumentException if {@code decision} is neither COMMIT nor ABANDON
   */
  public static void checkDecision(Decision decision) {
    checkArgument(
        decision.getCommitTimestamp() > 0 || decision.getAbandon(),
        "decision must be COMMIT at a positive timestamp or ABANDON");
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

  /** Returns a hash of the value of {@code record}, or 0 if it has none. */
  public static long hashValue(Record record) {
    return record.hasValue()
        ? Hashing.sipHash24().hashBytes(record.getValue().asReadOnlyByteBuffer()).asLong()
        : 0;
  }

  /** Returns a view that computes the {@link #hashValue} of a key's record on each access. */
  public static Map<ByteString, Long> hashValues(Map<ByteString, Record> records) {
    return Maps.transformValues(records, Records::hashValue);
  }

  /** Returns whether {@code record} stands for a key without a row. See {@link VersionFloors}. */
  public static boolean isUnwritten(Record record) {
    return record.getTimestamp() == 0
        && record.getVersion() % VersionFloors.ALIGNMENT == 0
        && !record.hasValue();
  }

  /** Returns whether the pending updates of one record could exhaust its {@code version}. */
  public static boolean isVersionNearlyExhausted(long version) {
    return version < 0 || isVersionExhausted(version + (1 << 16));
  }

  /** Returns whether {@code version} is too close to an overflow for any commit to follow it. */
  public static boolean isVersionExhausted(long version) {
    return version < 0 || version > MAX_WRITABLE_VERSION;
  }

  /**
   * Returns the version that follows {@code record} when {@code lock} commits. Only a dishonest
   * coordinator commits an update that is impossible, and that keeps the value.
   */
  public static Record applyLock(Record record, RecordLock lock, long commitTimestamp) {
    Record.Builder next =
        record.toBuilder().setVersion(record.getVersion() + 1).setTimestamp(commitTimestamp);
    next.clearListedBreaks();
    if (!lock.getChange().hasReplace()) {
      next.clearWriter().setUpdater(lock.getAttemptId());
      return (canUpdate(record, lock.getChange())
              ? next.setValue(computeUpdatedValue(record, lock.getChange()))
              : next)
          .build();
    }
    checkState(
        canReplace(record, lock.getChange()),
        "version %s is not the one that the change keeps the value of",
        record.getVersion());
    Change.Replace replace = lock.getChange().getReplace();
    next.setWriter(lock.getAttemptId()).clearUpdater().setVersion(getInstalledVersion(replace));
    if (replace.hasValue()) {
      next.setValue(replace.getValue());
    } else if (replace.getDelete()) {
      next.clearValue();
    } else if (replace.hasSuffix()
        && record.getValue().size() + replace.getSuffix().size() <= Limits.MAX_VALUE_BYTES) {
      next.setValue(record.getValue().concat(replace.getSuffix()));
    }
    return next.build();
  }

  /** Returns the version that the commit of {@code replace} installs. */
  public static long getInstalledVersion(Change.Replace replace) {
    return Math.max(replace.getExpectedVersion() + 1, replace.getNewVersion());
  }

  private static boolean canUpdate(Record record, Change change) {
    Change.Add unbounded = change.getAdd().toBuilder().clearMin().clearMax().build();
    return Escrow.permitsChange(
        record, change.hasAdd() ? Change.newBuilder().setAdd(unbounded).build() : change);
  }

  /**
   * Returns whether {@code record} replaces {@code other} in a merge. The order is total, so owners
   * converge even if a dishonest coordinator has given one version several values.
   */
  public static boolean isNewer(Record record, Record other) {
    return ComparisonChain.start()
            .compare(record.getVersion(), other.getVersion())
            .compare(record.getTimestamp(), other.getTimestamp())
            .compare(record.getWriter(), other.getWriter())
            .compare(record.getUpdater(), other.getUpdater())
            .compare(
                record.getListedBreaksList(),
                other.getListedBreaksList(),
                Ordering.from(ByteString.unsignedLexicographicalComparator()).lexicographical())
            .compareFalseFirst(record.hasValue(), other.hasValue())
            .compare(
                record.getValue(), other.getValue(), ByteString.unsignedLexicographicalComparator())
            .result()
        > 0;
  }

  /** Applies, in commit order and once each, the {@code updates} that {@code base} lacks. */
  public static Record foldUpdates(Record base, Collection<RecordLock> updates) {
    Set<RecordLock> ordered = new TreeSet<>(RecordLock.COMMIT_ORDER);
    ordered.addAll(updates);
    Record record = base;
    for (RecordLock update : ordered) {
      if (update.getCommitTimestamp() > base.getTimestamp()) {
        record = applyLock(record, update, update.getCommitTimestamp());
      }
    }
    return record;
  }

  /** Returns whether {@code change} is a guarded update, which takes a shared lock. */
  public static boolean isShared(Change change) {
    return change.hasAdd() || change.hasAppend();
  }

  /** Returns whether {@code entry} asks for a read lock on a record, and not on a receipt. */
  public static boolean isRecordRead(LockRequest.Entry entry) {
    return entry.getMode() == LockRequest.Mode.READ && !Keys.isReceiptKey(entry.getKey());
  }

  /** Returns the timestamp at which {@code request} offers to commit. */
  public static long getOfferedTimestamp(LockRequest request) {
    return Math.max(request.getTimestamp(), request.getCommitTimestamp());
  }

  /** Returns whether {@code change} determines the next version without the previous one. */
  public static boolean isSelfContained(Change change) {
    return change.getReplace().hasValue() || change.getReplace().getDelete();
  }

  /** Returns whether {@code change} is version-checked, and does more than raise the version. */
  public static boolean writesValue(Change change) {
    return isSelfContained(change) || change.getReplace().hasSuffix();
  }

  /**
   * Returns whether an owner with {@code record} can install the version-checked {@code change}.
   */
  public static boolean canReplace(Record record, Change change) {
    return isSelfContained(change)
        || record.getVersion() == change.getReplace().getExpectedVersion();
  }

  /** Returns whether {@code decision} is a COMMIT whose receipt does not abort its ID. */
  public static boolean commitsTransaction(Decision decision) {
    return isCommit(decision) && !decision.getReceipt().getAborted();
  }

  /** Returns whether {@code decision} is an ABANDON after which its ID is expired. */
  public static boolean expiresTransaction(Decision decision) {
    return decision.getAbandon() && decision.hasReceipt();
  }

  /** Returns the attempt that committed the version of {@code record}, or 0 if it is unknown. */
  public static long getAttemptId(Record record) {
    return record.getWriter() != 0 ? record.getWriter() : record.getUpdater();
  }

  /** Returns the highest timestamp of {@code records}, or 0. */
  public static long findNewestTimestamp(Collection<Record> records) {
    long timestamp = 0;
    for (Record record : records) {
      timestamp = Math.max(timestamp, record.getTimestamp());
    }
    return timestamp;
  }

  /** Returns the version and value of {@code record} in their public form. */
  public static VersionedValue toVersionedValue(Record record) {
    return new VersionedValue(
        record.getVersion(), record.hasValue() ? record.getValue().toByteArray() : null);
  }

  /** Returns the receipt in {@code record}, which has a receipt key and a value. */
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

  /** Returns {@code receipt} without the fields that would confirm guesses of its request. */
  public static Receipt redactReceipt(Receipt receipt) {
    return receipt.getAborted() && receipt.getRequirement().isEmpty()
        ? receipt
        : receipt.toBuilder()
            .clearRequestFingerprint()
            .clearFirstWritePosition()
            .clearWritePrefixes()
            .clearResult()
            .clearRequirement()
            .build();
  }

  /** Returns {@code decision} with the result of {@link #redactReceipt}. */
  public static Decision redactDecision(Decision decision) {
    return decision.hasReceipt()
        ? decision.toBuilder().setReceipt(redactReceipt(decision.getReceipt())).build()
        : decision;
  }

  /** Returns the outcome that a receipt's record implies for {@code attemptId}. */
  public static Decision getDecision(Record receipt, long attemptId) {
    return receipt.getWriter() == attemptId
        ? createCommit(receipt.getTimestamp(), parseReceipt(receipt))
        : ABANDON;
  }
}
