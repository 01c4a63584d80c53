package org.quorate.client;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.PhaseObserver.Phase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a blocking transaction function on the calling thread, over any transport. Serves one call.
 */
final class TransactionRunner implements FunctionExecution.Reader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionRunner.class);

  private record Call(TransactionId id, ClientTransport.FunctionCall steps) {}

  private final ClientTransport transport;
  private final TransactionFunction function;
  private final FunctionScope scope;
  private final CallDeadline deadline;
  private final boolean hasGivenId;
  private final TimingRecorder timings;

  /** Returns the call's ID, ready for use, given the known keys and the remaining timeout. */
  private final BiFunction<Collection<String>, LongSupplier, TransactionId> idSource;

  private final long startSequence;

  /** The keys that the latest execution's request reads or writes. No earlier one can commit. */
  private Set<String> submittedKeys = ImmutableSet.of();

  /**
   * The keys that the current execution has read, each with its {@link WaitingFunctions} sequence.
   */
  private final Map<String, Long> readSequences = new HashMap<>();

  private WaitingFunctions.@Nullable Interval interval;
  private boolean hasEnclosedCommit;

  private @Nullable Call call;

  /** Why the call did not start. The function may swallow the exception, so it is thrown again. */
  private @Nullable RuntimeException startFailure;

  /** False before the call has started, and after it has ended. */
  private boolean isExecutionDue;

  // How the latest execution has ended, if without a request.
  private @Nullable Throwable failure;
  private TransactionResult.@Nullable Refused functionRefusal;

  /** Why the function must not run again, whatever it has read. */
  private TransactionResult.@Nullable Refused refusal;

  /** Starts the timeout. Called on the application's thread. */
  TransactionRunner(
      ClientTransport transport,
      TransactionFunction function,
      long timeoutMillis,
      boolean hasGivenId,
      TimingRecorder timings,
      BiFunction<Collection<String>, LongSupplier, TransactionId> idSource) {
    this.transport = transport;
    this.hasGivenId = hasGivenId;
    this.timings = timings;
    this.function = Objects.requireNonNull(function, "function");
    this.idSource = idSource;
    scope = new FunctionScope(transport);
    startSequence = WaitingFunctions.INSTANCE.drawSequence();
    deadline = new CallDeadline(timeoutMillis);
  }

  /**
   * Starts the transport's call unless it has started, and returns its ID. Otherwise the first
   * execution does so, once it has named some keys.
   */
  TransactionId startCall(Collection<String> keys) {
    if (startFailure != null) {
      throw startFailure;
    }
    if (call == null) {
      List<String> firstKeys = ImmutableList.copyOf(keys);
      Supplier<TransactionId> nextIds = () -> idSource.apply(firstKeys, this::getRemainingMillis);
      try {
        TransactionId id = nextIds.get();
        call =
            new Call(
                id,
                transport.startFunction(
                    id,
                    transport.createCallTag(),
                    hasGivenId ? null : nextIds,
                    timings,
                    getRemainingMillis()));
        isExecutionDue = call.steps().awaitExecution();
      } catch (RuntimeException exception) {
        startFailure = exception;
        throw exception;
      }
    }
    return call.id();
  }

  /** Executes the function until the call ends, and returns the transport's result. */
  TransactionResult runTransaction() {
    while (call == null || isExecutionDue) {
      runExecution();
    }
    TransactionResult result = call.steps().getResult();
    WaitingFunctions.INSTANCE.recordResult(transport, startSequence, submittedKeys, result);
    return result;
  }

  private void runExecution() {
    failure = null;
    functionRefusal = null;
    // The cancellation of a superseded execution is ignored, so it is repeated here.
    TransactionRequest request = refusal != null ? null : runFunction();
    if (!isExecutionDue) {
      return;
    }
    ClientTransport.FunctionCall steps = Objects.requireNonNull(call).steps();
    if (failure != null || functionRefusal != null || refusal != null) {
      steps.cancelCall();
    } else if (request != null) {
      steps.commitWrites(request);
    }
    isExecutionDue = steps.awaitExecution();
  }

  private @Nullable TransactionRequest runFunction() {
    FunctionExecution execution = new FunctionExecution(this);
    TransactionRequest request = null;
    readSequences.clear();
    timings.setFunctionRunning(true);
    try {
      request = scope.runFunction(execution, function);
      if (request != null) {
        scope.checkKeys(request.getWrites().keySet());
      }
    } catch (Throwable throwable) {
      failure = throwable;
    }
    timings.setFunctionRunning(false);
    endInterval();
    submittedKeys =
        request == null
            ? ImmutableSet.of()
            : Sets.union(execution.getReadKeys(), request.getWrites().keySet());
    TransactionId id = startCall(execution.getTouchedKeys());
    functionRefusal = execution.findRefusal(id);
    if (refusal == null && hasEnclosedCommit) {
      refusal =
          new TransactionResult.Refused(
              id,
              RefusalReason.CONFLICT,
              "another transaction of this process started and committed on a key that the function"
                  + " had read, while it ran; it is not rerun, because it may have started that"
                  + " transaction itself");
    }
    return request;
  }

  private void endInterval() {
    WaitingFunctions.Interval ended = interval;
    if (ended == null) {
      return;
    }
    interval = null;
    ended.endInterval();
    hasEnclosedCommit |= ended.hasEnclosedCommit();
  }

  @Override
  public @Nullable Map<String, VersionedValue> readRecords(
      List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
    List<String> allKeys = ImmutableList.copyOf(Iterables.concat(keys, declaredKeys));
    scope.checkKeys(allKeys);
    endInterval();
    Map<String, VersionedValue> records;
    timings.setFunctionRunning(false);
    try {
      startCall(allKeys);
      if (!isExecutionDue) {
        return null;
      }
      timings.enterPhase(Phase.LOCK);
      records = Objects.requireNonNull(call).steps().readRecords(keys, declaredKeys, credits);
    } finally {
      timings.setFunctionRunning(true);
    }
    WaitingFunctions functions = WaitingFunctions.INSTANCE;
    keys.forEach(key -> readSequences.putIfAbsent(key, functions.drawSequence()));
    interval = functions.startInterval(transport, readSequences);
    return records;
  }

  @Override
  public boolean canRead(String key) {
    return transport.canRead(key);
  }

  @Override
  public @Nullable Instant readNetworkTime() {
    try {
      return ClientConnection.waitForResult(transport.startTimeRead(getRemainingMillis() / 2));
    } catch (UnavailableException exception) {
      refusal =
          new TransactionResult.Refused(
              startCall(ImmutableList.of()),
              RefusalReason.UNAVAILABLE,
              "no node answered a request for the network's time");
      return null;
    }
  }

  long getRemainingMillis() {
    return deadline.getRemainingMillis();
  }

  /** Returns the result for the application, or throws the exception of its function. */
  TransactionResult interpretResult(TransactionResult result) {
    // Otherwise an earlier call with this ID may have committed, and its writes may be the cause.
    boolean isRefused = result instanceof TransactionResult.Refused;
    boolean isFinalExecution =
        isRefused && Objects.requireNonNull(call).steps().hasValidatedReads();
    if (failure != null && isFinalExecution) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException("transaction function threw a checked exception", failure);
    } else if (failure != null) {
      LOGGER.info("Ignored an exception of a transaction function: {}", result, failure);
    }
    TransactionResult.Refused cause =
        isFinalExecution && functionRefusal != null ? functionRefusal : refusal;
    // The call may have moved to another ID since the refusal.
    return cause == null || !isRefused
        ? result
        : new TransactionResult.Refused(
            result.id(), cause.reason(), cause.detail(), cause.kind(), cause.key());
  }
}
