package org.quorate.protocol.routing;

import java.util.Collection;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;

/** Fills a {@link RouteCache} from the network. */
public interface RouteResolver {
  /**
   * Looks for a route of {@code position} that is newer than {@code knownEpoch} (0 for any), and
   * adds it to the cache. Runs {@code callback} in a later task once a lookup has ended, whether or
   * not it found one, or never if requests are shed or no node answers a client. Concurrent calls
   * share their lookups.
   */
  void resolveRoute(long position, long knownEpoch, Runnable callback);

  /** Passes whether the network time is known. A node always knows it, from its DHT traffic. */
  default void synchronizeClock(long timeoutMillis, Consumer<Boolean> callback) {
    callback.accept(true);
  }

  /** Like the other overload; a request for the time also asks for the routes of {@code keys}. */
  default void synchronizeClock(
      Collection<String> keys, long timeoutMillis, Consumer<Boolean> callback) {
    synchronizeClock(timeoutMillis, callback);
  }

  /** Makes the next {@code synchronizeClock} ask a node even if the network time is known. */
  default void invalidateClock() {}

  /** Offers the network time in an owner's reply. A node ignores it, to avoid a feedback loop. */
  default void observeNetworkTime(Peer peer, long networkMillis, long roundTripMillis) {}
}
