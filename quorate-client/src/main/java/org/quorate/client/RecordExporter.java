package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Shards;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.bulk.RevocationFetch;
import org.quorate.protocol.bulk.StoreExport;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.Route;

/** Implements {@link QuorateClient#exportRecords}: passes pages from the loop to the caller. */
final class RecordExporter {
  private record Page(
      Map<String, VersionedValue> records,
      List<Record> tombstones,
      List<ByteString> omittedKeys,
      Runnable onConsumed) {}

  private static final int MAX_RESTART_COUNT = 4;

  private final ClientConnection connection;

  /** At most the export's window of pages, then an empty element at the end. */
  private final BlockingQueue<Optional<Page>> pages = new LinkedBlockingQueue<>();

  /** Ends the export and its operation. Used on the loop. */
  private Runnable canceller = () -> {};

  private final ExportOptions options;
  private boolean isSnapshotLost;
  private boolean isSinceInvalid;
  private long timestamp;
  private List<String> missingShards = ImmutableList.of();
  private Set<String> restoreIds = ImmutableSet.of();
  private Set<QuorumOrigin> pinOrigins = ImmutableSet.of();
  private List<Route> floorRoutes = ImmutableList.of();

  RecordExporter(ClientConnection connection, ExportOptions options) {
    this.options = options;
    this.connection = connection;
  }

  /** An export that has lost its snapshot had a quorum of every shard, so a new one may succeed. */
  static ExportSummary exportWithRestarts(
      ClientConnection connection,
      ExportOptions options,
      long timeoutMillis,
      BiConsumer<String, VersionedValue> consumer,
      BiConsumer<String, String> orphanListener,
      Runnable onRestart) {
    for (int restartCount = 0; ; restartCount++) {
      RecordExporter exporter = new RecordExporter(connection, options);
      try (OrphanMerger merger =
          new OrphanMerger(consumer, orphanListener, connection.getTemporaryDirectory())) {
        return exporter.exportRecords(timeoutMillis, merger);
      } catch (UnavailableException exception) {
        if (!exporter.isSnapshotLost
            || restartCount == MAX_RESTART_COUNT
            || connection.isClosed()) {
          throw exception;
        }
        onRestart.run();
      }
    }
  }

  private ExportSummary exportRecords(long timeoutMillis, OrphanMerger merger) {
    String network = ExportOrigin.formatNetwork(connection.getInvite());
    ExportSummary since = options.since();
    if (since != null) {
      String earlierNetwork = ExportOrigin.parse(since.network()).network();
      checkArgument(
          earlierNetwork.equals(network),
          "the earlier export is of network %s, and this is %s; make a full export",
          earlierNetwork,
          network);
      checkArgument(
          options.prefix().startsWith(since.prefix()),
          "the earlier export has only the prefix \"%s\", which does not cover the prefix \"%s\"",
          since.prefix(),
          options.prefix());
    }
    CompletableFuture<Optional<String>> problem =
        connection.startOperation(
            Optional.of("the client was closed during the export"),
            (session, callback) -> startExport(session, timeoutMillis, callback));
    var unused = problem.whenComplete((result, error) -> pages.add(Optional.empty()));
    try {
      for (Optional<Page> page = Uninterruptibles.takeUninterruptibly(pages);
          page.isPresent();
          page = Uninterruptibles.takeUninterruptibly(pages)) {
        merger.addPage(page.get().records(), page.get().tombstones(), page.get().omittedKeys());
        connection.executeTask(page.get().onConsumed());
      }
    } finally {
      connection.executeTask(() -> canceller.run());
    }
    Optional<String> failure = ClientConnection.waitForResult(problem);
    if (failure.isPresent()) {
      checkArgument(!isSinceInvalid, "%s", failure.get());
      throw new UnavailableException(failure.get());
    }
    return new ExportSummary(
        new ExportOrigin(network, connection.getLayout(), restoreIds, pinOrigins, floorRoutes)
            .encode(),
        timestamp,
        options.prefix(),
        missingShards,
        merger.finishExport(),
        fetchRevocations(timeoutMillis));
  }

  /** Every node has all revocations, so any shard that the export has read will do. */
  private List<String> fetchRevocations(long timeoutMillis) {
    Optional<List<Revocation>> revocations =
        ClientConnection.waitForResult(
            connection.<Optional<List<Revocation>>>startOperation(
                Optional.empty(),
                (session, callback) ->
                    new RevocationFetch(session, timeoutMillis, callback)
                        .start(findExportedPosition(session))));
    isSnapshotLost = !revocations.isPresent();
    return Lists.transform(
        revocations.orElseThrow(
            () ->
                new UnavailableException(
                    "no quorum sent its revocations within the timeout of "
                        + timeoutMillis
                        + " ms")),
        Credentials::encodeRevocation);
  }

  private long findExportedPosition(ClientSession session) {
    for (ShardRoute route : session.getRouteCache().getRoutes()) {
      String prefix = Shards.formatPrefix(route.getShard());
      if (!Iterables.any(missingShards, prefix::startsWith)) {
        return Shards.getStart(route.getShard());
      }
    }
    return 0;
  }

  private void startExport(
      ClientSession session, long timeoutMillis, Consumer<Optional<String>> callback) {
    StoreExport export =
        new StoreExport(
            session,
            timeoutMillis,
            options,
            new StoreExport.Listener() {
              private List<Record> pageTombstones = ImmutableList.of();
              private List<ByteString> pageOmittedKeys = ImmutableList.of();

              @Override
              public void handleTombstones(List<Record> tombstones, List<ByteString> omittedKeys) {
                pageOmittedKeys = omittedKeys;
                pageTombstones = tombstones;
              }

              @Override
              public void handlePage(Map<String, VersionedValue> records, Runnable onConsumed) {
                pages.add(
                    Optional.of(new Page(records, pageTombstones, pageOmittedKeys, onConsumed)));
              }

              @Override
              public void handleFloors(List<Route> routes) {
                floorRoutes = routes;
              }

              @Override
              public void handleCompletion(
                  long pinnedTimestamp,
                  List<String> omittedShards,
                  Set<String> pinnedRestoreIds,
                  Set<QuorumOrigin> origins) {
                pinOrigins = origins;
                restoreIds = pinnedRestoreIds;
                timestamp = pinnedTimestamp;
                missingShards = omittedShards;
                callback.accept(Optional.empty());
              }

              @Override
              public void handleFailure(String problem, boolean wasPinned) {
                isSnapshotLost = wasPinned;
                callback.accept(Optional.of(problem));
              }

              @Override
              public void handleInvalidSince(String problem) {
                isSinceInvalid = true;
                callback.accept(Optional.of(problem));
              }
            });
    canceller =
        () -> {
          export.close();
          callback.accept(Optional.of("the export was cancelled"));
        };
    export.start();
  }
}
