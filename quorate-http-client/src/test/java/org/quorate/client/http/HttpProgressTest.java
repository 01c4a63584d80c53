package org.quorate.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.testing.KnownBugError;

/** Calls that should make progress. Each test forces its order of events, and measures no speed. */
@Tag("slow")
class HttpProgressTest extends NetworkTest {
  private static final String BUSY_KEY = "calendar/busy";
  private static final String OTHER_KEY = "calendar/other";
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  /** A rival stops after this many commits, so that a starved call ends before its timeout. */
  private static final int MAX_RIVAL_COUNT = 5;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger rivalCount = new AtomicInteger();

  @Test
  void functionWithOneReadTakesLocks() throws IOException {
    assertCommitsBesideRival(List.of(BUSY_KEY));

    assertThat(rivalCount).hasValue(1);
  }

  @Test
  void functionWithTwoReadsTakesLocks() throws IOException {
    assertCommitsBesideRival(List.of(BUSY_KEY, OTHER_KEY));

    assertThat(rivalCount).as("one after each read of the first execution").hasValue(2);
  }

  @Test
  void functionWithTwoReadsDeclinesBesideRival() throws IOException {
    TransactionResult result =
        runBesideRival(List.of(BUSY_KEY, OTHER_KEY), transaction -> transaction.decline("taken"));

    assertRefused(result, RefusalReason.DECLINED);
    assertThat(rivalCount)
        .as("the third follows the snapshot that confirms the locked reads")
        .hasValue(3);
  }

  /** The gateway keeps the locks only if each read has all the keys of the previous one. */
  @Test
  void rerunLocksOnlyKeysThatItReads() throws IOException {
    List<String> lockedReads = new CopyOnWriteArrayList<>();
    URI proxy =
        network.startProxy(
            call -> {
              try (InputStream body = call.fetchResponse().body()) {
                String answer = new String(body.readAllBytes(), UTF_8);
                if (answer.contains("lock_holder")) {
                  lockedReads.add(answer);
                }
                call.sendJson(200, answer);
              }
            });

    network
        .connectHttp(network.invite, proxy)
        .withTimeout(LONG_TIMEOUT)
        .runTransaction(
            transaction -> {
              long version = transaction.get(BUSY_KEY).getVersion();
              transaction.get("slot/" + version);
              if (version == 0) {
                putValue(BUSY_KEY, "rival");
              }
            });

    assertThat(lockedReads).isNotEmpty().noneMatch(answer -> answer.contains("slot/0"));
  }

  /** The proxy alternates between two gateways, and a rival makes the first execution stale. */
  @Test
  void sendsLockedCommitToItsLockHolderBehindLoadBalancer() throws IOException {
    List<URI> gateways = List.of(network.gateway, network.startSecondGateway());
    AtomicInteger requestCount = new AtomicInteger();
    List<String> commitQueries = new CopyOnWriteArrayList<>();
    URI balancer =
        network.startMock(
            exchange -> {
              try (exchange) {
                ProxyCall call =
                    new ProxyCall(http, gateways.get(requestCount.getAndIncrement() % 2), exchange);
                if (call.isCommit()
                    && commitQueries.add(exchange.getRequestURI().getQuery())
                    && commitQueries.size() == 1) {
                  putValue(BUSY_KEY, "rival");
                  // The rerun's hold is twice this delay, which is the maximum.
                  Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
                }
                call.forwardRequest();
              }
            });

    TransactionResult result =
        network
            .connectHttp(network.invite, balancer)
            .withTimeout(LONG_TIMEOUT)
            .runTransaction(
                transaction -> {
                  transaction.get(BUSY_KEY);
                  transaction.put(BUSY_KEY, "ada");
                });

    assertThat(result).isInstanceOf(TransactionResult.Committed.class);
    assertThat(commitQueries).hasSizeGreaterThan(2);
    assertThat(commitQueries.get(1)).contains("lock_holder");
  }

  /** The first gateway keeps sending its answer until the second one has a request, or for 15 s. */
  @Test
  void sendsNoCopyWhileAnswerArrives() throws IOException {
    String answer = createSnapshotJson(1, BUSY_KEY);
    CountDownLatch copy = new CountDownLatch(1);
    AtomicBoolean hasStalled = new AtomicBoolean();
    AtomicLong writeNanos = new AtomicLong(System.nanoTime());
    Runnable checkStall =
        () -> {
          long nowNanos = System.nanoTime();
          hasStalled.compareAndSet(
              false, nowNanos - writeNanos.getAndSet(nowNanos) > TimeUnit.SECONDS.toNanos(3));
        };
    URI slow =
        network.startMock(
            exchange -> {
              try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, 0);
                for (int index = 0;
                    index < 150
                        && !Uninterruptibles.awaitUninterruptibly(copy, Duration.ofMillis(100));
                    index++) {
                  exchange.getResponseBody().write(' ');
                  exchange.getResponseBody().flush();
                  checkStall.run();
                }
                exchange.getResponseBody().write(answer.getBytes(UTF_8));
              }
            });
    URI second =
        network.startMock(
            exchange -> {
              checkStall.run();
              copy.countDown();
              TestNetwork.sendJson(exchange, 200, answer);
            });

    RecordClient client =
        network.connectHttp(network.invite, slow, second).withTimeout(LONG_TIMEOUT);

    VersionedValue record = client.getRecord(BUSY_KEY);

    assertThat(record.getVersion()).isOne();
    assumeFalse(hasStalled.get(), "the first gateway has paused for 3 s");
    assertThat(copy.getCount()).isOne();
  }

  @Test
  void watchDeliversBesideReadsOfItsBusyKey() throws Exception {
    assertThat(getFirstWatchedVersion(/* rereadSeconds= */ 2)).isLessThanOrEqualTo(MAX_RIVAL_COUNT);
  }

  @Test
  @ExpectedToFail(value = "http-watch-starved-by-own-reads", withExceptions = KnownBugError.class)
  void slowWatchDeliversBesideReadsOfItsBusyKey() throws Exception {
    KnownBugError.throwIf(getFirstWatchedVersion(/* rereadSeconds= */ 30) > MAX_RIVAL_COUNT);
  }

  /** A read of the busy key alone overtakes each snapshot of the watch, as on a slow link. */
  private long getFirstWatchedVersion(int rereadSeconds) throws Exception {
    CompletableFuture<RecordClient> client = new CompletableFuture<>();
    CompletableFuture<Long> deliveredVersion = new CompletableFuture<>();
    URI gateway =
        network.startMock(
            exchange -> {
              boolean isWatch = exchange.getRequestURI().getPath().endsWith("/watch");
              String request =
                  exchange.getRequestURI()
                      + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
              if (!request.contains("other")) {
                TestNetwork.sendJson(
                    exchange, 200, createSnapshotJson(1 + rivalCount.incrementAndGet(), BUSY_KEY));
                return;
              }
              String snapshot = createSnapshotJson(1 + rivalCount.get(), BUSY_KEY, OTHER_KEY);
              if (rivalCount.get() < MAX_RIVAL_COUNT) {
                // A client that defers this read lets the snapshot arrive first.
                client
                    .thenAcceptAsync(reader -> reader.getRecord(BUSY_KEY))
                    .completeOnTimeout(null, isWatch ? 60 : rereadSeconds, TimeUnit.SECONDS)
                    .join();
              }
              if (isWatch) {
                exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(("data: " + snapshot + "\n\n").getBytes(UTF_8));
                exchange.getResponseBody().flush();
              } else {
                TestNetwork.sendJson(exchange, 200, snapshot);
              }
            });
    RecordClient watcher = network.connectHttp(network.invite, gateway);

    watcher.watch(
        List.of(BUSY_KEY, OTHER_KEY),
        records -> deliveredVersion.complete(records.get(BUSY_KEY).getVersion()));
    client.complete(watcher);

    return deliveredVersion.get();
  }

  /** The client's timeout exceeds that of the test. */
  @Test
  void resolvesIdOfAnotherMemberBeforeTimeout() throws IOException {
    Duration timeout = Duration.ofMinutes(10);
    ClientOptions options =
        ClientOptions.DEFAULT.withStateDirectory(directory.resolve("state")).withTimeout(timeout);
    try (RecordClient ada = QuorateClient.connect(network.createMember("ada"), options)) {
      ada.createTransactionId("of another member");
    }
    try (RecordClient ben =
        FallbackClient.connect(network.createMember("ben"), List.of(network.gateway), options)) {
      assertThat(ben.resolveUnfinishedTransactions())
          .map(UnfinishedTransaction::outcome)
          .containsExactly(Outcome.UNKNOWN);
    }
  }

  @Test
  void functionLeavesDeadGatewayWhenUdpReturns() throws Exception {
    AtomicBoolean isDead = new AtomicBoolean();
    CountDownLatch failedRead = new CountDownLatch(1);
    URI gateway =
        network.startProxy(
            call -> {
              if (isDead.get()) {
                failedRead.countDown();
              }
              call.forwardRequest(isDead);
            });
    FallbackClient client = network.connectWithUdpBlocked(network.createMember("ada"), gateway);
    client.getRecord(BUSY_KEY);
    assertThat(client.isUsingGateway()).isTrue();
    CompletableFuture<TransactionResult> result =
        client
            .withTimeout(LONG_TIMEOUT)
            .runTransactionAsync(
                client.createTransactionId(),
                transaction -> {
                  isDead.set(true);
                  transaction.get(BUSY_KEY);
                  transaction.put(BUSY_KEY, "ada");
                });
    failedRead.await();

    network.relay.setBlocked(false);
    while (client.isUsingGateway()) {
      client.handleNetworkChange();
      Thread.sleep(500);
    }

    assertThat(result.get().isCommitted()).isTrue();
  }

  private void assertCommitsBesideRival(List<String> keys) throws IOException {
    assertThat(runBesideRival(keys, transaction -> transaction.put(BUSY_KEY, "ada")))
        .isInstanceOf(TransactionResult.Committed.class);
  }

  /** Runs a function that reads {@code keys} in turn. A rival commits after each unlocked read. */
  private TransactionResult runBesideRival(List<String> keys, TransactionFunction ending)
      throws IOException {
    AtomicBoolean hasUnlockedRead = new AtomicBoolean();
    URI proxy =
        network.startMock(
            exchange -> {
              try (exchange) {
                String target = exchange.getRequestURI().toString();
                if (hasUnlockedRead.getAndSet(
                        target.contains("/snapshot") && !target.contains("hold_ms"))
                    && rivalCount.get() < MAX_RIVAL_COUNT) {
                  putValue(BUSY_KEY, "rival " + rivalCount.incrementAndGet());
                }
                new ProxyCall(http, network.gateway, exchange).forwardRequest();
              }
            });

    return network
        .connectHttp(network.invite, proxy)
        .withTimeout(LONG_TIMEOUT)
        .runTransaction(
            transaction -> {
              keys.forEach(transaction::get);
              ending.run(transaction);
            });
  }

  private static String createSnapshotJson(long version, String... keys) {
    return Stream.of(keys)
        .map(key -> "{\"key\":\"%s\",\"version\":%s,\"value\":\"1\"}".formatted(key, version))
        .collect(Collectors.joining(",", "{\"records\":[", "]}"));
  }
}
