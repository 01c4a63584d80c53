package org.quorate.node.decision;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.RegisterCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;

/**
 * One try to settle an attempt without its coordinator: Paxos on its register. A COMMIT with writes
 * goes to {@code onUndeliveredCommit}, because nobody may learn of it before they are durable.
 *
 * <p>Such a COMMIT is conditional, because a break may exclude a write. If its delivery proves
 * nothing, a later ballot replaces it, once, by ABANDON or by an irrevocable COMMIT.
 */
final class Recovery implements RegisterCall.Listener {
  private final PeerContext context;
  private final ByteString transactionId;
  private final long attemptId;
  private final WriteDelivery.@Nullable Result deliveryResult;
  private final Consumer<AttemptOutcome> onOutcome;
  private final BiConsumer<AttemptOutcome, List<KeyChange>> onUndeliveredCommit;
  private final LongConsumer onRejection;
  private Timer step = Timer.NONE;

  Recovery(
      PeerContext context,
      ByteString transactionId,
      long attemptId,
      WriteDelivery.@Nullable Result deliveryResult,
      Consumer<AttemptOutcome> onOutcome,
      BiConsumer<AttemptOutcome, List<KeyChange>> onUndeliveredCommit,
      LongConsumer onRejection) {
    this.context = context;
    this.transactionId = transactionId;
    this.attemptId = attemptId;
    this.deliveryResult = deliveryResult;
    this.onOutcome = onOutcome;
    this.onUndeliveredCommit = onUndeliveredCommit;
    this.onRejection = onRejection;
  }

  /** Starts at phase 1, with a new ballot above {@code highestBallot}. */
  void prepareAbove(long highestBallot) {
    long ballot = Ballots.createBallotAbove(highestBallot, context.environment().random());
    startStep(
        new RegisterCall(
            context, createRequest(ballot), this, promises -> adoptValue(ballot, promises)));
  }

  /** Starts at phase 2, because a quorum of {@code origin} has sent empty promises unasked. */
  void proposeAbandon(QuorumOrigin origin) {
    propose(
        Ballots.FIRST_RECOVERY,
        Proposal.newBuilder()
            .setDecision(Records.ABANDON)
            .setPromiseEpoch(origin.getEpoch())
            .addOrigins(origin)
            .build());
  }

  private void adoptValue(long ballot, List<RegisterReply> promises) {
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setDecision(Records.ABANDON)
            .setPromiseEpoch(promises.get(0).getVoter().getEpoch());
    promises.stream()
        .map(promise -> ConfigurationId.fromVoter(promise.getVoter()).toOrigin())
        .distinct()
        .forEach(proposal::addOrigins);
    Register adopted = RegisterCall.findHighestAccepted(promises);
    if (adopted != null) {
      context.countEvent("accepted_values_adopted");
      proposal.setDecision(adopted.getAccepted()).addAllWrites(adopted.getWritesList());
    }
    if (deliveryResult != null && Iterables.any(proposal.getWritesList(), this::isConditional)) {
      resolveCondition(proposal);
    }
    propose(ballot, proposal.build());
  }

  private void resolveCondition(Proposal.Builder commit) {
    if (deliveryResult == WriteDelivery.Result.BROKEN) {
      context.countEvent("broken_commits_abandoned");
      commit.setDecision(Records.ABANDON).clearWrites();
      return;
    }
    for (int index = 0; index < commit.getWritesCount(); index++) {
      commit.setWrites(index, commit.getWrites(index).toBuilder().setIrrevocable(true));
    }
  }

  /** A member's receipt is delivered like a record, so that delivery too may prove nothing. */
  private boolean isConditional(KeyChange write) {
    return !Keys.isReceiptOf(write.getKey(), transactionId) && !write.getIrrevocable();
  }

  private void propose(long ballot, Proposal proposal) {
    startStep(
        new RegisterCall(
            context,
            createRequest(ballot).setProposal(proposal),
            this,
            accepts -> handleChosen(proposal)));
  }

  private void handleChosen(Proposal chosen) {
    ByteString receiptKey = Keys.getReceiptKey(transactionId);
    List<KeyChange> changes =
        ImmutableList.copyOf(
            Iterables.filter(chosen.getWritesList(), write -> !write.getKey().equals(receiptKey)));
    AttemptOutcome outcome = Records.createOutcome(transactionId, attemptId, chosen.getDecision());
    if (changes.isEmpty()) {
      handleOutcome(outcome);
    } else {
      close();
      onUndeliveredCommit.accept(outcome, changes);
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    close();
    onOutcome.accept(outcome);
  }

  @Override
  public void handleRejection(long promisedBallot) {
    onRejection.accept(promisedBallot);
  }

  /** Stops without a callback. */
  void close() {
    step.cancel();
  }

  private void startStep(QuorumCall<?> call) {
    step = call::close;
    call.start();
  }

  private RegisterRequest.Builder createRequest(long ballot) {
    return RegisterRequest.newBuilder()
        .setTransactionId(transactionId)
        .setAttemptId(attemptId)
        .setBallot(ballot);
  }
}
