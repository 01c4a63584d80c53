package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ObjectArrays;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;
import org.quorate.client.ImportMode;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.RecordLineReader;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.testing.KnownBugError;

/** The commands against embedded nodes on loopback. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportExportTest {
  private final List<QuorateNode> nodes = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopNodes() {
    nodes.forEach(QuorateNode::close);
  }

  @Test
  void restoresValuesVersionsAndTombstonesInNewNetwork() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int index = 1; index <= 3_000; index++) {
      lines.add(
          "{\"key\":\"k%s\",\"version\":%s,\"value\":\"é\\n%s\"}".formatted(index, index, index));
    }
    lines.add("{\"key\":\"binary\",\"version\":2,\"value_base64\":\"/wA=\"}");
    lines.add(
        "{\"key_hash\":\"" + HashedKeys.formatHash("deleted") + "\",\"version\":9,\"value\":null}");
    lines.add("{\"key\":\"empty\",\"version\":1,\"value\":\"\"}");
    lines.add("{\"key\":\"large\",\"version\":3,\"value\":\"" + "x".repeat(256 * 1024) + "\"}");
    String source = startNetwork();
    String target = startNetwork();
    String backup = directory.resolve("backup.jsonl").toString();
    importLines(source, lines);

    assertThat(runCommand("export", source, backup))
        .isEqualTo(new CommandResult(0, "exported 3004 records\n", ""));
    assertThat(runCommand("import", target, backup).output()).contains("3004 written");
    assertThat(runCommand("import", target, backup).output()).contains("0 written, 3004 unchanged");

    assertThat(
            runCommand("export", target)
                .output()
                .lines()
                .filter(line -> line.startsWith("{\"key"))
                .sorted())
        .isEqualTo(lines.stream().sorted().toList());
  }

  @Test
  @ExpectedToFail(value = "marker-keeps-imported-base", withExceptions = KnownBugError.class)
  void incrementDeletesRecordOfBaseThatWasImportedAfterIt() throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String base = directory.resolve("base.jsonl").toString();
    String increment = directory.resolve("increment.jsonl").toString();
    runCommand("put", source, "item/a", "old");
    runCommand("export", source, "--prefix=item/", base);
    runCommand("delete", source, "item/a");
    runCommand("export", source, "--since=" + base, increment);

    for (String file : List.of(increment, base, increment)) {
      assertThat(runCommand("import", target, "--overwrite-older", file).exitCode()).isZero();
    }

    KnownBugError.throwIf(runCommand("get", target, "item/a").output().contains("old"));
  }

  /** The export's timestamp and the ID are those of nodes whose clocks were an hour ahead. */
  @Test
  void expiresIdsUpToTimestampOfOwnExport() throws IOException {
    String invite = startNetwork();
    runCommand("put", invite, "deposit", "50");
    long fastMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
    String export =
        runCommand("export", invite)
            .output()
            .replace("deposit", "restored")
            .replaceAll("\"timestamp\":\\d+", "\"timestamp\":" + fastMillis * 1_000);
    TransactionIdTag tag =
        TransactionIdTag.createPortableTag(nodes.get(0).getInvite().getNetworkId());
    String id = tag.drawUuid(fastMillis, new Random(1)).toString();

    assertThat(importLines(invite, export.lines().toList()).output()).contains("1 written");

    assertThat(runCommand("put", invite, "--id", id, "restored", "40").exitCode()).isEqualTo(4);
    assertThat(runCommand("get", invite, "restored").output()).contains("50");
    assertThat(runCommand("put", invite, "restored", "30").exitCode()).isZero();
  }

  /** Without an option the import would only skip the record that the retry has written. */
  @ParameterizedTest
  @ValueSource(strings = {"--json", "--overwrite"})
  void refusesExportIfRetryHasReachedNewNetworkFirst(String option) throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String id = runCommand("new-id", source).output().strip();
    runCommand("put", source, "--id", id, "deposit", "50");
    runCommand("put", source, "deposit", "30");
    List<String> export = runCommand("export", source).output().lines().toList();
    assertThat(runCommand("put", target, "--id", id, "deposit", "50").exitCode()).isZero();

    CommandResult result = importLines(target, export, option);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains(id, "apply it twice").doesNotContain("run it again");
    assertThat(runCommand("get", target, "deposit").output()).isEqualTo("deposit\t1\t50\n");
  }

  @Test
  void importsOwnExportBesideOutcomeOfLibraryUuid() throws IOException {
    String invite = startNetwork();
    String id = TransactionId.create(System.currentTimeMillis(), new Random(1)).toString();
    assertThat(runCommand("put", invite, "--id", id, "deposit", "50").exitCode()).isZero();
    String export = runCommand("export", invite).output().replace("deposit", "restored");

    assertThat(importLines(invite, export.lines().toList()).output()).contains("1 written");
  }

  @Test
  void readsStandardInputWithoutFile() throws IOException {
    String invite = startNetwork();
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream("{\"key\":\"a\",\"value\":\"piped\"}".getBytes(UTF_8)));
    try {
      assertThat(runCommand("import", invite).output()).contains("1 written");
    } finally {
      System.setIn(originalInput);
    }
    assertThat(runCommand("get", invite, "a").output()).contains("piped");
  }

  @Test
  void undoesCommitsOnlyWithOverwrite() throws IOException {
    String invite = startNetwork();
    List<String> lines =
        List.of(
            "{\"key\":\"deposit\",\"value\":\"50\"}",
            "{\"key\":\"hold\",\"version\":1,\"value\":\"ada\"}");
    importLines(invite, lines);
    runCommand("put", invite, "deposit", "30");
    runCommand("delete", invite, "hold");

    assertThat(importLines(invite, lines).errors())
        .contains("skipped key \"deposit\"", "skipped key \"hold\"", "--overwrite");
    assertThat(runCommand("get", invite, "deposit", "hold").output())
        .isEqualTo("deposit\t2\t30\nhold\t2\t(absent)\n");

    assertThat(importLines(invite, lines, "--overwrite").output()).contains("2 written");
    assertThat(runCommand("get", invite, "deposit", "hold").output())
        .isEqualTo("deposit\t3\t50\nhold\t3\tada\n");
  }

  @ParameterizedTest
  @CsvSource({
    "--json,            0, a 5 old b 5 old c 5 old d 5 old",
    "--overwrite-older, 1, a 5 old b 5 old c 8 new d 5 old",
    "--overwrite,       4, a 6 new b 6 new c 8 new d 6 new"
  })
  void replacesOnlyRecordsThatOptionAllows(String option, int writtenCount, String expectedRecords)
      throws IOException {
    String invite = startNetwork();
    importLines(
        invite,
        Stream.of("a", "b", "c", "d")
            .map("{\"key\":\"%s\",\"version\":5,\"value\":\"old\"}"::formatted)
            .toList());
    List<String> lines =
        List.of(
            "{\"key\":\"a\",\"version\":4,\"value\":\"new\"}",
            "{\"key\":\"b\",\"version\":5,\"value\":\"new\"}",
            "{\"key\":\"c\",\"version\":8,\"value\":\"new\"}",
            "{\"key\":\"d\",\"value\":\"first\"}",
            "{\"key\":\"d\",\"value\":\"new\"}");

    CommandResult result = importLines(invite, lines, option);
    importLines(invite, lines, option);

    assertThat(result.errors().lines().filter(line -> line.contains("skipped key \"")))
        .hasSize(4 - writtenCount);
    assertThat(result.errors()).contains("#] 5 of 5 records\n", "line 4 of repeated key \"d\"");
    assertThat(runCommand("get", invite, "a", "b", "c", "d").output())
        .isEqualToNormalizingWhitespace(expectedRecords);
  }

  /** Earlier releases could adopt a backup in the same generation, and their routes omit that. */
  @Test
  void refusesChangesSinceExportOfEarlierRelease() throws IOException {
    String invite = startNetwork();
    Path base = directory.resolve("base.jsonl");
    Files.writeString(
        base,
        runCommand("export", invite)
            .output()
            .replace("\"format_version\":3", "\"format_version\":2")
            .replace("\"revocation_count\":0,", "")
            .replace("/0+v3", "/0"));

    CommandResult increment = runCommand("export", invite, "--since", base.toString());

    assertThat(increment.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(increment.errors()).contains("release before 0.3.0", "make a full export");
    assertThat(runCommand("import", invite, base.toString()).exitCode()).isZero();
  }

  /** A second export since the same base lists the same deletion. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void repeatedIncrementOfPrefixKeepsLaterCommit(boolean exportsAgain) throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String full = directory.resolve("full.jsonl").toString();
    String changes = directory.resolve("changes.jsonl").toString();
    List<CommandResult> results =
        List.of(
            runCommand("put", source, "email/ada", "old"),
            runCommand("export", source, "--prefix=email/", full),
            runCommand("put", source, "email/eve", "old"),
            runCommand("delete", source, "email/eve"),
            runCommand("export", source, "--since", full, changes),
            runCommand("import", target, full),
            runCommand("import", target, "--overwrite-older", changes),
            runCommand("put", target, "email/eve", "later"));
    if (exportsAgain) {
      assertThat(runCommand("export", source, "--since", full, changes).exitCode()).isZero();
    }

    CommandResult repeated = runCommand("import", target, "--overwrite-older", changes);

    assertThat(results).allMatch(result -> result.exitCode() == ExitCodes.SUCCESS);
    assertThat(runCommand("get", target, "email/eve").output()).endsWith("\tlater\n");
    assertThat(repeated.errors()).contains("skipped key \"email/eve\"");
    assertThat(runCommand("export", target).output().lines())
        .filteredOn(line -> line.contains("key_hash"))
        .singleElement()
        .asString()
        .contains("\"version\":" + KeyLayout.RETIRED_ORPHAN_VERSION);
    runCommand("import", target, "--overwrite", changes);
    assertThat(runCommand("get", target, "email/eve").output()).contains("(absent)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "email/"})
  void repeatedIncrementOfPrefixKeepsLaterCommitInExportedCopyOfTarget(String prefix)
      throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String copy = startNetwork();
    exportFile(source, 1, "--prefix=email/");
    runCommand("put", source, "email/eve", "old");
    runCommand("delete", source, "email/eve");
    exportFile(source, 2, "--since", directory.resolve("1").toString());
    importConcatenation("command", target, "12", ImportMode.OVERWRITE_OLDER);
    runCommand("put", target, "email/eve", "later");
    exportFile(target, 3, "--prefix=" + prefix);
    importConcatenation("command", copy, "3", ImportMode.CREATE);
    assertThat(runCommand("get", copy, "email/eve").output()).endsWith("\tlater\n");

    importConcatenation("command", copy, "2", ImportMode.OVERWRITE_OLDER);

    assertThat(runCommand("get", copy, "email/eve").output()).endsWith("\tlater\n");
  }

  /** File 1 is the base, 2 its increment, and 3 the export of a network that has only seen 2. */
  @ParameterizedTest
  @CsvSource({"1 3 2, false", "1 3 2, true", "13 2, false"})
  void importedMarkerDoesNotSuppressDeletionOfEarlierRecord(String groups, boolean writesKeyAgain)
      throws IOException {
    String source = startNetwork();
    String other = startNetwork();
    String target = startNetwork();
    runCommand("put", source, "item/saw", "old");
    exportFile(source, 1, "--prefix=item/");
    runCommand("delete", source, "item/saw");
    exportFile(source, 2, "--since", directory.resolve("1").toString());
    importConcatenation("command", other, "2", ImportMode.OVERWRITE_OLDER);
    if (writesKeyAgain) {
      runCommand("put", other, "item/saw", "later");
    }
    exportFile(other, 3);

    for (String group : Splitter.on(' ').split(groups)) {
      importConcatenation("command", target, group, ImportMode.OVERWRITE_OLDER);
    }

    assertThat(runCommand("get", target, "item/saw").output()).isEqualTo("item/saw\t2\t(absent)\n");
  }

  @Test
  void deletionThatAnotherPrefixHasIgnoredAppliesUnderItsOwn() throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    runCommand("put", source, "item/saw", "old");
    exportFile(source, 1, "--prefix=hold/");
    exportFile(source, 2, "--prefix=item/");
    runCommand("delete", source, "item/saw");
    exportFile(source, 3, "--since", directory.resolve("1").toString());
    exportFile(source, 4, "--since", directory.resolve("2").toString());

    importConcatenation("command", target, "13", ImportMode.OVERWRITE_OLDER);
    assertThat(runCommand("get", target, "item/saw").output()).isEqualTo("item/saw\t0\t(absent)\n");
    importConcatenation("command", target, "2", ImportMode.CREATE);
    importConcatenation("command", target, "4", ImportMode.OVERWRITE_OLDER);

    assertThat(runCommand("get", target, "item/saw").output()).isEqualTo("item/saw\t2\t(absent)\n");
  }

  @Test
  void migratesPrefixWithIncrementThatHidesDeletedKeys() throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String full = directory.resolve("full.jsonl").toString();
    Path changes = directory.resolve("changes.jsonl");
    List<String> keys = List.of("email/ada", "email/ben", "email/eve", "other");
    keys.forEach(key -> runCommand("put", source, key, "old"));
    runCommand("put", target, "other", "own");
    assertThat(runCommand("export", source, "--prefix=email/", full).output())
        .contains("3 records");
    runCommand("put", source, "email/ben", "new");
    runCommand("delete", source, "email/eve");
    runCommand("delete", source, "other");

    assertThat(runCommand("export", source, "--since", full, changes.toString()).exitCode())
        .isZero();
    runCommand("import", target, full);
    runCommand("import", target, "--overwrite-older", changes.toString());

    assertThat(changes).content(UTF_8).doesNotContain("email/ada", "email/eve");
    assertThat(runCommand("get", target, keys.toArray(String[]::new)).output())
        .isEqualToNormalizingWhitespace(
            "email/ada 1 old email/ben 2 new email/eve 2 (absent) other 1 own");
    assertThat(runCommand("export", source, "--since", full, full).errors())
        .contains("would replace");
    assertThat(runCommand("export", source, "--since", full, "--prefix=e").errors())
        .contains("only the prefix");
    assertThat(runCommand("export", target, "--since", full).errors()).contains("is of network");
  }

  /** Each increment lists the deletions of all three prefixes. */
  @ParameterizedTest
  @CsvSource({
    "java, 0 1 2 3", "java, 01 23", "java, 0123", "java, 0132",
    "command, 0 1 2 3", "command, 01 23", "command, 0123", "command, 0132"
  })
  void appliesEachDeletionOnlyUnderPrefixOfItsExport(String importer, String groups)
      throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    List<String> keys = List.of("hold/ada", "item/drill", "item/saw", "deposit/ada");
    keys.forEach(key -> runCommand("put", source, key, "old"));
    runCommand("put", target, "deposit/ada", "own");
    exportFile(source, 0, "--prefix=hold/");
    exportFile(source, 1, "--prefix=item/");
    List.of("hold/ada", "item/saw", "deposit/ada")
        .forEach(key -> runCommand("delete", source, key));
    runCommand("put", source, "item/drill", "new");
    exportFile(source, 2, "--since=" + directory.resolve("0"));
    exportFile(source, 3, "--since=" + directory.resolve("1"));

    for (String group : Splitter.on(' ').split(groups)) {
      importConcatenation(importer, target, group, ImportMode.OVERWRITE_OLDER);
    }

    assertThat(runCommand("get", target, keys.toArray(String[]::new)).output())
        .isEqualToNormalizingWhitespace(
            "hold/ada 2 (absent) item/drill 2 new item/saw 2 (absent) deposit/ada 1 own");
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "command"})
  void incrementOfPrefixReplacesOnlyItsLinesOfFullExport(String importer) throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    List<String> keys = List.of("item/drill", "item/saw", "deposit/ada");
    keys.forEach(key -> runCommand("put", source, key, "old"));
    exportFile(source, 0);
    List.of("item/saw", "deposit/ada").forEach(key -> runCommand("delete", source, key));
    runCommand("put", source, "item/drill", "new");
    exportFile(source, 1, "--since=" + directory.resolve("0"), "--prefix=item/");

    importConcatenation(importer, target, "01", ImportMode.CREATE);

    assertThat(runCommand("get", target, keys.toArray(String[]::new)).output())
        .isEqualToNormalizingWhitespace("item/drill 2 new item/saw 2 (absent) deposit/ada 1 old");
  }

  @ParameterizedTest
  @CsvSource({
    "deposit/ada, 1, outside the prefix \"item/\"",
    "item/saw,    2, 'need all their 3 records in order, got 2'"
  })
  void writesNothingIfRecordsDoNotMatchTheirExports(
      String key, int itemCount, String expectedMessage) throws IOException {
    String invite = startNetwork();
    List<ExportSummary> exports =
        List.of(
            new ExportSummary("", 0, "hold/", List.of(), 1),
            new ExportSummary("", 0, "item/", List.of(), itemCount));
    Iterator<Map.Entry<String, VersionedValue>> records =
        Stream.of("hold/ada", key)
            .map(text -> Map.entry(text, new VersionedValue(1, new byte[1])))
            .iterator();

    try (QuorateClient client = QuorateClient.connect(InviteOption.readInvite(Path.of(invite)))) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  client.importRecords(
                      records, exports, ImportMode.CREATE, counts -> {}, skippedKey -> {}))
          .withMessageContaining(expectedMessage);
      assertThat(client.exportRecords((storedKey, record) -> {})).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"ledger/ada/~/, 2", "ledger/ada/~/, 3", "item/elm/~/drill-13758721, 3"})
  void replacesRecordWhosePositionIsEqualInBothLayouts(String key, long version)
      throws IOException {
    String invite = startNetwork();
    runCommand("put", invite, key, "old");
    String line = "{\"key\":\"%s\",\"version\":%s,\"value\":\"new\"}".formatted(key, version);

    importLines(invite, List.of(line), "--overwrite-older");

    assertThat(runCommand("get", invite, key).output()).isEqualTo(key + "\t" + version + "\tnew\n");
  }

  @Test
  void keepsExportThatPartialOneReplaces() throws IOException {
    Path backup = directory.resolve("backup.jsonl");
    runCommand("export", startNetwork(), backup.toString());

    try (ExportFile export = new ExportFile(backup)) {
      assertThat(export.preserveTarget(new ExportSummary("", 1, "", List.of(), 0))).isNull();
      assertThat(export.preserveTarget(new ExportSummary("", 1, "", List.of("01"), 0)))
          .hasSameTextualContentAs(backup);
    }
  }

  @Test
  void replacesNoFileButAnExport() throws IOException {
    String invite = startNetwork();

    for (Path file : List.of(Path.of(invite), Path.of(invite).resolveSibling("identity"))) {
      String content = Files.readString(file);
      assertThat(runCommand("export", invite, file.toString()).exitCode())
          .isEqualTo(ExitCodes.USAGE);
      assertThat(file).hasContent(content);
    }
    String backup = directory.resolve("backup.jsonl").toString();
    assertThat(runCommand("export", invite, backup).exitCode()).isZero();
    assertThat(runCommand("export", invite, backup).exitCode()).isZero();
  }

  @Test
  void writesNothingIfAnyLineIsInvalid() throws IOException {
    String invite = startNetwork();

    CommandResult result =
        importLines(invite, List.of("{\"key\":\"a\",\"value\":\"1\"}", "{\"key\":\"b\"}"));

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains("nothing was imported: line 2: missing field \"value\"");
    assertThat(importLines(invite, List.of()).errors()).contains("the input is empty");
    assertThat(runCommand("get", invite, "a").output()).isEqualTo("a\t0\t(absent)\n");
  }

  @Test
  void keepsPreviousFileAndSaysWhatIsDoneWhenNetworkIsDown() throws IOException {
    String invite = startNetwork();
    Path backup = directory.resolve("backup.jsonl");
    runCommand("put", invite, "a", "1");
    runCommand("export", invite, backup.toString());
    String previousContent = Files.readString(backup);
    nodes.forEach(QuorateNode::close);

    CommandResult exported = runCommand("export", invite, "--timeout=300ms", backup.toString());
    CommandResult imported = runCommand("import", invite, "--timeout=300ms", backup.toString());

    assertThat(exported.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(backup).hasContent(previousContent);
    assertThat(directory).isDirectoryNotContaining("glob:**.partial");
    assertThat(imported.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(imported.errors()).contains("stopped with at least 0 of 1 records done");
  }

  @Test
  void appliesLastLineOfRepeatedKeyUnlessItsVersionIsLower() throws IOException {
    String invite = startNetwork();

    CommandResult result =
        importLines(
            invite,
            List.of(
                "{\"key\":\"a\",\"version\":5,\"value\":\"first\"}",
                "{\"key\":\"b\",\"version\":2,\"value\":\"first\"}",
                "{\"key\":\"a\",\"value\":\"second\"}",
                "{\"key\":\"b\",\"version\":1,\"value\":\"second\"}"),
            "--json");

    assertThat(result.output()).contains("\"repeated_count\":2", "\"repeated_keys\":[\"a\",\"b\"]");
    assertThat(runCommand("get", invite, "a", "b").output())
        .isEqualTo("a\t1\tsecond\nb\t2\tfirst\n");
  }

  @Test
  void ignoresLineBelowAnyEarlierVersionOfItsKey() throws IOException {
    String invite = startNetwork();

    importLines(
        invite,
        List.of(
            "{\"key\":\"a\",\"version\":5,\"value\":\"first\"}",
            "{\"key\":\"a\",\"value\":\"second\"}",
            "{\"key\":\"a\",\"version\":3,\"value\":\"third\"}"));

    assertThat(runCommand("get", invite, "a").output()).contains("second");
  }

  @Test
  void importsExportOfRecordThatCommitsHaveRaisedAboveItsImportedVersion() throws IOException {
    String source = startNetwork();
    String target = startNetwork();
    String backup = directory.resolve("backup.jsonl").toString();
    importLines(
        source,
        List.of(
            "{\"key\":\"a\",\"version\":%s,\"value\":\"1\"}".formatted(1L << 62),
            "{\"key\":\"b\",\"version\":%s,\"value\":\"1\"}"
                .formatted(Limits.MAX_IMPORTED_VERSION)));
    runCommand("put", source, "a", "2");
    runCommand("put", source, "b", "2");
    runCommand("export", source, backup);

    assertThat(runCommand("import", target, backup).output()).contains("2 written");

    assertThat(runCommand("get", target, "a", "b")).isEqualTo(runCommand("get", source, "a", "b"));
  }

  @Test
  void importsVersionThatOnlyFirstReleasePermitted() throws IOException {
    String invite = startNetwork();
    List<String> lines =
        List.of(
            "{\"quorate_export\":\"start\",\"format_version\":1}",
            "{\"key\":\"a\",\"version\":%s,\"value\":\"1\"}".formatted(Long.MAX_VALUE),
            "{\"quorate_export\":\"end\",\"record_count\":1}");

    assertThat(importLines(invite, lines).output()).contains("1 written");
    assertThat(importLines(invite, lines, "--overwrite-older").output()).contains("1 unchanged");

    assertThat(runCommand("get", invite, "a").output())
        .isEqualTo("a\t" + Limits.MAX_IMPORTED_VERSION + "\t1\n");
  }

  @Test
  void rejectsVersionAboveLimitWithoutExport() throws IOException {
    Path invite = Path.of(startNetwork());
    Map<String, VersionedValue> records = Map.of("a", new VersionedValue(Long.MAX_VALUE, null));

    try (QuorateClient client = QuorateClient.connect(InviteOption.readInvite(invite))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.importRecords(records.entrySet().iterator(), counts -> {}))
          .withMessageContaining("is outside [0, " + Limits.MAX_IMPORTED_VERSION);
    }
  }

  @Test
  void expiresIdsOnlyOnceItWritesLineWithVersion() throws IOException {
    String invite = startNetwork();
    runCommand("put", invite, "a", "1");
    String ownId = runCommand("new-id", invite).output().strip();
    String untaggedId = TransactionId.create(System.currentTimeMillis(), new Random(1)).toString();

    importLines(invite, List.of("{\"key\":\"a\",\"version\":1,\"value\":\"1\"}"));
    assertThat(runCommand("put", invite, "--id", untaggedId, "b", "1").exitCode()).isZero();

    // After that commit, only lines of the network's own export may have versions.
    importLines(
        invite, runCommand("export", invite).output().replace("\"b\"", "\"c\"").lines().toList());
    CommandResult retry = runCommand("put", invite, "--id", ownId, "c", "2");
    assertThat(retry.output()).startsWith("expired");
    assertThat(retry.errors()).contains("quorate new-id --invite FILE");
  }

  @Test
  void exportStartsOverWhenItsOwnersQuitAndReturn() throws IOException {
    String invite = startNetwork();
    List<String> keys = IntStream.range(0, 500).mapToObj(index -> "k" + index).toList();
    importLines(invite, keys.stream().map("{\"key\":\"%s\",\"value\":\"v\"}"::formatted).toList());
    List<String> exportedKeys = new ArrayList<>();
    AtomicInteger restartCount = new AtomicInteger();

    try (QuorateClient client = QuorateClient.connect(nodes.get(0).getInvite())) {
      client.exportRecords(
          ExportOptions.DEFAULT,
          (key, record) -> {
            if (exportedKeys.isEmpty() && restartCount.get() == 0) {
              assertThatNoException().isThrownBy(() -> nodes.get(0).pause(Duration.ofSeconds(5)));
              nodes.get(0).resume();
            }
            exportedKeys.add(key);
          },
          () -> {
            restartCount.incrementAndGet();
            exportedKeys.clear();
          });
    }

    assertThat(restartCount).hasValue(1);
    assertThat(exportedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  private void exportFile(String invite, int fileNumber, String... options) {
    String path = directory.resolve(String.valueOf(fileNumber)).toString();
    assertThat(runCommand("export", invite, ObjectArrays.concat(options, path)).exitCode())
        .isZero();
  }

  /**
   * Imports the files of {@link #exportFile} whose numbers are the digits of {@code fileNumbers}.
   */
  private void importConcatenation(
      String importer, String invite, String fileNumbers, ImportMode mode) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String name : Splitter.fixedLength(1).split(fileNumbers)) {
      lines.addAll(Files.readAllLines(directory.resolve(name)));
    }
    if (importer.equals("command")) {
      String option = mode == ImportMode.CREATE ? "--json" : "--overwrite-older";
      assertThat(importLines(invite, lines, option).exitCode()).isZero();
      return;
    }
    RecordLineReader reader =
        new RecordLineReader(new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8)));
    List<Map.Entry<String, VersionedValue>> records = ImmutableList.copyOf(reader);
    try (QuorateClient client = QuorateClient.connect(InviteOption.readInvite(Path.of(invite)))) {
      client.importRecords(
          records.iterator(), reader.getSummaries(), mode, counts -> {}, key -> {});
    }
  }

  /** Returns the path of the invite. */
  private String startNetwork() throws IOException {
    Path dataDirectory = directory.resolve("node-" + nodes.size());
    NodeConfig config = TestNodes.createConfig(dataDirectory).build();
    QuorateNode.createSingleNodeNetwork(config);
    nodes.add(QuorateNode.start(config));
    return dataDirectory.resolve("invite").toString();
  }

  private CommandResult importLines(String invite, List<String> lines, String... options)
      throws IOException {
    Path file = Files.write(directory.resolve("input.jsonl"), lines);
    return runCommand(
        "import",
        invite,
        ObjectArrays.concat(options, new String[] {"--progress", file.toString()}, String.class));
  }

  private static CommandResult runCommand(String name, String invite, String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(name, "--invite", invite), Stream.of(arguments))
            .toArray(String[]::new));
  }
}
