package org.quorate.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.WatchState;
import org.quorate.client.RecordClient;
import org.quorate.client.Watch;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.testing.KnownBugError;

/** Gateways that are paused, slow or cut off from the nodes. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class GatewayFaultTest extends NetworkTest {
  private static final String KEY = "ledger/ada";
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append(KEY, "x").build();

  @Test
  void pausedGatewayStartsNoCommitAfterItsCallHasEnded() throws Exception {
    TcpRelay relay = network.addResource(new TcpRelay(network.gateway));
    RecordClient client = network.connectHttp(network.invite, relay.getUrl());
    TransactionId id = client.createTransactionId();
    relay.setPaused(true);
    assertThat(client.withTimeout(Duration.ofSeconds(3)).commit(id, APPEND))
        .isEqualTo(new TransactionResult.Unknown(id));
    Thread.sleep(1_000);

    relay.setPaused(false);
    Thread.sleep(3_000);

    assertThat(client.resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void delayedRequestWithoutDeadlineDoesNotCommit() throws Exception {
    TransactionId id = network.operator.createPortableTransactionId();

    sendDelayedRequest("PUT", "/v1/transactions/" + id, id.getCreationMillis() + 25_000);

    assertThat(readValue("a")).isNull();
    assertThat(network.operator.peekOutcome(id)).isEqualTo(Outcome.ABORTED);
  }

  /** A request that arrives while its ID is recent, and then waits for the nodes. */
  @ParameterizedTest
  @ValueSource(strings = {"", "&function=true"})
  void ageOfIdShortensTimeoutOfRequestWithoutDeadline(String query) throws Exception {
    TransactionId id = network.operator.createPortableTransactionId();
    // The gateway learns the network time and the routes.
    HttpClient http = HttpClient.newHttpClient();
    http.send(
        HttpRequest.newBuilder(network.gateway.resolve("/v1/snapshot?key=a")).build(),
        HttpResponse.BodyHandlers.discarding());
    HttpRequest request =
        HttpRequest.newBuilder(
                network.gateway.resolve("/v1/transactions/" + id + "?timeout_ms=60000" + query))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString("{\"put\":{\"a\":\"1\"}}"))
            .build();
    sleepUntil(id.getCreationMillis() + 24_000);
    network.relay.setBlocked(true);
    CompletableFuture<HttpResponse<String>> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString());

    sleepUntil(id.getCreationMillis() + 28_000);
    network.relay.setBlocked(false);

    assertThat(response.get().statusCode()).as(response.get().body()).isIn(409, 503, 504);
    assertThat(network.operator.resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  @ExpectedToFail(value = "late-http-commit", withExceptions = KnownBugError.class)
  void delayedRequestWithoutIdDoesNotCommit() throws Exception {
    sendDelayedRequest("POST", "/v1/transactions", System.currentTimeMillis() + 30_000);

    KnownBugError.throwIf(readValue("a") != null);
  }

  /** The proxy disconnects at once, and forwards the request after {@code forwardMillis}. */
  private void sendDelayedRequest(String method, String path, long forwardMillis) throws Exception {
    CompletableFuture<ProxyCall> delayed = new CompletableFuture<>();
    URI proxy = network.startProxy(delayed::complete);
    HttpRequest request =
        HttpRequest.newBuilder(proxy.resolve(path + "?timeout_ms=10000"))
            .header("Authorization", "Bearer " + network.invite.encode())
            .method(method, HttpRequest.BodyPublishers.ofString("{\"put\":{\"a\":\"1\"}}"))
            .build();
    var unused =
        HttpClient.newHttpClient().sendAsync(request, HttpResponse.BodyHandlers.discarding());
    ProxyCall call = delayed.get();
    sleepUntil(forwardMillis);

    call.fetchResponse().body().close();
  }

  private static void sleepUntil(long wallClockMillis) throws InterruptedException {
    Thread.sleep(Math.max(wallClockMillis - System.currentTimeMillis(), 0) + 1);
  }

  @Test
  void deadlineFollowsClockOfGateway() throws Exception {
    CompletableFuture<String> firstQuery = new CompletableFuture<>();
    URI gateway =
        network.startMock(
            exchange -> {
              if (exchange.getRequestMethod().equals("PUT")) {
                firstQuery.complete(exchange.getRequestURI().getQuery());
              }
              exchange.getResponseHeaders().set("Quorate-Clock-Ms", "9000000000000");
              TestNetwork.sendJson(exchange, 200, "{\"time_ms\":7}");
            });

    var unused =
        network
            .connectHttp(network.invite, gateway)
            .commitAsync(network.operator.createPortableTransactionId(), APPEND);

    assertThat(firstQuery.get()).contains("deadline_ms=90000000");
  }

  @Test
  void sendsNoCommitBeforeGatewayHasAnsweredInPlaceOfProxy() throws Exception {
    List<String> methods = new CopyOnWriteArrayList<>();
    URI proxy =
        network.startProxy(
            call -> {
              methods.add(call.isCommit() ? "PUT" : "GET");
              if (methods.size() == 1) {
                call.sendJson(404, "{\"message\":\"no route\"}");
              } else {
                call.forwardRequest();
              }
            });

    network
        .connectHttp(network.invite, proxy)
        .commit(network.operator.createPortableTransactionId(), APPEND);

    assertThat(methods).startsWith("GET", "GET");
  }

  @Test
  void deadlineFollowsClockInErrorResponse() throws Exception {
    List<String> queries = new CopyOnWriteArrayList<>();
    URI gateway =
        network.startMock(
            exchange -> {
              if (!exchange.getRequestMethod().equals("PUT")) {
                TestNetwork.sendJson(exchange, 200, "{\"time_ms\":7}");
                return;
              }
              queries.add(exchange.getRequestURI().getQuery());
              exchange.getResponseHeaders().set("Quorate-Clock-Ms", "9000000000000");
              TestNetwork.sendJson(
                  exchange, 408, "{\"error\":\"request_timeout\",\"message\":\"late\"}");
            });

    var unused =
        network
            .connectHttp(network.invite, gateway)
            .commitAsync(network.operator.createPortableTransactionId(), APPEND);

    TestNetwork.waitUntil(
        () -> queries.stream().anyMatch(query -> query.contains("deadline_ms=90000000")));
  }

  /** A commit that starts just before its deadline, and then waits for the nodes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadlineShortensTimeoutOfGateway(boolean hasLockedRead) throws Exception {
    HttpClient http = HttpClient.newHttpClient();
    TransactionId id = network.operator.createPortableTransactionId();
    if (hasLockedRead) {
      URI read =
          network.gateway.resolve(
              "/v1/snapshot?key=a&timeout_ms=60000&hold_ms=9000&transaction=" + id);
      http.send(HttpRequest.newBuilder(read).build(), HttpResponse.BodyHandlers.discarding());
    }
    long deadlineMillis = System.currentTimeMillis() + 3_000;
    String target =
        "/v1/transactions/%s?function=true&timeout_ms=60000&deadline_ms=%s"
            .formatted(id, deadlineMillis);
    HttpRequest request =
        HttpRequest.newBuilder(network.gateway.resolve(target))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString("{\"expect\":{\"a\":0}}"))
            .build();
    network.relay.setBlocked(true);
    CompletableFuture<HttpResponse<String>> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString());

    Thread.sleep(6_000);
    network.relay.setBlocked(false);

    assertThat(response.get().statusCode()).isIn(408, 504);
    assertThat(response.get().headers().firstValueAsLong("Quorate-Clock-Ms").orElseThrow())
        .as("the clock at the end of the request")
        .isGreaterThan(deadlineMillis - 1_000);
  }

  @Test
  void retriesGatewayThatFailedOnceWhileAnotherHangs() throws Exception {
    TcpRelay hung = network.addResource(new TcpRelay(network.gateway));
    hung.setPaused(true);
    AtomicInteger requestCount = new AtomicInteger();
    URI restarting =
        network.startMock(
            exchange ->
                TestNetwork.sendJson(
                    exchange,
                    200,
                    requestCount.incrementAndGet() == 1
                        ? "{\"error\":\"unavailable\",\"message\":\"stopping\"}"
                        : "{\"time_ms\":7}"));

    assertThat(network.connectHttp(network.invite, hung.getUrl(), restarting).getNetworkTime())
        .isEqualTo(Instant.ofEpochMilli(7));
  }

  @Test
  void watchLeavesGatewayThatReachesNoNode() throws Exception {
    URI isolated =
        network.startMock(
            exchange -> {
              exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
              exchange.sendResponseHeaders(200, 0);
              while (true) {
                exchange
                    .getResponseBody()
                    .write("event: state\ndata: {\"state\":\"disconnected\"}\n\n".getBytes(UTF_8));
                exchange.getResponseBody().flush();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
              }
            });

    Watch watch =
        network
            .connectHttp(network.invite, isolated, network.gateway)
            .watch(List.of(KEY), records -> {});

    TestNetwork.waitUntil(() -> watch.getState() == WatchState.CONNECTED);
  }

  @Test
  void watchAndReadLeaveGatewayThatRefusesHost() throws Exception {
    URI misconfigured =
        network.startMock(
            exchange ->
                TestNetwork.sendJson(
                    exchange,
                    403,
                    "{\"error\":\"forbidden\",\"message\":\"not allowed\",\"host\":\"a\"}"));
    RecordClient client = network.connectHttp(network.invite, misconfigured, network.gateway);

    Watch watch = client.watch(List.of(KEY), records -> {});

    TestNetwork.waitUntil(() -> watch.getState() == WatchState.CONNECTED);
    assertThat(client.getRecord(KEY).isPresent()).isFalse();
  }

  @Test
  void ownCommitsDoNotStarveWatch() throws Exception {
    TcpRelay relay = network.addResource(new TcpRelay(network.gateway));
    RecordClient client = network.connectHttp(network.invite, relay.getUrl());
    TransactionId id = client.createTransactionId();
    assertThat(client.commit(id, APPEND).isCommitted()).isTrue();
    relay.setDelay(Duration.ofSeconds(1));
    CompletableFuture<Object> snapshot = new CompletableFuture<>();

    // Each answer reports a commit whose keys the client does not know.
    for (int index = 0; index < 300 && !snapshot.isDone(); index++) {
      var unused = client.resolveOutcomeAsync(id);
      if (index == 15) {
        new Thread(() -> client.watch(List.of(KEY), snapshot::complete)).start();
      }
      Thread.sleep(100);
    }

    assertThat(snapshot).isDone();
  }

  @Test
  void callOnHungGatewayMovesToUdp() throws Exception {
    TcpRelay relay = network.addResource(new TcpRelay(network.gateway));
    FallbackClient client = connectWithUdpBlocked(relay);
    TransactionId id = client.createTransactionId();
    relay.setPaused(true);
    CompletableFuture<TransactionResult> result = client.commitAsync(id, APPEND);
    Thread.sleep(1_000);

    network.relay.setBlocked(false);
    client.handleNetworkChange();

    assertThat(result.get()).isEqualTo(new TransactionResult.Committed(id));
  }

  @Test
  void watchThatIsOpenedOfflineReportsItsState() throws Exception {
    TcpRelay relay = network.addResource(new TcpRelay(network.gateway));
    relay.setPaused(true);
    Watch watch = connectWithUdpBlocked(relay).watch(List.of(KEY), records -> {});

    TestNetwork.waitUntil(() -> watch.getState() == WatchState.DISCONNECTED);
    network.relay.setBlocked(false);
    TestNetwork.waitUntil(() -> watch.getState() == WatchState.CONNECTED);
  }

  @Test
  void idleAndNewCallersOutliveEveryNodeThatTheyKnow() throws Exception {
    RecordClient idle = network.connectHttp(network.createMember("idle"), network.gateway);
    RecordClient active = network.connectHttp(network.createMember("active"), network.gateway);
    idle.getRecord(KEY);
    network.addResource(
        QuorateNode.start(
            NodeConfig.newBuilder()
                .setDataDirectory(directory.resolve("successor"))
                .setListenAddress(TestNetwork.ANY_PORT)
                .setInvite(network.invite)
                .build()));
    Watch watch = active.watch(List.of(KEY), records -> {});
    TestNetwork.waitUntil(() -> watch.getState() == WatchState.CONNECTED);

    assertThat(network.node.drain(Duration.ofSeconds(60))).isTrue();
    active.getRecord(KEY);
    network.node.close();
    active.getRecord(KEY);

    assertThat(idle.getRecord(KEY).isPresent()).isFalse();
    assertThat(
            network
                .connectHttp(network.createMember("new"), network.gateway)
                .getRecord(KEY)
                .isPresent())
        .isFalse();
  }

  @Test
  void functionCommitsOnKeyThatChangesDuringEachRoundTrip() throws Exception {
    TcpRelay relay = network.addResource(new TcpRelay(network.gateway));
    relay.setDelay(Duration.ofSeconds(2));
    ScheduledExecutorService appender = Executors.newSingleThreadScheduledExecutor();
    network.addResource(appender::shutdownNow);
    var unused =
        appender.scheduleWithFixedDelay(
            () -> network.operator.runTransaction(transaction -> transaction.append(KEY, "x")),
            0,
            100,
            TimeUnit.MILLISECONDS);

    TransactionResult result =
        network
            .connectHttp(network.createMember("ada"), relay.getUrl())
            .runTransaction(
                transaction -> transaction.put("calendar/a", "" + transaction.get(KEY).getSize()));

    assertThat(result.isCommitted()).isTrue();
  }

  private FallbackClient connectWithUdpBlocked(TcpRelay relay) throws Exception {
    return network.connectWithUdpBlocked(network.createMember("ada"), relay.getUrl());
  }
}
