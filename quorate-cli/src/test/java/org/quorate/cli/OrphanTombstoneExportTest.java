package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.ImportCounts;
import org.quorate.client.ImportMode;
import org.quorate.client.QuorateClient;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.KeyLayout;
import org.quorate.testing.KnownBugError;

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
            "init",
            "--single-node",
            "--listen=127.0.0.1:0",
            "--data-directory=" + TestNodes.reservePort(directory));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.SUCCESS);
    node = QuorateNode.start(TestNodes.createConfig(directory).build());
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

  /** A snapshot with both the record and its orphan would export the sum of their versions. */
  @Test
  void noSnapshotHasImportedRecordBesideItsOrphan() {
    importDeletions(() -> {});

    for (String key : KEYS.subList(0, 32)) {
      String orphanKey = KeyLayout.UNPARTITIONED.hashKey(key);
      CompletableFuture<?> result =
          CompletableFuture.runAsync(
              () ->
                  client.importRecords(
                      List.of(Map.entry(key, new VersionedValue(3, new byte[1]))).iterator(),
                      ImportMode.OVERWRITE_OLDER,
                      counts -> {},
                      skippedKey -> {}));
      while (!result.isDone()) {
        Map<String, VersionedValue> snapshot = client.getSnapshot(List.of(key, orphanKey));
        assertThat(Lists.transform(List.copyOf(snapshot.values()), VersionedValue::getVersion))
            .isIn(List.of(0L, 2L), List.of(3L, KeyLayout.RETIRED_ORPHAN_VERSION));
      }
      result.join();
      assertThat(client.getRecord(key).getVersion()).isEqualTo(3);
    }
  }

  @Test
  @ExpectedToFail(value = "orphan-tombstone-import-race", withExceptions = KnownBugError.class)
  void readShowsVersionOfImportedDeletion() {
    importDeletions(() -> {});

    VersionedValue record = client.getRecord(KEYS.get(0));

    KnownBugError.throwIf(record.equals(new VersionedValue(0, null)));
    assertThat(record).isEqualTo(new VersionedValue(2, null));
  }

  @Test
  void memberAndAdministratorShareVersionsOfKeyWithOrphan() throws IOException {
    importDeletions(() -> {});
    String key = KEYS.get(0);
    Path invite = Files.writeString(directory.resolve("full-invite"), node.getInvite().encode());
    CommandResult credential =
        runCommand(
            "credential",
            "create",
            "--invite=" + invite,
            "--subject=ada",
            "--allow=read,write:item/*");
    assertThat(credential.exitCode()).as("%s", credential).isEqualTo(ExitCodes.SUCCESS);
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .expect(key, client.getRecord(key).getVersion())
            .put(key, "ada")
            .build();
    assertThat(client.commit(client.createTransactionId(), request).isCommitted()).isTrue();

    try (QuorateClient member = QuorateClient.connect(Invite.parse(credential.output()))) {
      assertThat(member.getRecord(key)).isEqualTo(client.getRecord(key));
    }
  }

  @Test
  void importReplacesOrphansOfFullBatches() {
    importDeletions(() -> {});
    VersionedValue record = new VersionedValue(3, new byte[1]);

    ImportCounts counts =
        client.importRecords(
            KEYS.stream().map(key -> Map.entry(key, record)).iterator(),
            ImportMode.OVERWRITE_OLDER,
            progress -> {},
            skippedKey -> {});

    assertThat(counts).isEqualTo(new ImportCounts(KEYS.size(), 0, 0));
    assertThat(exportRecords(ExportOptions.DEFAULT)).isEqualTo(Maps.toMap(KEYS, key -> record));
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
