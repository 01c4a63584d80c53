package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.KeyLayout;

/** Exports that select an imported deletion of the other layout, but not its key's live record. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrphanTombstoneExportTest {
  /** Twice as many as an import has in flight. */
  private static final List<String> KEYS =
      IntStream.range(0, 4_096).mapToObj(index -> "item/~/" + index).toList();

  @TempDir private Path directory;
  private QuorateNode node;
  private QuorateClient client;

  @BeforeEach
  void startNode() throws IOException {
    CommandResult result =
        runCommand(
            "init", "--single-node", "--listen=127.0.0.1:0", "--data-directory=" + directory);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.SUCCESS);
    node =
        QuorateNode.start(
            NodeConfig.newBuilder()
                .setDataDirectory(directory)
                .setListenAddress("127.0.0.1:0")
                .build());
    client = QuorateClient.connect(node.getInvite());
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.close();
  }

  @Test
  void incrementalExportDeletesNoKeyCreatedDuringImport() {
    List<ExportSummary> exports = new ArrayList<>();
    importDeletions(
        () -> {
          if (exports.isEmpty()) {
            createKeys();
            exports.add(client.exportRecords(ExportOptions.DEFAULT, (key, value) -> {}));
          }
        });

    assertThat(exportRecords(ExportOptions.DEFAULT.withSince(exports.get(0)))).isEmpty();
  }

  @Test
  void incrementalExportDeletesNoLiveKeyOutsideItsPrefix() {
    ExportSummary base = client.exportRecords(ExportOptions.DEFAULT, (key, value) -> {});
    ExportOptions options = ExportOptions.DEFAULT.withSince(base).withPrefix("other/");
    importDeletions(() -> {});
    assertThat(exportRecords(options)).hasSameSizeAs(KEYS);

    createKeys();

    assertThat(exportRecords(options)).isEmpty();
  }

  private void importDeletions(Runnable onBatch) {
    client.importRecords(
        KEYS.stream()
            .map(
                key -> Map.entry(KeyLayout.UNPARTITIONED.hashKey(key), new VersionedValue(2, null)))
            .iterator(),
        counts -> onBatch.run());
  }

  private void createKeys() {
    for (List<String> keys : Lists.partition(KEYS, 64)) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      keys.forEach(key -> request.put(key, "live"));
      assertThat(client.commit(client.createTransactionId(), request.build()).isCommitted())
          .isTrue();
    }
  }

  private Map<String, VersionedValue> exportRecords(ExportOptions options) {
    Map<String, VersionedValue> records = new HashMap<>();
    client.exportRecords(options, records::put);
    return records;
  }
}
