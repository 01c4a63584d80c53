package org.quorate.client;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a blocking transaction function on the calling thread, for a coordinator on the loop. Serves
 * one call.
 */
final class TransactionRunner implements FunctionExecution.Reader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionRunner.class);

  private record Call(TransactionId id, CompletableFuture<TransactionResult> result) {}

  private final ClientConnection connection;
  private final TransactionFunction function;
  private final FunctionScope scope;
  private final long deadlineMillis;

  /** Returns the call's ID, ready for use, given the known keys and the remaining timeout. */
  private final BiFunction<Collection<String>, LongSupplier, TransactionId> idSource;

  /** A context for each execution that the coordinator starts, then an empty one at the end. */
  private final BlockingQueue<Optional<TransactionContext>> contexts = new LinkedBlockingQueue<>();

  private final long startSequence;

  /** The keys of all executions. */
  private final Set<String> touchedKeys = new HashSet<>();

  /**
   * The keys that the current execution has read, each with its {@link WaitingFunctions} sequence.
   */
  private final Map<String, Long> readSequences = new HashMap<>();

  private WaitingFunctions.@Nullable Interval interval;
  private boolean hasEnclosedCommit;
  private int executionNumber;

  /** The first execution that has enclosed a commit of another client, or 0. */
  private int rivalExecutionNumber;

  private @Nullable Call call;

  /** Null before the call has started, and after it has ended. */
  private @Nullable TransactionContext context;

  /** Set on the loop, before the result, if another call has committed the ID. */
  private volatile long earlierFingerprint;

  private @Nullable TransactionRequest latestRequest;
  private @Nullable Throwable failure;
  private TransactionResult.@Nullable Refused refusal;

  /** Starts the timeout. Called on the application's thread. */
  TransactionRunner(
      ClientConnection connection,
      TransactionFunction function,
      long timeoutMillis,
      BiFunction<Collection<String>, LongSupplier, TransactionId> idSource) {
    this.connection = connection;
    this.function = Objects.requireNonNull(function, "function");
    this.idSource = idSource;
    scope = new FunctionScope(connection);
    startSequence = WaitingFunctions.INSTANCE.drawSequence();
    deadlineMillis = connection.getScheduler().getMonotonicMillis() + timeoutMillis;
  }

  /**
   * Starts the coordinator's call unless it has started, and returns its ID. Otherwise the first
   * execution does so, once it has named some keys.
   */
  TransactionId startCall(Collection<String> keys) {
    if (call == null) {
      TransactionId id = idSource.apply(keys, this::getRemainingMillis);
      TransactionBody body =
          new TransactionBody() {
            @Override
            public void execute(TransactionContext started) {
              contexts.add(Optional.of(started));
            }

            @Override
            public void observeEarlierCommit(long fingerprint) {
              earlierFingerprint = fingerprint;
            }
          };
      CompletableFuture<TransactionResult> result =
          new TransactionStarter(connection, id, getRemainingMillis()).startCall(body);
      var unused = result.whenComplete((value, error) -> contexts.add(Optional.empty()));
      call = new Call(id, result);
      takeContext();
    }
    return call.id();
  }

  /** Executes the function until the call ends, and returns the coordinator's result. */
  TransactionResult runTransaction() {
    while (call == null || context != null) {
      runExecution();
      if (context != null) {
        takeContext();
      }
    }
    TransactionResult result = ClientConnection.waitForResult(call.result());
    WaitingFunctions.INSTANCE.recordResult(connection, startSequence, touchedKeys, result);
    return result;
  }

  private void takeContext() {
    Optional<TransactionContext> next = Uninterruptibles.takeUninterruptibly(contexts);
    context = Objects.requireNonNull(call).result().isDone() ? null : next.orElse(null);
  }

  private void runExecution() {
    // The coordinator ignores the cancellation of a superseded context, so it is repeated here.
    TransactionRequest request = isCancelled() ? null : runFunction();
    latestRequest = request;
    TransactionContext current = context;
    if (current != null && isCancelled()) {
      connection.executeTask(current::cancel);
    } else if (current != null && request != null) {
      connection.executeTask(() -> current.commit(request));
    }
  }

  private @Nullable TransactionRequest runFunction() {
    FunctionExecution execution = new FunctionExecution(this);
    TransactionRequest request = null;
    readSequences.clear();
    executionNumber++;
    try {
      request = scope.runFunction(execution, function);
      if (request != null) {
        scope.checkKeys(request.getWrites().keySet());
      }
    } catch (Throwable throwable) {
      failure = throwable;
    }
    endInterval();
    touchedKeys.addAll(execution.getTouchedKeys());
    TransactionId id = startCall(execution.getTouchedKeys());
    if (refusal == null) {
      refusal = execution.findRefusal(id);
    }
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
    hasEnclosedCommit |= ended.hasOwnClientCommit();
    if (ended.hasOtherClientCommit()) {
      // An application's test causes one conflict through a second client, which is no loop yet.
      if (rivalExecutionNumber == 0) {
        rivalExecutionNumber = executionNumber;
      }
      hasEnclosedCommit |= rivalExecutionNumber != executionNumber;
    }
  }

  private boolean isCancelled() {
    return failure != null || refusal != null;
  }

  @Override
  public @Nullable Map<String, VersionedValue> readRecords(
      List<String> keys, List<String> declaredKeys) {
    List<String> allKeys = ImmutableList.copyOf(Iterables.concat(keys, declaredKeys));
    scope.checkKeys(allKeys);
    endInterval();
    startCall(allKeys);
    TransactionContext current = context;
    if (current == null) {
      return null;
    }
    CompletableFuture<Optional<Map<String, VersionedValue>>> read =
        connection.startOptionalOperation(
            getRemainingMillis(),
            (session, callback) -> {
              current.declareWrites(declaredKeys);
              current.read(keys, callback, () -> callback.accept(null));
            });
    Map<String, VersionedValue> records = ClientConnection.waitForResult(read).orElse(null);
    WaitingFunctions functions = WaitingFunctions.INSTANCE;
    keys.forEach(key -> readSequences.putIfAbsent(key, functions.drawSequence()));
    interval = functions.startInterval(connection, readSequences);
    return records;
  }

  @Override
  public boolean canRead(String key) {
    return MemberRights.canRead(connection.getInvite().getPrincipal(), Keys.encodeKey(key));
  }

  @Override
  public @Nullable Instant readNetworkTime() {
    Optional<Instant> time = connection.readNetworkTime(getRemainingMillis() / 2);
    if (!time.isPresent()) {
      refusal =
          new TransactionResult.Refused(
              startCall(ImmutableList.of()),
              RefusalReason.UNAVAILABLE,
              "no node answered a request for the network's time");
    }
    return time.orElse(null);
  }

  long getRemainingMillis() {
    return Math.max(deadlineMillis - connection.getScheduler().getMonotonicMillis(), 0);
  }

  /** Returns the result for the application, or throws the exception of its function. */
  TransactionResult interpretResult(TransactionResult result) {
    // A function may compute other writes in each call, so only a fixed request can be compared.
    if (RequestFingerprint.isFixedRequest(earlierFingerprint)
        && (latestRequest == null
            || !RequestFingerprint.matchesRequest(earlierFingerprint, latestRequest))) {
      throw new TransactionIdReusedException(result.id());
    }
    if (!(result instanceof TransactionResult.Refused)) {
      // An earlier call with this ID has or may have committed, and its writes may be the cause.
      if (failure != null) {
        LOGGER.info("Ignored an exception of a transaction function: {}", result, failure);
      }
      return result;
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException("transaction function threw a checked exception", failure);
    }
    return refusal == null ? result : refusal;
  }
}
