package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.runtime.Scheduler;

/** Runs commits and resolutions within one timeout, and keeps their IDs in the outbox meanwhile. */
final class TransactionCalls {
  private final ClientConnection connection;
  private final @Nullable TransactionOutbox outbox;
  private final long timeoutMillis;

  /** Creates an ID for the given keys. */
  private final Function<Collection<String>, TransactionId> idSource;

  TransactionCalls(
      ClientConnection connection,
      @Nullable TransactionOutbox outbox,
      long timeoutMillis,
      Function<Collection<String>, TransactionId> idSource) {
    this.connection = connection;
    this.outbox = outbox;
    this.timeoutMillis = timeoutMillis;
    this.idSource = idSource;
  }

  /** Returns the blocking part of a call, which creates its own ID if {@code id} is null. */
  Supplier<TransactionResult> prepareFunction(
      @Nullable TransactionId id, TransactionFunction function) {
    connection.checkCallable();
    TransactionRunner runner =
        new TransactionRunner(
            connection,
            function,
            timeoutMillis,
            (keys, remainingMillis) ->
                storeId(id == null ? idSource.apply(keys) : id, remainingMillis));
    return () -> {
      if (id != null) {
        runner.startCall(ImmutableList.of());
      }
      return runner.interpretResult(
          recordResult(runner::runTransaction, id, runner::getRemainingMillis));
    };
  }

  void checkRequest(TransactionRequest request) {
    connection.checkCallable();
    Objects.requireNonNull(request, "request");
    FunctionScope.captureCheck(connection).accept(listKeys(request));
  }

  private static Set<String> listKeys(TransactionRequest request) {
    return Sets.union(request.getWrites().keySet(), request.getExpectedVersions().keySet());
  }

  /** Returns the milliseconds that remain of a timeout that starts now. */
  LongSupplier startTimeout() {
    Scheduler scheduler = connection.getScheduler();
    long deadlineMillis = scheduler.getMonotonicMillis() + timeoutMillis;
    return () -> Math.max(deadlineMillis - scheduler.getMonotonicMillis(), 0);
  }

  TransactionResult runCommit(TransactionId id, TransactionRequest request) {
    LongSupplier remainingMillis = startTimeout();
    storeId(id, remainingMillis);
    return recordResult(
        () -> ClientConnection.waitForResult(startCommit(id, request, remainingMillis.getAsLong())),
        id,
        remainingMillis);
  }

  private TransactionId storeId(TransactionId id, LongSupplier remainingMillis) {
    connection.checkOwnId(id, remainingMillis.getAsLong());
    if (outbox != null) {
      outbox.storeId(id, null, remainingMillis.getAsLong());
    }
    return id;
  }

  /**
   * Runs {@code call}, and releases its ID from the outbox unless the outcome is unknown.
   *
   * @param givenId null if the call creates its own ID, which is never rejected
   */
  private TransactionResult recordResult(
      Supplier<TransactionResult> call,
      @Nullable TransactionId givenId,
      LongSupplier remainingMillis) {
    TransactionResult result;
    try {
      result = call.get();
    } catch (IllegalArgumentException rejection) {
      // The ID has committed another request, or is dated too far ahead to be sent.
      if (givenId != null) {
        finishId(givenId, remainingMillis);
      }
      throw rejection;
    }
    if (!(result instanceof TransactionResult.Unknown)) {
      finishId(result.id(), remainingMillis);
    }
    return result;
  }

  private void finishId(TransactionId id, LongSupplier remainingMillis) {
    if (outbox != null) {
      outbox.finishId(id, remainingMillis.getAsLong());
    }
  }

  Outcome runResolution(TransactionId id, LongSupplier remainingMillis) {
    Outcome outcome =
        ClientConnection.waitForResult(startResolution(id, remainingMillis.getAsLong()));
    if (outcome != Outcome.UNKNOWN) {
      finishId(id, remainingMillis);
    }
    return outcome;
  }

  CompletableFuture<TransactionResult> startCommit(
      TransactionId id, TransactionRequest request, long remainingMillis) {
    RequestBody body = new RequestBody(request);
    WaitingFunctions functions = WaitingFunctions.INSTANCE;
    long startSequence = functions.drawSequence();
    return new TransactionStarter(connection, id, remainingMillis)
        .startCall(body)
        .thenApply(
            result -> {
              functions.recordResult(connection, startSequence, listKeys(request), result);
              return body.checkResult(result);
            });
  }

  CompletableFuture<Outcome> startResolution(TransactionId id, long remainingMillis) {
    return new TransactionStarter(connection, id, remainingMillis).startResolution();
  }

  /** Resolves an ID of the outbox, which a clock that has since been corrected may have dated. */
  CompletableFuture<Outcome> startStoredResolution(TransactionId id, long remainingMillis) {
    return connection.startOperation(
        Outcome.UNKNOWN,
        remainingMillis,
        (session, callback) ->
            session.getCoordinator().resolveOutcome(id, remainingMillis, callback));
  }
}
