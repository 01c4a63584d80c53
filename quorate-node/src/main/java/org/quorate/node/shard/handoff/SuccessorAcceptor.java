package org.quorate.node.shard.handoff;

import org.quorate.node.shard.Configurations;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
import org.quorate.node.shard.retention.RetentionClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.SuccessorReply;
import org.quorate.protocol.wire.SuccessorRequest;

/** The Paxos acceptor for the successors of this node's active roles. */
public final class SuccessorAcceptor {
  private final ShardContext context;
  private final RetentionClock retention;

  public SuccessorAcceptor(ShardContext context, RetentionClock retention) {
    this.context = context;
    this.retention = retention;
  }

  public void handleRequest(Peer sender, Message message) {
    SuccessorRequest request = message.getSuccessorRequest();
    Role role = context.roles().findRole(request.getRole());
    if (role == null || !role.isActive()) {
      Handoff handoff = context.roles().findSealingHandoff(request.getRole());
      if (handoff != null) {
        context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
      }
      return;
    }
    // A later epoch lets predecessors delete their copies, so a whole majority has to choose it.
    if (role.missingOutcomes != null || context.store().isBacklogged()) {
      return;
    }
    boolean isGranted = request.getBallot() >= role.state.getPromisedBallot();
    if (isGranted) {
      RoleState.Builder state = role.state.toBuilder().setPromisedBallot(request.getBallot());
      if (request.hasSuccessors()) {
        Configurations.checkSuccessors(role.getConfiguration(), request.getSuccessors());
        state.setAcceptedBallot(request.getBallot()).setAccepted(request.getSuccessors());
      }
      context.roles().updateState(role, state);
    }
    SuccessorReply.Builder reply =
        SuccessorReply.newBuilder()
            .setRole(role.id)
            .setBallot(request.getBallot())
            .setOwnerIndex(role.getOwnerIndex())
            .setIsAccept(request.hasSuccessors())
            .setGranted(isGranted)
            .setIsResumed(role.state.getResumed())
            .setTerm(role.getVoter().getTerm())
            .setPromisedBallot(role.state.getPromisedBallot())
            .setAcceptedBallot(role.state.getAcceptedBallot())
            .setElapsed(retention.measureElapsed(role));
    if (role.state.hasAccepted() && !request.hasSuccessors()) {
      reply.setAccepted(role.state.getAccepted());
    }
    context
        .store()
        .sync(
            () ->
                context
                    .peer()
                    .sendReply(sender, message, Message.newBuilder().setSuccessorReply(reply)));
  }
}
