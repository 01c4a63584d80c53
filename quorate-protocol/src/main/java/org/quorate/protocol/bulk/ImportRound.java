package org.quorate.protocol.bulk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ImportReply;
import org.quorate.protocol.wire.ImportRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;

/** Repeats one {@link ImportRequest} until a quorum of every shard is ready. */
final class ImportRound {
  private static final long MIN_POLL_MILLIS = 200;

  private final PeerContext context;
  private final ImportRequest request;
  private final List<Route> floorRoutes;
  private final Consumer<ImportReadiness> callback;
  private final Map<Long, QuorumTally<ImportReply>> pendingShards = new HashMap<>();
  private Timer deadline = Timer.NONE;

  ImportRound(
      PeerContext context,
      ImportRequest request,
      List<Route> floorRoutes,
      Consumer<ImportReadiness> callback) {
    this.context = context;
    this.request = request;
    this.floorRoutes = floorRoutes;
    this.callback = callback;
  }

  void start(long timeoutMillis) {
    deadline = context.schedule(timeoutMillis, () -> finishRound(ImportReadiness.UNAVAILABLE));
    addShard(Shards.ROOT);
  }

  private void addShard(long shard) {
    pendingShards.put(shard, new QuorumTally<>(ImportReply::getIsReady));
    pollShard(shard);
  }

  private void pollShard(long shard) {
    if (!pendingShards.containsKey(shard)) {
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
    context
        .requester()
        .call(
            owner,
            Message.newBuilder()
                .setImportRequest(
                    request.toBuilder()
                        .setShard(shard)
                        .addAllExportedFloors(VersionFloors.listFloors(floorRoutes, shard))),
            timeoutMillis,
            reply -> {
              if (reply != null && reply.hasImportReply()) {
                handleReply(shard, reply.getImportReply());
              }
            });
  }

  private void handleReply(long shard, ImportReply reply) {
    QuorumTally<ImportReply> tally = pendingShards.get(shard);
    if (tally == null || !context.admitVoter(Shards.getStart(shard), reply.getVoter())) {
      return;
    }
    if (!reply.getForeignId().isEmpty()) {
      finishRound(
          new ImportReadiness(
              /* isReady= */ false,
              TransactionId.fromByteArray(reply.getForeignId().toByteArray())));
      return;
    }
    tally.addReply(reply.getVoter(), reply);
    if (tally.hasQuorum()) {
      pendingShards.remove(shard);
      if (pendingShards.isEmpty()) {
        finishRound(ImportReadiness.READY);
      }
    }
  }

  private void finishRound(ImportReadiness readiness) {
    deadline.cancel();
    pendingShards.clear();
    callback.accept(readiness);
  }
}
