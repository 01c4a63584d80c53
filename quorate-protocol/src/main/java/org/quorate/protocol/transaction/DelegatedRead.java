package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.wire.Record;

/**
 * One read of a member's function, whose keys a delegate locks. The member also reads a snapshot,
 * which usually arrives one round trip before the delegate's records. The function gets the first
 * of the two, and the delegate compares it with its locked records before any result.
 */
final class DelegatedRead implements ResultValidator {
  private final TransactionCall call;
  private final PeerContext context;
  private final CallAttempts attempts;
  private final Delegation delegation;
  private final BodyExecution execution;

  private @Nullable OrderedRead snapshot;

  /** Whether the records agree with real time, whatever has become of the delegate's locks. */
  private boolean isOrdered;

  DelegatedRead(
      TransactionCall call,
      PeerContext context,
      CallAttempts attempts,
      Delegation delegation,
      BodyExecution execution) {
    this.call = call;
    this.context = context;
    this.attempts = attempts;
    this.delegation = delegation;
    this.execution = execution;
  }

  /** Passes the records of {@code keys}, which include those of the execution's earlier reads. */
  void start(Set<ByteString> keys, Consumer<Map<ByteString, Record>> onRecords) {
    if (!delegation.hasDiscardedExecution()
        && context.isWideArea()
        && !context.requester().hasRecentOverload()
        && Iterables.all(keys, key -> !context.routes().findOwners(key).isEmpty())) {
      startSnapshot(keys, onRecords);
    }
    delegation.readRecords(
        keys,
        execution.getDeclaredKeys(),
        execution.getCredits(),
        attempts.getKnownRecords(),
        attempts.getAdmission(),
        records -> {
          if (records == null) {
            stopDelegatedReads(keys);
            call.retryStep();
          } else {
            call.setOperation(Timer.NONE);
            isOrdered = keys.size() == 1;
            onRecords.accept(records);
          }
        },
        result -> call.handleDelegated(result, ImmutableSet.of()));
  }

  private void startSnapshot(Set<ByteString> keys, Consumer<Map<ByteString, Record>> onRecords) {
    snapshot =
        new OrderedRead(
            context,
            keys,
            records -> {
              // Behind a rival, the delegate locks a later version than the snapshot has.
              if (records != null
                  && !records.isEmpty()
                  && !requireNonNull(snapshot).hasLockedKey()) {
                context.countEvent("delegated_reads_from_snapshots");
                delegation.cancelStep();
                isOrdered = requireNonNull(snapshot).isValidated();
                onRecords.accept(records);
              }
            });
    snapshot.skipValidation();
    snapshot.limitValueBytes(0);
    call.setOperation(snapshot::cancel);
    snapshot.start(Admission.createDelegated(context, attempts.getAdmission().getRank()));
  }

  /** Makes the member read {@code keys} itself, because they are too large for a delegate. */
  private void stopDelegatedReads(Set<ByteString> keys) {
    call.getRetryPlan().recordLargeRead(execution.canLock(keys));
  }

  /** Returns whether a refusal may rest on the execution's reads. */
  boolean isValidated() {
    return isOrdered || execution.getReadRecords().isEmpty() || delegation.hasValidatedReads();
  }

  /** The call stops the check when it discards the execution. */
  @Override
  public Timer validateResult(Set<ByteString> keys, Consumer<@Nullable AttemptFailure> callback) {
    delegation.validateReads(
        execution.getReadRecords(),
        isCurrent -> {
          if (isCurrent == null) {
            stopDelegatedReads(keys);
          }
          boolean hasPassed = Boolean.TRUE.equals(isCurrent);
          context.countEvent(
              hasPassed ? "delegated_validations_passed" : "delegated_validations_failed");
          callback.accept(hasPassed ? null : new AttemptFailure(AttemptFailure.Kind.CONFLICT));
        });
    return Timer.NONE;
  }
}
