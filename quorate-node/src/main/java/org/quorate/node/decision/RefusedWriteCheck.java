package org.quorate.node.decision;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;

/**
 * Withholds the COMMIT of one attempt after an owner has refused one of the writes that its stored
 * proposal carries (R7). The attempt has then reached two chains, and its decision shard may be a
 * fork. The refusing owner is asked for that shard's route, which either stops the fork or confirms
 * the COMMIT.
 */
final class RefusedWriteCheck {
  private static final long TIMEOUT_MILLIS = 5_000;

  private enum State {
    NO_REFUSAL,
    PENDING,
    CONFIRMED
  }

  private final OwnerContext context;
  private final long position;
  private final Consumer<AttemptOutcome> onOutcome;
  private final Runnable onUnconfirmed;

  private State state = State.NO_REFUSAL;
  private Timer lookup = Timer.NONE;
  private @Nullable AttemptOutcome withheld;

  /**
   * Creates the check for the decision record at {@code position}.
   *
   * @param onUnconfirmed runs if this node's configuration is replaced, or the lookup fails
   */
  RefusedWriteCheck(
      OwnerContext context,
      long position,
      Consumer<AttemptOutcome> onOutcome,
      Runnable onUnconfirmed) {
    this.context = context;
    this.position = position;
    this.onOutcome = onOutcome;
    this.onUnconfirmed = onUnconfirmed;
  }

  /** Starts the lookup at {@code voter}, unless an earlier refusal has started one. */
  void addRefusal(Peer voter) {
    if (state != State.NO_REFUSAL) {
      return;
    }
    state = State.PENDING;
    Replica replica = context.replicas().findActiveReplica(position);
    RouteRequest.Target.Builder target = RouteRequest.Target.newBuilder().setPosition(position);
    if (replica != null) {
      target
          .setKnownEpoch(replica.getId().getEpoch())
          .setKnownChain(Branches.summarizeChain(replica.getRoute().wire()));
    }
    lookup =
        context
            .peer()
            .requester()
            .call(
                voter,
                Message.newBuilder().setRouteRequest(RouteRequest.newBuilder().addTargets(target)),
                TIMEOUT_MILLIS,
                reply -> handleReply(replica, reply));
  }

  /** Passes {@code outcome} on: at once, or for a COMMIT with a refused write after the lookup. */
  void submitOutcome(AttemptOutcome outcome) {
    if (state != State.PENDING || !Records.isCommit(outcome.getDecision())) {
      onOutcome.accept(outcome);
    } else {
      withheld = outcome;
    }
  }

  /** Stops without a callback. */
  void close() {
    lookup.cancel();
  }

  private void handleReply(@Nullable Replica replica, @Nullable Message reply) {
    if (reply == null || reply.getRouteUpdate().getRoutesCount() == 0) {
      onUnconfirmed.run();
      return;
    }
    reply.getRouteUpdate().getRoutesList().forEach(context.peer().routes()::addRoute);
    if (replica == null || isReplaced(replica)) {
      onUnconfirmed.run();
      return;
    }
    state = State.CONFIRMED;
    if (withheld != null) {
      submitOutcome(withheld);
    }
  }

  private boolean isReplaced(Replica replica) {
    return context.replicas().getKnownEpoch(position) > replica.getId().getEpoch()
        || context.replicas().getForks().isFork(replica.getStored());
  }
}
