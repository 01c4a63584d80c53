package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.CredentialException;
import org.quorate.api.ExportOptions;
import org.quorate.api.GenerationChangedException;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.UnavailableException;
import org.quorate.client.http.FallbackClient;
import org.quorate.client.http.QuorateHttpClient;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Credentials;
import org.quorate.testing.KnownBugError;
import org.quorate.transport.Issuer;

/**
 * {@code init --restore} and the clients of the restored network, with embedded nodes on loopback.
 */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoreTest {
  private static final String KEY = "calendar/drill";
  private static final List<Permission> CALENDARS =
      List.of(Permission.parse("read,write:calendar/*"));
  private static final TransactionRequest BOOKING =
      TransactionRequest.newBuilder().append(KEY, "ada").build();
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  @TempDir private Path directory;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private QuorateNode oldNode;
  private Invite oldInvite;
  private CredentialIssuer issuer;
  private Invite member;
  private Invite revokedMember;
  private TransactionId bookingId;
  private Path exportFile;

  @BeforeEach
  void createExport() throws IOException {
    oldInvite =
        QuorateNode.createNetwork(
            createConfig("old").build(),
            Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).setSingleNode(true).build());
    oldNode = startNode("old", oldInvite);
    oldInvite = oldNode.getInvite();
    issuer = new CredentialIssuer(oldInvite);
    member = issuer.createMemberInvite("ada", CALENDARS, null);
    revokedMember = issuer.createMemberInvite("eve", CALENDARS, null);
    QuorateClient client = connectClient(member);
    bookingId = client.createPortableTransactionId();
    assertThat(client.commit(bookingId, BOOKING).isCommitted()).isTrue();
    issuer.revokeCredentials(connectClient(oldInvite), "eve");
    exportFile = directory.resolve("backup.jsonl");
    runSuccessfully("export", writeInvite(oldInvite), exportFile.toString());
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void staysClosedAndRejectsRevokedMemberUntilKilledImportIsRerun() throws Exception {
    int recordCount = 20_000;
    connectClient(oldInvite)
        .importRecords(
            IntStream.range(1, recordCount)
                .mapToObj(index -> Map.entry("item/" + index, new VersionedValue(0, new byte[100])))
                .iterator(),
            progress -> {});
    runSuccessfully("export", writeInvite(oldInvite), exportFile.toString());
    oldNode.close();
    Invite invite = startRestoredNode("new", oldInvite);
    QuorateClient client = connectClient(convertInvite(member, invite));
    assertRevoked(convertInvite(revokedMember, invite));
    assertClosed(client);

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                QuorateCommand.class.getName(),
                "import",
                "--progress",
                writeInvite(invite),
                exportFile.toString())
            .start();
    resources.push(process::destroyForcibly);
    assertThat(
            process
                .errorReader()
                .lines()
                .anyMatch(line -> line.matches(".* [1-9]\\d* of \\d+ records")))
        .isTrue();
    process.destroyForcibly().waitFor();
    assertRevoked(convertInvite(revokedMember, invite));
    assertClosed(client);

    assertThat(importExport(invite).output())
        .containsPattern("20000 records: [1-9]\\d* written, [1-9]\\d* unchanged, 0 skipped");
    assertRevoked(convertInvite(revokedMember, invite));
    assertThat(client.getRecord(KEY).getString()).isEqualTo("ada");
    assertThat(connectClient(invite).exportRecords((key, record) -> {})).isEqualTo(recordCount);
  }

  @Test
  void returningOldNodeCommitsNothingUntilRestoreIsAbandoned() throws Exception {
    oldNode.close();
    QuorateNode restored = startNode("new", Invite.parse(runRestore("new", oldInvite).output()));
    importExport(restored.getInvite());
    QuorateNode returned = startNode("old", oldInvite);

    assertThat(putRecord(member).isCommitted()).isFalse();
    waitForRestoreNotice(returned);
    assertThat(connectClient(restored.getInvite()).getRecord(KEY).getString()).isEqualTo("ada");

    restored.close();
    returned.close();
    startNode("old", oldInvite);
    assertThat(putRecord(member).isCommitted()).isTrue();
  }

  /** The first notice arrives when the old node has already resumed. */
  @Test
  void oldNodeThatHasResumedAfterRestoreStops() throws Exception {
    oldNode.close();
    Invite invite = Invite.parse(runRestore("new", oldInvite).output());
    QuorateNode returned = startNode("old", oldInvite);
    assertThat(putRecord(member).isCommitted()).isTrue();

    startNode("new", invite);

    waitForRestoreNotice(returned);
    assertThat(putRecord(member).isCommitted()).isFalse();
  }

  /** No old node has an address in the invite of the restore, so none gets a notice. */
  @Test
  @ExpectedToFail(
      value = "restore-leaves-old-majority-serving",
      withExceptions = KnownBugError.class)
  void unreachableOldNodeCommitsNothingBesideRestoredNetwork() throws Exception {
    oldNode.close();
    importExport(startRestoredNode("new", oldInvite.withBootstrapAddresses(List.of())));
    startNode("old", oldInvite);

    KnownBugError.throwIf(putRecord(member).isCommitted());
  }

  private static void waitForRestoreNotice(QuorateNode node) throws Exception {
    while (!node.getStatus().getWarningsList().toString().contains("has replaced this network")) {
      Thread.sleep(20);
    }
  }

  private TransactionResult putRecord(Invite invite) throws IOException {
    return connectClient(invite).runTransaction(transaction -> transaction.put(KEY, "bob"));
  }

  /**
   * The genesis of release 0.1.0 has no {@code single_node}, and neither have its issued invites.
   */
  @Test
  void restoresOnOneNodeWithoutSingleNodeInGenesis() throws IOException {
    Invite upgraded = clearSingleNode(oldInvite);

    CommandResult result =
        runInit("new", "--restore=" + exportFile, writeInvite(upgraded), "--single-node");

    assertThat(result.exitCode()).as(result.errors()).isZero();
    Invite invite = startNode("new", Invite.parse(result.output())).getInvite();
    importExport(invite);
    Invite oldMember = clearSingleNode(member);
    assertThat(connectClient(convertInvite(oldMember, invite)).getRecord(KEY).getString())
        .isEqualTo("ada");
    RecordClient httpClient =
        addResource(
            QuorateHttpClient.connect(
                List.of(startGateway(invite)), convertInvite(oldMember, invite).encode()));
    assertThat(httpClient.getRecord(KEY).getString()).isEqualTo("ada");
    startNode("laptop", convertInvite(upgraded, invite));
  }

  @Test
  void restoredNetworkRunsItsProcedures() throws Exception {
    String full = writeInvite(oldInvite);
    Path source =
        Files.writeString(
            directory.resolve("ping.json"), "{\"name\": \"ping\", \"result\": \"subject\"}");
    runSuccessfully("procedure", "publish", full, source.toString());
    Invite caller =
        new CredentialIssuer(oldInvite)
            .createMemberInvite("cleo", List.of(Permission.parse("call:p*")), null);
    exportFile = directory.resolve("with-procedure.jsonl");
    Files.writeString(exportFile, runSuccessfully("export", full).output());

    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);

    assertThat(runSuccessfully("call", writeInvite(convertInvite(caller, invite)), "ping").output())
        .endsWith(": cleo\n");
  }

  @Test
  void importsOnlyOnceConvertedNodeInvitesHaveJoined() throws Exception {
    Invite replicated = clearSingleNode(oldInvite);
    Invite nodeInvite = new CredentialIssuer(replicated).createNodeInvite("laptop", null);
    Invite invite = startRestoredNode("new", replicated);
    Path plainFile =
        Files.writeString(directory.resolve("plain"), "{\"key\":\"a\",\"value\":\"1\"}");
    assertThat(
            runCommand("import", writeInvite(invite), "--timeout=8s", plainFile.toString())
                .exitCode())
        .isEqualTo(ExitCodes.ERROR);

    startNode("laptop-1", convertInvite(nodeInvite, invite));
    startNode("laptop-2", convertInvite(nodeInvite, invite));
    importExport(invite);

    QuorateClient client = connectClient(invite);
    assertThat(client.getRecord(KEY).getString()).isEqualTo("ada");
    assertThat(client.getNetworkStatus().shards().get(0).route().owners()).hasSize(3);
  }

  @Test
  void returningOldNodeChangesNothing() throws IOException {
    QuorateClient oldClient = connectClient(member);
    assertThat(oldClient.commit(oldClient.createTransactionId(), BOOKING).isCommitted()).isTrue();
    oldNode.close();
    // Without the old address, the restored node sends no notice, so the old one can be read.
    Invite invite = startRestoredNode("new", oldInvite.withBootstrapAddresses(List.of()));

    QuorateNode returned = startNode("old", invite);
    importExport(invite);

    assertThat(connectClient(returned.getInvite()).getRecord(KEY).getString()).isEqualTo("adaada");
    QuorateClient client = connectClient(invite);
    assertThat(client.getRecord(KEY).getString()).isEqualTo("ada");
    assertThat(client.getNetworkStatus().countReachableNodes()).isOne();
  }

  @Test
  void idsOfEveryEarlierGenerationExpire() throws IOException {
    Invite first = startRestoredNode("first", oldInvite);
    importExport(first);
    Invite firstMember = convertInvite(member, first);
    QuorateClient firstClient = connectClient(firstMember);
    TransactionId secondId = firstClient.createPortableTransactionId();
    assertThat(firstClient.commit(secondId, BOOKING).isCommitted()).isTrue();
    runSuccessfully("export", writeInvite(first), exportFile.toString());

    // The operator has kept only the full invite of generation 0.
    Invite second = startRestoredNode("second", oldInvite);
    importExport(second);

    QuorateClient client = connectClient(convertInvite(firstMember, second));
    for (TransactionId id : List.of(bookingId, secondId)) {
      assertThat(client.commit(id, BOOKING)).isEqualTo(new TransactionResult.Expired(id));
      assertThat(client.resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    }
    assertThat(client.getRecord(KEY).getString()).isEqualTo("adaada");
  }

  /** The second ID commits after the restore, and only an increment has its write. */
  @Test
  void closedNetworkAbortsNoIdOfMember() throws IOException {
    Invite invite = startRestoredNode("new", oldInvite);
    QuorateClient oldClient = connectClient(member);
    TransactionId laterId = oldClient.createPortableTransactionId();
    assertThat(oldClient.commit(laterId, BOOKING).isCommitted()).isTrue();
    String increment = directory.resolve("increment.jsonl").toString();
    runSuccessfully("export", writeInvite(oldInvite), "--since=" + exportFile, increment);
    QuorateClient administrator = connectClient(invite);

    assertThat(administrator.resolveOutcome(bookingId)).isEqualTo(Outcome.EXPIRED);
    assertThat(administrator.withTimeout(SHORT_TIMEOUT).resolveOutcome(laterId))
        .isEqualTo(Outcome.UNKNOWN);

    runSuccessfully("import", writeInvite(invite), "--keep-closed", exportFile.toString());
    runSuccessfully("import", writeInvite(invite), "--overwrite-older", increment);
    importExport(invite);
    QuorateClient client = connectClient(convertInvite(member, invite));
    for (TransactionId id : List.of(bookingId, laterId)) {
      assertThat(administrator.resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
      assertThat(client.commit(id, BOOKING)).isEqualTo(new TransactionResult.Expired(id));
    }
    assertThat(client.getRecord(KEY).getString()).isEqualTo("adaada");
  }

  @Test
  void gatewayGivesClientsTheirConvertedInvite() throws IOException {
    URI oldGateway = startGateway(oldInvite);
    oldNode.close();
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    List<URI> gateways = List.of(startGateway(invite));
    Invite expected = convertInvite(member, invite);

    for (RecordClient client :
        List.of(
            addResource(QuorateHttpClient.connect(gateways, member.encode())),
            addResource(FallbackClient.connect(member, gateways)))) {
      assertThat(
              List.of(
                  assertThrows(GenerationChangedException.class, () -> client.getRecord(KEY)),
                  assertThrows(
                      GenerationChangedException.class, () -> client.commit(bookingId, BOOKING)),
                  assertThrows(
                      GenerationChangedException.class, () -> client.resolveOutcome(bookingId)),
                  assertThrows(
                      GenerationChangedException.class,
                      () -> client.runTransaction(transaction -> transaction.put(KEY, "")))))
          .allMatch(change -> change.getInvite().equals(expected));
    }
    CommandResult command =
        runCommand("get", "--json", writeInvite(member), "--gateway=" + gateways.get(0), KEY);
    assertThat(command.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(command.errors()).contains("--generation " + invite.getGeneration());
    assertThat(command.output())
        .hasLineCount(1)
        .contains("\"error\":\"generation_changed\"", "\"generation\":\"" + invite.getGeneration());

    RecordClient converted =
        addResource(
            QuorateHttpClient.connect(List.of(oldGateway, gateways.get(0)), expected.encode()));
    assertThat(converted.commit(bookingId, BOOKING))
        .isEqualTo(new TransactionResult.Expired(bookingId));
    assertThat(addResource(FallbackClient.connect(expected, gateways)).getRecord(KEY).getString())
        .isEqualTo("ada");
  }

  @Test
  void fallbackClientReportsGatewayOfEarlierGeneration() throws IOException {
    URI oldGateway = startGateway(oldInvite);
    Invite converted = convertInvite(member, startRestoredNode("new", oldInvite));
    // A node of another generation answers no datagram.
    Invite withoutNodes = converted.withBootstrapAddresses(oldInvite.getBootstrapAddresses());
    ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(6));
    FallbackClient client =
        addResource(FallbackClient.connect(withoutNodes, List.of(oldGateway), options));

    assertThatThrownBy(() -> client.getRecord(KEY))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContainingAll(
            oldGateway.toString(), "restart the gateway with a converted invite");
  }

  @Test
  void fallbackClientLeavesOldNodesThatServeNothing() throws Exception {
    // An abandoned restore answers every probe, and never opens.
    Invite abandoned = startRestoredNode("abandoned", oldInvite);
    Invite invite = startRestoredNode("new", abandoned);
    List<URI> gateways = List.of(startGateway(invite));
    Invite outdated = convertInvite(member, abandoned);
    ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(6));
    FallbackClient reader = addResource(FallbackClient.connect(outdated, gateways, options));
    FallbackClient writer = addResource(FallbackClient.connect(outdated, gateways, options));
    CompletableFuture<CredentialException> watchFailure = new CompletableFuture<>();
    addResource(FallbackClient.connect(outdated, gateways, options))
        .watch(List.of(KEY), records -> {})
        .addFailureListener(watchFailure::complete);

    assertThatThrownBy(() -> reader.getRecord(KEY))
        .isInstanceOfAny(UnavailableException.class, GenerationChangedException.class);
    assertThrows(
        GenerationChangedException.class,
        () -> {
          for (int callCount = 0; callCount < 3; callCount++) {
            writer.runTransaction(transaction -> transaction.get(KEY));
          }
        });

    assertThrows(GenerationChangedException.class, () -> reader.getRecord(KEY));
    assertThat(watchFailure.get()).isInstanceOf(GenerationChangedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", KEY})
  void exportOfOtherNetworkNeitherFillsNorOpensRestoredNetwork(String prefix) throws IOException {
    Invite other = QuorateNode.createNetwork(createConfig("other").build(), oldInvite.getGenesis());
    other = startNode("other", other).getInvite();
    connectClient(other).runTransaction(transaction -> transaction.put(KEY, "other"));
    String otherExport = directory.resolve("other.jsonl").toString();
    runSuccessfully("export", writeInvite(other), "--prefix=" + prefix, otherExport);
    oldNode.close();
    Invite invite = startRestoredNode("new", oldInvite);
    QuorateClient client = connectClient(invite);

    CommandResult result = runCommand("import", writeInvite(invite), otherExport);

    assertClosed(client);
    assertBadInput(result, "the export is of network " + other.getNetworkId());
    runSuccessfully("import", writeInvite(invite), "--keep-closed", exportFile.toString());
    runSuccessfully("import", writeInvite(invite), "--keep-closed", otherExport);
    importExport(invite);
    runSuccessfully("import", writeInvite(invite), otherExport);
    assertThat(client.getRecord(KEY).getString()).isEqualTo("ada");
  }

  @Test
  void exportThatNamesNoNetworkNeitherFillsNorOpensRestoredNetwork() throws IOException {
    Invite invite = startRestoredNode("new", oldInvite);
    String oldExport = "src/test/fixtures/0.1.0/export.jsonl";

    assertBadInput(runCommand("import", writeInvite(invite), oldExport), "names no network");

    QuorateClient client = connectClient(invite);
    assertClosed(client);
    importExport(invite);
    assertThat(client.exportRecords((key, record) -> {})).isOne();
  }

  /** The second version is between the floor and the first one's raised version. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 10_000_000_000_000L, 1_800_000_000_000_000L})
  void incrementAboveFloorReplacesRecordOfItsBase(long baseVersion) throws IOException {
    writeUnpartitionedExport(baseVersion, "base");
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    QuorateClient client = connectClient(invite);
    long floor = client.getRecord("absent").getVersion();
    writeUnpartitionedExport(floor + 1, "increment");

    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());
    assertThat(client.getRecord(KEY).getString()).isEqualTo("increment");

    client.runTransaction(transaction -> transaction.put(KEY, "later"));
    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());
    assertThat(client.getRecord(KEY).getString()).isEqualTo("later");
  }

  @Test
  @ExpectedToFail(value = "restored-chain-skips-high-version", withExceptions = KnownBugError.class)
  void lineAboveFloorOutsideExportReplacesRestoredRecord() throws IOException {
    writeUnpartitionedExport(1_000, "base");
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    QuorateClient client = connectClient(invite);
    Files.writeString(exportFile, formatLine(client.getRecord("absent").getVersion() + 1, "later"));

    CommandResult result =
        runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());

    KnownBugError.throwIf(result.output().contains("1 skipped"));
    assertThat(client.getRecord(KEY).getString()).isEqualTo("later");
  }

  /** The other network has no floor, so its line looks like the source's next one. */
  @Test
  void copyThroughAnotherNetworkReplacesNoLaterCommit() throws IOException {
    writeUnpartitionedExport(1_000, "base");
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    Invite other =
        startNode("other", QuorateNode.createSingleNodeNetwork(createConfig("other").build()))
            .getInvite();
    runSuccessfully("export", writeInvite(invite), exportFile.toString());
    importExport(other);
    runSuccessfully("export", writeInvite(other), exportFile.toString());
    QuorateClient client = connectClient(invite);
    client.runTransaction(transaction -> transaction.put(KEY, "later"));
    client.runTransaction(transaction -> transaction.put(KEY, "latest"));

    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());

    assertThat(client.getRecord(KEY).getString()).isEqualTo("latest");
  }

  /** Release 0.3.0 imported a line of an export as it does one outside an export. */
  @ParameterizedTest
  @ValueSource(longs = {1_800_000_000_000_000L, 1_800_000_000_000_000_000L})
  void lineThatEarlierImportHasNotRaisedReplacesNoLaterCommit(long version) throws IOException {
    writeUnpartitionedExport(1, "base");
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    Files.writeString(exportFile, formatLine(version, "increment"));
    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());
    QuorateClient client = connectClient(invite);
    client.runTransaction(transaction -> transaction.put(KEY, "later"));
    writeUnpartitionedExport(version, "increment");

    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());

    assertThat(client.getRecord(KEY).getString()).isEqualTo("later");
  }

  /** The versions are modification times in microseconds, a year apart. */
  @Test
  void laterLineOutsideExportReplacesRestoredRecord() throws IOException {
    writeUnpartitionedExport(1_800_000_000_000_000L, "base");
    Invite invite = startRestoredNode("new", oldInvite);
    importExport(invite);
    Files.writeString(exportFile, formatLine(1_831_536_000_000_000L, "later"));

    runSuccessfully("import", writeInvite(invite), "--overwrite-older", exportFile.toString());

    assertThat(connectClient(invite).getRecord(KEY).getString()).isEqualTo("later");
  }

  @Test
  void restoreWithFinalInviteEndsReplacedSecret() throws IOException {
    Invite replacement = issuer.createReplacementInvite();
    CredentialIssuer newIssuer = new CredentialIssuer(replacement);
    oldNode.close();
    Invite restarted = startNode("old", replacement).getInvite();
    Invite finalInvite = newIssuer.finishReplacement(connectClient(restarted));
    Invite invite = startRestoredNode("new", finalInvite);
    importExport(invite);

    assertThat(
            connectClient(invite)
                .exportRecords(ExportOptions.DEFAULT, (key, record) -> {})
                .revocations())
        .map(Credentials::decodeRevocation)
        .anyMatch(
            revocation ->
                revocation.getSecretNumber() == 1
                    && revocation.getSubjectHash().equals(Credentials.hashSubject("")));
  }

  @Test
  void saysWhichRevocationsToRepeat() throws IOException {
    Instant start =
        Instant.ofEpochSecond(ExportFile.readSummary(exportFile).timestamp() / 1_000_000 - 60);
    assertThat(runRestore("current", oldInvite).errors())
        .contains("repeat the revocations since " + start);

    Files.writeString(
        exportFile,
        """
        {"quorate_export":"start","format_version":2}
        {"quorate_export":"end","record_count":0,"network":"%s/0","timestamp":1799381772000000,"missing_shards":[]}
        """
            .formatted(oldInvite.getNetworkId()));
    CommandResult result = runRestore("earlier", oldInvite);
    assertThat(result.errors()).contains("repeat all revocations");

    Invite invite = startNode("earlier", Invite.parse(result.output())).getInvite();
    runSuccessfully("credential", "revoke", writeInvite(invite), "--subject=eve");
    assertRevoked(convertInvite(revokedMember, invite));
  }

  @Test
  void rejectsBadInputAndCreatesNothing() throws IOException {
    assertBadInput(runRestore("bad", member), "only a full invite");
    assertBadInput(
        runRestore("bad", issuer.createNodeInvite("laptop", null)), "only a full invite");
    Invite foreign = Invite.create(List.of(), Invite.DEFAULT_GENESIS);
    assertBadInput(runRestore("bad", foreign), "but the invite is to network");
    assertBadInput(runInit("bad", writeInvite(oldInvite)), "--invite needs --restore");
    assertBadInput(
        runInit("bad", writeInvite(oldInvite), "--restore=" + exportFile, "--retention=1d"),
        "excludes --retention");

    String text = Files.readString(exportFile);
    String forged = Credentials.encodeRevocation(new Issuer(foreign).signRevocation("ada", 1));
    Map<String, String> expectedErrors =
        Map.of(
            "",
            "lacks an export's first and last lines",
            text.replaceAll(".*\"end\".*", ""),
            "its last line is missing",
            text.replaceAll(".*\"revocation\".*", ""),
            "has 0 revocations",
            text.replaceAll("(?<=\"revocation\":\")[^\"]+", forged),
            "has not signed its revocation",
            text.replace("\"missing_shards\":[]", "\"missing_shards\":[\"0\"]"),
            "not a full export",
            text.replace("\"start\"", "\"start\",\"since\":1"),
            "not a full export",
            text.replace("\"start\"", "\"start\",\"prefix\":\"c\""),
            "not a full export",
            text.replaceAll("\"network\":\"[^\"]+\",", ""),
            "names no network");
    for (Map.Entry<String, String> entry : expectedErrors.entrySet()) {
      Files.writeString(exportFile, entry.getKey());
      assertBadInput(runRestore("bad", oldInvite), entry.getValue());
    }
  }

  private void writeUnpartitionedExport(long version, String value) throws IOException {
    Files.writeString(
        exportFile,
        """
        {"quorate_export":"start","format_version":2}
        %s
        {"quorate_export":"end","record_count":1,"network":"%s/0","timestamp":%s,"missing_shards":[]}
        """
            .formatted(
                formatLine(version, value),
                oldInvite.getNetworkId(),
                System.currentTimeMillis() * 1_000));
  }

  private static String formatLine(long version, String value) {
    return "{\"key\":\"%s\",\"version\":%s,\"value\":\"%s\"}".formatted(KEY, version, value);
  }

  private static Invite clearSingleNode(Invite invite) {
    return Invite.fromData(
        invite.getData().toBuilder()
            .setGenesis(invite.getData().getGenesis().toBuilder().clearSingleNode())
            .build());
  }

  private void assertBadInput(CommandResult result, String expectedError) {
    assertThat(result.errors()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(directory.resolve("bad")).doesNotExist();
  }

  private void assertRevoked(Invite invite) throws IOException {
    QuorateClient client = connectClient(invite);
    assertThat(assertThrows(CredentialException.class, () -> client.getRecord(KEY)).getReason())
        .isEqualTo(CredentialException.Reason.REVOKED);
  }

  private static void assertClosed(QuorateClient client) {
    QuorateClient limited = client.withTimeout(SHORT_TIMEOUT);
    assertThrows(UnavailableException.class, () -> limited.getRecord(KEY));
    assertThat(limited.commit(client.createTransactionId(), BOOKING).isCommitted()).isFalse();
  }

  private Invite startRestoredNode(String name, Invite fullInvite) throws IOException {
    CommandResult result = runRestore(name, fullInvite);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return startNode(name, Invite.parse(result.output())).getInvite();
  }

  private CommandResult runRestore(String name, Invite fullInvite) throws IOException {
    return runInit(name, writeInvite(fullInvite), "--restore=" + exportFile);
  }

  private CommandResult runInit(String name, String... options) {
    Path dataDirectory = directory.resolve(name);
    // A refused command must not create that directory, and no node starts in it.
    if (!name.equals("bad")) {
      TestNodes.reservePort(dataDirectory);
    }
    String[] command = {"init", "--data-directory=" + dataDirectory, "--listen=127.0.0.1:0"};
    return runCommand(ObjectArrays.concat(command, options, String.class));
  }

  private CommandResult importExport(Invite invite) throws IOException {
    return runSuccessfully("import", writeInvite(invite), exportFile.toString());
  }

  private Invite convertInvite(Invite invite, Invite restored) throws IOException {
    return Invite.parse(
        runSuccessfully(
                "invite",
                writeInvite(invite),
                "--generation=" + restored.getGeneration(),
                "--bootstrap=" + String.join(",", restored.getBootstrapAddresses()))
            .output());
  }

  private static CommandResult runSuccessfully(String... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return result;
  }

  /** Returns the option that passes {@code invite}. */
  private String writeInvite(Invite invite) throws IOException {
    return "--invite="
        + Files.writeString(Files.createTempFile(directory, "invite", ""), invite.encode());
  }

  private NodeConfig.Builder createConfig(String name) {
    return TestNodes.createConfig(directory.resolve(name));
  }

  private QuorateNode startNode(String name, Invite invite) throws IOException {
    return addResource(QuorateNode.start(createConfig(name).setInvite(invite).build()));
  }

  private URI startGateway(Invite invite) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    GatewayConfig config =
        new GatewayConfig(address, null, Set.of(), 64, 64, Duration.ofSeconds(30));
    return addResource(new Gateway(connectClient(invite), config)).getUri();
  }

  private QuorateClient connectClient(Invite invite) throws IOException {
    return addResource(QuorateClient.connect(invite));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
