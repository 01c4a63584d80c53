package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.RecordClient;
import org.quorate.client.UnfinishedTransaction;

/** Unknown IDs whose requests have reached no gateway, of a client that keeps running. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class UnknownIdTest extends NetworkTest {
  private static final TransactionRequest PUT =
      TransactionRequest.newBuilder().put("calendar/drill", "ada").build();

  private final AtomicBoolean isOffline = new AtomicBoolean();

  @ParameterizedTest
  @ValueSource(strings = {"http", "fallback"})
  void abortsUnknownIdsAfterOutage(String transport) throws Exception {
    URI proxy = network.startProxy(call -> call.forwardRequest(isOffline));
    RecordClient client = network.connectOver(transport, network.createMember("ada"), proxy);
    TransactionId requestId = client.createTransactionId();
    TransactionId functionId = client.createTransactionId();
    isOffline.set(true);
    RecordClient timedClient = client.withTimeout(Duration.ofSeconds(1));
    assertThat(timedClient.commitAsync(requestId, PUT).get())
        .isInstanceOf(TransactionResult.Unknown.class);
    assertThat(timedClient.runTransaction(functionId, body -> body.put("calendar/saw", "ada")))
        .isInstanceOf(TransactionResult.Unknown.class);
    // The first resolution fails.
    Thread.sleep(27_000);

    isOffline.set(false);

    for (TransactionId id : List.of(requestId, functionId)) {
      TestNetwork.waitUntil(() -> network.operator.peekOutcome(id) == Outcome.ABORTED);
    }
  }

  /** The first call is unknown, and a proxy rejects its retry with 413. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedRetryKeepsIdInOutboxAndAbortsIt(boolean isFunction) throws Exception {
    URI proxy =
        network.startProxy(
            call -> {
              if (!call.isCommit()) {
                call.forwardRequest();
              } else if (!isOffline.get()) {
                call.sendError(413, "body_too_large");
              }
            });
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory.resolve("state"));
    TransactionId id = network.operator.createPortableTransactionId();
    try (RecordClient client =
        QuorateHttpClient.connect(List.of(proxy), network.invite.encode(), options)) {
      isOffline.set(true);
      assertThat(client.withTimeout(Duration.ofSeconds(5)).commit(id, PUT))
          .isInstanceOf(TransactionResult.Unknown.class);
      isOffline.set(false);

      assertThatIllegalArgumentException()
          .isThrownBy(
              isFunction
                  ? () -> client.runTransaction(id, body -> body.put("calendar/drill", "ada"))
                  : () -> client.commit(id, PUT));

      TestNetwork.waitUntil(() -> network.operator.peekOutcome(id) == Outcome.ABORTED);
    }
    try (RecordClient client =
        QuorateHttpClient.connect(List.of(proxy), network.invite.encode(), options)) {
      assertThat(client.resolveUnfinishedTransactions())
          .map(UnfinishedTransaction::id)
          .containsExactly(id);
    }
  }

  @Test
  void abortsNoIdDuringItsRetry() throws Exception {
    URI proxy =
        network.startProxy(
            call -> {
              if (!call.isCommit() || !isOffline.get()) {
                call.forwardRequest();
              }
            });
    RecordClient client = network.connectHttp(network.invite, proxy);
    TransactionId id = client.createTransactionId();
    isOffline.set(true);
    assertThat(client.withTimeout(Duration.ofSeconds(1)).commit(id, PUT))
        .isInstanceOf(TransactionResult.Unknown.class);
    var retry = client.withTimeout(Duration.ofSeconds(100)).commitAsync(id, PUT);
    Thread.sleep(25_000);

    isOffline.set(false);

    assertThat(retry.get()).isEqualTo(new TransactionResult.Committed(id));
  }
}
