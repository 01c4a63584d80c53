package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.protocol.transaction.RemoteFunction;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;

/**
 * A call that keeps the read locks of a remote function between its requests. One thread at a time
 * uses the package-private methods.
 */
final class LockedExecution implements TransactionBody, RemoteFunction, PhaseObserver {
  private final ClientConnection connection;
  private final long holdMillis;
  private final CommitGate gate = new CommitGate();
  private final CompletableFuture<TransactionResult> result;
  private volatile List<String> keys;
  private volatile CompletableFuture<Optional<Map<String, VersionedValue>>> read =
      new CompletableFuture<>();

  // Used only on the event loop.
  private final Map<ByteString, Integer> valueBytesByKey = new HashMap<>();
  private @Nullable TransactionContext context;
  private @Nullable RequestBody request;
  private Timer releaseTimer = Timer.NONE;

  /**
   * Starts to lock {@code keys}. Without a further step, the locks end after {@code holdMillis}.
   */
  LockedExecution(
      ClientConnection connection,
      TransactionId id,
      int callTag,
      List<String> keys,
      long holdMillis,
      long timeoutMillis) {
    this.connection = connection;
    this.keys = keys;
    this.holdMillis = holdMillis;
    CallOptions options =
        CallOptions.DEFAULT.withCallTag(callTag).withPhaseObserver(this).withRemoteFunction(this);
    result =
        new TransactionStarter(connection, id, timeoutMillis)
            .startCall(new CallSpec(this, options, this::handleEvent), gate);
  }

  /** Runs {@code listener} once the call has ended. */
  void addEndListener(Runnable listener) {
    var unused = result.whenComplete((value, error) -> listener.run());
  }

  /** Returns whether every locked key is one of {@code readKeys}. */
  boolean isCoveredBy(Collection<String> readKeys) {
    return readKeys.containsAll(keys);
  }

  /** Starts to lock {@code allKeys} and returns true, if they extend the locked keys. */
  boolean extendRead(List<String> allKeys) {
    if (result.isDone() || !isCoveredBy(allKeys) || keys.containsAll(allKeys)) {
      return false;
    }
    keys = allKeys;
    read = new CompletableFuture<>();
    connection.executeTask(() -> execute(requireNonNull(context)));
    return true;
  }

  /** Returns the locked records, or null if the call has ended first. */
  @Nullable Map<String, VersionedValue> awaitRecords() {
    return ClientConnection.waitForResult(
            read.applyToEither(result.thenApply(ended -> Optional.empty()), records -> records))
        .orElse(null);
  }

  /**
   * Commits {@code body} under the locks, within the timeout. Returns null if the call had already
   * ended.
   */
  @Nullable TransactionResult commitRequest(RequestBody body, long timeoutMillis) {
    boolean isSubmitted =
        ClientConnection.waitForResult(
            connection.<Boolean>startOperation(
                false,
                (session, callback) -> {
                  boolean isOpen = !result.isDone() && gate.tryPass();
                  if (isOpen) {
                    request = body;
                    // The attempt that holds the read locks began in an earlier request.
                    countAttempt();
                    requireNonNull(context).limitTimeout(timeoutMillis);
                    execute(context);
                  }
                  callback.accept(isOpen);
                }));
    return isSubmitted ? body.checkResult(ClientConnection.waitForResult(result)) : null;
  }

  /** Ends the call, and leaves its ID open. */
  void releaseLocks() {
    connection.executeTask(() -> requireNonNull(context).releaseLocks());
  }

  @Override
  public void execute(TransactionContext started) {
    context = started;
    releaseTimer.cancel();
    if (request != null) {
      request.execute(started);
      return;
    }
    started.read(
        keys,
        records -> {
          releaseTimer = connection.getScheduler().schedule(holdMillis, started::releaseLocks);
          read.complete(Optional.of(records));
        },
        () -> {});
  }

  @Override
  public void enterPhase(Phase phase) {
    if (request != null) {
      request.getPhaseObserver().enterPhase(phase);
    }
  }

  @Override
  public void countAttempt() {
    if (request != null) {
      request.getPhaseObserver().countAttempt();
    }
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    valueBytesByKey.merge(key, byteCount, Math::max);
    if (request != null
        || valueBytesByKey.values().stream().mapToLong(bytes -> bytes).sum()
            <= Limits.MAX_VALUE_BYTES) {
      return true;
    }
    releaseLocks();
    return false;
  }

  @Override
  public boolean keepsIdOpen() {
    return request == null;
  }

  @Override
  public long getHoldMillis() {
    return holdMillis;
  }

  @Override
  public boolean hasRead(String key) {
    return request != null && request.hasRead(key);
  }

  private void handleEvent(CallEvent event) {
    if (request != null) {
      request.handleEvent(event);
    }
  }
}
