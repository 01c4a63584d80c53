package org.quorate.client;

import com.google.common.collect.ImmutableList;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Outcome;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.PhaseObserver.Phase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs commits and resolutions within one timeout, and keeps their IDs in the outbox meanwhile. */
final class TransactionCalls {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionCalls.class);

  private final ClientTransport transport;
  private final @Nullable TransactionOutbox outbox;
  private final UnknownIdResolver unknownIds;
  private final long timeoutMillis;
  private final @Nullable Consumer<TransactionTimings> timingListener;

  TransactionCalls(
      ClientTransport transport,
      @Nullable TransactionOutbox outbox,
      UnknownIdResolver unknownIds,
      long timeoutMillis,
      @Nullable Consumer<TransactionTimings> timingListener) {
    this.transport = transport;
    this.outbox = outbox;
    this.unknownIds = unknownIds;
    this.timeoutMillis = timeoutMillis;
    this.timingListener = timingListener;
  }

  /** Returns the blocking part of a call, which creates its own ID if {@code id} is null. */
  Supplier<TransactionResult> prepareFunction(
      @Nullable TransactionId id, TransactionFunction function) {
    transport.checkRecordAccess();
    TimingRecorder timings = new TimingRecorder();
    TransactionRunner runner =
        new TransactionRunner(
            transport,
            function,
            timeoutMillis,
            /* hasGivenId= */ id != null,
            timings,
            id == null
                ? createIdSource(timings)
                : (keys, remainingMillis) -> storeId(id, timings, remainingMillis));
    return () -> {
      if (id != null) {
        runner.startCall(ImmutableList.of());
      }
      boolean wasUnknown = id != null && unknownIds.removeId(id);
      TransactionResult result;
      try {
        result = recordResult(runner::runTransaction, id, timings, runner::getRemainingMillis);
      } catch (RuntimeException rejection) {
        if (wasUnknown) {
          unknownIds.recordResult(new TransactionResult.Unknown(Objects.requireNonNull(id)));
        }
        throw rejection;
      }
      unknownIds.recordResult(result);
      return runner.interpretResult(result);
    };
  }

  /** Returns the source of one call's IDs. The call takes another only once the last is aborted. */
  private BiFunction<Collection<String>, LongSupplier, TransactionId> createIdSource(
      TimingRecorder timings) {
    AtomicReference<@Nullable TransactionId> latestId = new AtomicReference<>();
    return (keys, remainingMillis) -> {
      TransactionId id =
          ClientConnection.waitForResult(
              transport.startIdCreation(
                  TransportClient.checkKeys(keys), remainingMillis.getAsLong()));
      TransactionId abortedId = latestId.getAndSet(storeId(id, timings, remainingMillis));
      if (abortedId != null) {
        finishId(abortedId, remainingMillis);
      }
      return id;
    };
  }

  Submission checkRequest(TransactionRequest request) {
    transport.checkRecordAccess();
    Objects.requireNonNull(request, "request");
    Submission submission = new Submission.Request(request);
    FunctionScope.captureCheck(transport).accept(submission.listKeys());
    return submission;
  }

  Submission checkCall(String name, Map<String, ?> arguments) {
    transport.checkRecordAccess();
    FunctionScope.checkProcedureCall(transport);
    return new Submission.Procedure(ProcedureCall.createCall(name, arguments));
  }

  /** Returns the milliseconds that remain of a timeout that starts now. */
  LongSupplier startTimeout() {
    return new CallDeadline(timeoutMillis)::getRemainingMillis;
  }

  /** Creates an ID if {@code givenId} is null. */
  TransactionResult runCommit(@Nullable TransactionId givenId, Submission request) {
    LongSupplier remainingMillis = startTimeout();
    TimingRecorder timings = new TimingRecorder();
    TransactionId id =
        givenId != null
            ? storeId(givenId, timings, remainingMillis)
            : createIdSource(timings).apply(request.listKeys(), remainingMillis);
    return recordResult(
        () ->
            ClientConnection.waitForResult(
                startCommit(id, request, timings, remainingMillis.getAsLong())),
        id,
        timings,
        remainingMillis);
  }

  private TransactionId storeId(
      TransactionId id, TimingRecorder timings, LongSupplier remainingMillis) {
    transport.checkOwnId(id, remainingMillis.getAsLong());
    if (outbox != null) {
      timings.enterPhase(Phase.COMMIT);
      outbox.storeId(id, null, remainingMillis.getAsLong());
      timings.enterPhase(Phase.ROUTE);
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
      TimingRecorder timings,
      LongSupplier remainingMillis) {
    TransactionResult result;
    try {
      result = call.get();
    } catch (IllegalArgumentException | ForbiddenException rejection) {
      // The rejection may be a proxy's, and says nothing about an earlier call of the ID.
      if (givenId != null && outbox != null) {
        outbox.releaseId(givenId, remainingMillis.getAsLong());
      }
      throw rejection;
    }
    if (!(result instanceof TransactionResult.Unknown)) {
      finishId(result.id(), remainingMillis);
    }
    if (timingListener != null) {
      try {
        timingListener.accept(timings.getTimings(result.id()));
      } catch (RuntimeException exception) {
        LOGGER.warn("The timing listener failed for transaction {}", result.id(), exception);
      }
    }
    return result;
  }

  private void finishId(TransactionId id, LongSupplier remainingMillis) {
    if (outbox != null) {
      outbox.finishId(id, remainingMillis.getAsLong());
    }
  }

  Outcome runResolution(TransactionId id) {
    LongSupplier remainingMillis = startTimeout();
    Outcome outcome =
        ClientConnection.waitForResult(transport.startResolution(id, remainingMillis.getAsLong()));
    if (outcome != Outcome.UNKNOWN) {
      finishId(id, remainingMillis);
    }
    return outcome;
  }

  CompletableFuture<TransactionResult> startCommit(
      TransactionId id, Submission request, TimingRecorder timings, long remainingMillis) {
    WaitingFunctions functions = WaitingFunctions.INSTANCE;
    long startSequence = functions.drawSequence();
    boolean wasUnknown = unknownIds.removeId(id);
    return transport
        .startCommit(id, transport.createCallTag(), request, timings, remainingMillis)
        .whenComplete(
            (result, rejection) -> {
              if (rejection != null && wasUnknown) {
                unknownIds.recordResult(new TransactionResult.Unknown(id));
              }
            })
        .thenApply(
            result -> {
              functions.recordResult(transport, startSequence, request.listKeys(), result);
              unknownIds.recordResult(result);
              return result;
            });
  }
}
