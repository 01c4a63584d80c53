package org.quorate.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallerClients.ExecutionResult;

/**
 * The read locks that a server holds for the functions of its callers. They affect progress only,
 * because each commit names the versions that its function has read. Thread-safe, and no part of
 * the supported API.
 */
public final class RemoteFunctions {
  /** An eighth of the heap. A delegate's reply to one execution can have a transaction's size. */
  private static final int MAX_EXECUTION_COUNT =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 8 / Limits.MAX_TRANSACTION_BYTES, 64);

  private record CallKey(ClientConnection connection, TransactionId id, int callTag) {}

  private final Semaphore permits = new Semaphore(MAX_EXECUTION_COUNT);

  /** The executions that no request is using. */
  private final Map<CallKey, LockedExecution> idleExecutions = new ConcurrentHashMap<>();

  /**
   * Reads all {@code keys} of an execution so far, and keeps their locks for {@code holdMillis}.
   * Returns null if the caller has to read a snapshot instead, as with {@code holdMillis} 0, or
   * values of over {@link Limits#MAX_VALUE_BYTES} in all.
   */
  public @Nullable Map<String, VersionedValue> lockRecords(
      QuorateClient client, TransactionId id, int callTag, List<String> keys, long holdMillis) {
    List<String> distinctKeys = TransportClient.checkKeys(keys);
    client.getTransport().checkRecordAccess();
    client.getTransport().checkOwnId(id, client.getTimeoutMillis());
    CallKey key = new CallKey(client.getConnection(), id, callTag);
    LockedExecution execution = idleExecutions.remove(key);
    if (execution == null || holdMillis == 0 || !execution.extendRead(distinctKeys)) {
      releaseLocks(execution);
      if (holdMillis == 0 || !permits.tryAcquire()) {
        return null;
      }
      execution = startExecution(key, distinctKeys, holdMillis, client.getTimeoutMillis());
    }
    Map<String, VersionedValue> records = execution.awaitRecords();
    return records != null && tryKeepExecution(key, execution, records) ? records : null;
  }

  /** Like {@link CallerClients#commitExecution} for a function, under its locks if it has any. */
  public ExecutionResult commitExecution(
      QuorateClient client,
      TransactionId id,
      int callTag,
      @Nullable TransactionRequest request,
      TimingRecorder timings) {
    LockedExecution execution =
        idleExecutions.remove(new CallKey(client.getConnection(), id, callTag));
    if (execution != null
        && request != null
        && execution.isCoveredBy(request.getExpectedVersions().keySet())) {
      RequestBody body =
          new RequestBody(
              new Submission.Request(request), /* isFromFunction= */ true, callTag, timings);
      TransactionResult result = execution.commitRequest(body, client.getTimeoutMillis());
      if (result != null) {
        return new ExecutionResult(result, body.findStaleKey());
      }
    }
    releaseLocks(execution);
    return CallerClients.commitExecution(
        client,
        id,
        callTag,
        request == null ? null : new Submission.Request(request),
        /* isFromFunction= */ true,
        timings);
  }

  /** Returns whether {@code client} holds locks between two requests of a function. */
  public boolean holdsLocks(QuorateClient client) {
    return idleExecutions.keySet().stream()
        .anyMatch(key -> key.connection().equals(client.getConnection()));
  }

  private LockedExecution startExecution(
      CallKey key, List<String> keys, long holdMillis, long timeoutMillis) {
    LockedExecution execution =
        new LockedExecution(
            key.connection(), key.id(), key.callTag(), keys, holdMillis, timeoutMillis);
    execution.addEndListener(permits::release);
    return execution;
  }

  private boolean tryKeepExecution(
      CallKey key, LockedExecution execution, Map<String, VersionedValue> records) {
    if (records.values().stream().mapToLong(VersionedValue::getSize).sum()
        > Limits.MAX_VALUE_BYTES) {
      execution.releaseLocks();
      return false;
    }
    releaseLocks(idleExecutions.put(key, execution));
    execution.addEndListener(() -> idleExecutions.remove(key, execution));
    return true;
  }

  private static void releaseLocks(@Nullable LockedExecution execution) {
    if (execution != null) {
      execution.releaseLocks();
    }
  }
}
