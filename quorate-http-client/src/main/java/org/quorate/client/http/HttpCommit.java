package org.quorate.client.http;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallDeadline;
import org.quorate.client.RepeatedCalls;
import org.quorate.client.Submission;
import org.quorate.client.TimingRecorder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the requests of one call under its ID, and tells its own commit from an earlier call's. */
final class HttpCommit {
  /**
   * The answer to a request.
   *
   * @param result null after a stale read
   * @param canRerun whether the gateway has found that no copy of the request has committed
   */
  private record Answer(@Nullable TransactionResult result, boolean canRerun) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpCommit.class);

  private final HttpTransport transport;
  private final Gateways gateways;
  private final CallAffinity affinity;
  private final HttpWatches watches;
  private final TransactionId id;
  private final int callTag;
  private final TimingRecorder timings;

  HttpCommit(
      HttpTransport transport,
      Gateways gateways,
      HttpWatches watches,
      TransactionId id,
      int callTag,
      TimingRecorder timings) {
    this.transport = transport;
    this.gateways = gateways;
    affinity = new CallAffinity(gateways);
    this.watches = watches;
    this.id = id;
    this.callTag = callTag;
    this.timings = timings;
  }

  /** Returns whether another transport has replaced the gateways since the call started. */
  boolean isReplaced() {
    return affinity.isReplaced();
  }

  /** Reads for a function, with locks for {@code holdMillis} unless that is 0. */
  Map<String, VersionedValue> readRecords(List<String> keys, long holdMillis, long timeoutMillis) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    String query =
        holdMillis > 0
            ? "?transaction=" + id + "&call_tag=" + callTag + "&hold_ms=" + holdMillis
            : "";
    HttpTransport.Snapshot snapshot = transport.fetchSnapshot(keys, query, affinity, timeoutMillis);
    affinity.setLockHolder(snapshot.lockHolder(), holdMillis);
    // Rivals wait for the locks, so a locked read waits for no watch.
    watches.observeRead(snapshot.records(), holdMillis > 0 ? 0 : deadline.getRemainingMillis());
    return snapshot.records();
  }

  /** Reads a snapshot that the application does not get, and keeps the locks. */
  Map<String, VersionedValue> fetchRecords(List<String> keys, long timeoutMillis) {
    return transport.fetchSnapshot(keys, /* query= */ "", affinity, timeoutMillis).records();
  }

  /** Returns the result, or null if {@code request} is a function's and has a stale read. */
  @Nullable TransactionResult sendRequest(
      Submission submission, boolean isFromFunction, long timeoutMillis) {
    timings.startGatewayCommit();
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    GatewayCall<Answer> call =
        new GatewayCall<>(
            gateways,
            affinity,
            createRequest(submission, isFromFunction),
            answer ->
                isFromFunction && answer.findString("stale_key") != null
                    ? new Answer(null, answer.isTrue("can_rerun"))
                    : new Answer(ApiJson.decodeResult(answer, id), /* canRerun= */ false));
    Optional<Answer> answer;
    try {
      if (!fetchClock(timeoutMillis)) {
        return new TransactionResult.Unknown(id);
      }
      answer = call.tryFetchAnswer(deadline.getRemainingMillis());
    } catch (RuntimeException rejection) {
      // A proxy may have repeated the request, and a credential can end between the copies.
      if (!call.isRepeated() && !(rejection instanceof CredentialException)) {
        throw rejection;
      }
      return RepeatedCalls.handleRejection(id, rejection);
    }
    if (!answer.isPresent()) {
      LOGGER.warn("The outcome of transaction {} is unknown: {}", id, call.getProblem());
      return new TransactionResult.Unknown(id);
    }
    affinity.setLockHolder(null, /* holdMillis= */ 0);
    TransactionResult result = answer.get().result();
    if (result == null && !answer.get().canRerun()) {
      try {
        return findCommit(deadline);
      } catch (RuntimeException rejection) {
        return RepeatedCalls.handleRejection(id, rejection);
      }
    }
    if (result instanceof TransactionResult.Committed committed) {
      watches.observeCommit(
          !committed.byEarlierCall() && submission instanceof Submission.Request writes
              ? writes.request()
              : null);
    }
    return result;
  }

  private GatewayRequest createRequest(Submission submission, boolean isFromFunction) {
    String target = id + "?call_tag=" + callTag;
    return submission instanceof Submission.Request writes
        ? new GatewayRequest(
            "PUT",
            "transactions/" + target + (isFromFunction ? "&function=true" : "&allow_empty=true"),
            ApiJson.encodeRequest(writes.request()))
        : new GatewayRequest(
            "PUT",
            "calls/" + target,
            ApiJson.encodeCall(((Submission.Procedure) submission).call()));
  }

  /**
   * Returns null if the ID has not committed. A gateway of release 0.3.0 also reports a stale read
   * that a copy of the request has caused.
   */
  private @Nullable TransactionResult findCommit(CallDeadline deadline) {
    Optional<Outcome> outcome = transport.readOutcome(id, deadline.getRemainingMillis());
    if (!outcome.isPresent()) {
      return new TransactionResult.Unknown(id);
    }
    // Only a resolution tells whether the commit has this call's tag.
    return outcome.get() == Outcome.COMMITTED
        ? cancelFunction(new TransactionResult.Unknown(id), deadline.getRemainingMillis())
        : null;
  }

  /**
   * Returns whether a gateway has answered, now or before. A deadline by a fast local clock would
   * let a delayed request commit long after its call has ended.
   */
  private boolean fetchClock(long timeoutMillis) {
    if (gateways.hasClock()) {
      return true;
    }
    GatewayCall<JsonObject> call =
        new GatewayCall<>(gateways, new GatewayRequest("GET", "time"), answer -> answer);
    boolean isAnswered = call.tryFetchAnswer(timeoutMillis).isPresent();
    if (!isAnswered) {
      LOGGER.warn("Transaction {} was not sent: {}", id, call.getProblem());
    }
    return isAnswered;
  }

  /** Ends a function's call without a request. Returns {@code refusal} once the ID is aborted. */
  TransactionResult cancelFunction(TransactionResult refusal, long timeoutMillis) {
    timings.startGatewayCommit();
    GatewayCall.Decoder<TransactionResult> decoder =
        answer ->
            switch (ApiJson.decodeOutcome(answer)) {
              case ABORTED -> refusal;
              case COMMITTED -> ApiJson.decodeResult(answer, id);
              case EXPIRED -> new TransactionResult.Expired(id);
              case UNKNOWN -> throw new IOException("no quorum answered the gateway");
            };
    String target = "transactions/" + id + "/resolve?function=true&call_tag=" + callTag;
    TransactionResult result =
        new GatewayCall<>(gateways, affinity, new GatewayRequest("POST", target), decoder)
            .tryFetchAnswer(timeoutMillis)
            .orElse(new TransactionResult.Unknown(id));
    if (result.isCommitted()) {
      watches.observeCommit(/* request= */ null);
    }
    return result;
  }
}
