package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.StatusCollector;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;

/**
 * A client of one Quorate network. It coordinates its own transactions and needs only outbound UDP.
 *
 * <pre>{@code
 * try (QuorateClient client = QuorateClient.connect(Invite.parse(text))) {
 *   TransactionResult result = client.runTransaction(transaction -> {
 *     if (transaction.get("calendar/drill").isPresent()) {
 *       transaction.decline("the drill is taken");
 *       return;
 *     }
 *     transaction.put("calendar/drill", "ada");
 *     transaction.add("deposit/ada", -20, 0, Long.MAX_VALUE);
 *   });
 * }
 * }</pre>
 *
 * <h2>Results and retries</h2>
 *
 * <p>Committed transactions are strictly serializable, and each ID is applied at most once, however
 * many calls and clients use it.
 *
 * <ul>
 *   <li>{@link TransactionResult.Committed}: this call or an earlier one with the ID is applied,
 *       and is durable at a quorum of every record.
 *   <li>{@link TransactionResult.Refused}: the ID has not committed and never will. If the refusal
 *       is retryable, retry with a new ID.
 *   <li>{@link TransactionResult.Unknown}: the timeout expired or the client was closed first.
 *       Retry with the <em>same</em> ID, or call {@link #resolveOutcome}.
 *   <li>{@link TransactionResult.Expired}: the ID is older than the network's retention period, or
 *       has no outcome here and may have committed before an adoption or an import.
 * </ul>
 *
 * <p>With a member's invite, a transaction beyond its rights is refused as {@code FORBIDDEN}. Any
 * other such call, and one with an ID that the member has not created, throws {@link
 * org.quorate.api.ForbiddenException}.
 *
 * <h2>Outbox</h2>
 *
 * <p>With a {@link ClientOptions#stateDirectory}, every ID is stored durably before its first use,
 * and {@link #resolveUnfinishedTransactions} reports after a restart what became of it. An ID from
 * {@link #createTransactionId(String)} stays until {@link #acknowledgeTransaction}; any other one
 * only until a call returns its final result. If 4,096 IDs are stored or the disk fails or hangs, a
 * new transaction throws an unchecked exception, having sent nothing.
 *
 * <h2>Threading</h2>
 *
 * <p>Thread-safe; share one client. A blocking method returns within the timeout (or when its
 * transaction function returns, if that is later), and defers an interrupt until then. Transaction
 * functions and the callbacks of returned futures never run on the event loop, so they may block.
 * An {@code Async} method fails its future with {@link
 * java.util.concurrent.RejectedExecutionException}, having sent nothing, if {@link
 * ClientOptions#maxAsyncCallCount} calls are in flight. Cancelling a future does not stop its call.
 * Every call after {@link #close} throws {@link IllegalStateException}.
 *
 * <h2>Credentials</h2>
 *
 * <p>Once nodes have rejected the client's credential, as expired or revoked, the calls in flight
 * and all later ones throw {@link CredentialException}.
 */
public final class QuorateClient implements AutoCloseable {
  private static final long MAX_CLOCK_WAIT_MILLIS = 3_000;

  private final ClientConnection connection;
  private final AsyncCalls asyncCalls;
  private final ClientOptions options;
  private final @Nullable TransactionOutbox outbox;
  private final TransactionCalls calls;

  private QuorateClient(
      ClientConnection connection,
      AsyncCalls asyncCalls,
      @Nullable TransactionOutbox outbox,
      ClientOptions options) {
    this.outbox = outbox;
    this.asyncCalls = asyncCalls;
    this.connection = connection;
    this.options = options;
    calls = new TransactionCalls(connection, outbox, getTimeoutMillis(), this::createTransactionId);
  }

  /** Connects with {@link ClientOptions#DEFAULT}. See {@link #connect(Invite, ClientOptions)}. */
  public static QuorateClient connect(Invite invite) throws IOException {
    return connect(invite, ClientOptions.DEFAULT);
  }

  /**
   * Resolves the host names in the invite, opens a socket, and returns without waiting for a node.
   * It learns the network time in the background, and the shard map if that is small. A name is
   * resolved again whenever it is needed, so it may fail for a while or change.
   *
   * @throws IOException if the socket cannot be opened, no address is in the invite or cached, or
   *     the outbox is unreadable or in use by another client
   */
  public static QuorateClient connect(Invite invite, ClientOptions options) throws IOException {
    return connect(invite, options, ClientInstrumentation.NONE);
  }

  static QuorateClient connect(
      Invite invite, ClientOptions options, ClientInstrumentation instrumentation)
      throws IOException {
    Path stateDirectory = options.stateDirectory();
    TransactionOutbox outbox =
        stateDirectory == null || !options.usesOutbox()
            ? null
            : TransactionOutbox.openOutbox(
                stateDirectory,
                invite.getNetworkId(),
                AsyncCalls::runInBackground,
                options.timeout().toMillis());
    try {
      return new QuorateClient(
          new ClientConnection(invite, options, instrumentation),
          new AsyncCalls(options.maxAsyncCallCount()),
          outbox,
          options);
    } catch (IOException | RuntimeException exception) {
      if (outbox != null) {
        outbox.close(options.timeout().toMillis());
      }
      throw exception;
    }
  }

  /** Returns who holds this client's invite, and what it allows. */
  public Principal getPrincipal() {
    return connection.getInvite().getPrincipal();
  }

  /** Returns how long one call may take. */
  public Duration getTimeout() {
    return options.timeout();
  }

  /** Returns a view of this client with another timeout. Closing either one closes both. */
  public QuorateClient withTimeout(Duration timeout) {
    return new QuorateClient(connection, asyncCalls, outbox, options.withTimeout(timeout));
  }

  /**
   * Returns a new ID in network time. Waits up to 3 s, or half the timeout, if no node has told the
   * time yet, and then uses the local clock. Such an ID is refused if that clock is far ahead.
   *
   * <p>The ID is bound to this client, which can therefore report {@code Refused} in place of
   * {@code Unknown} when the network is unreachable. On any other client, as after a restart, a
   * call with the ID only resolves it: it returns the earlier commit, or is refused as {@code
   * ABORTED}.
   */
  public TransactionId createTransactionId() {
    return createTransactionId(ImmutableList.of());
  }

  /**
   * Like {@link #createTransactionId()}, given the keys that the transaction is likely to use. The
   * transaction then needs no shard but those of its keys, which saves a new client a round trip
   * and lets it commit in a partition.
   */
  public TransactionId createTransactionId(Collection<String> keys) {
    connection.checkCallable();
    return ClientConnection.waitForResult(startIdCreation(checkKeys(keys)));
  }

  /** Starts {@link #createTransactionId(Collection)} and returns at once. The keys may be empty. */
  public CompletableFuture<TransactionId> createTransactionIdAsync(Collection<String> keys) {
    connection.checkCallable();
    ImmutableList<String> distinctKeys = checkKeys(keys);
    return asyncCalls.startCall(() -> startIdCreation(distinctKeys));
  }

  private CompletableFuture<TransactionId> startIdCreation(List<String> keys) {
    return connection
        .<TransactionId>startOptionalOperation(
            getTimeoutMillis(),
            (session, callback) ->
                session.getCoordinator().createTransactionId(keys, getClockWaitMillis(), callback))
        .thenApply(id -> id.orElseThrow(() -> createUnavailableError("no transaction ID")));
  }

  /**
   * Like {@link #createTransactionId()}, for an ID that any client of the network may commit. With
   * it, a call that cannot reach the network is {@code Unknown}, never {@code Refused}.
   */
  public TransactionId createPortableTransactionId() {
    connection.checkCallable();
    return runOperation(
        "no transaction ID",
        (session, callback) ->
            session.createPortableTransactionId(getClockWaitMillis(), callback::accept));
  }

  /**
   * Returns the median of the nodes' clocks, whatever this device's clock says.
   *
   * @throws UnavailableException if no node tells the time within the timeout
   */
  public Instant getNetworkTime() {
    connection.checkCallable();
    return connection
        .readNetworkTime(getTimeoutMillis())
        .orElseThrow(() -> createUnavailableError("no network time"));
  }

  private long getClockWaitMillis() {
    return Math.min(MAX_CLOCK_WAIT_MILLIS, getTimeoutMillis() / 2);
  }

  /**
   * Returns a new ID that is stored in the outbox with {@code label} until it is acknowledged.
   *
   * @param label what the application needs to recognize the transaction, up to 4,096 UTF-8 bytes
   * @throws IllegalStateException if the client has no outbox, or the outbox is full
   */
  public TransactionId createTransactionId(String label) {
    Objects.requireNonNull(label, "label");
    TransactionOutbox store = getOutbox();
    LongSupplier remainingMillis = calls.startTimeout();
    TransactionId id = createTransactionId();
    store.storeId(id, label, remainingMillis.getAsLong());
    return id;
  }

  /**
   * Returns the unacknowledged transactions of earlier clients of the state directory, oldest
   * first, each with the result of {@link #resolveOutcome}. Call it again for an unknown outcome.
   * If this network was restored from an export, those of other networks come first, as {@link
   * Outcome#EXPIRED}.
   *
   * @throws IllegalStateException if the client has no outbox
   */
  public List<UnfinishedTransaction> resolveUnfinishedTransactions() {
    LongSupplier remainingMillis = calls.startTimeout();
    List<UnfinishedTransaction> resolved = new ArrayList<>(resolveImportedTransactions());
    resolved.addAll(
        OutboxResolution.resolveTransactions(
            getOutbox().listRecovered(), remainingMillis, calls::startStoredResolution));
    return resolved;
  }

  private List<UnfinishedTransaction> resolveImportedTransactions() {
    List<UnfinishedTransaction> transactions = getOutbox().listOtherNetworks();
    if (transactions.isEmpty()) {
      return transactions;
    }
    // The rest of the timeout is for the IDs of this network.
    Optional<Boolean> isRestored = connection.checkRestored(getTimeoutMillis() / 2);
    if (!isRestored.isPresent()) {
      return transactions;
    }
    return isRestored.get()
        ? Lists.transform(
            transactions,
            entry -> new UnfinishedTransaction(entry.id(), entry.label(), Outcome.EXPIRED))
        : ImmutableList.of();
  }

  /**
   * Removes {@code id} from the outbox, once the application has recorded its outcome. After a
   * power loss it may be reported once more. Idempotent.
   *
   * @throws IllegalStateException if the client has no outbox
   */
  public void acknowledgeTransaction(TransactionId id) {
    getOutbox().removeId(id, getTimeoutMillis());
  }

  /**
   * Runs {@code function} on the calling thread, and commits all of its writes or none, provided
   * that no record it read has changed. Reruns it after each conflict until the timeout. A commit
   * raises the version of every record that was read or written.
   *
   * <p>An exception from {@code function} cancels the transaction, and is rethrown in place of the
   * {@code Refused} result. If an earlier call with {@code id} has or may have committed, its
   * writes could have caused the exception, so that result is returned instead.
   *
   * <p>A transaction that {@code function} starts on a key which it has read throws {@link
   * IllegalStateException}, because each of its commits would rerun {@code function}. One that it
   * starts on another thread cannot be told from a concurrent one. So if a transaction of this
   * client on such a key starts after the read, and commits while {@code function} is running its
   * own code, there is no rerun, and the result is {@code Refused} with {@code CONFLICT}. Such a
   * transaction of another client in this process causes one rerun, and then has the same effect.
   *
   * @throws IllegalArgumentException if {@code id} is dated more than the retention period ahead
   * @throws TransactionIdReusedException if {@link #commit} has committed {@code id}, unless {@code
   *     function} runs and makes the same request
   */
  public TransactionResult runTransaction(TransactionId id, TransactionFunction function) {
    return calls.prepareFunction(Objects.requireNonNull(id, "id"), function).get();
  }

  /**
   * Like the other overload, under a new ID from {@link #createTransactionId(Collection)} for the
   * first keys that {@code function} uses. After {@code Unknown}, retry with the result's ID.
   */
  public TransactionResult runTransaction(TransactionFunction function) {
    return calls.prepareFunction(null, function).get();
  }

  /** Starts {@link #runTransaction} on a worker thread. */
  public CompletableFuture<TransactionResult> runTransactionAsync(
      TransactionId id, TransactionFunction function) {
    return asyncCalls.runCall(calls.prepareFunction(Objects.requireNonNull(id, "id"), function));
  }

  /** Starts {@link #runTransaction(TransactionFunction)} on a worker thread. */
  public CompletableFuture<TransactionResult> runTransactionAsync(TransactionFunction function) {
    return asyncCalls.runCall(calls.prepareFunction(null, function));
  }

  /**
   * Commits all writes of {@code request} or none. The result is {@code Refused} with {@code
   * CONFLICT} if an expected version is not the current one.
   *
   * @throws IllegalArgumentException if {@code id} is dated more than the retention period ahead
   * @throws TransactionIdReusedException if {@code id} has committed a different request
   */
  public TransactionResult commit(TransactionId id, TransactionRequest request) {
    calls.checkRequest(request);
    return calls.runCommit(id, request);
  }

  /** Starts {@link #commit}. */
  public CompletableFuture<TransactionResult> commitAsync(
      TransactionId id, TransactionRequest request) {
    calls.checkRequest(request);
    return outbox == null
        ? asyncCalls.startCall(() -> calls.startCommit(id, request, getTimeoutMillis()))
        : asyncCalls.runCall(() -> calls.runCommit(id, request));
  }

  /**
   * Reads {@code keys} in one snapshot, which never shows part of a transaction and is strictly
   * serializable.
   *
   * @return an entry for each key, in the same order
   * @throws IllegalArgumentException if {@code keys} breaks one of the {@link Limits}
   * @throws UnavailableException if the timeout expires or the client is closed first
   */
  public Map<String, VersionedValue> getSnapshot(Collection<String> keys) {
    connection.checkCallable();
    return ClientConnection.waitForResult(startSnapshot(keys, Integer.MAX_VALUE));
  }

  /** See {@link #getSnapshot(Collection)}. */
  public Map<String, VersionedValue> getSnapshot(String... keys) {
    return getSnapshot(Arrays.asList(keys));
  }

  /**
   * Like {@link #getSnapshot(Collection)}, but returns null in place of downloading more than
   * {@code maxValueBytes} in all. Values of up to 1 KiB need no download.
   */
  public @Nullable Map<String, VersionedValue> findSmallSnapshot(
      Collection<String> keys, int maxValueBytes) {
    connection.checkCallable();
    Map<String, VersionedValue> records =
        ClientConnection.waitForResult(startSnapshot(keys, maxValueBytes));
    return records.isEmpty() && !keys.isEmpty() ? null : records;
  }

  /** Reads one record. See {@link #getSnapshot(Collection)}. */
  public VersionedValue getRecord(String key) {
    return Objects.requireNonNull(getSnapshot(key).get(key));
  }

  /** Starts {@link #getSnapshot(Collection)}. */
  public CompletableFuture<Map<String, VersionedValue>> getSnapshotAsync(Collection<String> keys) {
    connection.checkCallable();
    return asyncCalls.startCall(() -> startSnapshot(keys, Integer.MAX_VALUE));
  }

  /**
   * Passes a snapshot of {@code keys} to {@code listener}, and then a newer one after each change,
   * until the watch or the client is closed. Does not wait for the network, and retries for as long
   * as it is unreachable.
   *
   * <p>Each snapshot has the guarantees of {@link #getSnapshot(Collection)}. No version in it is
   * lower than in the one before, and at least one is higher. Commits in quick succession may
   * appear as one change. The listener runs on a worker thread, one call at a time; if it is slow,
   * it skips to the newest snapshot. Whatever it throws is logged. {@link Watch#setStateListener}
   * reports outages.
   *
   * @throws IllegalArgumentException if {@code keys} is empty or breaks one of the {@link Limits}
   * @throws IllegalStateException if the client has 4,096 open watches
   */
  public Watch watch(Collection<String> keys, Consumer<Map<String, VersionedValue>> listener) {
    return CallerClients.watchSmallSnapshots(this, keys, Integer.MAX_VALUE, listener);
  }

  /**
   * Passes every record of one snapshot of the whole store to {@code consumer}, on the calling
   * thread and in no particular order. Deleted records have {@link HashedKeys}. The snapshot has
   * the guarantees of {@link #getSnapshot(Collection)}, and transactions continue meanwhile. The
   * timeout limits each step, not the whole call or {@code consumer}, whose exception ends the
   * export.
   *
   * <p>The records are passed once all are read. Above 4 MiB they wait in a temporary file.
   *
   * @return the number of records
   * @throws UnavailableException if a shard has no quorum; {@code consumer} has then got no record
   * @throws java.io.UncheckedIOException if the temporary file cannot be written
   */
  public long exportRecords(BiConsumer<String, VersionedValue> consumer) {
    return exportRecords(ExportOptions.DEFAULT, consumer).recordCount();
  }

  /**
   * Like {@link #exportRecords(BiConsumer)}, for the records that {@code exportOptions} selects. A
   * partial export leaves out the shards that stay unavailable for the timeout.
   *
   * @throws IllegalArgumentException if the earlier export is of another network or prefix
   */
  public ExportSummary exportRecords(
      ExportOptions exportOptions, BiConsumer<String, VersionedValue> consumer) {
    try (RecordSpool spool = new RecordSpool()) {
      ExportSummary summary = exportRecords(exportOptions, spool::addRecord, spool::discardRecords);
      spool.replayRecords(consumer);
      return summary;
    }
  }

  /**
   * Like {@link #exportRecords(ExportOptions, BiConsumer)}, but passes each record as it arrives,
   * with no temporary file. It starts over with a new snapshot, up to 4 times, if owners that stop
   * or restart take the snapshot with them.
   *
   * @param onRestart must discard the records that {@code consumer} has received
   */
  public ExportSummary exportRecords(
      ExportOptions exportOptions,
      BiConsumer<String, VersionedValue> consumer,
      Runnable onRestart) {
    connection.checkUnrestricted("an export");
    return RecordExporter.exportWithRestarts(
        connection, exportOptions, getTimeoutMillis(), consumer, onRestart);
  }

  /** Imports {@code records} with {@link ImportMode#CREATE}, which replaces no stored record. */
  public ImportCounts importRecords(
      Iterator<Map.Entry<String, VersionedValue>> records,
      Consumer<ImportCounts> progressListener) {
    return importRecords(records, ImportMode.CREATE, progressListener, key -> {});
  }

  /**
   * Writes {@code records} in transactions of up to 64 records each, so not atomically. Records of
   * one key apply in order. A written record gets its own version, or the next version of the key
   * if that is higher. The timeout limits each transaction. The call opens up to 4 sockets of its
   * own, and does not use the outbox.
   *
   * @param progressListener gets the counts so far on the calling thread, after a failure too
   * @param skippedKeyListener gets the key of each skipped record on the calling thread
   * @throws IllegalArgumentException if a record breaks one of the {@link Limits}; earlier ones may
   *     have been written
   * @throws UnavailableException if a transaction does not commit; others may have
   */
  public ImportCounts importRecords(
      Iterator<Map.Entry<String, VersionedValue>> records,
      ImportMode mode,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener) {
    return importRecords(records, ImmutableList.of(), mode, progressListener, skippedKeyListener);
  }

  /**
   * Like {@link #importRecords(Iterator, ImportMode, Consumer, Consumer)}, for the records of
   * {@code exports}. Use it to restore an export into its own network: the IDs of its transactions
   * then expire even if the nodes' clocks have been set back since.
   */
  public ImportCounts importRecords(
      Iterator<Map.Entry<String, VersionedValue>> records,
      List<ExportSummary> exports,
      ImportMode mode,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener) {
    connection.checkUnrestricted("an import");
    ClientOptions workerOptions =
        ClientOptions.DEFAULT
            .withTimeout(options.timeout())
            .withLocalAddress(options.localAddress());
    return new RecordImporter(
            connection, workerOptions, mode, exports, progressListener, skippedKeyListener)
        .importRecords(records);
  }

  /**
   * Returns the final outcome of {@code id}. An ID that has not committed is <em>aborted</em> by
   * this call, so that it never can. Ask again after {@link Outcome#UNKNOWN}.
   *
   * @throws IllegalArgumentException if {@code id} has no outcome, and is dated more than the
   *     retention period ahead
   */
  public Outcome resolveOutcome(TransactionId id) {
    connection.checkCallable();
    return runResolution(id);
  }

  private Outcome runResolution(TransactionId id) {
    return checkOutcomeAccess(
            id, remainingMillis -> Optional.of(calls.runResolution(id, remainingMillis)))
        .orElse(Outcome.UNKNOWN);
  }

  /**
   * Returns the outcome of {@code id} if it has one, and otherwise {@link Outcome#UNKNOWN}. Unlike
   * {@link #resolveOutcome}, it changes nothing, so it is safe for a running transaction.
   */
  public Outcome peekOutcome(TransactionId id) {
    return tryPeekOutcome(id).orElse(Outcome.UNKNOWN);
  }

  /** Like {@link #peekOutcome}, but empty if no quorum answers within the timeout. */
  public Optional<Outcome> tryPeekOutcome(TransactionId id) {
    connection.checkCallable();
    return checkOutcomeAccess(id, remainingMillis -> readOutcome(id, remainingMillis.getAsLong()));
  }

  /** A member gets the outcomes of its own IDs, and the recorded ones of a full invite's IDs. */
  private Optional<Outcome> checkOutcomeAccess(
      TransactionId id, Function<LongSupplier, Optional<Outcome>> call) {
    LongSupplier remainingMillis = calls.startTimeout();
    Optional<Outcome> outcome =
        id.belongsToMember() ? Optional.empty() : call.apply(remainingMillis);
    if (outcome.orElse(Outcome.UNKNOWN) == Outcome.UNKNOWN) {
      connection.checkOwnId(id, remainingMillis.getAsLong());
    }
    return id.belongsToMember() ? call.apply(remainingMillis) : outcome;
  }

  private Optional<Outcome> readOutcome(TransactionId id, long timeoutMillis) {
    return ClientConnection.waitForResult(
        connection.<Outcome>startOptionalOperation(
            timeoutMillis,
            (session, callback) ->
                session
                    .getCoordinator()
                    .peekDecidedOutcome(
                        id, timeoutMillis, callback::accept, () -> callback.accept(null))));
  }

  /** Starts {@link #resolveOutcome}. */
  public CompletableFuture<Outcome> resolveOutcomeAsync(TransactionId id) {
    connection.checkCallable();
    return outbox == null && !connection.isForeignId(id)
        ? asyncCalls.startCall(() -> calls.startResolution(id, getTimeoutMillis()))
        : asyncCalls.runCall(() -> runResolution(id));
  }

  /**
   * Asks the network for the shard, epoch and owners of {@code key}.
   *
   * @throws UnavailableException if no node gives a route within the timeout
   */
  public KeyLocation locate(String key) {
    connection.checkCallable();
    Limits.checkKey(key);
    long position = Keys.computePosition(ByteString.copyFromUtf8(key));
    ShardRoute route =
        runOperation(
            "no route for key \"" + key + "\"",
            (session, callback) -> session.refreshRoute(position, getTimeoutMillis(), callback));
    return route.toKeyLocation();
  }

  /**
   * Downloads the route of every shard, about 60 bytes per node of the network. Otherwise the first
   * use of each shard costs a lookup.
   */
  public void fetchRoutes() {
    connection.checkCallable();
    CompletableFuture<Boolean> pendingRoutes =
        connection.startOperation(
            false,
            getTimeoutMillis(),
            (session, callback) -> session.fetchAllRoutes(getTimeoutMillis(), callback::accept));
    if (!ClientConnection.waitForResult(pendingRoutes)) {
      throw createUnavailableError("no complete shard map");
    }
  }

  /** Asks the owners of every shard and the nodes in the invite for their status. */
  public NetworkStatus getNetworkStatus() {
    return getNetworkStatus(connection.getBootstrapPeers());
  }

  NetworkStatus getNetworkStatus(List<Peer> additionalPeers) {
    connection.checkUnrestricted("reading the network's status");
    return runOperation(
        "no network status",
        (session, callback) ->
            StatusCollector.collectStatus(
                session, connection.getScheduler(), additionalPeers, getTimeoutMillis(), callback));
  }

  /** Returns the calls behind the operator's commands, with this client's timeout. */
  public OperatorCalls getOperatorCalls() {
    connection.checkUnrestricted("an operator's commands");
    return new OperatorCalls(this);
  }

  ClientConnection getConnection() {
    return connection;
  }

  /**
   * Returns whether any node has answered this client. Nodes ignore a client with a wrong invite,
   * so that case looks the same as an unreachable network.
   */
  public boolean hasReachedNetwork() {
    return connection.hasReachedNetwork();
  }

  /**
   * Moves to a new socket and renews every watch, without waiting. Call it when the device has
   * changed networks or woken up. Otherwise the client moves by itself after 4 s of unanswered
   * requests, and a watch may lag until its next renewal, at most 20 s later.
   */
  public void handleNetworkChange() {
    connection.checkCallable();
    connection.executeTask(connection::replaceSocket);
  }

  /**
   * Releases the socket and the event loop, and saves the route cache. Transactions in flight end
   * as {@code Unknown}, and the network settles them. Idempotent.
   */
  @Override
  public void close() {
    LongSupplier remainingMillis = calls.startTimeout();
    connection.close(remainingMillis.getAsLong());
    if (outbox != null) {
      outbox.close(remainingMillis.getAsLong());
    }
  }

  private TransactionOutbox getOutbox() {
    connection.checkCallable();
    if (outbox == null) {
      throw new IllegalStateException("the client has no outbox; set ClientOptions.stateDirectory");
    }
    return outbox;
  }

  void startImport() {
    connection.startImport();
  }

  private CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      Collection<String> keys, int maxValueBytes) {
    ImmutableList<String> distinctKeys = checkKeys(keys);
    AtomicInteger retryCount = new AtomicInteger();
    CompletableFuture<Optional<Map<String, VersionedValue>>> pendingRecords =
        connection.startOptionalOperation(
            getTimeoutMillis(),
            (session, callback) ->
                session
                    .getCoordinator()
                    .readSnapshot(
                        distinctKeys,
                        maxValueBytes,
                        getTimeoutMillis(),
                        retryCount::set,
                        callback));
    return pendingRecords.thenApply(
        result -> {
          Map<String, VersionedValue> records =
              result.orElseThrow(
                  () -> createUnavailableError(describeReadFailure(retryCount.get())));
          return records.isEmpty()
              ? records
              : Maps.toMap(distinctKeys, key -> Objects.requireNonNull(records.get(key)));
        });
  }

  private static String describeReadFailure(int retryCount) {
    return retryCount == 0
        ? "the owners are overloaded, or no quorum answered the read"
        : "concurrent commits to the snapshot's keys invalidated "
            + retryCount
            + " of its reads, and none succeeded";
  }

  /** Returns the result of {@code operation}, or throws an error that names {@code problem}. */
  private <T> T runOperation(String problem, ClientConnection.Operation<@Nullable T> operation) {
    return ClientConnection.waitForResult(
            connection.startOptionalOperation(getTimeoutMillis(), operation))
        .orElseThrow(() -> createUnavailableError(problem));
  }

  static ImmutableList<String> checkKeys(Collection<String> keys) {
    ImmutableList<String> distinctKeys = ImmutableSet.copyOf(keys).asList();
    Limits.checkRecordCount(distinctKeys.size());
    distinctKeys.forEach(Limits::checkKey);
    return distinctKeys;
  }

  private UnavailableException createUnavailableError(String problem) {
    return new UnavailableException(
        connection.isClosed()
            ? problem + " before the client was closed"
            : connection.explainProblem(
                problem + " within the timeout of " + getTimeoutMillis() + " ms"));
  }

  private long getTimeoutMillis() {
    return options.timeout().toMillis();
  }
}
