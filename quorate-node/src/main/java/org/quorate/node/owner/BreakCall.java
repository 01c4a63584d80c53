package org.quorate.node.owner;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.BreakReply;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Message;

/** Brings one request for a break register to a quorum of its key's owners. */
final class BreakCall extends QuorumCall<BreakReply> {
  private final BreakRequest.Builder request;
  private final Consumer<List<BreakReply>> onQuorum;
  private final Runnable onStall;

  /** Creates a call that passes a quorum's replies to {@code onQuorum}, rejections included. */
  BreakCall(
      PeerContext context,
      BreakRequest.Builder request,
      Consumer<List<BreakReply>> onQuorum,
      Runnable onStall) {
    super(context, ImmutableList.of(request.getKey()), reply -> true);
    this.request = request;
    this.onQuorum = onQuorum;
    this.onStall = onStall;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<BreakReply>> owned) {
    return Message.newBuilder().setBreakRequest(request.setEpoch(owned.get(0).getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    Target<BreakReply> target = getTarget(request.getKey());
    addReply(target, message.getBreakReply().getVoter(), message.getBreakReply());
    if (isComplete()) {
      close();
      onQuorum.accept(target.getTally().getPositiveReplies());
    }
  }

  @Override
  protected void handleTimeout() {
    if (isStalled()) {
      close();
      onStall.run();
    } else {
      // Single retransmissions that are lost in turn would exceed the bound on a break.
      sendDuplicates();
    }
  }
}
