package org.quorate.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.ExportOptions;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.network.SimulatedHost;

class ExportTest {
  private static final int ACCOUNT_COUNT = 128;
  private static final List<String> KEYS =
      IntStream.range(0, ACCOUNT_COUNT).mapToObj(index -> "deposit/" + index).toList();

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(/* nodeCount= */ 7, /* seed= */ 1);
  private final Random random = cluster.createRandom();
  private final SimulatedClient exporter = cluster.addClient();
  private final SimulatedClient writer = cluster.addClient();
  private final List<PendingResult<TransactionResult>> transfers = new ArrayList<>();
  private boolean isLoadRunning = true;

  @Test
  void exportsEmptyStore() {
    assertThat(exporter.startExport(KEYS, () -> 0).awaitResult())
        .isEqualTo(new ExportResult(Map.of(), null));
  }

  @Test
  void exportsTombstonesAndValuesThatFillSeveralPages() {
    Map<String, String> values = Maps.toMap(KEYS.subList(0, 40), key -> key + "x".repeat(200_000));
    values.forEach((key, value) -> cluster.writeRecords(Map.of(key, value)));
    writer.commit(TransactionRequest.newBuilder().delete(KEYS.get(0)).build());

    ExportResult result = exporter.startExport(KEYS, () -> 0).awaitResult();

    assertThat(result.problem()).isNull();
    assertThat(result.records()).isEqualTo(writer.readSnapshot(values.keySet()));
    assertThat(result.records()).containsEntry(KEYS.get(0), new VersionedValue(2, null));
  }

  @Test
  void keepsSumOfBalancesWithoutAbortingTransfers() {
    scheduleTransfer(/* intervalMillis= */ 5);
    for (int index = 0; index < 8; index++) {
      cluster.runFor(Duration.ofMillis(100));
      checkExport(exporter.startExport(KEYS, () -> 50).awaitResult());
    }
    isLoadRunning = false;

    assertThat(transfers)
        .allMatch(transfer -> transfer.awaitResult() instanceof TransactionResult.Committed);
    assertThat(exporter.getCounters().getCounts()).containsKey("export_pages_with_locks");
    cluster.checkHistory();
  }

  @Test
  void exportsPrefixAsOneSnapshotDuringTransfersAndCrashes() {
    ExportOptions options = ExportOptions.DEFAULT.withPrefix("deposit/1");
    List<String> keys = KEYS.stream().filter(key -> key.startsWith(options.prefix())).toList();
    scheduleTransfer(/* intervalMillis= */ 10);
    for (int index = 0; index < 9; index++) {
      PendingResult<ExportResult> export =
          exporter.startExport(keys, () -> 50, options, summary -> {});
      cluster.runFor(Duration.ofMillis(100));
      if (index % 3 == 2) {
        cluster.getNodes().get(index / 3).crash();
      }
      assertThat(export.awaitResult().problem()).isNull();
      assertThat(keys).containsAll(export.awaitResult().records().keySet());
    }
    isLoadRunning = false;

    transfers.forEach(PendingResult::awaitResult);
    assertThat(exporter.getCounters().getCounts()).containsKey("export_pages_with_locks");
    cluster.checkHistory();
  }

  @Test
  void survivesSplitsAndReplacementOfEveryOwner() {
    scheduleTransfer(/* intervalMillis= */ 200);
    cluster.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> firstOwners = cluster.getOwners(KEYS.get(0));
    // Half of the pages are read at once, and the others 2 minutes later.
    PendingResult<ExportResult> export = exporter.startExport(KEYS, () -> 120_000);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.addNodes(50);
    cluster.runFor(Duration.ofSeconds(80));
    firstOwners.subList(0, 3).forEach(SimulatedNode::crash);
    isLoadRunning = false;

    assertThat(KEYS).anyMatch(key -> Collections.disjoint(cluster.getOwners(key), firstOwners));
    assertThat(KEYS.stream().map(cluster::getOwners).distinct()).hasSizeGreaterThan(1);
    assertThat(cluster.sumCounters()).containsKey("rows_collected");
    checkExport(export.awaitResult());
    cluster.checkHistory();
  }

  @Test
  void failsWhenMajorityOfPinnedOwnersRestarts() {
    cluster.writeRecords(Map.of(KEYS.get(0), "0"));
    PendingResult<ExportResult> export = exporter.startExport(KEYS, () -> 30_000);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getNodes().subList(0, 4).forEach(SimulatedNode::restart);

    assertThat(export.awaitResult().problem()).contains("a majority of its owners has restarted");
  }

  @Test
  void releasesPinOfEachShardOnceItIsRead() {
    cluster.addNodes(30);
    cluster.runFor(Duration.ofSeconds(30));
    cluster.waitUntilSettled();
    List<PinRequest> releases = new ArrayList<>();
    cluster.dropMessages(
        envelope -> {
          PinRequest request = envelope.message().getPinRequest();
          if (request.getStep() == PinRequest.Step.RENEW && request.getLeaseMillis() == 0) {
            releases.add(request);
          }
          return false;
        });
    PendingResult<ExportResult> export = exporter.startExport(KEYS, () -> 30_000);

    cluster.runFor(Duration.ofSeconds(45));

    assertThat(export.isDone()).isFalse();
    assertThat(releases).isNotEmpty();
    assertThat(export.awaitResult().problem()).isNull();
  }

  @Test
  void asksSlowOwnerLastForOneMinute() {
    cluster.writeRecords(Map.of(KEYS.get(0), "0"));
    List<SimulatedHost> recipients = new ArrayList<>();
    AtomicReference<SimulatedHost> slowOwner = new AtomicReference<>();
    cluster.dropMessages(
        envelope -> {
          if (!envelope.message().hasScanRequest()) {
            return false;
          }
          recipients.add(envelope.recipient());
          slowOwner.compareAndSet(null, envelope.recipient());
          return envelope.recipient().equals(slowOwner.get());
        });
    checkExport(exporter.startExport(KEYS, () -> 0).awaitResult());

    recipients.clear();
    checkExport(exporter.startExport(KEYS, () -> 0).awaitResult());
    assertThat(recipients).doesNotContain(slowOwner.get());

    cluster.runFor(Duration.ofMinutes(1));
    checkExport(exporter.startExport(KEYS, () -> 0).awaitResult());
    assertThat(recipients).contains(slowOwner.get());
  }

  @Test
  void namesRootShardWithoutQuorum() {
    cluster.getNodes().subList(3, 7).forEach(SimulatedNode::crash);

    assertThat(exporter.startExport(KEYS, () -> 0).awaitResult().problem())
        .contains("no quorum of the root shard");
  }

  @Test
  void deletesCopiesOfVanishedExporter() {
    cluster.writeRecords(Map.of(KEYS.get(0), "0"));
    exporter.startExport(KEYS, () -> 30_000);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.writeRecords(Map.of(KEYS.get(0), "1"));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(countCopies()).isEqualTo(7);

    exporter.crash();
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(countCopies()).isZero();
  }

  private long countCopies() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getStorage().getVisibleEntries().keySet().stream())
        .filter(NodeStore.Table.PINNED_ROWS::containsKey)
        .count();
  }

  private static void checkExport(ExportResult result) {
    assertThat(result.problem()).isNull();
    assertThat(result.records()).isNotEmpty();
    assertThat(
            result.records().values().stream()
                .mapToLong(record -> Long.parseLong(requireNonNull(record.getString())))
                .sum())
        .isZero();
  }

  private void scheduleTransfer(long intervalMillis) {
    if (!isLoadRunning) {
      return;
    }
    int index = random.nextInt(ACCOUNT_COUNT - 1);
    long amount = 1 + random.nextInt(1_000);
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .add(KEYS.get(index), -amount, Long.MIN_VALUE, Long.MAX_VALUE)
            .add(KEYS.get(index + 1), amount, Long.MIN_VALUE, Long.MAX_VALUE)
            .build();
    writer
        .startCreateTransactionId()
        .addCallback(id -> transfers.add(writer.startCommit(id.orElseThrow(), request)));
    cluster.getQueue().scheduleMillis(intervalMillis, () -> scheduleTransfer(intervalMillis));
  }
}
