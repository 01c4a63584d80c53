package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Staleness;

/**
 * What every client does whatever its transport: input checks, the outbox, transaction functions
 * and asynchronous calls. Extending it is no part of the supported API.
 */
public abstract class TransportClient implements RecordClient {
  private final ClientTransport transport;
  private final ClientOptions options;
  private final AsyncCalls asyncCalls;
  private final @Nullable TransactionOutbox outbox;
  private final UnknownIdResolver unknownIds;
  private final TransactionCalls calls;
  private final long startNanos;

  /** Null unless this view's snapshots and watches are stale. */
  private final @Nullable Staleness staleness;

  /** Opens the outbox, and closes {@code transport} if that fails. */
  protected TransportClient(ClientTransport transport, ClientOptions options) throws IOException {
    this(
        transport,
        options,
        new AsyncCalls(options.maxAsyncCallCount()),
        openOutbox(transport, options),
        new UnknownIdResolver(transport),
        System.nanoTime(),
        /* staleness= */ null);
  }

  /** Creates a client that prefers UDP, and uses {@code fallback} while no node answers. */
  protected TransportClient(Invite invite, ClientTransport fallback, ClientOptions options)
      throws IOException {
    this(new FallbackTransport(invite, fallback, options), options);
  }

  /** Creates a view of {@code original} with another timeout. */
  protected TransportClient(TransportClient original, Duration timeout) {
    this(original, original.options.withTimeout(timeout), original.staleness);
  }

  /** Creates a view of {@code original} with stale snapshots and watches. */
  protected TransportClient(TransportClient original, Staleness staleness) {
    this(original, original.options, staleness);
  }

  private TransportClient(
      TransportClient original, ClientOptions options, @Nullable Staleness staleness) {
    this(
        original.transport,
        options,
        original.asyncCalls,
        original.outbox,
        original.unknownIds,
        original.startNanos,
        staleness);
  }

  private TransportClient(
      ClientTransport transport,
      ClientOptions options,
      AsyncCalls asyncCalls,
      @Nullable TransactionOutbox outbox,
      UnknownIdResolver unknownIds,
      long startNanos,
      @Nullable Staleness staleness) {
    this.startNanos = startNanos;
    this.staleness = staleness;
    this.unknownIds = unknownIds;
    this.transport = transport;
    this.options = options;
    this.asyncCalls = asyncCalls;
    this.outbox = outbox;
    calls =
        new TransactionCalls(
            transport, outbox, unknownIds, getTimeoutMillis(), options.timingListener());
  }

  private static @Nullable TransactionOutbox openOutbox(
      ClientTransport transport, ClientOptions options) throws IOException {
    Path stateDirectory = options.stateDirectory();
    if (stateDirectory == null || !options.usesOutbox()) {
      return null;
    }
    long timeoutMillis = options.timeout().toMillis();
    try {
      return TransactionOutbox.openOutbox(
          stateDirectory, transport.getNetworkId(), AsyncCalls::runInBackground, timeoutMillis);
    } catch (IOException | RuntimeException exception) {
      transport.close(/* timeoutMillis= */ 0);
      throw exception;
    }
  }

  @Override
  public final Duration getTimeout() {
    return options.timeout();
  }

  @Override
  public final TransactionId createTransactionId(Collection<String> keys) {
    transport.checkCallable();
    return ClientConnection.waitForResult(
        transport.startIdCreation(checkKeys(keys), getTimeoutMillis()));
  }

  @Override
  public final TransactionId createTransactionId(String label) {
    requireNonNull(label, "label");
    TransactionOutbox store = getOutbox();
    LongSupplier remainingMillis = calls.startTimeout();
    TransactionId id = createTransactionId();
    store.storeId(id, label, remainingMillis.getAsLong());
    return id;
  }

  @Override
  public final CompletableFuture<TransactionId> createTransactionIdAsync(Collection<String> keys) {
    transport.checkCallable();
    List<String> distinctKeys = checkKeys(keys);
    return asyncCalls.startCall(() -> transport.startIdCreation(distinctKeys, getTimeoutMillis()));
  }

  @Override
  public final TransactionId createPortableTransactionId() {
    transport.checkCallable();
    return ClientConnection.waitForResult(transport.startPortableIdCreation(getTimeoutMillis()));
  }

  @Override
  public final Instant getNetworkTime() {
    transport.checkCallable();
    return ClientConnection.waitForResult(transport.startTimeRead(getTimeoutMillis()));
  }

  @Override
  public final List<UnfinishedTransaction> resolveUnfinishedTransactions() {
    LongSupplier remainingMillis = calls.startTimeout();
    List<UnfinishedTransaction> resolved = new ArrayList<>(resolveImportedTransactions());
    resolved.addAll(
        OutboxResolution.resolveTransactions(
            getOutbox().listRecovered(), remainingMillis, transport::startStoredResolution));
    return resolved;
  }

  private List<UnfinishedTransaction> resolveImportedTransactions() {
    List<UnfinishedTransaction> transactions = getOutbox().listOtherNetworks();
    if (transactions.isEmpty()) {
      return transactions;
    }
    // The rest of the timeout is for the IDs of this network.
    Optional<Boolean> isRestored =
        ClientConnection.waitForResult(transport.startRestoreCheck(getTimeoutMillis() / 2));
    if (!isRestored.isPresent()) {
      return transactions;
    }
    return isRestored.get()
        ? Lists.transform(
            transactions,
            entry -> new UnfinishedTransaction(entry.id(), entry.label(), Outcome.EXPIRED))
        : ImmutableList.of();
  }

  @Override
  public final void acknowledgeTransaction(TransactionId id) {
    getOutbox().removeId(id, getTimeoutMillis());
  }

  @Override
  public final TransactionResult runTransaction(TransactionId id, TransactionFunction function) {
    return calls.prepareFunction(requireNonNull(id, "id"), function).get();
  }

  @Override
  public final TransactionResult runTransaction(TransactionFunction function) {
    return calls.prepareFunction(null, function).get();
  }

  @Override
  public final CompletableFuture<TransactionResult> runTransactionAsync(
      TransactionId id, TransactionFunction function) {
    return asyncCalls.runCall(calls.prepareFunction(requireNonNull(id, "id"), function));
  }

  @Override
  public final CompletableFuture<TransactionResult> runTransactionAsync(
      TransactionFunction function) {
    return asyncCalls.runCall(calls.prepareFunction(null, function));
  }

  @Override
  public final TransactionResult commit(TransactionId id, TransactionRequest request) {
    return calls.runCommit(requireNonNull(id, "id"), calls.checkRequest(request));
  }

  @Override
  public final CompletableFuture<TransactionResult> commitAsync(
      TransactionId id, TransactionRequest request) {
    return startCommit(id, calls.checkRequest(request));
  }

  @Override
  public final TransactionResult callProcedure(
      TransactionId id, String name, Map<String, ?> arguments) {
    return calls.runCommit(requireNonNull(id, "id"), calls.checkCall(name, arguments));
  }

  @Override
  public final TransactionResult callProcedure(String name, Map<String, ?> arguments) {
    return calls.runCommit(/* givenId= */ null, calls.checkCall(name, arguments));
  }

  @Override
  public final CompletableFuture<TransactionResult> callProcedureAsync(
      TransactionId id, String name, Map<String, ?> arguments) {
    return startCommit(requireNonNull(id, "id"), calls.checkCall(name, arguments));
  }

  private CompletableFuture<TransactionResult> startCommit(TransactionId id, Submission request) {
    return outbox == null && options.timingListener() == null
        ? asyncCalls.startCall(
            () -> calls.startCommit(id, request, new TimingRecorder(), getTimeoutMillis()))
        : asyncCalls.runCall(() -> calls.runCommit(id, request));
  }

  @Override
  public final Map<String, VersionedValue> getSnapshot(Collection<String> keys) {
    transport.checkRecordAccess();
    return ClientConnection.waitForResult(startSnapshot(keys));
  }

  @Override
  public final CompletableFuture<Map<String, VersionedValue>> getSnapshotAsync(
      Collection<String> keys) {
    transport.checkRecordAccess();
    return asyncCalls.startCall(() -> startSnapshot(keys));
  }

  private CompletableFuture<Map<String, VersionedValue>> startSnapshot(Collection<String> keys) {
    return transport.startSnapshot(checkSnapshotKeys(keys), findStaleness(), getTimeoutMillis());
  }

  @Override
  public final RecordPage listRecords(String partition, int limit, @Nullable String cursor) {
    transport.checkRecordAccess();
    return ClientConnection.waitForResult(
        transport.startPageRead(new PageRequest(partition, limit, cursor), getTimeoutMillis()));
  }

  @Override
  public final CompletableFuture<RecordPage> listRecordsAsync(
      String partition, int limit, @Nullable String cursor) {
    transport.checkRecordAccess();
    PageRequest request = new PageRequest(partition, limit, cursor);
    return asyncCalls.startCall(() -> transport.startPageRead(request, getTimeoutMillis()));
  }

  @Override
  public final ChangeCursor readChanges(
      @Nullable ChangeCursor cursor, String prefix, Consumer<ChangeEvent> listener) {
    ChangePage page = readChangePage(cursor == null ? null : cursor.restartPoll(), prefix);
    page.changes().forEach(listener);
    while (page.hasMore()) {
      page = readChangePage(page.cursor(), prefix);
      page.changes().forEach(listener);
    }
    return page.cursor();
  }

  @Override
  public final ChangePage readChangePage(@Nullable ChangeCursor cursor, String prefix) {
    transport.checkRecordAccess();
    ChangeLimits.checkPrefix(requireNonNull(prefix, "prefix is null; pass \"\" for every key"));
    return ClientConnection.waitForResult(
        transport.startChangeRead(cursor, prefix, getTimeoutMillis()));
  }

  @Override
  public final Watch watch(
      Collection<String> keys, Consumer<Map<String, VersionedValue>> listener) {
    transport.checkRecordAccess();
    List<String> distinctKeys = checkKeys(keys);
    checkArgument(!distinctKeys.isEmpty(), "a watch needs at least 1 key");
    return new Watch(
        transport,
        listener,
        AsyncCalls::runInBackground,
        events -> {
          ClientTransport.Subscription subscription =
              transport.openSubscription(distinctKeys, findStaleness(), events);
          subscription.checkAcceptance(getTimeoutMillis());
          return subscription;
        });
  }

  @Override
  public final Outcome resolveOutcome(TransactionId id) {
    transport.checkRecordAccess();
    return calls.runResolution(id);
  }

  @Override
  public final CompletableFuture<Outcome> resolveOutcomeAsync(TransactionId id) {
    transport.checkRecordAccess();
    return outbox == null
        ? asyncCalls.startCall(() -> transport.startResolution(id, getTimeoutMillis()))
        : asyncCalls.runCall(() -> calls.runResolution(id));
  }

  @Override
  public final Optional<Outcome> tryPeekOutcome(TransactionId id) {
    transport.checkRecordAccess();
    return ClientConnection.waitForResult(transport.startOutcomeRead(id, getTimeoutMillis()));
  }

  @Override
  public final KeyLocation locate(String key) {
    transport.checkCallable();
    Limits.checkKey(key);
    return ClientConnection.waitForResult(transport.startLookup(key, getTimeoutMillis()));
  }

  @Override
  public final void handleNetworkChange() {
    transport.checkCallable();
    transport.handleNetworkChange();
  }

  @Override
  public final void close() {
    LongSupplier remainingMillis = calls.startTimeout();
    transport.close(remainingMillis.getAsLong());
    if (outbox != null) {
      outbox.close(remainingMillis.getAsLong());
    }
  }

  /** Returns whether the client has a fallback transport, and new calls use it. */
  protected final boolean isUsingFallback() {
    return transport instanceof FallbackTransport both && both.isUsingFallback();
  }

  /** Returns the staleness for a view of this client. */
  protected final Staleness createStaleness(Duration maxStaleness) {
    return Staleness.create(maxStaleness, transport.getObserved());
  }

  /**
   * Returns the staleness of a read that starts now, or null. What an earlier client of the state
   * directory has seen had committed before this one started. The factor covers the clocks' rates.
   */
  final @Nullable Staleness findStaleness() {
    if (staleness == null || options.stateDirectory() == null) {
      return staleness;
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return new Staleness(Math.min(staleness.maxMillis(), ageMillis / 2), staleness.observed());
  }

  final long getObservedTimestamp() {
    return (staleness == null ? transport.getObserved() : staleness.observed()).getTimestamp();
  }

  final ClientOptions getOptions() {
    return options;
  }

  final long getTimeoutMillis() {
    return options.timeout().toMillis();
  }

  final ImmutableList<String> checkSnapshotKeys(Collection<String> keys) {
    return checkKeys(keys, count -> Limits.checkSnapshotSize(count, staleness != null));
  }

  static ImmutableList<String> checkKeys(Collection<String> keys) {
    return checkKeys(keys, Limits::checkRecordCount);
  }

  private static ImmutableList<String> checkKeys(Collection<String> keys, IntConsumer countCheck) {
    ImmutableList<String> distinctKeys = ImmutableSet.copyOf(keys).asList();
    countCheck.accept(distinctKeys.size());
    distinctKeys.forEach(Limits::checkKey);
    return distinctKeys;
  }

  private TransactionOutbox getOutbox() {
    transport.checkCallable();
    if (outbox == null) {
      throw new IllegalStateException("the client has no outbox; set ClientOptions.stateDirectory");
    }
    return outbox;
  }
}
