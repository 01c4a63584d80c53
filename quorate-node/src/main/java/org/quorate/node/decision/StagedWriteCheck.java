package org.quorate.node.decision;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.BreakBallot;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.StagedWriteReply;
import org.quorate.protocol.wire.StagedWriteReply.State;
import org.quorate.protocol.wire.StagedWriteRequest;

/**
 * Finds out whether one write of a staged commit is prepared. If no quorum has it, a ballot on the
 * key's break register either completes the write or excludes it.
 */
final class StagedWriteCheck extends QuorumCall<StagedWriteReply> {
  private final StagedWriteRequest request;
  private final Target<StagedWriteReply> target;
  private final BiConsumer<State, QuorumOrigin> callback;
  private @Nullable BreakBallot ballot;
  private long highestBallot;
  private boolean followsAdoption;

  /** Creates a check that passes any state but UNPREPARED, and the configuration that shows it. */
  StagedWriteCheck(
      PeerContext context, StagedWriteRequest request, BiConsumer<State, QuorumOrigin> callback) {
    // No reply is final, because an owner may learn the outcome or the break later.
    super(context, ImmutableList.of(request.getWrite().getKey()), reply -> false);
    this.request = request;
    this.target = getTarget(request.getWrite().getKey());
    this.callback = callback;
  }

  /** Stops without a callback. */
  void cancel() {
    close();
    if (ballot != null) {
      ballot.close();
    }
  }

  @Override
  protected Message.Builder buildRequest(List<Target<StagedWriteReply>> owned) {
    return Message.newBuilder()
        .setStagedWriteRequest(request.toBuilder().setEpoch(target.getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    StagedWriteReply reply = message.getStagedWriteReply();
    addReply(target, reply.getVoter(), reply);
    highestBallot = Math.max(highestBallot, reply.getPromisedBallot());
    followsAdoption |= reply.getFollowsAdoption();
    QuorumTally<StagedWriteReply> tally = target.getTally();
    if (tally.countReplies(matchState(State.COMMITTED)) > 0) {
      finishCheck(State.COMMITTED);
    } else if (tally.hasQuorum(matchState(State.PREPARED))) {
      finishCheck(State.PREPARED);
    } else if (tally.hasQuorum(matchState(State.LOST))) {
      // One owner's LOST proves nothing: it may have missed the handoff that preceded the lock.
      finishCheck(State.LOST);
    } else if (tally.countReplies(matchState(State.BROKEN)) > 0
        // Only a dishonest coordinator stages such a write, and it must not cost a register.
        || tally.hasQuorum(StagedWriteReply::getLacksGrant)) {
      finishCheck(State.BROKEN);
    } else if (tally.hasQuorum(matchState(State.UNPREPARED))) {
      startBallot();
    }
  }

  @Override
  protected void handleTimeout() {
    if (target.getTally().hasQuorum(matchState(State.LOST).negate())) {
      startBallot();
    }
  }

  private static Predicate<StagedWriteReply> matchState(State state) {
    return reply -> reply.getState() == state;
  }

  private void startBallot() {
    if (ballot != null) {
      return;
    }
    context.countEvent("staged_break_ballots");
    BreakBallot started =
        new BreakBallot(
            context,
            target.getKey(),
            target.getTally().getOrigin(),
            /* mayBreak= */ true,
            "staged_writes",
            () -> ballot = null);
    started.setChosenListener(this::handleChosenValue);
    ballot = started;
    started.start(
        request.getTransactionId(),
        Register.newBuilder()
            .setAttemptId(request.getAttemptId())
            .setPromisedBallot(highestBallot)
            .build());
  }

  private void handleChosenValue(Register chosen) {
    // The announcement of the value continues until a quorum has it.
    ballot = null;
    if (LockBreaks.excludesWrite(chosen, request)) {
      finishCheck(State.BROKEN);
    } else {
      finishCheck(
          followsAdoption && !chosen.getLockBreak().getKept() ? State.LOST : State.PREPARED);
    }
  }

  private void finishCheck(State state) {
    if (!isClosed()) {
      cancel();
      callback.accept(state, target.getTally().getOrigin());
    }
  }
}
