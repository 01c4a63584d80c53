package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.UnavailableException;

@Execution(ExecutionMode.CONCURRENT)
class QuorateHttpClientTest extends NetworkTest {
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append("ledger/ada", "x").build();

  @Test
  void carriesEveryKindOfWriteAndValue() throws IOException {
    RecordClient client = network.connectHttp(network.invite, network.gateway);
    String oddKey = "a+b &c=?#%\"\\/é😀";
    byte[] large = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(large);
    putValue("old", "1");
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .put(oddKey, "line\n\0😀")
            .put("large", large)
            .put("empty", "")
            .delete("old")
            .add("sum", Long.MAX_VALUE, 0, Long.MAX_VALUE)
            .append("log", new byte[] {-1})
            .expect("absent", 0)
            .build();
    TransactionId id = client.createTransactionId();

    assertThat(client.peekOutcome(id)).isEqualTo(Outcome.UNKNOWN);
    assertThat(client.commitAsync(id, request).join())
        .isEqualTo(new TransactionResult.Committed(id));
    assertThat(client.commit(id, request)).isEqualTo(new TransactionResult.Committed(id, true));
    assertThat(client.resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
    List<String> keys = List.of(oddKey, "large", "empty", "old", "sum", "log", "absent");
    assertThat(client.getSnapshot(keys))
        .containsExactlyEntriesOf(network.operator.getSnapshot(keys));
    assertThat(client.getRecord("large").getBytes()).isEqualTo(large);
    assertThat(readValue(oddKey)).isEqualTo("line\n\0😀");
    assertThat(readValue("sum")).isEqualTo(Long.toString(Long.MAX_VALUE));
    assertThat(client.locate(oddKey)).isEqualTo(network.operator.locate(oddKey));
    assertThat(client.getNetworkTime().toEpochMilli())
        .isGreaterThanOrEqualTo(id.getCreationMillis() - 1_000);
    assertThat(client.getSnapshot()).isEmpty();
    assertThat(client.runTransaction(transaction -> {}).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunsFunctionUnderItsOwnIdAfterStaleRead(boolean isMember) throws IOException {
    RecordClient client =
        network.connectHttp(
            isMember ? network.createMember("ada") : network.invite, network.gateway);
    TransactionId id = client.createTransactionId();
    List<String> readValues = new ArrayList<>();
    TransactionFunction function =
        transaction -> {
          readValues.add(transaction.get("calendar/drill").getString());
          if (readValues.size() == 1) {
            putValue("calendar/drill", "rival");
          }
          transaction.append("ledger/ada", "execution " + readValues.size());
        };

    assertThat(client.runTransaction(id, function)).isEqualTo(new TransactionResult.Committed(id));
    assertThat(readValues).containsExactly(null, "rival");
    assertThat(client.runTransaction(id, function))
        .isEqualTo(new TransactionResult.Committed(id, true));
    assertThat(readValue("ledger/ada")).isEqualTo("execution 2");
  }

  @Test
  void readsOfOneExecutionComeFromOneSnapshot() throws IOException {
    List<String> pairs = new ArrayList<>();

    network
        .connectHttp(network.invite, network.gateway)
        .runTransaction(
            transaction -> {
              String first = transaction.get("a").getString();
              if (first == null) {
                commitRequest(TransactionRequest.newBuilder().put("a", "1").put("b", "1").build());
              }
              pairs.add(first + transaction.get("b").getString());
            });

    assertThat(pairs).containsExactly("11");
  }

  @Test
  void losesNoUpdateOfConcurrentFunctions() throws IOException {
    RecordClient client = network.connectHttp(network.invite, network.gateway);

    List<CompletableFuture<TransactionResult>> results =
        Stream.generate(
                () ->
                    client.runTransactionAsync(
                        transaction ->
                            transaction.put(
                                "count", "x".repeat(transaction.get("count").getSize() + 1))))
            .limit(16)
            .toList();

    assertThat(results).map(CompletableFuture::join).allMatch(TransactionResult::isCommitted);
    assertThat(readValue("count")).hasSize(16);
  }

  @Test
  void refusalsAreFinalAndNameTheirCause() throws IOException {
    RecordClient client = network.connectHttp(network.createMember("ada"), network.gateway);

    TransactionResult declined = client.runTransaction(transaction -> transaction.decline("taken"));
    assertThat(assertRefused(declined, RefusalReason.DECLINED).detail()).isEqualTo("taken");
    assertRefused(client.commit(declined.id(), APPEND), RefusalReason.ABORTED);
    TransactionResult stale =
        client.commit(
            client.createTransactionId(),
            TransactionRequest.newBuilder().expect("calendar/a", 7).build());
    assertThat(assertRefused(stale, RefusalReason.CONFLICT).kind())
        .isEqualTo(RefusalKind.VERSION_MISMATCH);
    assertRefused(client.commit(stale.id(), APPEND), RefusalReason.ABORTED);
    assertThat(
            assertRefused(
                    client.runTransaction(transaction -> transaction.get("ban")),
                    RefusalReason.FORBIDDEN)
                .key())
        .isEqualTo("ban");
    assertRefused(
        client.runTransaction(transaction -> transaction.add("calendar/a", -1, 0, 9)),
        RefusalReason.GUARD);
    assertThatThrownBy(
            () ->
                client.runTransaction(
                    transaction -> {
                      throw new ArithmeticException();
                    }))
        .isInstanceOf(ArithmeticException.class);
    assertThatThrownBy(() -> client.getRecord("ban"))
        .isInstanceOfSatisfying(
            ForbiddenException.class, error -> assertThat(error.getKey()).isEqualTo("ban"));
    assertThatThrownBy(() -> client.watch(List.of("ban"), records -> {}))
        .isInstanceOf(ForbiddenException.class);
  }

  @Test
  void rejectsOtherRequestUnderCommittedId() throws IOException {
    RecordClient client = network.connectHttp(network.invite, network.gateway);
    TransactionId id = client.commit(client.createTransactionId(), APPEND).id();

    assertThatThrownBy(
            () -> client.commit(id, TransactionRequest.newBuilder().put("a", "1").build()))
        .isInstanceOf(TransactionIdReusedException.class);
    assertThatThrownBy(() -> client.runTransaction(id, transaction -> transaction.put("a", "1")))
        .isInstanceOf(TransactionIdReusedException.class);
    assertThatThrownBy(() -> client.runTransaction(id, transaction -> transaction.decline("no")))
        .isInstanceOf(TransactionIdReusedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsOwnCommitWhoseResponseIsLost(boolean isMember) throws IOException {
    RecordClient client =
        network.connectHttp(
            isMember ? network.createMember("ada") : network.invite,
            network.startLossyProxy(),
            network.gateway);
    AtomicInteger executionCount = new AtomicInteger();

    TransactionResult result =
        client.runTransaction(
            transaction -> {
              executionCount.incrementAndGet();
              transaction.get("ledger/ada");
              transaction.append("ledger/ada", "x");
            });

    assertThat(result).isEqualTo(new TransactionResult.Committed(result.id()));
    assertThat(executionCount).hasValue(1);
    assertThat(readValue("ledger/ada")).isEqualTo("x");
  }

  @Test
  void emptyCommitIsFixedRequest() throws IOException {
    RecordClient client = network.connectHttp(network.invite, network.gateway);
    TransactionRequest empty = TransactionRequest.newBuilder().build();
    TransactionId id = client.commit(client.createTransactionId(), empty).id();
    TransactionFunction function = transaction -> transaction.put("a", "1");

    assertThat(client.commit(id, empty)).isEqualTo(new TransactionResult.Committed(id, true));
    assertThatThrownBy(() -> client.runTransaction(id, function))
        .isInstanceOf(TransactionIdReusedException.class);
    TransactionId functionId = client.runTransaction(function).id();
    assertThatThrownBy(() -> client.commit(functionId, empty))
        .isInstanceOf(TransactionIdReusedException.class);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void onlyCommittingCallClaimsCommitDespiteLostResponses(boolean isMember, boolean isFunction)
      throws IOException {
    Invite invite = isMember ? network.createMember("ada") : network.invite;
    RecordClient first = network.connectHttp(invite, network.startLossyProxy(), network.gateway);
    RecordClient creator = network.connectHttp(invite, network.startLossyProxy(), network.gateway);
    TransactionId id = creator.createTransactionId();
    TransactionFunction function =
        transaction -> {
          transaction.get("ledger/ada");
          transaction.append("ledger/ada", "x");
        };

    assertThat(List.of(first, creator))
        .map(client -> isFunction ? client.runTransaction(id, function) : client.commit(id, APPEND))
        .containsExactly(
            new TransactionResult.Committed(id), new TransactionResult.Committed(id, true));
    assertThat(readValue("ledger/ada")).isEqualTo("x");
  }

  @Test
  void rejectionAfterLostResponseIsUnknown() throws IOException {
    URI rejecting =
        network.startMock(
            exchange ->
                TestNetwork.sendJson(
                    exchange, 400, "{\"error\":\"bad_request\",\"message\":\"query\"}"));
    RecordClient client = network.connectHttp(network.invite, network.startLossyProxy(), rejecting);
    TransactionId id = client.createTransactionId();

    assertThat(client.commit(id, APPEND)).isEqualTo(new TransactionResult.Unknown(id));
    assertThat(readValue("ledger/ada")).isEqualTo("x");
  }

  @Test
  void passesGatewayThatNeverAnswers() throws IOException {
    RecordClient client =
        network.connectHttp(network.invite, network.startMock(exchange -> {}), network.gateway);

    assertThat(client.commit(client.createTransactionId(), APPEND).isCommitted()).isTrue();
  }

  @Test
  void reportsUnknownAndTheCauseWithoutGateway() throws IOException {
    URI proxy = network.startMock(exchange -> exchange.sendResponseHeaders(502, -1));
    RecordClient client =
        network.connectHttp(network.invite, proxy).withTimeout(Duration.ofSeconds(2));
    TransactionId id = network.operator.createPortableTransactionId();

    assertThat(client.runTransaction(id, transaction -> transaction.get("a")))
        .isEqualTo(new TransactionResult.Unknown(id));
    assertThatThrownBy(() -> client.runTransaction(transaction -> transaction.get("a")))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(proxy + "/: HTTP status 502");
    CompletableFuture<TransactionResult> inFlight =
        client.withTimeout(Duration.ofHours(1)).commitAsync(id, APPEND);
    client.close();
    assertThat(inFlight.join()).isEqualTo(new TransactionResult.Unknown(id));
  }

  @Test
  void toleratesFieldsAndValuesOfLaterRelease() throws IOException {
    String refusal =
        "{'outcome':'refused','reason':'quota','kind':'daily','key':'a','detail':'d','retryable':false,'added':[{}]}";
    URI later =
        network.startMock(
            exchange -> TestNetwork.sendJson(exchange, 402, refusal.replace('\'', '"')));
    TransactionId id = network.operator.createPortableTransactionId();

    assertThat(network.connectHttp(network.invite, later).commit(id, APPEND))
        .isEqualTo(new TransactionResult.Refused(id, RefusalReason.GUARD, "d"));
  }

  @Test
  void sharesOutboxWithUdpClient() throws IOException {
    Invite member = network.createMember("ada");
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory.resolve("state"));
    try (RecordClient udp = QuorateClient.connect(member, options)) {
      udp.commit(udp.createTransactionId("sent over UDP"), APPEND);
    }
    try (RecordClient otherNetwork =
        QuorateClient.connect(
            Invite.create(member.getBootstrapAddresses(), Invite.DEFAULT_GENESIS), options)) {
      otherNetwork.withTimeout(Duration.ofMillis(100)).createTransactionId("of another network");
    }
    try (RecordClient http =
        QuorateHttpClient.connect(List.of(network.gateway), member.encode(), options)) {
      http.createTransactionId("never sent");

      assertThat(http.resolveUnfinishedTransactions())
          .map(entry -> entry.label() + " " + entry.outcome())
          .containsExactly("sent over UDP COMMITTED");
    }
    try (RecordClient udp = QuorateClient.connect(member, options)) {
      assertThat(udp.resolveUnfinishedTransactions())
          .map(entry -> entry.label() + " " + entry.outcome())
          .containsExactly("sent over UDP COMMITTED", "never sent ABORTED");
    }
  }

  @Test
  void watchSkipsEventThatIsOlderThanOwnCommit() throws Exception {
    RecordClient client = network.connectHttp(network.invite, network.gateway);
    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    BlockingQueue<Long> observedVersions = new LinkedBlockingQueue<>();
    network
        .connectHttp(network.invite, network.gateway)
        .watch(List.of("a"), records -> observedVersions.add(records.get("a").getVersion()));

    // Each commit follows a rival's, whose event is on its way when the listener returns.
    client.watch(
        List.of("a"),
        records -> {
          long version = records.get("a").getVersion();
          versions.add(version);
          if (version < 20) {
            putValue("a", "rival");
            while (Uninterruptibles.takeUninterruptibly(observedVersions) <= version) {}
            client.runTransaction(transaction -> transaction.put("a", "own"));
          }
        });

    for (long expectedVersion = 0; expectedVersion <= 20; expectedVersion += 2) {
      assertThat(versions.take()).isEqualTo(expectedVersion);
    }
  }

  @Test
  void revocationEndsWatchAndCalls() throws Exception {
    RecordClient client = network.connectHttp(network.createMember("ada"), network.gateway);
    CompletableFuture<CredentialException> failure = new CompletableFuture<>();
    client.watch(List.of("calendar/a"), records -> {}).addFailureListener(failure::complete);

    new CredentialIssuer(network.invite).revokeCredentials(network.operator, "ada");

    assertThatThrownBy(() -> client.getRecord("calendar/a"))
        .isInstanceOf(CredentialException.class)
        .hasMessageContaining("is revoked");
    assertThat(failure.get().getReason()).isEqualTo(CredentialException.Reason.REVOKED);
  }

  /** No client is created, so nothing is sent to these hosts. */
  @ParameterizedTest
  @CsvSource({
    "http://gateway.test, must use https",
    "http://localhost.gateway.test, must use https",
    "http://192.0.2.1, must use https",
    "gateway.test, must be https://",
    "https://gateway.test/?a, must be https://",
    "https://a:b@gateway.test, no user name"
  })
  void rejectsUnsafeUrl(URI url, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> network.connectHttp(network.invite, url))
        .withMessageContaining(expectedMessage);
  }
}
