package org.quorate.node.replica.handoff;

import com.google.common.collect.Iterables;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.retention.RetentionClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.SuccessorReply;
import org.quorate.protocol.wire.SuccessorRequest;

/** The Paxos acceptor for the successors of this node's active and electing replicas. */
public final class SuccessorAcceptor {
  private final ShardContext context;
  private final RetentionClock retention;

  public SuccessorAcceptor(ShardContext context, RetentionClock retention) {
    this.context = context;
    this.retention = retention;
  }

  public void handleRequest(Peer sender, Message message) {
    SuccessorRequest request = message.getSuccessorRequest();
    Replica replica = context.replicas().findReplica(request.getRole());
    boolean hasEnded =
        replica == null
            ? context.replicas().getPhase(request.getRole()) == RolePhase.ROLE_RETIRED
            : replica.getStored().hasSuccessors();
    if (request.getIsWithdrawal() && !hasEnded) {
      SuccessorReply.Builder reply =
          SuccessorReply.newBuilder()
              .setRole(request.getRole())
              .setIsWithdrawn(replica == null || !mayAppoint(replica, sender));
      context.peer().sendReply(sender, message, Message.newBuilder().setSuccessorReply(reply));
      return;
    }
    if (replica == null || !replica.mayElect()) {
      Handoff handoff = context.replicas().findSealingHandoff(request.getRole());
      if (handoff != null) {
        context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
      }
      return;
    }
    // A later epoch lets predecessors delete their copies, so a whole majority has to choose it.
    if (replica.getMissingOutcomes() != null || context.store().isBacklogged()) {
      return;
    }
    replica.raiseTerm(request.getTerm());
    boolean isGranted = request.getBallot() >= replica.getStored().getPromisedBallot();
    if (isGranted) {
      RoleState.Builder state =
          replica.getStored().toBuilder().setPromisedBallot(request.getBallot());
      if (request.hasSuccessors()) {
        Configurations.checkSuccessors(replica.getConfiguration(), request.getSuccessors());
        state.setAcceptedBallot(request.getBallot()).setAccepted(request.getSuccessors());
      }
      context.replicas().updateState(replica, state);
    }
    SuccessorReply.Builder reply =
        SuccessorReply.newBuilder()
            .setRole(replica.getId())
            .setBallot(request.getBallot())
            .setOwnerIndex(replica.getOwnerIndex())
            .setIsAccept(request.hasSuccessors())
            .setGranted(isGranted)
            .setIsResumed(replica.isInherited())
            .setIsAdopted(context.lineage().isAdopted(replica.getNamedIncarnation()))
            .setTerm(replica.getVoter().getTerm())
            .setPromisedBallot(replica.getStored().getPromisedBallot())
            .setAcceptedBallot(replica.getStored().getAcceptedBallot())
            .setElapsed(retention.measureElapsed(replica));
    if (replica.getStored().hasAccepted() && !request.hasSuccessors()) {
      reply.setAccepted(replica.getStored().getAccepted());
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
  private static boolean mayAppoint(Replica replica, Peer peer) {
    return replica.getHandoff().isNominated(peer.publicKey())
        || Iterables.any(
            replica.getStored().getAccepted().getConfigurationsList(),
            successor ->
                Configurations.findOwnerIndex(Configurations.decodeOwners(successor), peer) >= 0);
  }
}
