package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ObjectArrays;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangePage;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.RefusalReason;
import org.quorate.api.StripedCounter;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallDeadline;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.client.Submission;
import org.quorate.client.TimingRecorder;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.http.HttpError.Code;
import org.quorate.gateway.json.CallParser;
import org.quorate.gateway.json.ChangeForms;
import org.quorate.gateway.json.JsonForms;
import org.quorate.gateway.json.KeyListParser;
import org.quorate.gateway.json.TimingForms;
import org.quorate.gateway.json.TransactionParser;
import org.quorate.protocol.PageRequest;

/** The endpoints that map one request to one call of the client. See openapi.json. */
final class ApiEndpoints {
  private static final String KEY = "key";
  private static final String TIMEOUT = "timeout_ms";
  private static final String DEADLINE = "deadline_ms";
  private static final String FUNCTION = "function";
  private static final String ALLOW_EMPTY = "allow_empty";
  private static final String CALL_TAG = "call_tag";
  private static final String TRANSACTION = "transaction";
  private static final String HOLD = "hold_ms";
  private static final String LOCK_HOLDER = "lock_holder";
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  /** The 30 s in which an unknown result settles, less a margin for clocks and for the commit. */
  private static final long MAX_UNDATED_REQUEST_AGE_MILLIS = 25_000;

  private final SnapshotReader snapshots;
  private final RemoteFunctions functions;
  private final Consumer<TransactionResult> onResult;

  /** Tells this gateway from the others behind one URL. */
  private final String lockHolder = Long.toHexString(new SecureRandom().nextLong());

  ApiEndpoints(
      SnapshotReader snapshots, RemoteFunctions functions, Consumer<TransactionResult> onResult) {
    this.snapshots = snapshots;
    this.functions = functions;
    this.onResult = onResult;
  }

  /**
   * Parses the query, and returns the request's distinct keys, of which there must be at least one.
   */
  static List<String> readKeys(Exchange exchange, String... otherParameters) throws IOException {
    if (exchange.getMethod().equals("POST")) {
      exchange.parseQuery(otherParameters);
      return ImmutableSet.copyOf(
              KeyListParser.parseKeys(readJsonBody(exchange, KeyListParser.MAX_INPUT_BYTES)))
          .asList();
    }
    exchange.parseQuery(ObjectArrays.concat(KEY, otherParameters));
    List<String> keys = exchange.getParameters(KEY);
    checkArgument(!keys.isEmpty(), "missing query parameter \"%s\"", KEY);
    return ImmutableSet.copyOf(keys).asList();
  }

  void readSnapshot(Exchange exchange, QuorateClient client) throws IOException {
    List<String> keys =
        readKeys(
            exchange,
            TIMEOUT,
            TRANSACTION,
            CALL_TAG,
            HOLD,
            LOCK_HOLDER,
            StaleReads.MAX_STALENESS,
            StaleReads.MIN_TIMESTAMP);
    checkLockHolder(exchange);
    checkArgument(
        exchange.findParameter(TRANSACTION) == null
            || exchange.findParameter(StaleReads.MAX_STALENESS) == null,
        "%s excludes %s",
        TRANSACTION,
        StaleReads.MAX_STALENESS);
    QuorateClient timedClient = applyTimeout(exchange, StaleReads.applyStaleness(exchange, client));
    if (!sendLockedRecords(exchange, timedClient, keys)) {
      snapshots.readSnapshot(
          timedClient,
          keys,
          records ->
              exchange.sendResponse(
                  200, Exchange.JSON_TYPE, output -> JsonForms.writeRecords(output, records)));
    }
  }

  void readSum(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(
        "counter", "stripes", TIMEOUT, StaleReads.MAX_STALENESS, StaleReads.MIN_TIMESTAMP);
    String name = exchange.findParameter("counter");
    Long stripeCount = findNumber(exchange, "stripes", Limits.MAX_STALE_RECORD_COUNT);
    if (name == null || stripeCount == null) {
      throw new IllegalArgumentException(
          "expected the query parameters \"counter\" and \"stripes\"");
    }
    StripedCounter counter = new StripedCounter(name, stripeCount.intValue());
    snapshots.readSnapshot(
        applyTimeout(exchange, StaleReads.applyStaleness(exchange, client)),
        counter.listKeys(),
        records -> exchange.sendJson(200, JsonForms.formatSum(counter.computeSum(records))));
  }

  /** Here the request would wait for the locks of its own function, and rivals would pass it. */
  private void checkLockHolder(Exchange exchange) {
    String expectedHolder = exchange.findParameter(LOCK_HOLDER);
    if (expectedHolder != null && !expectedHolder.equals(lockHolder)) {
      throw new HttpError(
          Code.MISDIRECTED,
          "%s names another gateway than this one, %s; repeat the request, and omit %s once %s has passed"
              .formatted(LOCK_HOLDER, lockHolder, LOCK_HOLDER, HOLD));
    }
  }

  /** Returns false unless the request asks for read locks and gets them. */
  private boolean sendLockedRecords(Exchange exchange, QuorateClient client, List<String> keys)
      throws IOException {
    String id = exchange.findParameter(TRANSACTION);
    int callTag = parseCallTag(exchange);
    Long holdMillis = findNumber(exchange, HOLD, MAX_TIMEOUT_MILLIS);
    if (id == null) {
      checkArgument(
          callTag == 0 && holdMillis == null, "%s and %s need %s", CALL_TAG, HOLD, TRANSACTION);
      return false;
    }
    Map<String, VersionedValue> records =
        functions.lockRecords(
            client, TransactionId.parse(id), callTag, keys, holdMillis == null ? 0 : holdMillis);
    return records != null
        && snapshots.tryPassRecords(
            records,
            locked ->
                exchange.sendResponse(
                    200,
                    Exchange.JSON_TYPE,
                    output -> JsonForms.writeLockedRecords(output, locked, lockHolder)));
  }

  void listRecords(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery("partition", "limit", "cursor", TIMEOUT);
    String partition = exchange.findParameter("partition");
    if (partition == null) {
      throw new IllegalArgumentException("missing query parameter \"partition\"");
    }
    Long limit = findNumber(exchange, "limit", Limits.MAX_PAGE_RECORD_COUNT);
    PageRequest request =
        new PageRequest(
            partition,
            limit == null ? Limits.MAX_PAGE_RECORD_COUNT : limit.intValue(),
            exchange.findParameter("cursor"));
    try (MemoryBudget.Reservation reservation = snapshots.createReservation()) {
      RecordPage page =
          SnapshotReader.readPage(applyTimeout(exchange, client), request, reservation);
      exchange.sendResponse(200, Exchange.JSON_TYPE, output -> JsonForms.writePage(output, page));
    }
  }

  void readChanges(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT);
    ChangeForms.Query query =
        ChangeForms.parseQuery(readJsonBody(exchange, ChangeForms.MAX_QUERY_BYTES));
    try (MemoryBudget.Reservation reservation = snapshots.createReservation()) {
      ChangePage page =
          SnapshotReader.readChanges(applyTimeout(exchange, client), query, reservation);
      exchange.sendResponse(200, Exchange.JSON_TYPE, output -> ChangeForms.writePage(output, page));
    }
  }

  void locateKey(Exchange exchange, QuorateClient client) throws IOException {
    List<String> keys = readKeys(exchange, TIMEOUT);
    checkArgument(keys.size() == 1, "expected one key, got %s", keys.size());
    String key = keys.get(0);
    exchange.sendJson(
        200, JsonForms.formatLocation(key, applyTimeout(exchange, client).locate(key)));
  }

  /** The caller may use the ID at another gateway, so this client must not assume it unused. */
  void createId(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT);
    exchange.sendJson(
        200, JsonForms.formatId(applyTimeout(exchange, client).createPortableTransactionId()));
  }

  void readTime(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT);
    exchange.sendJson(200, JsonForms.formatTime(applyTimeout(exchange, client).getNetworkTime()));
  }

  void describeNetwork(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT);
    boolean isRestored = CallerClients.checkRestored(applyTimeout(exchange, client));
    exchange.sendJson(200, JsonForms.formatFields(Map.of("restored", isRestored)));
  }

  void commitWithNewId(Exchange exchange, QuorateClient client) throws IOException {
    // A browser sends Origin with every POST, and resends the request if its connection breaks.
    if (exchange.getHeader("Origin") != null) {
      throw new HttpError(
          Code.FORBIDDEN,
          "refused POST %1$s with an Origin header, because a browser may send it twice; use POST /v1/ids, and then PUT %1$s/ID"
              .formatted(exchange.getPath()));
    }
    exchange.parseQuery(TIMEOUT);
    Submission request = readSubmission(exchange);
    QuorateClient timedClient = applyTimeout(exchange, client);
    TimingRecorder timings = new TimingRecorder();
    TransactionId id = timedClient.createTransactionId(request.listWrittenKeys());
    commitRequest(exchange, timedClient, id, request, timings);
  }

  void commitWithGivenId(Exchange exchange, QuorateClient client) throws IOException {
    TransactionId id = parseId(exchange);
    if (isProcedureCall(exchange)) {
      exchange.parseQuery(TIMEOUT, DEADLINE, CALL_TAG);
    } else {
      exchange.parseQuery(TIMEOUT, FUNCTION, DEADLINE, ALLOW_EMPTY, CALL_TAG, LOCK_HOLDER);
    }
    Submission request = readSubmission(exchange);
    checkLockHolder(exchange);
    QuorateClient timedClient = applyTimeout(exchange, client);
    CallDeadline timeout = new CallDeadline(timedClient.getTimeout().toMillis());
    Long deadlineMillis = parseDeadline(exchange);
    Long nowMillis = DeadlineClock.tryReadMillis(timedClient);
    QuorateClient remainingClient =
        client.withTimeout(Duration.ofMillis(Math.max(timeout.getRemainingMillis(), 1)));
    // Without a deadline, only the ID's date bounds the time since the request was sent.
    long endMillis =
        deadlineMillis != null
            ? deadlineMillis
            : id.getCreationMillis() + MAX_UNDATED_REQUEST_AGE_MILLIS;
    if (nowMillis == null || (deadlineMillis == null && nowMillis >= endMillis)) {
      resolveRequest(exchange, remainingClient, id, request);
      return;
    }
    commitRequest(
        exchange,
        applyDeadline(remainingClient, nowMillis, endMillis),
        id,
        request,
        new TimingRecorder());
  }

  private void resolveRequest(
      Exchange exchange, QuorateClient client, TransactionId id, Submission request)
      throws IOException {
    TimingRecorder timings = new TimingRecorder();
    TransactionResult result =
        CallerClients.resolveRequest(
            client, id, parseCallTag(exchange), request, exchange.getFlag(FUNCTION), timings);
    exchange.setHeader("Server-Timing", TimingForms.formatHeader(timings.getTimings(id)));
    sendResult(
        exchange,
        result instanceof TransactionResult.Refused
            ? new TransactionResult.Refused(
                id,
                RefusalReason.ABORTED,
                "the transaction ID is over %s ms old, and the request has no %s; retry with a new ID from POST /v1/ids"
                    .formatted(MAX_UNDATED_REQUEST_AGE_MILLIS, DEADLINE))
            : result);
  }

  private void commitRequest(
      Exchange exchange,
      QuorateClient client,
      TransactionId id,
      Submission request,
      TimingRecorder timings)
      throws IOException {
    CallerClients.ExecutionResult execution =
        exchange.getFlag(FUNCTION) && request instanceof Submission.Request writes
            ? functions.commitExecution(
                client, id, parseCallTag(exchange), writes.request(), timings)
            : CallerClients.commitExecution(
                client, id, parseCallTag(exchange), request, /* isFromFunction= */ false, timings);
    exchange.setHeader("Server-Timing", TimingForms.formatHeader(timings.getTimings(id)));
    String staleKey = execution.staleKey();
    if (staleKey == null) {
      sendResult(exchange, execution.result());
    } else {
      exchange.sendJson(
          412,
          JsonForms.formatFields(
              ImmutableMap.of(
                  "id",
                  id.toString(),
                  "outcome",
                  "unknown",
                  "stale_key",
                  staleKey,
                  "can_rerun",
                  true)));
    }
  }

  void peekOutcome(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT);
    TransactionId id = parseId(exchange);
    exchange.sendJson(
        200,
        applyTimeout(exchange, client)
            .tryPeekOutcome(id)
            .map(outcome -> JsonForms.formatOutcome(id, outcome))
            .orElseGet(() -> JsonForms.formatUnavailableOutcome(id)));
  }

  void resolveOutcome(Exchange exchange, QuorateClient client) throws IOException {
    exchange.parseQuery(TIMEOUT, FUNCTION, CALL_TAG, LOCK_HOLDER);
    checkLockHolder(exchange);
    TransactionId id = parseId(exchange);
    QuorateClient timedClient = applyTimeout(exchange, client);
    int callTag = parseCallTag(exchange);
    if (!exchange.getFlag(FUNCTION)) {
      checkArgument(callTag == 0, "%s needs %s=true", CALL_TAG, FUNCTION);
      sendOutcome(exchange, id, timedClient.resolveOutcome(id));
      return;
    }
    CallerClients.ExecutionResult execution =
        functions.commitExecution(
            timedClient, id, callTag, /* request= */ null, new TimingRecorder());
    if (callTag != 0 && execution.result() instanceof TransactionResult.Committed committed) {
      exchange.sendJson(
          200,
          JsonForms.formatFields(
              ImmutableMap.of(
                  "id",
                  id.toString(),
                  "outcome",
                  "committed",
                  "by_earlier_call",
                  committed.byEarlierCall())));
    } else {
      sendOutcome(exchange, id, execution.getOutcome());
    }
  }

  private static void sendOutcome(Exchange exchange, TransactionId id, Outcome outcome)
      throws IOException {
    int status =
        switch (outcome) {
          case COMMITTED, ABORTED -> 200;
          case EXPIRED -> 410;
          case UNKNOWN -> 504;
        };
    exchange.sendJson(status, JsonForms.formatOutcome(id, outcome));
  }

  private void sendResult(Exchange exchange, TransactionResult result) throws IOException {
    onResult.accept(result);
    exchange.sendJson(getStatusCode(result), JsonForms.formatResult(result));
  }

  private static int getStatusCode(TransactionResult result) {
    if (result instanceof TransactionResult.Refused refused) {
      return switch (refused.reason()) {
        case CONFLICT, ABORTED -> 409;
        case GUARD, DECLINED -> 422;
        case FORBIDDEN -> 403;
        case UNAVAILABLE -> 503;
      };
    }
    if (result instanceof TransactionResult.Committed) {
      return 200;
    }
    return result instanceof TransactionResult.Expired ? 410 : 504;
  }

  /** No HTML form can send JSON's media type, so this check also stops cross-site forms. */
  private static byte[] readJsonBody(Exchange exchange, int maxBytes) throws IOException {
    String type = exchange.getHeader("Content-Type");
    if (type == null || !type.matches("(?i)application/json\\s*(;.*)?")) {
      throw new HttpError(
          Code.UNSUPPORTED_MEDIA_TYPE,
          "Content-Type must be application/json, got " + (type == null ? "none" : type));
    }
    return exchange.readBody(maxBytes);
  }

  private static boolean isProcedureCall(Exchange exchange) {
    return exchange.getPath().startsWith("/v1/calls");
  }

  private static Submission readSubmission(Exchange exchange) throws IOException {
    return isProcedureCall(exchange)
        ? new Submission.Procedure(
            CallParser.parseCall(readJsonBody(exchange, CallParser.MAX_INPUT_BYTES)))
        : new Submission.Request(readTransaction(exchange));
  }

  private static TransactionRequest readTransaction(Exchange exchange) throws IOException {
    byte[] body = readJsonBody(exchange, TransactionParser.MAX_INPUT_BYTES);
    return TransactionParser.parseTransaction(
        new ByteArrayInputStream(body),
        /* mayBeEmpty= */ exchange.getFlag(ALLOW_EMPTY) || exchange.getFlag(FUNCTION));
  }

  /** Parses the ID in /v1/transactions/{id}. */
  static TransactionId parseId(Exchange exchange) {
    return TransactionId.parse(Splitter.on('/').splitToList(exchange.getPath()).get(3));
  }

  private static int parseCallTag(Exchange exchange) {
    Long callTag = findNumber(exchange, CALL_TAG, CallerClients.MAX_CALL_TAG);
    return callTag == null ? 0 : callTag.intValue();
  }

  private static @Nullable Long parseDeadline(Exchange exchange) {
    String text = exchange.findParameter(DEADLINE);
    Long deadlineMillis = text == null ? null : Longs.tryParse(text);
    checkArgument(
        text == null || deadlineMillis != null,
        "%s must be an integer, got \"%s\"",
        DEADLINE,
        text);
    return deadlineMillis;
  }

  /** A request may wait in a proxy or a paused gateway until long after its call has ended. */
  private static QuorateClient applyDeadline(
      QuorateClient client, long nowMillis, long deadlineMillis) {
    long excessMillis = LongMath.saturatedSubtract(nowMillis, deadlineMillis);
    if (excessMillis >= 0) {
      throw new HttpError(
          Code.REQUEST_TIMEOUT,
          "%s passed %s ms ago by the gateway's clock".formatted(DEADLINE, excessMillis));
    }
    return client.withTimeout(
        Duration.ofMillis(-Math.max(excessMillis, -client.getTimeout().toMillis())));
  }

  private static QuorateClient applyTimeout(Exchange exchange, QuorateClient client) {
    Long millis = findNumber(exchange, TIMEOUT, MAX_TIMEOUT_MILLIS);
    return millis == null ? client : client.withTimeout(Duration.ofMillis(millis));
  }

  /** Returns the parameter {@code name}, which is from 1 to {@code maxValue}, or null. */
  private static @Nullable Long findNumber(Exchange exchange, String name, long maxValue) {
    String text = exchange.findParameter(name);
    Long number = text == null ? null : Longs.tryParse(text);
    checkArgument(
        text == null || (number != null && number >= 1 && number <= maxValue),
        "%s must be from 1 to %s, got \"%s\"",
        name,
        maxValue,
        text);
    return number;
  }
}
