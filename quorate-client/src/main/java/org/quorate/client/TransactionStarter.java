package org.quorate.client;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.api.CredentialException;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.TransactionBody;

/**
 * Starts one call of a transaction, unless its ID is dated more than the retention period ahead.
 * The receipt of such an ID could stay for centuries.
 *
 * <p>Such an ID is an error and not {@code Refused}, because a clock cannot prove that no other
 * call has committed it (R1, R9). An ID that matches the local clock passes, so a client with a
 * wrong clock can use the IDs that it created offline.
 */
final class TransactionStarter {
  private final ClientConnection connection;
  private final TransactionId id;
  private final long timeoutMillis;
  private final TransactionBody body;

  TransactionStarter(
      ClientConnection connection, TransactionId id, long timeoutMillis, TransactionBody body) {
    this.connection = connection;
    this.id = id;
    this.timeoutMillis = timeoutMillis;
    this.body = body;
  }

  /** Returns the result, or a future that fails with {@link IllegalArgumentException}. */
  CompletableFuture<TransactionResult> startCall() {
    return connection
        .<Supplier<TransactionResult>>startOperation(
            () -> new TransactionResult.Unknown(id), timeoutMillis, this::checkIdAndRun)
        .exceptionally(this::rethrowFailure)
        .thenApply(result -> explainResult(result.get()));
  }

  private Supplier<TransactionResult> rethrowFailure(Throwable failure) {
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

  private void checkIdAndRun(
      ClientSession session, Consumer<Supplier<TransactionResult>> callback) {
    if (computeLeadMillis(session) <= connection.getRetentionMillis()) {
      runTransaction(session, timeoutMillis, callback);
      return;
    }
    // The local clock may be behind, so only network time can reject the ID.
    long deadlineMillis = connection.getScheduler().getMonotonicMillis() + timeoutMillis;
    session.synchronizeClock(
        timeoutMillis,
        isSynchronized -> {
          long leadMillis = computeLeadMillis(session);
          if (!isSynchronized) {
            callback.accept(() -> new TransactionResult.Unknown(id));
          } else if (leadMillis > connection.getRetentionMillis()) {
            callback.accept(
                () -> {
                  throw createFutureIdError(leadMillis);
                });
          } else {
            long nowMillis = connection.getScheduler().getMonotonicMillis();
            runTransaction(session, Math.max(deadlineMillis - nowMillis, 0), callback);
          }
        });
  }

  private void runTransaction(
      ClientSession session, long remainingMillis, Consumer<Supplier<TransactionResult>> callback) {
    session
        .getCoordinator()
        .runTransaction(id, remainingMillis, body, result -> callback.accept(() -> result));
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
            + " s; this call sent nothing");
  }
}
