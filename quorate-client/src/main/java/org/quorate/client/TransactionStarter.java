package org.quorate.client;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.quorate.api.CredentialException;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.Coordinator;

/**
 * Starts one call or resolution of a transaction, unless its ID is dated more than the retention
 * period ahead. The receipt of such an ID could stay for centuries.
 *
 * <p>Such an ID is an error and not {@code Refused}, because a clock cannot prove that no other
 * call has committed it (R1, R9). An ID that matches the local clock passes, so a client with a
 * wrong clock can use the IDs that it created offline.
 */
final class TransactionStarter {
  private final ClientConnection connection;
  private final TransactionId id;
  private final long timeoutMillis;

  TransactionStarter(ClientConnection connection, TransactionId id, long timeoutMillis) {
    this.connection = connection;
    this.id = id;
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns the result, or a future that fails with {@link IllegalArgumentException}. */
  CompletableFuture<TransactionResult> startCall(CallSpec spec, CommitGate gate) {
    return connection
        .<Supplier<TransactionResult>>startOperation(
            () -> new TransactionResult.Unknown(id),
            timeoutMillis,
            (session, callback) -> checkIdAndRun(session, spec, callback))
        .exceptionally(failure -> handleFailure(failure, gate))
        .thenApply(result -> explainResult(result.get()));
  }

  /** Like {@link #startCall}, for a resolution. A recorded outcome is returned for any date. */
  CompletableFuture<Outcome> startResolution() {
    return connection
        .<Supplier<Outcome>>startOperation(
            () -> Outcome.UNKNOWN, timeoutMillis, this::checkIdAndResolve)
        .thenApply(Supplier::get);
  }

  private Supplier<TransactionResult> handleFailure(Throwable failure, CommitGate gate) {
    if (failure instanceof IncompatibleVersionException && !gate.tryWithdraw()) {
      return () -> new TransactionResult.Unknown(id);
    }
    throw failure instanceof CredentialException rejection
        ? rejection.withTransactionId(id)
        : new CompletionException(failure);
  }

  private TransactionResult explainResult(TransactionResult result) {
    return result instanceof TransactionResult.Refused refused
            && refused.reason() == RefusalReason.UNAVAILABLE
        ? new TransactionResult.Refused(
            id, refused.reason(), connection.explainProblem(refused.detail()))
        : result;
  }

  /**
   * Passes the remaining timeout to {@code onAccepted} or {@code onRejected}, or runs {@code
   * onUnavailable} if no node tells the time.
   */
  private void checkId(
      ClientSession session,
      LongConsumer onAccepted,
      LongConsumer onRejected,
      Runnable onUnavailable) {
    if (computeLeadMillis(session) <= connection.getRetentionMillis()) {
      onAccepted.accept(timeoutMillis);
      return;
    }
    // The local clock may be behind, so only network time can reject the ID.
    long deadlineMillis = connection.getScheduler().getMonotonicMillis() + timeoutMillis;
    session.synchronizeClock(
        timeoutMillis,
        isSynchronized -> {
          long remainingMillis =
              Math.max(deadlineMillis - connection.getScheduler().getMonotonicMillis(), 0);
          if (!isSynchronized) {
            onUnavailable.run();
          } else if (computeLeadMillis(session) > connection.getRetentionMillis()) {
            onRejected.accept(remainingMillis);
          } else {
            onAccepted.accept(remainingMillis);
          }
        });
  }

  private void checkIdAndRun(
      ClientSession session, CallSpec spec, Consumer<Supplier<TransactionResult>> callback) {
    checkId(
        session,
        remainingMillis ->
            session
                .getCoordinator()
                .runTransaction(id, remainingMillis, spec, result -> callback.accept(() -> result)),
        remainingMillis -> callback.accept(createRejection(session)),
        () -> callback.accept(() -> new TransactionResult.Unknown(id)));
  }

  private void checkIdAndResolve(ClientSession session, Consumer<Supplier<Outcome>> callback) {
    Coordinator coordinator = session.getCoordinator();
    Runnable onUnavailable = () -> callback.accept(() -> Outcome.UNKNOWN);
    checkId(
        session,
        remainingMillis ->
            coordinator.resolveOutcome(
                id, remainingMillis, outcome -> callback.accept(() -> outcome)),
        remainingMillis ->
            coordinator.peekDecidedOutcome(
                id,
                remainingMillis,
                outcome ->
                    callback.accept(
                        outcome == Outcome.UNKNOWN ? createRejection(session) : () -> outcome),
                onUnavailable),
        onUnavailable);
  }

  private <T> Supplier<T> createRejection(ClientSession session) {
    long leadMillis = computeLeadMillis(session);
    return () -> {
      throw createFutureIdError(leadMillis);
    };
  }

  /** Returns how far the ID is ahead of the later of network time and the local clock. */
  private long computeLeadMillis(ClientSession session) {
    long nowMillis =
        Math.max(
            session.getContext().clock().getIdMillis(),
            connection.getScheduler().getWallClockMillis());
    return Keys.getCreationMillis(ByteString.copyFrom(id.toByteArray())) - nowMillis;
  }

  private IllegalArgumentException createFutureIdError(long leadMillis) {
    return new IllegalArgumentException(
        "transaction ID "
            + id
            + " is dated "
            + leadMillis / 1_000
            + " s ahead of network time, more than the retention period of "
            + connection.getRetentionMillis() / 1_000
            + " s; this call changed nothing");
  }
}
