package org.quorate.protocol.transaction;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.Route;

/**
 * Raises the import watermark of every shard, by one handoff each. An import may restore the
 * effects of this network's own transactions after their outcomes were lost, so no older ID may
 * lock from then on.
 */
final class ImportWatermark {
  private static final long MIN_POLL_MILLIS = 200;

  private final PeerContext context;
  private final Consumer<Boolean> callback;
  private final long watermarkMillis;
  private final long exportMillis;
  private final Set<Long> pendingShards = new HashSet<>();
  private Timer deadline = Timer.NONE;

  /** Creates an operation that passes whether every shard has confirmed. */
  ImportWatermark(
      PeerContext context, long watermarkMillis, long exportMillis, Consumer<Boolean> callback) {
    this.context = context;
    this.callback = callback;
    this.watermarkMillis = watermarkMillis;
    this.exportMillis = exportMillis;
  }

  void start(long timeoutMillis) {
    deadline =
        context.schedule(
            timeoutMillis,
            () -> {
              pendingShards.clear();
              callback.accept(false);
            });
    addShard(Shards.ROOT);
  }

  private void addShard(long shard) {
    pendingShards.add(shard);
    pollShard(shard);
  }

  private void pollShard(long shard) {
    if (!pendingShards.contains(shard)) {
      return;
    }
    long pollMillis =
        Math.max(context.getSlowRoundTripMillis(), MIN_POLL_MILLIS) + pendingShards.size();
    context.schedule(pollMillis, () -> pollShard(shard));
    long position = Shards.getStart(shard);
    ShardRoute route = context.routes().findRoute(position);
    context.resolver().resolveRoute(position, route == null ? 0 : route.getEpoch(), () -> {});
    if (route == null) {
      return;
    }
    if (Shards.containsShard(route.getShard(), shard)) {
      route.owners().forEach(owner -> callOwner(owner, shard, pollMillis));
    } else {
      pendingShards.remove(shard);
      addShard(2 * shard);
      addShard(2 * shard + 1);
    }
  }

  private void callOwner(Peer owner, long shard, long timeoutMillis) {
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder()
            .setStep(ReviveRequest.Step.MARK_IMPORT)
            .setExportMillis(exportMillis)
            .setConfiguration(
                Configuration.newBuilder()
                    .setRoute(
                        Route.newBuilder()
                            .setShard(shard)
                            .setImportWatermarkMillis(watermarkMillis)));
    context
        .requester()
        .call(
            owner,
            Message.newBuilder().setReviveRequest(request),
            timeoutMillis,
            reply -> {
              if (reply != null
                  && reply.getReviveReply().getResult() == ReviveReply.Result.DONE
                  && pendingShards.remove(shard)
                  && pendingShards.isEmpty()) {
                deadline.cancel();
                callback.accept(true);
              }
            });
  }
}
