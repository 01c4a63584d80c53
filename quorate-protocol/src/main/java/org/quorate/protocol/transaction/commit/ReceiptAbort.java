package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.quorate.api.TransactionId;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Receipt;

/** A single attempt to commit an aborted receipt, for a caller that schedules its own retries. */
public final class ReceiptAbort {
  private static final long LOCK_EXPIRY_MILLIS = 10_000;

  private ReceiptAbort() {}

  /**
   * Aborts the ID of a call that has just been refused. The decision owners would otherwise do that
   * 15 s later, too late for their admission limit to see the cost. They still do if this fails.
   *
   * @param abandonedAttemptNonce that of the call's last attempt, whose release may be in flight
   */
  public static void abortRefusedId(
      PeerContext context, TransactionId id, int recoveryDelayMillis, long abandonedAttemptNonce) {
    ByteString transactionId = ByteString.copyFrom(id.toByteArray());
    AtomicReference<Timer> attempt = new AtomicReference<>(Timer.NONE);
    Timer timeout =
        context.schedule(LOCK_EXPIRY_MILLIS, () -> requireNonNull(attempt.get()).cancel());
    attempt.set(
        startAttempt(
            context,
            transactionId,
            recoveryDelayMillis,
            abandonedAttemptNonce,
            /* isUnprompted= */ false,
            /* isRepeated= */ false,
            (outcome, failure) -> timeout.cancel()));
  }

  /**
   * Starts the attempt of an owner whose timer has expired, and returns a handle that stops it.
   *
   * @param isRepeated whether an earlier abort may have failed, so that no time is left for a loss
   * @param onEnd runs when the attempt has committed or was abandoned, with true if owners have
   *     refused it as {@code LATE}
   */
  public static Timer startAttempt(
      PeerContext context,
      ByteString transactionId,
      int recoveryDelayMillis,
      boolean isRepeated,
      Consumer<Boolean> onEnd) {
    return startAttempt(
        context,
        transactionId,
        recoveryDelayMillis,
        /* abandonedAttemptNonce= */ 0,
        /* isUnprompted= */ true,
        isRepeated,
        (outcome, failure) ->
            onEnd.accept(
                failure.kind() == AttemptFailure.Kind.CONFLICT && !failure.key().isEmpty()));
  }

  private static Timer startAttempt(
      PeerContext context,
      ByteString transactionId,
      int recoveryDelayMillis,
      long abandonedAttemptNonce,
      boolean isUnprompted,
      boolean isRepeated,
      Attempt.Listener listener) {
    context.countEvent("abort_attempts");
    AttemptPlan plan =
        new AttemptPlan(
            transactionId,
            /* priority= */ context.clock().getTimestamp(),
            context.clock().getMillis() + LOCK_EXPIRY_MILLIS,
            recoveryDelayMillis,
            abandonedAttemptNonce,
            /* snapshotTimestamp= */ 0,
            Admission.createExempt(context),
            isUnprompted,
            /* memberTransactionId= */ ByteString.EMPTY,
            /* reportedBreaks= */ new HashMap<>());
    Attempt attempt = new Attempt(context, plan, listener);
    if (isRepeated) {
      attempt.markWaited();
    }
    attempt.commitAbort(Receipt.newBuilder().setAborted(true));
    return attempt::close;
  }
}
