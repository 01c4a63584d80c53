package org.quorate.protocol.transaction;

/**
 * Receives the events of one call, on the event loop. It has one method, so that a listener which
 * forwards to another cannot omit a kind of event.
 */
@FunctionalInterface
public interface CallListener {
  /** Ignores every event. */
  CallListener NONE = event -> {};

  /** Handles {@code event}, and ignores the kinds that are of no interest. */
  void handleEvent(CallEvent event);
}
