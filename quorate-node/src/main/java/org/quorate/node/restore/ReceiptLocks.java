package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.Predicate;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReceiptLockReply;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.protocol.wire.RouteUpdate;

/**
 * Tells a revival which attempts of a decision shard may still deliver a write, and which of its
 * commits may have lost one.
 */
public final class ReceiptLocks {
  private ReceiptLocks() {}

  /**
   * Answers in the active replica of the request's position, and tells the sender of a later route.
   */
  public static void handleRequest(ShardContext context, Peer sender, Message message) {
    ReceiptLockRequest request = message.getReceiptLockRequest();
    long position = request.getPosition();
    checkArgument(
        position >= 0 && position < Shards.POSITION_LIMIT, "invalid position %s", position);
    PeerContext peer = context.peer();
    request.getRevivedRoutesList().forEach(peer.routes()::addRoute);
    Replica replica = context.replicas().findActiveReplica(position);
    ShardRoute known = peer.routes().findRoute(position);
    if (known != null && known.getEpoch() > request.getEpoch()) {
      peer.sendReply(
          sender,
          message,
          Message.newBuilder().setRouteUpdate(RouteUpdate.newBuilder().addRoutes(known.wire())));
    }
    // A coordinator may already know an accepted successor, whose grants would omit this barrier.
    if (replica == null || replica.getStored().hasAccepted()) {
      return;
    }
    if (!request.hasPage()) {
      replica.getBarriers().addBarrier(request.getBarrierId());
      peer.sendReply(
          sender,
          message,
          Message.newBuilder().setReceiptLockReply(listLocks(context, replica, lock -> true)));
    } else if (replica.isBackfillComplete()) {
      ReceiptPage page = new ReceiptPage(request.getPage());
      LostCommits.expireCommits(context, request.getPage().getLostCommitsList());
      Message.Builder reply =
          Message.newBuilder()
              .setReceiptLockReply(
                  listLocks(context, replica, page::needsCheck)
                      .setPage(page.readPage(context.rows().getTable(), replica, position)));
      context.store().sync(() -> peer.sendReply(sender, message, reply));
    }
  }

  private static ReceiptLockReply.Builder listLocks(
      ShardContext context, Replica replica, Predicate<RecordLock> isListed) {
    ReceiptLockReply.Builder reply = ReceiptLockReply.newBuilder().setVoter(replica.getVoter());
    for (LiveRow row :
        context
            .rows()
            .getPendingRows(
                Shards.getStart(replica.getShard()), Shards.getEnd(replica.getShard()))) {
      if (Keys.isReceiptKey(row.getKey())) {
        row.getLocks().stream()
            .filter(isListed)
            .forEach(lock -> reply.addAttemptIds(lock.getAttemptId()));
      }
    }
    return reply;
  }
}
