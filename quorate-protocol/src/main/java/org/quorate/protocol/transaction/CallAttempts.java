package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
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
 * The attempts of one call, and the timestamps and records that each passes on to the next.
 *
 * <p>Invariant: at most one attempt is open.
 */
final class CallAttempts {
  private final PeerContext context;
  private final TransactionId id;
  private final CallOptions options;
  private final ByteString memberTransactionId;

  private final Attempt.Listener listener;
  private final IdRenewal renewal;
  private final RetryPlan retryPlan;

  /** The latest version read of each key whose value was needed. It spares a second download. */
  private final Map<ByteString, Record> knownRecords = new HashMap<>();

  private long deadlineMillis;

  /** In network time. A suspend stops {@link #deadlineMillis}, but must not extend a delegation. */
  private long maxExpiryMillis;

  private Admission admission;
  private long priority;
  private long abandonedNonce;
  private long snapshotTimestamp;

  private @Nullable Attempt openAttempt;

  /** Runs {@code onRenewalDue} when the ID needs a lock request. See {@link IdRenewal}. */
  CallAttempts(
      PeerContext context,
      TransactionId id,
      CallOptions options,
      RetryPlan retryPlan,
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
    this.retryPlan = retryPlan;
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
    retryPlan.selectReadMode(
        context.environment().network().getLocalPrincipal(),
        context.requester().getRoundTrip().getMeanMillis(),
        context.requester().hasRecentOverload());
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
            retryPlan.getRecoveryDelayMillis(),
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
    AttemptFailure contention = retryPlan.getContention();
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
    retryPlan.recordDelegation();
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

  ByteString getReceiptKey() {
    return Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
  }

  IdRenewal getRenewal() {
    return renewal;
  }

  Map<ByteString, Record> getKnownRecords() {
    return knownRecords;
  }

  Admission getAdmission() {
    return admission;
  }

  void setAdmission(Admission admission) {
    this.admission = admission;
  }

  void setSnapshotTimestamp(long snapshotTimestamp) {
    this.snapshotTimestamp = snapshotTimestamp;
  }
}
