package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.client.TimingRecorder;
import org.quorate.client.TransactionTimings;

/** Each injected delay is a lower bound of its own phase. */
class TimingsTest extends NetworkTest {
  private static final long DELAY_MILLIS = 400;
  private static final String KEY = "calendar/drill";

  private final List<TransactionTimings> reports = new CopyOnWriteArrayList<>();
  private final ClientOptions options = ClientOptions.DEFAULT.withTimingListener(reports::add);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowFunctionRaisesFunctionTime(boolean usesGateway) throws IOException {
    RecordClient client =
        usesGateway
            ? network.addResource(
                QuorateHttpClient.connect(
                    List.of(network.gateway), network.invite.encode(), options))
            : connectClient(options);

    TransactionTimings timings =
        getTimings(
            client.runTransaction(
                transaction -> {
                  sleepForDelay();
                  transaction.get(KEY);
                  sleepForDelay();
                }));

    assertThat(timings.functionMillis()).isGreaterThanOrEqualTo(2 * DELAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rivalsLockRaisesLockTime(boolean isGuarded) throws Exception {
    RecordClient client = connectClient(options);
    client.getRecord(KEY);
    CountDownLatch locked = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    CompletableFuture<TransactionResult> rival =
        network.operator.runTransactionAsync(
            transaction -> {
              transaction.get(KEY);
              locked.countDown();
              Uninterruptibles.awaitUninterruptibly(released);
            });
    locked.await();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();

    CompletableFuture<TransactionResult> result =
        client.commitAsync(
            client.createTransactionId(),
            (isGuarded ? request.add(KEY, 1, 0, 1) : request.put(KEY, "1")).build());
    sleepForDelay();
    sleepForDelay();
    released.countDown();

    assertThat(getTimings(result.get()).lockMillis()).isGreaterThanOrEqualTo(DELAY_MILLIS);
    assertThat(rival.get().isCommitted()).isTrue();
  }

  @Test
  void commitUnderLocksOfRemoteFunctionReportsItsPhases() throws Exception {
    QuorateClient client = network.addResource(QuorateClient.connect(network.invite));
    TransactionId id = client.createPortableTransactionId();
    RemoteFunctions functions = new RemoteFunctions();
    assertThat(functions.lockRecords(client, id, /* callTag= */ 1, List.of(KEY), 5_000))
        .isNotNull();
    TransactionRequest request =
        TransactionRequest.newBuilder().expect(KEY, 0).put(KEY, "1").build();
    TimingRecorder recorder = new TimingRecorder();

    TransactionResult result =
        functions.commitExecution(client, id, /* callTag= */ 1, request, recorder).result();
    // The recorder charges this delay to the last phase that it has learned of.
    sleepForDelay();

    assertThat(result.isCommitted()).isTrue();
    assertThat(recorder.getTimings(id).commitMillis()).isGreaterThanOrEqualTo(DELAY_MILLIS);
    assertThat(recorder.getTimings(id).attemptCount()).isPositive();
  }

  @Test
  void coldRouteRaisesRouteTime() throws Exception {
    network.relay.exemptClients();
    network.relay.setBlocked(true);
    CompletableFuture<TransactionResult> result =
        connectClient(options).runTransactionAsync(transaction -> transaction.get(KEY));
    sleepForDelay();
    sleepForDelay();
    network.relay.setBlocked(false);

    assertThat(getTimings(result.get()).routeMillis()).isGreaterThanOrEqualTo(DELAY_MILLIS);
  }

  @Test
  void listenersExceptionHidesNoCommit() throws IOException {
    RecordClient client =
        connectClient(
            options.withTimingListener(
                timings -> {
                  throw new IllegalArgumentException("listener failure");
                }));

    assertThat(client.runTransaction(transaction -> transaction.put(KEY, "1")).isCommitted())
        .isTrue();
  }

  @Test
  void gatewaySendsServerTimingWithRefusal() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(network.gateway.resolve("v1/transactions"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"add\":{\"a\":{\"delta\":-1,\"min\":0}}}"))
            .build();

    HttpResponse<Void> response =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.discarding());

    assertThat(response.statusCode()).isEqualTo(422);
    assertThat(response.headers().firstValue("Server-Timing").orElseThrow())
        .matches(
            "total;dur=\\d+, route;dur=\\d+, admission;dur=\\d+, lock;dur=\\d+, function;dur=0,"
                + " commit;dur=\\d+, attempts;desc=[1-9]");
  }

  private RecordClient connectClient(ClientOptions clientOptions) throws IOException {
    return network.addResource(QuorateClient.connect(network.invite, clientOptions));
  }

  private TransactionTimings getTimings(TransactionResult result) {
    assertThat(result.isCommitted()).isTrue();
    assertThat(reports).extracting(TransactionTimings::id).containsExactly(result.id());
    TransactionTimings timings = reports.get(0);
    assertThat(timings.attemptCount()).isPositive();
    assertThat(
            timings.routeMillis()
                + timings.admissionMillis()
                + timings.lockMillis()
                + timings.functionMillis()
                + timings.commitMillis())
        .isBetween(timings.totalMillis() - 5, timings.totalMillis());
    return timings;
  }

  private static void sleepForDelay() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(DELAY_MILLIS));
  }
}
