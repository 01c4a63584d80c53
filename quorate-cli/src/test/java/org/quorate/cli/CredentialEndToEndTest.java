package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.CredentialException;
import org.quorate.api.CredentialException.Reason;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallerClients;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.client.status.Readiness;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.testing.KnownBugError;
import org.quorate.transport.Issuer;

/** Credentials through the command and the Java API, against three embedded nodes on loopback. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CredentialEndToEndTest {
  private static final String KEY = "calendar/drill";
  private static final List<Permission> CALENDARS =
      List.of(Permission.parse("read,write:calendar/*"));

  @TempDir private Path directory;
  private final Map<Integer, QuorateNode> nodes = new TreeMap<>();
  private Invite fullInvite;
  private CredentialIssuer issuer;

  @BeforeEach
  void startNodes() throws Exception {
    fullInvite =
        QuorateNode.createNetwork(
            createConfig(0).build(),
            Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).build());
    issuer = new CredentialIssuer(fullInvite);
    restartNode(0, fullInvite);
    restartNode(1, issuer.createNodeInvite("laptop-1", null));
    restartNode(2, issuer.createNodeInvite("laptop-2", Duration.ofDays(1)));
    waitUntilReady(fullInvite);
  }

  @AfterEach
  void closeNodes() {
    nodes.values().forEach(QuorateNode::close);
  }

  @Test
  void memberWorksUntilRevokedAndAgainWithNewCredential() throws IOException {
    String full = writeInvite(fullInvite);
    String[] create = {
      "credential",
      "create",
      full,
      "--subject=ada",
      "--allow",
      "read,write:calendar/*",
      "read:ban/ada"
    };
    String member = writeInvite(Invite.parse(runCommand(create).output()));
    assertThat(runCommand("put", member, KEY, "ada").exitCode()).isZero();

    assertThat(runCommand("credential", "revoke", full, "--subject=ada").output())
        .isEqualToIgnoringNewLines("revoked ada");

    CommandResult revoked = runCommand("get", member, KEY);
    assertThat(revoked.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(revoked.errors()).startsWith("quorate: the credential of member \"ada\" is revoked");
    assertThat(
            runCommand("get", writeInvite(Invite.parse(runCommand(create).output())), KEY).output())
        .contains("ada");
  }

  @Test
  void ownRightProtectsSlotAndRejectsBypassingPermissions() throws IOException {
    String full = writeInvite(fullInvite);
    CommandResult created =
        runCommand(
            "credential", "create", full, "--subject=ada", "--allow", "own:slot/*", "read:s*");
    String ada = writeInvite(Invite.parse(created.output()));
    assertThat(runCommand("put", ada, "slot/1", "ada").exitCode()).isZero();
    assertThat(runCommand("put", full, "slot/1", "bob").exitCode()).isZero();

    CommandResult refused = runCommand("put", ada, "--json", "slot/1", "ada");

    assertThat(refused.exitCode()).isEqualTo(ExitCodes.REFUSED);
    assertThat(refused.output()).contains("\"kind\":\"owned_by_other\"");
    for (String other :
        List.of("read:slot/1*", "read,write:*", "read,append:slot/*", "read,debit:s*")) {
      CommandResult rejected =
          runCommand("credential", "create", full, "--subject=ada", "--allow", "own:slot/*", other);
      assertThat(rejected.exitCode()).isEqualTo(ExitCodes.USAGE);
      assertThat(rejected.errors()).contains("the right own on slot/*");
    }
  }

  @Test
  void nodeInviteGetsStatusButNoRecords() throws IOException {
    String node = writeInvite(nodes.get(1).getInvite());
    Path lines = Files.writeString(directory.resolve("lines"), "{\"key\":\"a\",\"value\":\"b\"}\n");

    assertThat(
            List.of(
                runCommand("get", node, KEY),
                runCommand("put", node, KEY, "ada"),
                runCommand("watch", node, KEY),
                runCommand("export", node),
                runCommand("import", node, lines.toString())))
        .allSatisfy(
            result -> {
              assertThat(result.errors())
                  .contains("only runs nodes")
                  .doesNotContain("run it again");
              assertThat(result.exitCode()).isEqualTo(ExitCodes.REFUSED);
            });
    assertThat(runCommand("gateway", node, "--listen=127.0.0.1:0").exitCode())
        .isEqualTo(ExitCodes.USAGE);
    assertThat(runCommand("status", node).exitCode()).isZero();
    assertThat(runCommand("locate", node, KEY).exitCode()).isZero();
  }

  @Test
  void lesserInvitesManageNoCredentialsAndMemberRunsNoNode() throws IOException {
    Invite member = issuer.createMemberInvite("ada", CALENDARS, null);

    for (Invite invite : List.of(member, nodes.get(1).getInvite())) {
      String option = writeInvite(invite);
      assertThat(
              List.of(
                  runCommand("credential", "create", option, "--subject=bo", "--node"),
                  runCommand("credential", "revoke", option, "--subject=bo"),
                  runCommand("credential", "start-replacement", option),
                  runCommand("credential", "finish-replacement", option, "--force")))
          .allMatch(
              result ->
                  result.exitCode() == ExitCodes.USAGE
                      && result.errors().contains("only a full invite"));
    }
    assertThatThrownBy(() -> restartNode(3, member))
        .hasMessageContaining("member \"ada\" cannot run a node");
  }

  @Test
  void revocationEndsWatchAndNamesTransactionInFlight() throws IOException {
    Invite invite = issuer.createMemberInvite("ada", CALENDARS, null);
    try (QuorateClient operator = QuorateClient.connect(fullInvite);
        QuorateClient watcher = QuorateClient.connect(invite);
        QuorateClient writer = QuorateClient.connect(invite)) {
      CompletableFuture<Map<String, VersionedValue>> snapshot = new CompletableFuture<>();
      CompletableFuture<CredentialException> failure = new CompletableFuture<>();
      watcher.watch(List.of(KEY), snapshot::complete).addFailureListener(failure::complete);
      snapshot.join();
      TransactionId id = writer.createTransactionId();

      issuer.revokeCredentials(operator, "ada");
      operator.runTransaction(transaction -> transaction.put(KEY, "bo"));

      assertThat(failure.join().getReason()).isEqualTo(Reason.REVOKED);
      assertThatThrownBy(
              () ->
                  writer.runTransaction(
                      id,
                      transaction ->
                          transaction.put(KEY, transaction.get(KEY).getString() + ", ada")))
          .isInstanceOfSatisfying(
              CredentialException.class,
              error -> assertThat(error.getTransactionId()).isEqualTo(id));
      assertRejected(() -> writer.getRecord(KEY), Reason.REVOKED);
      assertThat(operator.resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
    }
  }

  @Test
  void memberPaysButCannotStealReadOrAbort() throws IOException {
    String full = writeInvite(fullInvite);
    List<Permission> rights =
        List.of(Permission.parse("read,debit:deposit/ada"), Permission.parse("credit:deposit/*"));
    String ada = writeInvite(issuer.createMemberInvite("ada", rights, null));
    String bo = writeInvite(issuer.createMemberInvite("bo", CALENDARS, null));
    Path payment =
        Files.writeString(
            directory.resolve("payment"),
            "{\"add\": {\"deposit/ada\": {\"delta\": -30}, \"deposit/bo\": {\"delta\": 30}}}");
    runCommand("put", full, "deposit/ada", "50");
    String id = runCommand("new-id", ada).output().strip();

    assertThat(
            List.of(
                runCommand("outcome", bo, id),
                runCommand("put", bo, "--id", id, KEY, "bo"),
                runCommand("get", ada, "deposit/bo"),
                runCommand("export", ada),
                runCommand("status", ada)))
        .allMatch(
            result ->
                result.exitCode() == ExitCodes.REFUSED && result.errors().contains("forbidden"));
    assertThat(runCommand("txn", ada, "--id", id, payment.toString()).exitCode()).isZero();
    assertThat(runCommand("outcome", full, id).output()).startsWith("committed");
    assertThat(runCommand("txn", ada, "--json", payment.toString()).output())
        .contains("debit_forbidden", "deposit/ada");
    assertThat(runCommand("put", ada, "--json", "deposit/ada", "900").output())
        .contains("write_forbidden", "deposit/ada");
    assertThat(runCommand("get", full, "--json", "deposit/ada", "deposit/bo").output())
        .contains("\"20\"", "\"30\"");
  }

  @Test
  void credentialExpires() throws Exception {
    Invite invite = issuer.createMemberInvite("ada", CALENDARS, Duration.ofMillis(1));
    Thread.sleep(1_000);

    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertRejected(() -> client.getRecord(KEY), Reason.EXPIRED);
    }
  }

  @Test
  @Tag("slow")
  void revocationEndsCredentialInUseFromIssuerWithFastClock() throws Exception {
    long issuedMillis = System.currentTimeMillis() + 30_000;
    Principal ada =
        new Principal(
            Principal.Kind.MEMBER, "ada", CALENDARS, issuedMillis, Principal.NO_EXPIRY, 0);
    Invite postdated = new Issuer(fullInvite).issueInvite(ada, new byte[32]);
    assertThat(runCommand("get", writeInvite(postdated), KEY).errors()).isEmpty();

    revokeSubjects(List.of("ada"));

    assertThat(runCommand("get", writeInvite(postdated), KEY).errors()).contains("is revoked");
    Invite reissued = issuer.createMemberInvite("ada", CALENDARS, null);
    assertThat(runCommand("get", writeInvite(reissued), KEY).errors()).isEmpty();
  }

  @Test
  void revokedNodeStopsAndRejoinsWithNewCredential() throws Exception {
    runCommand("credential", "revoke", writeInvite(fullInvite), "--subject=laptop-2");

    assertThatThrownBy(nodes.get(2).getRetirement()::join)
        .hasMessageContaining("node \"laptop-2\" is revoked");
    restartNode(2, issuer.createNodeInvite("laptop-2", null));
    waitUntilReady(fullInvite);
  }

  @Test
  void replacementKeepsRecordsAndOutboxesAndLocksOutOldSecret() throws Exception {
    ClientOptions withOutbox = ClientOptions.DEFAULT.withStateDirectory(directory.resolve("phone"));
    Invite oldMember = issuer.createMemberInvite("ada", CALENDARS, null);
    Invite replacement =
        Invite.parse(
            runCommand("credential", "start-replacement", writeInvite(fullInvite)).output());
    CredentialIssuer newIssuer = new CredentialIssuer(replacement);
    String[] finish = {"credential", "finish-replacement", writeInvite(replacement)};
    for (int index = 0; index < 3; index++) {
      assertThat(runCommand(finish).errors()).contains("still run with the old secret");
      restartNode(index, newIssuer.createNodeInvite("laptop-" + index, null));
      waitUntilReady(replacement);
    }
    try (QuorateClient phone = QuorateClient.connect(oldMember, withOutbox);
        QuorateClient thief = QuorateClient.connect(fullInvite)) {
      phone.runTransaction(
          phone.createTransactionId("drill"), transaction -> transaction.put(KEY, "ada"));
      assertThatThrownBy(() -> issuer.revokeCredentials(thief, "laptop-1"))
          .hasMessageContaining("newer full invite");
    }

    Invite finalInvite = Invite.parse(runCommand(finish).output());
    restartNode(0, fullInvite);
    waitUntilReady(finalInvite);

    for (Invite ended : List.of(fullInvite, oldMember, issuer.createNodeInvite("thief", null))) {
      try (QuorateClient client = QuorateClient.connect(ended)) {
        assertRejected(() -> client.locate(KEY), Reason.REPLACED);
      }
    }
    assertThat(
            runCommand(
                    "credential",
                    "finish-replacement",
                    writeInvite(issuer.createReplacementInvite()),
                    "--force",
                    "--timeout=1s")
                .errors())
        .contains("only 0 machines");
    restartNode(3, fullInvite);
    assertThatThrownBy(nodes.remove(3).getRetirement()::join).hasMessageContaining("was replaced");
    try (QuorateClient phone =
        QuorateClient.connect(newIssuer.createMemberInvite("ada", CALENDARS, null), withOutbox)) {
      assertThat(phone.resolveUnfinishedTransactions())
          .extracting(UnfinishedTransaction::outcome)
          .containsExactly(Outcome.COMMITTED);
      assertThat(phone.getRecord(KEY).getString()).isEqualTo("ada");
    }
    restartNode(0, finalInvite);
    try (QuorateClient client = QuorateClient.connect(oldMember)) {
      assertRejected(() -> client.getRecord(KEY), Reason.REPLACED);
    }
  }

  @Test
  void revocationWithOldInviteFailsOnceOneNodeHasNewSecret() throws Exception {
    Invite replacement = issuer.createReplacementInvite();
    restartNode(2, replacement);
    waitUntilReady(fullInvite);
    nodes.remove(2).close();

    CommandResult result =
        runCommand("credential", "revoke", writeInvite(fullInvite), "--subject=ada");

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains("newer full invite");
  }

  @Test
  @ExpectedToFail(value = "revoke-with-old-invite-misses-new", withExceptions = KnownBugError.class)
  void successfulRevocationWithOldInviteEndsCredentialOfUnannouncedSecret() throws Exception {
    Invite replacement = issuer.createReplacementInvite();
    Invite member = new CredentialIssuer(replacement).createMemberInvite("ada", CALENDARS, null);

    CommandResult revocation =
        runCommand("credential", "revoke", writeInvite(fullInvite), "--subject=ada");
    restartAllNodes(replacement);

    assertThat(revocation.exitCode()).as("%s", revocation).isZero();
    CommandResult read = runCommand("get", writeInvite(member), KEY);
    KnownBugError.throwIf(read.errors().isEmpty());
    assertThat(read.errors()).contains("is revoked");
  }

  /** The nodes present their largest credential in the second case. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  @Tag("slow")
  void memberLearnsOfSeveralReplacements(int replacementCount) throws Exception {
    Invite member = issuer.createMemberInvite("ada", CALENDARS, null);
    Invite invite = fullInvite;
    for (int index = 0; index < replacementCount; index++) {
      Invite replacement = new CredentialIssuer(invite).createReplacementInvite();
      restartAllNodes(replacement);
      try (QuorateClient operator = QuorateClient.connect(replacement)) {
        invite = new CredentialIssuer(replacement).finishReplacement(operator);
      }
    }
    CredentialIssuer latestIssuer = new CredentialIssuer(invite);
    restartAllNodes(latestIssuer.createNodeInvite("n".repeat(Credentials.MAX_SUBJECT_BYTES), null));

    try (QuorateClient client = QuorateClient.connect(member);
        QuorateClient administrator = QuorateClient.connect(fullInvite);
        QuorateClient current =
            QuorateClient.connect(latestIssuer.createMemberInvite("ada", CALENDARS, null))) {
      assertRejected(() -> client.getRecord(KEY), Reason.REPLACED);
      assertRejected(() -> administrator.getRecord(KEY), Reason.REPLACED);
      assertThat(current.getRecord(KEY).getVersion()).isZero();
    }
  }

  @Test
  void oldMemberIsCallerOfNewMemberUntilReplacementEnds() throws Exception {
    Invite oldMember = issuer.createMemberInvite("ada", CALENDARS, null);
    Invite replacement = issuer.createReplacementInvite();
    CredentialIssuer newIssuer = new CredentialIssuer(replacement);
    restartAllNodes(replacement);

    try (QuorateClient gateway =
            QuorateClient.connect(newIssuer.createMemberInvite("gateway", List.of(), null));
        CallerClients callers = new CallerClients(gateway);
        QuorateClient caller = callers.connectCaller(oldMember)) {
      assertThat(caller.getRecord(KEY).getVersion()).isZero();
    }
  }

  @Test
  void servedMemberLearnsOfReplacementFromNodesWithFinalInvite() throws Exception {
    Invite replacement = issuer.createReplacementInvite();
    restartAllNodes(replacement);
    try (QuorateClient member =
            QuorateClient.connect(issuer.createMemberInvite("ada", CALENDARS, null));
        QuorateClient operator = QuorateClient.connect(replacement)) {
      member.getRecord(KEY);

      restartAllNodes(new CredentialIssuer(replacement).finishReplacement(operator));

      assertRejected(() -> member.getRecord(KEY), Reason.REPLACED);
    }
  }

  @Test
  void callerNeedsNoBootstrapNodeOfGateway() throws Exception {
    try (QuorateClient gateway = QuorateClient.connect(fullInvite)) {
      gateway.getRecord(KEY);
      nodes.remove(0).close();

      try (CallerClients callers = new CallerClients(gateway);
          QuorateClient caller =
              callers.connectCaller(issuer.createMemberInvite("ada", CALENDARS, null))) {
        assertThat(caller.getRecord(KEY).getVersion()).isZero();
      }
    }
  }

  @Test
  void fullInviteFollowsAdoptionOfNodesWithNodeInvites() throws Exception {
    restartNode(0, issuer.createNodeInvite("laptop-0", null));
    waitUntilReady(fullInvite);
    runCommand("put", writeInvite(fullInvite), KEY, "ada");
    closeNodes();

    CommandResult adoption =
        runCommand("recover", "--data-directory=" + directory, "--generation=7", "--yes");
    assertThat(adoption.output())
        .contains("quorate invite --invite FULL_INVITE --generation 7")
        .doesNotContain("Give clients");
    Invite moved =
        Invite.parse(runCommand("invite", writeInvite(fullInvite), "--generation=7").output());
    for (int index = 0; index < 3; index++) {
      nodes.put(index, QuorateNode.start(createConfig(index).build()));
    }

    try (QuorateClient member =
        QuorateClient.connect(
            new CredentialIssuer(moved).createMemberInvite("ada", CALENDARS, null))) {
      assertThat(member.getRecord(KEY).getString()).isEqualTo("ada");
    }
  }

  @Test
  void importIntoRestoredNetworkRevokesMembersAgain(@TempDir Path backup) throws Exception {
    revokeSubjects(List.of("before-backup"));
    Instant backupTime = Instant.now();
    closeNodes();
    assertThat(
            new ProcessBuilder("cp", "-a", directory + "/.", backup.toString()).start().waitFor())
        .isZero();
    startStoredNodes(directory);
    // They need several notices.
    List<String> subjects = IntStream.range(0, 25).mapToObj(index -> "member-" + index).toList();
    List<Invite> members =
        subjects.stream()
            .map(subject -> issuer.createMemberInvite(subject, CALENDARS, null))
            .toList();
    revokeSubjects(subjects);
    Invite reissued = issuer.createMemberInvite("member-0", CALENDARS, null);
    Path export = backup.resolve("export.jsonl");
    assertThat(runCommand("export", writeInvite(fullInvite), export.toString()).exitCode())
        .isZero();
    closeNodes();

    String advice =
        runCommand("recover", "--data-directory=" + backup, "--generation=7", "--yes").output();
    assertThat(Instant.parse(advice.replaceAll("(?s).*the revocations since (\\S+).*", "$1")))
        .isBetween(backupTime.minusSeconds(120), backupTime.minusSeconds(59));
    startStoredNodes(backup);
    assertThat(
            runCommand("put", writeInvite(members.get(0).withGeneration(7)), KEY, "1").exitCode())
        .isZero();
    assertThat(
            runCommand("import", writeInvite(fullInvite.withGeneration(7)), export.toString())
                .exitCode())
        .isZero();

    assertThat(members)
        .allSatisfy(
            member ->
                assertThat(
                        runCommand("put", writeInvite(member.withGeneration(7)), KEY, "2").errors())
                    .contains("is revoked"));
    assertThat(runCommand("put", writeInvite(reissued.withGeneration(7)), KEY, "3").exitCode())
        .isZero();
  }

  @Test
  void importRefusesWrongSignatureOfOwnExportAndIgnoresOtherNetworks() throws IOException {
    String full = writeInvite(fullInvite);
    String member = writeInvite(issuer.createMemberInvite("ben", CALENDARS, null));
    revokeSubjects(List.of("ada"));
    String export = runCommand("export", full).output();
    String signed = export.replaceAll("(?s).*\"revocation\":\"([^\"]+).*", "$1");
    String altered =
        export.replace(
            signed,
            Credentials.encodeRevocation(
                Credentials.decodeRevocation(signed).toBuilder()
                    .setSubjectHash(Credentials.hashSubject("ben"))
                    .build()));
    Path file = directory.resolve("export.jsonl");

    Files.writeString(file, altered);
    CommandResult ownImport = runCommand("import", full, file.toString());
    Files.writeString(file, altered.replace(fullInvite.getNetworkId(), "0".repeat(16)));
    CommandResult foreignImport = runCommand("import", full, file.toString());

    assertThat(ownImport.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(ownImport.errors()).contains("nothing was imported", "has not signed");
    assertThat(foreignImport.exitCode()).isZero();
    assertThat(runCommand("put", member, KEY, "ben").exitCode()).isZero();
  }

  @Test
  void misplacedInviteIsNotEchoed() throws IOException {
    String text = fullInvite.encode();
    String option = writeInvite(fullInvite);

    assertThat(
            List.of(
                runCommand("status", text),
                runCommand(text),
                runCommand("status", "--timeout", text),
                runCommand("txn", option, text),
                runCommand("recover", "--data-directory", text)))
        .allSatisfy(
            result -> {
              assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
              assertThat(result.errors()).doesNotContain(text.substring(10, 40));
            });
  }

  private void revokeSubjects(List<String> subjects) throws IOException {
    try (QuorateClient client = QuorateClient.connect(fullInvite)) {
      subjects.forEach(subject -> issuer.revokeCredentials(client, subject));
    }
  }

  private void startStoredNodes(Path parentDirectory) throws Exception {
    for (int index = 0; index < 3; index++) {
      nodes.put(
          index,
          QuorateNode.start(
              createConfig(index)
                  .setDataDirectory(parentDirectory.resolve("node-" + index))
                  .build()));
    }
    waitUntilReady(nodes.get(0).getInvite());
  }

  private void restartAllNodes(Invite invite) throws Exception {
    for (int index = 0; index < 3; index++) {
      restartNode(index, invite);
      waitUntilReady(invite);
    }
  }

  private static void assertRejected(ThrowingCallable call, Reason expected) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            CredentialException.class, error -> assertThat(error.getReason()).isEqualTo(expected));
  }

  /** Returns the option that passes {@code invite}. */
  private String writeInvite(Invite invite) throws IOException {
    return "--invite="
        + Files.writeString(Files.createTempFile(directory, "invite", ""), invite.encode());
  }

  private NodeConfig.Builder createConfig(int index) {
    return TestNodes.createConfig(directory.resolve("node-" + index));
  }

  private void restartNode(int index, Invite invite) throws IOException {
    if (nodes.containsKey(index)) {
      nodes.remove(index).close();
    }
    nodes.put(index, QuorateNode.start(createConfig(index).setInvite(invite).build()));
  }

  private void waitUntilReady(Invite invite) throws Exception {
    List<Peer> peers =
        nodes.values().stream()
            .map(node -> Peer.decode(node.getStatus().getNode().getPeer()))
            .toList();
    try (QuorateClient client =
        QuorateClient.connect(invite, ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)))) {
      while (Readiness.findProblem(client.getOperatorCalls().getNetworkStatus(peers), peers)
          .isPresent()) {
        Thread.sleep(100);
      }
    }
  }
}
