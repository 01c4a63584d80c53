package org.quorate.node.replica.retention;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.SettlementReply;
import org.quorate.protocol.wire.SettlementRequest;

/** Asks one shard for a quorum of owners that hold no lock of an ID below a time. */
final class SettlementQuery extends QuorumCall<SettlementReply> {
  private final long position;
  private final Consumer<List<SettlementReply>> callback;

  /**
   * Creates a query whose {@code callback} gets that quorum's replies, or none if there is none.
   */
  SettlementQuery(
      PeerContext context,
      long position,
      long goalMillis,
      Consumer<List<SettlementReply>> callback) {
    super(
        context,
        ImmutableList.of(Keys.createHashedKey(position, ByteString.EMPTY)),
        reply -> reply.getSettledMillis() >= goalMillis);
    this.position = position;
    this.callback = callback;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<SettlementReply>> owned) {
    return Message.newBuilder()
        .setSettlementRequest(SettlementRequest.newBuilder().setPosition(position));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    SettlementReply reply = message.getSettlementReply();
    checkArgument(
        Shards.isValid(reply.getShard()) && Shards.containsPosition(reply.getShard(), position),
        "shard %s does not contain position %s",
        reply.getShard(),
        position);
    Target<SettlementReply> target = getTargets().iterator().next();
    addReply(target, reply.getVoter(), reply);
    if (isComplete()) {
      close();
      callback.accept(target.getTally().getPositiveReplies());
    }
  }

  @Override
  protected void handleTimeout() {
    if (isStalled()) {
      close();
      callback.accept(ImmutableList.of());
    }
  }
}
