package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.RegisterRequest;

/**
 * Creates the requests of one attempt, and keeps the timestamps that they have promised.
 *
 * <p>Invariant: neither {@code readBound} nor {@code minTimestamp} falls.
 */
final class AttemptRequests {
  /** A waiter needs a validation if its predecessor commits later. See journal/validation.md. */
  private static final int READ_BOUND_ROUND_TRIP_COUNT = 4;

  private final PeerContext context;
  private final AttemptPlan plan;
  private final AttemptOwners owners;
  private final long nonce;
  private final long attemptId;

  /** The bound of the first request for each record's read lock. */
  private final Map<ByteString, Long> firstBoundsByKey = new LinkedHashMap<>();

  /** The read bound of the latest request for read locks, or the newest timestamp read since. */
  private long readBound;

  /** The lowest commit timestamp that the requests sent and the grants counted permit. */
  private long minTimestamp;

  private boolean mayQueue;

  AttemptRequests(PeerContext context, AttemptPlan plan, AttemptOwners owners) {
    this.context = context;
    this.plan = plan;
    this.owners = owners;
    this.nonce = context.environment().createId();
    this.attemptId = AttemptIds.computeAttemptId(plan.transactionId(), nonce);
    this.minTimestamp = context.clock().advanceCommitFloor();
    this.readBound = minTimestamp;
  }

  long getNonce() {
    return nonce;
  }

  long getAttemptId() {
    return attemptId;
  }

  Set<ByteString> getReadKeys() {
    return firstBoundsByKey.keySet();
  }

  /** A later, higher bound does not hold the locks that are already queued behind this attempt. */
  long getFirstReadBound(ByteString key) {
    return requireNonNull(firstBoundsByKey.get(key));
  }

  long getReadBound() {
    return readBound;
  }

  void raiseReadBound(long timestamp) {
    readBound = Math.max(readBound, timestamp);
  }

  void raiseMinTimestamp(long timestamp) {
    minTimestamp = Math.max(minTimestamp, timestamp);
  }

  /** Sets {@code LockRequest.may_queue} in all further requests. */
  void permitQueueing() {
    mayQueue = true;
  }

  /** Follows the round trip, so that owners that fall behind get fewer messages (R11). */
  int getRecoveryDelayMillis() {
    return (int) Math.max(plan.recoveryDelayMillis(), context.getSlowRoundTripMillis());
  }

  /** Returns a timestamp that readers who start now are unlikely to pass before a vote lands. */
  long computeVoteTimestamp() {
    return context.clock().getTimestamp() + getRoundTripMicros() * 2 / 3;
  }

  /**
   * Returns a request for read locks on {@code keys}. Readers pass them until the commit is due.
   */
  LockRequest.Builder createReadRequest(Set<ByteString> keys) {
    LockRequest.Builder request =
        createLockRequest(context.clock().getTimestamp() + 2 * getRoundTripMicros());
    raiseReadBound(
        context.clock().getTimestamp() + READ_BOUND_ROUND_TRIP_COUNT * getRoundTripMicros());
    for (ByteString key : Sets.filter(keys, candidate -> !Keys.isReceiptKey(candidate))) {
      firstBoundsByKey.putIfAbsent(key, readBound);
    }
    return request.setReadBound(readBound).setSnapshotTimestamp(plan.snapshotTimestamp());
  }

  /** Returns a request without entries, and rules out a commit below {@code timestamp}. */
  LockRequest.Builder createLockRequest(long timestamp) {
    raiseMinTimestamp(timestamp);
    return LockRequest.newBuilder()
        .setTransactionId(plan.transactionId())
        .setAttemptId(attemptId)
        .setAttemptNonce(nonce)
        .setPriority(plan.priority())
        .setTimestamp(minTimestamp)
        .setRecoveryDelayMillis(getRecoveryDelayMillis())
        .setAbandonedAttemptNonce(plan.abandonedAttemptNonce())
        .setLearner(owners.getLearner())
        .setMemberTransactionId(plan.memberTransactionId())
        .setMayQueue(mayQueue);
  }

  /** Snapshots pass the read locks of an attempt that is still waiting, and has sent no changes. */
  Progress createProgress(boolean hasSentChanges) {
    Progress.Builder progress =
        Progress.newBuilder()
            .setTransactionId(plan.transactionId())
            .setAttemptId(attemptId)
            .setAttemptNonce(nonce)
            .setRecoveryDelayMillis(getRecoveryDelayMillis())
            .setLearner(owners.getLearner());
    if (!hasSentChanges) {
      raiseMinTimestamp(computeVoteTimestamp());
      progress.setMinTimestamp(minTimestamp);
    }
    return progress.build();
  }

  RegisterRequest.Builder createRegisterRequest(long ballot) {
    return RegisterRequest.newBuilder()
        .setTransactionId(plan.transactionId())
        .setAttemptId(attemptId)
        .setAttemptNonce(nonce)
        .setBallot(ballot);
  }

  OutcomeRequest.Builder createRecoveryRequest() {
    return OutcomeRequest.newBuilder()
        .setTransactionId(plan.transactionId())
        .setAttemptId(attemptId)
        .setAttemptNonce(nonce)
        .setStartsRecovery(true)
        .setEvidenceCopyCount(context.getCopyCount());
  }

  private long getRoundTripMicros() {
    return (context.requester().getRoundTrip().getMeanMillis() + 2) * 1_000;
  }

  /** Nobody can ask for the outcome of a delegate's own ID, so that one needs no report. */
  AttemptOutcome.Builder createAnnouncement(AttemptOutcome outcome, Peer owner) {
    return outcome.toBuilder()
        .clearEntries()
        .setAttemptNonce(getNonce())
        .setNeedsReport(
            outcome.getNeedsReport()
                && plan.memberTransactionId().isEmpty()
                && owners.isReporter(owner));
  }
}
