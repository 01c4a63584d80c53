package org.quorate.client;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangePage;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.Principal;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.transaction.MemberRights;

/**
 * Runs each call on the transport that a {@link TransportSelector} has chosen, and repeats it on
 * the next one if a change cuts it off. A repeated transaction has the same ID, so it applies once.
 */
final class FallbackTransport implements ClientTransport {
  /** Starts a call on one transport. */
  private interface Call<T> {
    CompletableFuture<T> startCall(ClientTransport transport, long timeoutMillis);
  }

  private final Principal principal;
  private final String networkId;
  private final ClientTransport fallback;
  private final TransportSelector selector;
  private final Set<FallbackSubscription> subscriptions = ConcurrentHashMap.newKeySet();

  FallbackTransport(Invite invite, ClientTransport fallback, ClientOptions options)
      throws IOException {
    principal = invite.getPrincipal();
    networkId = invite.getNetworkId();
    this.fallback = fallback;
    selector =
        new TransportSelector(
            invite,
            fallback,
            options,
            this::renewSubscriptions,
            () -> Iterables.any(subscriptions, FallbackSubscription::isDisconnected));
    selector.startSelection();
  }

  boolean isUsingFallback() {
    return fallback.equals(selector.findSelected());
  }

  @Override
  public String getNetworkId() {
    return networkId;
  }

  @Override
  public void checkRecordAccess() {
    checkCallable();
    MemberRights.checkRecordAccess(principal);
  }

  @Override
  public boolean canRead(String key) {
    return MemberRights.canRead(principal, Keys.encodeKey(key));
  }

  @Override
  public CompletableFuture<TransactionId> startIdCreation(List<String> keys, long timeoutMillis) {
    return startCall((transport, millis) -> transport.startIdCreation(keys, millis), timeoutMillis);
  }

  @Override
  public CompletableFuture<TransactionId> startPortableIdCreation(long timeoutMillis) {
    return startCall(ClientTransport::startPortableIdCreation, timeoutMillis);
  }

  @Override
  public CompletableFuture<Instant> startTimeRead(long timeoutMillis) {
    return startCall(ClientTransport::startTimeRead, timeoutMillis);
  }

  @Override
  public ObservedTimestamp getObserved() {
    return fallback.getObserved();
  }

  @Override
  public CompletableFuture<Map<String, VersionedValue>> startSnapshot(
      List<String> keys, @Nullable Staleness staleness, long timeoutMillis) {
    return startCall(
        (transport, millis) -> transport.startSnapshot(keys, staleness, millis), timeoutMillis);
  }

  @Override
  public CompletableFuture<ChangePage> startChangeRead(
      @Nullable ChangeCursor cursor, String prefix, long timeoutMillis) {
    return startCall(
        (transport, millis) -> transport.startChangeRead(cursor, prefix, millis), timeoutMillis);
  }

  @Override
  public CompletableFuture<RecordPage> startPageRead(PageRequest request, long timeoutMillis) {
    return startCall(
        (transport, millis) -> transport.startPageRead(request, millis), timeoutMillis);
  }

  @Override
  public CompletableFuture<TransactionResult> startCommit(
      TransactionId id,
      int callTag,
      Submission request,
      TimingRecorder timings,
      long timeoutMillis) {
    TransactionResult unknown = new TransactionResult.Unknown(id);
    AtomicBoolean hasStarted = new AtomicBoolean();
    return startCall(
        (transport, millis) -> {
          if (hasStarted.getAndSet(true)) {
            return transport
                .startCommit(id, callTag, request, timings, millis)
                .exceptionally(error -> RepeatedCalls.handleRejection(id, error));
          }
          CallDeadline deadline = new CallDeadline(millis);
          transport.checkOwnId(id, millis);
          return transport
              .startCommit(id, callTag, request, timings, deadline.getRemainingMillis())
              .thenApply(selector::observeRefusal);
        },
        timeoutMillis,
        unknown);
  }

  @Override
  public FunctionCall startFunction(
      TransactionId id,
      int callTag,
      @Nullable Supplier<TransactionId> idSource,
      TimingRecorder timings,
      long timeoutMillis) {
    return new FallbackFunctionCall(this, selector, id, callTag, idSource, timings, timeoutMillis);
  }

  @Override
  public CompletableFuture<Optional<TransactionResult>> startRepeatedExecution(
      TransactionId id,
      int callTag,
      TransactionRequest request,
      TimingRecorder timings,
      long timeoutMillis) {
    return startCall(
        (transport, millis) ->
            transport.startRepeatedExecution(id, callTag, request, timings, millis),
        timeoutMillis,
        Optional.of(new TransactionResult.Unknown(id)));
  }

  @Override
  public CompletableFuture<Outcome> startResolution(TransactionId id, long timeoutMillis) {
    return startCall(
        (transport, millis) -> transport.startResolution(id, millis),
        timeoutMillis,
        Outcome.UNKNOWN);
  }

  @Override
  public CompletableFuture<Outcome> startStoredResolution(TransactionId id, long timeoutMillis) {
    return startCall(
            (transport, millis) -> resolveStoredId(transport, id, millis),
            timeoutMillis,
            Optional.<Outcome>empty())
        .thenApply(outcome -> outcome.orElse(Outcome.UNKNOWN));
  }

  /** The result is empty without an answer. The ID of another member is answered as unknown. */
  private CompletableFuture<Optional<Outcome>> resolveStoredId(
      ClientTransport transport, TransactionId id, long timeoutMillis) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    return transport
        .startStoredResolution(id, timeoutMillis)
        .thenApply(
            outcome ->
                outcome == Outcome.UNKNOWN
                        && (deadline.isExpired() || selector.isReplaced(transport))
                    ? Optional.empty()
                    : Optional.of(outcome));
  }

  @Override
  public CompletableFuture<Optional<Outcome>> startOutcomeRead(
      TransactionId id, long timeoutMillis) {
    return startCall(
        (transport, millis) -> transport.startOutcomeRead(id, millis),
        timeoutMillis,
        Optional.empty());
  }

  @Override
  public CompletableFuture<Optional<Boolean>> startRestoreCheck(long timeoutMillis) {
    return startCall(ClientTransport::startRestoreCheck, timeoutMillis, Optional.empty());
  }

  @Override
  public CompletableFuture<KeyLocation> startLookup(String key, long timeoutMillis) {
    return startCall((transport, millis) -> transport.startLookup(key, millis), timeoutMillis);
  }

  @Override
  public Subscription openSubscription(
      List<String> keys, @Nullable Staleness staleness, WatchEvents events) {
    MemberRights.checkReadable(principal, keys);
    Limits.checkWatchCount(subscriptions.size());
    FallbackSubscription subscription =
        new FallbackSubscription(selector, keys, staleness, events, subscriptions::remove);
    subscriptions.add(subscription);
    subscription.renewSource();
    return subscription;
  }

  @Override
  public void handleNetworkChange() {
    selector.handleNetworkChange();
  }

  @Override
  public boolean isClosed() {
    return selector.isClosed();
  }

  @Override
  public void close(long timeoutMillis) {
    selector.close(timeoutMillis);
  }

  private <T> CompletableFuture<T> startCall(Call<T> call, long timeoutMillis) {
    return startCall(call, timeoutMillis, /* unansweredResult= */ null);
  }

  /** Without an answer, {@code call} has {@code unansweredResult}, or throws if that is null. */
  private <T> CompletableFuture<T> startCall(
      Call<T> call, long timeoutMillis, @Nullable T unansweredResult) {
    return AsyncCalls.supplyInBackground(
        () -> selector.runStep(() -> runCall(call, timeoutMillis, unansweredResult)));
  }

  private <T> T runCall(Call<T> call, long timeoutMillis, @Nullable T unansweredResult) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    for (ClientTransport transport = selector.awaitSelected(deadline);
        transport != null;
        transport = selector.awaitSelected(deadline)) {
      try {
        T result =
            ClientConnection.waitForResult(
                call.startCall(transport, deadline.getRemainingMillis()));
        if (!result.equals(unansweredResult) || !selector.awaitReplacement(transport, deadline)) {
          observeResult(transport);
          return result;
        }
      } catch (UnavailableException exception) {
        if (!selector.awaitReplacement(transport, deadline)) {
          throw exception;
        }
      }
    }
    if (unansweredResult != null) {
      return unansweredResult;
    }
    throw new UnavailableException(
        isClosed()
            ? "no answer before the client was closed"
            : selector.explainProblem(
                "neither a node nor a gateway served the call within the timeout of "
                    + timeoutMillis
                    + " ms"));
  }

  /** The watches' transport does not know what a call on its predecessor has read or committed. */
  void observeResult(ClientTransport transport) {
    if (selector.isReplaced(transport)) {
      renewSubscriptions();
    }
  }

  private void renewSubscriptions() {
    subscriptions.forEach(FallbackSubscription::renewSource);
  }
}
