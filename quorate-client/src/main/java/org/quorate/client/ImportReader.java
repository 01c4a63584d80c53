package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;

/**
 * Reads the stored records of an import's batches. One snapshot for each batch is cheapest, but
 * commits to its keys can keep it from succeeding. An import needs none, because it decides on each
 * key by itself and its writes check their versions. Thread-safe.
 */
final class ImportReader {
  /**
   * Bounds the reads of single keys in flight, for all batches together. With one snapshot for each
   * other batch, that is below the default {@link ClientOptions#maxAsyncCallCount} of a worker.
   */
  static final int MAX_KEY_READ_COUNT = 192;

  private final Semaphore keyReadPermits = new Semaphore(MAX_KEY_READ_COUNT);

  /** Set once a snapshot has failed, so that later batches do not wait for the same timeout. */
  private volatile boolean readsEachKey;

  /** Why the read of a single key has failed, which ends the import and its waiting batches. */
  private volatile @Nullable String failure;

  /**
   * Blocks until {@code snapshotStarter} has read all {@code keys}.
   *
   * @throws UnavailableException if the read of a single key fails
   */
  Map<String, VersionedValue> readRecords(
      List<String> keys,
      Function<List<String>, CompletableFuture<Map<String, VersionedValue>>> snapshotStarter) {
    if (!readsEachKey && keys.size() > 1) {
      try {
        return ClientConnection.waitForResult(snapshotStarter.apply(keys));
      } catch (UnavailableException exception) {
        readsEachKey = true;
      }
    }
    keyReadPermits.acquireUninterruptibly(keys.size());
    try {
      if (failure != null) {
        throw new UnavailableException(failure);
      }
      List<CompletableFuture<Map<String, VersionedValue>>> reads =
          ImmutableList.copyOf(Lists.transform(Lists.partition(keys, 1), snapshotStarter::apply));
      Map<String, VersionedValue> records = new HashMap<>();
      reads.forEach(read -> records.putAll(ClientConnection.waitForResult(read)));
      return records;
    } catch (UnavailableException exception) {
      failure = String.valueOf(exception.getMessage());
      throw exception;
    } finally {
      keyReadPermits.release(keys.size());
    }
  }
}
