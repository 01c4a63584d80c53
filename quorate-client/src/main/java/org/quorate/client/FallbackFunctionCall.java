package org.quorate.client;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 *
 * <p>Invariant: the function reruns only once its previous execution cannot commit. So a commit
 * with the call's tag is that of the last execution.
 */
final class FallbackFunctionCall implements ClientTransport.FunctionCall {
  /** The part of the call that runs on one transport under one ID. */
  private record Part(ClientTransport transport, ClientTransport.FunctionCall steps) {}

  private final FallbackTransport owner;
  private final TransportSelector selector;
  private final @Nullable Supplier<TransactionId> idSource;
  private final int callTag;
  private final TimingRecorder timings;
  private final CallDeadline deadline;
  private TransactionId id;
  private @Nullable Part part;
  private @Nullable TransactionResult result;

  /** The part that has served the latest execution. */
  private @Nullable Part executedPart;

  /** The reads of the latest execution. */
  private final Map<String, VersionedValue> reads = new HashMap<>();

  /** The latest execution with the versions of its reads, while it may commit under {@link #id}. */
  private @Nullable TransactionRequest submittedRequest;

  /** Whether an earlier part has used {@link #id}. */
  private boolean isRepeated;

  FallbackFunctionCall(
      FallbackTransport owner,
      TransportSelector selector,
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis) {
    this.selector = selector;
    this.owner = owner;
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
      List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
    Part current = requireNonNull(part);
    try {
      Map<String, VersionedValue> records =
          selector.runStep(() -> current.steps().readRecords(keys, declaredKeys, credits));
      if (records != null) {
        reads.putAll(records);
      }
      return records;
    } catch (IncompatibleVersionException exception) {
      // The part ends in the same way, and the next one reruns the function.
      return null;
    } finally {
      owner.observeResult(current.transport());
    }
  }

  @Override
  public void commitWrites(TransactionRequest writes) {
    submittedRequest = RepeatedCalls.createRequest(reads, writes);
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
          submittedRequest = null;
          reads.clear();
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
    } else if (submittedRequest != null) {
      // A delegate or a gateway may still commit the request, so only a stale read ends it.
      result =
          ClientConnection.waitForResult(
                  owner.startRepeatedExecution(
                      id, callTag, submittedRequest, timings, deadline.getRemainingMillis()))
              .orElse(null);
      submittedRequest = null;
    } else {
      transport.checkOwnId(id, deadline.getRemainingMillis());
      part =
          new Part(
              transport,
              transport.startFunction(id, callTag, null, timings, deadline.getRemainingMillis()));
    }
  }

  /** Only an aborted ID may be replaced, because any other one has committed or still may. */
  private void replaceId(ClientTransport transport, Supplier<TransactionId> source) {
    Outcome outcome =
        ClientConnection.waitForResult(
            transport.startResolution(id, deadline.getRemainingMillis()));
    owner.observeResult(transport);
    switch (outcome) {
      case COMMITTED -> result = new TransactionResult.Committed(id);
      case EXPIRED -> result = new TransactionResult.Expired(id);
      case UNKNOWN -> result = new TransactionResult.Unknown(id);
      case ABORTED -> {
        id = source.get();
        isRepeated = false;
        submittedRequest = null;
      }
    }
  }

  private void finishPart(Part finished) {
    try {
      TransactionResult partResult = finished.steps().getResult();
      if (!(partResult instanceof TransactionResult.Unknown)
          || !selector.awaitReplacement(finished.transport(), deadline)) {
        owner.observeResult(finished.transport());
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
