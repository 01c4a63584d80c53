package org.quorate.testkit.fault;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;

/**
 * The load through a gateway process behind a {@link FaultyProxy}: an HTTP client, and a fallback
 * client that often loses UDP. Every execution writes a value of its own, so the history shows
 * which one has committed.
 */
final class GatewayClients implements Closeable {
  /** The load continues after the faults until each of these counts is positive. */
  static final List<String> REQUIRED_COUNTS =
      List.of(
          "gateway.http.committed",
          "gateway.fallback.committed",
          "gateway.fallback.transport_changes",
          "proxy.repeated_commits");

  private static final long HTTP_CLIENT = JavaClients.CLIENT_COUNT + 100L;
  private static final long FALLBACK_CLIENT = HTTP_CLIENT + 1;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(5);
  private static final List<String> BOOKING_KEYS = List.of("booking/0", "booking/1");
  private static final String LOG_KEY = "booking-log";

  private final RunLog log;
  private final DatagramRelay relay;
  private final QuorateClient operator;
  private final Closer resources = Closer.create();
  private final AtomicLong executionCount = new AtomicLong();
  private final Queue<TransactionId> unknownIds = new ConcurrentLinkedQueue<>();
  private final RecordClient http;
  private final RecordClient fallback;

  GatewayClients(
      RunLog log,
      DatagramRelay relay,
      QuorateClient operator,
      GatewayConnector connector,
      URI gateway,
      Invite invite)
      throws IOException {
    this.log = log;
    this.relay = relay;
    this.operator = operator;
    log.getRecorder().declareLedgers(LOG_KEY);
    // The append needs a delegate, which commits although the member gets no reply.
    Invite member =
        new CredentialIssuer(invite)
            .createMemberInvite(
                "phone",
                List.of(
                    Permission.parse("read,write:booking/*"),
                    Permission.parse("append:" + LOG_KEY)),
                null);
    http = connector.connectHttp(member, gateway);
    resources.register(http::close);
    List<String> addresses = new ArrayList<>(member.getBootstrapAddresses());
    addresses.add(0, relay.getMarkerAddress());
    fallback = connector.connectFallback(member.withBootstrapAddresses(addresses), gateway);
    resources.register(fallback::close);
  }

  void runHttpBooking(Random random) {
    runBooking(HTTP_CLIENT, http, "http", random, () -> {});
  }

  /** Loses UDP between a function and its commit, or returns to UDP there. */
  void runFallbackBooking(Random random) {
    boolean losesUdp = random.nextInt(3) == 0;
    runBooking(
        FALLBACK_CLIENT,
        fallback,
        "fallback",
        random,
        () -> {
          if (relay.setMarkedClientsBlocked(losesUdp) != losesUdp) {
            log.addCount("gateway.fallback.transport_changes", 1);
            if (!losesUdp) {
              fallback.handleNetworkChange();
            }
          }
        });
  }

  /** Resolves the unknown results. The load and the faults must have ended. */
  void resolveUnknownIds() {
    for (TransactionId id : unknownIds) {
      log.waitUntil("an outcome of " + id, RESOLUTION_TIMEOUT, () -> resolveId(id));
    }
  }

  void auditRecords() {
    long startMicros = log.getMicros();
    log.getRecorder()
        .recordAudit(
            startMicros,
            operator.getSnapshot(
                Stream.concat(BOOKING_KEYS.stream(), Stream.of(LOG_KEY)).toList()));
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void runBooking(
      long clientNumber,
      RecordClient client,
      String clientKind,
      Random random,
      Runnable beforeCommit) {
    RunLog.sleepMillis(random.nextInt(300));
    String key = BOOKING_KEYS.get(random.nextInt(BOOKING_KEYS.size()));
    TransactionId id = client.createTransactionId();
    CallRecorder call = log.getRecorder().startCall(clientNumber, id);
    TransactionResult result =
        client
            .withTimeout(CALL_TIMEOUT)
            .runTransaction(
                id,
                transaction -> {
                  executeBooking(call, key, transaction);
                  beforeCommit.run();
                });
    call.finishWithResult(result);
    log.addCount("gateway." + clientKind + "." + CallResult.fromResult(result), 1);
    if (result instanceof TransactionResult.Unknown && !resolveId(id)) {
      unknownIds.add(id);
    }
  }

  private void executeBooking(CallRecorder call, String key, Transaction transaction) {
    call.startExecution();
    call.recordReads(transaction.getAll(List.of(key)));
    String value = "<" + executionCount.incrementAndGet() + ">";
    call.recordRequest(
        TransactionRequest.newBuilder().put(key, value).append(LOG_KEY, value).build());
    transaction.put(key, value);
    transaction.append(LOG_KEY, value);
  }

  /** {@link SettlementWatcher} checks the deadlines, so an unanswered resolution is left out. */
  private boolean resolveId(TransactionId id) {
    long startMicros = log.getMicros();
    Outcome outcome = operator.resolveOutcome(id);
    if (outcome != Outcome.UNKNOWN) {
      log.getRecorder().recordResolution(RunLog.HARNESS_CLIENT, id, startMicros, outcome);
    }
    return outcome != Outcome.UNKNOWN;
  }
}
