package org.quorate.client;

import com.google.common.collect.Iterables;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;

/** Measures the round trips of an import's link for its {@link ImportWindow}. */
final class ImportProbes {
  static final long INTERVAL_MILLIS = 50;

  /** The first probes are sent faster, so that the jitter is known before the first write. */
  static final int INITIAL_COUNT = 16;

  private static final long INITIAL_INTERVAL_MILLIS = 10;

  private static final long TIMEOUT_MILLIS = 2_000;

  /** The first of several replies shows the local link's delay, and not that of a busy node. */
  private static final int PROBED_NODE_COUNT = 3;

  private final ImportWindow window;
  private volatile boolean isClosed;
  private long sentCount;

  /** Starts probing through {@code connection}. */
  ImportProbes(ClientConnection connection, ImportWindow window) {
    this.window = window;
    var unused =
        connection.startOperation(
            false,
            (session, callback) -> {
              sendProbes(session.getContext());
              callback.accept(true);
            });
  }

  void close() {
    isClosed = true;
  }

  private void sendProbes(PeerContext context) {
    if (isClosed) {
      return;
    }
    ShardRoute route = context.routes().findRoute(0);
    boolean isInitial = route != null && sentCount++ < INITIAL_COUNT;
    context.schedule(
        isInitial ? INITIAL_INTERVAL_MILLIS : INTERVAL_MILLIS, () -> sendProbes(context));
    if (route == null) {
      context.resolver().resolveRoute(0, 0, () -> {});
      return;
    }
    long startMillis = context.getMonotonicMillis();
    boolean wasIdle = window.isIdle();
    long requestId =
        context
            .requester()
            .registerHandler(
                (sender, reply) -> {
                  context.requester().unregisterHandler(reply.getRequestId());
                  long nowMillis = context.getMonotonicMillis();
                  window.addSample(
                      nowMillis - startMillis,
                      nowMillis,
                      isInitial || (wasIdle && window.isIdle()));
                });
    context.schedule(TIMEOUT_MILLIS, () -> context.requester().unregisterHandler(requestId));
    for (Peer owner : Iterables.limit(route.owners(), PROBED_NODE_COUNT)) {
      context.send(
          owner,
          Message.newBuilder()
              .setRequestId(requestId)
              .setRouteRequest(RouteRequest.getDefaultInstance()));
    }
  }
}
