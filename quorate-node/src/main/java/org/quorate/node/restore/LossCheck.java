package org.quorate.node.restore;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.protocol.wire.StatusRequest;

/**
 * Asks the owners that a revival counts as lost. The operator's machine may be the only one that
 * does not reach them, or they may have returned during the merge.
 */
final class LossCheck {
  private static final long TIMEOUT_MILLIS = 4_000;

  private final long shard;
  private final Consumer<Result> onEnd;
  private int pendingCount;
  private boolean hasFoundCopy;

  /**
   * Starts to ask the owners of the lost route of {@code request}, and of later known routes.
   *
   * @param onEnd runs in a later task, once every owner has answered or timed out
   */
  LossCheck(ShardContext context, ReviveRequest request, Consumer<Result> onEnd) {
    this.onEnd = onEnd;
    shard = request.getConfiguration().getRoute().getShard();
    List<ShardRoute> routes = new ArrayList<>();
    if (request.hasLostRoute()) {
      routes.add(ShardRoute.decode(request.getLostRoute()));
    }
    for (long position : new long[] {Shards.getStart(shard), Shards.getEnd(shard) - 1}) {
      ShardRoute known = context.peer().routes().findRoute(position);
      if (known != null
          && known.getEpoch() > request.getLostRoute().getEpoch()
          && !routes.contains(known)) {
        routes.add(known);
      }
    }
    List<Peer> holders = new ArrayList<>(Lists.transform(request.getSourcesList(), Peer::decode));
    holders.addAll(Lists.transform(request.getDivergedPeersList(), Peer::decode));
    for (ShardRoute route : routes) {
      for (Peer owner : route.owners()) {
        if (!context.isSelf(owner) && Configurations.findOwnerIndex(holders, owner) < 0) {
          pendingCount++;
          context.call(
              owner,
              Message.newBuilder().setStatusRequest(StatusRequest.getDefaultInstance()),
              TIMEOUT_MILLIS,
              reply -> handleReply(route, reply));
        }
      }
    }
    if (pendingCount == 0) {
      context.peer().schedule(0, () -> onEnd.accept(Result.DONE));
    }
  }

  Result getResult() {
    if (hasFoundCopy) {
      return Result.OWNER_RUNNING;
    }
    return pendingCount > 0 ? Result.PENDING : Result.DONE;
  }

  private void handleReply(ShardRoute route, @Nullable Message reply) {
    pendingCount--;
    hasFoundCopy |=
        reply != null
            && Iterables.any(
                reply.getStatusReply().getRolesList(), replica -> isCopy(replica, route));
    if (pendingCount == 0) {
      onEnd.accept(getResult());
    }
  }

  private boolean isCopy(StatusReply.Role replica, ShardRoute lostRoute) {
    Route held = replica.getConfiguration().getRoute();
    return Shards.overlaps(held.getShard(), shard)
        && Epochs.getGeneration(held.getEpoch()) >= Epochs.getGeneration(lostRoute.getEpoch());
  }
}
