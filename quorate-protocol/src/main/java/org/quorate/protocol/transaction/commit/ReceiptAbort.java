package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Receipt;

/** A single attempt to commit an aborted receipt, for a caller that schedules its own retries. */
public final class ReceiptAbort {
  private static final long LOCK_EXPIRY_MILLIS = 10_000;

  private ReceiptAbort() {}

  /**
   * Starts the attempt, and returns a handle that stops it.
   *
   * @param onEnd runs when the attempt has committed or was abandoned
   */
  public static Timer startAttempt(
      PeerContext context, ByteString transactionId, int recoveryDelayMillis, Runnable onEnd) {
    context.countEvent("abort_attempts");
    AttemptPlan plan =
        new AttemptPlan(
            transactionId,
            /* priority= */ context.clock().getTimestamp(),
            context.clock().getMillis() + LOCK_EXPIRY_MILLIS,
            recoveryDelayMillis,
            /* abandonedAttemptNonce= */ 0,

            /* snapshotTimestamp= */ 0,
            Admission.createExempt(context));
    Attempt attempt = new Attempt(context, plan, (outcome, failure) -> onEnd.run());
    attempt.commit(Receipt.newBuilder().setAborted(true), ImmutableMap.of(), ImmutableMap.of());
    return attempt::close;
  }
}
