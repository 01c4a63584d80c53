package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.bulk.Batches;
import org.quorate.protocol.transaction.Coordinator;

/** Writes initial records through ordinary transactions, each of which touches few shards. */
final class BulkLoader {

  /** Owners whose disks stall refuse at once, so the calls must be spread over time. */
  private static final long RETRY_DELAY_MILLIS = 500;

  static final Duration LOAD_TIMEOUT = Duration.ofMinutes(1);

  private final Dataset dataset;
  private final Client client;

  BulkLoader(Dataset dataset, Client client) {
    this.dataset = dataset;
    this.client = client;
  }

  /** Creates the records {@code indexes}. Fails, and overwrites nothing, if one exists. */
  CompletableFuture<Void> loadRecords(IntStream indexes, int concurrency, Random random) {
    List<int[]> batches = groupByPosition(dataset, indexes, random);
    return client
        .synchronizeClock()
        .thenCompose(unused -> client.fetchAllRoutes())
        .thenCompose(
            unused ->
                Futures.runConcurrently(
                    batches,
                    concurrency,
                    batch -> createRecords(client, createRequest(batch), LOAD_TIMEOUT)));
  }

  /** Splits {@code indexes} into batches that each touch few shards. */
  static List<int[]> groupByPosition(Dataset dataset, IntStream indexes, Random random) {
    return Batches.groupByPosition(
            KeyLayout.PARTITIONED,
            indexes.iterator(),
            dataset::getKey,
            dataset::getValueSize,
            random)
        .stream()
        .map(Ints::toArray)
        .toList();
  }

  /**
   * Commits {@code request}, which expects its records to be absent, exactly once.
   *
   * @param timeout the total pause between calls, after which it fails
   */
  static CompletableFuture<Void> createRecords(
      Client client, TransactionRequest request, Duration timeout) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    TransactionId id = client.getCoordinator().createTransactionId();
    commitRequest(client, id, request, (int) (timeout.toMillis() / RETRY_DELAY_MILLIS), future);
    return future;
  }

  private static void commitRequest(
      Client client,
      TransactionId id,
      TransactionRequest request,
      int remainingCallCount,
      CompletableFuture<Void> future) {
    Coordinator coordinator = client.getCoordinator();
    coordinator.commit(
        id,
        request,
        Workload.TIMEOUT_MILLIS,
        result -> {
          if (result instanceof TransactionResult.Committed) {
            future.complete(null);
            return;
          }
          Runnable retry =
              () -> retryRequest(client, result, request, remainingCallCount - 1, future);
          if (result instanceof TransactionResult.Refused refused
              && refused.reason() == RefusalReason.CONFLICT) {
            failIfRecordExists(client, request, future, retry);
          } else {
            retry.run();
          }
        });
  }

  /** Reads the records, because the locks of an earlier call cause a conflict too. */
  private static void failIfRecordExists(
      Client client, TransactionRequest request, CompletableFuture<Void> future, Runnable retry) {
    List<String> keys = List.copyOf(request.getWrites().keySet());
    client
        .getCoordinator()
        .readSnapshot(
            keys,
            Workload.TIMEOUT_MILLIS,
            records ->
                keys.stream()
                    .filter(
                        key -> records != null && requireNonNull(records.get(key)).getVersion() > 0)
                    .findFirst()
                    .ifPresentOrElse(
                        key ->
                            future.completeExceptionally(
                                new IOException(
                                    "record \"%s\" already exists: a run ID can be used only once on a network"
                                        .formatted(key))),
                        retry));
  }

  private static void retryRequest(
      Client client,
      TransactionResult result,
      TransactionRequest request,
      int remainingCallCount,
      CompletableFuture<Void> future) {
    if (remainingCallCount == 0) {
      String key = request.getWrites().keySet().iterator().next();
      future.completeExceptionally(
          new IOException("could not create \"%s\"; the last result is %s".formatted(key, result)));
      return;
    }
    TransactionId nextId =
        result instanceof TransactionResult.Unknown
            ? result.id()
            : client.getCoordinator().createTransactionId();
    client
        .getProcess()
        .schedule(
            RETRY_DELAY_MILLIS,
            () -> commitRequest(client, nextId, request, remainingCallCount, future));
  }

  private TransactionRequest createRequest(int[] batch) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (int index : batch) {
      String key = dataset.getKey(index);
      request.expect(key, 0).put(key, dataset.createInitialValue(index));
    }
    return request.build();
  }
}
