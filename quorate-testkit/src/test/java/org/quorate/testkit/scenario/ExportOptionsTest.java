package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

@Tag("slow")
class ExportOptionsTest {
  /** In the order in which an export reads their shards. */
  private static final List<String> KEYS =
      IntStream.range(0, 60)
          .mapToObj(index -> "deposit/" + index)
          .sorted(Comparator.comparingLong(key -> Keys.computePosition(Keys.encodeKey(key))))
          .toList();

  private static final ExportOptions PARTIAL = ExportOptions.DEFAULT.withPartialAllowed(true);

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(/* nodeCount= */ 100, /* seed= */ 1);
  private final List<ExportSummary> summaries = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, 4", "0, 7", "59, 7"})
  void omitsOnlyUnavailableShardAndAddsItToNextIncrement(int keyIndex, int crashCount) {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    List<SimulatedNode> owners = cluster.getOwners(KEYS.get(keyIndex)).subList(0, crashCount);
    List<String> missingKeys =
        KEYS.stream()
            .filter(key -> cluster.getOwners(key).stream().filter(owners::contains).count() >= 4)
            .toList();
    owners.forEach(SimulatedNode::crash);

    assertThat(startExport(ExportOptions.DEFAULT, 0).awaitResult().problem()).isNotNull();
    assertThat(exportRecords(PARTIAL).keySet())
        .doesNotContainAnyElementsOf(missingKeys)
        .hasSize(KEYS.size() - missingKeys.size());
    assertThat(KEYS.stream().filter(this::isInMissingShard)).isEqualTo(missingKeys);

    owners.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(90));
    assertThat(exportChanges()).containsOnlyKeys(missingKeys);
  }

  @Test
  void keepsAvailableShardsWhoseLocksAwaitUnavailableOne() {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    cluster.runFor(Duration.ofSeconds(5));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    KEYS.forEach(key -> request.put(key, "1"));
    SimulatedClient writer = cluster.addClient();
    TransactionId id = writer.startCreateTransactionId().awaitResult().orElseThrow();
    MessageRule outcomes =
        cluster.dropMessages(Messages.OUTCOME.or(Messages.REGISTER_REPLY).and(Messages.TO_NODE));
    assertThat(writer.startCommit(id, request.build()).awaitResult())
        .isInstanceOf(TransactionResult.Committed.class);
    List<SimulatedNode> decisionOwners = cluster.getDecisionOwners(id);
    writer.crash();
    decisionOwners.forEach(SimulatedNode::crash);
    outcomes.remove();

    Map<String, VersionedValue> records = new HashMap<>(exportRecords(PARTIAL));

    assertThat(records).hasSizeGreaterThan(KEYS.size() * 3 / 4);
    assertThat(summaries.get(0).missingShards())
        .anyMatch(range -> range.length() == Shards.MAX_DEPTH);
    decisionOwners.forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(90));
    records.putAll(exportChanges());
    assertThat(records.values())
        .hasSameSizeAs(KEYS)
        .extracting(VersionedValue::getString)
        .containsOnly("1");
  }

  @Test
  void namesShardThatLosesQuorumAfterHandoffDuringScan() {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    String lastKey = Iterables.getLast(KEYS);
    PendingResult<ExportResult> export = startExport(PARTIAL, 120_000);
    cluster.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> owners = ImmutableList.copyOf(cluster.getOwners(lastKey));
    owners.get(0).crash();
    cluster.runFor(Duration.ofSeconds(90));
    assertThat(cluster.getOwners(lastKey)).hasSameSizeAs(owners).doesNotContain(owners.get(0));

    owners.subList(1, 5).forEach(SimulatedNode::crash);

    assertThat(export.awaitResult().problem()).isNull();
    assertThat(isInMissingShard(lastKey)).isTrue();
    assertThat(KEYS)
        .allMatch(key -> isInMissingShard(key) || export.awaitResult().records().containsKey(key));
  }

  @Test
  void namesShardThatFailsDuringScan() {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    PendingResult<ExportResult> export = startExport(PARTIAL, 30_000);
    cluster.runFor(Duration.ofSeconds(10));

    cluster.getOwners(Iterables.getLast(KEYS)).forEach(SimulatedNode::crash);

    assertThat(export.awaitResult().problem()).isNull();
    assertThat(isInMissingShard(Iterables.getLast(KEYS))).isTrue();
    assertThat(export.awaitResult().records()).containsKey(KEYS.get(0));
    assertThat(KEYS)
        .allMatch(key -> isInMissingShard(key) || export.awaitResult().records().containsKey(key));
  }

  @Test
  void omitsNoShardThatQuittingOwnersHaveHandedOff() {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    PendingResult<ExportResult> export = startExport(PARTIAL, 10_000);
    cluster.runFor(Duration.ofSeconds(5));

    cluster
        .getOwners(Iterables.getLast(KEYS))
        .subList(0, 4)
        .forEach(node -> node.startQuit(() -> {}));

    assertThat(export.awaitResult().problem()).contains("no majority of its owners answered");
    assertThat(exportRecords(PARTIAL)).containsOnlyKeys(KEYS);
  }

  @Test
  void omitsNoShardWhoseOwnersHaveRestartedInTheSameEpoch() {
    cluster.writeRecords(Maps.toMap(KEYS, key -> "0"));
    PendingResult<ExportResult> export = startExport(PARTIAL, 10_000);
    cluster.runFor(Duration.ofSeconds(5));
    MessageRule elections = cluster.dropMessages(Messages.ELECTION);

    cluster.getOwners(Iterables.getLast(KEYS)).forEach(SimulatedNode::restart);

    assertThat(export.awaitResult().problem()).contains("has restarted or dropped the snapshot");
    elections.remove();
    assertThat(exportRecords(PARTIAL)).containsOnlyKeys(KEYS);
  }

  @Test
  void missesNoCommitBetweenIncrements() {
    SimulatedClient writer = cluster.addClient();
    for (int index = 0; index < KEYS.size(); index++) {
      TransactionRequest request =
          TransactionRequest.newBuilder().add(KEYS.get(index), 1, 0, 1).build();
      cluster
          .getQueue()
          .scheduleMillis(
              20L * index,
              () ->
                  writer
                      .startCreateTransactionId()
                      .addCallback(id -> writer.startCommit(id.orElseThrow(), request)));
    }

    List<String> exportedKeys = new ArrayList<>(exportRecords(ExportOptions.DEFAULT).keySet());
    for (int index = 0; index < 10; index++) {
      exportedKeys.addAll(exportChanges().keySet());
    }
    cluster.runFor(Duration.ofSeconds(10));
    exportedKeys.addAll(exportChanges().keySet());

    assertThat(exportedKeys).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  private boolean isInMissingShard(String key) {
    long position = Keys.computePosition(Keys.encodeKey(key));
    String digits = Shards.formatPrefix(Shards.getShardAt(position, Shards.MAX_DEPTH));
    return summaries.get(0).missingShards().stream().anyMatch(digits::startsWith);
  }

  private Map<String, VersionedValue> exportChanges() {
    return exportRecords(ExportOptions.DEFAULT.withSince(Iterables.getLast(summaries)));
  }

  private Map<String, VersionedValue> exportRecords(ExportOptions options) {
    ExportResult result = startExport(options, 0).awaitResult();
    assertThat(result.problem()).isNull();
    return result.records();
  }

  private PendingResult<ExportResult> startExport(ExportOptions options, long pageDelayMillis) {
    return cluster
        .addClient()
        .startExport(List.of(), () -> pageDelayMillis, options, summaries::add);
  }
}
