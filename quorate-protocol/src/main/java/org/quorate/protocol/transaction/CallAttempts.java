package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.commit.Attempt;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.commit.AttemptPlan;
import org.quorate.protocol.transaction.commit.ReadPlan;
import org.quorate.protocol.transaction.commit.ReceiptAbort;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;

/**
 * The attempts of one call, and what each passes on to the next.
 *
 * <p>Invariant: at most one attempt is open.
 */
final class CallAttempts {
  /** Rivals would wait for seconds behind the read locks of a client with a longer round trip. */
  private static final long MAX_LOCKING_ROUND_TRIP_MILLIS = 800;

  private final PeerContext context;
  private final TransactionId id;
  private final CallOptions options;
  private final ByteString memberTransactionId;

  private final Attempt.Listener listener;
  private final IdRenewal renewal;
  private final RecoveryDelay recoveryDelay;

  /** The latest version read of each key whose value was needed. It spares a second download. */
  private final Map<ByteString, Record> knownRecords = new HashMap<>();

  /**
   * The keys whose failed check has ended in a rerun. Later executions lock them, because a check
   * without a lock may never find the reads of a busy key current.
   */
  private final Set<ByteString> failedKeys = new HashSet<>();

  private long deadlineMillis;

  /** In network time. A suspend stops {@link #deadlineMillis}, but must not extend a delegation. */
  private long maxExpiryMillis;

  private Admission admission;
  private ReadMode readMode = ReadMode.LOCKING;
  private boolean hasLargeReads;
  private long priority;
  private long abandonedNonce;
  private long snapshotTimestamp;

  /** The latest failure that makes the next attempts wait for one key first. */
  private @Nullable AttemptFailure contention;

  private @Nullable Attempt openAttempt;

  /** Runs {@code onRenewalDue} when the ID needs a lock request. See {@link IdRenewal}. */
  CallAttempts(
      PeerContext context,
      TransactionId id,
      CallOptions options,
      long timeoutMillis,
      Attempt.Listener listener,
      Runnable onRenewalDue) {
    this.context = context;
    this.id = id;
    this.options = options;
    this.memberTransactionId = options.delegator().getTransactionId();
    setTimeout(timeoutMillis);
    this.listener = listener;
    this.renewal = new IdRenewal(context, onRenewalDue);
    this.recoveryDelay = new RecoveryDelay(context);
    this.admission = Admission.createExempt(context);
  }

  /** Makes all later lock requests expire after {@code timeoutMillis}. */
  void setTimeout(long timeoutMillis) {
    deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    maxExpiryMillis =
        memberTransactionId.isEmpty()
            ? Long.MAX_VALUE
            : context.clock().getMillis() + timeoutMillis;
    if (openAttempt != null) {
      openAttempt.setExpiresAtMillis(computeExpiryMillis());
    }
  }

  private long computeExpiryMillis() {
    return Math.min(
        maxExpiryMillis,
        context.clock().getMillis() + deadlineMillis - context.getMonotonicMillis());
  }

  /** Sets the priority and the read mode, which need a connected client. */
  void start() {
    priority = context.clock().getTimestamp();
    if (context.requester().getRoundTrip().getMeanMillis() > MAX_LOCKING_ROUND_TRIP_MILLIS
        && !context.requester().hasRecentOverload()) {
      readMode = ReadMode.OPTIMISTIC;
    } else if (MemberRights.hasPartialRights(context.environment().network().getLocalPrincipal())) {
      readMode = ReadMode.DELEGATED;
    }
  }

  @Nullable Attempt getOpenAttempt() {
    return openAttempt;
  }

  Attempt createAttempt() {
    checkState(openAttempt == null, "transaction %s already has an open attempt", id);
    AttemptPlan plan =
        new AttemptPlan(
            ByteString.copyFrom(id.toByteArray()),
            priority,
            computeExpiryMillis(),
            recoveryDelay.getMillis(),
            abandonedNonce,
            snapshotTimestamp,
            admission,
            /* isUnprompted= */ false,
            memberTransactionId,
            options.permitsStagedCommit());
    openAttempt = new Attempt(context, plan, listener);
    return openAttempt;
  }

  /**
   * Passes the open attempt, or a new one that is about to send changes of {@code changedKeys}. A
   * new one first waits for the key that stopped an earlier one.
   *
   * @param findQueueEntry returns the lock that the caller needs on a key, or null if it may need
   *     none
   */
  void acquireAttempt(
      Set<ByteString> changedKeys,
      Function<ByteString, LockRequest.@Nullable Entry> findQueueEntry,
      Consumer<Attempt> next) {
    if (openAttempt != null) {
      next.accept(openAttempt);
      return;
    }
    Attempt created = createAttempt();
    LockRequest.Entry entry = contention == null ? null : findQueueEntry.apply(contention.key());
    boolean isBlocked = contention != null && contention.kind() == Kind.BLOCKED;
    Runnable step = () -> next.accept(created);
    created.lockReceiptBefore(
        entry != null && entry.hasChange()
            ? Sets.union(changedKeys, ImmutableSet.of(entry.getKey()))
            : changedKeys,
        entry == null ? step : () -> created.waitForKey(entry, isBlocked, step));
  }

  /** Lets the proposal go out with the changes, and shows the decision owners a live ID. */
  void lockReceipt() {
    if (openAttempt == null) {
      createAttempt().readRecords(ReadPlan.RECEIPT, records -> {});
    }
  }

  /** Returns whether {@code keys} are read-locked, those in {@code valueKeys} with their values. */
  boolean holdsRecords(Set<ByteString> keys, Set<ByteString> valueKeys) {
    return Iterables.all(keys, key -> openAttempt != null && openAttempt.hasRecord(key, valueKeys));
  }

  /** See {@link Attempt#release}. Does nothing without an open attempt. */
  void releaseAttempt(boolean isDeclined) {
    if (openAttempt != null) {
      openAttempt.release(isDeclined);
      removeAttempt();
    }
  }

  /** Records that the open attempt has ended. */
  void removeAttempt() {
    abandonedNonce = requireNonNull(openAttempt).getNonce();
    openAttempt = null;
  }

  /** Leaves the locks to a delegate, which those of this client would block. */
  void stopLocking() {
    if (openAttempt != null) {
      renewal.restartInterval();
    }
    releaseAttempt(/* isDeclined= */ false);
    renewal.cancelTimer();
    if (readMode != ReadMode.DELEGATED) {
      readMode = ReadMode.SNAPSHOT;
    }
  }

  /** Makes this client read in {@code mode}, because the records are too large for a delegate. */
  void stopDelegatedReads(ReadMode mode) {
    hasLargeReads = true;
    readMode = mode;
  }

  /** Makes a delegate lock {@code key} for the rerun, with all other reads if they fit. */
  void recordStaleRead(ByteString key) {
    failedKeys.add(key);
    readMode = hasLargeReads ? ReadMode.SNAPSHOT : ReadMode.DELEGATED;
  }

  /** Returns the {@code keys} of this client's snapshot that a delegate has to lock first. */
  Set<ByteString> selectStaleKeys(Set<ByteString> keys) {
    return hasLargeReads && readMode == ReadMode.SNAPSHOT
        ? Sets.intersection(keys, failedKeys).immutableCopy()
        : ImmutableSet.of();
  }

  /** Aborts the ID in the background, if an attempt has made it known to any owner. */
  void abortRefusedId() {
    if (abandonedNonce != 0) {
      ReceiptAbort.abortRefusedId(context, id, RecoveryDelay.MIN_MILLIS, abandonedNonce);
    }
  }

  void close() {
    renewal.cancelTimer();
    if (openAttempt != null) {
      openAttempt.close();
    }
  }

  IdRenewal getRenewal() {
    return renewal;
  }

  RecoveryDelay getRecoveryDelay() {
    return recoveryDelay;
  }

  Map<ByteString, Record> getKnownRecords() {
    return knownRecords;
  }

  Set<ByteString> getFailedKeys() {
    return failedKeys;
  }

  Admission getAdmission() {
    return admission;
  }

  void setAdmission(Admission admission) {
    this.admission = admission;
  }

  ReadMode getReadMode() {
    return readMode;
  }

  void setReadMode(ReadMode readMode) {
    this.readMode = readMode;
  }

  @Nullable AttemptFailure getContention() {
    return contention;
  }

  void setContention(AttemptFailure failure) {
    contention = failure;
  }

  void setSnapshotTimestamp(long snapshotTimestamp) {
    this.snapshotTimestamp = snapshotTimestamp;
  }
}
