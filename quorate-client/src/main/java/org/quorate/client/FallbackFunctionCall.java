package org.quorate.client;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

/**
 * A function's call that outlives a change of transport. If the application knows the ID, the call
 * continues under it. Otherwise the ID, which another coordinator could not commit, is resolved,
 * and the call continues under a new one if it is aborted.
 */
final class FallbackFunctionCall implements ClientTransport.FunctionCall {
  /** The part of the call that runs on one transport under one ID. */
  private record Part(ClientTransport transport, ClientTransport.FunctionCall steps) {}

  private final TransportSelector selector;
  private final Consumer<ClientTransport> onResult;
  private final @Nullable Supplier<TransactionId> idSource;
  private final int callTag;
  private final TimingRecorder timings;
  private final CallDeadline deadline;
  private TransactionId id;
  private @Nullable Part part;
  private @Nullable TransactionResult result;

  /** The part that has served the latest execution. */
  private @Nullable Part executedPart;

  /** Whether an earlier part has used {@link #id}. */
  private boolean isRepeated;

  FallbackFunctionCall(
      TransportSelector selector,
      Consumer<ClientTransport> onResult,
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis) {
    this.selector = selector;
    this.onResult = onResult;
    this.id = id;
    this.callTag = callTag;
    this.timings = timings;
    this.idSource = idSource;
    deadline = new CallDeadline(timeoutMillis);
  }

  @Override
  public boolean awaitExecution() {
    return selector.runStep(this::advanceToExecution);
  }

  @Override
  public @Nullable Map<String, VersionedValue> readRecords(
      List<String> keys, List<String> declaredKeys) {
    Part current = requireNonNull(part);
    try {
      return selector.runStep(() -> current.steps().readRecords(keys, declaredKeys));
    } catch (IncompatibleVersionException exception) {
      // The part ends in the same way, and the next one reruns the function.
      return null;
    } finally {
      onResult.accept(current.transport());
    }
  }

  @Override
  public void commitWrites(TransactionRequest writes) {
    requireNonNull(part).steps().commitWrites(writes);
  }

  @Override
  public void cancelCall() {
    requireNonNull(part).steps().cancelCall();
  }

  @Override
  public TransactionResult getResult() {
    return requireNonNull(result);
  }

  @Override
  public boolean hasValidatedReads() {
    return executedPart == null || executedPart.steps().hasValidatedReads();
  }

  private boolean advanceToExecution() {
    try {
      while (result == null) {
        if (part == null) {
          startPart();
        } else if (part.steps().awaitExecution()) {
          executedPart = part;
          return true;
        } else {
          finishPart(part);
        }
      }
    } catch (RuntimeException exception) {
      if (!isRepeated) {
        throw exception;
      }
      result = RepeatedCalls.handleRejection(id, exception);
    }
    return false;
  }

  private void startPart() {
    ClientTransport transport = selector.awaitSelected(deadline);
    if (transport == null) {
      result = new TransactionResult.Unknown(id);
    } else if (isRepeated && idSource != null) {
      replaceId(transport, idSource);
    } else {
      boolean isCommitted = isRepeated && hasCommitted(transport);
      transport.checkOwnId(id, deadline.getRemainingMillis());
      part =
          new Part(
              transport,
              transport.startFunction(id, callTag, null, timings, deadline.getRemainingMillis()));
      if (isCommitted) {
        // A rerun would read the function's own writes. A cancelled part reports the commit.
        while (part.steps().awaitExecution()) {
          part.steps().cancelCall();
        }
        finishPart(part);
      }
    }
  }

  private boolean hasCommitted(ClientTransport transport) {
    Optional<Outcome> outcome =
        ClientConnection.waitForResult(
            transport.startOutcomeRead(id, deadline.getRemainingMillis()));
    onResult.accept(transport);
    return outcome.orElse(Outcome.UNKNOWN) == Outcome.COMMITTED;
  }

  /** Only an aborted ID may be replaced, because any other one has committed or still may. */
  private void replaceId(ClientTransport transport, Supplier<TransactionId> source) {
    Outcome outcome =
        ClientConnection.waitForResult(
            transport.startResolution(id, deadline.getRemainingMillis()));
    onResult.accept(transport);
    switch (outcome) {
      case COMMITTED -> result = new TransactionResult.Committed(id);
      case EXPIRED -> result = new TransactionResult.Expired(id);
      case UNKNOWN -> result = new TransactionResult.Unknown(id);
      case ABORTED -> {
        id = source.get();
        isRepeated = false;
      }
    }
  }

  private void finishPart(Part finished) {
    try {
      TransactionResult partResult = finished.steps().getResult();
      if (!(partResult instanceof TransactionResult.Unknown)
          || !selector.awaitReplacement(finished.transport(), deadline)) {
        onResult.accept(finished.transport());
        result = selector.observeRefusal(partResult);
      }
    } catch (IncompatibleVersionException exception) {
      if (!selector.awaitReplacement(finished.transport(), deadline)) {
        throw exception;
      }
    }
    part = null;
    isRepeated = true;
  }
}
