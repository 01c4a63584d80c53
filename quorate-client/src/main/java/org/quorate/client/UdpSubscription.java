package org.quorate.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.watch.KeyWatch;

/** Passes the events of a {@link KeyWatch} from the event loop to a watch. */
final class UdpSubscription implements ClientTransport.Subscription {
  private final ClientConnection connection;
  private final ClientTransport.WatchEvents events;
  private final KeyWatch keyWatch;

  /** Subscribes. A snapshot has no records if its downloads would exceed {@code maxValueBytes}. */
  static UdpSubscription openSubscription(
      ClientConnection connection,
      List<String> keys,
      @Nullable Staleness staleness,
      int maxValueBytes,
      ClientTransport.WatchEvents events) {
    CompletableFuture<Optional<UdpSubscription>> subscription =
        connection.startOperation(
            Optional.empty(),
            (session, callback) ->
                callback.accept(
                    Optional.of(
                        new UdpSubscription(
                            connection, session, keys, staleness, maxValueBytes, events))));
    return ClientConnection.waitForResult(subscription)
        .orElseThrow(ClientConnection::createClosedError);
  }

  private UdpSubscription(
      ClientConnection connection,
      ClientSession session,
      List<String> keys,
      @Nullable Staleness staleness,
      int maxValueBytes,
      ClientTransport.WatchEvents events) {
    this.connection = connection;
    this.events = events;
    keyWatch =
        session.startWatch(
            keys,
            staleness,
            new KeyWatch.Listener() {
              @Override
              public void handleSnapshot(Map<String, VersionedValue> records, Runnable onConsumed) {
                events.offerSnapshot(
                    listener -> deliverSnapshot(() -> listener.accept(records), onConsumed));
              }

              @Override
              public void handleState(WatchState state) {
                events.reportState(state);
              }
            });
    keyWatch.limitValueBytes(maxValueBytes);
    connection.getSubscriptions().add(this);
  }

  /** Called on the event loop. */
  void reportFailure(CredentialException error) {
    keyWatch.close();
    events.reportFailure(error);
  }

  @Override
  public void close() {
    connection.executeTask(
        () -> {
          keyWatch.close();
          connection.getSubscriptions().remove(this);
        });
  }

  /** The client may have read or committed a later version while the snapshot was queued. */
  private boolean deliverSnapshot(Runnable listenerCall, Runnable onConsumed) {
    if (keyWatch.isSuperseded()) {
      connection.executeTask(keyWatch::discardSnapshot);
      return false;
    }
    listenerCall.run();
    connection.executeTask(onConsumed);
    return true;
  }
}
