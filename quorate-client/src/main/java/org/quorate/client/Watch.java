package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running {@link RecordClient#watch}. Thread-safe. */
public final class Watch implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Watch.class);

  private final ClientTransport transport;
  private final ClientTransport.Subscription subscription;

  /** Runs the calls of both listeners in order, off the event loop. */
  private final Executor listenerCalls;

  /** Accessed only through {@link #listenerCalls}, as are the next three fields. */
  private Consumer<WatchState> stateListener = state -> {};

  private WatchState reportedState = WatchState.CONNECTING;

  /** Whether the latest snapshot was discarded. A connected state then waits for the next one. */
  private boolean isSnapshotDue;

  /** The latest state whose turn in {@link #listenerCalls} has come. */
  private WatchState dequeuedState = WatchState.CONNECTING;

  /** The subscription's latest state. Guarded by this, as is the next field. */
  private WatchState sourceState = WatchState.CONNECTING;

  /** How many states wait in {@link #listenerCalls}. */
  private int queuedStateCount;

  /** Follows {@link #sourceState}, but ends an outage only once its changes are delivered. */
  private volatile WatchState state = WatchState.CONNECTING;

  private volatile boolean isClosed;
  private final CompletableFuture<CredentialException> rejection = new CompletableFuture<>();

  /** Starts the watch, whose listeners run on {@code workers}. */
  Watch(
      ClientTransport transport,
      Consumer<Map<String, VersionedValue>> listener,
      Executor workers,
      Function<ClientTransport.WatchEvents, ClientTransport.Subscription> subscriber) {
    requireNonNull(listener, "listener");
    this.transport = transport;
    listenerCalls = MoreExecutors.newSequentialExecutor(workers);
    subscription =
        subscriber.apply(
            new ClientTransport.WatchEvents() {
              @Override
              public void offerSnapshot(ClientTransport.PendingSnapshot snapshot) {
                callListener(() -> deliverSnapshot(snapshot, listener));
              }

              @Override
              public void reportState(WatchState newState) {
                changeState(newState);
              }

              @Override
              public void reportFailure(CredentialException error) {
                rejection.complete(error);
                changeState(WatchState.DISCONNECTED);
              }
            });
  }

  /**
   * Returns whether the watch currently learns of changes. It stays {@link WatchState#DISCONNECTED}
   * until the listener has got the changes of that outage.
   */
  public WatchState getState() {
    return state;
  }

  /**
   * Passes the current state to {@code listener}, and then each new one. It replaces an earlier
   * state listener. Its calls and those of the snapshot listener never overlap. After an outage, a
   * snapshot with the missed changes precedes {@link WatchState#CONNECTED}.
   */
  public void setStateListener(Consumer<WatchState> listener) {
    requireNonNull(listener, "listener is null");
    callListener(
        () -> {
          stateListener = listener;
          listener.accept(reportedState);
        });
  }

  /**
   * Calls {@code listener} once if the watch ends, or has ended, because the client's credential
   * has expired or was revoked. The state is then {@link WatchState#DISCONNECTED} for good.
   */
  public void addFailureListener(Consumer<CredentialException> listener) {
    requireNonNull(listener, "listener is null");
    var unused = rejection.thenAccept(error -> callListener(() -> listener.accept(error)));
  }

  /**
   * Ends the watch without blocking, so a listener may call it. A listener call that has been
   * dispatched runs to its end. Idempotent.
   */
  @Override
  public void close() {
    isClosed = true;
    subscription.close();
  }

  private void deliverSnapshot(
      ClientTransport.PendingSnapshot snapshot, Consumer<Map<String, VersionedValue>> listener) {
    isSnapshotDue =
        !snapshot.deliverSnapshot(records -> runListener(() -> listener.accept(records)));
    runListener(this::deliverState);
  }

  private synchronized void changeState(WatchState newState) {
    if (sourceState == newState) {
      return;
    }
    sourceState = newState;
    if (state != WatchState.DISCONNECTED) {
      state = newState;
    }
    queuedStateCount++;
    callListener(
        () -> {
          dequeueState(newState);
          deliverState();
        });
  }

  private synchronized void dequeueState(WatchState newState) {
    queuedStateCount--;
    dequeuedState = newState;
  }

  private synchronized void endOutage() {
    if (queuedStateCount == 0 && !isSnapshotDue) {
      state = sourceState;
    }
  }

  private void deliverState() {
    endOutage();
    if (dequeuedState != reportedState
        && (!isSnapshotDue || dequeuedState == WatchState.DISCONNECTED)) {
      reportedState = dequeuedState;
      stateListener.accept(reportedState);
    }
  }

  private void callListener(Runnable call) {
    listenerCalls.execute(() -> runListener(call));
  }

  private void runListener(Runnable call) {
    try {
      if (!isClosed && !transport.isClosed()) {
        call.run();
      }
    } catch (Throwable failure) {
      // Kotlin throws checked exceptions undeclared, and a failed assertion is an Error.
      LOGGER.error("A watch listener failed; the watch continues", failure);
    }
  }
}
