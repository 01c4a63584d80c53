package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.node.QuorateNode;
import org.quorate.testing.KnownBugError;

/** The budget that locked reads share with listings is a tenth of the heap. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotBudgetTest {
  /** Each one reserves 16 MiB, so these exceed the budget of a heap of 512 MiB. */
  private static final int READER_COUNT = 8;

  private static final String KEYS =
      IntStream.range(0, 64)
          .mapToObj(index -> "key=item/" + index)
          .collect(Collectors.joining("&"));

  @Test
  @ExpectedToFail(value = "queued-functions-block-listings", withExceptions = KnownBugError.class)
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

      for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
          System.nanoTime() < endNanos; ) {
        TestGateway.Reply page = gateway.sendGet("/v1/list?partition=other/~/&timeout_ms=4000");

        KnownBugError.throwIf(page.body().contains("the values of open snapshots have reached"));
        assertThat(page.status()).as(page.body()).isIn(200, 503);
      }
    } finally {
      readers.shutdownNow();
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
