package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.TransactionContext;

/** Connects a function on the calling thread to a coordinator's call on the event loop. */
final class UdpFunctionCall implements ClientTransport.FunctionCall {
  private record Execution(TransactionContext context, AtomicBoolean hasValidatedReads) {}

  private final ClientConnection connection;
  private final int callTag;
  private final CallDeadline deadline;
  private final CommitGate gate = new CommitGate();
  private final CompletableFuture<TransactionResult> pendingResult;

  /** Each execution that the coordinator starts, then an empty one at the end. */
  private final BlockingQueue<Optional<Execution>> executions = new LinkedBlockingQueue<>();

  /** The writes of the latest execution, if it has submitted any. */
  private @Nullable TransactionRequest latestRequest;

  /** Set on the loop, before the result, if another call has committed the ID. */
  private volatile @Nullable Long earlierFingerprint;

  /** The execution that the function has run last. Its flag changes on the loop. */
  private @Nullable Execution latestExecution;

  /** The flag of the execution that the coordinator has started last. Used only on the loop. */
  private AtomicBoolean hasValidatedReads = new AtomicBoolean();

  UdpFunctionCall(
      ClientConnection connection,
      TransactionId id,
      int callTag,
      TimingRecorder timings,
      long timeoutMillis) {
    this.connection = connection;
    this.callTag = callTag;
    deadline = new CallDeadline(timeoutMillis);
    CallSpec spec =
        new CallSpec(
            this::startExecution,
            CallOptions.DEFAULT.withCallTag(callTag).withPhaseObserver(timings),
            this::handleEvent);
    pendingResult = new TransactionStarter(connection, id, timeoutMillis).startCall(spec, gate);
    var unused = pendingResult.whenComplete((value, error) -> executions.add(Optional.empty()));
  }

  private void startExecution(TransactionContext context) {
    hasValidatedReads = new AtomicBoolean(true);
    executions.add(Optional.of(new Execution(context, hasValidatedReads)));
  }

  private void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.ReadOrder order) {
      hasValidatedReads.set(order.isValidated());
    } else if (event instanceof CallEvent.EarlierCommit commit) {
      earlierFingerprint = commit.fingerprint();
    }
  }

  @Override
  public boolean awaitExecution() {
    Optional<Execution> next = Uninterruptibles.takeUninterruptibly(executions);
    if (pendingResult.isDone() || !next.isPresent()) {
      return false;
    }
    latestExecution = next.get();
    latestRequest = null;
    return true;
  }

  @Override
  public @Nullable Map<String, VersionedValue> readRecords(
      List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
    TransactionContext current = requireNonNull(latestExecution).context();
    CompletableFuture<Optional<Map<String, VersionedValue>>> read =
        connection.startOptionalOperation(
            deadline.getRemainingMillis(),
            (session, callback) -> {
              current.declareWrites(declaredKeys);
              credits.forEach(current::declareCredit);
              current.read(keys, callback, () -> callback.accept(null));
            });
    return ClientConnection.waitForResult(read).orElse(null);
  }

  @Override
  public void commitWrites(TransactionRequest writes) {
    TransactionContext current = requireNonNull(latestExecution).context();
    latestRequest = writes;
    if (gate.tryPass()) {
      connection.executeTask(() -> current.commit(writes));
    }
  }

  @Override
  public void cancelCall() {
    connection.executeTask(requireNonNull(latestExecution).context()::cancel);
  }

  @Override
  public boolean hasValidatedReads() {
    return latestExecution == null || latestExecution.hasValidatedReads().get();
  }

  @Override
  public TransactionResult getResult() {
    TransactionResult result = ClientConnection.waitForResult(pendingResult);
    Long fingerprint = earlierFingerprint;
    if (fingerprint == null) {
      return result;
    }
    if (!RequestFingerprint.isKnown(fingerprint)) {
      return new TransactionResult.Expired(result.id());
    }
    // A function may compute other writes in each call, so only a fixed request can be compared.
    if (RequestFingerprint.isFixedRequest(fingerprint)
        && (latestRequest == null
            || !RequestFingerprint.matchesRequest(fingerprint, latestRequest))) {
      throw new TransactionIdReusedException(result.id());
    }
    return result.isCommitted() && RequestFingerprint.hasCallTag(fingerprint, callTag)
        ? new TransactionResult.Committed(result.id())
        : result;
  }
}
