package org.quorate.client;

import com.google.common.collect.Iterables;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.transport.QueueDetector;

/**
 * How many batches an import may have in flight. An import has dozens of connections, whose
 * congestion windows together would displace other traffic, so it shrinks while its link has a
 * queue.
 */
final class ImportWindow {
  private static final double MIN_BATCH_COUNT = 0.25;
  private static final double MAX_BATCH_COUNT = 32;
  private static final long PROBE_INTERVAL_MILLIS = 50;
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;
  private static final int PROBES_PER_ROUND = 4;

  /** Has no term for jitter, which the import's own bursts would inflate. */
  private static final long MAX_QUEUE_DELAY_MILLIS = 30;

  /** The first of several replies shows the local link's delay, and not that of a busy node. */
  private static final int PROBED_NODE_COUNT = 3;

  private final QueueDetector detector = new QueueDetector();
  private volatile double batchCount = 8;
  private volatile boolean isClosed;
  private long sampleCount;
  private long roundMinMillis = Long.MAX_VALUE;

  /** Starts probing through {@code connection}. */
  ImportWindow(ClientConnection connection) {
    var unused =
        connection.startOperation(
            false,
            (session, callback) -> {
              sendProbes(session.getContext());
              callback.accept(true);
            });
  }

  /** Returns the limit. Below 1 it is the part of the time for which one batch may be in flight. */
  double getBatchCount() {
    return batchCount;
  }

  void close() {
    isClosed = true;
  }

  private void sendProbes(PeerContext context) {
    if (isClosed) {
      return;
    }
    context.schedule(PROBE_INTERVAL_MILLIS, () -> sendProbes(context));
    ShardRoute route = context.routes().findRoute(0);
    if (route == null) {
      context.resolver().resolveRoute(0, 0, () -> {});
      return;
    }
    long startMillis = context.getMonotonicMillis();
    long requestId =
        context
            .requester()
            .registerHandler(
                (sender, reply) -> {
                  context.requester().unregisterHandler(reply.getRequestId());
                  addSample(startMillis, context.getMonotonicMillis());
                });
    context.schedule(PROBE_TIMEOUT_MILLIS, () -> context.requester().unregisterHandler(requestId));
    for (Peer owner : Iterables.limit(route.owners(), PROBED_NODE_COUNT)) {
      context.send(
          owner,
          Message.newBuilder()
              .setRequestId(requestId)
              .setRouteRequest(RouteRequest.getDefaultInstance()));
    }
  }

  private void addSample(long startMillis, long nowMillis) {
    detector.addSample(nowMillis - startMillis, nowMillis);
    roundMinMillis = Math.min(roundMinMillis, nowMillis - startMillis);
    if (++sampleCount % PROBES_PER_ROUND == 0) {
      double next =
          batchCount
              * (detector.computeQueueDelayMillis(roundMinMillis) > MAX_QUEUE_DELAY_MILLIS
                  ? 0.5
                  : 1.25);
      batchCount = Math.max(MIN_BATCH_COUNT, Math.min(next, MAX_BATCH_COUNT));
      roundMinMillis = Long.MAX_VALUE;
    }
  }
}
