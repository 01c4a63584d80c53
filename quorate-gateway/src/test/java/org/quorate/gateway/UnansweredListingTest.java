package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Limits;
import org.quorate.client.QuorateClient;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.wire.Message;

/** Listings whose owners do not answer, beside one whose owners do. */
@Timeout(120)
class UnansweredListingTest {
  private static final String LOST_PREFIX = "lost/";
  private static final int BUDGET_PAGE_COUNT = 4;

  /** The partitions of the requests that were dropped. */
  private final Set<ByteString> requestedPartitions = ConcurrentHashMap.newKeySet();

  @Test
  void leavesBudgetToListingOfHealthyShard(@TempDir Path directory) throws Exception {
    long budgetBytes = BUDGET_PAGE_COUNT * (PageRequest.MAX_PAGE_BYTES + Limits.MAX_VALUE_BYTES);
    MemoryBudget budget =
        new MemoryBudget((int) (Runtime.getRuntime().maxMemory() / budgetBytes), "snapshots");
    ExecutorService callers = Executors.newCachedThreadPool();
    try (QuorateNode node = TestGateway.startNode(directory);
        QuorateClient lostClient = SendFilter.connectClient(node.getInvite(), this::isSent);
        QuorateClient client = QuorateClient.connect(node.getInvite())) {
      client.runTransaction(transaction -> transaction.put("item/~/drill", "free"));
      for (int index = 1; index <= BUDGET_PAGE_COUNT; index++) {
        PageRequest request = new PageRequest(LOST_PREFIX + index + "/~/", 1, null);
        var unused =
            callers.submit(() -> readPage(lostClient, request, budget, Duration.ofSeconds(60)));
        int expectedCount = index;
        TestGateway.waitUntil(() -> requestedPartitions.size() == expectedCount);
      }

      try (MemoryBudget.Reservation reservation = budget.createReservation()) {
        assertThat(reservation.trySetSize(budgetBytes / BUDGET_PAGE_COUNT, Duration.ZERO)).isTrue();
      }
      assertThat(
              readPage(client, new PageRequest("item/~/", 1, null), budget, Duration.ofSeconds(20)))
          .containsExactly("item/~/drill");
    } finally {
      callers.shutdownNow();
    }
  }

  private static List<String> readPage(
      QuorateClient client, PageRequest request, MemoryBudget budget, Duration timeout) {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      return List.copyOf(
          SnapshotReader.readPage(client.withTimeout(timeout), request, reservation)
              .records()
              .keySet());
    }
  }

  private boolean isSent(Message message) {
    if (message.hasListRequest()) {
      requestedPartitions.add(message.getListRequest().getPartition());
    }
    message
        .getReadRequest()
        .getEntriesList()
        .forEach(entry -> requestedPartitions.add(entry.getKey()));
    return !message.hasListRequest() && !message.hasReadRequest();
  }
}
