package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.PageRequest;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** Closed loops of callers that list a page, on nodes that pay for each scan (R11). */
@Tag("slow")
class ListingOverloadScenarioTest extends Scenario {
  private static final PageRequest PAGE = new PageRequest("item/elm/~/", 1_000, null);
  private static final int RECORD_COUNT = 500;
  private static final int RECORDS_PER_COMMIT = 50;
  private static final double CPU_SLOWDOWN = 15;

  @ParameterizedTest
  @CsvSource({"1, 240", "240, 240", "20, 1000"})
  void keepsServingPagesToManyCallers(int clientCount, int callerCount) {
    startCluster(3);
    List<SimulatedClient> clients = addClients(clientCount);
    fillPartition(clients.get(0));
    clients.forEach(client -> assertThat(client.startPageRead(PAGE).awaitResult()).isPresent());
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    int capacityPageCount = countServedPages(clients, 8);

    int pageCount = countServedPages(clients, callerCount);

    assertThat(pageCount).isGreaterThan(capacityPageCount / 2);
  }

  private void fillPartition(SimulatedClient client) {
    for (int start = 0; start < RECORD_COUNT; start += RECORDS_PER_COMMIT) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (int index = start; index < start + RECORDS_PER_COMMIT; index++) {
        request.put(PAGE.partition() + index, "x".repeat(300));
      }
      assertCommitted(startCommit(client, request.build()));
    }
  }

  /** Returns how many pages {@code callerCount} callers get in 30 s. */
  private int countServedPages(List<SimulatedClient> clients, int callerCount) {
    List<PendingResult<Optional<RecordPage>>> reads = new ArrayList<>();
    for (int index = 0; index < callerCount; index++) {
      reads.add(clients.get(index % clients.size()).startPageRead(PAGE));
    }
    int pageCount = 0;
    for (int elapsedMillis = 0; elapsedMillis < 30_000; elapsedMillis += 10) {
      cluster.runFor(Duration.ofMillis(10));
      for (int index = 0; index < callerCount; index++) {
        if (reads.get(index).isDone()) {
          Optional<RecordPage> page = reads.get(index).awaitResult();
          page.ifPresent(served -> assertThat(served.records()).hasSize(RECORD_COUNT));
          pageCount += page.isPresent() ? 1 : 0;
          reads.set(index, clients.get(index % clients.size()).startPageRead(PAGE));
        }
      }
    }
    return pageCount;
  }
}
