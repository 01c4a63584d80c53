package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.testcluster.TestCluster;
import org.quorate.testing.KnownBugError;

/** What the Java client, the command and the gateway report, against embedded nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransactionResultsTest {
  private static TestCluster cluster;
  private static QuorateClient client;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(3);
    client = cluster.connectClient();
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void acceptsOnlySameRequestUnderCommittedId() throws IOException {
    TransactionId id = client.createTransactionId();
    client.commit(id, TransactionRequest.newBuilder().put("a", "1").put("b", "2").build());

    for (QuorateClient caller : List.of(client, cluster.connectClient())) {
      assertThat(
              caller.commit(
                  id, TransactionRequest.newBuilder().put("b", "2").put("a", "1").build()))
          .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
      for (TransactionRequest other : List.of(createPut("c", "3"), createAdd("c", 1))) {
        assertThatThrownBy(() -> caller.commit(id, other))
            .isInstanceOf(TransactionIdReusedException.class);
      }
    }
    assertThat(client.getRecord("c").getVersion()).isZero();
  }

  @Test
  void acceptsOnlySameWritesFromFunctionUnderIdOfFixedRequest() {
    TransactionId id = client.createTransactionId();
    client.commit(id, createPut("vise", "ada"));
    TransactionId portableId = client.createPortableTransactionId();
    client.commit(portableId, createPut("vise", "ada"));

    for (TransactionId usedId : List.of(id, portableId)) {
      assertThatThrownBy(() -> client.runTransaction(usedId, other -> other.put("hoe", "ben")))
          .isInstanceOf(TransactionIdReusedException.class);
      assertThatThrownBy(() -> client.runTransaction(usedId, other -> other.get("hoe")))
          .isInstanceOf(TransactionIdReusedException.class);
    }
    assertThat(client.runTransaction(portableId, same -> same.put("vise", "ada")))
        .isEqualTo(new TransactionResult.Committed(portableId, /* byEarlierCall= */ true));
    assertThat(client.getRecord("hoe").getVersion()).isZero();
  }

  @Test
  void retryOfFunctionMayComputeOtherWrites() {
    TransactionId id = client.createPortableTransactionId();
    Iterator<String> values = IntStream.range(0, 100).mapToObj(Integer::toString).iterator();
    TransactionFunction function = transaction -> transaction.put("draw", values.next());
    client.runTransaction(id, function);

    assertThat(client.runTransaction(id, function))
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    assertThat(client.getRecord("draw").getVersion()).isOne();
  }

  @Test
  @ExpectedToFail(value = "reused-id-reported-committed", withExceptions = KnownBugError.class)
  void rejectsOtherFunctionUnderCommittedId() {
    TransactionId id = client.createPortableTransactionId();
    client.runTransaction(id, transaction -> transaction.put("ladder", "ada"));

    List<TransactionResult> results = new ArrayList<>();
    Throwable rejection =
        catchThrowable(
            () -> results.add(client.runTransaction(id, other -> other.put("rake", "ben"))));

    assertThat(client.getRecord("rake").isPresent()).isFalse();
    KnownBugError.throwIf(results.stream().anyMatch(TransactionResult::isCommitted));
    assertThat(rejection).isInstanceOf(TransactionIdReusedException.class);
  }

  @Test
  void commandAndGatewayRejectReusedId() throws Exception {
    String invite =
        Files.writeString(directory.resolve("invite"), cluster.getInvite().encode()).toString();
    String id = CommandResult.runCommand("new-id", "--invite", invite).output().strip();
    assertThat(
            CommandResult.runCommand("put", "--invite", invite, "--id", id, "k1", "a").exitCode())
        .isZero();

    CommandResult reuse =
        CommandResult.runCommand("put", "--invite", invite, "--id", id, "k2", "b");

    assertThat(reuse.exitCode()).isEqualTo(2);
    assertThat(reuse.output()).startsWith("id_reused ");
    assertThat(reuse.errors()).contains("already committed a different request");
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Gateway gateway =
        new Gateway(
            client, new GatewayConfig(address, null, Set.of(), 4, 4, Duration.ofSeconds(30)))) {
      HttpResponse<String> response =
          HttpClient.newHttpClient()
              .send(
                  HttpRequest.newBuilder(gateway.getUri().resolve("/v1/transactions/" + id))
                      .header("Content-Type", "application/json")
                      .PUT(HttpRequest.BodyPublishers.ofString("{\"put\": {\"k2\": \"b\"}}"))
                      .build(),
                  HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("\"error\":\"id_reused\"");
    }
  }

  @Test
  void retryAfterExportAndImportDoesNotPayAgain() throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory);
    client.commit(client.createTransactionId(), createPut("moved", "100"));
    List<TransactionId> ids;
    try (QuorateClient phone = QuorateClient.connect(cluster.getInvite(), options)) {
      ids =
          List.of(
              phone.createTransactionId("pay"),
              phone.createPortableTransactionId(),
              TransactionId.parse(CommandResult.runCommand("new-id").output().strip()));
      ids.forEach(id -> phone.commit(id, createAdd("moved", -10)));
    }
    Map<String, VersionedValue> export = new HashMap<>();
    client.exportRecords(export::put);

    try (TestCluster restored = TestCluster.start(3)) {
      QuorateClient phone = restored.connectClient(options);
      assertThat(phone.resolveUnfinishedTransactions()).isEmpty();
      phone.importRecords(export.entrySet().iterator(), counts -> {});

      assertThat(phone.resolveUnfinishedTransactions())
          .containsExactly(new UnfinishedTransaction(ids.get(0), "pay", Outcome.EXPIRED));
      phone.acknowledgeTransaction(ids.get(0));
      for (TransactionId id : ids) {
        assertThat(phone.commit(id, createAdd("moved", -10)))
            .isEqualTo(new TransactionResult.Expired(id));
        assertThat(phone.resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
      }
      assertThat(phone.getRecord("moved").getString()).isEqualTo("70");
      phone.close();
      assertThat(restored.connectClient(options).resolveUnfinishedTransactions()).isEmpty();
    }
  }

  @Test
  void membersIdFromExportedNetworkIsExpired() throws IOException {
    TransactionId id;
    try (QuorateClient member = connectMember(cluster)) {
      id = member.createPortableTransactionId();
      assertThat(member.commit(id, createAdd("paid", 10)).isCommitted()).isTrue();
    }

    try (TestCluster restored = TestCluster.start(3);
        QuorateClient member = connectMember(restored)) {
      restored
          .connectClient()
          .importRecords(client.getSnapshot(List.of("paid")).entrySet().iterator(), counts -> {});

      assertThat(member.commit(id, createAdd("paid", 10)))
          .isEqualTo(new TransactionResult.Expired(id));
      assertThat(member.resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    }
  }

  private static QuorateClient connectMember(TestCluster network) throws IOException {
    return QuorateClient.connect(
        new CredentialIssuer(network.getInvite())
            .createMemberInvite("ada", List.of(Permission.parse("read,write:paid")), null));
  }

  @Test
  void declinedFunctionWritesNothing() {
    TransactionFunction booking =
        transaction -> {
          if (transaction.get("drill").isPresent()) {
            transaction.decline("the drill is taken");
          }
          transaction.put("drill", "ada");
        };
    assertThat(client.runTransaction(booking).isCommitted()).isTrue();

    TransactionResult result = client.runTransactionAsync(booking).join();

    assertThat(result)
        .isEqualTo(
            new TransactionResult.Refused(
                result.id(), RefusalReason.DECLINED, "the drill is taken"));
    assertThat(client.getRecord("drill").getVersion()).isOne();
  }

  @Test
  void rejectsNestedTransactionOnKeyThatFunctionHasRead() {
    client.commit(client.createTransactionId(), createPut("deposit", "500"));
    List<Supplier<?>> nestedCalls =
        List.of(
            () -> client.commit(client.createTransactionId(), createAdd("deposit", -20)),
            () -> client.commitAsync(client.createTransactionId(), createAdd("deposit", -20)),
            () -> client.runTransaction(nested -> nested.add("deposit", -20, 0, 500)),
            () -> client.runTransactionAsync(nested -> nested.get("deposit")).join());

    for (Supplier<?> nestedCall : nestedCalls) {
      assertThatThrownBy(() -> runAfterRead("deposit", nestedCall))
          .hasMessageContaining("has read key \"deposit\" started another transaction");
    }

    assertThat(client.getRecord("deposit").getVersion()).isOne();
    Supplier<?> unrelatedCall = () -> client.runTransaction(nested -> nested.put("log", "1"));
    assertThat(runAfterRead("deposit", unrelatedCall).isCommitted()).isTrue();
  }

  @Test
  void rejectsNestedTransactionOfSecondClient() throws IOException {
    QuorateClient other = cluster.connectClient();
    client.commit(client.createTransactionId(), createPut("savings", "500"));

    assertThatThrownBy(
            () ->
                runAfterRead(
                    "savings",
                    () -> other.commit(other.createTransactionId(), createAdd("savings", -20))))
        .hasMessageContaining("started another transaction");

    assertThat(client.getRecord("savings").getString()).isEqualTo("500");
  }

  @Test
  void refusalNamesKeyAndKind() {
    client.runTransaction(
        transaction -> {
          transaction.put("text", "abc");
          transaction.put("full", new byte[Limits.MAX_VALUE_BYTES]);
        });

    List<TransactionResult> results =
        List.of(
            client.runTransaction(transaction -> transaction.add("low", -1, 0, 9)),
            client.runTransaction(transaction -> transaction.add("high", 10, 0, 9)),
            client.runTransaction(transaction -> transaction.add("text", 1, 0, 9)),
            client.runTransaction(transaction -> transaction.append("full", "x")),
            client.commit(
                client.createTransactionId(),
                TransactionRequest.newBuilder().expect("text", 0).build()));

    assertThat(results)
        .map(TransactionResult.Refused.class::cast)
        .noneMatch(TransactionResult.Refused::isRetryable)
        .map(refused -> refused.key() + " " + refused.kind())
        .containsExactly(
            "low BELOW_MINIMUM",
            "high ABOVE_MAXIMUM",
            "text NOT_A_NUMBER",
            "full VALUE_TOO_LARGE",
            "text VERSION_MISMATCH");
  }

  @Test
  void functionOfNewClientWritesNetworkTime() throws IOException {
    Instant start = client.getNetworkTime();

    cluster
        .connectClient()
        .runTransaction(
            transaction -> transaction.put("hold", transaction.getNetworkTime().toString()));

    assertThat(Instant.parse(client.getRecord("hold").getString()))
        .isBetween(start.minusSeconds(10), Instant.now().plusSeconds(10));
  }

  private static TransactionResult runAfterRead(String key, Supplier<?> nestedCall) {
    return client.runTransaction(
        transaction -> {
          transaction.get(key);
          var unused = nestedCall.get();
        });
  }

  private static TransactionRequest createPut(String key, String value) {
    return TransactionRequest.newBuilder().put(key, value).build();
  }

  private static TransactionRequest createAdd(String key, long delta) {
    return TransactionRequest.newBuilder().add(key, delta, 0, Long.MAX_VALUE).build();
  }
}
