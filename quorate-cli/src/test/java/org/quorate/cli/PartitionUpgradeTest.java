package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.ImportMode;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.RecordLineReader;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Generations;
import org.quorate.protocol.KeyLayout;

/** A store and a chain of exports of commit a37714e0, whose keys contain {@code /~/}. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartitionUpgradeTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/a37714e0-chain");
  private static final List<Path> CHAIN =
      Stream.of("0.jsonl", "1.jsonl", "2.jsonl").map(FIXTURE::resolve).toList();
  private static final String PARTITION = "item/~/";
  private static final Map<String, VersionedValue> EXPECTED_RECORDS =
      Map.of(
          "item/~/kept", createRecord(1, "1"),
          "item/~/returned", createRecord(3, "3"),
          "item/~/new", createRecord(1, "1"),
          "item/~/early", createRecord(2, null),
          "item/~/late", createRecord(2, null),
          "item/~/twice", createRecord(4, null),
          "item/~/brief", createRecord(2, null),
          "plain/kept", createRecord(1, "1"),
          "plain/early", createRecord(2, null),
          "plain/late", createRecord(2, null));

  /** No export of the chain has the text of these keys. */
  private static final Set<String> UNMATCHED_KEYS = Set.of("item/~/early", "item/~/brief");

  @TempDir private Path directory;
  private QuorateNode node;
  private QuorateClient client;

  @AfterEach
  void stopNode() {
    client.close();
    node.close();
  }

  @Test
  void upgradedStoreKeepsEveryKeyAndRefusesListing() throws IOException {
    try (Stream<Path> files = Files.walk(FIXTURE.resolve("node"))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(FIXTURE.relativize(file)));
      }
    }
    assertBadInput(
        adoptStore(
            "--generation="
                + Generations.drawGeneration(KeyLayout.PARTITIONED, new SecureRandom())),
        "another layout");
    assertSuccess(adoptStore());
    startNode();

    assertThat(client.getSnapshot(EXPECTED_RECORDS.keySet())).isEqualTo(EXPECTED_RECORDS);
    assertThat(exportKeys()).contains(HashedKeys.hashKey("item/~/late"));
    assertBadInput(runClient("list", PARTITION), "quorate init --restore");
  }

  @Test
  void restoresChainWithPartitionsAndNoVersionFalls() throws IOException {
    createNetwork("--restore=" + CHAIN.get(0), "--invite=" + FIXTURE.resolve("node/invite"));
    // The last import repeats the first, and must bring no deleted record back.
    for (Path export : Iterables.concat(CHAIN, CHAIN.subList(0, 1))) {
      assertSuccess(runClient("import", "--overwrite-older", "--keep-closed", export.toString()));
    }
    assertSuccess(runClient("recover", "--open", "--yes"));

    long floor = client.getRecord("absent").getVersion();
    assertThat(floor).isGreaterThan(4);
    assertRecords(floor);
    assertThat(
            client
                .commit(
                    client.createTransactionId(),
                    TransactionRequest.newBuilder()
                        .expect("item/~/saw", 0)
                        .put("item/~/saw", "")
                        .build())
                .isCommitted())
        .isTrue();

    stopNode();
    assertBadInput(adoptStore("--generation=7"), "another layout");
    assertSuccess(adoptStore());
    startNode();
    Invite member =
        InviteOption.readInvite(FIXTURE.resolve("member.invite"))
            .withGeneration(node.getInvite().getGeneration())
            .withBootstrapAddresses(node.getInvite().getBootstrapAddresses());
    try (QuorateClient memberClient = QuorateClient.connect(member)) {
      assertThat(memberClient.listRecords(PARTITION, 10, null).records())
          .containsOnlyKeys("item/~/kept", "item/~/returned", "item/~/new", "item/~/saw");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"files", "concatenation", "java"})
  void importsChainIntoNewNetwork(String form) throws IOException {
    createNetwork("--single-node");
    Path joined = directory.resolve("joined.jsonl");
    for (Path export : CHAIN) {
      Files.write(
          joined, Files.readAllBytes(export), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    if (form.equals("java")) {
      try (InputStream input = Files.newInputStream(joined)) {
        client.importRecords(
            new RecordLineReader(input),
            List.of(ExportFile.readSummary(joined)),
            ImportMode.OVERWRITE_OLDER,
            counts -> {},
            key -> {});
      }
    } else {
      importExports(form.equals("files") ? CHAIN : List.of(joined));
    }

    assertRecords(/* floor= */ 0);
  }

  @Test
  void unmatchedDeletionNeverDeletesLaterRecordOfItsKey() throws IOException {
    createNetwork("--single-node");
    importExports(CHAIN);
    assertSuccess(runClient("put", "item/~/early", "again"));
    Path export = directory.resolve("export.jsonl");
    assertSuccess(runClient("export", export.toString()));
    assertThat(export).content().doesNotContain(HashedKeys.formatHash("item/~/early"));
    List<String> lines = Files.readAllLines(CHAIN.get(0));
    Path selection =
        Files.write(
            directory.resolve("selection.jsonl"),
            Iterables.filter(lines, line -> line.contains("key_hash")));
    stopNode();
    MoreFiles.deleteRecursively(directory.resolve("node"), RecursiveDeleteOption.ALLOW_INSECURE);
    createNetwork("--single-node");

    importExports(List.of(export));
    CommandResult result = runClient("import", "--overwrite-older", selection.toString());

    assertSuccess(result);
    assertThat(result.errors()).contains("skipped key \"item/~/early\"");
    assertThat(client.getRecord("item/~/early")).isEqualTo(createRecord(3, "again"));
  }

  @Test
  void repeatedImportRetiresOrphanAfterInterruption() throws IOException {
    String key = "item/~/early";

    for (Map.Entry<String, VersionedValue> record : interruptImport(key)) {
      client.importRecords(
          List.of(record).iterator(), ImportMode.OVERWRITE_OLDER, counts -> {}, skippedKey -> {});
    }

    assertThat(client.getRecord(key)).isEqualTo(createRecord(4, null));
  }

  /** Only the deletion is selected, and the sum of the record and its orphan has version 5. */
  @Test
  void singleImportDeletesRecordAfterInterruption() throws IOException {
    String key = "item/~/early";
    List<Map.Entry<String, VersionedValue>> records = interruptImport(key);
    List<String> skippedKeys = new ArrayList<>();

    client.importRecords(
        records.iterator(), ImportMode.OVERWRITE_OLDER, counts -> {}, skippedKeys::add);

    assertThat(client.getRecord(key)).isEqualTo(createRecord(4, null));
    assertThat(skippedKeys).isEmpty();
  }

  /** Writes {@code key} beside its orphan, and returns that record and its later deletion. */
  private List<Map.Entry<String, VersionedValue>> interruptImport(String key) throws IOException {
    createNetwork("--single-node");
    importExports(CHAIN);
    // Release 0.3.0 wrote the record and retired its orphan in two transactions.
    TransactionRequest write =
        TransactionRequest.newBuilder()
            .expect(key, 0)
            .write(key, new Write.Put("3".getBytes(UTF_8), 3))
            .build();
    assertThat(client.commit(client.createTransactionId(), write).isCommitted()).isTrue();
    return List.of(
        Map.entry(key, createRecord(3, "3")),
        Map.entry(HashedKeys.hashKey(key), createRecord(4, null)));
  }

  @Test
  void importDeletesByHashKeyOfEitherLayout() throws IOException {
    createNetwork("--single-node");
    importExports(CHAIN);
    String hashedKey = HashedKeys.hashKey("item/~/new", node.getInvite());

    client.importRecords(
        Stream.of(HashedKeys.hashKey("item/~/kept"), hashedKey)
            .map(key -> Map.entry(key, createRecord(0, null)))
            .iterator(),
        ImportMode.OVERWRITE,
        counts -> {},
        key -> {});

    assertThat(client.listRecords(PARTITION, 10, null).records())
        .containsOnlyKeys("item/~/returned");
    assertThat(exportKeys()).contains(hashedKey);
  }

  @Test
  void commandPrintsPages() throws IOException {
    createNetwork("--single-node");
    importExports(CHAIN);

    CommandResult first = runClient("list", PARTITION, "--limit=2");
    String cursor = requireNonNull(client.listRecords(PARTITION, 2, null).cursor());
    CommandResult second = runClient("list", PARTITION, "--cursor=" + cursor);

    assertThat(first.errors()).contains("--cursor " + cursor);
    assertThat(second.errors()).isEmpty();
    assertThat((first.output() + second.output()).lines())
        .containsExactlyInAnyOrder(
            "item/~/kept\t1\t1", "item/~/returned\t3\t3", "item/~/new\t1\t1");
    assertThat(runClient("list", PARTITION, "--limit=2", "--json").output())
        .contains("\"cursor\":\"" + cursor);
    assertThat(runClient("list", PARTITION, "--limit=1", "--all"))
        .isEqualTo(new CommandResult(0, first.output() + second.output(), ""));
    assertThat(runClient("list", "none/~/")).isEqualTo(new CommandResult(0, "", ""));
    assertThat(runClient("list", "none/~/", "--json").output())
        .isEqualToIgnoringNewLines("{\"records\":[],\"cursor\":null}");
    assertBadInput(runClient("list", "item/"), "must end at its first /~/");
    assertBadInput(runClient("list", PARTITION, "--limit=1001"), "from 1 to 1000");
    Invite member =
        new CredentialIssuer(node.getInvite())
            .createMemberInvite("eve", List.of(Permission.parse("read:plain/*")), null);
    assertThat(
            runCommand(
                    "list",
                    PARTITION,
                    "--invite=" + Files.writeString(directory.resolve("eve"), member.encode()))
                .exitCode())
        .isEqualTo(ExitCodes.REFUSED);
  }

  private void assertRecords(long floor) {
    assertThat(client.getSnapshot(EXPECTED_RECORDS.keySet()))
        .isEqualTo(
            Maps.transformEntries(
                EXPECTED_RECORDS,
                (key, record) ->
                    new VersionedValue(
                        floor + (UNMATCHED_KEYS.contains(key) ? 0 : record.getVersion()),
                        record.getBytes())));
    assertThat(client.listRecords(PARTITION, 10, null).records())
        .containsOnlyKeys("item/~/kept", "item/~/returned", "item/~/new");
  }

  private Set<String> exportKeys() {
    Set<String> keys = new HashSet<>();
    client.exportRecords((key, record) -> keys.add(key));
    return keys;
  }

  private void importExports(List<Path> exports) {
    exports.forEach(
        export -> assertSuccess(runClient("import", "--overwrite-older", export.toString())));
  }

  private void createNetwork(String... options) throws IOException {
    TestNodes.reservePort(directory.resolve("node"));
    assertSuccess(runOnDirectory(List.of("init", "--listen=127.0.0.1:0"), options));
    startNode();
  }

  private CommandResult adoptStore(String... options) {
    return runOnDirectory(List.of("recover", "--yes"), options);
  }

  private CommandResult runOnDirectory(List<String> command, String... options) {
    return runCommand(
        Iterables.toArray(
            Iterables.concat(
                command,
                List.of("--data-directory=" + directory.resolve("node")),
                List.of(options)),
            String.class));
  }

  private void startNode() throws IOException {
    node = QuorateNode.start(TestNodes.createConfig(directory.resolve("node")).build());
    Files.writeString(directory.resolve("invite"), node.getInvite().encode());
    client = QuorateClient.connect(node.getInvite());
  }

  private CommandResult runClient(String... arguments) {
    return runCommand(ObjectArrays.concat(arguments, "--invite=" + directory.resolve("invite")));
  }

  private static void assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.SUCCESS);
  }

  private static void assertBadInput(CommandResult result, String expectedError) {
    assertThat(result.errors()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
  }

  private static VersionedValue createRecord(long version, @Nullable String value) {
    return new VersionedValue(version, value == null ? null : value.getBytes(UTF_8));
  }
}
