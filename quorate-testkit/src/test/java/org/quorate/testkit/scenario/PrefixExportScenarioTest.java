package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

class PrefixExportScenarioTest extends Scenario {
  private static final ExportOptions OPTIONS = ExportOptions.DEFAULT.withPrefix("ada/");

  private final List<ExportSummary> summaries = new ArrayList<>();
  private SimulatedClient exporter;

  @BeforeEach
  void startNodes() {
    startCluster(7);
    exporter = addClient();
  }

  @Test
  void ownersSendOnlyRowsUnderPrefixAndJoinTheirPages() {
    List<Record> records =
        IntStream.range(0, 3_000)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(Keys.encodeKey((index % 100 == 0 ? "ada/" : "bob/") + index))
                        .setVersion(1)
                        .setTimestamp(1)
                        .setValue(ByteString.copyFromUtf8("x".repeat(2_000)))
                        .build())
            .toList();
    cluster.addUnrecordedKeys(records.stream().map(row -> Keys.decodeKey(row.getKey())).toList());
    installRecords(records);
    List<Envelope> replies = watchMessages(matchMessage(Message::hasScanReply));

    assertThat(exportRecords(OPTIONS)).hasSize(30);

    assertThat(
            replies.stream()
                .flatMap(reply -> reply.message().getScanReply().getRowsList().stream()))
        .allMatch(row -> Keys.decodeKey(row.getRecord().getKey()).startsWith("ada/"));
    assertThat(replies.stream().map(reply -> reply.message().getScanReply().getEnd()).distinct())
        .hasSize(8);
  }

  @Test
  void tombstoneOverridesRowOfStaleOwners() {
    writeRecords(Map.of("ada/deleted", "1", "ada/kept", "1"));

    commitAtOneScannedOwner(TransactionRequest.newBuilder().delete("ada/deleted").build());

    assertThat(exportRecords(OPTIONS)).containsOnlyKeys("ada/kept");
  }

  @Test
  void incrementListsNoStaleTombstoneOutsidePrefix() {
    writeRecords(Map.of("ada/a", "1", "bob/a", "1"));
    exportRecords(OPTIONS);
    assertCommitted(
        startCommit(TransactionRequest.newBuilder().delete("ada/a").delete("bob/a").build()));

    commitAtOneScannedOwner(
        TransactionRequest.newBuilder().put("ada/a", "2").put("bob/a", "2").build());

    assertThat(exportRecords(OPTIONS.withSince(summaries.get(0)))).containsOnlyKeys("ada/a");
    assertThat(exportRecords(OPTIONS)).containsExactly(Map.entry("ada/a", createValue(3, "2")));
  }

  @Test
  void readsRowThatIsLockedUnderItsHashedKeyWithoutFilter() {
    writeRecords(Map.of("ada/a", "1"));
    String hashedKey = cluster.getSettings().getLayout().hashKey("bob/unwritten");
    cluster.addUnrecordedKeys(List.of(hashedKey));
    dropMessages(Messages.OUTCOME.and(Messages.TO_NODE));
    assertCommitted(
        startCommit(TransactionRequest.newBuilder().delete(hashedKey).put("ada/b", "1").build()));

    assertThat(exportRecords(OPTIONS)).containsOnlyKeys("ada/a", "ada/b");
    assertThat(exporter.getCounters().getCounts()).containsEntry("export_pages_unfiltered", 1L);
  }

  @Test
  void selectsKeysByHalfOfSurrogatePair() {
    writeRecords(Map.of("ada/\uD83D\uDD28", "1", "ada/?", "1"));

    assertThat(exportRecords(OPTIONS.withPrefix("ada/\uD83D")))
        .containsOnlyKeys("ada/\uD83D\uDD28");
  }

  /** Three owners miss the commit, and only one of the other four answers scans. */
  private void commitAtOneScannedOwner(TransactionRequest request) {
    runSeconds(2);
    List<SimulatedNode> owners = cluster.getNodes();
    dropMessages(
        matchRecipients(owners.subList(0, 3))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.READ_REQUEST).or(Messages.REPAIR)));
    dropMessages(matchRecipients(owners.subList(4, 7)).and(matchMessage(Message::hasScanRequest)));
    assertCommitted(startCommit(request));
    runSeconds(1);
  }

  private Map<String, VersionedValue> exportRecords(ExportOptions options) {
    ExportResult result =
        exporter.startExport(List.of(), () -> 0, options, summaries::add).awaitResult();
    assertThat(result.problem()).isNull();
    return result.records();
  }
}
