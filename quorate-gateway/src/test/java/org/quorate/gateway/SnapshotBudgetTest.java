package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Limits;
import org.quorate.client.QuorateClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.node.QuorateNode;
import org.quorate.transport.TransportCounters;

/** The budget that locked reads share with listings is a tenth of the heap. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotBudgetTest {
  /** At the largest size of their values, these would exceed the budget of a heap of 512 MiB. */
  private static final int READER_COUNT = 8;

  private static final String KEYS =
      IntStream.range(0, 64)
          .mapToObj(index -> "key=item/" + index)
          .collect(Collectors.joining("&"));

  @Test
  @Tag("slow")
  void listsBesideLockedReadsOfAbsentRecords(@TempDir Path directory) throws Exception {
    assumeTrue(Runtime.getRuntime().maxMemory() <= 512 << 20, "the heap has at most 512 MiB");
    ExecutorService readers = Executors.newCachedThreadPool();
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = new TestGateway(node.getInvite())) {
      gateway.client.getRecord("ready");
      for (int index = 0; index < READER_COUNT; index++) {
        readers.submit(() -> lockRecordsUntilInterrupted(gateway));
      }

      for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
          System.nanoTime() < endNanos; ) {
        TestGateway.Reply page = gateway.sendGet("/v1/list?partition=other/~/&timeout_ms=4000");

        assertThat(page.status()).as(page.body()).isIn(200, 503);
      }
    } finally {
      readers.shutdownNow();
    }
  }

  @Test
  void locksNoValuesAboveTheLimitOfOneFunction(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        QuorateClient client = QuorateClient.connect(node.getInvite())) {
      List<String> keys = List.of("a", "b");
      client.runTransaction(
          transaction -> keys.forEach(key -> transaction.put(key, new byte[200_000])));
      RemoteFunctions functions = new RemoteFunctions();

      assertThat(
              functions.lockRecords(client, client.createPortableTransactionId(), 1, keys, 1_000))
          .isNull();
      assertThat(
              functions.lockRecords(
                  client, client.createPortableTransactionId(), 1, List.of("a"), 1_000))
          .containsOnlyKeys("a");
    }
  }

  @Test
  void downloadsNoValuesAboveTheLimitOfOneFunction(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        QuorateClient client = QuorateClient.connect(node.getInvite())) {
      List<String> keys = IntStream.range(0, 32).mapToObj(index -> "photo/" + index).toList();
      for (String key : keys) {
        client.runTransaction(transaction -> transaction.put(key, new byte[200_000]));
      }
      long initialBytes = node.getStatus().getCountersOrThrow(TransportCounters.BYTES_SENT);

      assertThat(
              new RemoteFunctions()
                  .lockRecords(client, client.createPortableTransactionId(), 1, keys, 1_000))
          .isNull();

      assertThat(node.getStatus().getCountersOrThrow(TransportCounters.BYTES_SENT) - initialBytes)
          .isLessThan(Limits.MAX_TRANSACTION_BYTES);
    }
  }

  /** At the largest size of a value, that many keys would overflow an int. */
  @Test
  void readsLargeValueWhoseKeyIsRepeated(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = new TestGateway(node.getInvite())) {
      gateway.client.runTransaction(transaction -> transaction.put("a", "x".repeat(200_000)));
      String body = "{\"keys\":[" + "\"a\",".repeat(12_287) + "\"a\"]}";

      TestGateway.Reply reply =
          gateway.sendRequest("POST", "/v1/snapshot", body, "Content-Type", "application/json");

      assertThat(reply.getField("/records/0/value")).hasSize(200_000);
    }
  }

  private static Void lockRecordsUntilInterrupted(TestGateway gateway) throws Exception {
    while (true) {
      String id = gateway.sendRequest("POST", "/v1/ids", "").getField("/id");
      gateway.sendGet(
          "/v1/snapshot?hold_ms=5000&timeout_ms=8000&call_tag=1&transaction=" + id + "&" + KEYS);
    }
  }
}
