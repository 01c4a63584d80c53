package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangePage;
import org.quorate.api.KeyLocation;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.CursorRanges;
import org.quorate.protocol.Keys;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.bulk.ChangePageRead;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.transaction.RequestFingerprint;

/** Runs each call on a coordinator in this process, which talks to the nodes directly. */
final class UdpTransport implements ClientTransport {
  private static final long MAX_CLOCK_WAIT_MILLIS = 3_000;

  private final ClientConnection connection;
  private final String networkId;

  UdpTransport(ClientConnection connection) {
    this.connection = connection;
    networkId = connection.getInvite().getNetworkId();
  }

  ClientConnection getConnection() {
    return connection;
  }

  @Override
  public String getNetworkId() {
    return networkId;
  }

  @Override
  public void checkCallable() {
    connection.checkCallable();
  }

  @Override
  public void checkRecordAccess() {
    checkCallable();
    MemberRights.checkRecordAccess(connection.getInvite().getPrincipal());
  }

  @Override
  public boolean canRead(String key) {
    return MemberRights.canRead(connection.getInvite().getPrincipal(), Keys.encodeKey(key));
  }

  @Override
  public void checkOwnId(TransactionId id, long timeoutMillis) {
    connection.checkOwnId(id, timeoutMillis);
  }

  @Override
  public CompletableFuture<TransactionId> startIdCreation(List<String> keys, long timeoutMillis) {
    return startOperation(
        "no transaction ID",
        timeoutMillis,
        (session, callback) ->
            session
                .getCoordinator()
                .createTransactionId(
                    keys, computeClockWaitMillis(timeoutMillis), callback::accept));
  }

  @Override
  public CompletableFuture<TransactionId> startPortableIdCreation(long timeoutMillis) {
    return startOperation(
        "no transaction ID",
        timeoutMillis,
        (session, callback) ->
            session.createPortableTransactionId(
                computeClockWaitMillis(timeoutMillis), callback::accept));
  }

  private static long computeClockWaitMillis(long timeoutMillis) {
    return Math.min(MAX_CLOCK_WAIT_MILLIS, timeoutMillis / 2);
  }

  @Override
  public CompletableFuture<Instant> startTimeRead(long timeoutMillis) {
    return startOperation(
        "no network time",
        timeoutMillis,
        (session, callback) ->
            session.synchronizeClock(
                timeoutMillis,
                isKnown ->
                    callback.accept(
                        isKnown
                            ? Instant.ofEpochMilli(session.getContext().clock().getMillis())
                            : null)));
  }

  @Override
  public ObservedTimestamp getObserved() {
    return connection.getObserved();
  }

  @Override
  public CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis) {
    return startSnapshot(keys, staleness, Limits.MAX_SNAPSHOT_BYTES, timeoutMillis);
  }

  /** The snapshot has no records if its downloads would exceed {@code maxValueBytes}. */
  CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      List<String> keys, @Nullable Staleness staleness, int maxValueBytes, long timeoutMillis) {
    AtomicInteger retryCount = new AtomicInteger();
    CompletableFuture<Optional<Map<String, VersionedValue>>> pendingRecords =
        connection.startOptionalOperation(
            timeoutMillis,
            (session, callback) ->
                session
                    .getCoordinator()
                    .readSnapshot(
                        keys,
                        staleness,
                        Math.min(maxValueBytes, Limits.MAX_SNAPSHOT_BYTES),
                        timeoutMillis,
                        retryCount::set,
                        callback));
    return pendingRecords.thenApply(
        result -> {
          Map<String, VersionedValue> records =
              result.orElseThrow(
                  () ->
                      createUnavailableError(describeReadFailure(retryCount.get()), timeoutMillis));
          checkArgument(
              !records.isEmpty() || keys.isEmpty() || maxValueBytes < Limits.MAX_SNAPSHOT_BYTES,
              "the snapshot's values exceed the limit of %s bytes",
              Limits.MAX_SNAPSHOT_BYTES);
          return records.isEmpty()
              ? records
              : Maps.toMap(keys, key -> requireNonNull(records.get(key)));
        });
  }

  private String describeReadFailure(int retryCount) {
    return retryCount == 0
        ? describeSilence("read")
        : "concurrent commits to the snapshot's keys invalidated "
            + retryCount
            + " of its reads, and none succeeded";
  }

  @Override
  public CompletableFuture<ChangePage> startChangeRead(
      @Nullable ChangeCursor cursor, String prefix, long timeoutMillis) {
    connection.checkUnrestricted("the change feed");
    CursorRanges ranges =
        CursorRanges.openCursor(cursor, ExportOrigin.formatNetwork(connection.getInvite()), prefix);
    return startOperation(
        "no page of changes",
        timeoutMillis,
        (session, callback) ->
            new ChangePageRead(session, ranges, timeoutMillis, callback).start());
  }

  @Override
  public CompletableFuture<RecordPage> startPageRead(PageRequest request, long timeoutMillis) {
    return connection
        .<RecordPage>startOptionalOperation(
            timeoutMillis,
            (session, callback) ->
                session.getCoordinator().listRecords(request, timeoutMillis, callback))
        .thenApply(
            page ->
                page.orElseThrow(
                    () -> createUnavailableError(describeSilence("listing"), timeoutMillis)));
  }

  private String describeSilence(String operation) {
    return connection.hasReachedNetwork()
        ? "the owners are overloaded, a restore has not finished, or no quorum answered the "
            + operation
        : "the " + operation + " has reached no node";
  }

  /** One coordinator runs the whole call, and knows its own attempts. */
  @Override
  public int createCallTag() {
    return RequestFingerprint.NO_CALL_TAG;
  }

  @Override
  public CompletableFuture<TransactionResult> startCommit(
      TransactionId id,
      int callTag,
      Submission request,
      TimingRecorder timings,
      long timeoutMillis) {
    return startCommit(
        id, new RequestBody(request, /* isFromFunction= */ false, callTag, timings), timeoutMillis);
  }

  CompletableFuture<TransactionResult> startCommit(
      TransactionId id, RequestBody body, long timeoutMillis) {
    return new TransactionStarter(connection, id, timeoutMillis)
        .startCall(body.createSpec(), body.getGate())
        .thenApply(body::checkResult);
  }

  @Override
  public boolean abortsUnknownIds() {
    return true;
  }

  @Override
  public FunctionCall startFunction(
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis) {
    return new UdpFunctionCall(connection, id, callTag, timings, timeoutMillis);
  }

  @Override
  public CompletableFuture<Optional<TransactionResult>> startRepeatedExecution(
      TransactionId id,
      int callTag,
      TransactionRequest request,
      TimingRecorder timings,
      long timeoutMillis) {
    RequestBody body =
        new RequestBody(
            new Submission.Request(request), /* isFromFunction= */ true, callTag, timings);
    return startCommit(id, body, timeoutMillis)
        .thenApply(result -> body.findStaleKey() == null ? Optional.of(result) : Optional.empty());
  }

  @Override
  public CompletableFuture<Outcome> startResolution(TransactionId id, long timeoutMillis) {
    return checkOutcomeAccess(
            id,
            timeoutMillis,
            remainingMillis ->
                new TransactionStarter(connection, id, remainingMillis)
                    .startResolution()
                    .thenApply(Optional::of))
        .thenApply(outcome -> outcome.orElse(Outcome.UNKNOWN));
  }

  /** A clock that has since been corrected may have dated the ID. */
  @Override
  public CompletableFuture<Outcome> startStoredResolution(TransactionId id, long timeoutMillis) {
    return connection.startOperation(
        Outcome.UNKNOWN,
        timeoutMillis,
        (session, callback) ->
            session.getCoordinator().resolveOutcome(id, timeoutMillis, callback));
  }

  @Override
  public CompletableFuture<Optional<Outcome>> startOutcomeRead(
      TransactionId id, long timeoutMillis) {
    return checkOutcomeAccess(
        id, timeoutMillis, remainingMillis -> peekOutcome(id, remainingMillis));
  }

  private CompletableFuture<Optional<Outcome>> peekOutcome(TransactionId id, long timeoutMillis) {
    return connection.startOptionalOperation(
        timeoutMillis,
        (session, callback) ->
            session
                .getCoordinator()
                .peekDecidedOutcome(
                    id, timeoutMillis, callback::accept, () -> callback.accept(null)));
  }

  /** A member gets the outcomes of its own IDs, and the recorded ones of a full invite's IDs. */
  private CompletableFuture<Optional<Outcome>> checkOutcomeAccess(
      TransactionId id,
      long timeoutMillis,
      LongFunction<CompletableFuture<Optional<Outcome>>> call) {
    if (!connection.isForeignId(id)) {
      return call.apply(timeoutMillis);
    }
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    Supplier<Optional<Outcome>> blockingCall =
        () -> ClientConnection.waitForResult(call.apply(deadline.getRemainingMillis()));
    return AsyncCalls.supplyInBackground(
        () -> {
          Optional<Outcome> outcome = id.belongsToMember() ? Optional.empty() : blockingCall.get();
          if (outcome.orElse(Outcome.UNKNOWN) == Outcome.UNKNOWN) {
            connection.checkOwnId(id, deadline.getRemainingMillis());
          }
          return id.belongsToMember() ? blockingCall.get() : outcome;
        });
  }

  @Override
  public CompletableFuture<Optional<Boolean>> startRestoreCheck(long timeoutMillis) {
    return connection.startOptionalOperation(
        timeoutMillis,
        (session, callback) ->
            session.getCoordinator().getIdOrigins().checkRestored(timeoutMillis, callback));
  }

  @Override
  public CompletableFuture<KeyLocation> startLookup(String key, long timeoutMillis) {
    long position = connection.getLayout().computePosition(Keys.encodeKey(key));
    return this.<ShardRoute>startOperation(
            "no route for key \"" + key + "\"",
            timeoutMillis,
            (session, callback) -> session.refreshRoute(position, timeoutMillis, callback))
        .thenApply(ShardRoute::toKeyLocation);
  }

  @Override
  public Subscription openSubscription(
      List<String> keys, @Nullable Staleness staleness, WatchEvents events) {
    return UdpSubscription.openSubscription(connection, keys, staleness, Integer.MAX_VALUE, events);
  }

  @Override
  public void handleNetworkChange() {
    connection.executeTask(connection::replaceSocket);
  }

  @Override
  public boolean isClosed() {
    return connection.isClosed();
  }

  @Override
  public void close(long timeoutMillis) {
    connection.close(timeoutMillis);
  }

  /**
   * Without a result of {@code operation}, the future fails with an error that names {@code
   * problem}.
   */
  <T> CompletableFuture<T> startOperation(
      String problem, long timeoutMillis, ClientConnection.Operation<@Nullable T> operation) {
    return connection
        .<T>startOptionalOperation(timeoutMillis, operation)
        .thenApply(
            result -> result.orElseThrow(() -> createUnavailableError(problem, timeoutMillis)));
  }

  UnavailableException createUnavailableError(String problem, long timeoutMillis) {
    if (connection.isClosed()) {
      return new UnavailableException(problem + " before the client was closed");
    }
    // A client that no node has ever answered may end a call before its timeout.
    String timeoutFormat =
        connection.hasReachedNetwork() ? " within the timeout of %s ms" : " (timeout of %s ms)";
    return new UnavailableException(
        connection.explainProblem(problem + String.format(timeoutFormat, timeoutMillis)));
  }
}
