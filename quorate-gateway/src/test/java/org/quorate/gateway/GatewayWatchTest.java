package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.gateway.TestGateway.LOOPBACK;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.node.QuorateNode;

/** Many watch streams at once, in this module's heap of 256 MiB. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class GatewayWatchTest {
  private static final int WATCH_COUNT = 100;

  private final ExecutorService readers = Executors.newCachedThreadPool();
  private QuorateNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    node = TestGateway.startNode(directory);
  }

  @AfterEach
  void stopNode() {
    readers.shutdownNow();
    node.close();
  }

  @Test
  void keepsIdleWatchesWhoseCommentsCoincideWithTheClientTimeout() throws Exception {
    try (TestGateway gateway = startGateway(Duration.ofSeconds(2))) {
      List<Future<Long>> commentCounts = new ArrayList<>();
      for (int index = 0; index < WATCH_COUNT; index++) {
        Stream<String> lines = gateway.openWatch("key=idle");
        commentCounts.add(readers.submit(() -> lines.filter(":"::equals).limit(4).count()));
      }

      for (Future<Long> commentCount : commentCounts) {
        assertThat(commentCount.get()).isEqualTo(4);
      }
    }
  }

  @Test
  void keepsWatchesWhoseValuesOutgrowTheirShareOfTheHeap() throws Exception {
    try (TestGateway gateway = startGateway(Duration.ofSeconds(100))) {
      String large = "x".repeat(Limits.MAX_VALUE_BYTES);
      List<Iterator<String>> streams = new ArrayList<>();
      for (int index = 0; index < WATCH_COUNT; index++) {
        streams.add(gateway.openWatch("key=photo").iterator());
      }

      for (String value : List.of("small", large, large.replace('x', 'y'), "small again")) {
        TransactionRequest request = TransactionRequest.newBuilder().put("photo", value).build();
        assertThat(gateway.client.commit(gateway.client.createTransactionId(), request))
            .isInstanceOf(TransactionResult.Committed.class);

        List<Future<Boolean>> deliveries = new ArrayList<>();
        for (Iterator<String> lines : streams) {
          deliveries.add(readers.submit(() -> Iterators.any(lines, line -> line.contains(value))));
        }
        for (Future<Boolean> delivery : deliveries) {
          assertThat(delivery.get()).as("a value of %s bytes arrives", value.length()).isTrue();
        }
      }
    }
  }

  @Test
  void servesMembersWithoutThreadForEach() throws Exception {
    int memberCount = 1_000;
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    GatewayConfig config =
        new GatewayConfig(LOOPBACK, null, Set.of(), 1, memberCount, Duration.ofSeconds(100));
    int initialCount = threads.getThreadCount();
    threads.resetPeakThreadCount();
    try (TestGateway gateway = new TestGateway(node.getInvite(), config)) {
      try (WatchingMembers members = new WatchingMembers(node.getInvite(), gateway.getUri("/"))) {
        members.openWatches(memberCount);
        members.deliverChange(200);
        members.deliverChange(4 * WatchStream.MAX_RETAINED_BYTES);

        assertThat(threads.getPeakThreadCount() - initialCount)
            .isLessThan(150 + Runtime.getRuntime().availableProcessors());
      }
      TestGateway.waitUntil(() -> gateway.sendGet("/metrics").body().contains("\"watch\"} 0.0"));
    }
  }

  @Test
  void sendsRisingVersionsWhileSmallAndLargeValuesAlternate() throws Exception {
    int lastVersion = 200;
    try (TestGateway gateway = startGateway(Duration.ofSeconds(100))) {
      List<Future<List<Integer>>> histories = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        Stream<Integer> versions =
            gateway
                .openWatch("key=photo")
                .filter(line -> line.startsWith("data:"))
                .map(line -> Integer.parseInt(line.replaceFirst(".*?\"version\":(\\d+).*", "$1")));
        histories.add(
            readers.submit(() -> versions.takeWhile(version -> version < lastVersion).toList()));
      }

      for (int version = 1; version <= lastVersion; version++) {
        String value = "x".repeat(version % 2 == 0 ? 10_000 : 10);
        gateway.client.runTransaction(transaction -> transaction.put("photo", value));
      }

      for (Future<List<Integer>> history : histories) {
        assertThat(history.get()).hasSizeGreaterThan(1).isSorted().doesNotHaveDuplicates();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "200000, 1048576"})
  void reservesLittleForOneLargeValueAmongManyKeys(int valueBytes, int freeBytes) throws Exception {
    MemoryBudget budget = new MemoryBudget(/* heapDivisor= */ 16, "watches");
    List<String> keys = IntStream.range(0, 64).mapToObj(index -> "key/" + index).toList();
    List<Integer> sizes = new ArrayList<>();
    try (TestGateway gateway = startGateway(Duration.ofSeconds(100));
        MemoryBudget.Reservation others = budget.createReservation()) {
      gateway.client.runTransaction(transaction -> transaction.put("key/0", new byte[valueBytes]));
      others.setSize(Runtime.getRuntime().maxMemory() / 16 - freeBytes, Duration.ZERO);

      new SnapshotReader(budget)
          .readSnapshot(gateway.client, keys, records -> sizes.add(records.get("key/0").getSize()));
    }

    assertThat(sizes).containsExactly(valueBytes);
  }

  private TestGateway startGateway(Duration clientTimeout) throws IOException {
    return new TestGateway(
        node.getInvite(),
        new GatewayConfig(LOOPBACK, null, Set.of(), 1, WATCH_COUNT, clientTimeout));
  }
}
