package org.quorate.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangePage;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.Outcome;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.StatusCollector;
import org.quorate.protocol.CursorRanges;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.bulk.ChangePageRead;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.bulk.ImportPreparation;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.protocol.bulk.StoreExport;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.ObservedContext;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.transaction.watch.KeyWatch;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * A client behind a NAT. Its operations are recorded in the cluster's history. A {@code start}
 * method returns at once; the others run the simulation until the operation has returned.
 */
public final class SimulatedClient extends SimulatedPeer {
  private final List<Peer> bootstrapPeers;
  private final ClientSession session;
  private final HistoryRecorder recorder;
  private final Set<CallRecorder> openCalls = new LinkedHashSet<>();
  private Consumer<CommitStep> stepListener = step -> {};
  private long timeoutMillis = 20_000;

  SimulatedClient(SimulatedCluster cluster, SimulatedHost host) {
    super(cluster, host);
    host.setOutboundOnly(true);
    recorder = cluster.getRecorder();
    bootstrapPeers = new ArrayList<>(cluster.getBootstrapPeers(this));
    session =
        startProcess(
            environment ->
                new ClientSession(
                    environment,
                    () -> List.copyOf(bootstrapPeers),
                    cluster.getIdScope(),
                    cluster.getSettings().getLayout()));
    session
        .getCoordinator()
        .getIdOrigins()
        .setRetentionMillis(cluster.getSettings().genesis().getRetentionMillis());
  }

  /** Returns the state machine. Calls on it belong in {@link #execute} and are not recorded. */
  public ClientSession getSession() {
    return session;
  }

  /** Sets whether later calls may use staged commits. */
  public void setStagedCommitPermitted(boolean isPermitted) {
    session.getCoordinator().setStagedCommitPermitted(isPermitted);
  }

  /** Returns whether the invite or a cached route has the current address of a running node. */
  public boolean hasRunningNodeAddress() {
    Stream<Peer> cachedOwners =
        session.getRouteCache().getRoutes().stream().flatMap(route -> route.owners().stream());
    return Stream.concat(bootstrapPeers.stream(), cachedOwners)
        .map(peer -> cluster.getNetwork().findHost(peer.address()))
        .anyMatch(
            host ->
                cluster.getRunningNodes().stream().anyMatch(node -> node.getHost().equals(host)));
  }

  /** Gives the invite the current addresses, as when its host names are resolved again. */
  public void refreshAddresses() {
    bootstrapPeers.clear();
    bootstrapPeers.addAll(cluster.getBootstrapPeers(this));
  }

  /** Sets the timeout of later operations; 20 s at first. */
  public void setTimeout(Duration timeout) {
    timeoutMillis = timeout.toMillis();
  }

  /** Reports the commit steps of this client's transaction functions to {@code listener}. */
  public void setStepListener(Consumer<CommitStep> listener) {
    stepListener = listener;
  }

  /** Ends the client permanently. */
  public void crash() {
    logEvent("crashes");
    getProcess().crash();
    openCalls.forEach(CallRecorder::finishWithoutResult);
    openCalls.clear();
  }

  /** Ends the client once the current event is over, so that its task's messages still leave. */
  public void crashAfterTask() {
    getProcess().pause();
    cluster.getQueue().scheduleMicros(0, this::crash);
  }

  /** Moves the running client to a new address, as when a phone changes networks. */
  public void changeAddress() {
    logEvent("changes its address");
    cluster.getNetwork().changeAddress(getHost());
  }

  /** Starts one operation of an import's preparation. */
  public PendingResult<ImportReadiness> startImportPreparation(
      Duration timeout, Consumer<ImportPreparation> starter) {
    return startOperation(
        callback -> starter.accept(new ImportPreparation(session, timeout.toMillis(), callback)));
  }

  /** Starts to create an ID. The result is empty if the client cannot learn the network time. */
  public PendingResult<Optional<TransactionId>> startCreateTransactionId() {
    return startOperation(
        callback ->
            session.synchronizeClock(
                timeoutMillis,
                isSynchronized ->
                    callback.accept(
                        isSynchronized
                            ? Optional.of(session.getCoordinator().createTransactionId())
                            : Optional.empty())));
  }

  /** Returns a new ID for a transaction on {@code keys}. */
  public TransactionId createTransactionIdForKeys(List<String> keys) {
    PendingResult<TransactionId> id =
        startOperation(
            callback ->
                session.getCoordinator().createTransactionId(keys, timeoutMillis, callback));
    return id.awaitResult();
  }

  /** Starts to commit {@code request}. */
  public PendingResult<TransactionResult> startCommit(
      TransactionId id, TransactionRequest request) {
    return startCall(
        id,
        (call, callback) -> {
          call.recordRequest(request);
          session.getCoordinator().commit(id, request, timeoutMillis, callback);
        });
  }

  /** Starts {@code procedureCall}. The history also gets its executions at delegates. */
  public PendingResult<TransactionResult> startProcedureCall(
      TransactionId id, ProcedureCall procedureCall) {
    CallSpec spec =
        new CallSpec(
            TransactionContext::callProcedure,
            CallOptions.DEFAULT.withFixedRequest(true).withProcedureCall(procedureCall),
            this::reportStep);
    cluster.getProcedures().addCall(id);
    return startCall(
        id,
        (call, callback) ->
            session
                .getCoordinator()
                .runTransaction(
                    id,
                    timeoutMillis,
                    spec,
                    result -> {
                      cluster.getProcedures().explainResult(call, result);
                      callback.accept(result);
                    }));
  }

  /** Starts to run {@code body}. */
  public PendingResult<TransactionResult> startTransaction(TransactionId id, TransactionBody body) {
    return startTransaction(id, new CallSpec(body));
  }

  /** Starts to run {@code spec}, and records what its body reads and submits. */
  public PendingResult<TransactionResult> startTransaction(TransactionId id, CallSpec spec) {
    return startCall(
        id,
        (call, callback) -> {
          TransactionBody recordedBody =
              context -> {
                call.startExecution();
                spec.body()
                    .execute(new ObservedContext(context, call::recordReads, call::recordRequest));
              };
          session
              .getCoordinator()
              .runTransaction(
                  id,
                  timeoutMillis,
                  spec.withBody(recordedBody).withAddedListener(this::reportStep),
                  callback);
        });
  }

  private void reportStep(CallEvent event) {
    if (event instanceof CallEvent.Step reached) {
      stepListener.accept(reached.step());
    }
  }

  /** Starts to read a snapshot. The result is empty if the records are unavailable. */
  public PendingResult<Optional<Map<String, VersionedValue>>> startSnapshot(List<String> keys) {
    return startSnapshot(keys, /* maxStaleness= */ null);
  }

  /** Like the other overload, but the snapshot is stale unless {@code maxStaleness} is null. */
  public PendingResult<Optional<Map<String, VersionedValue>>> startSnapshot(
      List<String> keys, @Nullable Duration maxStaleness) {
    long startMicros = recorder.getMicros();
    return startOperation(
        callback ->
            session
                .getCoordinator()
                .readSnapshot(
                    keys,
                    session.createStaleness(maxStaleness),
                    timeoutMillis,
                    records -> {
                      if (records != null) {
                        recorder.recordSnapshot(
                            getHost().getIndex(), startMicros, maxStaleness, records);
                      }
                      callback.accept(Optional.ofNullable(records));
                    }));
  }

  /** Starts to read a page of a partition. The result is empty if it is unavailable. */
  public PendingResult<Optional<RecordPage>> startPageRead(PageRequest request) {
    long startMicros = recorder.getMicros();
    PendingResult<Optional<RecordPage>> result =
        startOperation(
            callback ->
                session
                    .getCoordinator()
                    .listRecords(
                        request,
                        timeoutMillis,
                        page -> callback.accept(Optional.ofNullable(page))));
    result.addCallback(
        page ->
            page.ifPresent(
                found -> recorder.recordPage(getHost().getIndex(), startMicros, request, found)));
    return result;
  }

  /**
   * Starts to read a page of the change feed, unrecorded. The result is empty if no node answers.
   */
  public PendingResult<Optional<ChangePage>> startChangeRead(
      @Nullable ChangeCursor cursor, String prefix) {
    CursorRanges ranges = CursorRanges.openCursor(cursor, /* network= */ "", prefix);
    return startOperation(
        callback ->
            new ChangePageRead(
                    session,
                    ranges,
                    timeoutMillis,
                    page -> callback.accept(Optional.ofNullable(page)))
                .start());
  }

  /** Starts a watch, whose every snapshot must be as new as the previous one's end. */
  public PendingResult<KeyWatch> startWatch(
      List<String> keys, Consumer<Map<String, VersionedValue>> listener) {
    return startWatch(keys, listener, state -> {});
  }

  /** Starts such a watch, and passes its changes of state to {@code stateListener}. */
  public PendingResult<KeyWatch> startWatch(
      List<String> keys,
      Consumer<Map<String, VersionedValue>> listener,
      Consumer<WatchState> stateListener) {
    return startWatch(keys, /* maxStaleness= */ null, listener, stateListener);
  }

  /** Like the other overload, but the watch is stale unless {@code maxStaleness} is null. */
  public PendingResult<KeyWatch> startWatch(
      List<String> keys,
      @Nullable Duration maxStaleness,
      Consumer<Map<String, VersionedValue>> listener,
      Consumer<WatchState> stateListener) {
    KeyWatch.Listener recordingListener =
        new KeyWatch.Listener() {
          private long startMicros = recorder.getMicros();

          @Override
          public void handleSnapshot(Map<String, VersionedValue> records, Runnable onConsumed) {
            recorder.recordWatchEvent(getHost().getIndex(), startMicros, maxStaleness, records);
            startMicros = recorder.getMicros();
            listener.accept(records);
            onConsumed.run();
          }

          @Override
          public void handleState(WatchState state) {
            logEvent("has a watch in state " + state);
            stateListener.accept(state);
          }
        };
    return startOperation(
        callback ->
            callback.accept(
                session.startWatch(
                    keys, session.createStaleness(maxStaleness), recordingListener)));
  }

  /** The records of an export, and its problem if it failed. */
  public record ExportResult(Map<String, VersionedValue> records, @Nullable String problem) {}

  /**
   * Starts an export, and records what it returns as one snapshot.
   *
   * @param knownKeys keys that are recorded with version 0 if a complete export lacks them
   * @param pageDelayMillis how long the consumer takes for each page
   */
  public PendingResult<ExportResult> startExport(
      Collection<String> knownKeys, LongSupplier pageDelayMillis) {
    return startExport(knownKeys, pageDelayMillis, ExportOptions.DEFAULT, summary -> {});
  }

  /** Like the other overload, with {@code options}. Every written known key must be selected. */
  public PendingResult<ExportResult> startExport(
      Collection<String> knownKeys,
      LongSupplier pageDelayMillis,
      ExportOptions options,
      Consumer<ExportSummary> onCompletion) {
    long startMicros = recorder.getMicros();
    Map<String, VersionedValue> records = new LinkedHashMap<>();
    PendingResult<ExportResult> result = new PendingResult<>(cluster.getQueue());
    Map<String, String> keysByHash = new HashMap<>();
    knownKeys.forEach(key -> keysByHash.put(cluster.getSettings().getLayout().hashKey(key), key));
    StoreExport.Listener listener =
        new StoreExport.Listener() {
          @Override
          public void handlePage(Map<String, VersionedValue> page, Runnable onConsumed) {
            page.forEach(
                (key, record) ->
                    checkState(
                        records.put(keysByHash.getOrDefault(key, key), record) == null,
                        "%s is exported twice",
                        key));
            session.getContext().schedule(pageDelayMillis.getAsLong(), onConsumed);
          }

          @Override
          public void handleCompletion(
              long timestamp,
              List<String> missingShards,
              Set<String> restoreIds,
              Set<QuorumOrigin> pinOrigins) {
            Map<String, VersionedValue> snapshot = new LinkedHashMap<>(records);
            knownKeys.forEach(key -> snapshot.putIfAbsent(key, new VersionedValue(0, null)));
            recorder.recordSnapshot(
                getHost().getIndex(), startMicros, cluster.selectRecordedKeys(snapshot));
            onCompletion.accept(
                new ExportSummary(
                    new ExportOrigin("", cluster.getSettings().getLayout(), restoreIds, pinOrigins)
                        .encode(),
                    timestamp,
                    options.prefix(),
                    missingShards,
                    records.size()));
            result.setResult(new ExportResult(records, null));
          }

          @Override
          public void handleFailure(String problem, boolean wasPinned) {
            logEvent("fails to export: " + problem);
            recorder.recordSnapshot(
                getHost().getIndex(), startMicros, cluster.selectRecordedKeys(records));
            result.setResult(new ExportResult(records, problem));
          }
        };
    execute(() -> new StoreExport(session, timeoutMillis, options, listener).start());
    return result;
  }

  /** Starts to resolve {@code id}, which aborts it unless it has committed. */
  public PendingResult<Outcome> startResolveOutcome(TransactionId id) {
    long startMicros = recorder.getMicros();
    PendingResult<Outcome> result =
        startOperation(
            callback -> session.getCoordinator().resolveOutcome(id, timeoutMillis, callback));
    result.addCallback(
        outcome -> {
          logEvent("resolves " + id + " as " + outcome);
          recorder.recordResolution(getHost().getIndex(), id, startMicros, outcome);
        });
    return result;
  }

  /** Starts to read the receipt of {@code id} without writing one. */
  public PendingResult<Outcome> startPeekOutcome(TransactionId id) {
    return startOperation(
        callback -> session.getCoordinator().peekOutcome(id, timeoutMillis, callback));
  }

  /** Returns what {@code quorate status} would print. */
  public NetworkStatus getNetworkStatus() {
    return this.<NetworkStatus>startOperation(
            callback -> collectStatus(StatusCollector.Scope.HEALTH, callback))
        .awaitResult();
  }

  private void collectStatus(StatusCollector.Scope scope, Consumer<NetworkStatus> callback) {
    StatusCollector.collectStatus(
        session, getProcess(), scope, cluster.getBootstrapPeers(this), timeoutMillis, callback);
  }

  /**
   * Starts what {@code quorate recover --shard} does. The result is that of the merge; the shard
   * stays closed if another one has no quorum.
   */
  public PendingResult<ReviveReply.Result> startRevival(RevivalPlan plan) {
    return startOperation(
        callback -> createRecovery(RevivalSettlement.Options.DEFAULT).reviveShard(plan, callback));
  }

  /** Starts what {@code quorate recover --invite FILE --wait 0s --yes} does. */
  public PendingResult<RevivalReport> startRecovery() {
    return startOperation(
        callback -> createRecovery(RevivalSettlement.Options.DEFAULT).reviveShards(callback));
  }

  /** Like {@link #startRecovery}, with {@code --keep branchName}. */
  public PendingResult<RevivalReport> startKeepingRecovery(String branchName) {
    return startOperation(
        callback ->
            createRecovery(RevivalSettlement.Options.DEFAULT).keepBranch(branchName, callback));
  }

  /** Starts to finish the pending revivals alone. */
  public PendingResult<RevivalReport> startSettlement(RevivalSettlement.Options options) {
    return startOperation(callback -> createRecovery(options).settleShards(callback));
  }

  private SimulatedRecovery createRecovery(RevivalSettlement.Options options) {
    cluster.getRecorder().subtractVersionFloors();
    return new SimulatedRecovery(
        session.getContext(),
        callback -> collectStatus(StatusCollector.Scope.ALL_NODES, callback),
        options);
  }

  /** Returns an unused ID. */
  public TransactionId createTransactionId() {
    return startCreateTransactionId()
        .awaitResult()
        .orElseThrow(() -> new SimulationFailure("unavailable", this + " has no network time"));
  }

  /** Returns an ID that every client may commit. The client must know the network time. */
  public TransactionId createPortableTransactionId() {
    return session.getCoordinator().createPortableTransactionId();
  }

  /** Commits {@code request} under a new ID. */
  public TransactionResult commit(TransactionRequest request) {
    return startCommit(createTransactionId(), request).awaitResult();
  }

  /** Returns a snapshot of {@code keys}, and fails the simulation if they are unavailable. */
  public Map<String, VersionedValue> readSnapshot(Collection<String> keys) {
    return startSnapshot(List.copyOf(keys))
        .awaitResult()
        .orElseThrow(() -> new SimulationFailure("unavailable", this + " cannot read " + keys));
  }

  private PendingResult<TransactionResult> startCall(
      TransactionId id, BiConsumer<CallRecorder, Consumer<TransactionResult>> starter) {
    return startOperation(
        callback -> {
          logEvent("starts a call of " + id);
          CallRecorder call = recorder.startCall(getHost().getIndex(), id);
          openCalls.add(call);
          starter.accept(
              call,
              result -> {
                logEvent("gets " + result);
                openCalls.remove(call);
                call.finishWithResult(result);
                callback.accept(result);
              });
        });
  }

  private <T> PendingResult<T> startOperation(Consumer<Consumer<T>> starter) {
    PendingResult<T> result = new PendingResult<>(cluster.getQueue());
    execute(() -> starter.accept(result::setResult));
    return result;
  }
}
