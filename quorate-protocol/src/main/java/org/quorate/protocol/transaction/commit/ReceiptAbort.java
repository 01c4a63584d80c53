package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Records;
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
    runAttempt(
        context,
        id,
        recoveryDelayMillis,
        abandonedAttemptNonce,
        /* isUnprompted= */ false,
        isSettled -> {});
  }

  /**
   * Aborts {@code id} unless the owners have recently heard from one of its calls.
   *
   * @param onEnd gets whether the ID has a receipt or has expired
   */
  public static void abortSilentId(
      PeerContext context, TransactionId id, int recoveryDelayMillis, Consumer<Boolean> onEnd) {
    runAttempt(
        context,
        id,
        recoveryDelayMillis,
        /* abandonedAttemptNonce= */ 0,
        /* isUnprompted= */ true,
        onEnd);
  }

  private static void runAttempt(
      PeerContext context,
      TransactionId id,
      int recoveryDelayMillis,
      long abandonedAttemptNonce,
      boolean isUnprompted,
      Consumer<Boolean> onEnd) {
    AtomicReference<Timer> attempt = new AtomicReference<>(Timer.NONE);
    Timer timeout =
        context.schedule(
            LOCK_EXPIRY_MILLIS,
            () -> {
              requireNonNull(attempt.get()).cancel();
              onEnd.accept(false);
            });
    attempt.set(
        startAttempt(
            context,
            ByteString.copyFrom(id.toByteArray()),
            recoveryDelayMillis,
            abandonedAttemptNonce,
            isUnprompted,
            /* isRepeated= */ false,
            (outcome, failure) -> {
              timeout.cancel();
              onEnd.accept(
                  Records.isCommit(outcome.getDecision())
                      || outcome.hasReceiptAborted()
                      || outcome.getExpired()
                      || failure.kind() == AttemptFailure.Kind.EXPIRED);
            }));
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
            /* permitsStagedCommit= */ false);
    Attempt attempt = new Attempt(context, plan, listener);
    if (isRepeated) {
      attempt.markWaited();
    }
    attempt.commitAbort(Receipt.newBuilder().setAborted(true));
    return attempt::close;
  }
}
