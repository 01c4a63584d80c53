package org.quorate.protocol.transaction.paxos;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;

/** One Paxos phase on an attempt's register. */
public final class RegisterCall extends QuorumCall<RegisterReply> {
  /** Receives the ends of a phase other than its quorum. */
  public interface Listener {
    /** An owner already knows the outcome. */
    void handleOutcome(AttemptOutcome outcome);

    /** The phase has failed, and some owner has promised {@code promisedBallot}. */
    void handleRejection(long promisedBallot);
  }

  private final RegisterRequest.Builder request;
  private final Listener listener;
  private final Consumer<List<RegisterReply>> onQuorum;
  private long promisedBallot;

  /** Creates a call that passes a quorum of promises or accepts to {@code onQuorum}. */
  public RegisterCall(
      PeerContext context,
      RegisterRequest.Builder request,
      Listener listener,
      Consumer<List<RegisterReply>> onQuorum) {
    super(
        context,
        ImmutableList.of(Keys.getReceiptKey(request.getTransactionId())),
        reply -> !isRejection(reply));
    this.request = request;
    this.listener = listener;
    this.onQuorum = onQuorum;
  }

  /** Returns the register with the highest accepted ballot among {@code promises}, or null. */
  public static @Nullable Register findHighestAccepted(List<RegisterReply> promises) {
    Register highest = null;
    for (RegisterReply promise : promises) {
      Register register = promise.getRegister();
      if (register.hasAccepted()
          && (highest == null || register.getAcceptedBallot() > highest.getAcceptedBallot())) {
        highest = register;
      }
    }
    return highest;
  }

  /**
   * Lets every owner accept a retransmission, because the proposer has seen the conditions met.
   *
   * @param origins those of all the proposer's grants, the votes on the conditions included
   */
  public void removeConditions(Set<QuorumOrigin> origins) {
    request.setProposal(
        Proposals.removeConditions(request.getProposal()).clearOrigins().addAllOrigins(origins));
  }

  @Override
  protected Message.Builder buildRequest(List<Target<RegisterReply>> owned) {
    return Message.newBuilder().setRegisterRequest(request.setEpoch(owned.get(0).getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    if (message.hasOutcomeReply()) {
      close();
      listener.handleOutcome(message.getOutcomeReply());
      return;
    }
    RegisterReply reply = message.getRegisterReply();
    checkArgument(
        reply.getBallot() == request.getBallot(), "reply for ballot %s", reply.getBallot());
    promisedBallot = Math.max(promisedBallot, reply.getRegister().getPromisedBallot());
    addReply(getTargets().iterator().next(), reply.getVoter(), reply);
    if (isComplete()) {
      close();
      onQuorum.accept(getTally().getPositiveReplies());
    } else if (getTally().hasQuorum(RegisterCall::isRejection)) {
      finishRejected();
    }
  }

  /** The accepts of backups take three one-way delays. */
  @Override
  protected long computeRetransmitMillis() {
    return super.computeRetransmitMillis()
        * (request.getProposal().getConditionsCount() > 0 ? 3 : 2)
        / 2;
  }

  @Override
  protected void handleTimeout() {
    if (getTally().countReplies(RegisterCall::isRejection) > 0) {
      finishRejected();
    }
  }

  private void finishRejected() {
    close();
    context.countEvent("ballots_rejected");
    listener.handleRejection(promisedBallot);
  }

  private QuorumTally<RegisterReply> getTally() {
    return getTargets().iterator().next().getTally();
  }

  private static boolean isRejection(RegisterReply reply) {
    return reply.getKind() == RegisterReply.Kind.REJECTED;
  }
}
