package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.bulk.Batches;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.bulk.ImportPreparation;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.protocol.wire.Route;

/**
 * Implements {@link QuorateClient#importRecords}. It takes the input one window at a time, groups a
 * window by shard, and commits each batch against the versions that it has just read.
 */
final class RecordImporter {
  private static final int MAX_WINDOW_RECORD_COUNT = 65_536;
  private static final int MAX_WINDOW_BYTES = 16 << 20;
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_PENDING_BYTES = 2 << 20;

  /** One event loop cannot encrypt a copy of every record for each of 7 owners fast enough. */
  private static final int MAX_WORKER_COUNT = 4;

  private static final VersionedValue ABSENT = new VersionedValue(0, null);

  private record Item(
      String key, VersionedValue record, boolean precedesFloors, long exportTimestamp) {
    long getVersion() {
      // Release 0.1.0 stored higher versions. No commit follows those or the limit.
      return Math.min(record.getVersion(), Limits.MAX_IMPORTED_VERSION);
    }

    /** Returns the version in a shard with {@code floor}, or 0 if the item has none. */
    long raiseVersion(Route route, VersionedValue stored) {
      if (getVersion() == 0) {
        return 0;
      }
      return precedesFloors
          ? VersionFloors.addFloor(getVersion(), route, stored.getVersion())
          : VersionFloors.raiseExportedVersion(
              getVersion(), exportTimestamp, route, stored.getVersion());
    }

    /**
     * Returns whether release 0.3.0 imported this as {@code row}, but did not retire its orphan.
     */
    boolean isMergedInto(VersionedValue row, Route route, long offset) {
      return hasValueOf(row)
          && raiseVersion(route, row) == row.getVersion()
          && row.getVersion() - route.getVersionFloor() > offset;
    }

    int getSize() {
      return key.length() + record.getSize();
    }

    boolean hasValueOf(VersionedValue other) {
      return Arrays.equals(record.getBytes(), other.getBytes());
    }
  }

  private record BatchResult(int writtenCount, int unchangedCount, List<String> skippedKeys) {
    static final BatchResult EMPTY = new BatchResult(0, 0, ImmutableList.of());

    BatchResult addResult(BatchResult other) {
      return new BatchResult(
          writtenCount + other.writtenCount,
          unchangedCount + other.unchangedCount,
          ImmutableList.copyOf(Iterables.concat(skippedKeys, other.skippedKeys)));
    }
  }

  private record PendingBatch(CompletableFuture<BatchResult> result, int byteCount) {}

  private final ClientConnection connection;
  private final ClientOptions workerOptions;
  private final List<QuorateClient> workers = new ArrayList<>();
  private final long timeoutMillis;
  private final ImportMode mode;
  private final List<ExportSummary> exports;
  private final List<ExportSummary> ownExports;

  /** The shards and floors that {@link #ownExports} state. */
  private final List<Route> floorRoutes = new ArrayList<>();

  /** False if all records are known to be from exports of this generation. */
  private final boolean mayBeForeign;

  /** True if all records are from before the restore that gave this network its partitions. */
  private final boolean precedesFloors;

  /**
   * The timestamp of the latest export if all records are from this generation's, or the maximum.
   */
  private final long exportTimestamp;

  private final Consumer<ImportCounts> progressListener;
  private final Consumer<String> skippedKeyListener;
  private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final Supplier<ImportReadiness> writeReadiness = Suppliers.memoize(this::prepareWrites);
  private final Supplier<ImportReadiness> skipReadiness =
      Suppliers.memoize(() -> runPreparation(ImportPreparation::checkForeignOutcomes));
  private final DeletionMatcher deletions;
  private final DeletionMarkers markers = new DeletionMarkers();
  private final ImportReader reader = new ImportReader();
  private final ImportWindow limit = new ImportWindow();
  private long pendingBytes;
  private long batchCount;
  private ImportCounts counts = ImportCounts.ZERO;

  /**
   * Whether the latest read found only new keys. The next batches then expect that, with no read.
   */
  private volatile boolean expectsNewKeys;

  RecordImporter(
      ClientConnection connection,
      ClientOptions workerOptions,
      ImportMode mode,
      List<ExportSummary> exports,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener) {
    this.connection = connection;
    this.workerOptions = workerOptions;
    this.timeoutMillis = workerOptions.timeout().toMillis();
    this.mode = mode;
    deletions = new DeletionMatcher(connection.getTemporaryDirectory());
    this.exports = exports;
    String network = ExportOrigin.formatNetwork(connection.getInvite());
    ownExports =
        ImmutableList.copyOf(
            Iterables.filter(
                exports, export -> ExportOrigin.parseNetwork(export.network()).equals(network)));
    ownExports.forEach(
        export -> floorRoutes.addAll(ExportOrigin.parseFloorRoutes(export.network())));
    mayBeForeign = exports.isEmpty() || ownExports.size() < exports.size();
    exportTimestamp =
        mayBeForeign
            ? Long.MAX_VALUE
            : Collections.max(Lists.transform(exports, ExportSummary::timestamp));
    precedesFloors =
        !exports.isEmpty()
            && Iterables.all(exports, export -> precedesPartitions(export, connection));
    this.progressListener = progressListener;
    this.skippedKeyListener = skippedKeyListener;
  }

  private static boolean precedesPartitions(ExportSummary export, ClientConnection connection) {
    return connection
            .getInvite()
            .getNetworkId()
            .equals(ExportOrigin.findNetworkId(export.network()))
        && ExportOrigin.parseLayout(export.network()) == KeyLayout.UNPARTITIONED
        && connection.getLayout() == KeyLayout.PARTITIONED;
  }

  ImportCounts importRecords(
      Iterable<Map.Entry<String, VersionedValue>> input,
      OperatorCalls.IgnoredRecordListener ignoredRecordListener) {
    ImportProbes probes = new ImportProbes(connection, limit);
    try {
      ImportSelection selection = new ImportSelection(input, exports, this::scanPrefix);
      MarkerFilter markerFilter = new MarkerFilter(selection.iterateRecordsOfMarkerNetworks());
      RevocationImporter.importRevocations(connection, exports, timeoutMillis);
      runBatches(
          selection.iteratePrefixDeletions(),
          DeletionMarkers.Deletion::computeMarkerKey,
          deletion -> deletion.key().length(),
          (client, batch) -> commitUncounted(client, () -> markers.readMarkers(client, batch)));
      runItemBatches(
          selection.iterateSupersededRecords(),
          (client, batch) -> commitUncounted(client, () -> findMergedOrphans(client, batch)));
      runItemBatches(
          deletions.deferDeletions(selection.iterateRecords(ignoredRecordListener)),
          this::importBatch);
      deletions.matchDeletions(
          this::scanStore,
          markerFilter,
          ignoredRecordListener,
          bucket -> runItemBatches(bucket.iterator(), this::importBatch));
      return counts;
    } finally {
      probes.close();
      // After a failure, the listener still learns about every batch that committed.
      for (PendingBatch batch : pendingBatches) {
        reportResult(batch.result().exceptionally(failure -> BatchResult.EMPTY).join());
      }
      workers.forEach(QuorateClient::close);
      deletions.close();
    }
  }

  private void scanStore(
      BiConsumer<String, VersionedValue> consumer, BiConsumer<String, String> orphanListener) {
    // A key names its record in every snapshot, so a restart of the export discards nothing.
    RecordExporter.exportWithRestarts(
        selectWorker().getConnection(),
        ExportOptions.DEFAULT,
        timeoutMillis,
        consumer,
        orphanListener,
        () -> {});
  }

  private void scanPrefix(String prefix, Consumer<String> keyConsumer) {
    selectWorker()
        .exportRecords(
            ExportOptions.DEFAULT.withPrefix(prefix),
            (key, record) -> keyConsumer.accept(key),
            () -> {});
  }

  private void runItemBatches(
      Iterator<Map.Entry<String, VersionedValue>> records,
      BiFunction<QuorateClient, List<Item>, BatchResult> task) {
    runBatches(
        Iterators.transform(
            records,
            record ->
                new Item(record.getKey(), record.getValue(), precedesFloors, exportTimestamp)),
        Item::key,
        Item::getSize,
        task);
  }

  private <T> void runBatches(
      Iterator<T> items,
      Function<T, String> getKey,
      ToIntFunction<T> getSize,
      BiFunction<QuorateClient, List<T>, BatchResult> task) {
    while (items.hasNext()) {
      List<List<T>> batches =
          Batches.groupByPosition(
              connection.getLayout(),
              readWindow(items, getSize).iterator(),
              getKey,
              getSize,
              ThreadLocalRandom.current());
      for (List<T> batch : batches) {
        waitForCapacity(limit.getBatchCount());
        int byteCount = batch.stream().mapToInt(getSize).sum();
        QuorateClient worker = selectWorker();
        pendingBytes += byteCount;
        pendingBatches.add(
            new PendingBatch(
                AsyncCalls.supplyInBackground(
                    () -> limit.runBatch(() -> task.apply(worker, batch))),
                byteCount));
      }
    }
    waitForBatches(0);
  }

  private QuorateClient selectWorker() {
    connection.checkCallable();
    int index = (int) (batchCount++ % MAX_WORKER_COUNT);
    if (index == workers.size()) {
      try {
        workers.add(QuorateClient.connect(connection.getInvite(), workerOptions));
        workers.get(index).startImport();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception.getMessage(), exception);
      }
    }
    return workers.get(index);
  }

  /** Keeps the transactions whose effects an export holds from being applied here again. */
  private ImportReadiness prepareWrites() {
    ImportReadiness readiness =
        mayBeForeign
            ? runPreparation(ImportPreparation::prepareForeignExport)
            : ImportReadiness.READY;
    if (!readiness.isReady() || ownExports.isEmpty()) {
      return readiness;
    }
    long exportTimestamp = Collections.max(Lists.transform(ownExports, ExportSummary::timestamp));
    return runPreparation(
        preparation -> preparation.prepareOwnExport(exportTimestamp, floorRoutes));
  }

  private ImportReadiness runPreparation(Consumer<ImportPreparation> starter) {
    return ClientConnection.waitForResult(
        connection.<ImportReadiness>startOperation(
            ImportReadiness.UNAVAILABLE,
            ImportPreparation.computeMaxMillis(timeoutMillis),
            (session, callback) ->
                starter.accept(new ImportPreparation(session, timeoutMillis, callback))));
  }

  private void checkReadiness(Supplier<ImportReadiness> supplier) {
    ImportReadiness readiness = requireNonNull(supplier.get());
    checkArgument(
        readiness.foreignId() == null,
        "no record with a version was imported: transaction ID %s has an outcome in this network, but was not created with its invite. The exported network may have applied it too, so this import could apply it twice. Import into a new network before any client gets its invite; or, if these records hold no effect of such an ID, import them without their versions",
        readiness.foreignId());
    if (!readiness.isReady()) {
      throw new UnavailableException(
          "not every shard recorded the start of the import within " + timeoutMillis + " ms");
    }
  }

  private static <T> List<T> readWindow(Iterator<T> items, ToIntFunction<T> getSize) {
    List<T> window = new ArrayList<>();
    long byteCount = 0;
    while (window.size() < MAX_WINDOW_RECORD_COUNT
        && byteCount < MAX_WINDOW_BYTES
        && items.hasNext()) {
      T item = items.next();
      byteCount += getSize.applyAsInt(item);
      window.add(item);
    }
    return window;
  }

  private void waitForCapacity(double batchCount) {
    long startNanos = System.nanoTime();
    waitForBatches((int) Math.ceil(batchCount) - 1);
    long idleNanos = (long) ((System.nanoTime() - startNanos) * (1 / batchCount - 1));
    Uninterruptibles.sleepUninterruptibly(
        Math.min(idleNanos, MAX_IDLE_NANOS), TimeUnit.NANOSECONDS);
  }

  private void waitForBatches(int maxBatchCount) {
    while (pendingBatches.size() > maxBatchCount || pendingBytes > MAX_PENDING_BYTES) {
      PendingBatch batch = pendingBatches.remove();
      pendingBytes -= batch.byteCount();
      reportResult(ClientConnection.waitForResult(batch.result()));
    }
  }

  private void reportResult(BatchResult result) {
    result.skippedKeys().forEach(skippedKeyListener);
    counts =
        counts.addCounts(
            new ImportCounts(
                result.writtenCount(), result.unchangedCount(), result.skippedKeys().size()));
    progressListener.accept(counts);
  }

  private Map<String, VersionedValue> readRecords(QuorateClient client, List<Item> batch) {
    Map<String, VersionedValue> stored =
        reader.readRecords(Lists.transform(batch, Item::key), client::getSnapshotAsync);
    expectsNewKeys = Iterables.all(stored.values(), ABSENT::equals);
    return stored;
  }

  private OrphanTombstones readOrphans(QuorateClient client, Iterable<String> keys) {
    Map<String, String> orphanKeysByKey = new HashMap<>();
    for (String key : keys) {
      String orphanKey = deletions.findOrphanKey(key, connection.getLayout());
      if (orphanKey != null) {
        orphanKeysByKey.put(key, orphanKey);
      }
    }
    return new OrphanTombstones(client, orphanKeysByKey, timeoutMillis);
  }

  /** Returns false if the caller must retry {@code request}, and throws after the deadline. */
  private boolean commitWrites(
      QuorateClient client, TransactionRequest request, long deadlineNanos) {
    if (request.getWrites().isEmpty()) {
      return true;
    }
    TransactionResult result = client.commit(client.createTransactionId(), request);
    if (!result.isCommitted() && System.nanoTime() - deadlineNanos > 0) {
      throw new UnavailableException(
          "no commit within the timeout of " + timeoutMillis + " ms: " + result);
    }
    return result.isCommitted();
  }

  /** Commits the latest request of {@code planner}, whose writes are no records of the input. */
  private BatchResult commitUncounted(QuorateClient client, Supplier<TransactionRequest> planner) {
    long deadlineNanos = computeDeadlineNanos();
    boolean isCommitted = false;
    while (!isCommitted) {
      isCommitted = commitWrites(client, requireNonNull(planner.get()), deadlineNanos);
    }
    return BatchResult.EMPTY;
  }

  private long computeDeadlineNanos() {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /**
   * Returns the request that retires each orphan whose row already is one of {@code batch}, as an
   * import of that item alone would.
   */
  private TransactionRequest findMergedOrphans(QuorateClient client, List<Item> batch) {
    List<String> keys = ImmutableSet.copyOf(Lists.transform(batch, Item::key)).asList();
    OrphanTombstones orphans = readOrphans(client, keys);
    TransactionRequest.Builder builder = TransactionRequest.newBuilder();
    if (orphans.getCount() > 0) {
      Map<String, VersionedValue> stored = reader.readRecords(keys, client::getSnapshotAsync);
      ImportFloors floors = new ImportFloors(client.getConnection(), keys, timeoutMillis);
      for (String key : keys) {
        VersionedValue row = requireNonNull(stored.get(key));
        Route route = floors.findRoute(key, row.getVersion(), floorRoutes);
        long offset = orphans.getOffset(key);
        if (offset > 0
            && Iterables.any(
                batch, item -> item.key().equals(key) && item.isMergedInto(row, route, offset))) {
          orphans.addRetirement(key, builder);
        }
      }
    }
    return builder.buildForNetwork(connection.getInvite());
  }

  /**
   * A put includes the orphan's {@code offset}, as {@code current} does. A deletion excludes it.
   */
  private static Write createWrite(Item item, VersionedValue current, Route route, long offset) {
    byte[] value = item.record().getBytes();
    long version = item.raiseVersion(route, current);
    if (value == null) {
      return new Write.Delete(Math.max(version - offset, 0));
    }
    long minVersion = offset == 0 ? 0 : OrphanTombstones.addOffset(current.getVersion(), 1);
    return new Write.Put(value, Math.max(version, minVersion));
  }

  private boolean shouldWrite(Item item, VersionedValue current, Route route) {
    boolean isNewer = item.raiseVersion(route, current) > current.getVersion();
    if (mode == ImportMode.OVERWRITE || current.getVersion() <= route.getVersionFloor()) {
      return isNewer || !item.hasValueOf(current);
    }
    return mode == ImportMode.OVERWRITE_OLDER
        && isNewer
        && !markers.isMarked(item.key(), item.record());
  }

  /** A retry may take a new ID even after an unknown result: the version checks admit only one. */
  private BatchResult importBatch(QuorateClient client, List<Item> batch) {
    long deadlineNanos = computeDeadlineNanos();
    // Only a write checks the guess, and deleting a new key is not one.
    boolean writesAll =
        Iterables.all(batch, item -> item.getVersion() > 0 || item.record().isPresent());
    for (boolean skipsRead = expectsNewKeys && writesAll; ; skipsRead = false) {
      OrphanTombstones orphans = readOrphans(client, Lists.transform(batch, Item::key));
      if (batch.size() + orphans.getCount() > Limits.MAX_RECORD_COUNT) {
        int middle = batch.size() / 2;
        return importBatch(client, batch.subList(0, middle))
            .addResult(importBatch(client, batch.subList(middle, batch.size())));
      }
      Map<String, VersionedValue> stored =
          skipsRead && orphans.getCount() == 0 ? ImmutableMap.of() : readRecords(client, batch);
      TransactionRequest.Builder builder = TransactionRequest.newBuilder();
      List<String> skippedKeys = new ArrayList<>();
      int writtenCount = 0;
      ImportFloors floors =
          new ImportFloors(
              client.getConnection(), Lists.transform(batch, Item::key), timeoutMillis);
      for (Item item : batch) {
        VersionedValue row = stored.getOrDefault(item.key(), ABSENT);
        Route route = floors.findRoute(item.key(), row.getVersion(), floorRoutes);
        long offset = orphans.getOffset(item.key());
        VersionedValue current =
            offset == 0
                ? row
                : new VersionedValue(
                    OrphanTombstones.addOffset(row.getVersion(), offset), row.getBytes());
        boolean isWritten = shouldWrite(item, current, route);
        if (offset > 0
            && item.record().isPresent()
            && (isWritten || item.isMergedInto(row, route, offset))) {
          orphans.addRetirement(item.key(), builder);
        }
        if (isWritten) {
          if (item.getVersion() > 0) {
            checkReadiness(writeReadiness);
          }
          writtenCount++;
          builder
              .expect(item.key(), row.getVersion())
              .write(item.key(), createWrite(item, current, route, offset));
        } else if (!item.hasValueOf(current)) {
          if (item.getVersion() > 0 && mayBeForeign) {
            // A retry of an exported transaction may have written the stored record.
            checkReadiness(skipReadiness);
          }
          skippedKeys.add(item.key());
        }
      }
      if (commitWrites(client, builder.buildForNetwork(connection.getInvite()), deadlineNanos)) {
        return new BatchResult(
            writtenCount, batch.size() - writtenCount - skippedKeys.size(), skippedKeys);
      }
    }
  }
}
