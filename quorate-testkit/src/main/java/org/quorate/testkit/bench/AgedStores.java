package org.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.SqliteStorage;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.Peer;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.transport.EventLoop;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link AgedOutcomes} into new stores while the nodes run. The nodes then stop only for as
 * long as it takes to add their own entries, so that all machines stop at about the same time.
 */
final class AgedStores {
  private static final int BATCH_ENTRY_COUNT = 8_192;
  private static final long CHECKPOINT_BYTES = 4 << 20;
  private static final ByteString KEY_LIMIT = ByteString.copyFrom(new byte[] {-1, -1});

  /** A store with its own event loop. */
  private record OfflineStore(EventLoop loop, SqliteStorage storage) implements Closeable {
    static OfflineStore openStore(Path directory) throws IOException {
      EventLoop loop = EventLoop.start("aged-store");
      StoreOptions options =
          new StoreOptions(new JdbcSqliteEngine(), CHECKPOINT_BYTES, Long.MAX_VALUE);
      return new OfflineStore(
          loop,
          SqliteStorage.open(directory, options, loop, task -> executeUnlessClosed(loop, task)));
    }

    private static void executeUnlessClosed(EventLoop loop, Runnable task) {
      try {
        loop.execute(task);
      } catch (RejectedExecutionException exception) {
        LoggerFactory.getLogger(AgedStores.class)
            .debug("A checkpoint outlasted its loop", exception);
      }
    }

    synchronized void writeEntries(List<Map.Entry<ByteString, ByteString>> entries) {
      for (List<Map.Entry<ByteString, ByteString>> batch :
          Lists.partition(entries, BATCH_ENTRY_COUNT)) {
        CompletableFuture<Void> synced = new CompletableFuture<>();
        loop.submit(
                () -> {
                  batch.forEach(entry -> storage.put(entry.getKey(), entry.getValue()));
                  storage.sync(() -> synced.complete(null));
                  return true;
                })
            .thenCompose(unused -> synced)
            .orTimeout(5, TimeUnit.MINUTES)
            .join();
      }
    }

    List<Map.Entry<ByteString, ByteString>> readBatch(ByteString start) {
      List<Map.Entry<ByteString, ByteString>> batch = new ArrayList<>();
      return loop.submit(
              () -> {
                storage.scan(
                    start,
                    KEY_LIMIT,
                    (key, value) ->
                        batch.add(Map.entry(key, value)) && batch.size() < BATCH_ENTRY_COUNT);
                return batch;
              })
          .join();
    }

    @Override
    public void close() throws IOException {
      loop.close();
      storage.close();
    }
  }

  private AgedStores() {}

  /** Implements {@link Testbed#installOutcomes}. */
  static long replaceStores(
      LocalCluster cluster,
      AgedOutcomes outcomes,
      List<StatusReply> statuses,
      Testbed.Barrier barrier)
      throws IOException {
    Map<InetSocketAddress, Integer> indexesByAddress = new HashMap<>();
    cluster.getRunningNodes().forEach((index, peer) -> indexesByAddress.put(peer.address(), index));
    List<Integer> indexes =
        statuses.stream()
            .map(
                status ->
                    requireNonNull(
                        indexesByAddress.get(Peer.decode(status.getNode().getPeer()).address())))
            .toList();
    List<Path> directories = Lists.transform(indexes, cluster.getLayout()::getNodeDirectory);
    long rowCount = writeOutcomes(directories, outcomes, statuses);
    barrier.awaitShares();
    for (int index : indexes) {
      cluster.killNode(index);
    }
    directories.parallelStream().forEach(directory -> replaceStore(directory, outcomes));
    for (int index : indexes) {
      cluster.restartNode(index);
    }
    return rowCount;
  }

  private static long writeOutcomes(
      List<Path> directories, AgedOutcomes outcomes, List<StatusReply> statuses)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<OfflineStore> stores = new ArrayList<>();
      for (Path directory : directories) {
        DurableFiles.deleteDirectory(directory.resolve("aged"));
        stores.add(closer.register(OfflineStore.openStore(directory.resolve("aged"))));
      }
      return IntStream.range(0, outcomes.countSlices())
          .parallel()
          .mapToLong(
              sliceIndex -> {
                List<List<Map.Entry<ByteString, ByteString>>> slice =
                    outcomes.createSlice(sliceIndex, statuses);
                Streams.forEachPair(stores.stream(), slice.stream(), OfflineStore::writeEntries);
                return slice.stream().mapToLong(List::size).sum();
              })
          .sum();
    }
  }

  /**
   * Keeps the store's directory, marker and sequence file, so that the result does not count as a
   * copy.
   */
  private static void replaceStore(Path directory, AgedOutcomes outcomes) {
    Path store = directory.resolve("store");
    Path aged = directory.resolve("aged");
    try {
      try (OfflineStore source = OfflineStore.openStore(store);
          OfflineStore target = OfflineStore.openStore(aged)) {
        List<Map.Entry<ByteString, ByteString>> batch = source.readBatch(ByteString.EMPTY);
        while (!batch.isEmpty()) {
          target.writeEntries(
              Lists.transform(
                  batch,
                  entry ->
                      Map.entry(
                          entry.getKey(), outcomes.ageValue(entry.getKey(), entry.getValue()))));
          batch =
              source.readBatch(
                  batch.get(batch.size() - 1).getKey().concat(ByteString.copyFrom(new byte[1])));
        }
      }
      Files.move(store.resolve("marker"), aged.resolve("marker"));
      try (DirectoryStream<Path> batchFiles = Files.newDirectoryStream(store, "batch-*")) {
        Files.move(Iterables.getOnlyElement(batchFiles), aged.resolve("batch-0"));
      }
      Path sequence = aged.resolve("sequence");
      Files.move(
          Files.write(store.resolve("sequence"), Files.readAllBytes(sequence)),
          sequence,
          StandardCopyOption.REPLACE_EXISTING);
      MoreFiles.deleteDirectoryContents(store, RecursiveDeleteOption.ALLOW_INSECURE);
      for (Path file : MoreFiles.listFiles(aged)) {
        Files.move(file, store.resolve(file.getFileName()));
      }
      Files.delete(aged);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot replace the store in " + directory, exception);
    }
  }
}
