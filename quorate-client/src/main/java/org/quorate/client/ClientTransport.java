package org.quorate.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangePage;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.transaction.RequestFingerprint;

/**
 * Carries the calls of a {@link TransportClient} to the network. It is no part of the supported
 * API. Thread-safe. A {@code start} method does not block. Its future completes within the timeout,
 * on any thread, with the result or exception that {@link RecordClient} documents.
 */
public interface ClientTransport {
  /** The network's side of one call that runs a transaction function. Its methods may block. */
  interface FunctionCall {
    /**
     * Returns true once the function has to run, or run again, and false once the call has ended.
     */
    boolean awaitExecution();

    /**
     * Reads in one snapshot with the execution's earlier reads; null if it is discarded.
     *
     * @param credits the amounts of the credits among {@code declaredKeys}
     */
    @Nullable Map<String, VersionedValue> readRecords(
        List<String> keys, List<String> declaredKeys, Map<String, Long> credits);

    /** Ends the execution, and commits {@code writes} if no record that it read has changed. */
    void commitWrites(TransactionRequest writes);

    /** Ends the execution, and the call without a write unless its reads prove to be stale. */
    void cancelCall();

    /** Returns the result, after {@link #awaitExecution} has returned false. */
    TransactionResult getResult();

    /** Returns, after that, whether the last execution's reads are known to follow real time. */
    default boolean hasValidatedReads() {
      return true;
    }
  }

  /** A snapshot that waits for a watch's listener. */
  interface PendingSnapshot {
    /** Calls {@code listener}, or returns false if a newer snapshot will follow instead. */
    boolean deliverSnapshot(Consumer<Map<String, VersionedValue>> listener);
  }

  /** Receives the events of one watch, on any thread and without blocking. */
  interface WatchEvents {
    /** Queues {@code snapshot}. A subscription has at most one waiting. */
    void offerSnapshot(PendingSnapshot snapshot);

    /** Reports the current state. */
    void reportState(WatchState state);

    /** Reports that the watch has ended with the credential. */
    void reportFailure(CredentialException error);
  }

  /** The source of a watch's events. */
  interface Subscription {
    /** Waits briefly for a rejection that only the other side can make, and throws it. */
    default void checkAcceptance(long timeoutMillis) {}

    /** Ends the events without blocking. Idempotent. */
    void close();
  }

  /** Returns the {@link Invite#getNetworkId} of the client's invite. */
  String getNetworkId();

  /** Checks that an application's call may start, and may block the calling thread. */
  default void checkCallable() {
    if (isClosed()) {
      throw ClientConnection.createClosedError();
    }
  }

  /** Returns whether the credential is known to allow reading {@code key}. */
  boolean canRead(String key);

  /** May throw {@link ForbiddenException} for another member's {@code id}, before it is stored. */
  default void checkOwnId(TransactionId id, long timeoutMillis) {}

  /** Starts {@link RecordClient#createTransactionId(java.util.Collection)}. */
  CompletableFuture<TransactionId> startIdCreation(List<String> keys, long timeoutMillis);

  /** Starts {@link RecordClient#createPortableTransactionId}. */
  CompletableFuture<TransactionId> startPortableIdCreation(long timeoutMillis);

  /** Starts {@link RecordClient#getNetworkTime}. */
  CompletableFuture<Instant> startTimeRead(long timeoutMillis);

  /** Returns the bound of what the transport's calls have read or committed. */
  ObservedTimestamp getObserved();

  /** Starts a snapshot of {@code keys}, which are distinct and valid. Null means not stale. */
  CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis);

  /** Starts {@link RecordClient#listRecords}. */
  CompletableFuture<RecordPage> startPageRead(PageRequest request, long timeoutMillis);

  /** Starts {@link RecordClient#readChangePage}. */
  CompletableFuture<ChangePage> startChangeRead(
      @Nullable ChangeCursor cursor, String prefix, long timeoutMillis);

  /**
   * Returns the tag of a new call. A repeated request finds the commit of the first one, and knows
   * it by this tag from that of another call.
   */
  default int createCallTag() {
    return 1 + ThreadLocalRandom.current().nextInt(RequestFingerprint.MAX_CALL_TAG);
  }

  /** Starts {@link RecordClient#commit}, or the call of a procedure. */
  CompletableFuture<TransactionResult> startCommit(
      TransactionId id,
      int callTag,
      Submission request,
      TimingRecorder timings,
      long timeoutMillis);

  /**
   * Starts the call of a transaction function.
   *
   * @param idSource stores and returns a new ID; null if the application knows {@code id}
   */
  FunctionCall startFunction(
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis);

  /**
   * Submits an execution that another transport has left without a result. The expected versions of
   * {@code request} are its reads. The result is empty if one is stale and the ID has not
   * committed, so that the function may rerun.
   */
  CompletableFuture<Optional<TransactionResult>> startRepeatedExecution(
      TransactionId id,
      int callTag,
      TransactionRequest request,
      TimingRecorder timings,
      long timeoutMillis);

  /** Starts {@link RecordClient#resolveOutcome}. */
  CompletableFuture<Outcome> startResolution(TransactionId id, long timeoutMillis);

  /** Like {@link #startResolution}, for an ID of the outbox, which is never an input error. */
  CompletableFuture<Outcome> startStoredResolution(TransactionId id, long timeoutMillis);

  /** Starts {@link RecordClient#tryPeekOutcome}. */
  CompletableFuture<Optional<Outcome>> startOutcomeRead(TransactionId id, long timeoutMillis);

  /** Asks whether the network has imported an export; empty if no quorum answers. */
  CompletableFuture<Optional<Boolean>> startRestoreCheck(long timeoutMillis);

  /** Starts {@link RecordClient#locate}. */
  CompletableFuture<KeyLocation> startLookup(String key, long timeoutMillis);

  /** Subscribes to {@code keys}, which are distinct and valid. */
  Subscription openSubscription(
      List<String> keys, @Nullable Staleness staleness, WatchEvents events);

  /** See {@link RecordClient#handleNetworkChange}. */
  void handleNetworkChange();

  /** Returns whether {@link #close} has been called. */
  boolean isClosed();

  /** Ends the calls in flight, and waits up to {@code timeoutMillis} for the disk. Idempotent. */
  void close(long timeoutMillis);

  /** Like {@link #checkCallable}, for a call that reads or changes records or outcomes. */
  default void checkRecordAccess() {
    checkCallable();
  }

  /** Ends each running call as unanswered once it fails or is slow, so that it can move. */
  default void stopRetries() {}

  /** Returns whether the transport itself aborts the ID of a call that has ended as unknown. */
  default boolean abortsUnknownIds() {
    return false;
  }

  /** Returns {@code problem}, and the error with which a gateway has last answered, if any. */
  default String appendGatewayError(String problem) {
    return problem;
  }
}
