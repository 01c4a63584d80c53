package org.quorate.node.shard.handoff;

import com.google.common.collect.Iterables;
import org.quorate.node.shard.Configurations;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
import org.quorate.node.shard.retention.RetentionClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.SuccessorReply;
import org.quorate.protocol.wire.SuccessorRequest;

/** The Paxos acceptor for the successors of this node's active and electing roles. */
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
    boolean hasEnded =
        role == null
            ? context.roles().getPhase(request.getRole()) == RolePhase.ROLE_RETIRED
            : role.getStored().hasSuccessors();
    if (request.getIsWithdrawal() && !hasEnded) {
      SuccessorReply.Builder reply =
          SuccessorReply.newBuilder()
              .setRole(request.getRole())
              .setIsWithdrawn(role == null || !mayAppoint(role, sender));
      context.peer().sendReply(sender, message, Message.newBuilder().setSuccessorReply(reply));
      return;
    }
    if (role == null || !role.mayElect()) {
      Handoff handoff = context.roles().findSealingHandoff(request.getRole());
      if (handoff != null) {
        context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
      }
      return;
    }
    // A later epoch lets predecessors delete their copies, so a whole majority has to choose it.
    if (role.getMissingOutcomes() != null || context.store().isBacklogged()) {
      return;
    }
    boolean isGranted = request.getBallot() >= role.getStored().getPromisedBallot();
    if (isGranted) {
      RoleState.Builder state = role.getStored().toBuilder().setPromisedBallot(request.getBallot());
      if (request.hasSuccessors()) {
        Configurations.checkSuccessors(role.getConfiguration(), request.getSuccessors());
        state.setAcceptedBallot(request.getBallot()).setAccepted(request.getSuccessors());
      }
      context.roles().updateState(role, state);
    }
    SuccessorReply.Builder reply =
        SuccessorReply.newBuilder()
            .setRole(role.getId())
            .setBallot(request.getBallot())
            .setOwnerIndex(role.getOwnerIndex())
            .setIsAccept(request.hasSuccessors())
            .setGranted(isGranted)
            .setIsResumed(role.isInherited())
            .setIsAdopted(context.lineage().isAdopted(role.getNamedIncarnation()))
            .setTerm(role.getVoter().getTerm())
            .setPromisedBallot(role.getStored().getPromisedBallot())
            .setAcceptedBallot(role.getStored().getAcceptedBallot())
            .setElapsed(retention.measureElapsed(role));
    if (role.getStored().hasAccepted() && !request.hasSuccessors()) {
      reply.setAccepted(role.getStored().getAccepted());
    }
    context
        .store()
        .sync(
            () ->
                context
                    .peer()
                    .sendReply(sender, message, Message.newBuilder().setSuccessorReply(reply)));
  }

  /** Returns whether a successor that this node plans or has accepted names {@code peer}. */
  private static boolean mayAppoint(Role role, Peer peer) {
    return role.getHandoff().isNominated(peer.publicKey())
        || Iterables.any(
            role.getStored().getAccepted().getConfigurationsList(),
            successor ->
                Configurations.findOwnerIndex(Configurations.decodeOwners(successor), peer) >= 0);
  }
}
