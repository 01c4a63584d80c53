package org.quorate.client;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.VersionedValue;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.StatusCollector;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Staleness;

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
 * <p>{@link RecordClient} describes results, retries, the outbox and threading. If only nodes of
 * another wire version answer, calls throw {@link IncompatibleVersionException}.
 */
public final class QuorateClient extends TransportClient {
  private final UdpTransport transport;
  private final ClientConnection connection;

  QuorateClient(UdpTransport transport, ClientOptions options) throws IOException {
    super(transport, options);
    this.transport = transport;
    connection = transport.getConnection();
  }

  private QuorateClient(QuorateClient original, Duration timeout) {
    super(original, timeout);
    transport = original.transport;
    connection = original.connection;
  }

  QuorateClient(QuorateClient original, Staleness staleness) {
    super(original, staleness);
    transport = original.transport;
    connection = original.connection;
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
    return new QuorateClient(
        new UdpTransport(new ClientConnection(invite, options, instrumentation)), options);
  }

  /** Returns who holds this client's invite, and what it allows. */
  public Principal getPrincipal() {
    return connection.getInvite().getPrincipal();
  }

  @Override
  public QuorateClient withTimeout(Duration timeout) {
    return new QuorateClient(this, timeout);
  }

  @Override
  public QuorateClient withMaxStaleness(Duration maxStaleness) {
    return new QuorateClient(this, createStaleness(maxStaleness));
  }

  /**
   * Like {@link #getSnapshot(Collection)}, but returns null in place of downloading more than
   * {@code maxValueBytes} in all. Values of up to 1 KiB need no download.
   */
  public @Nullable Map<String, VersionedValue> findSmallSnapshot(
      Collection<String> keys, int maxValueBytes) {
    transport.checkRecordAccess();
    Map<String, VersionedValue> records =
        ClientConnection.waitForResult(
            transport.startSnapshot(
                checkSnapshotKeys(keys), findStaleness(), maxValueBytes, getTimeoutMillis()));
    return records.isEmpty() && !keys.isEmpty() ? null : records;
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
    try (RecordSpool spool = new RecordSpool(connection.getTemporaryDirectory())) {
      ExportSummary summary = exportRecords(exportOptions, spool::addRecord, spool::discardRecords);
      spool.replayRecords(consumer);
      return summary;
    }
  }

  /**
   * Like {@link #exportRecords(ExportOptions, BiConsumer)}, but passes each record as it arrives;
   * only deletions and keys with {@code /~/} are deferred to the end. It starts over with a new
   * snapshot, up to 4 times, if owners that stop or restart take the snapshot with them.
   *
   * @param onRestart must discard the records that {@code consumer} has received
   */
  public ExportSummary exportRecords(
      ExportOptions exportOptions,
      BiConsumer<String, VersionedValue> consumer,
      Runnable onRestart) {
    connection.checkUnrestricted("an export");
    transport.checkRecordAccess();
    return RecordExporter.exportWithRestarts(
        connection, exportOptions, getTimeoutMillis(), consumer, (key, orphanKey) -> {}, onRestart);
  }

  /** Imports {@code records} with {@link ImportMode#CREATE}, which replaces no stored record. */
  public ImportCounts importRecords(
      Iterator<Map.Entry<String, VersionedValue>> records,
      Consumer<ImportCounts> progressListener) {
    return importRecords(records, ImportMode.CREATE, progressListener, key -> {});
  }

  /**
   * Writes {@code records} in transactions of up to 64 records each, so not atomically. Of the
   * records of one key the last applies, unless its version is below an earlier one's; the others
   * are in no count. A written record gets its own version, or the next version of the key if that
   * is higher. The timeout limits each transaction. The call opens up to 4 sockets of its own, and
   * does not use the outbox. It reads all {@code records} first, into a temporary file above 4 MiB.
   *
   * @param progressListener gets the counts so far on the calling thread, after a failure too
   * @param skippedKeyListener gets the key of each skipped record on the calling thread
   * @throws IllegalArgumentException if a record breaks one of the {@link Limits}; none is written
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
   * then expire even if the nodes' clocks have been set back since. No key outside the prefix of a
   * record's export changes.
   *
   * @throws IllegalArgumentException also if a key is outside that prefix, or if the prefixes
   *     differ and {@code records} are not all records of {@code exports}, in the order of that
   *     list
   */
  public ImportCounts importRecords(
      Iterator<Map.Entry<String, VersionedValue>> records,
      List<ExportSummary> exports,
      ImportMode mode,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener) {
    RecordImporter importer = createImporter(exports, mode, progressListener, skippedKeyListener);
    try (RecordSpool spool = new RecordSpool(connection.getTemporaryDirectory())) {
      records.forEachRemaining(
          record -> {
            Limits.checkImportedRecord(record.getKey(), record.getValue());
            spool.addRecord(record.getKey(), record.getValue());
          });
      return importer.importRecords(spool::iterateRecords, (key, isRepeated) -> {});
    }
  }

  RecordImporter createImporter(
      List<ExportSummary> exports,
      ImportMode mode,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener) {
    connection.checkUnrestricted("an import");
    transport.checkRecordAccess();
    ClientOptions workerOptions =
        ClientOptions.DEFAULT
            .withTimeout(getTimeout())
            .withLocalAddress(getOptions().localAddress())
            .withTemporaryDirectory(connection.getTemporaryDirectory());
    return new RecordImporter(
        connection, workerOptions, mode, exports, progressListener, skippedKeyListener);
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
      throw transport.createUnavailableError("no complete shard map", getTimeoutMillis());
    }
  }

  /**
   * Asks the owners of every shard and the nodes in the invite for their status. Above about 1,300
   * nodes it asks one owner of each shard, and the others only if that one reports a problem.
   */
  public NetworkStatus getNetworkStatus() {
    return getNetworkStatus(StatusCollector.Scope.HEALTH, connection.getBootstrapPeers());
  }

  NetworkStatus getNetworkStatus(StatusCollector.Scope scope, List<Peer> additionalPeers) {
    connection.checkUnrestricted("reading the network's status");
    return ClientConnection.waitForResult(
        transport.startOperation(
            "no network status",
            getTimeoutMillis(),
            (session, callback) ->
                StatusCollector.collectStatus(
                    session,
                    connection.getScheduler(),
                    scope,
                    additionalPeers,
                    getTimeoutMillis(),
                    callback)));
  }

  /** Returns the calls behind the operator's commands, with this client's timeout. */
  public OperatorCalls getOperatorCalls() {
    connection.checkUnrestricted("an operator's commands");
    return new OperatorCalls(this);
  }

  UdpTransport getTransport() {
    return transport;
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

  void startImport() {
    connection.startImport();
  }
}
