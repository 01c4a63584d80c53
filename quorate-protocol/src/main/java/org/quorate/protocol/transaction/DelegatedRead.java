package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.wire.Record;

/** One read of a member's function, whose keys a delegate locks. */
final class DelegatedRead implements ResultValidator {
  private final TransactionCall call;
  private final PeerContext context;
  private final CallAttempts attempts;
  private final Delegation delegation;
  private final BodyExecution execution;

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
    delegation.readRecords(
        keys,
        execution.getDeclaredKeys(),
        attempts.getKnownRecords(),
        attempts.getAdmission(),
        records -> {
          if (records == null) {
            stopDelegatedReads(keys);
            call.retryStep();
          } else {
            isOrdered = keys.size() == 1;
            onRecords.accept(records);
          }
        },
        result -> call.handleDelegated(result, ImmutableSet.of()));
  }

  /** Makes the member read {@code keys} itself, because they are too large for a delegate. */
  private void stopDelegatedReads(Set<ByteString> keys) {
    attempts.setReadMode(execution.canLock(keys) ? ReadMode.LOCKING : ReadMode.SNAPSHOT);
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
