package org.quorate.client.http;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.RepeatedCalls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the requests of one call under its ID, and tells its own commit from an earlier call's. */
final class HttpCommit {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpCommit.class);

  private final Gateways gateways;
  private final HttpWatches watches;
  private final TransactionId id;
  private final BooleanSupplier isOnlyCall;
  private boolean hasUnansweredRequest;

  HttpCommit(Gateways gateways, HttpWatches watches, TransactionId id, BooleanSupplier isOnlyCall) {
    this.gateways = gateways;
    this.watches = watches;
    this.id = id;
    this.isOnlyCall = isOnlyCall;
  }

  /** Returns whether a request of this call may have committed without saying so. */
  boolean hasUnansweredRequest() {
    return hasUnansweredRequest;
  }

  /** Returns the result, or null if {@code request} is a function's and has a stale read. */
  @Nullable TransactionResult sendRequest(
      TransactionRequest request, boolean isFromFunction, long timeoutMillis) {
    Set<String> keys =
        Sets.union(request.getWrites().keySet(), request.getExpectedVersions().keySet());
    // Only a function's request may be empty.
    String target =
        "transactions/" + id + (isFromFunction || keys.isEmpty() ? "?function=true" : "");
    GatewayCall<Optional<TransactionResult>> call =
        new GatewayCall<>(
            gateways,
            new GatewayRequest("PUT", target, ApiJson.encodeRequest(request)),
            answer ->
                isFromFunction && answer.findString("stale_key") != null
                    ? Optional.empty()
                    : Optional.of(ApiJson.decodeResult(answer, id)));
    Optional<Optional<TransactionResult>> answer;
    try {
      answer = call.tryFetchAnswer(timeoutMillis);
    } catch (RuntimeException rejection) {
      if (!hasUnansweredRequest && !call.isRepeated()) {
        throw rejection;
      }
      return RepeatedCalls.handleRejection(id, rejection);
    }
    hasUnansweredRequest |= call.isRepeated();
    if (!answer.isPresent()) {
      LOGGER.warn("The outcome of transaction {} is unknown: {}", id, call.getProblem());
      return new TransactionResult.Unknown(id);
    }
    TransactionResult result = answer.get().orElse(null);
    if (!(result instanceof TransactionResult.Committed committed)) {
      return result;
    }
    watches.observeCommit(committed.byEarlierCall() ? null : request);
    return committed.byEarlierCall() ? createFoundCommit() : committed;
  }

  /** Returns the result of a call that has found its ID committed. */
  TransactionResult createFoundCommit() {
    return new TransactionResult.Committed(
        id, /* byEarlierCall= */ !(hasUnansweredRequest && isOnlyCall.getAsBoolean()));
  }
}
