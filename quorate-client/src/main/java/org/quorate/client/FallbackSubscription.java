package org.quorate.client;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.protocol.Staleness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A watch's subscription on whichever transport is selected. Thread-safe. */
final class FallbackSubscription implements ClientTransport.Subscription {
  private static final Logger LOGGER = LoggerFactory.getLogger(FallbackSubscription.class);

  private final TransportSelector selector;
  private final List<String> keys;
  private final @Nullable Staleness staleness;
  private final ClientTransport.WatchEvents events;
  private final Consumer<FallbackSubscription> onClose;

  /** Only the latest source's events count. */
  private volatile @Nullable SourceEvents currentEvents;

  /** Used only by deliveries, which never overlap. */
  private Map<String, VersionedValue> deliveredRecords = ImmutableMap.of();

  private volatile boolean isDisconnected;

  // Guarded by this.
  private ClientTransport.Subscription source = () -> {};
  private boolean isClosed;

  FallbackSubscription(
      TransportSelector selector,
      List<String> keys,
      @Nullable Staleness staleness,
      ClientTransport.WatchEvents events,
      Consumer<FallbackSubscription> onClose) {
    this.selector = selector;
    this.keys = keys;
    this.staleness = staleness;
    this.events = events;
    this.onClose = onClose;
  }

  boolean isDisconnected() {
    return isDisconnected;
  }

  /** Subscribes anew, so that the next snapshot is read after this call has started. */
  synchronized void renewSource() {
    ClientTransport transport = selector.findSelected();
    if (isClosed || transport == null) {
      return;
    }
    SourceEvents next = new SourceEvents(transport);
    currentEvents = next;
    source.close();
    try {
      source = transport.openSubscription(keys, staleness, next);
    } catch (CredentialException rejection) {
      events.reportFailure(rejection);
    } catch (IllegalStateException exception) {
      LOGGER.debug("The transport was closed, with the client or by the next selection", exception);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    source.close();
    onClose.accept(this);
  }

  private final class SourceEvents implements ClientTransport.WatchEvents {
    private final ClientTransport transport;

    SourceEvents(ClientTransport transport) {
      this.transport = transport;
    }

    @Override
    public void offerSnapshot(ClientTransport.PendingSnapshot snapshot) {
      if (isCurrent()) {
        // The transport may change during the delivery, which then drops the records.
        events.offerSnapshot(
            listener ->
                isCurrent()
                    && snapshot.deliverSnapshot(records -> deliverChange(records, listener))
                    && isCurrent());
      }
    }

    @Override
    public void reportState(WatchState state) {
      if (isCurrent()) {
        events.reportState(state);
        isDisconnected = state == WatchState.DISCONNECTED;
        if (isDisconnected) {
          selector.reportOutage();
        }
      }
    }

    @Override
    public void reportFailure(CredentialException error) {
      events.reportFailure(error);
    }

    /** A new source starts with the current records, which the listener may have. */
    private void deliverChange(
        Map<String, VersionedValue> records, Consumer<Map<String, VersionedValue>> listener) {
      if (isCurrent() && !records.equals(deliveredRecords)) {
        deliveredRecords = records;
        listener.accept(records);
      }
    }

    private boolean isCurrent() {
      return equals(currentEvents) && !selector.isReplaced(transport);
    }
  }
}
