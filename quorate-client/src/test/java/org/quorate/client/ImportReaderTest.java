package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;

class ImportReaderTest {
  private static final List<String> KEYS = List.of("a", "bb");

  private final ImportReader reader = new ImportReader();
  private final List<Integer> snapshotSizes = new ArrayList<>();

  @Test
  void readsBatchInOneSnapshot() {
    assertThat(readRecords(keys -> false)).isEqualTo(createRecords(KEYS));
    assertThat(snapshotSizes).containsExactly(2);
  }

  @Test
  void readsEachKeyOnceSnapshotHasFailed() {
    assertThat(readRecords(keys -> keys.size() > 1)).isEqualTo(createRecords(KEYS));
    assertThat(readRecords(keys -> keys.size() > 1)).isEqualTo(createRecords(KEYS));
    assertThat(snapshotSizes).containsExactly(2, 1, 1, 1, 1);
  }

  @Test
  void failsIfOneKeyIsUnavailable() {
    assertThatThrownBy(() -> readRecords(keys -> keys.contains("bb")))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("no snapshot of [bb]");
  }

  @Test
  @Timeout(120)
  void concurrentBatchesStayBelowLimitOfAsyncCalls() throws InterruptedException {
    readRecords(keys -> keys.size() > 1);
    List<String> batch =
        IntStream.range(0, Limits.MAX_RECORD_COUNT).mapToObj(Integer::toString).toList();
    CompletableFuture<Map<String, VersionedValue>> reply = new CompletableFuture<>();
    AtomicInteger readCount = new AtomicInteger();
    Runnable task =
        () ->
            reader.readRecords(
                batch,
                keys -> {
                  readCount.incrementAndGet();
                  return reply;
                });
    List<Thread> threads = Stream.generate(() -> new Thread(task)).limit(8).toList();

    threads.forEach(Thread::start);
    while (threads.stream().anyMatch(thread -> thread.getState() != Thread.State.WAITING)) {
      TimeUnit.MILLISECONDS.sleep(10);
    }
    int pendingCount = readCount.get();
    reply.complete(Map.of());
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(pendingCount).isLessThan(ClientOptions.DEFAULT.maxAsyncCallCount());
    assertThat(readCount).hasValue(threads.size() * batch.size());
  }

  private Map<String, VersionedValue> readRecords(Predicate<List<String>> isFailing) {
    return reader.readRecords(
        KEYS,
        keys -> {
          snapshotSizes.add(keys.size());
          return isFailing.test(keys)
              ? CompletableFuture.failedFuture(new UnavailableException("no snapshot of " + keys))
              : CompletableFuture.completedFuture(createRecords(keys));
        });
  }

  private static Map<String, VersionedValue> createRecords(List<String> keys) {
    return Maps.toMap(keys, key -> new VersionedValue(key.length(), null));
  }
}
