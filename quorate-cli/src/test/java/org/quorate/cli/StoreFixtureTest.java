package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quorate.cli.CommandResult.runCommand;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.CredentialException;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.testkit.cluster.ClusterLayout;

/**
 * Adopts the data directory that a release wrote. Every later release has to pass with these files
 * unchanged; see quorate-testkit/README.md.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "da1d1ec", "a37714e0", "e081b48a", "fff348e9"})
class StoreFixtureTest {
  private static final String LARGE_VALUE =
      IntStream.rangeClosed(1, 15_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
  private static final Map<String, VersionedValue> EXPECTED_RECORDS =
      Map.ofEntries(
          entry("text", createRecord(1, "é\n")),
          entry("empty", createRecord(1, "")),
          entry("binary", new VersionedValue(1, new byte[] {-1, 0})),
          entry("large", createRecord(1, LARGE_VALUE)),
          entry("filler", createRecord(1, "1")),
          entry("replaced", createRecord(2, "new")),
          entry("deleted/checkpointed", new VersionedValue(2, null)),
          entry("deleted/logged", new VersionedValue(2, null)),
          entry("locked", createRecord(1, "new")),
          entry("balance", createRecord(3, "25")),
          entry("ledger", createRecord(3, "+50\n-20\n-5\n")));

  @TempDir private Path directory;
  private final Path fixture;
  private QuorateNode node;
  private QuorateClient client;

  StoreFixtureTest(String release) {
    fixture = Path.of("src/test/fixtures", release);
  }

  @BeforeEach
  void adoptCopyAtNewAddress() throws IOException {
    Path copy = copyFixture("node");
    String address =
        "127.0.0.1:"
            + ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 1)
                .basePort();

    CommandResult adoption =
        runCommand("recover", "--data-directory=" + copy, "--bootstrap=" + address, "--yes");

    assertThat(adoption.exitCode()).as("%s", adoption).isEqualTo(ExitCodes.SUCCESS);
    node =
        QuorateNode.start(
            NodeConfig.newBuilder().setDataDirectory(copy).setListenAddress(address).build());
    client = QuorateClient.connect(InviteOption.readInvite(copy.resolve("invite")));
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.close();
  }

  @Test
  void readsEveryRecordAndOutcome() throws IOException {
    assertThat(client.getSnapshot(EXPECTED_RECORDS.keySet())).isEqualTo(EXPECTED_RECORDS);
    Map<String, VersionedValue> exported = new HashMap<>();
    client.exportRecords(exported::put);
    assertThat(exported).hasSameSizeAs(EXPECTED_RECORDS);
    EXPECTED_RECORDS.forEach(
        (key, record) ->
            assertThat(exported)
                .containsEntry(record.isPresent() ? key : HashedKeys.hashKey(key), record));

    // Unlike resolveOutcome, peekOutcome cannot supply an aborted receipt that the store has lost.
    assertThat(client.peekOutcome(readId("aborted"))).isEqualTo(Outcome.ABORTED);
    assertThat(client.peekOutcome(readId("checkpointed"))).isEqualTo(Outcome.COMMITTED);
    assertThat(client.peekOutcome(readId("logged"))).isEqualTo(Outcome.COMMITTED);
    assertThat(client.resolveOutcome(readId("unapplied"))).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void appliesNewIdButNoStoredIdAgain() throws IOException {
    TransactionRequest request = TransactionRequest.newBuilder().add("balance", 1, 0, 100).build();

    for (String name : List.of("checkpointed", "logged", "unapplied")) {
      TransactionId id = readId(name);
      if (fixture.endsWith("0.1.0")) {
        assertThat(client.commit(id, request))
            .as(name)
            .isEqualTo(new TransactionResult.Expired(id));
        assertThat(client.resolveOutcome(id)).as(name).isEqualTo(Outcome.COMMITTED);
      } else {
        assertThatThrownBy(() -> client.commit(id, request))
            .as(name)
            .isInstanceOf(TransactionIdReusedException.class);
      }
    }
    assertThat(client.commit(readId("aborted"), request))
        .isInstanceOf(TransactionResult.Refused.class);
    assertThat(client.commit(client.createTransactionId(), request).isCommitted()).isTrue();

    assertThat(client.getRecord("balance")).isEqualTo(createRecord(4, "26"));
  }

  @Test
  void expiresRequestUnderIdWhoseReceiptHasNoFingerprint() throws IOException {
    assumeTrue(fixture.endsWith("0.1.0"));
    TransactionId id = readId("logged");
    TransactionRequest request = TransactionRequest.newBuilder().put("other", "1").build();

    assertThat(client.commit(id, request)).isEqualTo(new TransactionResult.Expired(id));
    assertThat(client.runTransaction(id, transaction -> transaction.put("other", "1")))
        .isEqualTo(new TransactionResult.Expired(id));

    assertThat(client.getRecord("other").isPresent()).isFalse();
    assertThat(client.resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void importsExportThatPrecedesLastCommit() {
    CommandResult result =
        runCommand(
            "import",
            "--invite=" + directory.resolve("node/invite"),
            fixture.resolve("export.jsonl").toString());

    assertThat(result.output())
        .as("%s", result)
        .startsWith("10 records: 0 written, 8 unchanged, 2 skipped");
  }

  /** The second ID has no outcome, so it may have committed in the original after the copy. */
  @Test
  void resolvesOutbox() throws IOException {
    assumeTrue(Files.exists(fixture.resolve("state")), "the fixture has an outbox");
    try (QuorateClient phone =
        QuorateClient.connect(
            readAdoptedInvite(hasMembers() ? "member.invite" : "node/invite"),
            ClientOptions.DEFAULT.withStateDirectory(copyFixture("state")))) {
      assertThat(phone.resolveUnfinishedTransactions())
          .extracting(UnfinishedTransaction::label, UnfinishedTransaction::outcome)
          .containsExactly(
              tuple("book the drill", Outcome.COMMITTED), tuple("book the saw", Outcome.EXPIRED));
    }
  }

  @Test
  void servesMemberAndRefusesRevokedMember() throws IOException {
    assumeTrue(hasMembers(), "the fixture has members");
    try (QuorateClient member = QuorateClient.connect(readAdoptedInvite("member.invite"));
        QuorateClient revoked = QuorateClient.connect(readAdoptedInvite("revoked.invite"))) {
      // An adoption expires the IDs that members create before the shard has resumed.
      assertThat(member.getRecord("filler")).isEqualTo(EXPECTED_RECORDS.get("filler"));
      assertThat(member.runTransaction(transaction -> transaction.put("filler", "2")))
          .isInstanceOf(TransactionResult.Committed.class);
      assertThatThrownBy(() -> revoked.getRecord("filler"))
          .isInstanceOf(CredentialException.class)
          .hasMessageContaining("is revoked");
    }
  }

  private boolean hasMembers() {
    return Files.exists(fixture.resolve("member.invite"));
  }

  /** Returns an invite of the fixture with the generation and the address of the adopted node. */
  private Invite readAdoptedInvite(String name) throws IOException {
    Invite adopted = InviteOption.readInvite(directory.resolve("node/invite"));
    return InviteOption.readInvite(fixture.resolve(name))
        .withGeneration(adopted.getGeneration())
        .withBootstrapAddresses(adopted.getBootstrapAddresses());
  }

  private Path copyFixture(String name) throws IOException {
    return Fixtures.copyDirectory(fixture.resolve(name), directory.resolve(name));
  }

  private TransactionId readId(String name) throws IOException {
    return TransactionId.parse(Files.readString(fixture.resolve(name + ".id")).strip());
  }

  private static VersionedValue createRecord(long version, String value) {
    return new VersionedValue(version, value.getBytes(UTF_8));
  }
}
