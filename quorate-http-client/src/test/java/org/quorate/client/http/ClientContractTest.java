package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.WatchState;
import org.quorate.client.RecordClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.Watch;

/**
 * What a result, an error and a watch's state mean on every client, although requests are repeated
 * or delayed. The TypeScript client runs the same cases in contract.test.ts.
 */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ClientContractTest extends NetworkTest {
  private static final String KEY = "calendar/drill";
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);
  private static final TransactionRequest PUT =
      TransactionRequest.newBuilder().put(KEY, "ada").build();

  private final AtomicInteger executionCount = new AtomicInteger();

  /** A proxy repeats each commit. Over UDP, the replies to the commit are lost for 3 s. */
  @ParameterizedTest
  @CsvSource({
    "udp, false",
    "udp, true",
    "http, false",
    "http, true",
    "fallback, false",
    "fallback, true"
  })
  void storesOnlyExecutionOfRepeatedRequest(String transport, boolean isMember) throws IOException {
    network.relay.exemptClients();
    RecordClient client =
        network.connectOver(
            transport, selectInvite(isMember), startRepeatingProxy(ProxyCall::forwardRequest));
    Runnable loseReplies =
        () -> {
          network.relay.setMaxReplyBytes(0);
          CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
              .execute(() -> network.relay.setMaxReplyBytes(Integer.MAX_VALUE));
        };

    TransactionResult result =
        client
            .withTimeout(LONG_TIMEOUT)
            .runTransaction(createBooking(transport.equals("udp") ? loseReplies : () -> {}));

    assertStored(result, /* expectedExecutionCount= */ 1);
  }

  /** A gateway of release 0.3.0 reports a stale read that the request's own commit has caused. */
  @Test
  void checksOutcomeAfterUnconfirmedStaleRead() throws IOException {
    String staleRead = "{\"outcome\":\"unknown\",\"stale_key\":\"" + KEY + "\"}";
    URI proxy = startRepeatingProxy(call -> call.sendJson(412, staleRead));

    TransactionResult result =
        network.connectHttp(network.invite, proxy).runTransaction(createBooking(() -> {}));

    assertStored(result, /* expectedExecutionCount= */ 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRerunFunctionAfterLeavingUdp(boolean isMember) throws IOException {
    Invite invite = network.exemptGateway(selectInvite(isMember));
    FallbackClient client =
        network.addResource(FallbackClient.connect(invite, List.of(network.gateway)));

    TransactionResult result =
        client
            .withTimeout(LONG_TIMEOUT)
            .runTransaction(
                client.createPortableTransactionId(),
                createBooking(() -> network.relay.setBlocked(true)));

    assertStored(result, /* expectedExecutionCount= */ 1);
  }

  /** The gateway gets the first execution only after the call has ended. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void rerunsFunctionAfterReturnToUdpOnlyIfItsReadIsStale(boolean isMember, boolean isStale)
      throws Exception {
    CompletableFuture<ProxyCall> firstCommit = new CompletableFuture<>();
    URI proxy =
        network.startProxy(
            call -> {
              if (call.isCommit()) {
                firstCommit.complete(call);
                call.sendError(503, "unavailable");
              } else {
                call.forwardRequest();
              }
            });
    FallbackClient client = network.connectWithUdpBlocked(selectInvite(isMember), proxy);
    CompletableFuture<TransactionResult> result =
        client
            .withTimeout(LONG_TIMEOUT)
            .runTransactionAsync(client.createTransactionId(), createBooking(() -> {}));
    ProxyCall delayedCommit = firstCommit.get();
    if (isStale) {
      putValue(KEY, "rival");
    }

    network.relay.setBlocked(false);
    returnToUdp(client);
    result.join();
    delayedCommit.fetchResponse().body().close();

    assertStored(result.get(), isStale ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "fallback"})
  void credentialErrorAfterCommitNamesTransaction(String transport) throws IOException {
    URI proxy = startRepeatingProxy(call -> call.sendError(401, "unauthorized"));
    RecordClient client = network.connectOver(transport, network.invite, proxy);
    TransactionId id = client.createTransactionId();

    assertThatThrownBy(() -> client.commit(id, PUT))
        .isInstanceOfSatisfying(
            CredentialException.class, error -> assertThat(error.getTransactionId()).isEqualTo(id));
    assertThat(readValue(KEY)).isEqualTo("ada");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "fallback"})
  void refusedHostAfterCommitIsNoForbiddenCall(String transport) throws IOException {
    AtomicBoolean hasRefused = new AtomicBoolean();
    URI proxy =
        startRepeatingProxy(
            call -> {
              if (hasRefused.getAndSet(true)) {
                call.forwardRequest();
              } else {
                call.sendError(403, "forbidden");
              }
            });
    RecordClient client = network.connectOver(transport, network.invite, proxy);
    TransactionId id = client.createTransactionId();

    assertThat(client.commit(id, PUT)).isEqualTo(new TransactionResult.Committed(id));
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void rejectsIdOfAnotherMember(String transport) throws IOException {
    TransactionId id =
        network.connectHttp(network.createMember("ben"), network.gateway).createTransactionId();
    RecordClient client = network.connectOver(transport, network.createMember("ada"));

    assertThatThrownBy(() -> client.commit(id, PUT)).isInstanceOf(ForbiddenException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void declinedIdNeverCommits(String transport) throws IOException {
    RecordClient client = network.connectOver(transport, network.invite);

    TransactionResult declined = client.runTransaction(transaction -> transaction.decline("taken"));

    assertRefused(declined, RefusalReason.DECLINED);
    assertRefused(client.commit(declined.id(), PUT), RefusalReason.ABORTED);
    assertRefused(network.operator.commit(declined.id(), PUT), RefusalReason.ABORTED);
    assertThat(client.resolveOutcome(declined.id())).isEqualTo(Outcome.ABORTED);
  }

  /** The listener of the missed change is slow, so the source's state is ahead of it. */
  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void watchIsConnectedOnlyAfterMissedChange(String transport) throws Exception {
    network.exemptGateway(network.invite);
    AtomicBoolean isOffline = new AtomicBoolean();
    URI proxy = network.startProxy(call -> call.forwardRequest(isOffline));
    RecordClient client = network.connectOver(transport, network.invite, proxy);
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    CompletableFuture<Watch> watch = new CompletableFuture<>();
    watch.complete(
        client.watch(
            List.of(KEY),
            records -> {
              if (records.get(KEY).isPresent()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
                events.add("delivered while " + watch.join().getState());
              }
            }));
    watch.get().setStateListener(events::add);
    takeEventsThrough(events, WatchState.CONNECTED);

    isOffline.set(true);
    network.relay.setMaxReplyBytes(0);
    client.handleNetworkChange();
    takeEventsThrough(events, WatchState.DISCONNECTED);
    putValue(KEY, "ada");
    isOffline.set(false);
    network.relay.setMaxReplyBytes(Integer.MAX_VALUE);

    assertThat(events.take()).isEqualTo("delivered while DISCONNECTED");
    assertThat(events.take()).isEqualTo(WatchState.CONNECTED);
    assertThat(watch.get().getState()).isEqualTo(WatchState.CONNECTED);
  }

  /** After the peek of a commit, a watch over HTTP replaces its next event by a read. */
  @Test
  void watchThatReturnsToUdpDuringReadIsConnectedOnlyAfterMissedChange() throws Exception {
    AtomicBoolean isOffline = new AtomicBoolean();
    CountDownLatch readStart = new CountDownLatch(1);
    CountDownLatch transportChange = new CountDownLatch(1);
    FallbackClient client =
        network.connectWithUdpBlocked(
            network.invite,
            network.startProxy(
                call -> {
                  if (call.getPath().equals("/v1/snapshot")) {
                    readStart.countDown();
                    Uninterruptibles.awaitUninterruptibly(transportChange);
                  }
                  call.forwardRequest(isOffline);
                }));
    TransactionId id = client.runTransaction(transaction -> transaction.put("other", "")).id();
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    client
        .watch(List.of(KEY), records -> events.add(records.get(KEY).getVersion()))
        .setStateListener(events::add);
    takeEventsThrough(events, WatchState.CONNECTED);
    assertThat(client.peekOutcome(id)).isEqualTo(Outcome.COMMITTED);
    isOffline.set(true);
    takeEventsThrough(events, WatchState.DISCONNECTED);
    putValue(KEY, "ada");
    isOffline.set(false);
    readStart.await();

    network.relay.setBlocked(false);
    returnToUdp(client);
    transportChange.countDown();

    assertThat(events.take()).isEqualTo(1L);
    takeEventsThrough(events, WatchState.CONNECTED);
  }

  private static void returnToUdp(FallbackClient client) throws InterruptedException {
    while (client.isUsingGateway()) {
      client.handleNetworkChange();
      Thread.sleep(500);
    }
  }

  private static void takeEventsThrough(BlockingQueue<Object> events, WatchState state)
      throws InterruptedException {
    while (!events.take().equals(state)) {}
  }

  private Invite selectInvite(boolean isMember) {
    return isMember ? network.createMember("ada") : network.invite;
  }

  /** Returns a function that stores the number of its execution, and then runs {@code onEnd}. */
  private TransactionFunction createBooking(Runnable onEnd) {
    return transaction -> {
      transaction.get(KEY);
      transaction.put(KEY, "execution " + executionCount.incrementAndGet());
      transaction.append("ledger/ada", "x");
      onEnd.run();
    };
  }

  private void assertStored(TransactionResult result, int expectedExecutionCount) {
    assertThat(result).isEqualTo(new TransactionResult.Committed(result.id()));
    assertThat(readValue(KEY)).isEqualTo("execution " + executionCount.get());
    assertThat(readValue("ledger/ada")).isEqualTo("x");
    assertThat(executionCount).hasValue(expectedExecutionCount);
  }

  /** Returns a proxy that discards the response to a commit, and then runs {@code onRepeat}. */
  private URI startRepeatingProxy(ProxyCall.Handler onRepeat) throws IOException {
    return network.startProxy(
        call -> {
          if (call.isCommit()) {
            call.fetchResponse().body().close();
            onRepeat.handleCall(call);
          } else {
            call.forwardRequest();
          }
        });
  }
}
