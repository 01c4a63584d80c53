package org.quorate.client.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangePage;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallDeadline;
import org.quorate.client.ClientOptions;
import org.quorate.client.ClientTransport;
import org.quorate.client.Submission;
import org.quorate.client.TimingRecorder;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Staleness;

/** Carries a client's calls over version 1 of the HTTP API. */
final class HttpTransport implements ClientTransport {
  /** The answer to a read. {@code lockHolder} names the gateway if it has locked the records. */
  record Snapshot(Map<String, VersionedValue> records, @Nullable String lockHolder) {}

  private final String networkId;
  private final Gateways gateways;
  private final HttpWatches watches = new HttpWatches();

  HttpTransport(List<URI> urls, String invite, ClientOptions options) {
    checkArgument(
        options.localAddress() == null,
        "a client of gateways takes no local address, got %s",
        options.localAddress());
    networkId = Invite.parseNetworkId(invite);
    gateways = new Gateways(urls, invite);
  }

  @Override
  public String getNetworkId() {
    return networkId;
  }

  /** Only a gateway reads the rights in an invite. */
  @Override
  public boolean canRead(String key) {
    return false;
  }

  @Override
  public CompletableFuture<TransactionId> startIdCreation(List<String> keys, long timeoutMillis) {
    return startPortableIdCreation(timeoutMillis);
  }

  @Override
  public CompletableFuture<TransactionId> startPortableIdCreation(long timeoutMillis) {
    return startRequest(
        "POST", "ids", answer -> TransactionId.parse(answer.getString("id")), timeoutMillis);
  }

  @Override
  public CompletableFuture<Instant> startTimeRead(long timeoutMillis) {
    return startRequest(
        "GET", "time", answer -> Instant.ofEpochMilli(answer.getLong("time_ms")), timeoutMillis);
  }

  @Override
  public ObservedTimestamp getObserved() {
    return gateways.getObserved();
  }

  /** Returns the query parameters of a read that starts now with {@code staleness}. */
  static String formatStaleness(Staleness staleness) {
    return "max_staleness_ms="
        + staleness.maxMillis()
        + "&min_timestamp="
        + staleness.observed().getTimestamp();
  }

  @Override
  public CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis) {
    return runInBackground(
        () -> keys.isEmpty() ? ImmutableMap.of() : readSnapshot(keys, staleness, timeoutMillis));
  }

  private Map<String, VersionedValue> readSnapshot(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    Map<String, VersionedValue> records = fetchRecords(keys, staleness, timeoutMillis);
    watches.observeRead(records, deadline.getRemainingMillis());
    return records;
  }

  /** Reads a snapshot, of which the caller has to tell the watches. */
  Map<String, VersionedValue> fetchRecords(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis) {
    String query = staleness == null ? "" : "?" + formatStaleness(staleness);
    return fetchSnapshot(keys, query, new CallAffinity(gateways), timeoutMillis).records();
  }

  /** Like {@link #fetchRecords}, as one of several requests of a call. */
  Snapshot fetchSnapshot(
      List<String> keys, String query, CallAffinity affinity, long timeoutMillis) {
    GatewayRequest request =
        new GatewayRequest("POST", "snapshot" + query, ApiJson.encodeKeys(keys));
    return new GatewayCall<>(
            gateways,
            affinity,
            request,
            answer ->
                new Snapshot(ApiJson.decodeRecords(answer, keys), answer.findString("lock_holder")))
        .fetchAnswer(timeoutMillis);
  }

  @Override
  public CompletableFuture<ChangePage> startChangeRead(
      @Nullable ChangeCursor cursor, String prefix, long timeoutMillis) {
    GatewayRequest request =
        new GatewayRequest("POST", "changes", ApiJson.encodeChangeQuery(cursor, prefix));
    return runInBackground(
        () ->
            new GatewayCall<>(gateways, request, ApiJson::decodeChanges)
                .fetchAnswer(timeoutMillis));
  }

  @Override
  public CompletableFuture<RecordPage> startPageRead(PageRequest request, long timeoutMillis) {
    String target =
        "list?partition="
            + UrlEscapers.urlFormParameterEscaper().escape(request.partition())
            + "&limit="
            + request.limit()
            + (request.cursor() == null ? "" : "&cursor=" + request.cursor());
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    return startRequest("GET", target, ApiJson::decodePage, timeoutMillis)
        .thenApplyAsync(
            page -> {
              watches.observeRead(page.records(), deadline.getRemainingMillis());
              return page;
            },
            Gateways.WORKERS);
  }

  @Override
  public CompletableFuture<TransactionResult> startCommit(
      TransactionId id,
      int callTag,
      Submission request,
      TimingRecorder timings,
      long timeoutMillis) {
    HttpCommit commit = createCommit(id, callTag, timings);
    return runInBackground(
        () ->
            requireNonNull(
                commit.sendRequest(request, /* isFromFunction= */ false, timeoutMillis)));
  }

  @Override
  public FunctionCall startFunction(
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis) {
    return new HttpFunctionCall(id, createCommit(id, callTag, timings), timeoutMillis);
  }

  @Override
  public CompletableFuture<Optional<TransactionResult>> startRepeatedExecution(
      TransactionId id,
      int callTag,
      TransactionRequest request,
      TimingRecorder timings,
      long timeoutMillis) {
    HttpCommit commit = createCommit(id, callTag, timings);
    return runInBackground(
        () ->
            Optional.ofNullable(
                commit.sendRequest(
                    new Submission.Request(request), /* isFromFunction= */ true, timeoutMillis)));
  }

  private HttpCommit createCommit(TransactionId id, int callTag, TimingRecorder timings) {
    return new HttpCommit(this, gateways, watches, id, callTag, timings);
  }

  @Override
  public CompletableFuture<Outcome> startResolution(TransactionId id, long timeoutMillis) {
    return runInBackground(() -> resolveOutcome(id, timeoutMillis));
  }

  @Override
  public CompletableFuture<Outcome> startStoredResolution(TransactionId id, long timeoutMillis) {
    return runInBackground(
        () -> {
          try {
            return resolveOutcome(id, timeoutMillis);
          } catch (IllegalArgumentException | ForbiddenException rejection) {
            // The ID is dated too far ahead, or an earlier invite has created it.
            return Outcome.UNKNOWN;
          }
        });
  }

  private Outcome resolveOutcome(TransactionId id, long timeoutMillis) {
    GatewayCall.Decoder<Outcome> decoder =
        answer -> {
          Outcome outcome = ApiJson.decodeOutcome(answer);
          if (outcome == Outcome.UNKNOWN) {
            throw new IOException("no quorum answered the gateway");
          }
          return outcome;
        };
    String target = "transactions/" + id + "/resolve";
    return fetchOutcome(new GatewayRequest("POST", target), decoder, timeoutMillis)
        .orElse(Outcome.UNKNOWN);
  }

  @Override
  public CompletableFuture<Optional<Outcome>> startOutcomeRead(
      TransactionId id, long timeoutMillis) {
    return runInBackground(() -> readOutcome(id, timeoutMillis));
  }

  Optional<Outcome> readOutcome(TransactionId id, long timeoutMillis) {
    GatewayCall.Decoder<Outcome> decoder =
        answer -> {
          if ("unavailable".equals(answer.findString("reason"))) {
            throw new IOException("no quorum answered the gateway");
          }
          return ApiJson.decodeOutcome(answer);
        };
    return fetchOutcome(new GatewayRequest("GET", "transactions/" + id), decoder, timeoutMillis);
  }

  private Optional<Outcome> fetchOutcome(
      GatewayRequest request, GatewayCall.Decoder<Outcome> decoder, long timeoutMillis) {
    Optional<Outcome> outcome =
        new GatewayCall<>(gateways, request, decoder).tryFetchAnswer(timeoutMillis);
    if (outcome.equals(Optional.of(Outcome.COMMITTED))) {
      watches.observeCommit(/* request= */ null);
    }
    return outcome;
  }

  @Override
  public CompletableFuture<Optional<Boolean>> startRestoreCheck(long timeoutMillis) {
    GatewayCall<Boolean> call =
        new GatewayCall<>(
            gateways,
            new GatewayRequest("GET", "network"),
            answer -> answer.getBoolean("restored"));
    return runInBackground(() -> call.tryFetchAnswer(timeoutMillis));
  }

  @Override
  public CompletableFuture<KeyLocation> startLookup(String key, long timeoutMillis) {
    return startRequest(
        "GET",
        "locate?key=" + UrlEscapers.urlFormParameterEscaper().escape(key),
        ApiJson::decodeLocation,
        timeoutMillis);
  }

  @Override
  public Subscription openSubscription(
      List<String> keys, @Nullable Staleness staleness, WatchEvents events) {
    return new HttpSubscription(this, gateways, watches, keys, staleness, events);
  }

  @Override
  public void handleNetworkChange() {
    gateways.closeConnections();
  }

  @Override
  public void stopRetries() {
    gateways.stopRetries();
  }

  @Override
  public String appendGatewayError(String problem) {
    String error = gateways.findLatestError();
    return error == null ? problem : problem + ". " + error;
  }

  @Override
  public boolean isClosed() {
    return gateways.isClosed();
  }

  @Override
  public void close(long timeoutMillis) {
    gateways.close();
  }

  private <T> CompletableFuture<T> startRequest(
      String method, String target, GatewayCall.Decoder<T> decoder, long timeoutMillis) {
    GatewayCall<T> call = new GatewayCall<>(gateways, new GatewayRequest(method, target), decoder);
    return runInBackground(() -> call.fetchAnswer(timeoutMillis));
  }

  private static <T> CompletableFuture<T> runInBackground(Supplier<T> blockingCall) {
    return CompletableFuture.supplyAsync(blockingCall, Gateways.WORKERS);
  }
}
